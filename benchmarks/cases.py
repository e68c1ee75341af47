"""The named cases of `real_bytes`, each with its targets."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import clusters, link_faults
from benchmarks.clusters import MIB
from timeweave.bench.payload import scaled
from timeweave.model.faults import Fault
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.mix import Mix
from timeweave.model.topology import Topology
from timeweave.model.workload import Collective, Workload

FAULT_STEP, HEAL_STEP = 4, 10


Faults = Callable[[Topology, "Case"], list[Fault]]
Change = Callable[[Topology], Topology]
Groups = Callable[[Topology, int], list[GroupsEntry]]


def old_uplinks(factor: float, count: int | None = 1, heal: bool = False) -> Faults:
    until = HEAL_STEP if heal else None
    return lambda topology, _: link_faults.last_uplinks(topology, factor, count, FAULT_STEP, until)


def slow_relay(topology: Topology, _: Case) -> list[Fault]:
    """The new rack's end of a spare cable, which carries an old rack's traffic."""
    host = topology.links[-1].head
    return [
        Fault("slow-host", FAULT_STEP, 0.3, HEAL_STEP, expect="complete", host=host, factor=0.1)
    ]


def churn(topology: Topology, case: Case) -> list[Fault]:
    return link_faults.churn(topology, case.steps, case.seed, every=25, first=25)


def killed_host(topology: Topology, _: Case) -> list[Fault]:
    host = topology.hosts[1].name
    return [Fault("kill-host", FAULT_STEP, 0.5, FAULT_STEP + 3, expect="fail", host=host)]


def killed_leader(*_: object) -> list[Fault]:
    when = {"at_step": FAULT_STEP, "at_fraction": 0.5, "duration_s": 10}
    return [Fault("kill-controller", expect="complete", controller="leader", disk="empty", **when)]


def restarted_agents(topology: Topology, case: Case) -> list[Fault]:
    """One in each step, as in a rolling upgrade."""
    return [
        Fault("restart-agent", step, 0.5, expect="complete", host=host.name)
        for step, host in enumerate(topology.hosts[: case.steps])
    ]


def siblings(count: int) -> Groups:
    """Up to 8 groups take ranks of every host; further ones take every so many hosts."""
    return lambda _, size: [GroupsEntry("all-to-all", stride=count, size=size)]


def training(topology: Topology, size: int) -> list[GroupsEntry]:
    """Expert groups of 64 ranks, half packed and half strided, beside the gradients' sum."""
    ranks = sum(host.ranks for host in topology.hosts)
    experts = partial(GroupsEntry, "all-to-all", size=size, skew=0.6, token_bytes=size // 8192)
    return [
        experts("packed", f"0-{ranks // 2 - 1}", ranks_per_group=64),
        experts("strided", f"{ranks // 2}-{ranks - 1}", hosts_per_group=8, stride=ranks // 128),
        GroupsEntry("reduce-scatter", "gradients", size=8 * size),
    ]


@dataclass(frozen=True)
class Case:
    targets: dict[str, float]  # the most that each of `real_bytes.figures` may be
    racks: int = 16
    servers: int = 16
    spines: int = 4
    slowdown: float = 1000
    size: int = MIB  # of one rank: 8 MiB a server
    shape: Callable[[], Topology] | None = None  # in place of leaves and spines
    changes: tuple[Change, ...] = ()
    collective: Collective = "all-to-all"
    dtype: str = ""
    payload: str = "random"
    experts: bool = False  # skewed counts, reshuffled at every step
    groups: Groups | None = None
    steps: int = 100
    warm_up_steps: int = 1
    warm_up_s: float = 0.0
    faults: Faults = lambda topology, case: []
    grace: int = 2  # steps from a change of the links, or the start, until they count as `settled`
    told: tuple[float, float] | None = None  # the file's rates over the true ones lie in this range
    told_latency: float = 1.0  # with `told`, the file's latencies over the true ones
    queue_bytes: int = MIB
    silent: bool = False
    busy: bool = False  # other programs spin on every core
    seed: int = 1  # of what is drawn at random

    def workload(self) -> Workload:
        shape = self.shape or partial(clusters.leaf_spine, self.racks, self.servers, self.spines)
        topology = shape()
        for change in self.changes:
            topology = change(topology)
        if not self.experts:
            return clusters.whole_cluster(topology, self.collective, self.size)
        matrix = clusters.expert_matrix(8 * len(topology.hosts), 128 * MIB)
        return scaled(clusters.whole_cluster(topology, self.collective, matrix=matrix), self.size)

    def mix(self, job: Workload) -> Mix | None:
        return self.groups and mix_of(job, self.groups(job.topology, self.size), Path())

    def told_topology(self, true: Topology) -> Topology | None:
        if self.told is None:
            return None
        errors = np.random.default_rng(self.seed).uniform(*np.log(self.told), len(true.links))
        links = tuple(
            msgspec.structs.replace(link, latency_us=link.latency_us * self.told_latency)
            for link in true.links
        )
        return replace(true, links=links).with_rates(true.rate * np.repeat(np.exp(errors), 2))


def worn(seed: int) -> tuple[Change, ...]:
    return (partial(clusters.with_wear, seed=seed),)


HASHED = (clusters.hashed,)
THIRTY_TWO = Case({}, racks=4, servers=8, spines=2, steps=20)
GATHER_BYTES = {4: 256 * MIB, 16: 128 * MIB, 64: 32 * MIB}


def _rung(hosts: int) -> Case:
    targets = {"p50": 1.05, "p99": 1.10} if hosts < 256 else {"p50": 1.10, "p99": 1.20}
    return Case(targets, *clusters.LADDER[hosts], changes=worn(5))


def _speed() -> Iterator[tuple[str, Case]]:
    for hosts in clusters.LADDER:
        yield f"ladder-{hosts}", _rung(hosts)
    for hosts, size in GATHER_BYTES.items():
        gather = replace(_rung(hosts), targets={"p50": 1.10}, collective="all-gather", size=size)
        reduce = replace(gather, collective="reduce-scatter")
        yield f"gather-{hosts}", gather
        yield f"reduce-{hosts}", reduce
        yield f"reduce-{hosts}-bfloat16", replace(reduce, dtype="bfloat16", size=size // 2)
    short = replace(THIRTY_TWO, steps=100)
    yield "short-all-to-all", replace(short, targets={"p50": 1.10}, changes=worn(9), size=MIB // 4)
    short = replace(short, collective="all-gather")
    yield "short-gather", replace(short, targets={"p50": 1.25}, changes=worn(11))
    yield "larchmont", Case({"p50": 1.035, "cores": 10})
    yield "larchmont-worn", Case({"p50": 1.04, "p99": 1.08}, changes=worn(1))
    yield "experts", Case({"p50": 1.12, "p99": 1.20}, changes=worn(1), experts=True)


def _wrong_rates() -> Iterator[tuple[str, Case]]:
    tired = replace(THIRTY_TWO, targets={"settled": 1.06}, grace=1)
    for suffix, factor in ("", 0.9), ("-50", 0.5), ("-75", 0.75), ("-98", 0.98):
        yield f"tired-uplinks{suffix}", replace(tired, faults=old_uplinks(factor, 2))
    for name, told in ("low", (0.25, 0.25)), ("high", (4, 4)), ("mixed", (0.25, 4)):
        yield f"told-{name}", replace(tired, told=told, warm_up_steps=0, grace=3)
    for name, factor in ("near", 0.1), ("far", 10):
        wrong = replace(tired, told=(1, 1), told_latency=factor)
        yield f"told-{name}", replace(wrong, warm_up_steps=0, grace=3)
    every = old_uplinks(0.9, None, heal=True)
    yield "tired-256", Case({"p50": 1.08, "worst": 1.3}, steps=20, faults=every)


def _hashed() -> Iterator[tuple[str, Case]]:
    healthy = replace(THIRTY_TWO, changes=HASHED)
    for suffix, factor in ("", None), ("-degraded", 0.25), ("-cut", 0):
        case = healthy if factor is None else replace(healthy, faults=old_uplinks(factor))
        case = replace(case, targets={"settled": 1.10})
        yield f"ecmp{suffix}", case
        yield f"ecmp{suffix}-silent", replace(case, silent=True)
        large = replace(case, racks=16, servers=16, spines=4)
        yield f"ecmp{suffix}-256", replace(large, targets={"p50": 1.08, "worst": 1.3})
    for hosts in 16, 64:
        rung = replace(_rung(hosts), targets={"p50": 1.10})
        yield f"ladder-{hosts}-ecmp", replace(rung, changes=worn(5) + HASHED)


def _faults() -> Iterator[tuple[str, Case]]:
    large = Case({"hit": 1.3, "settled": 1.06}, steps=16)
    for suffix, case in ("", large), ("-64", replace(large, racks=4)):
        yield f"uplink-quarter{suffix}", replace(case, faults=old_uplinks(0.25, heal=True))
        yield f"uplink-cut{suffix}", replace(case, faults=old_uplinks(0, heal=True))
        bridged = replace(case, changes=(clusters.with_bridges,))
        yield f"relay-slow{suffix}", replace(bridged, faults=slow_relay)
    for hosts in 16, 64:
        rung = replace(_rung(hosts), targets={"p50": 1.10})
        yield f"ladder-{hosts}-degraded", replace(rung, faults=old_uplinks(0.25))
    targets = {"mean": 1.05, "p99": 1.20, "failed": 0}
    yield "churn", Case(targets, racks=4, servers=8, steps=1000, experts=True, faults=churn)
    shallow = Case({"p50": 1.10}, racks=4, steps=20, queue_bytes=256 << 10)
    yield "shallow-queues", replace(shallow, changes=(clusters.with_degraded_uplink,))
    overflowing = Case({}, 4, 4, 2, 300, steps=20, changes=worn(5), queue_bytes=128 << 10)
    yield "overflowing", overflowing
    yield "busy-machine", replace(THIRTY_TWO, targets={"p50": 1.04, "versions": 1}, busy=True)
    yield "host-killed", Case({"reform_s": 10}, racks=4, steps=12, faults=killed_host)
    yield "leader-killed", Case({"p99": 1.08}, racks=4, steps=12, faults=killed_leader)
    yield "agents-restarted", replace(THIRTY_TWO, targets={"failed": 0}, faults=restarted_agents)


def _relays() -> Iterator[tuple[str, Case]]:
    torus = Case({"p50": 1.08}, shape=partial(clusters.torus, 6), changes=worn(3), steps=20)
    yield "small-torus", replace(torus, size=9 * MIB)
    yield "small-torus-gather", replace(torus, collective="all-gather", size=36 * MIB)
    starved = (*worn(3), partial(clusters.with_small_buffers, size=192 << 10))
    yield "starved-torus", replace(torus, targets={"p50": 1.20}, changes=starved, size=36 * MIB)
    annex = Case({"p50": 1.08}, shape=clusters.annex, size=64 * MIB, steps=10)
    tree = replace(annex, shape=clusters.host_tree, size=32 * MIB, slowdown=300)
    tangle = Case({"p50": 1.3}, shape=clusters.tangle, size=4 * MIB, slowdown=300, steps=30)
    for name, case in ("annex", annex), ("host-tree", tree), ("tangle", tangle):
        yield f"{name}-gather", replace(case, collective="all-gather")
        yield f"{name}-reduce", replace(case, collective="reduce-scatter")


def _groups() -> Iterator[tuple[str, Case]]:
    for count in 2, 8, 32:
        yield (
            f"siblings-{count}",
            replace(THIRTY_TWO, targets={"p50": 1.10}, groups=siblings(count)),
        )
    static = Case({"p50": 1.10, "p99": 1.20}, groups=training)
    hashed = replace(static, changes=HASHED)
    for suffix, case in ("", static), ("-ecmp", hashed):
        yield f"training{suffix}", case
        degraded = (*case.changes, clusters.with_degraded_uplink)
        yield f"training{suffix}-degraded", replace(case, changes=degraded)
    yield "training-64", replace(static, racks=4, steps=20)


BATCHES = {
    "speed": dict(_speed()),
    "wrong-rates": dict(_wrong_rates()),
    "hashed": dict(_hashed()),
    "faults": dict(_faults()),
    "relays": dict(_relays()),
    "groups": dict(_groups()),
}
CASES = {name: case for batch in BATCHES.values() for name, case in batch.items()}
