"""Follows the variables of each hook that the loop really adds, wherever it took the hook from.

An image lists those that led to anything new, so that a spare follows them too.
"""

from __future__ import annotations

import marshal
import sys
from collections import Counter, OrderedDict
from collections.abc import Iterator
from functools import partial
from importlib import import_module
from types import CodeType, FunctionType, MethodType
from typing import Any, NamedTuple

from torch.utils.hooks import RemovableHandle

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.contents import Contents
from timeweave.client.torch.fields import are_programs, is_programs
from timeweave.client.torch.handles import name_of
from timeweave.client.torch.reach import Reach
from timeweave.client.torch.variables import Variable


class Root(NamedTuple):
    """A function or a class."""

    module: str
    name: str
    code: bytes | None  # of a function, which its name may not lead to
    instance: str | None  # of a class, if it is from before the loop


class Latecomers:
    def __init__(self, reach: Reach, contents: Contents) -> None:
        self._roots: list[Root] = []
        self._reach, self._contents, self._originals = reach, contents, contents.originals
        self._met: set[CodeType | Root] = set()

    def note(self, hook: Any) -> None:
        for it in _callables(hook, set()):
            if type(it) is FunctionType:
                if are_programs(it.__globals__) and (code := it.__code__) not in self._met:
                    self._met.add(code)
                    home = it.__globals__["__name__"]
                    self._follow(Root(home, code.co_qualname, marshal.dumps(code), None))
            elif is_programs((kind := type(it)).__module__) and kind.__module__ in sys.modules:
                instance = self._originals.name_of(it)
                self._follow(Root(kind.__module__, kind.__qualname__, None, instance))

    def get(self) -> list[Root]:
        return self._roots

    def load(self, roots: list[Root]) -> None:
        """Before the contents."""
        for root in roots:
            self._follow(root)

    def _follow(self, root: Root) -> None:
        if root in self._met:
            return
        self._met.add(root)
        it: Any = import_module(root.module)
        names = vars(it)
        for name in root.name.split("."):
            it = getattr(it, name, None)
        code = marshal.loads(root.code) if root.code else None
        owner = self._originals.first.get(root.instance or "")
        path = root.instance or f"{root.module}.{root.name}"
        if self._reach.add_late(path, it, code, names, owner):
            self._roots.append(root)


def hooks_elsewhere() -> Iterator[tuple[str, Any]]:
    """Each hook of the program's, even on a graph's node or on all modules."""
    hooks = {
        key: hook
        for table in all_instances(OrderedDict)
        if type(table) is OrderedDict and len(table) <= RemovableHandle.next_id
        for key, hook in list(table.items())
        if type(key) is int and callable(hook)
        if any(
            is_programs(str(getattr(it, "__module__", None) or "builtins"))
            for it in _callables(hook, set())
        )
    }
    counts = Counter[str]()
    for key in sorted(hooks):
        counts[name := name_of(hooks[key])] += 1
        yield f"the hook {name} {counts[name]}", hooks[key]


def _callables(it: Any, seen: set[int]) -> Iterator[Any]:
    """The functions that a hook wraps, and their objects."""
    if id(it) in seen:
        return
    seen.add(id(it))
    parts = []
    if isinstance(it, MethodType):
        parts = [it.__func__, it.__self__]
    elif isinstance(it, partial):
        parts = [it.func, *filter(callable, (*it.args, *it.keywords.values()))]
    else:
        yield it
    if type(it) is FunctionType:
        held = (Variable(cell, "").read().get("value") for cell in it.__closure__ or ())
        parts = list(filter(callable, held))
    for part in parts:
        yield from _callables(part, seen)
