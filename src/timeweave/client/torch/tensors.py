"""Tensors as numpy arrays on the same memory, and lists of them as one buffer."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import ml_dtypes
import numpy as np
import torch
from torch.distributed import ReduceOp

from timeweave.errors import InputError

_OPS = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max", "PRODUCT": "prod"}
_BOOLEAN_OPS = {"sum": "max", "prod": "min", "max": "max", "min": "min"}


def view(tensor: torch.Tensor) -> np.ndarray:
    if tensor.device.type != "cpu" or tensor.layout != torch.strided:
        raise InputError(
            f"the timeweave backend takes dense CPU tensors, not {tensor.layout} on {tensor.device}"
        )
    tensor = tensor.detach()
    if tensor.dtype == torch.bfloat16:
        return tensor.view(torch.int16).numpy().view(ml_dtypes.bfloat16)
    if tensor.dtype == torch.bool:
        return tensor.numpy().view(np.uint8)
    if tensor.is_floating_point() and tensor.element_size() == 1:
        return tensor.view(torch.uint8).numpy().view("V1")  # can be moved, and not summed
    return tensor.numpy()


def views(tensors: Iterable[torch.Tensor]) -> list[np.ndarray]:
    return [view(tensor) for tensor in tensors]


def op_name(op: ReduceOp, tensor: torch.Tensor) -> str:
    name = _OPS.get(op.op.name)
    if name and tensor.dtype == torch.bool:
        name = _BOOLEAN_OPS.get(name)
    if name is None:
        raise InputError(f"the timeweave backend cannot reduce {tensor.dtype} by {op.op.name}")
    return name


def split_counts(splits: Sequence[int], tensor: torch.Tensor) -> list[int] | None:
    """PyTorch's splits count rows, and none means equal ones. Timeweave counts elements."""
    return [rows * tensor.shape[1:].numel() for rows in splits] if len(splits) else None


def one_dtype(arrays: Sequence[np.ndarray]) -> np.dtype:
    dtypes = {array.dtype for array in arrays}
    if len(dtypes) != 1:
        raise InputError(f"the tensors must have one dtype, not {sorted(map(str, dtypes))}")
    return dtypes.pop()


def pack(arrays: Iterable[np.ndarray], flat: np.ndarray) -> np.ndarray:
    start = 0
    for array in arrays:
        flat[start : start + array.size].reshape(array.shape)[...] = array
        start += array.size
    return flat


def unpack(flat: np.ndarray, arrays: Iterable[np.ndarray]) -> None:
    start = 0
    for array in arrays:
        array[...] = flat[start : start + array.size].reshape(array.shape)
        start += array.size


def blocks(array: np.ndarray, count: int, like: np.ndarray) -> np.ndarray:
    """A view with a row for each rank's block."""
    if array.size != count * like.size:
        raise InputError(f"{array.size} elements are not {count} blocks of {like.size}")
    if not array.flags.c_contiguous:
        raise InputError("a coalesced call's larger tensors must be contiguous")
    return array.reshape(count, like.size)
