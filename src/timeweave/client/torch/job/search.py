"""Finds the variables that a loop may read, by following the names that its code uses."""

from __future__ import annotations

import gc
import inspect
import io
import re
import sys
from collections import deque
from collections.abc import Collection, Iterator
from functools import partial
from numbers import Number
from pathlib import PurePath
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.utils.data.dataloader import _BaseDataLoaderIter

from timeweave.client.torch.job import reading
from timeweave.client.torch.job.layers import PLAIN
from timeweave.client.torch.job.places import (
    MISSING,
    Attribute,
    Cell,
    Global,
    Item,
    Local,
    Member,
    Place,
    is_own,
    own_frames,
    read_scopes,
    skipping_odd_objects,
)

MOST_ITEMS = 64  # of a container. A larger one counts only by its length, which is cheap
MOST_DEPTH = 6  # of objects within objects
CALLED = {f".{it}" for it in ("__call__", "__next__", "__iter__", "__getitem__", "__enter__")}
STATE_METHODS = "state_dict", "load_state_dict"
WHOLESALE = {"__dict__", "vars", "asdict", "setattr"}  # by which those may save every attribute
CONTAINERS = list, tuple, deque, set, frozenset, dict


class Search:
    """Follows the names that the loop uses into the program's own functions and objects."""

    def __init__(self, named: Collection[Any], unchecked: Collection[str]) -> None:
        self._named = {id(it) for it in named}
        self._seen = {id(it): it for it in named if not _is_programs(it)}
        self._unchecked = {_words(it) for it in unchecked}
        self._parts = reading.Uses(loaded=set(CALLED))  # of attributes and keys, wherever they are
        self._shared: dict[int, reading.Uses] = {}  # by the id of a module's globals
        self._holders: list[tuple[Place, Any, set[str]]] = []  # with the names already followed
        self._functions: set[FunctionType] = set()
        self._callees: dict[str, set[CodeType]] = {}  # by name
        self._owners: list[Place] = []  # of bound methods, which may have a better name elsewhere
        self.iterators: list[Place] = []
        self.places: list[Place] = []
        frames, self._scopes = own_frames(), read_scopes()
        for frame in frames:
            code, uses = frame.f_code, reading.of_loop(frame.f_code, frame.f_lasti)
            own = set(code.co_varnames + code.co_cellvars + code.co_freevars)
            self._follow_globals(uses, frame.f_globals, but=own)
            for name in sorted(uses.loaded & own):
                self._visit(Place(code.co_name, name, name, Local(code, name), uses))
        while True:
            if not any([self._follow_parts(*it) for it in list(self._holders)]):  # noqa: C419
                if not self._owners:
                    break
                self._visit(self._owners.pop(0))
        loops = [(it.f_code, it.f_lasti) for it in frames]
        exposed = None
        with skipping_odd_objects():  # such as calls that go deeper than Python's stack
            codes = [it.__code__ for it in self._functions]
            exposed = reading.Calls(self._callees).exposed(loops, codes)
        lasting = [it for it in self.places if exposed is None or it.name in exposed]
        self.lasting = {it.key for it in lasting}  # which no other function has just written
        self.carried = {it.key for it in lasting if it.is_carried}

    def name_iterator(self) -> str:
        """One that may give the loop its data, or nothing."""
        if self.iterators:
            return f"the iterator `{self.iterators[0].label}`"
        is_loaders = (issubclass(type(it), _BaseDataLoaderIter) for it in gc.get_objects())
        return "the iterator of a DataLoader" * any(is_loaders)

    def _follow_globals(self, uses: reading.Uses, space: dict[str, Any], but: set[str]) -> None:
        shared = self._shared.setdefault(id(space), reading.Uses())
        new = sorted(it for it in uses.loaded - but - shared.loaded if it in space)
        shared.add(uses, but)
        self._parts.add(uses)
        for name in new:
            slot = Global(space, name)
            self._visit(Place(str(space.get("__name__")), name, name, slot, shared))

    def _follow_function(self, function: FunctionType) -> None:
        code, uses = function.__code__, reading.of_function(function.__code__)
        self._follow_globals(uses, function.__globals__, but=set(code.co_freevars))
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            scope = code.co_qualname.replace(" ", "")
            self._visit(Place(scope, name, name, Cell(cell), uses))

    def _follow_parts(self, place: Place, holder: Any, followed: set[str]) -> bool:
        """Whether there were any new ones."""
        new = sorted(it for it in self._parts.loaded - followed if it.startswith("."))
        followed.update(new)
        for name in new:
            is_key = isinstance(holder, dict)
            label = f"{place.label}[{name[1:]!r}]" if is_key else place.label + name
            slot = (Item if is_key else Attribute)(place.slot, name[1:])
            self._visit(Place(place.scope, label, name, slot, self._parts, place.depth + 1))
        return bool(new)

    def _visit(self, place: Place) -> None:
        with skipping_odd_objects():
            self._look_at(place)

    def _look_at(self, place: Place) -> None:
        it = place.slot.get(self._scopes)
        words = _words(place.label)
        if type(function := it.__func__ if type(it) is MethodType else it) is FunctionType:
            self._note_callee(place.name, inspect.unwrap(function))
        if type(it) is MethodType and place.depth < MOST_DEPTH:
            slot, label = Attribute(place.slot, "__self__"), f"{place.label}.__self__"
            self._owners.append(Place(place.scope, label, "", slot, place.uses, place.depth + 1))
        if it is MISSING or id(it) in self._seen or {words, words[-1:]} & self._unchecked:
            return
        if it is None or isinstance(it, Number | str | PurePath | np.generic):
            self.places.append(place)
            return
        self._seen[id(it)] = it
        if isinstance(it, Tensor | np.ndarray):
            self.places += [place] * place.is_carried  # or a call may be filling it just now
        elif isinstance(it, dict) and place.depth < MOST_DEPTH and not place.is_carried:
            self._holders.append((place, it, set()))
            self._visit_members(it, place)
        elif isinstance(it, CONTAINERS):
            self.places.append(place)
            self._visit_members(it, place)
        elif not self._visit_code(it, place) and _is_iterator(it):
            self.iterators.append(place)

    def _visit_members(self, container: Any, place: Place) -> None:
        """Those that are the program's functions or objects, such as callbacks."""
        if len(container) <= MOST_ITEMS and place.depth < MOST_DEPTH:
            pairs = container.items() if isinstance(container, dict) else enumerate(container)
            for index, it in list(pairs):
                if callable(it) or _is_programs(it):
                    label, slot = f"{place.label}[{index!r}]", Member(place.slot, index)
                    self._visit(Place(place.scope, label, "", slot, place.uses, place.depth + 1))

    def _note_callee(self, name: str, function: Any) -> None:
        if name and type(function) is FunctionType and is_own(function.__globals__):
            self._callees.setdefault(name, set()).add(function.__code__)

    def _visit_code(self, it: Any, place: Place) -> bool:
        """Whether it is one of the program's functions, classes, modules or objects."""
        if isinstance(it, MethodType | partial | staticmethod | classmethod | property):
            inner = next(getattr(it, k) for k in ("__func__", "func", "fget") if hasattr(it, k))
            return self._visit_code(inner, place)
        if type(it) is FunctionType:
            it = inspect.unwrap(it)
            if type(it) is FunctionType and is_own(it.__globals__) and it not in self._functions:
                self._functions.add(it)
                self._follow_function(it)
            return True
        if not _is_programs(it):
            return False
        is_named_whole = id(getattr(it, "__dict__", 0)) in self._named
        if not is_named_whole and place.depth < MOST_DEPTH and place.slot.get(self._scopes) is it:
            self._holders.append((place, it, _saved_parts(it) if id(it) in self._named else set()))
        return not hasattr(type(it), "__next__")


