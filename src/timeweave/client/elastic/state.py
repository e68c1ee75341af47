"""`State`: the arrays that `run` keeps through failures, each with the number of its step."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
from xxhash import xxh3_64

from timeweave.client.buffers.arguments import check_buffers, has_gaps
from timeweave.client.session.environment import this_process
from timeweave.errors import InputError
from timeweave.model.custody import NOT_HELD, Number

PIECE_BYTES = 32 << 20  # hashed or copied at a time, which bounds the memory that either takes
EXTENDED_BYTES = 10  # that hold the value of an x86 long double

ShardOf = Callable[[int], int]  # gives the shard that a rank holds
Sharding = ShardOf | Mapping[str, ShardOf] | None


def _value_mask(dtype: np.dtype) -> np.ndarray:
    """For each byte of an element, 255 if it is part of the value, and 0 if it is padding."""
    mask = np.full(dtype.itemsize, 255, np.uint8)
    if dtype.subdtype:
        return np.resize(_value_mask(dtype.base), dtype.itemsize)
    for field, offset, *_ in (dtype.fields or {}).values():
        mask[offset : offset + field.itemsize] = _value_mask(field)
    if dtype.char in "gG" and np.finfo(np.longdouble).nmant == 63:
        numbers = mask.reshape(-1, np.dtype(np.longdouble).itemsize)
        numbers[:, :: 1 if dtype.isnative else -1][:, EXTENDED_BYTES:] = 0
    return mask


def _lockable(array: np.ndarray) -> np.ndarray:
    try:
        array.flags.writeable = True
    except ValueError:  # numpy would never unlock it again, as with a tensor's memory
        return array.view()
    return array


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
        mask = _value_mask(array.dtype)
        self._mask = None if mask.all() else mask
        self.locked = _lockable(array)  # what `compute` is shown, and made read-only meanwhile

    def __setstate__(self, fields: dict[str, Any]) -> None:
        """A copy of a view would not follow the copy of its array."""
        array = fields["array"]
        if not array.flags.writeable:  # protocol 5 keeps the lock of `compute`, and for good
            array.__setstate__(array.__reduce__()[2])  # in place, since it may have other names
        vars(self).update(fields, locked=_lockable(array))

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
            digest.update(self.clear_padding(self.read(piece)).data)
        return digest.intdigest() >> 1

    def clear_padding(self, data: np.ndarray) -> np.ndarray:
        """In these bytes of its elements, so that equal values have equal bytes."""
        if self._mask is not None:
            data.reshape(-1, len(self._mask))[:] &= self._mask
        return data


class Section(ABC):
    """The parts of a sharded state that are divided among the ranks in the same way."""

    varies = False  # its size may change from step to step

    def __init__(self, names: list[str], shard_of: ShardOf) -> None:
        self.name, self._shard_of = ", ".join(map(repr, names)), shard_of

    @property
    def layout(self) -> str:
        """What must match wherever one shard is saved and loaded."""
        return ""

    def shard_of(self, rank: int) -> int:
        shard = self._shard_of(rank)
        if not (isinstance(shard, int | np.integer) and 0 <= shard < 1 << 62):
            raise InputError(f"shard_of({rank}) is {shard!r}, not a whole number of at least 0")
        return int(shard)

    @abstractmethod
    def save(self, allocate: Callable[[int], np.ndarray]) -> int:
        """Write this process's shard into as many bytes as it needs. Returns their number."""

    @abstractmethod
    def load(self, data: np.ndarray) -> None:
        """The reverse. It keeps no reference to `data`."""


class _Arrays(Section):
    def __init__(self, parts: list[Part], shard_of: ShardOf) -> None:
        super().__init__([part.name for part in parts], shard_of)
        self._parts = parts

    @property
    def layout(self) -> str:
        return "\n".join(part.layout for part in self._parts)

    def save(self, allocate: Callable[[int], np.ndarray]) -> int:
        data = allocate(sum(part.array.nbytes for part in self._parts))
        for part, its, saved in self._laid_over(data):
            saved[...] = part.array
            part.clear_padding(its)
        return len(data)

    def load(self, data: np.ndarray) -> None:
        for part, _, saved in self._laid_over(data):
            part.array[...] = saved

    def _laid_over(self, data: np.ndarray) -> Iterator[tuple[Part, np.ndarray, np.ndarray]]:
        """Each part, with its share of `data` as bytes and as elements."""
        for part in self._parts:
            its, data = data[: part.array.nbytes], data[part.array.nbytes :]
            yield part, its, np.ndarray(part.array.shape, part.array.dtype, its)


def everywhere(rank: int) -> int:
    return 0


def one_each(rank: int) -> int:
    return rank


