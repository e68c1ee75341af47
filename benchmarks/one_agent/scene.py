"""What the real host and the scripted ones must agree on."""

from __future__ import annotations

from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np

from benchmarks.one_agent.addresses import VERSION, fabric_of
from timeweave.model.membership import Member, Membership
from timeweave.model.schedule import Schedule
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.exchange.compiled import Compiled
from timeweave.protocol.send.choices import Choices
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.slices import LINK, PackedSlice, Slice
from timeweave.pump.pump import Pump

TOKEN_BYTES, SKEW = 16 << 10, 0.6


@dataclass(frozen=True)
class Case:
    role: str = "member"  # or root, or coordinator
    plain: bool = False  # its arrays are not `group.empty`
    varying: bool = False  # its counts are skewed, and new at every step
    haste: float = 1.0  # times every link's rate
    packed_share: float = 1.0  # of its frames, by which its pace is the faster


class Scene:
    def __init__(self, schedule: Schedule, case: Case, frame_bytes: int) -> None:
        workload = schedule.workload
        self.case, self._frame_bytes = case, frame_bytes
        self.hosts, self.ranks, self.size = len(workload.hosts), workload.ranks[0], workload.size
        self.real = 0 if case.role == "root" else self.hosts - 1
        self.coordinator = self.real if case.role == "coordinator" else 1
        self.others = [host for host in range(self.hosts) if host != self.real]
        self.topology = workload.topology.slowed(1 / case.haste)
        self.names, self.fabric = self.topology.names, fabric_of(self.topology, self.real)
        self._cutter = SliceCutter(schedule, VERSION)
        self.part = Slice(self.packed_slice(self.real))
        self.incarnation = 1  # of the real agent, once it has started

    def packed_slice(self, host: int) -> bytes:
        packed = msgspec.msgpack.decode(self._cutter.cut(host), type=PackedSlice)
        summary, haste = packed.summary, self.case.haste
        links = np.frombuffer(summary.links, LINK).copy()
        links["bytes_per_s"] *= haste
        summary.links = links.tobytes()
        summary.frame_bytes = self._frame_bytes or summary.frame_bytes
        summary.finish_s, summary.busiest_s = summary.finish_s / haste, summary.busiest_s / haste
        return msgspec.msgpack.encode(packed)

    @cached_property
    def membership(self) -> Membership:
        members = []
        for host in range(self.hosts):
            ranks = tuple(range(host * self.ranks, (host + 1) * self.ranks))
            members.append(Member(self.names[host], self.incarnation, ranks))
        return Membership("job", "group", 0, tuple(members))

    def call(self, host: int, counts: np.ndarray | None = None) -> HostCall:
        calls = []
        for rank in range(self.ranks):
            own = None if counts is None else counts[:, rank]
            lengths = (self.size, self.size) if own is None else own.sum(axis=1)
            data, out = (np.empty(length, np.uint8).data for length in lengths)
            flat = None if own is None else own.ravel()
            calls.append(RankCall(0, "all-to-all", "uint8", "", "", data, out, flat))
        return HostCall(Roster(self.membership, self.names[host]), calls)

    def compiled(self, host: int) -> Compiled:
        """What that host's agent makes of the even call."""
        paths = Paths(Pump(0, 0), self.fabric, self.names[host])
        return Compiled(self.call(host), Choices(paths, Slice(self.packed_slice(host))))

    @cached_property
    def speed(self) -> float:
        """Timetables a second."""
        return self.compiled(self.real).speed / self.case.packed_share

    def counts(self, step: int) -> np.ndarray:
        """Bytes that each of the real ranks sends to each rank, and then those that it expects."""
        everyone = self.hosts * self.ranks
        if not self.case.varying:
            return np.full((2, self.ranks, everyone), self.size // everyone)
        own = slice(self.real * self.ranks, (self.real + 1) * self.ranks)
        random, tokens = np.random.default_rng(step), self.size // TOKEN_BYTES
        weight = random.permutation(np.arange(1, everyone + 1) ** -SKEW)
        weight[own] = weight.mean()  # so that the even step's time is still this host's share
        weight /= weight.sum()
        sent = random.multinomial(tokens, weight, self.ranks)
        expected = random.binomial(tokens, weight[own, None], (self.ranks, everyone))
        expected[:, own] = sent[:, own].T
        return TOKEN_BYTES * np.stack([sent, expected])
