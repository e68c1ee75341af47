"""What to simulate."""

from __future__ import annotations

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.cases import Case
from timeweave.bench.tokens import Tokens
from timeweave.model.documents import require
from timeweave.model.faults import Fault
from timeweave.model.mix import Mix
from timeweave.model.topology import Topology
from timeweave.model.workload import Workload
from timeweave.testbed.wires import FRAME_BYTES

LINK_FAULTS = ("degrade-link", "cut-link", "flap-link", "lossy-link", "kill-switch", "slow-host")
OURS = ("timeweave", "plain")
BLIND_SENDERS = ("ecmp", "weighted", "spray", "weighted-spray")


@dataclass(frozen=True, eq=False)
class Scene:
    calls: Workload | Mix  # on the topology that the product is told, before any slowdown
    steps: int = 10
    faults: Sequence[Fault] = ()
    reshuffle: bool = False
    slowdown: float = 1.0
    queue_bytes: int = 1 << 20  # of each link that leaves a switch
    jitter_s: float = 50e-6  # the mean lateness of every wake-up and arrival
    call_spread_s: float = 2e-3  # hosts call at random within this of each other
    gap_s: float = 0.5  # between steps
    rate_factor: float | np.ndarray = 1.0  # true rates over the file's: of all links, or of each
    latency_factor: float | np.ndarray = 1.0
    least_rto_s: float = 0.2  # TCP's least timeout
    train_packets: int = 1  # of one write, that travel together, as with a network card's offloads
    sender: str = "timeweave"  # or a blind one; with experts, also "plain" all-to-alls
    group_hosts: int = 0  # with experts: so many hosts in a row are a group; 0 for all
    combine: bool = False  # with experts: in place of the dispatch
    silent_switches: bool = False  # where they hash: so no route can be traced
    known_routes: bool = False  # where they hash: every route was traced beforehand
    ignores_ports: bool = False  # where they hash: by addresses alone, as the agents know
    # Agents' Python takes so many times what that clock shows. With 0 it is only counted.
    processor_factor: float | None = None
    processor_clock: Callable[[], float] = time.thread_time
    packed_share: float = 1.0  # that is left of each frame which is packed; 1 for noise
    connects: bool = False  # ranks wait for their agents to get ready, as `connect()` does
    warm_up_steps: int = 1
    seed: int = 1

    def __post_init__(self) -> None:
        for fault in self.faults:
            require(fault.kind in LINK_FAULTS, f"the simulator plays no {fault.kind} fault")
        require(self.queue_bytes >= FRAME_BYTES, f"a queue must hold a packet: {FRAME_BYTES} bytes")
        require(self.tokens or self.sender != "plain", "the plain sender needs experts")
        if self.is_blind:
            require(self.sender in BLIND_SENDERS, f"there is no sender {self.sender!r}")

    @classmethod
    def of(cls, case: Case) -> Scene:
        """One of the cases that `benchmarks.real_bytes` runs."""
        job = case.workload()
        true, told = job.topology, case.told_topology(job.topology) or job.topology
        job = replace(job, topology=told)
        return cls(
            case.mix(job) or job,
            case.steps,
            case.faults(true, case),
            case.experts,
            case.slowdown,
            case.queue_bytes,
            rate_factor=true.rate / told.rate if case.told else 1.0,
            silent_switches=case.silent,
            warm_up_steps=case.warm_up_steps,
            seed=case.seed,
        )

    @property
    def is_blind(self) -> bool:
        return self.sender not in OURS

    @property
    def tokens(self) -> Tokens | None:
        if isinstance(self.calls, Mix) or not self.calls.experts:
            return None
        return Tokens.of(self.calls, self.group_hosts, self.combine)

    @property
    def changes(self) -> bool:
        """Whether each step has counts or a routing of its own."""
        return any(w.experts or (self.reshuffle and w.matrix is not None) for w in self.workloads)

    @property
    def workloads(self) -> list[Workload]:
        """Of its groups."""
        calls = self.calls
        if isinstance(calls, Mix):
            return calls.workloads
        return tokens.workloads(calls) if (tokens := self.tokens) else [calls]

    @property
    def topology(self) -> Topology:
        return self.calls.topology
