"""Histories of many short steps, whose clients send packets, so that the C runs most of them.

Python takes each group back at random moments, beside those that faults bring about. With
`--hashed` the steps are paced, and some groups are taken for too large for the shortcut.
"""

from __future__ import annotations

import ctypes
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import lru_cache, partial
from random import Random
from unittest.mock import patch

import msgspec
import numpy as np

from tests.graphs import random_workload
from tests.simulation import history
from tests.simulation.hashing import HashedHost
from tests.simulation.job import Client, Controller, Job, StepData, Version, require
from tests.simulation.network import Host, Network
from timeweave.agent import ipc
from timeweave.agent.link import Link
from timeweave.agent.requests import SharedMemory
from timeweave.model.topology import Host as Server
from timeweave.model.topology import Link as Cable
from timeweave.model.topology import Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan, plan_fallback
from timeweave.protocol.agree import limits
from timeweave.protocol.calls import RankCall
from timeweave.protocol.exchange import compiled
from timeweave.protocol.short.host import Outside
from timeweave.pump.library import address_of
from timeweave.pump.limits import LIMITS
from timeweave.pump.pump import Begun, Pump
from timeweave.pump.tables import LANE_BYTES

STEPS, BLOCK_BYTES, ARENA_BYTES, SEGMENT = 24, 1024, 4 << 20, 300
COLLECTIVES = "all-to-all", "all-gather", "reduce-scatter"

NOW = ctypes.CFUNCTYPE(ctypes.c_double)
TELL = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_int)
POST = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p, ctypes.c_int)


class LeasingHost(Host):
    """After each turn of the C, it takes all groups back with the chance `interference`."""

    interference = 0.0

    def start(self) -> None:
        super().start()
        self.clients: list[PacketClient] = []  # by descriptor
        self.taken_back: Counter[int] = Counter()  # by the stage of the open step
        self.leased_steps, self._errors = 0, []
        short = self.node.site.short
        functions = NOW(self.now), TELL(self._guarded(self._tell)), POST(self._guarded(self._post))
        short.connect(Outside(*functions, b"".join, lambda: None))
        short.review = partial(self._review, short.review)
        short.remove = partial(self._remove, short.remove)
        self.pump.close = partial(self._close, self.pump, self.pump.close, short.leases)

    @staticmethod
    def _close(pump: Pump, close, leases) -> None:
        """A real agent's pump ends with its process. This one's nets must outlast their runs."""
        for lease, *_ in leases.values():
            Begun(lease.run, 0, 0, False, False, None).stop(pump)
        close()

    def _guarded(self, function):
        def guarded(*arguments):
            try:
                return function(*arguments)
            except Exception as error:  # which cannot pass through the C
                self._errors.append(error)
                return 0

        return guarded

    def _tell(self, descriptor: int, address: int, length: int) -> bool:
        client = self.clients[descriptor]
        match msgspec.msgpack.decode(ctypes.string_at(address, length), type=ipc.ToClient):
            case ipc.Held(step, version, fallback):
                client.job.require(not client.holds, "a client was told twice that it holds a step")
                return client.held(step, version, fallback)
            case ipc.Decided(step):
                return client.decided(step)
            case ipc.Committed(step):
                self.leased_steps += 1
                client.committed(step)
        return not client.gone or client.number == client.job.step_count

    def _post(self, targets: int, count: int, address: int, length: int) -> None:
        lanes = [ctypes.string_at(targets + i * LANE_BYTES, LANE_BYTES) for i in range(count)]
        self.datagrams(lanes, ctypes.string_at(address, length))

    def _review(self, review) -> None:
        if self._errors:
            raise self._errors[0]
        review()
        if self.network.random.random() < self.interference:
            for entry in list(self.node.site.short.leases.values()):
                entry.take_back()

    def _remove(self, remove, group: int) -> None:
        self.taken_back[self.node.site.short.leases[group].lease.stage] += 1
        remove(group)


class HashedLeasingHost(LeasingHost, HashedHost):
    pass


