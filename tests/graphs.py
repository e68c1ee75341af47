"""Seeded random workloads with no symmetry to lean on, for any test to import.

`random_workload(seed)` draws everything; pass `kind`, `collective` or `size` to pin one. Every
host can reach every other through hosts that may relay, so each workload has a schedule.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from itertools import pairwise

import msgspec
import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Collective, Workload

COLLECTIVES: tuple[Collective, ...] = ("all-to-all", "all-gather", "reduce-scatter")


@dataclass
class Wiring:
    """A topology under construction."""

    rng: np.random.Generator
    hosts: list[str]
    switches: list[str] = field(default_factory=list)
    links: list[Link] = field(default_factory=list)

    def switch(self) -> str:
        self.switches.append(f"s{len(self.switches)}")
        return self.switches[-1]

    def cable(self, tail, head, gbps=None, latency_us=None, duplex=True) -> None:
        gbps = gbps or float(self.rng.choice([25, 40, 100, 200]) * self.rng.uniform(0.8, 1))
        latency_us = latency_us or float(self.rng.choice([0, 0.5, 1, 2, 5]))
        self.links.append(Link(tail, head, round(gbps, 2), latency_us, duplex))

    def racks(self, hosts: list[str], leaves_per_rack: int = 1) -> list[str]:
        """Share hosts unevenly among racks, and return the racks' leaves."""
        count = int(self.rng.integers(1, max(2, len(hosts) // 2) + 1))
        rack_of_host = np.sort(self.rng.integers(count, size=len(hosts)))
        leaves = []
        for rack in np.unique(rack_of_host):
            for _ in range(leaves_per_rack):
                leaves.append(self.switch())
                for host in np.flatnonzero(rack_of_host == rack):
                    self.cable(hosts[host], leaves[-1])
        return leaves

    def tier(self, below: list[str], count: int) -> list[str]:
        above = [self.switch() for _ in range(count)]
        for lower in below:
            for upper in above:
                self.cable(lower, upper)
        return above

    def halves(self) -> list[list[str]]:
        cut = int(self.rng.integers(1, len(self.hosts)))
        return [self.hosts[:cut], self.hosts[cut:]]

    def pair(self) -> list[str]:
        return self.rng.choice(self.hosts, 2, replace=False).tolist()


def _uneven_racks(w: Wiring) -> None:
    w.tier(w.racks(w.hosts, int(w.rng.integers(1, 3))), int(w.rng.integers(1, 4)))


def _three_tiers(w: Wiring) -> None:
    w.tier([spine for pod in w.halves() for spine in w.tier(w.racks(pod), 2)], 2)


def _dead_ports(w: Wiring) -> None:
    w.tier(w.racks(w.hosts, 2), 2)
    for host in w.hosts:
        if w.rng.random() < 0.4:
            ports = [link for link in w.links if link.tail == host]
            w.links.remove(ports[w.rng.integers(2)])


def _one_way(w: Wiring) -> None:
    for tail, head in pairwise([*w.hosts, w.hosts[0]]):
        w.cable(tail, head, duplex=False)
    hub = w.switch()
    for _ in range(w.rng.integers(3)):
        tail, head = w.pair()
        w.cable(tail, hub, duplex=False)
        w.cable(hub, head, duplex=False)


def _parallel_links(w: Wiring) -> None:
    _uneven_racks(w)
    for link in [link for link in w.links if w.rng.random() < 0.4]:
        w.cable(link.tail, link.head)


def _buildings(w: Wiring) -> None:
    near, far = (w.tier(w.racks(building), 1)[0] for building in w.halves())
    for _ in range(w.rng.integers(1, 3)):
        w.cable(near, far, gbps=float(w.rng.uniform(1, 10)), latency_us=100.0)


def _mesh(w: Wiring) -> None:
    for i, host in enumerate(w.hosts[1:], 1):
        w.cable(w.hosts[w.rng.integers(i)], host)
    for _ in range(w.rng.integers(len(w.hosts) + 1)):
        w.cable(*w.pair())


def _spare_cables(w: Wiring) -> None:
    _uneven_racks(w)
    for _ in range(w.rng.integers(1, 4)):
        w.cable(*w.pair())


def _rails(w: Wiring) -> None:
    """Two switches that only hosts join."""
    first, second = w.halves()
    for rail in (first, [first[-1], *second]):
        switch = w.switch()
        for host in rail:
            w.cable(host, switch)


KINDS: dict[str, Callable[[Wiring], None]] = {
    "uneven racks": _uneven_racks,
    "three tiers": _three_tiers,
    "dead ports": _dead_ports,
    "one way": _one_way,
    "parallel links": _parallel_links,
    "buildings": _buildings,
    "mesh": _mesh,
    "spare cables": _spare_cables,
    "rails": _rails,
}


def random_topology(rng: np.random.Generator, kind: str, host_count: int) -> Topology:
    """Half of the topologies have hosts with unequal numbers of ranks."""
    wiring = Wiring(rng, [f"h{i}" for i in range(host_count)])
    KINDS[kind](wiring)
    ranks = rng.integers(1, rng.choice([2, 5]), size=host_count).tolist()
    hosts = tuple(Host(name, count) for name, count in zip(wiring.hosts, ranks, strict=True))
    return Topology(hosts, tuple(wiring.links), tuple(map(Switch, wiring.switches)))


def _is_connected(workload: Workload) -> bool:
    """Whether hosts that relay all reach each other, and every other host has a way in and out."""
    topology, live = workload.topology, workload.rate > 0
    tail, head, size = topology.tail[live], topology.head[live], len(topology.names)
    passes = ~np.isin(np.arange(size), workload.no_relay)
    core = passes[tail] & passes[head]
    graph = csr_array((np.ones(core.sum()), (tail[core], head[core])), (size, size))
    _, part = connected_components(graph, connection="strong")
    main = passes & (part == part[np.argmax(passes)])
    return all(
        main[host] or (main[head[tail == host]].any() and main[tail[head == host]].any())
        for host in range(len(topology.hosts))
    )


def _constrained(rng: np.random.Generator, workload: Workload) -> Workload:
    """Forbid some relays and ports, keeping each ban only if the hosts stay connected."""
    topology = workload.topology
    ports = np.flatnonzero(topology.tail < len(topology.hosts))
    for _ in range(2):
        cable = int(rng.choice(ports)) // 2
        for ban in (
            {"no_relay": (*workload.no_relay, int(rng.integers(len(topology.hosts))))},
            {"avoid_links": (*workload.avoid_links, 2 * cable, 2 * cable + 1)},
        ):
            banned = replace(workload, **{key: tuple(sorted(set(ban[key]))) for key in ban})
            if _is_connected(banned):
                workload = banned
    return workload


def random_workload(
    seed: int,
    kind: str | None = None,
    collective: Collective | None = None,
    *,
    max_hosts: int = 12,
    block_bytes: int | None = None,
    plain: bool = False,
) -> Workload:
    """A workload of 2 to `max_hosts` hosts, with `block_bytes` for each rank or pair of ranks.

    Unless `plain`, it may have a scattered job, tiny relay buffers, a skewed matrix with empty
    pairs, links to avoid, hosts that must not relay, and a cost for each message.
    """
    rng = np.random.default_rng(seed)
    kind = kind or list(KINDS)[rng.integers(len(KINDS))]
    collective = collective or COLLECTIVES[rng.integers(3)]
    block_bytes = block_bytes or int(10 ** rng.uniform(0.5, 7))
    host_count = int(rng.integers(2, max_hosts + 1))
    topology = random_topology(rng, kind, host_count)
    scattered, cramped, skewed, constrained, costly = rng.random(5) < (0 if plain else 0.3)

    hosts = list(range(host_count))
    if scattered:
        hosts = rng.permutation(host_count)[: rng.integers(2, host_count + 1)].tolist()
    if cramped:
        room = (block_bytes * rng.uniform(0.3, 4, host_count) + 16).astype(int).tolist()
        shrunk = (
            msgspec.structs.replace(host, relay_buffer_bytes=buffer)
            for host, buffer in zip(topology.hosts, room, strict=True)
        )
        topology = replace(topology, hosts=tuple(shrunk))
    ranks = tuple(topology.hosts[host].ranks for host in hosts)
    workload = Workload(topology, collective, tuple(hosts), ranks, size=block_bytes * sum(ranks))
    if skewed and collective == "all-to-all":
        shape = (sum(ranks),) * 2
        weight = rng.lognormal(0, 1, shape) * (rng.random(shape) < rng.uniform(0.2, 0.9))
        workload = replace(workload, size=None, matrix=(weight * block_bytes).astype(np.int64))
    if constrained:
        workload = _constrained(rng, workload)
    return replace(workload, message_cost_s=10 ** rng.uniform(-7, -5)) if costly else workload
