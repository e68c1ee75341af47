"""Tensors and arrays in memory that the agent uses in place, which saves a call two copies."""

from __future__ import annotations

import math
import os
from collections.abc import Sequence
from functools import cache

import numpy as np
import torch
from torch import Tensor

from timeweave.client.buffers.leases import LEAST_SHARED_BYTES, Leases
from timeweave.client.torch.backend import storages


@cache
def _leases() -> Leases:
    """Not at import: they start a thread, and a `Job` must begin with none."""
    return Leases(room=1)


os.register_at_fork(after_in_child=_leases.cache_clear)


def empty_array(shape: int | tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    return _leases().empty(shape, dtype)


def empty(shape: Sequence[int], dtype: torch.dtype) -> Tensor:
    length = math.prod(shape) * dtype.itemsize
    if length < LEAST_SHARED_BYTES or min(shape, default=0) < 0:
        return torch.empty(shape, dtype=dtype, device="cpu")
    return adopt(_leases().take([length])[0], shape, dtype)


def adopt(array: np.ndarray, shape: Sequence[int], dtype: torch.dtype) -> Tensor:
    """A tensor that owns a contiguous array's memory from now on. It is no view of another."""
    storage = torch.from_numpy(array.reshape(-1).view(np.uint8)).untyped_storage()
    storages.allow_resizing(storage)
    return torch.empty(0, dtype=dtype, device="cpu").set_(storage, 0, tuple(shape))
