"""Checks a client's requests, and turns its calls into views of the memory that it shares."""

from __future__ import annotations

import resource
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from timeweave.agent import ipc
from timeweave.agent.mapping import view_sealed
from timeweave.model.documents import first_repeat, require
from timeweave.model.limits import MAX_RANKS_PER_HOST
from timeweave.model.membership import Member
from timeweave.model.topology import Topology
from timeweave.protocol.calls import RankCall
from timeweave.protocol.send.wide import WIDE_ROUTES
from timeweave.protocol.sums import FLOATS, OPS
from timeweave.pump.library import native
from timeweave.remote.quota import Quota

MAX_AGENT_SEGMENTS = 49152  # Linux allows a process 65,530 mappings, and the agent needs its own
MAX_REMEMBERED_CALLS, MAX_REMEMBERED_BYTES = 1024, 2 << 20
MAX_NAME_LENGTH = 1000
GROUP_ROOM_BYTES = 4 << 20  # beyond the headroom: groups are refused before other jobs' calls are
# For each peer: two routes each way; and with their stand-ins while links are dead.
LEAST_PEER_SOCKETS, MOST_PEER_SOCKETS = 2 * WIDE_ROUTES, 16 * WIDE_ROUTES
_SUMMED = FLOATS | {dtype.name: dtype.itemsize for dtype in map(np.dtype, "bhiqBHIQ")}
_BAD_RANKS = "ranks are missing, or are given twice"
_NOTHING = memoryview(bytearray())
_mappings = Quota(MAX_AGENT_SEGMENTS)


@lru_cache(4)
def _check_members(members: tuple[Member, ...]) -> frozenset[str]:
    """Returns their hosts. Each of a host's ranks brings the same members."""
    require(first_repeat(member.host for member in members) is None, "a host is a member twice")
    for member in members:
        require(0 <= member.incarnation < 1 << 63, f"{member.host}: bad incarnation")
        require(0 < len(member.ranks) <= MAX_RANKS_PER_HOST, f"{member.host}: bad rank count")
    everyone = [rank for member in members for rank in member.ranks]
    require(0 < len(everyone) == len(set(everyone)), _BAD_RANKS)
    require(min(everyone) >= 0 and max(everyone) < 1 << 31, "a rank is out of range")
    return frozenset(member.host for member in members)


def check_membership(attach: ipc.Attach, topology: Topology) -> None:
    membership = attach.membership
    members = membership.members
    require(len(membership.job + membership.group) <= MAX_NAME_LENGTH, "the group's name is long")
    require(0 <= membership.generation < 1 << 62, "the generation is out of range")
    require(-1 <= membership.committed_step < 1 << 62, "the step is out of range")
    unknown = _check_members(members).difference(topology.index)
    require(not unknown, f"the topology has no host {min(unknown, default='')[:200]!r}")
    require(0 < len(attach.ranks) == len(set(attach.ranks)), _BAD_RANKS)
    peers, files = len(members) - 1, resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    require(
        LEAST_PEER_SOCKETS * peers < files,
        f"a group of {len(members):,} hosts needs {LEAST_PEER_SOCKETS * peers:,} sockets on each, "
        f"and this host's agent may open only {files:,} files: raise its hard limit "
        f"(LimitNOFILE, or `ulimit -Hn`) to {MOST_PEER_SOCKETS * len(members):,}",
    )
    has_room = native.pump_has_memory(GROUP_ROOM_BYTES)
    require(has_room, "this host's agent has too little memory for another group")


def unit_of(call: ipc.Call) -> int:
    """The bytes of which its buffers must be whole numbers."""
    return _SUMMED[call.dtype] if call.collective == "reduce-scatter" else 1


def segments_of(call: ipc.Call) -> set[int]:
    spans = (field for part in call.buffers for field in astuple(part))
    return {span.segment for span in spans if type(span) is ipc.Span and span.length}


class _Remembered(NamedTuple):
    calls: list[RankCall]
    counts: list[tuple[memoryview, bytes]]  # where they lie, and what they were
    segments: set[int]


