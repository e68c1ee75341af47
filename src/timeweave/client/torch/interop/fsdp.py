"""Puts the buffers that FSDP2 allocates for its calls in shared memory.

FSDP2 asks its backend for them only if the program says so. Otherwise each of its modules has
default objects that allocate and call. Those that have called a group of ours get its allocator.
"""

from __future__ import annotations

import sys
from collections.abc import Sequence
from functools import cache, wraps
from typing import Any

import torch

from timeweave.client.torch.backend import shared

MODULE = "torch.distributed.fsdp._fully_shard._fsdp_collectives"


def share_buffers() -> None:
    """It is slow to import, so this does nothing until the program has done that."""
    if MODULE in sys.modules:
        _extend_defaults()


@cache
def _extend_defaults() -> None:
    for name in "DefaultAllGather", "DefaultReduceScatter":
        if kind := getattr(sys.modules[MODULE], name, None):
            _extend(kind)


def _extend(kind: Any) -> None:
    stock = kind.__call__

    @wraps(stock)
    def call(
        self: Any, output_tensor: Any, input_tensor: Any, group: Any, *rest: Any, **named: Any
    ) -> Any:
        if output_tensor.is_cpu and hasattr(group, "timeweave"):
            vars(self).setdefault("allocate", _allocate)
        return stock(self, output_tensor, input_tensor, group, *rest, **named)

    kind.__call__ = call


def _allocate(size: Sequence[int], *, dtype: torch.dtype, device: torch.device) -> torch.Tensor:
    if torch.device(device).type != "cpu" or torch.compiler.is_compiling():
        return torch.empty(*size, dtype=dtype, device=device)
    return shared.empty(size, dtype)
