"""The ranks of a job's groups. Their buffers are addresses that nothing touches."""

from __future__ import annotations

import mmap
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np

from benchmarks.simulated.controller import JOB
from benchmarks.simulated.host import Host
from benchmarks.simulated.processor import BusyHost
from timeweave.agent import ipc
from timeweave.agent.link import Link
from timeweave.agent.requests import SharedMemory
from timeweave.bench.judge import AMPLE_S
from timeweave.bench.payload import element_type
from timeweave.model.membership import Member, Membership
from timeweave.model.workload import Workload
from timeweave.protocol.calls import RankCall
from timeweave.protocol.world import NO_SAVING, Saving

ARRIVAL_TIMEOUT_S = 30.0
MOST_BYTES, MAP_NORESERVE = 1 << 38, 0x4000  # of a buffer
BUFFERS, COUNTS = range(2)  # a client's segments

Calls = list[RankCall]  # one step's, by rank
_decode = msgspec.msgpack.Decoder(ipc.ToClient).decode


class Client:
    """All of one host's ranks in one group."""

    def __init__(
        self, host: Host, membership: Membership, ranks: tuple[int, ...], timeout_s: float
    ) -> None:
        self.host, self.name, self.ranks = host, host.name, ranks
        self.waiting, self.failure, self.version, self.fallback = False, "", "", False
        self.whole_s = self.returned_s = 0.0
        self.saving = NO_SAVING
        host.run(self._attach, membership, timeout_s)

    def _attach(self, membership: Membership, timeout_s: float) -> None:
        self._group = self.host.node.attach(
            self, membership, self.ranks, ARRIVAL_TIMEOUT_S, timeout_s=timeout_s
        )

    def get_ready(self) -> None:
        self.waiting = True
        self.host.run(lambda: self._group.when_ready(lambda _: setattr(self, "waiting", False)))

    def call_at(self, time_s: float, steps: list[Calls]) -> None:
        self.waiting, (calls, *self._later) = not self.failure, steps
        self.host.network.at(time_s, partial(self._call, calls))

    def _call(self, calls: Calls) -> None:
        self.host.run(lambda: self._group.call(self, calls))

    def held(self, step: int, version: str, fallback: bool) -> bool:
        self.version, self.fallback, self.whole_s = version, fallback, self.host.true_s
        return True

    def last_words(self) -> str:
        return "has left"

    def decided(self, step: int) -> bool:
        return True

    def committed(self, step: int, saving: Saving) -> None:
        network, self.saving = self.host.network, saving
        self.waiting, self.returned_s = False, self.host.true_s
        if self._later:
            self.call_at(self.returned_s + network.late_s(), self._later)

    def failed(self, reason: str, *_: object, **__: object) -> None:
        self.waiting, self.failure, self.returned_s = False, reason, self.host.network.now

    def all_called(self, step: int) -> None:
        pass

    def beat(self, left_s: float, *_: object) -> None:
        pass

    def silent_s(self) -> float:
        return 0.0


