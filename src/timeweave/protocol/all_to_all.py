"""All-to-all on one host. Offsets count bytes in the stream between a pair of hosts."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from timeweave.errors import CollectiveError
from timeweave.protocol.calls import HostCall, Roster
from timeweave.protocol.copier import Copier, scattered
from timeweave.protocol.flows import Frame
from timeweave.protocol.frames import Header
from timeweave.protocol.outbox import Outbox
from timeweave.protocol.slices import Edge, Slice
from timeweave.protocol.transfer import Transfer, fitted, pieces, spread, unplanned, window
from timeweave.protocol.world import LARGE_BYTES, Parts


class Layout(NamedTuple):
    data_starts: np.ndarray  # host x local rank
    out_starts: np.ndarray  # rank x local rank
    sent: list[int]  # bytes, by host
    expected: list[int]


def _layout(roster: Roster, starts: np.ndarray) -> Layout:
    """`starts` is local rank x (data, out) x where each rank's block starts, and the last ends."""
    by_host = starts[:, :, roster.firsts]
    return Layout(by_host[:, 0].T, starts[:, 1].T, *np.diff(by_host.sum(axis=0)).tolist())


@lru_cache(32)
def _even_layout(roster: Roster, size: int) -> Layout:
    starts = np.arange(roster.size + 1) * (size // roster.size)
    shape = len(roster.ranks(roster.me)), 2, roster.size + 1
    return _layout(roster, np.broadcast_to(starts, shape))


class AllToAll(Transfer):
    def __init__(self, call: HostCall, part: Slice, outbox: Outbox, copier: Copier) -> None:
        super().__init__(call, part, outbox, copier)
        roster = self.roster
        if call.counts is None:
            layout = _even_layout(roster, call.size)
        else:
            starts = np.zeros((len(call.data), 2, roster.size + 1), np.int64)
            np.cumsum(call.counts, axis=2, out=starts[:, :, 1:])
            layout = _layout(roster, starts)
        self._data_starts, self._out_starts, self._sent, self._expected = layout
        self._seen: set[tuple[int, int]] = set()
        self.missing = sum(self._expected) - self._expected[roster.me]

        self._unplanned = []
        for peer, size in enumerate(self._sent):
            if size and peer not in part.targets and peer != roster.me:
                if not (path := outbox.detours.unplanned(peer)):
                    raise CollectiveError(f"no path leads to host {roster.hosts[peer]}")
                self._unplanned.append(unplanned(peer, path, part.summary.finish_s))

    def sends(self) -> Iterator[tuple[Edge, list[Frame]]]:
        """Made as they are needed, so that the first frames leave at once."""
        for edge in chain(self._unplanned, self.part.sends):
            cuts = pieces(*fitted(edge, self._sent[edge.peer]), self.part.summary.frame_bytes)
            yield edge, spread(edge, cuts, self._read)

    def receive(self, header: Header, payload: memoryview) -> None:
        source, offset = header.source, header.offset
        # A frame out of range means that the counts disagree, which the root will find.
        if (source, offset) not in self._seen and offset + len(payload) <= self._expected[source]:
            self._seen.add((source, offset))
            self._write(payload, self._inbound(source), offset)
            self.missing -= len(payload)

    def local_work(self) -> Iterator[None]:
        me = self.roster.me
        if self._sent[me] != self._expected[me]:
            return
        inbound, offset = self._inbound(me), 0
        for local, segment in enumerate(self._outbound(me)):
            ranges = [(0, len(segment))]
            if self.call.skips_own_block[local]:
                blocks = inbound[local * len(self.call.own) :][: local + 1]
                end = min(sum(map(len, blocks)), len(segment))
                ranges = [(0, end - len(blocks[-1])), (end, len(segment))]
            for low, high in ranges:
                for start, count in pieces(low, high, self.copier.piece_bytes):
                    self._write(segment[start : start + count], inbound, offset + start)
                    if count >= LARGE_BYTES:
                        yield
            offset += len(segment)

    def exact_load(self) -> dict[int, float] | None:
        """A sender counts the first half of each path and its receiver the rest.

        So on a tree of switches a host reports only its own ports and its rack's links.
        """
        if self.call.counts is None and not self.part.summary.from_matrix:
            return None
        load: dict[int, float] = defaultdict(float)
        for edge in self.part.sends:
            size = edge.length * self._sent[edge.peer] / edge.stream_bytes
            for link in edge.path[: len(edge.path) // 2]:
                load[link] += size
        for edge in self.part.receives:
            size = edge.length * self._expected[edge.peer] / edge.stream_bytes
            for link in edge.path[len(edge.path) // 2 :]:
                load[link] += size
        for edge in self._unplanned:
            for link in edge.path:
                load[link] += self._sent[edge.peer]
        return load

    def _write(self, payload: memoryview, stream: list[memoryview], offset: int) -> None:
        self.copier.copy(scattered(payload, window(stream, offset, len(payload))), len(payload))

    def _read(self, frame: Frame) -> Parts:
        return window(self._outbound(frame.edge.peer), frame.offset, frame.length)

    def _outbound(self, peer: int) -> list[memoryview]:
        starts, ends = self._data_starts[peer : peer + 2].tolist()
        return [data[a:b] for data, a, b in zip(self.call.data, starts, ends, strict=True)]

    def _inbound(self, peer: int) -> list[memoryview]:
        firsts, outs = self.roster.firsts, self.call.out
        rows = self._out_starts[firsts[peer] : firsts[peer + 1] + 1].tolist()
        return [
            out[a:b]
            for starts, ends in pairwise(rows)
            for out, a, b in zip(outs, starts, ends, strict=True)
        ]
