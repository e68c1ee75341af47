"""Tensors as numpy arrays on the same memory, and lists of them as one buffer."""

from __future__ import annotations

import ctypes
import math
from collections.abc import Iterable, Sequence
from functools import cache, reduce
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.distributed import ReduceOp

from timeweave.client.experts.rows import sum_type
from timeweave.errors import InputError
from timeweave.protocol.sums import StandardFloats

BITWISE = {"band": np.bitwise_and, "bor": np.bitwise_or, "bxor": np.bitwise_xor}

_OPS = {name.upper(): name for name in ("sum", "avg", "min", "max", *BITWISE)}
_OPS |= {"PREMUL_SUM": "sum", "PRODUCT": "prod"}
_UFUNCS = {"sum": np.add, "prod": np.multiply, "min": np.minimum, "max": np.maximum, **BITWISE}
_BOOLEAN_OPS = {"sum": "max", "bor": "max", "prod": "min", "band": "min"}
_TYPES: dict[torch.dtype, np.dtype] = {
    **{getattr(torch, name): np.dtype(name) for name in ("float16", "float32", "float64")},
    **{getattr(torch, f"int{8 * width}"): np.dtype(f"i{width}") for width in (1, 2, 4, 8)},
    **{getattr(torch, f"uint{8 * width}"): np.dtype(f"u{width}") for width in (1, 2, 4, 8)},
    torch.bool: np.dtype(np.uint8),
}


class _Memory(ctypes.c_char * (1 << 46)):  # type: ignore[misc]
    """Lends a tensor's memory to numpy, which takes as much of it as the tensor spans.

    `Tensor.numpy()` would forbid resizing its storage for good, which is how FSDP frees weights.
    """

    __slots__ = ("tensor",)


def memory_of(tensor: torch.Tensor, dtype: np.dtype | None = None) -> np.ndarray:
    """Its elements as they are stored, whatever they mean."""
    if not tensor.is_cpu or tensor.layout is not torch.strided:
        raise InputError(f"it takes dense CPU tensors, not {tensor.layout} on {tensor.device}")
    if not (address := tensor.data_ptr()) and tensor.numel():
        raise InputError(f"its {type(tensor).__name__} has no memory of its own, or it was freed")
    if dtype is None:
        dtype = _TYPES.get(tensor.dtype, np.dtype(f"V{tensor.itemsize}"))
    memory = _Memory.from_address(address or 1)
    memory.tensor = tensor
    if (reach_bytes := reach(tensor) * tensor.itemsize) and not _has_room(tensor, reach_bytes):
        raise InputError("its tensor's storage has been freed, or resized to less than the tensor")
    if tensor.is_contiguous():
        return np.ndarray(tensor.shape, dtype, memory)
    return np.ndarray(tensor.shape, dtype, memory, 0, [dtype.itemsize * n for n in tensor.stride()])


def reach(tensor: torch.Tensor) -> int:
    """The elements from its first to its last, with any gaps."""
    if not (count := tensor.numel()) or tensor.is_contiguous():
        return count
    axes = zip(tensor.shape, tensor.stride(), strict=True)
    return 1 + sum((length - 1) * stride for length, stride in axes)


def _has_room(tensor: torch.Tensor, reach_bytes: int) -> bool:
    room_bytes = tensor.untyped_storage().nbytes()
    return tensor.storage_offset() * tensor.itemsize + reach_bytes <= room_bytes


def view(tensor: torch.Tensor) -> np.ndarray:
    """Of a tensor that is no lazy view. A complex number becomes two real ones, on a new axis."""
    if (known := _TYPES.get(dtype := tensor.dtype)) is not None:
        return memory_of(tensor, known)
    if dtype.is_complex:
        memory_of(tensor)  # which refuses what has none
        return view(torch.view_as_real(tensor))
    return memory_of(tensor, _rare_type(dtype))


def plain_view(tensor: Any) -> np.ndarray | None:
    """`view` for a contiguous tensor of a common type, on the CPU. None for anything else."""
    if type(tensor) is not torch.Tensor or not tensor.is_cpu or tensor.layout is not torch.strided:
        return None
    dtype = _TYPES.get(tensor.dtype)
    if dtype is None and tensor.dtype is torch.bfloat16:
        dtype = _rare_type(torch.bfloat16)
    if dtype is None or tensor.is_nested or tensor.is_neg() or not tensor.is_contiguous():
        return None
    if not (address := tensor.data_ptr()) or not _has_room(tensor, tensor.nbytes):
        return None
    memory = _Memory.from_address(address)
    memory.tensor = tensor.data
    return np.ndarray(tensor.shape, dtype, memory)