@contextmanager
def in_miniature(is_wide: bool, early_bytes: int = 32 << 20) -> Iterator[None]:
    """Steps of a few kilobytes wait for the go-ahead, and a few hosts may count as many."""
    hosts = dict.fromkeys(("SHORTCUT_HOSTS", "COPYING_HOSTS"), 1 if is_wide else 64)
    room_bytes, LIMITS.early_room_bytes = LIMITS.early_room_bytes, early_bytes
    try:
        with patch.object(compiled, "UNCONFIRMED_BYTES", 1500), patch.multiple(limits, **hosts):
            yield
    finally:
        LIMITS.early_room_bytes = room_bytes


class PacketClient(Client):
    """It calls as a real client does, and is read as `agent.clients` reads one."""

    def __init__(self, job: PacketJob, host: LeasingHost, ranks: tuple) -> None:
        self.memory = SharedMemory()
        self.memory.segments[SEGMENT] = job.arena.data
        self.link = Link(len(host.clients), self.memory, self._refused)
        self.link.next_step = job.membership.committed_step + 1
        host.clients.append(self)
        self.edit = lambda call: call
        super().__init__(job, host, ranks)

    def _refused(self, error: Exception) -> None:
        self.group.leave(self, f"made a request that its agent refused: {error}")

    def send(self, calls: list[RankCall]) -> None:
        job, first = self.job, calls[0]
        buffers = [
            ipc.Buffers(job.span(call.data), job.span(call.out), job.counts_span(call.counts))
            for call in calls
        ]
        call = ipc.Call(first.collective, first.dtype, first.op, buffers, first.label, first.leads)
        packet = msgspec.msgpack.encode(self.edit(call))
        if self.link.is_leased:
            if self.host.node.site.short.offer_call(self.link.descriptor, packet):
                return
            self.group.settle()
        if calls := self.link.replay(packet):
            self.group.call(self, calls)


class PacketJob(Job):
    """Its ranks' arrays lie in one segment. `on_step` is told each step's number as it is made."""

    def __init__(self, *arguments, **options) -> None:
        self.arena, self._used = np.zeros(ARENA_BYTES, np.uint8), 0
        self.on_step = lambda number: None
        super().__init__(*arguments, **options)

    def make_client(self, host: Host, ranks: tuple) -> Client:
        return PacketClient(self, host, ranks)

    def step(self, number: int) -> StepData:
        if number not in self.steps:
            step = super().step(number)
            step.data, step.out = (list(map(self._placed, it)) for it in (step.data, step.out))
            step.op = step.op and ("sum", "max")[number % 5 == 4]
            self.on_step(number)
        return self.steps[number]

    def _placed(self, array: np.ndarray) -> np.ndarray:
        room = array.nbytes + -array.nbytes % 8
        start = self._used if self._used + room <= ARENA_BYTES else 0
        self._used = start + room
        placed = self.arena[start : start + array.nbytes].view(array.dtype)
        placed[:] = array
        return placed

    def span(self, view: memoryview) -> ipc.Span:
        offset = address_of(view) - address_of(self.arena) if len(view) else 0
        return ipc.Span(SEGMENT, offset, len(view))

    def counts_span(self, counts: np.ndarray | None) -> ipc.Span | None:
        return None if counts is None else self.span(self._placed(counts).view(np.uint8).data)


def on_switches(
    collective: str, ranks: tuple[int, ...], switches: int = 1, latency_us: float = 5
) -> Workload:
    """Every host has a cable to each."""
    servers = tuple(Server(f"h{number}", count) for number, count in enumerate(ranks))
    names = [f"s{number}" for number in range(switches)]
    cables = tuple(Cable(server.name, name, 10, latency_us) for server in servers for name in names)
    topology = Topology(servers, cables, tuple(map(Switch, names)))
    return Workload(topology, collective, tuple(range(len(ranks))), ranks, BLOCK_BYTES * sum(ranks))


def under_spines(collective: str, ranks: tuple[int, ...]) -> Workload:
    """Hosts take turns between two leaves, and switches hash. The last cable is a trunk."""
    servers = tuple(Server(f"h{number}", count) for number, count in enumerate(ranks))
    cables = [Cable(server.name, f"leaf{i % 2}", 0.2, 5) for i, server in enumerate(servers)]
    cables += [Cable(f"leaf{i}", f"spine{j}", 0.4, 5) for i in range(2) for j in range(2)]
    switches = tuple(map(Switch, ("leaf0", "leaf1", "spine0", "spine1")))
    topology = Topology(servers, tuple(cables), switches, routing="ecmp")
    return Workload(topology, collective, tuple(range(len(ranks))), ranks, BLOCK_BYTES * sum(ranks))


