"""The PyTorch backend, with the calls of a `timeweave.Group`. It cannot reform."""

from __future__ import annotations

import torch
import torch.distributed as dist


class TorchGroup:
    generation = 0

    def __init__(self) -> None:
        dist.init_process_group("timeweave")
        self.rank, self.size = dist.get_rank(), dist.get_world_size()

    def all_to_all(self, out, data, out_counts=None, in_counts=None):
        splits = [] if in_counts is None else [out_counts.tolist(), in_counts.tolist()]
        return _call(dist.all_to_all_single, out, data, *splits)

    def all_gather(self, out, data):
        return _call(dist.all_gather_single, out, data)

    def reduce_scatter(self, out, data):
        return _call(dist.reduce_scatter_single, out, data)

    def barrier(self) -> None:
        dist.barrier()


def _call(collective, out, data, *splits):
    work = collective(torch.from_numpy(out), torch.from_numpy(data), *splits, async_op=True)
    work.wait()
    return work.receipts[0]
