"""All-gather on one host. Offsets count bytes in the output, from which frames are passed on."""

from __future__ import annotations

from collections.abc import Iterator

from timeweave.protocol.calls import HostCall
from timeweave.protocol.copier import Copier
from timeweave.protocol.flows import Frame
from timeweave.protocol.frames import Header
from timeweave.protocol.outbox import Outbox
from timeweave.protocol.slices import Edge, Slice
from timeweave.protocol.transfer import Transfer, pieces, spread, window
from timeweave.protocol.world import Parts


class AllGather(Transfer):
    def __init__(self, call: HostCall, part: Slice, outbox: Outbox, copier: Copier) -> None:
        super().__init__(call, part, outbox, copier)
        self._block = len(call.data[0])
        self._onward: dict[tuple[int, int], list[Frame]] = {  # for each piece yet to come
            piece: [] for edge in part.receives for piece in self._pieces(edge)
        }
        self.missing = len(self._onward)
        self._sends = [(edge, spread(edge, self._pieces(edge), self._read)) for edge in part.sends]
        for edge, frames in self._sends:
            for frame in frames:
                if edge.stream != self.roster.me:
                    frame.waits += 1
                    self._onward[frame.offset, frame.length].append(frame)

    def sends(self) -> list[tuple[Edge, list[Frame]]]:
        return self._sends

    def receive(self, header: Header, payload: memoryview) -> None:
        onward = self._onward.pop((header.offset, len(payload)), None)
        if onward is not None:
            self.missing -= 1
            self._write(header.offset, payload, onward)

    def local_work(self) -> Iterator[None]:
        most = self.copier.piece_bytes // len(self.call.out)
        for rank, data in zip(self.call.own, self.call.data, strict=True):
            for start, count in pieces(0, self._block, most):
                self._write(rank * self._block + start, data[start : start + count], [])
                yield

    def _pieces(self, edge: Edge) -> list[tuple[int, int]]:
        return self.shard_pieces(edge, self._block, self.part.summary.frame_bytes)

    def _read(self, frame: Frame) -> Parts:
        if frame.edge.stream == self.roster.me:
            own_offset = frame.offset - self.call.own.start * self._block
            return window(self.call.data, own_offset, frame.length)
        return [self.call.out[0][frame.offset : frame.offset + frame.length]]

    def _write(self, offset: int, payload: memoryview, onward: list[Frame]) -> None:
        def pass_on() -> None:
            for frame in onward:
                self.unblock(frame)

        moves = [(out[offset : offset + len(payload)], payload) for out in self.call.out]
        self.copier.copy(moves, len(payload), pass_on)
