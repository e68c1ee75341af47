"""Finds what the state does not hold, but what a pass may still use from one step to the next.

That is each variable that its hooks and its own classes' methods name, the attributes of unnamed
modules, and helpers that hold a whole trainer's objects. A program keeps its data and its
connections in such places too. So the search passes over whatever belongs to the process, and
what is large is only watched.
"""

from __future__ import annotations

import dis
import sys
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Executor
from queue import Queue
from threading import Thread
from traceback import walk_stack
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from torch import Tensor, nn
from torch.autograd import Function
from torch.utils.data import DataLoader, Dataset, Sampler

from timeweave.client.torch import layout
from timeweave.client.torch.adders import Adder
from timeweave.client.torch.bulk import Bulk
from timeweave.client.torch.closures import nested, running_cell
from timeweave.client.torch.contents import Contents, is_trainer
from timeweave.client.torch.fields import (
    ATOMS,
    ATTRIBUTES,
    LIBRARIES,
    TRAINED,
    Access,
    access_to,
    all_but,
    are_programs,
    holds_job,
    is_programs,
    write_nothing,
)
from timeweave.client.torch.leftovers import has_position
from timeweave.client.torch.unkept import Unkept
from timeweave.client.torch.variables import FirstValues, Variable

CALLED_BY_PYTORCH = {"forward", "step", "get_lr", "backward", "setup_context"}
CODE = FunctionType, staticmethod, classmethod, property, type, ModuleType
OF_PROCESS = DataLoader, Dataset, Sampler, Queue
VARIABLE = Access(Variable.read, Variable.write, " {}")
IDENTITY = Access(lambda _: {}, write_nothing)


