"""What the ranks of a call must agree on, in PyTorch's own terms.

Translating a call loses some of them: bitwise ops run as all-to-alls, lists are padded, and a
boolean becomes a byte. So these words go with each of the call's steps, and are compared there.
"""

from __future__ import annotations

import zlib
from collections.abc import Iterable, Sequence
from functools import lru_cache

import torch
from torch import Tensor

MAX_LISTED = 60  # characters; the agents take 200 in all
DETERMINISTIC = "use_deterministic_algorithms"

Contents = tuple[tuple[int | None, torch.dtype], ...]  # None where lengths may differ by rank


def must_be_ordered(tensors: Iterable[Tensor]) -> bool:
    """Whether to sum these in the order of PyTorch's ranks. Integers agree in any order."""
    return torch.are_deterministic_algorithms_enabled() and any(
        tensor.is_floating_point() or tensor.is_complex() for tensor in tensors
    )


def each(tensors: Iterable[Tensor]) -> Contents:
    return tuple([(tensor.numel(), tensor.dtype) for tensor in tensors])


def joined(tensors: Sequence[Tensor]) -> Contents:
    """Of a tensor for each rank. If they are alike, another rank may pass them as one."""
    contents = each(tensors)
    if len(set(contents)) == 1:
        return ((tensors[0].numel() * len(tensors), tensors[0].dtype),)
    return contents


def of_any_length(tensors: Iterable[Tensor]) -> Contents:
    """Where the agents compare the counts of each pair of ranks."""
    return tuple({(None, tensor.dtype): None for tensor in tensors})


def abridge(text: str) -> str:
    if len(text) <= MAX_LISTED:
        return text
    return f"{text[: MAX_LISTED - 20]}... (hash {zlib.crc32(text.encode()):08x})"


@lru_cache(4096)
def describe(name: str, contents: Contents, op: str = "", root: int = -1) -> str:
    listed = ", ".join(
        f"{'' if count is None else count} {str(dtype).removeprefix('torch.')}".lstrip()
        for count, dtype in contents
    )
    by, at = op and f" by {op}", "" if root < 0 else f" with root {root}"
    return f"{name}{by} of {abridge(listed)}{at}"
