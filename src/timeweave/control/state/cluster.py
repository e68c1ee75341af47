"""What the leader believes about the cluster: its topology, drains, slow links and live agents."""

from __future__ import annotations

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from enum import IntEnum
from itertools import count, takewhile
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh32_intdigest

from timeweave.control.state import drains
from timeweave.control.state.address_space import addresses_for, first_base
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.records import ClusterSettings, Demand, Wiring
from timeweave.errors import Unavailable
from timeweave.model.documents import require
from timeweave.model.names import find_host, named_links
from timeweave.model.recabling import EVERY, Recabling
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology
from timeweave.remote.admin import HostInfo, NamedLink
from timeweave.remote.connection import Refused
from timeweave.remote.messages import Cluster, LinkReport, Registration
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

log = logging.getLogger(__name__)

SILENT_AFTER_S = 10.0
KEPT_WIRINGS = 16
KEPT_FILES = 32  # through which a stored schedule's cables are followed
MIN_FACTOR = 1e-3  # a link that is slower than this counts as dead
LOGGED_LINKS = 16
MAX_FACTOR = 64.0  # a file may be wrong by a few generations of links, and no more


class Hope(IntEnum):
    """What a plan supposes to work, if it cannot connect its hosts otherwise.

    A link that seems dead may only lead towards a dead relay, so links are hoped in first.
    """

    NONE, DEAD_LINKS, SILENT_HOSTS = range(3)


def _hash_of_place(agent: Registration | None) -> int:
    return xxh32_intdigest(f"{agent.host} {agent.address} {agent.port}".encode()) if agent else 0


