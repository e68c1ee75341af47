"""What is inside the objects that a run's functions can reach. It calls none of their methods.

Of the program's own objects it takes the attributes that this code names. Of a library's it also
takes the public ones, since a library's code is not read.
"""

from __future__ import annotations

import inspect
import sys
from collections import deque
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain
from logging import Logger
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.client.likeness import LIBRARIES, enclosed, is_a_librarys, named_by, names_in
from timeweave.client.state import State

MAX_OBJECTS, MAX_BYTES = 1 << 18, 1 << 30  # which bound the time that a look takes
ATOMS = int, float, complex, str, bytes, np.number, np.bool_, range

Field = tuple[str, tuple[object, ...]]  # an attribute's name, and its value if that is the class's
Fields = dict[tuple[object, ...], list[Field]]  # by a class, and the names that its object has


def contents(code: object) -> object:
    """Equal to an earlier result only if nothing has changed, and there is not too much to see."""
    names = {"__call__", "__getitem__", "__getattr__", "__iter__", "__next__"}
    try:
        while True:
            count, (found, arrays) = len(names), _look(code, names)
            if len(names) == count:
                return found + list(map(_digest, arrays))
    except Exception:  # too much, a proxy that cannot be read, or a change by another thread
        return object()


def _look(code: object, names: set[str]) -> tuple[list[object], list[np.ndarray]]:
    """Adds to `names` those in the functions that it meets. The arrays have yet to be read."""
    arrays: list[np.ndarray] = []
    fields: Fields = {}
    found: list[object] = []
    queue: list[Any] = [code]
    places: dict[int, int] = {}
    size_bytes = 0
    for value in queue:
        if issubclass(kind := type(value), ATOMS):
            found.append(value)
        elif id(value) in places:
            found.append([places[id(value)]])
        else:
            places[id(value)] = len(found)
            queue += _inside(value, names, fields)
            found.append((kind, len(queue)))
            if issubclass(kind, np.ndarray) and (value.flags.writeable or kind is not np.memmap):
                size_bytes += value.nbytes
                arrays.append(value)
        if len(queue) > MAX_OBJECTS or size_bytes > MAX_BYTES:
            raise OverflowError
    return found, arrays


def _digest(array: np.ndarray) -> object:
    is_turned = array.flags.f_contiguous
    flat = np.ascontiguousarray(array.T if is_turned else array).reshape(-1)
    data = flat.tobytes() if flat.dtype.hasobject else flat.view(np.uint8).data
    return array.shape, is_turned, xxh3_64_intdigest(data)


def _inside(value: Any, names: set[str], fields: Fields) -> Iterable[object]:
    kind = type(value)
    if kind is FunctionType:
        if is_a_librarys(value):
            return enclosed(value)
        names |= names_in(value.__code__)[1]
        return named_by(value)
    if kind is MethodType:
        return value.__func__, value.__self__
    if kind is partial:
        return value.func, value.args, value.keywords
    if kind in (property, staticmethod, classmethod):
        return [value.fget if kind is property else value.__func__]
    if issubclass(kind, dict):
        return chain(*dict.items(value))
    if issubclass(kind, list | tuple | set | frozenset | deque | bytearray):
        return value
    if issubclass(kind, State | Logger) or str(kind.__module__).startswith("timeweave."):
        return ()
    return _attributes(value, names, fields)


def _attributes(value: Any, names: set[str], fields: Fields) -> Iterable[object]:
    kind = type(value)
    own: Mapping[str, object] = {}
    with suppress(AttributeError):
        own = object.__getattribute__(value, "__dict__")
    key = id(value if issubclass(kind, ModuleType | type) else kind), *own
    if key not in fields:
        fields[key] = list(_fields(value, own, names))
    for name, shared in fields[key]:
        held = shared[0] if shared else own[name]
        yield getattr(value, name, None) if type(held) is MemberDescriptorType else held


def _fields(value: Any, own: Mapping[str, object], names: set[str]) -> Iterable[Field]:
    kind = type(value)
    if issubclass(kind, ModuleType | type):
        taken = set() if _is_installed(value) else names.intersection(own)
    elif _is_installed(kind):
        taken = {it for it in own if it in names or issubclass(kind, Mapping) or it[:1] != "_"}
    else:
        taken = names.intersection(chain(own, *map(vars, kind.__mro__)))
    for name in sorted(taken):
        held = inspect.getattr_static(value, name, None)
        yield name, () if name in own and own[name] is held else (held,)


def _is_installed(owner: ModuleType | type) -> bool:
    module = sys.modules.get(owner.__module__) if isinstance(owner, type) else owner
    held = vars(module) if module else {}
    if path := held.get("__file__"):
        return path.startswith(LIBRARIES)
    return held.get("__name__") != "__main__"
