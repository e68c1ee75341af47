"""What `torch.compile` needs of a backend that is written in Python."""

from __future__ import annotations

from functools import cache
from types import FunctionType
from typing import Any, TypeVar

import torch
from torch._C import _distributed_c10d as native

T = TypeVar("T", bound=type)


def never_compiled(kind: T) -> T:
    """Keep the compiler out of a class's methods and all that they call, as if they were C++.

    `torch.compiler.disable` would do, but it loads the compiler, and slows every call.
    """
    frames: Any = torch._C._dynamo.eval_frame
    skip = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    for method in vars(kind).values():
        if isinstance(method, FunctionType):
            frames.set_code_exec_strategy(method.__code__, skip)
            method.__dict__.update(_torchdynamo_disable=True, _torchdynamo_disable_msg=None)
    return kind


@cache
def register_kernels() -> torch.library.Library:
    """Compiled graphs use two ops whose C++ kernels cannot call Python.

    The new kernels last as long as the library, which the cache keeps.
    """
    library = torch.library.Library("_c10d_functional", "IMPL")
    library.impl("all_gather_into_tensor_out", _all_gather_into, "CPU")
    library.impl("batch_p2p_ops", _send_and_receive, "CPU")
    return library


def _send_and_receive(
    kinds: list[str], peers: list[int], tags: list[int], tensors: list[torch.Tensor], group: Any
) -> list[torch.Tensor]:
    """No backend for CPU tensors coalesces messages."""
    ops = {"isend": torch.ops._c10d_functional.isend, "irecv": torch.ops._c10d_functional.irecv}
    batch = zip(kinds, tensors, peers, tags, strict=True)
    return [ops[kind](tensor, peer, tag, group) for kind, tensor, peer, tag in batch]


def _all_gather_into(
    data: torch.Tensor, size: int, group: Any, *, out: torch.Tensor
) -> torch.Tensor:
    if isinstance(group, str):
        group = native._resolve_process_group(group)
    native._register_work(out, group.all_gather_single(out, data.contiguous()))
    return out