class ClusterState:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._began_s = time.monotonic()
        self._heard_s: dict[str, float] = {}
        self._contact_s: dict[str, float] = {}  # when each agent's latest silence ended
        self._all_heard_s = -np.inf  # since when every live agent has been, if that is known
        self._rated_s: dict[NamedLink, float] = {}  # when each link's factor last changed
        self._silent: set[str] = set()
        self._lost: set[str] = set()  # silent at once, until they are heard
        self.ailing = frozenset[str]()  # hosts that are sick or starved now
        self.epoch = 0  # grows with any change to the topology, drains, factors or live agents
        self._places = sum(map(_hash_of_place, catalog.agents.values()))
        self.settings = catalog.settings.get("cluster", ClusterSettings())
        self._adopt(Topology((), ()), b"")

    async def load(self) -> None:
        if self.settings.wirings:
            text = await self._catalog.blobs.get(self.file)
            self._adopt(await asyncio.to_thread(decode_topology, text), text)
            if self.settings.factors:
                self._set_factors(dict(self.settings.factors))
                self.change(factors=())

    @property
    def file(self) -> str:
        """The name of the present topology's file, which changes with any of its details."""
        self.require_topology()
        return self.settings.wirings[-1].file

    @property
    def places(self) -> int:
        """It changes with any agent's address or port, if other agents go by those."""
        self.require_topology()
        return 0 if self.settings.wirings[-1].address_base else self._places

    def require_topology(self) -> None:
        if not self.settings.wirings:
            raise Unavailable("the cluster has no topology yet: run `timeweave topology apply`")

    def change(self, **fields: Any) -> None:
        settings = msgspec.structs.replace(self.settings, **fields)
        self._catalog.settings["cluster"] = self.settings = settings
        self._read_drains()
        self._derive()

    def replace_topology(self, topology: Topology, file: str, base: str | None) -> None:
        """`file` is its JSON, already stored. Drains and measurements follow their cables."""
        settings = self.settings
        wiring = Wiring(topology.wiring, file, *addresses_for(topology, settings, base))
        if wiring in settings.wirings[-1:]:
            return
        earlier = [other for other in settings.wirings if other.name != wiring.name]
        old_rate = dict(zip(self.link_names, self.topology.rate, strict=True))
        rate = dict(zip(named_links(topology), topology.rate, strict=True))
        hosts = {host.name for host in topology.hosts}
        self._catalog.settings["cluster"] = self.settings = msgspec.structs.replace(
            settings,
            revision=settings.revision + 1,
            wirings=(*earlier[1 - KEPT_WIRINGS :], wiring),
            files=(*settings.files[1 - KEPT_FILES :], file),
            first_base=first_base(settings, wiring.address_base),
            topology_since=settings.revision + 1,
            **drains.carried_over(self.topology, topology, settings),
        )
        follow = Recabling(self.topology, topology).follow
        for node, row in list(self._catalog.factors.items()):
            moved = ((follow(link), old_rate.get(link), factor) for link, factor in row)
            # A factor is relative to the rate at which it was measured.
            self._store_factors(
                node, ((k, f) for k, was, f in moved if k and rate.get(k, 0) == was)
            )
        self._adopt(topology, topology.to_json())
        for table in (self._catalog.agents, self._catalog.coordinators):
            for host in table.keys() - hosts:
                del table[host]
        self._places = sum(map(_hash_of_place, self._catalog.agents.values()))
        log.info("topology applied", extra={"revision": self.settings.revision})

    async def describe(self, name: str | None) -> Cluster:
        settings, present = self.settings, self.file
        wiring = next((w for w in reversed(settings.wirings) if name in (None, "", w.name)), None)
        if wiring is None:
            raise Refused(f"the cluster has not recently had the wiring {name!r}", 404)
        text = self.text if wiring.file == present else await self._catalog.blobs.get(wiring.file)
        return Cluster(
            settings.revision,
            msgspec.Raw(text),
            settings.slowdown,
            wiring.address_base,
            settings.mtu,
            list(self._catalog.agents.values()),
            wiring.file,
            [host in self._heard_s for host in self._catalog.agents],
            self.places,
        )

    def register(self, agent: Registration) -> bool:
        """Note a sign of life. Returns whether it is news, which alone is written to the store."""
        self.require_topology()
        host = find_host(self.topology, agent.host)
        now_s = time.monotonic()
        if now_s - self._heard_s.get(agent.host, -np.inf) > SILENT_AFTER_S:
            self._contact_s[agent.host] = now_s
        self._heard_s[agent.host] = now_s
        self._lost.discard(agent.host)
        known = self._catalog.agents.get(agent.host)
        if known == agent and agent.host not in self._silent:
            return False
        require(len(agent.address) < 256 and 0 < agent.port < 65536, "not an address and a port")
        self._catalog.agents[agent.host] = agent
        self._places += _hash_of_place(agent) - _hash_of_place(known)
        self._silent.discard(agent.host)
        self._is_silent[host], self._shunned[host] = False, agent.host in self.drained_hosts
        self.epoch += 1
        if known and known.incarnation != agent.incarnation:
            # Probes of a dead host's ports went unanswered, which says nothing about the ports.
            dead = np.flatnonzero(self.ports([host]) & (self.factors == 0)).tolist()
            self.believe(LinkReport(self.topology.wiring, dict.fromkeys(dead, 1.0)))
        return True

    def is_replaced(self, agent: Registration) -> bool:
        """Whether another agent of its host has registered, and is still heard."""
        known = self._catalog.agents.get(agent.host)
        heard = time.monotonic() - self._heard_s.get(agent.host, -np.inf) < 3 * HEARTBEAT_EVERY_S
        return heard and known is not None and known.incarnation != agent.incarnation

    def heard_throughout(self, host: str, since_s: float, span_s: float) -> bool:
        """Whether an agent has been in unbroken contact for so long, at some time after this."""
        if host not in self._heard_s:
            return False
        return self._heard_s[host] - max(since_s, self._contact_s[host]) >= span_s

    def note_lost(self, hosts: Iterable[str], for_s: float) -> None:
        """Their group has gone on without them. Those not heard for so long relay no more.

        Frames that were lost in them also crossed cables between live hosts, which got the blame.
        """
        since_s = time.monotonic() - for_s
        self._lost.update(host for host in hosts if self._heard_s.get(host, -np.inf) < since_s)
        self._all_heard_s = -np.inf
        self.notice_silence()
        topology = self.topology
        live = [topology.index[host.name] for host in topology.hosts if self.is_live(host.name)]
        between = np.isin(topology.tail, live) & np.isin(topology.head, live)
        blamed = np.flatnonzero(between & (self.factors == 0)).tolist()
        self.believe(LinkReport(topology.wiring, dict.fromkeys(blamed, 1.0)))

    def notice_silence(self) -> None:
        """Look at the clock."""
        # A new leader presumes that registered agents live, until they have had time to find it.
        horizon_s = time.monotonic() - SILENT_AFTER_S
        if horizon_s < self._all_heard_s:
            return
        heard_s = {host: self._heard_s.get(host, self._began_s) for host in self._catalog.agents}
        live = {host for host, at_s in heard_s.items() if at_s > horizon_s}
        self._all_heard_s = min(map(heard_s.__getitem__, live), default=-np.inf)
        silent = {host.name for host in self.topology.hosts} - (live - self._lost)
        if silent != self._silent:
            self._silent = silent
            self._derive()

    def is_live(self, host: str) -> bool:
        return host in self._catalog.agents and host not in self._silent

    def shunned_hosts(self) -> tuple[int, ...]:
        """The silent and the drained, which relay for no group that they are outside."""
        return tuple(np.flatnonzero(self._shunned).tolist())

    def poor_relays(self, members: Collection[str]) -> list[int]:
        """The silent hosts outside a group, and the drained ones in it, whose ports stay open."""
        index, poor = self.topology.index, self._is_silent.copy()
        poor[[index[host] for host in members if host in index]] = False
        poor[[index[host] for host in self.drained_hosts.intersection(members)]] = True
        return np.flatnonzero(poor).tolist()

    def hosts(self) -> list[HostInfo]:
        now_s, drained = time.monotonic(), self.drained_hosts
        return [
            HostInfo(
                name,
                "drained" if name in drained else "silent" if name in self._silent else "live",
                round(now_s - self._heard_s[name], 3) if name in self._heard_s else None,
            )
            for name in (host.name for host in self.topology.hosts)
        ]

    def heard_hosts(self) -> list[str]:
        return [host.name for host in self.topology.hosts if host.name not in self._silent]

    def believe(self, report: LinkReport) -> None:
        if report.wiring != self.topology.wiring:
            return  # from a group that has yet to move to the new wiring, and will measure again
        changes = {}
        for link, factor in report.factors.items():
            require(0 <= link < len(self.link_names), f"there is no link {link}")
            require(factor >= 0, f"link {link}: a factor must be 0 or more, not {factor}")
            factor = float(f"{min(factor, MAX_FACTOR):.3g}") * (factor >= MIN_FACTOR)
            if factor != self.factors[link]:
                changes[self.link_names[link]] = factor
        if changes:
            self._set_factors(changes)
            self._rated_s.update(dict.fromkeys(changes, time.monotonic()))
            lowest = sorted(changes.items(), key=lambda change: change[1])[:LOGGED_LINKS]
            named = {f"{tail}->{head}": factor for (tail, head, _), factor in lowest}
            log.info("links reported", extra={"links": len(changes), "factors": named})

    def rated_s_ago(self, link: int) -> float | None:
        """None if an earlier leader was told of its rate."""
        at_s = self._rated_s.get(self.link_names[link])
        return None if at_s is None else round(time.monotonic() - at_s, 3)

    def ports(self, hosts: Iterable[int]) -> np.ndarray:
        """For each link, whether it starts or ends at one of these nodes."""
        chosen = np.zeros(len(self.topology.names), bool)
        chosen[list(hosts)] = True
        return chosen[self.topology.tail] | chosen[self.topology.head]

    def closed_links(self, members: Iterable[str]) -> np.ndarray:
        """The drained links, and the ports of drained hosts that are not members."""
        outside = self.drained_hosts.difference(members)
        if not outside:
            return self._drained
        return self._drained | self.ports(self.topology.index[host] for host in outside)

    def factors_for(self, demand: Demand, hope: Hope = Hope.NONE) -> np.ndarray:
        """The part of each link's rate that a demand could use if it ran alone."""
        topology, index = self.topology, self.topology.index
        factors, shunned = self.working, self._shunned.copy()
        if hope >= Hope.DEAD_LINKS:
            factors = np.where(self.factors == 0, self._open, factors)
        if hope >= Hope.SILENT_HOSTS:
            shunned[:] = False
            shunned[[index[host] for host in self.drained_hosts]] = True
        shunned[[index[host] for host in demand.no_relay if host in index]] = True
        shunned[[index[host] for host in demand.hosts]] = False
        factors = np.where(shunned[topology.tail] | shunned[topology.head], 0.0, factors)
        factors[[link for name in demand.avoid_links for link in self.links_named(name)]] = 0
        return factors

    def links_named(self, name: NamedLink) -> list[int]:
        places = count() if name[2] == EVERY else [name[2]]
        names = takewhile(self.link_index.__contains__, ((*name[:2], it) for it in places))
        return [self.link_index[it] for it in names]

    def drained_cables(self) -> list[str]:
        """With those of drained switches, and those that the topology lacks at present."""
        entries = np.flatnonzero(self._drained[::2]).tolist()
        present = [self.topology.link_name(2 * entry) for entry in entries]
        return present + drains.absent(self.topology, self.settings)

    def _adopt(self, topology: Topology, text: bytes) -> None:
        self.topology, self.text = topology, text
        self.link_names: list[NamedLink] = named_links(topology)
        self.link_index = {name: link for link, name in enumerate(self.link_names)}
        self.port_rate = np.bincount(topology.head, topology.rate, len(topology.names))
        self._silent, self._all_heard_s = set(), -np.inf
        self._read_drains()
        self._lost &= topology.index.keys()
        self._read_factors()
        self.notice_silence()

    def _set_factors(self, changes: Mapping[NamedLink, float]) -> None:
        rows: dict[str, dict[NamedLink, float]] = defaultdict(dict)
        for link, factor in changes.items():
            rows[link[0]][link] = factor
        for node, row in rows.items():
            self._store_factors(node, (dict(self._catalog.factors.get(node, ())) | row).items())
        self._read_factors()

    def _store_factors(self, node: str, factors: Iterable[tuple[NamedLink, float]]) -> None:
        if row := tuple(sorted(entry for entry in factors if entry[1] != 1)):
            self._catalog.factors[node] = row
        else:
            self._catalog.factors.pop(node, None)

    def _read_factors(self) -> None:
        """Rows and settings may be committed apart, so a row may name a link that has gone."""
        entries = (entry for row in self._catalog.factors.values() for entry in row)
        index = self.link_index
        self.measured = dict(sorted((index[k], factor) for k, factor in entries if k in index))
        self.factors = np.ones(len(self.link_names))
        self.factors[list(self.measured)] = list(self.measured.values())
        self._derive()

    def _read_drains(self) -> None:
        index, count = self.topology.index, len(self.topology.hosts)
        self.drained_hosts = {h for h in self.settings.drained_hosts if index.get(h, count) < count}
        self._drained = drains.closed(self.link_names, self.settings)

    def _derive(self) -> None:
        self.epoch += 1
        index = self.topology.index
        self._is_silent = np.zeros(len(index), bool)  # by node
        self._is_silent[[index[host] for host in self._silent]] = True
        self._shunned = self._is_silent.copy()  # a host that relays for nobody
        self._shunned[[index[host] for host in self.drained_hosts]] = True
        self._open = ~self._drained & (self.topology.rate > 0)
        self.working = self.factors * self._open
