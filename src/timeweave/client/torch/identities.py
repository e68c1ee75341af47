"""Lets a load fill the very objects that the loop has given to the state, and not copies.

The program may have other names for those. A process remembers the objects of its last images. A
spare finds those from before the loop by their paths from the program's variables. An object is
filled only if all that it holds is filled too, or is constant, so no copy takes a member's place.

One from before the loop is taken only if it is as it was, or if a hook holds it or a module reads
it. The loop may have changed it under a condition that no load puts back, and not repeat that.
"""

from __future__ import annotations

import gc
import io
import pickle
import sys
from argparse import Namespace
from array import array
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cache, partial
from itertools import groupby, pairwise
from random import Random
from traceback import walk_stack
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, ClassVar, NamedTuple, cast
from uuid import uuid4
from weakref import ref

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle
from xxhash import xxh3_64_intdigest

from timeweave.client.torch import layout
from timeweave.client.torch.fields import (
    ATOMS,
    ATTRIBUTES,
    access_to,
    are_programs,
    is_programs,
)
from timeweave.client.torch.leftovers import is_passing
from timeweave.client.torch.pickling import to_pieces
from timeweave.client.torch.training import MOST_SEARCHED
from timeweave.client.torch.variables import locals_of

IMAGES = 3  # that are remembered: a job goes back by one step at most, or else to a checkpoint
HEAP_TYPE = 1 << 9  # the flag of a class that a `class` statement has made
MOST_NAMED = 1 << 15
HOLDERS: set[type] = {list, dict, deque, defaultdict, OrderedDict, SimpleNamespace, Namespace}
FILLED = HOLDERS.union({set, Counter, bytearray, array, Random, torch.Generator})
CONSTANT = type, FunctionType, ModuleType, partial, slice, RemovableHandle, dist.ProcessGroup
PICKLING = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__getnewargs__"

Key = tuple[bool, int]  # whether it is a tensor, and its number among those or in a pickle's memo


class Note(NamedTuple):
    """In an image."""

    token: str | None
    names: dict[Key, str]  # of those from before the loop
    digests: dict[Key, int]  # of those that must be as they were
    ids: dict[Key, int]  # of these, and of what holds them
    holders: dict[int, list[int]]  # by such ids


class _Box:
    """It holds an object weakly if it can."""

    def __init__(self, it: Any) -> None:
        self.weak = ref(it) if type(it).__weakrefoffset__ else None
        self.strong: Any = None if self.weak else it
        self.elements = layout.elements_id(it) if isinstance(it, Tensor) else None

    def get(self) -> Any:
        it = self.weak() if self.weak else self.strong
        is_moved = isinstance(it, Tensor) and layout.elements_id(it) != self.elements
        return None if is_moved else it