class Reach:
    def __init__(self, contents: Contents) -> None:
        self.bulk, self.unkept = Bulk(contents.paths), Unkept()
        self._contents, self._is_late = contents, False
        modules = [it for it in list(sys.modules.values()) if type(it) is ModuleType]
        others = *contents.originals.classes, *contents.originals.first.values()
        self._first = FirstValues([*filter(are_programs, map(vars, modules)), *others])
        self._waiting = deque[tuple[str, Any]]()
        self._seen: dict[Any, Any] = {}  # by id, or by a namespace's id and a name
        self._names = {"__call__"}  # and all that the code found has
        self._assigned: set[str] = set()  # those of them that it gives to an attribute
        self._owners: dict[str, Any] = {}  # of which only the attributes with those names count
        self._iterators: list[tuple[str, Any, Any]] = []  # in objects, with paths and keys
        frames = [frame for frame, _ in walk_stack(sys._getframe(1))]
        self._running = {frame.f_code: frame.f_globals for frame in frames}
        self._frames = [frame for frame in frames if are_programs(frame.f_globals)]
        for frame in self._frames:
            contents.companions.note(frame.f_code, frame.f_lasti)

    def add(
        self, modules: dict[str, nn.Module], adders: list[Adder], hooks: Iterable[tuple[str, Any]]
    ) -> None:
        """Adds all of it to the contents. `modules` are the unnamed ones, by path."""
        self._waiting += self._contents.edges
        for path, it in modules.items():
            self._waiting.append((path, type(it)))
            self._take(path, it, all_but({"_parameters", "_buffers"}))
            for name in sorted(it._non_persistent_buffers_set):
                self._variable(f"{path}._buffers", it._buffers, name)
        for adder in adders:
            self._later_hooks(adder)
        self._search()
        self._waiting += hooks
        self._search()

    def add_late(
        self, path: str, it: Any, code: CodeType | None, names: dict[str, Any], owner: Any
    ) -> bool:
        """Adds a part of a hook that the loop is adding. Returns whether any of it was new."""
        self._is_late, before = True, (len(self._seen), len(self._names))
        self._waiting.append((path, it))
        if code:
            self._code(code, names)
        is_new = owner is not None and id(owner) not in self._contents.paths
        if is_new := is_new and (
            is_trainer(owner, ATTRIBUTES.read(owner)) or self._runs_loop(owner)
        ):
            self._waiting.append((path, type(owner)))
            self._take(path, owner, IDENTITY)
            self._contents.companions.note_methods(type(owner))
            self._owners[path] = owner
        self._search()
        return is_new or before != (len(self._seen), len(self._names))

    def _search(self) -> None:
        while self._waiting:
            while self._waiting:
                self._visit(*self._waiting.popleft())
            for path, owner in self._owners.items():
                is_trained = isinstance(owner, type) and issubclass(owner, (*TRAINED, Function))
                names = self._names | CALLED_BY_PYTORCH if is_trained else self._names
                for name in sorted(names & vars(owner).keys() | self._assigned):
                    if name == "__call__" or not name.startswith("__"):
                        self._variable(path, owner, name)
        for path, owner in self._owners.items():
            self._companions(path, owner)
        for path, key, iterator in self._iterators:
            if type(key) is not str or key in self._names:
                self._contents.iterators.note(path, iterator)
        self.unkept.choose(self._names)

    def _companions(self, path: str, owner: Any) -> None:
        """The attributes that are assigned just when a number that counts is. Not their insides."""
        held, companions = vars(owner), self._contents.companions
        notes = [name for name in self._names & held.keys() if type(held[name]) in ATOMS]
        for name in sorted(held.keys() - self._names):
            is_paired = any(companions.goes_just_with(note, name) for note in notes)
            if is_paired and not isinstance(owner, type | ModuleType):
                self._variable(path, owner, name, is_followed=False)

    def _later_hooks(self, adder: Adder) -> None:
        """The variables of one that the loop may add are needed as they are now."""
        self._follow(steps := list(adder.arguments()), adder.names)
        for inner in list(nested(adder.code))[1:]:
            if any(step.argval in (inner, inner.co_name) for step in steps):
                self._code(inner, adder.names)
                for name in filter(adder.homes.__contains__, inner.co_freevars):
                    home = running_cell(inner, name) or adder.homes[name]
                    if type(home) is CellType:
                        self._variable(adder.path, home, name)

    def _visit(self, path: str, it: Any) -> None:
        if (kind := type(it)) in ATOMS or id(it) in self._seen:
            return
        self._seen[id(it)] = it
        if kind is FunctionType:
            self._function(path, it)
        elif kind in (MethodType, staticmethod, classmethod, property):
            parts = "__func__", "__self__", "fget"
            self._waiting += ((f"{path}.{name}", getattr(it, name, None)) for name in parts)
        elif issubclass(kind, type):
            if is_programs(it.__module__):
                self._owners[f"{path}.{it.__name__}"] = it
            self._waiting += ((f"{path}.{base.__name__}", base) for base in it.__bases__)
        elif issubclass(kind, ModuleType):
            if is_programs(it.__name__):
                self._owners[it.__name__] = it
        elif id(it) not in self._contents.paths or id(it) in self._contents.trainers:
            self._object(path, it)

    def _function(self, path: str, it: FunctionType) -> None:
        home, cells = str(it.__globals__.get("__name__")), it.__closure__ or ()
        if home.partition(".")[0] in LIBRARIES or it.__code__ in self._running:
            self._waiting.append((f"{path}.__wrapped__", vars(it).get("__wrapped__")))
            return
        for name, cell in zip(it.__code__.co_freevars, cells, strict=True):
            self._variable(path, cell, name)
        for name in "__defaults__", "__kwdefaults__", "__dict__":
            self._waiting.append((f"{path}.{name}", getattr(it, name)))
        self._code(it.__code__, it.__globals__)

    def _code(self, code: CodeType, names: dict[str, Any]) -> None:
        for each in nested(code):
            self._follow(dis.get_instructions(each), names)
            if are_programs(names):
                self._contents.companions.note(each)
                self.unkept.note_code(each)

    def _follow(self, steps: Iterable[dis.Instruction], names: dict[str, Any]) -> None:
        for step in steps:
            if step.opname.endswith(("_ATTR", "_METHOD", "_CONST")) and type(step.argval) is str:
                self._names.add(step.argval)
                if step.opname == "STORE_ATTR":
                    self._assigned.add(step.argval)
            elif step.opname.endswith(("_GLOBAL", "LOAD_NAME")) and are_programs(names):
                self._variable(names["__name__"], names, step.argval)

    def _variable(self, path: str, home: Any, name: str, is_followed: bool = True) -> None:
        home = vars(home) if type(home) is ModuleType else home
        if (key := (id(home), name)) in self._seen:
            return
        self._seen[key] = it = Variable(home, name)
        is_set = self._is_late and not self._first.is_kept(it)  # so a spare lacks its value
        held = self._contents.add_reached(f"{path}.{name}'s", it, VARIABLE, is_set)
        if is_followed and is_set:
            self._waiting += (each for each in held if isinstance(each[1], CODE))
        elif is_followed:
            self._contents.iterators.note(f"{path}.{name}", it.read().get("value"))
            self._waiting += held

    def _object(self, path: str, it: Any) -> None:
        if isinstance(it, Dataset | Queue):
            self.unkept.note(path, it)
        if isinstance(it, TRAINED + OF_PROCESS):
            return
        if not (access := access_to(it.__class__)):
            return
        if isinstance(it, Tensor) and not layout.has_bits(it):
            return
        if access is ATTRIBUTES:
            held, home = access.read(it), type(it).__module__
            is_plain = is_programs(home) or home.partition(".")[0] in LIBRARIES
            is_plain |= id(it) in self._contents.trainers
            if not is_plain or any(isinstance(each, Thread) for each in held.values()):
                if not is_plain:
                    self.unkept.note(path, it)
                return
            self._contents.companions.note_methods(type(it))
            has_pool = any(isinstance(each, Executor) for each in held.values())
            is_helper = id(it) in self._contents.helpers and not has_pool
            is_owner = is_trainer(it, held) and not is_helper and hasattr(it, "__dict__")
            has_loop = holds_job(held) or self._runs_loop(it)
            if (is_owner or has_pool) and not has_loop:
                self._take(path, it, IDENTITY)  # so that a later hook is not bound to a copy
            if has_loop or is_owner:
                while path in self._owners:
                    path += "'"
                self._owners |= {path: it} if hasattr(it, "__dict__") else {}
                self._waiting.append((path, type(it)))
                return
            if has_pool:
                return
        if not self.bulk.takes(path, it):
            self._take(path, it, access)

    def _runs_loop(self, it: Any) -> bool:
        methods = (each for kind in type(it).__mro__ for each in vars(kind).values())
        return any(
            type(each) is FunctionType and each.__code__ in self._running for each in methods
        )

    def _take(self, path: str, it: Any, access: Access) -> None:
        held = self._contents.add_reached(path, it, access, self._is_late)
        if self._is_late and access.write is not write_nothing:  # the loop may have filled it
            self._waiting += (each for each in held if isinstance(each[1], CODE))
            return
        self._waiting += held
        for key, value in access.read(it).items() if access.label else ():
            if has_position(value):
                self._iterators.append((path + access.label.format(key), key, value))