class SharedMemory:
    """One connection's segments, and the calls that it has made on them.

    A repeated call gets the same RankCall objects, so that all that follows can be cached on them.
    """

    def __init__(self) -> None:
        self.group = ""  # whose launch they count against
        self.segments: dict[int, memoryview] = {}
        self._calls: dict[bytes, _Remembered] = {}
        self._users: dict[int, set[bytes]] = {}  # the remembered calls on each segment, only
        self._room = MAX_REMEMBERED_BYTES

    def share(self, share: ipc.Share, descriptor: int) -> None:
        self.unshare(share.segment)
        view = view_sealed(descriptor, share.length)
        require(
            _mappings.take(self.group),
            "the agent can map no more of this job's shared arrays: allocate fewer and larger ones",
        )
        self.segments[share.segment] = view

    def unshare(self, segment: int) -> None:
        if self.segments.pop(segment, None) is not None:
            _mappings.give_back(self.group)
            for packet in self._users.pop(segment, ()):
                for other in self._calls.pop(packet).segments - {segment}:
                    self._users[other].remove(packet)

    def clear(self) -> None:
        for segment in list(self.segments):
            self.unshare(segment)

    def repeat(self, packet: bytes) -> list[RankCall] | None:
        """What this very packet resolved to before, if its counts are still the same."""
        if (known := self._calls.get(packet)) is None:
            return None
        for counts, before in known.counts:
            if counts.tobytes() != before:
                return None
        return known.calls

    def resolve(self, call: ipc.Call, packet: bytes) -> list[RankCall]:
        of_tokens = call.collective in ("dispatch", "combine")
        if call.collective == "combine":
            require(call.dtype in _SUMMED, f"cannot sum elements of type {call.dtype!r}")
        if call.collective == "reduce-scatter":
            require(call.dtype in _SUMMED, f"cannot reduce elements of type {call.dtype!r}")
            require(call.op in OPS, f"unknown op {call.op!r}")
        calls, watched, unit = [], [], unit_of(call)
        what = 0, call.collective, call.dtype, call.op, call.label
        for part in call.buffers:
            data, out = self._view(part.data, unit), self._view(part.out, unit)
            counts = None
            if part.counts:
                view = self._view(part.counts, 8)
                if not of_tokens:
                    require(len(view) <= 1 << 20, "there are counts for too many ranks")
                    watched.append((view, view.tobytes()))
                counts = np.frombuffer(view if of_tokens else watched[-1][1], np.int64)
            feeds = self._feed(part.data_feed, of_tokens), self._feed(part.out_feed, of_tokens)
            rest = part.skips_own_block, feeds, call.leads, packet
            calls.append(RankCall(*what, data, out, counts, *rest))
        if not of_tokens:  # whose routing is large, and seldom comes again
            self._remember(packet, _Remembered(calls, watched, segments_of(call)))
        return calls

    def _remember(self, packet: bytes, known: _Remembered) -> None:
        if len(self._calls) >= MAX_REMEMBERED_CALLS or self._room < 0:
            self._calls, self._users, self._room = {}, {}, MAX_REMEMBERED_BYTES
        self._room -= len(packet) + sum(len(counts) for _, counts in known.counts)
        self._calls[packet] = known
        for segment in known.segments:
            self._users.setdefault(segment, set()).add(packet)

    def _feed(self, span: ipc.Span | None, of_tokens: bool) -> memoryview:
        require(not (span and of_tokens), "tokens cannot be fed")
        return self._view(span, 8) if span else _NOTHING

    def _view(self, span: ipc.Span, unit: int) -> memoryview:
        if not span.length:
            return _NOTHING
        segment, end = self.segments.get(span.segment, _NOTHING), span.offset + span.length
        require(end <= len(segment), "a buffer is outside the shared memory")
        require(not (span.offset | span.length) % unit, "a buffer does not hold whole elements")
        return segment[span.offset : end]