class Identities:
    def __init__(self, given: Mapping[int, str]) -> None:
        self._given = given  # paths, by id
        self._named: dict[str, _Box] = {}
        self._names: dict[int, str] = {}  # by id
        self._unsearched: dict[int, _Box] = {}  # likewise: what these hold has no names
        self._storages: set[int] = set()  # the ids of those from before the loop
        self._images: dict[str, dict[Key, _Box]] = {}
        self._held: dict[int, _Box] = {}  # by id, those that these hold strongly

    def name_all(self, others: Mapping[str, Any], tensors: list[Tensor]) -> None:
        """As the loop begins."""
        for it in tensors:
            with suppress(RuntimeError):  # one inside a transform has no storage
                self._storages.add(layout.storage_id(it))
        waiting, seen = deque([*_variables(), *sorted(others.items())]), set[int]()
        while waiting:
            path, it = waiting.popleft()
            if id(it) in seen or not (_is_searched(it) or _can_fill(it)):
                continue
            seen.add(id(it))
            if id(it) in self._given and isinstance(it, nn.Module):
                continue
            if _can_fill(it) and path not in self._named:
                self._named[path], self._names[id(it)] = _Box(it), path
            if not _is_searched(it):
                continue
            is_long = isinstance(it, list | tuple | dict | deque) and len(it) > MOST_SEARCHED
            if not (is_long or len(seen) + len(waiting) > MOST_NAMED):
                waiting += ((f"{path}[{key!a}]", each) for key, each in _members(it))
            elif not set(map(type, gc.get_referents(it))) <= ATOMS:
                self._unsearched[id(it)] = _Box(it)

    def note(self, memo: Iterable[tuple[int, Any]], tensors: list[Tensor], used: list[Any]) -> Note:
        """Of a pickle that has just been made. `used` has its hooks, and what modules read."""
        met = {(False, n): it for n, it in memo if type(it) not in ATOMS}
        insides = {id(vars(it)) for it in met.values() if _is_usual(it)}
        met = {key: it for key, it in met.items() if not isinstance(it, Tensor)}
        met |= {(True, n): it for n, it in enumerate(tensors)}
        fit = {key: it for key, it in met.items() if _can_fill(it)}
        copied = [it for key, it in met.items() if key not in fit and not _is_constant(it)]
        links = cache(partial(_links, met.values()))
        unfit = _closure(map(id, copied), links().holders) if copied else set()
        unfit |= insides | {id(getattr(it, "__dict__", None)) for it in copied}
        if not (fit := {key: it for key, it in fit.items() if id(it) not in unfit}):
            return Note(None, {}, {}, {}, {})
        self._images[token := uuid4().hex] = {key: self._box(it) for key, it in fit.items()}
        for old in list(self._images)[:-IMAGES]:
            del self._images[old]
        names = {key: name for key, it in fit.items() if (name := self._name_of(it))}
        if not (older := [key for key, it in fit.items() if key in names or self._is_view(it)]):
            return Note(token, {}, {}, {}, {})
        holders, members = links()
        unnamed = _closure(self._unsearched.keys() & map(id, met.values()), holders)
        needed = _closure(map(id, used), members)
        digests = {key: self._digest(fit[key]) for key in older if id(fit[key]) not in needed}
        for _, sharing in groupby(
            sorted((fit[key] for key in digests if key[0]), key=layout.storage_id),
            layout.storage_id,
        ):
            for one, other in pairwise([*(ids := list(map(id, sharing))), ids[0]]):
                holders[one].append(other)  # they are filled together, or not at all
        above = _closure((id(fit[key]) for key in digests), holders)
        return Note(
            token,
            {key: name for key, name in names.items() if id(fit[key]) not in unnamed},
            digests,
            {key: id(it) for key, it in fit.items() if id(it) in above},
            {key: holders.get(key, []) for key in above},
        )

    def release(self) -> None:
        """Lets go of those that nothing else holds."""
        for key, box in list(self._held.items()):
            if sys.getrefcount(box.strong) == 2:  # the box's reference, and this one
                box.strong = None
                del self._held[key]

    def find(self, note: Note) -> dict[Key, Any]:
        named = {key: self._named[name] for key, name in note.names.items() if name in self._named}
        found = {key: box.get() for key, box in self._images.get(note.token or "", named).items()}
        found = {key: it for key, it in found.items() if _can_fill(it)}
        kept = {
            key
            for key in found.keys() & note.digests
            if self._digest(found[key]) == note.digests[key]
        }
        unfit = _closure((note.ids[key] for key in note.digests.keys() - kept), note.holders)
        return {key: it for key, it in found.items() if note.ids.get(key) not in unfit}

    def _digest(self, it: Any) -> int:
        """Of its own values, and of which members it has."""

        def label(each: Any) -> Any:
            if type(each) in ATOMS:
                return each
            if isinstance(each, tuple):
                return list(map(label, each))
            if isinstance(each, type | FunctionType):
                return each.__qualname__
            return self._name_of(each) or self._given.get(id(each)) or id(each)

        access = access_to(it.__class__)
        assert access
        if isinstance(it, Tensor):
            values: Any = it, label(it.grad)
        elif access.label or type(it) is set:
            values = label(tuple(access.read(it).items()))
        else:
            values = access.read(it)
        return xxh3_64_intdigest(np.concatenate(to_pieces(values)).data)

    def _is_view(self, it: Any) -> bool:
        """Of memory that may be from before the loop."""
        if isinstance(it, Tensor):
            return layout.storage_id(it) in self._storages
        return type(it) is np.ndarray and it.base is not None

    def _box(self, it: Any) -> _Box:
        box = _Box(it)
        return box if box.weak else self._held.setdefault(id(it), box)

    def _name_of(self, it: Any) -> str | None:
        name = self._names.get(id(it))
        return name if name and self._named[name].get() is it else None


def unpickle_into(text: bytes, resolve: Callable[[Any], Any], found: Mapping[Key, Any]) -> Any:
    unpickler = _Filler(io.BytesIO(text))
    unpickler.persistent_load, unpickler.found = resolve, found  # type: ignore[assignment]
    return unpickler.load()


