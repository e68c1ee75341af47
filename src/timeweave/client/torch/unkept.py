"""Watches what a hook can reach, but no load puts back: queues, data sets, packages' objects.

A hook may read one, or tell it things, as it would a logger. It may not do both, if what it tells
really changes the object's numbers. Nor may it take from a queue.
"""

from __future__ import annotations

import dis
import inspect
import pickle
import re
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import wraps
from itertools import islice, pairwise
from queue import Queue
from random import SystemRandom
from types import CodeType, FunctionType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from timeweave.client.torch.adders import place_of
from timeweave.client.torch.fields import GENERATORS, attributes
from timeweave.errors import InputError

TAKING = "get", "get_nowait"
OPERATORS = "__call__", "__getitem__", "__next__"
MOST_ITEMS = 64  # that are compared, of a collection in an attribute


class Unkept:
    def __init__(self) -> None:
        self._objects: dict[int, tuple[str, Any]] = {}  # by id, with their paths
        self._codes: dict[CodeType, list[range]] = {}  # with the calls whose results they drop
        self._asked: set[str] = set()  # the names from which those take a value
        self._returned: set[str] = set()  # those whose answer, often None, a lambda hands on
        self._methods: set[tuple[type, str]] = set()
        self._wrappers: ExitStack | None = None  # while it is watching

    def note(self, path: str, it: Any) -> None:
        if not any(hasattr(each, "flush") for each in (type(it), attributes(it).get("fp"))):
            self._objects[id(it)] = path, it  # not so a writer or a progress bar

    def note_code(self, code: CodeType) -> None:
        pairs = list(pairwise(dis.get_instructions(code)))
        calls = [(it, then) for it, then in pairs if it.opname.startswith(("CALL", "BINARY"))]
        called = {place_of(it) for it, _ in calls}
        told = {place_of(it) for it, then in calls if then.opname == "POP_TOP"}
        last = (it for it, then in calls if then.opname == "RETURN_VALUE")
        ends = {place_of(it) for it in last if it.opname.startswith("CALL")}
        self._codes[code] = [
            range(it.offset, then.offset) for it, then in calls if then.opname == "POP_TOP"
        ]
        for it, then in pairs:
            is_used = place_of(it) in called or then.opname == "LOAD_ATTR"
            if is_used and type(it.argval) is str and place_of(it) not in told:
                is_returned = code.co_name == "<lambda>" and place_of(it) in ends
                (self._returned if is_returned else self._asked).add(it.argval)

    def choose(self, names: Iterable[str]) -> None:
        """`names` has those of all methods that the hooks call."""
        for path, it in self._objects.values():
            wanted = TAKING if isinstance(it, Queue) else (*names, *OPERATORS)
            for name in (name for name in wanted if self._matters(path, it, name)):
                kind = next((base for base in type(it).__mro__ if name in vars(base)), object)
                if _is_plain(vars(kind).get(name)) and (kind, name) not in self._methods:
                    self._methods.add((kind, name))
                    self._wrap(kind, name)

    @contextmanager
    def watching(self) -> Iterator[None]:
        with ExitStack() as self._wrappers:
            self._wrappers.callback(setattr, self, "_wrappers", None)
            for kind, name in self._methods:
                self._wrap(kind, name)
            yield

    def _matters(self, path: str, it: Any, method: str, has_answered: bool = True) -> bool:
        holders = re.findall(r"\.(\w+)", path)[-1:]
        is_read = self._asked.issuperset(holders)
        is_read |= has_answered and self._returned.issuperset(holders)
        return isinstance(it, Queue) or method == "__next__" or is_read

    def _wrap(self, kind: type, name: str) -> None:
        @wraps(plain := vars(kind)[name])
        def watched(it: Any, /, *given: Any, **named: Any) -> Any:
            if torch.compiler.is_dynamo_compiling() or id(it) not in self._objects:
                return plain(it, *given, **named)
            path, caller = self._objects[id(it)][0], sys._getframe(1).f_code
            offset = sys._getframe(1).f_lasti
            if caller not in self._codes or not self._matters(path, it, name):
                return plain(it, *given, **named)
            if isinstance(it, Queue) and any(offset in call for call in self._codes[caller]):
                return plain(it, *given, **named)  # as a log drops its oldest line
            if not isinstance(it, Queue):
                before, result = dict(_marks(it)), plain(it, *given, **named)
                now = dict(_marks(it))
                if all(now.get(key, mark) == mark for key, mark in before.items()):
                    return result  # it may have filled a cache
                if not self._matters(path, it, name, result is not None):
                    return result
            raise InputError(
                f"{caller.co_qualname} changes {path} by {kind.__name__}.{name}, and a failure "
                "would not undo that: keep it on a module, or name it in `replicated` or `sharded`"
            )

        if self._wrappers:
            setattr(kind, name, watched)
            self._wrappers.callback(setattr, kind, name, plain)


def _is_plain(method: Any) -> bool:
    return type(method) is FunctionType and not inspect.iscoroutinefunction(method)


def _marks(it: Any) -> Iterator[tuple[Any, Any]]:
    for name, value in attributes(it).items():
        places: list[tuple[Any, Any]] = [(name, value)]
        if isinstance(value, dict):
            places += [((name, key), each) for key, each in list(islice(value.items(), MOST_ITEMS))]
        for place, each in places:
            if (mark := _mark(each)) is not None:
                yield place, mark


def _mark(it: Any) -> Any:
    if type(it) in (int, float):
        return repr(it)
    if isinstance(it, Tensor):
        return id(it), it.is_inference() or it._version
    if isinstance(it, np.ndarray):
        return id(it), it.flat[:MOST_ITEMS].tobytes()
    if isinstance(it, torch.Generator):
        return it.get_state().numpy().tobytes()
    if isinstance(it, GENERATORS) and not isinstance(it, SystemRandom):
        return pickle.dumps(it)
    return len(it) if isinstance(it, list | deque) else None
