"""Checks on a call's arguments."""

from __future__ import annotations

import contextlib
import operator
import zlib
from collections.abc import Sequence
from functools import lru_cache
from itertools import combinations, product, starmap
from typing import Any

import numpy as np

from timeweave.errors import CollectiveError, InputError
from timeweave.protocol.sums import FLOATS, OPS

Arrays = np.ndarray | Sequence[np.ndarray]  # one array, or one for each rank of the process


class RefusedCall(CollectiveError, InputError):
    """This rank's arguments are wrong. Like any failure, it breaks the group."""


@lru_cache(256)
def dtype_name(dtype: np.dtype) -> str:
    if dtype.hasobject or not dtype.itemsize:
        raise InputError(f"dtype {dtype} does not hold its values in the array's own bytes")
    if dtype.names:  # all records of one width have the same name
        return f"{dtype.name} {dtype.names[0][:40]}... {zlib.crc32(str(dtype).encode()):08x}"
    return dtype.name if dtype.isnative else dtype.str


@lru_cache(256)
def has_gaps(dtype: np.dtype) -> bool:
    """Whether an element spans bytes that are not its own, as a view of some fields does.

    Only numpy may write to such an array, field by field.
    """
    if not (fields := dtype.base.fields):
        return False
    reach = 0
    for field, offset, *_ in sorted(fields.values(), key=lambda each: each[1]):
        if offset > reach or has_gaps(field):
            return True
        reach = max(reach, offset + field.itemsize)
    return reach < dtype.base.itemsize


def without_gaps(array: np.ndarray) -> list[np.ndarray]:
    """Views of just the bytes that are its own."""
    if not (array.dtype.names and has_gaps(array.dtype)):
        return [array]
    return [view for name in array.dtype.names for view in without_gaps(array[name])]


def check_reduction(dtype: np.dtype, op: object) -> None:
    if not dtype.isnative:
        raise InputError(f"cannot reduce {dtype.str}, which is not in this machine's byte order")
    if not isinstance(op, str) or op not in OPS:
        raise InputError(f"op is {op!r}, not one of {', '.join(OPS)}")
    if dtype.kind not in "iu" and dtype_name(dtype) not in FLOATS:
        raise InputError(f"cannot reduce {dtype}: use an integer type or {', '.join(FLOATS)}")


def per_rank(name: str, value: object, ranks: int) -> list[np.ndarray]:
    if type(value) is np.ndarray and ranks == 1:
        return [value]
    arrays = list(value) if isinstance(value, list | tuple) else [value]
    for array in arrays:
        if not isinstance(array, np.ndarray) or isinstance(array, np.ma.MaskedArray):
            raise InputError(f"{name} must be a numpy array, not {type(array).__name__}")
    if len(arrays) != ranks:
        raise InputError(
            f"{name} needs one array for each of this process's {ranks} ranks, not {len(arrays)}"
        )
    return [np.asarray(array) for array in arrays]


def views_of(refused: Any) -> list[np.ndarray]:
    """The memory of an argument that is not what it should be, which a failure must still spare."""
    views = []
    for each in refused if isinstance(refused, list | tuple) else [refused]:
        with contextlib.suppress(Exception):
            views += [] if isinstance(each, int | float) else [np.asarray(each)]
    return views


def check_buffers(outs: list[np.ndarray], datas: list[np.ndarray]) -> np.dtype:
    """The call's one dtype. Any strides will do, if each output element has its own bytes."""
    dtype = (datas or outs)[0].dtype
    dtype_name(dtype)
    for array in outs + datas:
        if array.dtype != dtype:
            raise InputError(f"the buffers mix {dtype} and {array.dtype}")
    for out in outs:
        if not out.flags.writeable:
            raise InputError("out is read-only")
        if not out.flags.forc and _overlaps_itself(out):
            raise InputError(f"out's strides {out.strides} may put two elements at one address")
    return dtype


def check_apart(outs: list[np.ndarray]) -> None:
    if any(overlap([first], [second]) for first, second in combinations(outs, 2)):
        raise InputError("two ranks' out buffers overlap")


def _overlaps_itself(array: np.ndarray) -> bool:
    extent = array.itemsize
    for stride, length in sorted(zip(map(abs, array.strides), array.shape, strict=True)):
        if length > 1 and stride < extent:
            return True
        extent += stride * (length - 1)
    return False


def check_sizes(name: str, arrays: list[np.ndarray], size: int, why: str) -> None:
    for array in arrays:
        if array.size != size:
            raise InputError(f"{name} has {array.size} elements, but {why} needs {size}")


def is_int_list(value: object) -> bool:
    return type(value) is list and set(map(type, value)) == {int}


def adds_up(counts: Any, size: int, total: int) -> bool:
    """Whether they are a list of so many sound counts."""
    return is_int_list(counts) and len(counts) == size and sum(counts) == total and min(counts) >= 0


def read_counts(name: str, value: Any, arrays: list[np.ndarray], size: int) -> np.ndarray:
    """A row of elements for each of the process's ranks. None splits each array evenly."""
    totals = [array.size for array in arrays]
    if len(totals) == 1 and adds_up(value, size, totals[0]):
        return np.array([value], np.int64)  # a tenth of the time, for a short list
    if value is None:
        if uneven := [total for total in totals if total % size]:
            raise InputError(
                f"{uneven[0]} elements do not split evenly among {size} ranks: give {name}"
            )
        return np.repeat(np.array(totals)[:, None] // size, size, axis=1)
    try:
        counts = np.atleast_2d(value)
    except ValueError:
        raise InputError(f"{name} has rows of different lengths") from None
    if counts.dtype.kind not in "iu" or counts.shape != (len(arrays), size):
        rows = f", for each of this process's {len(arrays)} ranks" if arrays[1:] else ""
        raise InputError(f"{name} must be {size} integers{rows}")
    if counts.min() < 0 or counts.max() > max(totals):
        worst = counts.min() if counts.min() < 0 else counts.max()
        raise InputError(f"{name} holds {worst}, for a buffer of {max(totals)} elements")
    counts = counts.astype(np.int64, copy=False)
    for added, total in zip(counts.sum(axis=1).tolist(), totals, strict=True):
        if added != total:
            raise InputError(f"{name} adds up to {added}, but its buffer has {total} elements")
    return counts


def overlap(first: list[np.ndarray], second: list[np.ndarray]) -> bool:
    """Whether the lists share a byte."""
    for one in first:
        for other in second:
            if np.shares_memory(one, other) and _fields_meet(one, other):
                return True
    return False


def _fields_meet(one: np.ndarray, other: np.ndarray) -> bool:
    """For two whose elements do, as numpy takes an element to own its gaps."""
    if not (one.dtype.names or other.dtype.names):
        return True
    return any(starmap(np.shares_memory, product(without_gaps(one), without_gaps(other))))


def read_rank(name: str, value: Any, size: int) -> int:
    try:
        rank = operator.index(value)
    except TypeError:
        raise InputError(f"{name} is {value!r}, not a rank") from None
    if not 0 <= rank < size:
        raise InputError(f"{name} is {rank}, but the group's ranks are 0 to {size - 1}")
    return rank
