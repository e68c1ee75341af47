"""The paths among which one version's frames may be dealt, and each link's window."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping, Set
from functools import cached_property, partial
from itertools import chain
from math import inf
from typing import NamedTuple

import numpy as np

from timeweave.errors import CollectiveError
from timeweave.protocol import tuning
from timeweave.protocol.fabric import Penalties, penalty
from timeweave.protocol.long_links import long_headroom
from timeweave.protocol.send import wide
from timeweave.protocol.send.onward import RELAYED_HEADROOM
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.windows import Windows
from timeweave.protocol.slices import Path, Slice
from timeweave.protocol.suspects import add_prices
from timeweave.pump.tables import SPARES

FORBIDDEN = 1000.0  # the penalty of a link that the schedule was told to avoid
SILENT_RELAY = 2.0  # and of one into a host that the controllers do not hear
RELAYED_CHOICES = 4  # for a peer, each time that its routes are found slow
RELAYED_PRIOR = 0.2  # for each relay: at equal prices, a frame seldom leaves for a longer path
MAX_CHOICES = 32  # for a peer
LEAST_CHOICES = 64  # for all peers together, so that a small group can use every route


class Table(NamedTuple):
    """The choices as columns."""

    peer: np.ndarray
    prior: np.ndarray  # its share of its peer's frames, about as the schedule would have it
    links: np.ndarray  # end to end
    owners: np.ndarray  # of each of those
    starts: np.ndarray  # of each choice, among them
    by_peer: np.ndarray  # the choices, sorted by peer


class Choices:
    """The first are the slice's own paths, in its order. More are added, and none removed.

    A large group's are found over several callbacks, during which it is `unfinished`.
    """

    def __init__(self, paths: Paths, part: Slice) -> None:
        self.paths, self.fabric, self.part = paths, paths.fabric, part
        index, summary = self.fabric.topology.index, part.summary
        self.nodes = [index[host] for host in summary.hosts]
        self.forbidden = dict.fromkeys(summary.avoid_links, FORBIDDEN)
        self.capped = self.fabric.capped
        self.listed: list[Path] = list(part.sends.paths)
        peers = np.zeros(len(self.listed), int)
        peers[part.sends.rows["path"]] = part.sends.rows["peer"]
        self._peers: list[int] = peers.tolist()
        self._of_peer: dict[int, dict[Path, int]] = {}
        for choice, (peer, path) in enumerate(zip(self._peers, self.listed, strict=True)):
            self._of_peer.setdefault(peer, {})[path] = choice
        least = wide.WIDE_PEERS if self.fabric.knows_routes else wide.WIDE_PEERS_IF_HASHED
        self.is_wide = len(self._of_peer) >= least
        self._numbers = np.zeros(0, np.int32)
        self._numbered: set[int] = set()  # the choices that have one
        self._table: Table | None = None
        self._narrow = list(self._of_peer)[::-1]  # peers that may have only their planned paths
        self._widened: set[int] = set()
        self._widens_all = False
        self._unrounded: list[int] = []  # peers for which relays have yet to be sought
        self._unspared: list[int] = []  # peers whose spares are out of date
        self._rounded: frozenset[int] = frozenset()  # the slow links for which relays were sought

        latency_s = self.fabric.topology.latency_ps[part.sends.links] / 1e12
        round_trips_s = 2 * np.bincount(part.sends.owners, latency_s)
        self.round_trip_s = float(round_trips_s.max(initial=0))
        self.limits = Windows(self.fabric, part, paths.sprays).limits
        busy_s = part.links["bytes"] / part.links["bytes_per_s"]
        # The links whose loads a coordinator must hear of, if dealing changes them.
        self.notable_links = np.ones(paths.link_count, bool)
        self.notable_links[part.links["link"]] = busy_s > tuning.ROOMY * summary.busiest_s
        self._reflexes, self.headroom = False, 0.0
        if len(busy_s):
            _, size, _, senders = busiest = part.links[busy_s.argmax()]
            queue_s = tuning.POLICY.full_queue_bytes / self.fabric.rate[busiest["link"]]
            shallow = queue_s < tuning.SHALLOW_S
            whole = self.fabric.topology.rate[part.links["link"]]
            # Beside other groups it loses packets however well it is paced, and TCP alone is slow
            # to repeat a connection's last ones.
            is_shared = (part.links["bytes_per_s"] < tuning.SLOW * whole).any()
            is_shared &= size > tuning.BRIEF_BYTES and not self.is_wide
            has_turns = size / summary.frame_bytes / senders >= tuning.REFLEX_TURNS
            self._reflexes = shallow and (has_turns or is_shared)
            # Those who have the rest of a link are taken to bring as many senders for their parts.
            crowd = (part.links["senders"] * whole / part.links["bytes_per_s"]).max()
            crowded = crowd * summary.frame_bytes > tuning.POLICY.full_queue_bytes
            headroom = RELAYED_HEADROOM if summary.relayed else tuning.HEADROOM
            self.headroom = headroom * bool(shallow and crowded)
            long = long_headroom(self.fabric.is_long[part.links["link"]], busy_s)
            self.headroom = max(self.headroom, long)
        self._spares: tuple[frozenset[int], np.ndarray] | None = None

    @property
    def unfinished(self) -> bool:
        return bool(self._unrounded or self._unspared or (self._narrow and self._widens_all))

    @cached_property
    def rate(self) -> np.ndarray:
        """Each link's, as planned for."""
        rate = self.fabric.topology.rate.copy()
        rate[self.part.links["link"]] = self.part.links["bytes_per_s"]
        return rate

    def path_rate(self, path: Path) -> float:
        """As planned for. Unlike `rate`, this keeps no table of all the fabric's links."""
        links = self.part.links
        planned = links["bytes_per_s"][(links["link"][:, None] == path).any(axis=1)]
        return float(planned.min(initial=min(self.fabric.rate[link] for link in path)))

    @cached_property
    def outsiders(self) -> frozenset[int]:
        return frozenset(range(self.fabric.table.host_count)).difference(self.nodes)

    def numbers(self, choices: np.ndarray) -> np.ndarray:
        """The pump's number of each. A path is made known to it only when it is first taken."""
        known = self._numbers
        if len(known) < len(self.listed):
            known = self._numbers = np.resize(known, len(self.listed))
        for choice in sorted(set(choices.tolist()) - self._numbered):
            known[choice] = self.paths.number(self.listed[choice])
            self._numbered.add(choice)
        return known.take(choices)

    def numbered(self, choices: np.ndarray) -> np.ndarray:
        """Which of these have their numbers, once as many have as this callback has time for."""
        for choice in (new := sorted(set(choices.tolist()) - self._numbered)):
            if self.fabric.effort.used_up:
                return ~np.isin(choices, new[new.index(choice) :])
            self.paths.number(self.listed[choice])
        return np.ones(len(choices), bool)

    def spares(self, slow: Mapping[int, float]) -> np.ndarray | None:
        """A route's. With few routes, they are further connections along the same ones.

        A host whose ports are all slow needs them too. A deal evens out a whole step's bytes, so
        the port that slowed with the most left to send would be busy long after the others.
        """
        ports = self.fabric.table.links_out[self.paths.me]
        if self.paths.sprays:
            return None
        is_slow = len(ports) > 1 and all(map(slow.get, ports))
        if not self._reflexes and not is_slow:
            return None
        dead = frozenset(link for link, left in slow.items() if not left)
        if not self._spares:
            self._spares = dead, np.full((self.fabric.table.host_count, SPARES), -1, np.int32)
            self._unspared = list(self._of_peer)[::-1]
        elif self._spares[0] != dead:
            self._spares, self._unspared = (dead, self._spares[1]), self._all_peers(self._unspared)
        if self._unspared:
            self._spares = dead, (spares := self._spares[1].copy())
            # A link with a ceiling has no queue, so reflexes would only ever send it more.
            avoided = {*self.capped, *self.forbidden, *dead}
            for peer in self._in_turn(self._unspared):
                routes = self.routes(peer, SPARES, avoided)
                paths = list(
                    dict.fromkeys([*routes, *filter(dead.isdisjoint, self._of_peer[peer])])
                )
                if is_slow:  # one by each port comes first, even if that leads only to a relay
                    by_port = {path[0]: path for path in reversed(paths)}
                    paths = list(dict.fromkeys([*by_port.values(), *paths]))
                spares[self.nodes[peer]] = -1
                count = len(paths[: wide.WIDE_ROUTES]) if self.is_wide else SPARES * bool(paths)
                for place in range(count):
                    stripe, turn = divmod(place, len(paths))
                    spares[self.nodes[peer], place] = self.paths.number(paths[turn], stripe)
        return self._spares[1]

    def routes(self, peer: int, count: int, avoided: Set[int]) -> list[Path]:
        """Some of the shortest, which share few links."""
        if self.is_wide:
            planned, count = next(iter(self._of_peer[peer])), wide.WIDE_ROUTES
            if avoided.isdisjoint(planned) and (
                other := wide.by_other_ports(self.fabric.table, planned, avoided)
            ):
                return [planned, other]
        return self.paths.diverse_routes(self.nodes[peer], count, avoided)

    def any_for(self, peer: int) -> int:
        """A choice for frames that the schedule gives no path."""
        if peer not in self._of_peer:
            path = self.find(peer, peer, {})
            if not path:
                raise CollectiveError(f"no path leads to host {self.part.summary.hosts[peer]}")
            find = partial(self.find, peer, peer)
            self._add(peer, self.fabric.quicker(path, tuning.SILENT_S, find))
            self._narrow.insert(0, peer)
            self._widens_all = True  # its path was found without regard to slow links
        return next(iter(self._of_peer[peer].values()))

    def allows(self, path: Path) -> bool:
        relays = self.fabric.describe(path).relays
        return not penalty(path, self.forbidden) and set(relays).isdisjoint(
            self.part.summary.no_relay
        )

    def find_within(self, peer: int, salt: int, penalties: Penalties) -> Path | None:
        """A path on which only the group's own hosts relay."""
        path = self.find(peer, salt, penalties, self.outsiders.union(self.paths.silent_hosts))
        return None if not path or penalty(path, self.forbidden) else path

    def find(
        self, peer: int, salt: int, penalties: Penalties, barred: Iterable[int] = ()
    ) -> Path | None:
        ends, no_relay = (self.paths.me, self.nodes[peer]), {*self.part.summary.no_relay, *barred}
        ports = self.fabric.table.links_in
        silent = (ports[host] for host in self.paths.silent_hosts if host != ends[1])
        doubted = {k: SILENT_RELAY + penalties.get(k, 0) for k in chain.from_iterable(silent)}
        penalties = {**penalties, **doubted, **self.forbidden}
        path = self.fabric.find(*ends, penalties, salt, no_relay)
        if path and (thin := self.fabric.thin_links(path)):
            path = self.fabric.find(*ends, add_prices(penalties, thin), salt, no_relay)
        return path

    def table(self, slow: Mapping[int, float], for_all: bool = True) -> Table:
        """With some of the shortest routes, and relays where all of a peer's paths are slow.

        Unless it is `for_all`, a peer whose planned paths are healthy may get no others.
        """
        self._widens_all |= for_all or self.part.summary.relayed
        for peer in self._in_turn(self._narrow if self._widens_all else []):
            self._widen(peer)
        short = frozenset(self.short(slow))
        if short - self._rounded:
            self._unrounded = self._all_peers(self._unrounded)
        self._rounded = short
        for peer in self._in_turn(self._unrounded):
            if not all(map(short.isdisjoint, self._of_peer[peer])):
                self._widen(peer)
            if not any(map(short.isdisjoint, self._of_peer[peer])):
                self._go_round(peer, dict.fromkeys(short, 1.0))
        self._table = self._table or self._tabulate()
        return self._table

    def poor_relays(self, slow: Mapping[int, float]) -> list[int]:
        """Hosts with a port that is slower than planned. They need the rest themselves."""
        table = self.fabric.table
        tails = {table.tail[link] for link in self.short(slow) if link not in self.forbidden}
        return [node for node in tails if node < table.host_count]

    def short(self, slow: Mapping[int, float]) -> dict[int, float]:
        """The share of its planned rate that is left of each link which has lost much of it."""
        left = {k: share * self.fabric.rate[k] / (self.rate[k] or inf) for k, share in slow.items()}
        return {link: share for link, share in left.items() if share < tuning.SLOW}

    def _in_turn(self, waiting: list[int]) -> Iterator[int]:
        """Takes peers from the end, for as long as this callback has time."""
        while waiting and not self.fabric.effort.used_up:
            yield waiting.pop()

    def _all_peers(self, waiting: list[int]) -> list[int]:
        """Those that were waiting keep their places, so that frequent changes starve none."""
        return list(dict.fromkeys([*waiting[::-1], *self._of_peer]))[::-1]

    def _add(self, peer: int, path: Path) -> None:
        known = self._of_peer.setdefault(peer, {})
        allowed = len(known) < MAX_CHOICES and not penalty(path, self.forbidden)
        if path not in known and (allowed or not known):
            known[path] = len(self.listed)
            self.listed.append(path)
            self._peers.append(peer)
            self._table = None

    def _widen(self, peer: int) -> None:
        if peer not in self._widened:
            self._widened.add(peer)
            count = max(SPARES, LEAST_CHOICES // len(self._of_peer))
            for route in self.routes(peer, count, self.forbidden.keys()):
                self._add(peer, route)

    def _go_round(self, peer: int, penalties: Penalties) -> None:
        table, known = self.fabric.table, self._of_peer[peer]
        self.fabric.effort.spend(tuning.PRICED_LINK_US * (len(penalties) + 8 * len(known)))
        least = min(penalty(path, penalties) for path in known)
        ends = table.links_out[self.paths.me], table.links_in[self.nodes[peer]]
        at_ends = sum(all(link in penalties for link in ports) for ports in ends)
        hosts = self.paths.me, self.nodes[peer]
        if least > at_ends and least > self.fabric.least_penalty(*hosts, penalties):
            for salt in range(RELAYED_CHOICES):
                path = self.find(peer, peer + salt, penalties)
                if path and penalty(path, penalties) < least:
                    self._add(peer, path)
        # A host whose ports are all slow needs each of them, even one that leads only to a relay.
        for port in ends[0] if all(link in penalties for link in ends[0]) else ():
            if table.head[port] < table.host_count and all(path[0] != port for path in known):
                others = {link: tuning.KNOWN_BAD for link in ends[0] if link != port}
                if path := self.find(peer, peer, {**penalties, **others}):
                    self._add(peer, path)

    def _tabulate(self) -> Table:
        topology = self.fabric.topology
        peer, links = np.array(self._peers), np.fromiter(chain(*self.listed), np.int64)
        owners = np.repeat(np.arange(len(peer)), [len(path) for path in self.listed])
        fastest = np.zeros(len(topology.names))
        np.maximum.at(fastest, topology.tail, self.rate)
        relays = (topology.head[links] < len(topology.hosts)) * np.log(RELAYED_PRIOR)
        logs = np.bincount(
            owners, np.log(self.rate[links] / fastest[topology.tail[links]]) + relays
        )
        top = np.full(len(self.nodes), -np.inf)
        np.maximum.at(top, peer, logs)
        prior = np.exp(logs - top[peer])
        prior /= np.bincount(peer, prior)[peer]
        starts = np.flatnonzero(np.diff(owners, prepend=-1))
        return Table(peer, prior, links, owners, starts, np.argsort(peer, kind="stable"))