def tensor_of(plain: np.ndarray) -> torch.Tensor:
    """An alias of the tensor that `plain_view` was given, as that was then."""
    memory: Any = plain.base
    return memory.tensor


@cache
def _rare_type(dtype: torch.dtype) -> np.dtype:
    """One that numpy tells from all others, so that 8-bit floats of two kinds never mix."""
    import ml_dtypes  # it is slow to load

    name = str(dtype).removeprefix("torch.")
    if "float" in name and hasattr(ml_dtypes, name):
        return np.dtype(getattr(ml_dtypes, name))
    return np.dtype([(name, f"V{dtype.itemsize}")])


def views(tensors: Iterable[torch.Tensor]) -> list[np.ndarray]:
    return [view(tensor) for tensor in tensors]


class Op(NamedTuple):
    """A copy of a ReduceOp. That is part of its options object, which the caller may change."""

    kind: str
    factor: Any = None

    @staticmethod
    def of(op: ReduceOp) -> Op:
        if (plain := _PLAIN_OPS[op.op.value]).kind != "PREMUL_SUM":
            return plain
        factor = op.factor
        return Op(
            plain.kind, factor.detach().clone() if isinstance(factor, torch.Tensor) else factor
        )

    @property
    def is_bitwise(self) -> bool:
        return _OPS.get(self.kind) in BITWISE


_PLAIN_OPS = {int(kind): Op(name) for name, kind in ReduceOp.RedOpType.__members__.items()}


class Reduction:
    """One of PyTorch's ops, on tensors of one dtype."""

    def __init__(self, op: Op, dtype: torch.dtype) -> None:
        kind, self._factor = op
        self.name = name = _OPS.get(kind, "")
        if dtype == torch.bool:
            self.name, allowed = _BOOLEAN_OPS.get(name, name), name != "avg"
        elif dtype.is_complex:
            allowed = name in ("sum", "avg")
        else:
            allowed = not (name in BITWISE and dtype.is_floating_point)
        if not name or not allowed:
            raise InputError(f"it cannot reduce {dtype} by {kind}")

    def operands(self, tensors: Sequence[torch.Tensor]) -> list[np.ndarray]:
        if self._factor is None:
            return views(tensors)
        with StandardFloats():
            return views((tensor * self._factor).to(tensor.dtype) for tensor in tensors)

    def combined(self, tensors: Sequence[torch.Tensor]) -> np.ndarray:
        """One operand that stands for them all. That of several 16-bit floats has 32 bits."""
        if len(tensors) == 1 and self._factor is None:
            return view(tensors[0])
        first, *rest = self.operands(tensors)
        if not rest:
            return first
        if self.name not in _UFUNCS:
            raise InputError("it cannot average a list of tensors")
        with StandardFloats():
            first = first.astype(sum_type(first.dtype), copy=False)
            return np.asarray(reduce(_UFUNCS[self.name], rest, first))


def split_counts(splits: Sequence[int], array: np.ndarray | torch.Tensor) -> list[int]:
    """PyTorch's splits count rows. Timeweave counts elements."""
    row = math.prod(array.shape[1:])
    return [rows * row for rows in splits]


def one_dtype(arrays: Sequence[np.ndarray]) -> np.dtype:
    dtypes = {array.dtype for array in arrays}
    if len(dtypes) != 1:
        raise InputError(f"the tensors must have one dtype, not {sorted(map(str, dtypes))}")
    return dtypes.pop()


def pack(arrays: Iterable[np.ndarray], flat: np.ndarray) -> np.ndarray:
    """Fill `flat` from its start, and pad it with zeros."""
    start = 0
    for array in arrays:
        flat[start : start + array.size].reshape(array.shape)[...] = array
        start += array.size
    flat[start:].view(np.uint8)[...] = 0
    return flat


def unpack(flat: np.ndarray, arrays: Iterable[np.ndarray]) -> None:
    start = 0
    with StandardFloats():  # it may round
        for array in arrays:
            array[...] = flat[start : start + array.size].reshape(array.shape)
            start += array.size


def blocks(array: np.ndarray, counts: Sequence[int]) -> list[np.ndarray]:
    """Views of consecutive blocks of so many elements, in C order."""
    if array.size != sum(counts) or min(counts) < 0:
        raise InputError(f"{array.size} elements do not split into {list(counts)}")
    ends = np.cumsum(counts)[:-1]
    if array.flags.c_contiguous:
        return np.split(array.reshape(-1), ends)
    row = array[0].size
    if any(ends % row):
        raise InputError("a tensor that is not contiguous must split between its rows")
    return np.split(array, ends // row)
