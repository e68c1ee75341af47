"""The PyTorch backend, with the `start` calls of a `timeweave.Group`. It cannot reform."""

from __future__ import annotations

import torch
import torch.distributed as dist


class TorchGroup:
    generation = 0

    def __init__(self) -> None:
        dist.init_process_group("timeweave")
        self.rank, self.size = dist.get_rank(), dist.get_world_size()
        self.start = self

    def all_to_all(self, out, data, out_counts=None, in_counts=None):
        splits = [] if in_counts is None else [out_counts.tolist(), in_counts.tolist()]
        return _Pending(dist.all_to_all_single, [out, data], *splits)

    def all_gather(self, out, data):
        return _Pending(dist.all_gather_single, [out, data])

    def reduce_scatter(self, out, data):
        return _Pending(dist.reduce_scatter_single, [out, data])

    def all_reduce(self, out, data):
        assert out is data
        return _Pending(dist.all_reduce, [data])

    def broadcast(self, buffer, root):
        return _Pending(dist.broadcast, [buffer], root)

    def barrier(self):
        return _Pending(dist.barrier, [])


class _Pending:
    def __init__(self, collective, arrays, *more) -> None:
        self._work = collective(*map(torch.from_numpy, arrays), *more, async_op=True)

    def add_done_callback(self, callback):
        self._work.get_future().add_done_callback(callback)

    def wait(self):
        self._work.wait()
        return self._work.receipts[0]