class PacketClient(Client):
    """Its calls reach its agent as packets, as a real client's do, so the C may run them."""

    host: BusyHost

    def __init__(self, host: BusyHost, membership: Membership, *rest: Any) -> None:
        super().__init__(host, membership, *rest)
        ranks = sum(len(member.ranks) for member in membership.members)
        self._counts, memory = np.empty((len(self.ranks), 2 * ranks), np.int64), SharedMemory()
        memory.segments = {BUFFERS: _memory(), COUNTS: self._counts.view(np.uint8).ravel().data}
        self.link = Link(len(host.listeners), memory, _raise)
        host.listeners.append((len(self.ranks), self._hear))

    def _call(self, calls: Calls) -> None:
        first, buffers = calls[0], []
        if first.collective in ("dispatch", "combine"):
            self.host.run(self._hand_over, calls)
            return
        for place, call in enumerate(calls):
            spans = [ipc.Span(BUFFERS, 0, len(call.data)), ipc.Span(BUFFERS, 0, len(call.out))]
            if call.counts is not None:
                self._counts[place], size = call.counts, call.counts.nbytes
                spans.append(ipc.Span(COUNTS, place * size, size))
            buffers.append(ipc.Buffers(*spans))
        call = ipc.Call(first.collective, first.dtype, first.op, buffers, first.label, first.leads)
        self.host.run(self._read, msgspec.msgpack.encode(call))

    def _read(self, packet: bytes) -> None:
        self.host.pay_for(len(self.ranks))
        link, short = self.link, self.host.node.site.short
        if link.is_leased and self.host.offer("short_call", link.descriptor, packet, len(packet)):
            return
        if not (link.is_leased and short.offer_call(link.descriptor, packet)):
            self._group.settle()
            self._group.call(self, link.replay(packet))

    def _hand_over(self, calls: Calls) -> None:
        self._group.settle()
        self._group.call(self, self.link.numbered(calls))

    def _hear(self, packet: bytes) -> None:
        match _decode(packet):
            case ipc.Held(step, version, fallback):
                super().held(step, version, fallback)
            case ipc.Committed(step, packable_bytes, saved_bytes):
                self.host.leased_steps += 1
                super().committed(step, Saving(packable_bytes, saved_bytes))

    def held(self, step: int, version: str, fallback: bool) -> bool:
        self.host.pay_for(len(self.ranks))
        return super().held(step, version, fallback)

    def decided(self, step: int) -> bool:
        self.host.pay_for(len(self.ranks))
        return True

    def committed(self, step: int, saving: Saving) -> None:
        self.host.pay_for(len(self.ranks))
        super().committed(step, saving)


def _raise(error: Exception) -> None:
    raise error


class Group:
    def __init__(
        self,
        name: str,
        workload: Workload,
        hosts: list[Host],
        ids: Sequence[int],
        timeout_s: float = AMPLE_S,
    ) -> None:
        """`ids` has its ranks' numbers in the job."""
        own = [hosts[index] for index in workload.hosts]
        self._spans = spans = list(pairwise(np.cumsum((0, *workload.ranks)).tolist()))
        ranks = [tuple(ids[first:end]) for first, end in spans]
        members = (Member(h.name, h.incarnation, r) for h, r in zip(own, ranks, strict=True))
        membership = Membership(JOB, name, 0, tuple(members))
        make = PacketClient if isinstance(own[0], BusyHost) else Client
        self.clients = [make(h, membership, r, timeout_s) for h, r in zip(own, ranks, strict=True)]
        self._number = 0

    def call(self, steps: Iterable[Calls], called_s: np.ndarray) -> None:
        """Each host makes these calls one after another, from its time in `called_s`."""
        steps = list(enumerate(steps, self._number))
        for client, span in zip(self.clients, self._spans, strict=True):
            own = [[replace(calls[r], step=step) for r in range(*span)] for step, calls in steps]
            client.call_at(called_s[client.host.index], own)
        self._number += len(steps)


@cache
def _memory() -> memoryview:
    return memoryview(mmap.mmap(-1, MOST_BYTES, mmap.MAP_PRIVATE | MAP_NORESERVE))


def untouched(data_bytes: int, out_bytes: int) -> tuple[memoryview, memoryview]:
    return _memory()[:data_bytes].toreadonly(), _memory()[:out_bytes]


def counted(matrix: np.ndarray, dtype: str = "uint8") -> Calls:
    """An all-to-all of so many bytes."""
    counts = np.concatenate([matrix, matrix.T], axis=1, dtype=np.int64)
    return [
        RankCall(0, "all-to-all", dtype, "", "", *untouched(sent, got), own)
        for sent, got, own in zip(matrix.sum(axis=1), matrix.sum(axis=0), counts, strict=True)
    ]


def calls_of(workload: Workload) -> Calls:
    """`workload` has this step's counts."""
    collective, dtype = workload.collective, element_type(workload).name
    if workload.matrix is not None:
        return counted(workload.matrix, dtype)
    ranks, whole = sum(workload.ranks), workload.size or 0
    sent = whole // ranks if collective == "all-gather" else whole
    got = whole // ranks if collective == "reduce-scatter" else whole
    op = "sum" if collective == "reduce-scatter" else ""
    return [RankCall(0, collective, dtype, op, "", *untouched(sent, got))] * ranks
