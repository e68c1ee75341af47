"""What a failed call writes into its outputs: a *mark*, which sets every bit (NaN, or -1).

A call marks only bytes that it owns, and only before the program gets them back.

1. A call that has begun owns its outputs, which may hold part of a result. It marks them as it
   ends, and the program gets a buffer back only from a call that has ended.
2. A call that never began has written nothing. It leaves alone any output that another call was
   using when it was made, whatever has become of that call since.
3. No mark changes an input of a failed call, so a chain of calls can be repeated.
4. Nor does a mark replace the result of another group's call that the program has yet to wait for.
   That wait would succeed. So a call that begins on such a result puts it back if it fails.
"""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Hashable, Iterator, Sequence
from typing import Generic, Protocol, TypeVar

import numpy as np

from timeweave.client.buffers.arguments import overlap
from timeweave.client.buffers.spans import Spans

MAX_KEPT = 1 << 14  # past this, a program that calls on and on gets its outputs back unmarked
MAX_UNSEEN = 64  # of the latest results, which every call is compared with

Arrays = list[np.ndarray]
Copies = Sequence[tuple[np.ndarray, np.ndarray]]  # outputs, each with what it held before its call


def mark(outs: Arrays, datas: Arrays) -> None:
    """Rule 1. `datas` are the call's own inputs, which may lie inside its outputs."""
    for out in outs:
        inputs = [data for data in datas if overlap([out], [data])]
        if out.dtype.hasobject or not all(array.flags.writeable for array in (out, *inputs)):
            continue
        if out.size and not any(_is_same(data, out) for data in inputs):
            with contextlib.suppress(MemoryError):  # before anything is written
                saved = [data.copy() for data in inputs]
                out[...] = np.frombuffer(b"\xff" * out.itemsize, out.dtype).reshape(())
                for data, copy in zip(inputs, saved, strict=True):
                    data[...] = copy


def put_back(copies: Copies) -> None:
    """Rule 4."""
    for out, copy in copies:
        if out.flags.writeable:
            out[...] = copy


def _is_same(one: np.ndarray, other: np.ndarray) -> bool:
    return one is other or one.__array_interface__ == other.__array_interface__


class _Inputs:
    """It compares their addresses, and never touches their memory, which may have been freed."""

    def __init__(self) -> None:
        self.arrays: dict[int, np.ndarray] = {}
        self._spans: Spans[int] = Spans()

    def add(self, array: np.ndarray) -> None:
        if array.size and not any(_is_same(each, array) for each in self.near(array)):
            self.arrays[id(array)] = array
            self._spans.bucket(array)[id(array)] = None

    def near(self, array: np.ndarray) -> Arrays:
        return [self.arrays[each] for each in self._spans.near(array)]


class Marks:
    """Remembers the inputs of failed calls, by group."""

    def __init__(self) -> None:
        self._inputs: dict[Hashable, _Inputs] = {}

    def keep(self, datas: Arrays, group: Hashable = None) -> None:
        """Rule 3."""
        for data in () if self._is_full else datas:
            self._inputs.setdefault(group, _Inputs()).add(data)

    def refuse(self, outs: Arrays, datas: Arrays, in_use: Arrays, group: Hashable = None) -> None:
        """Rule 2."""
        for out in () if self._is_full else outs:
            kept = [data for its in self._inputs.copy().values() for data in its.near(out)]
            if not overlap([out], in_use + kept):
                mark([out], datas)
        self.keep(datas, group)

    def forget(self, group: Hashable = None) -> None:
        self._inputs.pop(group, None)

    @property
    def _is_full(self) -> bool:
        return sum(len(each.arrays) for each in self._inputs.copy().values()) >= MAX_KEPT


class Handle(Protocol):
    @property
    def is_unseen(self) -> bool:
        """Whether the program has yet to learn that its call has succeeded."""


H = TypeVar("H", bound=Handle)


class Unseen(Generic[H]):
    """For rule 4: successful calls, while the program holds their handles. It takes no lock."""

    def __init__(self) -> None:
        self.references: dict[weakref.ref[H], None] = {}

    def add(self, handle: H) -> None:
        self.references[weakref.ref(handle)] = None
        if len(self.references) > 2 * MAX_UNSEEN:
            for reference in list(self.references)[:-MAX_UNSEEN]:
                self.references.pop(reference, None)

    def __iter__(self) -> Iterator[H]:
        for reference in self.references.copy():
            if (handle := reference()) is not None and handle.is_unseen:
                yield handle
            else:
                self.references.pop(reference, None)