def divide(
    replicated: Mapping[str, Any] | None, sharded: Mapping[str, Any] | None, shard_of: Sharding
) -> dict[ShardOf, list[str]]:
    """The names that are sharded in each way. Raises InputError for any of `State`'s arguments."""
    for keyword, given in ("replicated", replicated), ("sharded", sharded):
        if not isinstance(given, Mapping | None):
            raise InputError(f"{keyword} must map names to arrays, not be {type(given)}")
        if odd := [name for name in given or () if not isinstance(name, str)]:
            raise InputError(f"a part of the state is named {odd[0]!r}, which is not a string")
    ways: dict[str, ShardOf] = dict.fromkeys(sharded or (), one_each)
    if both := ways.keys() & (replicated or ()):
        raise InputError(f"state[{min(both)!r}] is both replicated and sharded")
    if shard_of is not None:
        chosen = shard_of if isinstance(shard_of, Mapping) else dict.fromkeys(ways, shard_of)
        if not (ways and chosen.keys() <= ways.keys() and all(map(callable, chosen.values()))):
            raise InputError("shard_of must be a function, or map sharded parts to functions")
        ways |= chosen
    names: dict[ShardOf, list[str]] = {}
    for name, way in sorted((ways | dict.fromkeys(replicated or (), everywhere)).items()):
        names.setdefault(way, []).append(name)
    return names


class State(Mapping[str, np.ndarray]):
    """Everything that the ranks of a `run` must keep, as named numpy arrays.

    `state[name]` is the array that was passed in. `apply` changes it in place, and `run` overwrites
    it on a rank that joins later. Every rank holds a whole copy of each `replicated` array.

    A `sharded` array is this process's own. If several ranks hold the same shard, `shard_of(rank)`
    gives each rank's shard a number. It may also map names to such functions.
    """

    __eq__, __hash__ = object.__eq__, object.__hash__  # a mapping's would compare arrays
    # These are for `run`, and a pickle from an earlier release lacks some.
    _process = ""  # which last ran it
    place = -1  # the id of the first rank that this process was last given
    is_behind = False  # the job has gone on without this process
    is_doubted = False  # or it may have, for all that the process could hear
    is_applying = False  # in `apply`

    def __init__(
        self,
        replicated: Mapping[str, np.ndarray] | None = None,
        sharded: Mapping[str, np.ndarray] | None = None,
        shard_of: Sharding = None,
    ) -> None:
        ways, arrays = (
            divide(replicated, sharded, shard_of),
            {**(replicated or {}), **(sharded or {})},
        )
        self._parts = {name: Part(name, array) for name, array in arrays.items()}
        # These are for `run`. The step has a part of its own, so that every state has one.
        self.parts = [*(self._parts[name] for name in sorted(self._parts)), Part("", np.empty(0))]
        self.sections: list[Section] = [
            _Arrays([self._parts[name] for name in names], way)
            for way, names in (ways.items() if sharded else ())
        ]
        self._step, self._is_locked = 0, False
        self.is_torn = False  # its arrays have begun to change, and may be of no one step
        self.is_loading = False  # in `restore`

    @property
    def rank(self) -> int:
        """The id of this process's first rank, while it holds that rank's whole, current state.

        Otherwise -1, so at most one process of a launch takes itself for the writer of a result.
        """
        holds = self.number != NOT_HELD and not (self.is_torn or self.is_behind or self.is_doubted)
        return self.place if holds or self.is_loading or self.is_applying else -1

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
            if self.is_loading:
                self._require_fit(name, array, value)
            array[...] = value

    @staticmethod
    def _require_fit(name: str, array: np.ndarray, value: Any) -> None:
        """A checkpoint of another model must not be spread over the array, or cut down to it."""
        given = np.asarray(value, array.dtype if array.dtype.names else None)
        if given.ndim and given.size != array.size:
            raise InputError(f"state[{name!r}] has the shape {array.shape}, not {given.shape}")
        is_narrowed = array.dtype.kind in "biu" and not np.can_cast(given.dtype, array.dtype)
        if is_narrowed and not np.array_equal(given.astype(array.dtype), given):
            raise InputError(f"state[{name!r}] is of {array.dtype}, which cannot hold these values")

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
        number = self.parts[0].number
        return number if all(part.number == number for part in self.parts) else NOT_HELD

    def mark(self, number: Number) -> None:
        """Every part is now whole at this number, or not held."""
        for part in self.parts:
            part.number = number
        if number != NOT_HELD:
            self._step, self.is_torn = number.step, False

    def adopt(self) -> None:
        """If another process last ran it, it counts as new, so that `restore` is called."""
        self.is_applying = self.is_doubted = False  # a copy from `apply` still has the first
        if self._process != this_process():
            self.is_behind = False
            self.mark(NOT_HELD)
            self._process = this_process()

    def shapes(self) -> list[tuple[tuple[int, ...], np.dtype]]:
        return [(part.array.shape, part.array.dtype) for part in self.parts]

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
