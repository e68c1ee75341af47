"""Hooks that the loop has added, and of which only the program's own variables keep track.

A spare is given such a hook, but not the flag or the handle that says so, and adds it again. So a
hook that a load has brought gives way when the program adds its like. A program that means to have
both shows that on a process which had the first all along, and is refused there. A function with
other arguments is instead taken for a second hook, and refused where the first has been removed.
"""

from __future__ import annotations

import dis
import sys
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, suppress
from functools import partial
from types import FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.utils.hooks import RemovableHandle
from xxhash import xxh3_64

from timeweave.client.torch import layout
from timeweave.client.torch.census import after_each
from timeweave.client.torch.fields import ATOMS
from timeweave.errors import InputError


class Hook(NamedTuple):
    table: dict[Any, Any]
    key: int
    function: Any
    is_renewed: bool  # it has taken the place of its like before
    digest: int | None  # of the data that it held when it was added
    has_handle: bool = False  # in the state, so that a spare can remove it too


class Handles:
    def __init__(self) -> None:
        self.lacking_flags: Callable[[], tuple[bool, bool]] = lambda: (False, False)  # see `Flags`
        self.added = Counter[object]()  # by name, until its reader clears it
        self.on_hook: Callable[[Any], object] = id  # which is given each that is added
        self._first: dict[Any, int] = {}  # the first key of each kind of hook in each table
        self._loaded: dict[int, Hook] = {}  # by key
        self._brought: set[int] = set()  # the keys of those that this process did not have
        self._renewed: set[int] = set()  # and of those that the program replaces
        self._tables: dict[int, dict[Any, Any]] = {}  # by key, at the last save or load
        self._digests: dict[int, int | None] = {}  # by key

    def watching(self) -> AbstractContextManager[None]:
        return after_each(RemovableHandle, "__init__", self._adding)

    def among(self, added: Iterable[tuple[Any, Any]]) -> list[Hook]:
        """`added` pairs what may be a table of hooks with its new entries."""
        hooks, digests = [], {}
        for table, new in added:
            if type(table) is OrderedDict:
                kinds = {k: _kind(it) for k, it in new.items() if type(k) is int and callable(it)}
                counts = Counter(kinds.values())
                for key, kind in kinds.items():
                    is_renewed = self._first.setdefault((id(table), kind), key) != key
                    is_renewed |= key in self._renewed
                    digests[key] = self._digests.get(key)
                    if counts[kind] == 1:
                        hooks.append(Hook(table, key, new[key], is_renewed, digests[key]))
        self._digests = digests
        self._tables = {hook.key: hook.table for hook in hooks}
        return hooks

    def present(self) -> set[int]:
        """The keys of the hooks that were last saved or loaded, and have not been removed since."""
        return {key for key, table in self._tables.items() if key in table}

    def note_load(self, hooks: list[Hook], present: set[int]) -> None:
        self._renewed |= self._tables.keys() - present | {it.key for it in hooks if it.is_renewed}
        self._loaded = {it.key: it for it in hooks}
        self._digests |= {it.key: it.digest for it in hooks}
        self._brought |= self._loaded.keys() - present
        self._tables = {hook.key: hook.table for hook in hooks}

    def _adding(self, handle: RemovableHandle) -> None:
        """PyTorch makes the handle, and then stores its argument `hook` under the handle's id."""
        table, caller = handle.hooks_dict_ref(), sys._getframe(2).f_locals
        new, is_lasting = caller.get("hook"), getattr(caller.get("self"), "is_leaf", True)
        self.on_hook(new)
        self.added[name_of(new)] += is_lasting
        self._digests[handle.id] = digest = _digest(new) if is_lasting else None
        for key in [key for key, it in self._loaded.items() if it.table is table]:
            old = self._loaded[key].function
            if _kind(old) != _kind(new):
                continue
            is_same = _held(old, int, float) == _held(new, int, float)
            is_lacking, is_absent = self.lacking_flags()
            if not (is_lacking or is_absent):
                is_same &= self._loaded[key].digest in (None, digest)
            is_second = not (is_same or key in self._renewed or _may_change(new))
            is_added = key in table and is_second and not is_lacking
            is_replaced = key not in table and (self._loaded[key].has_handle or not is_second)
            if is_added or is_replaced:
                pass  # a spare does the same
            elif key in self._brought and key in self._renewed:
                for each in table, *(extra() for extra in handle.extra_dict_ref):
                    each.pop(key, None)
            elif key in self._brought and is_same:
                handle.id = key
            else:
                raise InputError(
                    f"a step has added the hook {getattr(new, '__qualname__', new)} where an "
                    "earlier one had, and after a failure a spare cannot tell if both are meant: "
                    "add it before the loop, or keep its handle on a module and remove it first"
                )
            del self._loaded[key]


def name_of(hook: Any) -> str:
    code = _parts(hook)[0]
    if isinstance(code, type):
        return code.__qualname__
    return f"{code.co_qualname} of line {code.co_firstlineno}"


def _kind(hook: Any) -> tuple[Any, ...]:
    """Its code, and the names that it holds, such as that of the weight which it prunes."""
    return _parts(hook)[0], *_held(hook, str)


def _digest(hook: Any) -> int:
    """Of its masks, lists of indices and the like."""
    digest = xxh3_64()
    for part in _parts(hook):
        for it in part if type(part) in (list, tuple) else [part]:
            if type(it) is Tensor and layout.has_bits(it) and not it.requires_grad:
                digest.update(layout.bytes_of(it).data)
            elif type(it) is np.ndarray and not it.dtype.hasobject:
                digest.update(it.tobytes())
            elif type(it) in ATOMS or type(it) in (slice, range):
                digest.update(ascii([it]).encode())
    return digest.intdigest()


def _may_change(hook: Any) -> bool:
    """Whether it may change its own numbers, which are then no arguments."""
    if isinstance(hook, partial):
        return _may_change(hook.func)
    if not isinstance(hook, FunctionType):
        return True
    return any(step.opname == "STORE_DEREF" for step in dis.get_instructions(hook))


def _held(hook: Any, *kinds: type) -> list[Any]:
    return [each for each in _parts(hook) if type(each) in kinds]


def _parts(hook: Any) -> list[Any]:
    """Its code or its class, and then its values."""
    if isinstance(hook, partial):
        return [*_parts(hook.func), *hook.args, *hook.keywords.values()]
    if isinstance(hook, MethodType):
        return [*_parts(hook.__func__), *getattr(hook.__self__, "__dict__", {}).values()]
    if inner := getattr(hook, "__wrapped__", None):
        return _parts(inner)
    if not isinstance(hook, FunctionType):
        return [type(hook), *getattr(hook, "__dict__", {}).values()]
    parts = [hook.__code__, *(hook.__defaults__ or ())]
    for cell in hook.__closure__ or ():
        with suppress(ValueError):  # it is unset
            parts.append(cell.cell_contents)
    return parts
