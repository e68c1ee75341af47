"""The collectives as calls that return at once: `group.start`."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from timeweave.client.arguments import Arrays, RefusedCall, per_rank, poison
from timeweave.client.channel import Channel
from timeweave.client.operations import Operation, read_rank
from timeweave.client.pending import Pending
from timeweave.errors import CollectiveError, InputError

Buffers = tuple[list[np.ndarray], list[np.ndarray]]  # outputs and inputs


class Calls:
    """Each method is `Group`'s of the same name, but returns a Pending. Calls run in order."""

    def __init__(self, channel: Channel, size: int, ranks: tuple[int, ...]) -> None:
        self._channel = channel
        self._size = size
        self._ranks = ranks

    def all_to_all(
        self, out: Arrays, data: Arrays, out_counts: Any = None, in_counts: Any = None
    ) -> Pending:
        return self._start(Operation.all_to_all, self._pair(out, data), out_counts, in_counts)

    def all_gather(self, out: Arrays, data: Arrays) -> Pending:
        return self._start(Operation.all_gather, self._pair(out, data))

    def reduce_scatter(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Pending:
        return self._start(Operation.reduce_scatter, self._pair(out, data), op, reproducible)

    def all_reduce(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Pending:
        return self._start(Operation.all_reduce, self._pair(out, data), op, reproducible)

    def broadcast(self, buffer: Arrays, root: int = 0) -> Pending:
        def split() -> Buffers:
            source = read_rank("root", root, self._size)
            arrays = per_rank("buffer", buffer, len(self._ranks))
            held = dict(zip(self._ranks, arrays, strict=True))
            inputs = [held.pop(source)] if source in held else []
            return list(held.values()), inputs

        return self._start(Operation.broadcast, split, root)

    def barrier(self) -> Pending:
        return self._start(Operation.barrier, lambda: ([], []))

    def _pair(self, out: Arrays, data: Arrays) -> Callable[[], Buffers]:
        count = len(self._ranks)
        return lambda: (per_rank("out", out, count), per_rank("data", data, count))

    def _start(
        self, build: Callable[..., None], read_buffers: Callable[[], Buffers], *options: Any
    ) -> Pending:
        """Whatever stops this rank from making the call breaks the group, so peers hear at once."""
        channel = self._channel
        outs: list[np.ndarray] = []
        datas: list[np.ndarray] = []
        try:
            outs, datas = read_buffers()
            channel.wait_for_buffers(outs, datas)
            channel.check()
            operation = Operation(channel.pool, self._size, self._ranks, outs, datas)
            build(operation, *options)
            return channel.submit(operation)
        except BaseException as error:
            refused = isinstance(error, InputError)
            cause = str(error) if refused else repr(error)
            channel.abort(f"could not call {build.__name__}: {cause}")
            channel.failed_calls += 1
            # The output of a call that reform() has yet to settle is that call's, not this one's.
            unsettled = [out for call in channel.unknown for out in call.operation.outs]
            poison(outs, datas + unsettled)
            if refused:
                raise RefusedCall(f"{build.__name__} on rank {self._ranks[0]}: {error}") from None
            if isinstance(error, OSError | MemoryError):
                raise CollectiveError(f"no shared memory for {build.__name__}: {error}") from error
            raise
