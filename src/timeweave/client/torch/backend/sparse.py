"""The sum of sparse tensors: every rank gathers all entries, and adds them in rank order."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from timeweave.client.torch.backend.collectives import Collectives, Part
from timeweave.client.torch.backend.tensors import view
from timeweave.errors import InputError
from timeweave.protocol.sums import StandardFloats


def all_reduce(calls: Collectives, tensors: Sequence[Tensor], op: str) -> list[Part]:
    """Blocks until each of `tensors` holds the sum of them all, over all ranks."""
    if op not in ("sum", "avg"):
        raise InputError("sparse tensors can only be summed or averaged")
    # Its results become parts of the tensors, and the caller's modes are not this thread's.
    with torch.inference_mode(tensors[0].is_inference()), torch.no_grad(), StandardFloats():
        return _all_reduce(calls, tensors, op)


def _all_reduce(calls: Collectives, tensors: Sequence[Tensor], op: str) -> list[Part]:
    dtype = tensors[0].dtype
    wide = torch.float32 if dtype in (torch.float16, torch.bfloat16) else dtype
    own = sum((tensor.to(wide) for tensor in tensors[1:]), tensors[0].detach().to(wide)).coalesce()
    entries = np.empty(calls.size, np.int64)
    first = calls.all_gather_single(entries, np.array([own._nnz()], np.int64)).finish()

    counts = entries.tolist()
    indices = torch.empty(sum(counts), own.sparse_dim(), dtype=torch.int64)
    values = own.values().new_empty(sum(counts), *own.values().shape[1:])
    rows = [_bytes(*row) for row in zip(indices.split(counts), values.split(counts), strict=True)]
    second = calls.all_gather(rows, _bytes(own.indices().t(), own.values())).finish()

    total = torch.sparse_coo_tensor(indices.t(), values, own.shape, check_invariants=False)
    total = total.coalesce() / calls.size if op == "avg" else total.coalesce()
    for tensor in tensors:
        tensor.copy_(total)
    return [first, second]


def _bytes(*tensors: Tensor) -> list[np.ndarray]:
    return [view(tensor.contiguous()).reshape(-1).view(np.uint8) for tensor in tensors]