def _is_programs(it: Any) -> bool:
    """Whether it is one of the program's modules or classes, or an object of such a class."""
    if issubclass(type(it), CONTAINERS):
        return False
    kind = it if issubclass(type(it), type) else type(it)
    module = it if issubclass(type(it), ModuleType) else sys.modules.get(kind.__module__)
    is_bag = kind is SimpleNamespace or kind.__module__ == "argparse"
    return is_bag or (module is not None and is_own(module.__dict__))


def _saved_parts(named: Any) -> set[str]:
    """The attributes that a named object's state seems to include."""
    parts = getattr(named, "__dict__", {})
    if isinstance(named, nn.Module):
        return {f".{k}" for k, it in parts.items() if k[0] != "_" and isinstance(it, PLAIN)}
    methods = (vars(it).get(k) for it in type(named).__mro__ for k in STATE_METHODS)
    codes = [it.__code__ for it in methods if type(it) is FunctionType]
    names = set[str]().union(*map(reading.names_in, codes))
    return {f".{it}" for it in (parts if names & WHOLESALE or not codes else names)}


def is_variable(label: object) -> bool:
    """Whether the program has a variable or an attribute that it may mean."""
    words = re.findall(r"\w+", label) if isinstance(label, str) else []
    codes = [it.f_code for it in own_frames()]
    for module in list(sys.modules.values()):
        if isinstance(module, ModuleType) and is_own(module.__dict__):
            things = list(vars(module).values())
            things += [each for it in things if isinstance(it, type) for each in vars(it).values()]
            codes += [it.__code__ for it in things if type(it) is FunctionType]
    return bool(words) and any(words[0] in reading.names_in(it) for it in codes)


def _words(label: str) -> tuple[str, ...]:
    return tuple(re.findall(r"\w+", label))


def _is_iterator(it: Any) -> bool:
    is_loops_own = type(it).__module__.startswith("timeweave") or getattr(it, "gi_running", False)
    return isinstance(it, Iterator) and not (is_loops_own or isinstance(it, io.TextIOBase))
