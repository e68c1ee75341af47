"""Each user operation as steps of the three collectives on shared memory. No I/O."""

from __future__ import annotations

import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from timeweave.client import arguments
from timeweave.client.copying import Copy, Move, copy
from timeweave.client.memory import Pool, Region, Segment, locate
from timeweave.errors import InputError
from timeweave.model.workload import Collective

ONE_STEP_BROADCAST_BYTES = 1 << 14  # up to this much in all, padding costs less than a second step
OWN_BLOCK_BYTES = 1 << 18  # from this size, the block that a rank sends itself skips the agent


@dataclass(slots=True)
class Step:
    collective: Collective
    data: list[Region]
    out: list[Region]
    counts: list[Region] | None = None
    op: str = ""
    skips_own_blocks: bool = False
    then: Callable[[], None] | None = None  # local work once `out` is held


class Operation:
    """One call. Each of its steps may read what the one before wrote."""

    def __init__(
        self,
        pool: Pool,
        size: int,
        ranks: tuple[int, ...],
        outs: list[np.ndarray],
        datas: list[np.ndarray],
    ) -> None:
        self.size = size
        self.ranks = ranks
        self.outs = outs
        self.datas = datas
        self.dtype = arguments.check_buffers(outs, datas) if outs or datas else np.dtype(np.uint8)
        # Such a result is written only once it counts, so that a failure leaves the input whole.
        self.overwrites_input = arguments.overlap(outs, datas)
        self.label = ""
        self.steps: list[Step] = []
        self.scratch: list[Segment] = []
        self.lent: list[Region] = []  # the caller's own memory, which the agent uses in place
        self._pool = pool
        self._results: list[Move] = []  # from scratch memory into the caller's arrays
        self.own_blocks: Copy | None = None  # goes on beside the steps, straight into `outs`

    def deliver(self) -> None:
        """Complete the result in the caller's arrays."""
        if self._results:
            copy(self._results)
        if self.own_blocks:
            self.own_blocks.finish()

    def all_to_all(self, out_counts: Any, in_counts: Any) -> None:
        counts = None
        own: list[tuple[slice, slice]]  # each rank's block for itself, in `out` and in `data`
        if out_counts is None and in_counts is None:
            elements = self.datas[0].size
            arguments.check_sizes("data", self.datas, elements, "an even all-to-all")
            arguments.check_sizes("out", self.outs, elements, "an even all-to-all")
            if elements % self.size:
                raise InputError(f"{elements} elements do not split among {self.size} ranks")
            block = elements // self.size
            own = [(slice(rank * block, (rank + 1) * block),) * 2 for rank in self.ranks]
        else:
            sent = arguments.read_counts("in_counts", in_counts, self.datas, self.size)
            expected = arguments.read_counts("out_counts", out_counts, self.outs, self.size)
            counts = self._counts(sent, expected)
            rows = zip(self.ranks, expected, sent, strict=True)
            own = [(_block(out, rank), _block(data, rank)) for rank, out, data in rows]
        if not self._may_skip(own):
            self.steps.append(Step("all-to-all", self._inputs(), self._outputs(), counts))
            return
        moves = [
            (out.reshape(-1)[target], data.reshape(-1)[source])
            for out, data, (target, source) in zip(self.outs, self.datas, own, strict=True)
        ]
        self.own_blocks = Copy(moves, threads=2)
        out_holes, data_holes = zip(*own, strict=True)
        regions = self._inputs(holes=data_holes), self._outputs(holes=out_holes)
        self.steps.append(Step("all-to-all", *regions, counts, skips_own_blocks=True))

    def all_gather(self) -> None:
        shard = self.datas[0].size
        why = f"gathering {shard} from each of {self.size} ranks"
        arguments.check_sizes("data", self.datas, shard, why)
        arguments.check_sizes("out", self.outs, shard * self.size, why)
        self.steps.append(Step("all-gather", self._inputs(), self._outputs()))

    def reduce_scatter(self, op: str, reproducible: bool) -> None:
        arguments.check_reduction(self.dtype, op)
        shard = self.outs[0].size
        why = f"scattering {shard} to each of {self.size} ranks"
        arguments.check_sizes("out", self.outs, shard, why)
        arguments.check_sizes("data", self.datas, shard * self.size, why)
        self._reduce(self._inputs(), self._outputs(), op, reproducible)

    def all_reduce(self, op: str, reproducible: bool) -> None:
        arguments.check_reduction(self.dtype, op)
        elements = self.datas[0].size
        arguments.check_sizes("data", self.datas, elements, "an all-reduce")
        arguments.check_sizes("out", self.outs, elements, "an all-reduce")
        self.label = f"all_reduce of {elements} elements"  # padding could hide unequal lengths
        shard_bytes = -(-elements // self.size) * self.dtype.itemsize
        shards = self._take(shard_bytes)
        self._reduce(self._inputs(shard_bytes * self.size), shards, op, reproducible)
        self.steps.append(Step("all-gather", shards, self._outputs(shard_bytes * self.size)))

    def broadcast(self, root: int) -> None:
        """The root scatters its buffer, and all gather the pieces. `datas` is the root's buffer."""
        elements = (self.datas or self.outs)[0].size
        arguments.check_sizes("buffer", self.outs, elements, "this broadcast")
        self.label = f"broadcast of {elements} elements from rank {root}"
        length = elements * self.dtype.itemsize
        receivers = [index for index, rank in enumerate(self.ranks) if rank != root]
        if length * self.size <= ONE_STEP_BROADCAST_BYTES:
            shards, wholes = self._take(length), self._take(length * self.size)
            start = root * length
            for rank, region in zip(self.ranks, shards, strict=True):
                self._typed(region, (self.datas or self.outs)[0])[...] = (
                    self.datas[0] if rank == root else np.zeros((), self.dtype)
                )
        else:
            shard = -(-elements // self.size)
            shard_bytes = shard * self.dtype.itemsize
            shards, wholes, start = self._take(shard_bytes), self._take(shard_bytes * self.size), 0
            sent, expected = np.zeros((2, len(self.ranks), self.size), np.int64)
            expected[:, root] = shard
            sources = self._take(0)
            if self.datas:
                sent[self.ranks.index(root)] = shard
                sources[self.ranks.index(root)] = self._inputs(shard_bytes * self.size)[0]
            self.steps.append(Step("all-to-all", sources, shards, self._counts(sent, expected)))
        self.steps.append(Step("all-gather", shards, wholes))
        for out, index in zip(self.outs, receivers, strict=True):
            self._results.append((out, self._typed(wholes[index], out, start)))

    def barrier(self) -> None:
        self.label = "barrier"
        self.steps.append(Step("all-gather", self._take(0), self._take(0)))

    def _may_skip(self, own: list[tuple[slice, slice]]) -> bool:
        """Whether to copy these blocks once, here, where going through the agent takes three."""
        least = OWN_BLOCK_BYTES * len(own) / self.dtype.itemsize
        return (
            sum(out.stop - out.start for out, _ in own) >= least
            and all(out.stop - out.start == data.stop - data.start for out, data in own)
            and not self.overwrites_input
            and all(array.flags.c_contiguous for array in self.outs + self.datas)
            and not any(map(locate, self.outs))
        )

    def _reduce(self, data: list[Region], out: list[Region], op: str, reproducible: bool) -> None:
        # Integer arithmetic gives the same bits in any order.
        if not reproducible or self.dtype.kind in "iu":
            self.steps.append(Step("reduce-scatter", data, out, op=op))
            return
        from timeweave.protocol.sums import combine

        self.label = f"reproducible {op} {self.label}".strip()
        received, dtype, size = self._take(len(data[0].array)), self.dtype, self.size

        def combine_in_rank_order() -> None:
            for blocks, result in zip(received, out, strict=True):
                if len(result.array):
                    rows = list(blocks.array.view(dtype).reshape(size, -1))
                    with result.segment.lock:
                        result.array.view(dtype)[...] = combine(rows, op, dtype.name)

        self.steps.append(Step("all-to-all", data, received, then=combine_in_rank_order))

    def _take(self, length: int) -> list[Region]:
        return self._take_each([length] * len(self.ranks))

    def _take_each(self, lengths: list[int]) -> list[Region]:
        regions = self._pool.take(lengths)
        self.scratch.append(regions[0].segment)
        return regions

    def _counts(self, sent: np.ndarray, expected: np.ndarray) -> list[Region]:
        regions = self._take(2 * self.size * 8)
        rows = np.hstack((sent, expected)) * self.dtype.itemsize
        for region, row in zip(regions, rows, strict=True):
            region.array.view(np.int64)[:] = row
        return regions

    def _in_place(self, arrays: list[np.ndarray], length: int | None) -> list[Region | None]:
        found = [locate(array) if length in (None, array.nbytes) else None for array in arrays]
        self.lent += filter(None, found)
        return found

    def _stage(
        self,
        arrays: list[np.ndarray],
        found: list[Region | None],
        length: int | None,
        holes: Sequence[slice],
    ) -> tuple[list[Region], list[Move]]:
        """A region for each array, and the moves into those that are scratch memory.

        `holes`, if any, has a range of each array's elements to leave out.
        """
        rest = [array for array, region in zip(arrays, found, strict=True) if region is None]
        spare = iter(self._take_each([length or array.nbytes for array in rest]) if rest else ())
        regions, moves = [region or next(spare) for region in found], []
        for index, (array, region) in enumerate(zip(arrays, regions, strict=True)):
            if region is found[index]:
                continue
            if holes:
                flat, hole = array.reshape(-1), holes[index]
                twin = self._typed(region, flat)
                sides = slice(hole.start), slice(hole.stop, None)
                moves += [(twin[side], flat[side]) for side in sides]
            else:
                moves.append((self._typed(region, array), array))
        return regions, moves

    def _inputs(self, length: int | None = None, holes: Sequence[slice] = ()) -> list[Region]:
        """The inputs in shared memory, padded with zeros to `length` bytes."""
        regions, moves = self._stage(self.datas, self._in_place(self.datas, length), length, holes)
        if moves:
            copy(moves)
        for data, region in zip(self.datas, regions, strict=True):
            if data.nbytes < len(region.array):
                region.array[data.nbytes :] = 0
        return regions

    def _outputs(self, length: int | None = None, holes: Sequence[slice] = ()) -> list[Region]:
        found: list[Region | None] = [None] * len(self.outs)
        if not self.overwrites_input:
            found = self._in_place(self.outs, length)
        regions, moves = self._stage(self.outs, found, length, holes)
        self._results = [(out, scratch) for scratch, out in moves]
        return regions

    def _typed(self, region: Region, like: np.ndarray, offset: int = 0) -> np.ndarray:
        return np.ndarray(like.shape, self.dtype, region.array.data, offset)


def _block(counts: np.ndarray, rank: int) -> slice:
    start = int(counts[:rank].sum())
    return slice(start, start + int(counts[rank]))


def read_rank(name: str, value: Any, size: int) -> int:
    try:
        rank = operator.index(value)
    except TypeError:
        raise InputError(f"{name} is {value!r}, not a rank") from None
    if not 0 <= rank < size:
        raise InputError(f"{name} is {rank}, but the group's ranks are 0 to {size - 1}")
    return rank