class _Filler(pickle._Unpickler):
    """A pickle makes an object, gives it its number, and only then fills it."""

    found: Mapping[Key, Any]
    memo: dict[int, Any]
    stack: list[Any]

    def _memoize(self) -> None:
        new, old = self.stack[-1], self.found.get((False, len(self.memo)))
        is_alike = old is not None and type(old) is type(new)
        if is_alike and _form(old) == _form(new) and (access := access_to(cast(Any, type(old)))):
            access.write(old, access.read(new))
            self.stack[-1] = old
        self.memo[len(self.memo)] = self.stack[-1]

    dispatch: ClassVar[Any] = {**pickle._Unpickler.dispatch, pickle.MEMOIZE[0]: _memoize}


def _form(it: Any) -> Any:
    """What filling does not change."""
    if type(it) is np.ndarray:
        return it.shape, it.dtype
    return it.maxlen if type(it) is deque else it.typecode if type(it) is array else None


def _can_fill(it: Any) -> bool:
    if Tensor in (kind := type(it)).__mro__:
        is_plain = layout.is_plain(it) and layout.has_bits(it)
        return is_plain and it.is_leaf and not it.is_inference()
    if kind is np.ndarray:
        return bool(it.flags.writeable and it.flags.forc and it.dtype.kind in "biufc")
    return kind in FILLED or _is_usual(it)


def _is_usual(it: Any) -> bool:
    return _has_usual_pickle(cast(Any, type(it)))


@cache
def _has_usual_pickle(kind: Any) -> bool:
    """Whether it is a layer's class or the program's, whose pickle has just its attributes."""
    base = nn.Module if issubclass(kind, nn.Module) else object
    is_own = base is nn.Module or is_programs(str(kind.__module__))
    if not (is_own and kind.__dictoffset__ and access_to(kind) is ATTRIBUTES):
        return False
    is_python = all(each is object or each.__flags__ & HEAP_TYPE for each in kind.__mro__)
    return is_python and all(getattr(kind, n, None) is getattr(base, n, None) for n in PICKLING)


def _is_constant(it: Any) -> bool:
    """A tensor with a graph counts, since no later step may go backward through that."""
    if isinstance(it, Tensor):
        return not it.is_leaf
    digest: Any = None if is_passing(it) else type(it).__hash__
    return isinstance(it, CONSTANT) or digest not in (None, object.__hash__)


class _Links(NamedTuple):
    """By id."""

    holders: dict[int, list[int]]
    members: dict[int, list[int]]


def _links(objects: Iterable[Any]) -> _Links:
    links, known = _Links(defaultdict(list), defaultdict(list)), set(map(id, objects))
    for it in objects:
        if not isinstance(it, type | FunctionType | ModuleType):
            inside = vars(it).values() if type(it).__dictoffset__ else ()
            for member in known.intersection(map(id, (*gc.get_referents(it), *inside))):
                links.holders[member].append(id(it))
                links.members[id(it)].append(member)
    return links


def _closure(first: Iterable[int], links: Mapping[int, list[int]]) -> set[int]:
    waiting, found = list(first), set[int]()
    while waiting:
        if (key := waiting.pop()) not in found:
            found.add(key)
            waiting += links.get(key, ())
    return found


def _is_searched(it: Any) -> bool:
    return type(it) in HOLDERS or issubclass(type(it), tuple) or _is_usual(it)


def _members(it: Any) -> Iterator[tuple[Any, Any]]:
    access = access_to(it.__class__)
    for number, (key, value) in enumerate(access.read(it).items() if access else ()):
        if type(value) not in ATOMS:
            yield key if type(key) in (str, int) else number, value


def _variables() -> Iterator[tuple[str, Any]]:
    """Of the program's running functions, and of its modules."""
    frames = [frame for frame, _ in walk_stack(sys._getframe()) if are_programs(frame.f_globals)]
    homes = [(frame.f_code.co_qualname, locals_of(frame)) for frame in frames]
    modules = [vars(it) for _, it in sorted(sys.modules.items()) if type(it) is ModuleType]
    homes += [(names["__name__"], names) for names in modules if are_programs(names)]
    for home, names in homes:
        for name in sorted(it for it in list(names) if type(it) is str and it[:2] != "__"):
            yield f"{home}.{name}", names[name]