@lru_cache(4)
def versions(number: int, hashed: bool = False) -> list[Version]:
    """Every fourth workload is on a random graph, where relays may keep all steps in Python."""
    random = Random(number)
    ranks = tuple(random.choice([1, 1, 2]) for _ in range(random.choice([2, 3, 4, 5, 7])))
    workload = on_switches(COLLECTIVES[number % 3], ranks, random.choice([1, 2]))
    if hashed:
        workload = under_spines(workload.collective, ranks)
    elif number % 4 == 3:
        workload = random_workload(number, max_hosts=7, block_bytes=BLOCK_BYTES)
    fallback = plan_fallback(replace(workload, rule=None))[0]
    return [Version(plan(workload)[0], "best"), Version(fallback, "fallback")]


def run_history(seed: int, tally: Counter | None = None, hashed: bool = False, **_: object) -> str:
    """How it ended. `tally` counts the clients' leased steps, and the take-backs by stage."""
    small = in_miniature(seed % 3 == 1, 3000 if seed % 5 < 2 else 32 << 20)
    with small if hashed else nullcontext():
        return _run_history(seed, tally, hashed)


def _run_history(seed: int, tally: Counter | None, hashed: bool) -> str:
    random = Random(seed)
    first, other = random.sample(versions(seed // history.SEEDS_A_WORKLOAD, hashed), 2)
    workload, host_type = first.schedule.workload, HashedLeasingHost if hashed else LeasingHost
    network = Network(workload.topology, seed, Controller(first), host_type)
    ranks, rng = sum(workload.ranks), np.random.default_rng(seed)
    sizes = random.sample([0, 1, 61, BLOCK_BYTES // 4], random.choice([1, 1, 2]))
    counted = random.choice([0, 0.8, 1]) * (workload.collective == "all-to-all")

    def shape(_: int) -> int | np.ndarray:
        if random.random() < counted:
            return rng.integers(0, BLOCK_BYTES, (ranks, ranks)) * (rng.random((ranks, ranks)) < 0.8)
        return random.choice(sizes)

    skew_s, queued = random.choice([0, 1e-4, 1e-3, 0.004, 0.015]), random.choice([1, 1, 1, 3])
    can_reform = random.random() < 0.6
    job = PacketJob(network, STEPS, shape, skew_s=skew_s, queued=queued, can_reform=can_reform)
    for host in network.hosts:
        host.interference = random.choice([0, 0, 0.05, 0.3])
    kinds = random.sample(history.HARMLESS, random.choice([1, 2, 3]))
    due, state = {kind: random.randrange(STEPS) for kind in kinds}, history.calm_state(other)
    kinds += (fatal := random.sample(history.FATAL, random.choice([0, 1, 1, 2])))
    due |= {kind: random.randrange(STEPS) for kind in fatal}

    def inject(kind: str) -> None:
        """A freeze that is over, and has failed nobody, does not begin the next fault's 30 s."""
        is_over = state["frozen"] and not any(client.host.is_paused for client in state["frozen"])
        if kind in history.FATAL and is_over and not any(each.failure for each in job.clients):
            state["frozen"].clear()
            del state["fatal_s"]
        history.inject(job, kind, random, state)

    def inject_faults(number: int) -> None:
        for kind in (kind for kind in kinds if due[kind] == number):
            at_s = network.now + random.uniform(0, skew_s + 1e-4)
            network.at(at_s, partial(inject, kind))

    job.on_step = inject_faults
    hosts = [(host, host.node) for host in job.hosts]
    try:
        network.run(STEPS * 40, lambda: not job.running)
        for host, node in hosts:
            if node is host.node and tally is not None:
                tally.update(host.taken_back, leased=host.leased_steps)
    finally:
        network.close()
    story = f"seed {seed}, {workload.collective}, faults {kinds}"
    require(not job.running, f"a rank hangs: {story}")
    return history.judge(job, state, story)


if __name__ == "__main__":
    history.main(run_history)
