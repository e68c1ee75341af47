"""`State`: the arrays that `run` keeps equal on all ranks, each with the number of its step."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64

from timeweave.client.arguments import check_buffers, has_gaps
from timeweave.errors import InputError

PIECE_BYTES = 32 << 20  # hashed or copied at a time, which bounds the memory that either takes


class Number(NamedTuple):
    """Names one value of the state. The greater of two numbers is the later."""

    origin: int  # the generation in which the state was given, or loaded from a checkpoint
    step: int


NOT_HELD = Number(-1, -1)


class Part:
    """One array of the state. It has a number only while it is whole."""

    def __init__(self, name: str, array: np.ndarray) -> None:
        if not isinstance(name, str):
            raise InputError(f"a part of the state is named {name!r}, which is not a string")
        if not isinstance(array, np.ndarray) or isinstance(array, np.ma.MaskedArray):
            raise InputError(f"state[{name!r}] must be a numpy array, not {type(array).__name__}")
        if not array.flags.writeable:
            raise InputError(f"state[{name!r}] is read-only")
        if has_gaps(array.dtype):
            raise InputError(f"state[{name!r}] has padding between its fields, which has no value")
        try:
            check_buffers([array], [])
        except InputError as error:
            raise InputError(f"state[{name!r}] cannot be copied between ranks: {error}") from None
        self.name, self.array, self.number = name, array, NOT_HELD
        self.locked = array  # what `compute` is shown, and made read-only meanwhile
        try:
            array.flags.writeable = True
        except ValueError:  # numpy would never unlock it again, as with a tensor's memory
            self.locked = array.view()

    @property
    def layout(self) -> str:
        return f"{self.name!r} {self.array.dtype} {self.array.shape}"

    def pieces(self) -> Iterator[slice]:
        """Ranges of elements, in C order."""
        elements = max(PIECE_BYTES // self.array.itemsize, 1)
        return (slice(start, start + elements) for start in range(0, self.array.size, elements))

    def read(self, piece: slice) -> np.ndarray:
        """Its bytes: the array's own memory if that is contiguous, and otherwise a copy."""
        array = np.asarray(self.array)
        return (array.reshape(-1) if array.flags.c_contiguous else array.flat)[piece].view(np.uint8)

    def write(self, piece: slice, data: np.ndarray) -> None:
        """Store what `read` gave, once it has been filled."""
        if not self.array.flags.c_contiguous:
            np.asarray(self.array).flat[piece] = data.view(self.array.dtype)

    def digest(self) -> int:
        digest = xxh3_64()
        for piece in self.pieces():
            digest.update(self.read(piece).data)
        return digest.intdigest() >> 1


class State(Mapping[str, np.ndarray]):
    """Everything that the ranks of a `run` must agree on, as named numpy arrays.

    `state[name]` is the array that was passed in. `apply` changes it in place, and `run` overwrites
    it on a rank that joins later. Every rank holds a whole copy of each `replicated` array.
    """

    __eq__, __hash__ = object.__eq__, object.__hash__  # a mapping's would compare arrays

    def __init__(self, replicated: Mapping[str, np.ndarray] | None = None) -> None:
        if not isinstance(replicated, Mapping | None):
            raise InputError(f"replicated must map names to arrays, not be {type(replicated)}")
        self._parts = {name: Part(name, array) for name, array in (replicated or {}).items()}
        # These are for `run`. The step has a part of its own, so that every state has one.
        self.parts = [*(self._parts[name] for name in sorted(self._parts)), Part("", np.empty(0))]
        self._step, self._is_locked = 0, False
        self.is_torn = False  # its arrays have begun to change, and may be of no one step

    @property
    def step(self) -> int:
        """How many steps have been applied. In `compute` and `apply`, this step's number."""
        return self._step

    def __getitem__(self, name: str) -> np.ndarray:
        part = self._parts[name]
        return part.locked if self._is_locked else part.array

    def __setitem__(self, name: str, value: Any) -> None:
        """Copies `value` into the array, so that `state[name] += update` works."""
        if value is not (array := self[name]):
            array[...] = value

    def __iter__(self) -> Iterator[str]:
        return iter(self._parts)

    def __len__(self) -> int:
        return len(self._parts)

    def __repr__(self) -> str:
        return f"State(step {self.step}: {', '.join(p.layout for p in self._parts.values())})"

    # The rest is for `run`.

    @property
    def number(self) -> Number:
        """Of the whole state, if this process holds it."""
        return min(part.number for part in self.parts)

    def mark(self, number: Number) -> None:
        """Every part is now whole at this number, or not held."""
        for part in self.parts:
            part.number = number
        if number != NOT_HELD:
            self._step, self.is_torn = number.step, False

    def count_as_given(self, generation: int) -> None:
        """Unless an earlier run has left it half written."""
        if not self.is_torn:
            self.mark(Number(generation, self._step))

    def spoil(self, part: Part) -> None:
        """A part is about to be overwritten, and so is any that shares its memory."""
        self.is_torn = True
        for other in self.parts:
            if other is part or np.may_share_memory(other.array, part.array):
                other.number = NOT_HELD

    def lock(self) -> None:
        self._is_locked = True
        for part in self._parts.values():
            part.locked.setflags(write=False)

    def unlock(self) -> None:
        """numpy unlocks a view only after the array that it is a view of."""
        self._is_locked, views = False, []
        for part in self._parts.values():
            if isinstance(part.locked.base, np.ndarray):
                views.append(part.locked)
            else:
                part.locked.setflags(write=True)
        for view in views:
            view.setflags(write=True)
