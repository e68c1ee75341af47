"""The places in the program's code that add a hook, which the loop has yet to come to.

A load takes away a hook that was added after its image. The flag that the program tests before it
adds that hook must then be cleared too. A flag is never set by a load, since the same block may
open a file or the like, which a spare must do for itself.
"""

from __future__ import annotations

import dis
import re
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from functools import cache
from traceback import walk_stack
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import (
    ATOMS,
    ATTRIBUTES,
    TRAINED,
    Fields,
    access_to,
    are_programs,
)
from timeweave.client.torch.variables import Variable

ADDS_HOOK = re.compile(r"register_\w*hook")
COLLECTIONS = list, dict, set
MOST_ENTRIES = 1024  # that a collection of flags has before the loop


class Adder(NamedTuple):
    code: CodeType
    names: dict[str, Any]  # its globals
    homes: dict[str, Any]  # of its other variables that exist now, by name
    helpers: Container[str] = ()  # the names of functions that add a hook, as PyTorch's do

    @property
    def path(self) -> str:
        return f"{self.names['__name__']}.{self.code.co_qualname}:{self.code.co_firstlineno}"

    def arguments(self) -> Iterator[dis.Instruction]:
        """They follow the method's name, up to the first call that begins no later in the text."""
        start = None
        for step in dis.get_instructions(self.code):
            if start and step.opname.startswith("CALL") and place_of(step) <= start:
                start = None
            elif start:
                yield step
            elif self._adds(step):
                start = place_of(step)

    def tested(self) -> Iterator[tuple[Variable, range]]:
        """The variables in the conditions that skip such a call, or return before it.

        Each comes with the offsets of the code that those conditions guard.
        """
        steps = list(dis.get_instructions(self.code))
        for call in filter(self._adds, steps):
            yield from self._tested_for(call, steps)

    def _tested_for(
        self, call: dis.Instruction, steps: list[dis.Instruction]
    ) -> Iterator[tuple[Variable, range]]:
        lines, guarded = set[int](), range(len(self.code.co_code))
        needed = set[str]()  # to be true, so that clearing one would not bring the hook back
        jumps = [it for it in steps if "_IF_" in it.opname and it.offset < call.offset]
        for jump in jumps:
            skipped = (it for it in steps if jump.offset < it.offset < jump.argval)
            if any(it is call or it.opname.startswith("RETURN") for it in skipped):
                lines.add(place_of(jump)[0])
                end = jump.argval if jump.argval > call.offset else guarded.stop
                guarded = range(jump.offset, end)
            if jump.opname.endswith("IF_FALSE") and call.offset < jump.argval:
                needed.add(_subject(steps[: steps.index(jump)]))
        tests = (it for it in steps if place_of(it)[0] in lines and it.opname.startswith("LOAD"))
        names = [it.argval for it in tests if type(it.argval) is str]
        for name in names:
            variable = Variable(self.homes.get(name, self.names), name)
            if not (fields := variable.read()):
                continue  # a flag has a value before the loop
            if (it := fields["value"]) is True or name not in needed:
                yield variable, guarded
            is_plain = access_to(it.__class__) is ATTRIBUTES and not isinstance(it, TRAINED)
            if is_plain and hasattr(it, "__dict__"):
                flags = (each for each in names if each not in needed or vars(it).get(each) is True)
                yield from ((Variable(it, attribute), guarded) for attribute in flags)

    def _adds(self, step: dis.Instruction) -> bool:
        is_name = step.opname.startswith("LOAD") and step.opname != "LOAD_CONST"
        return is_name and type(step.argval) is str and _is_adding(step.argval, self.helpers)


def find_adders() -> list[Adder]:
    """Those that call PyTorch, and their callers. A class stands for its `__init__`."""
    functions = [
        Adder(
            code := it.__code__,
            it.__globals__,
            dict(zip(code.co_freevars, it.__closure__ or (), strict=True)),
        )
        for it in all_instances(FunctionType)
        if are_programs(it.__globals__)
    ]
    running = [
        Adder(code := frame.f_code, frame.f_globals, dict.fromkeys(_own_names(code), frame))
        for frame, _ in walk_stack(sys._getframe())
        if are_programs(frame.f_globals)
    ]
    helpers = {
        (it.code.co_qualname.removesuffix(".__init__").rpartition(".")[2], it.names["__name__"])
        for it in functions
        if any(map(ADDS_HOOK.match, it.code.co_names))
    }
    found, instances = [], cache(all_instances)
    for code, names, homes, _ in functions + running:
        used = {*code.co_names, *_own_names(code)}
        known = {
            name
            for name, home in helpers
            if name in used
            and home in (names["__name__"], getattr(names.get(name), "__module__", ""))
        }
        if known or any(map(ADDS_HOOK.match, code.co_names)):
            kind = names.get(code.co_qualname.rpartition(".")[0])
            owners = instances(kind) if isinstance(kind, type) and code.co_argcount else []
            if len(owners) == 1:
                homes.setdefault(code.co_varnames[0], {code.co_varnames[0]: owners[0]})
            found.append(Adder(code, names, homes, known))
    return sorted(found, key=lambda it: it.path)


def _own_names(code: CodeType) -> tuple[str, ...]:
    return *code.co_varnames, *code.co_cellvars, *code.co_freevars


class Flags:
    """A flag is a variable, or an entry of a collection in one."""

    def __init__(self, adders: Iterable[Adder], saved: Container[int]) -> None:
        """`saved` has the ids of the collections that a load puts back whole."""
        self._lacking: set[str] = set()  # the paths of those that were set only in a loaded image
        self._absent: set[str] = set()  # likewise, of those that began with no value of their own
        found = [
            (f"{at.path}/{it.name}", it, at.code, span) for at in adders for it, span in at.tested()
        ]
        self._guards = [(path, code, span) for path, _, code, span in found]
        tested = [(path, it, it.read()) for path, it, *_ in found]
        self._given = [each for each in tested if _is_clear(each[2])]
        self._collections = [
            (path, it, given["value"].copy())
            for path, it, given in tested
            if type(given.get("value")) in COLLECTIONS and len(given["value"]) <= MOST_ENTRIES
            if id(given["value"]) not in saved
        ]

    def get(self) -> list[str]:
        """The paths of those that are set."""
        paths = {path for path, it, given in self._given if _is_set(it, given)}
        return sorted(paths.union(*(_set_entries(*each) for each in self._collections)))

    def lacking_here(self) -> tuple[bool, bool]:
        """Whether a lacking flag guards the running code, and whether an absent one does."""
        places = [(frame.f_code, frame.f_lasti) for frame, _ in walk_stack(sys._getframe())]
        paths = {
            path
            for path, code, span in self._guards
            if any(running is code and offset in span for running, offset in places)
        }
        lacking, absent = (
            paths & set(map(_variable_of, it)) for it in (self._lacking, self._absent)
        )
        return bool(lacking), bool(absent)

    def beside(self, callback: Callable[[Any], object], error: Exception) -> None:
        """Runs the program's handler of a failure. What that sets is no flag."""
        before = self.get()
        callback(error)
        own = set(map(_variable_of, {*self.get()} - {*before}))
        self._given = [each for each in self._given if each[0] not in own]
        self._collections = [each for each in self._collections if each[0] not in own]

    def load(self, saved: list[str]) -> None:
        paths = set(saved)
        for path, it, given in self._given:
            if path in paths and not _is_set(it, given):
                (self._lacking if given else self._absent).add(path)
            elif path not in paths and _is_set(it, given):
                it.write(given)
                if isinstance(value := given.get("value"), COLLECTIONS):
                    value.clear()
        for path, it, first in self._collections:
            entries = _set_entries(path, it, first)
            self._lacking |= {it for it in paths - entries.keys() if it.startswith(f"{path}/")}
            for key in reversed([key for each, key in entries.items() if each not in paths]):
                if type(held := it.read()["value"]) is set:
                    held.remove(key)
                elif type(held) is dict and key in first:
                    held[key] = first[key]
                else:
                    del held[key]


def _variable_of(path: str) -> str:
    return "/".join(path.split("/")[:2])


def _set_entries(path: str, it: Variable, first: Any) -> dict[str, Any]:
    """By path, the keys that are new, or whose first value was a flag's and has changed."""
    now: Any = it.read().get("value")
    if type(now) is not type(first):
        return {}
    keys: list[Any] = list(range(len(first), len(now)) if type(now) is list else {*now} - {*first})
    for key, value in first.items() if type(now) is dict else ():
        if (value is None or type(value) is bool) and now.get(key, value) is not value:
            keys.append(key)
    return {f"{path}/{k if type(k) in (*ATOMS, tuple) else id(k)!a}": k for k in keys}


def _subject(steps: list[dis.Instruction]) -> str:
    """The name of `x`, if these end with the condition `x`, `x > 1` or `x >= 1`."""
    steps = [it for it in steps if it.opname not in ("TO_BOOL", "EXTENDED_ARG")]
    is_bound = steps[-1].argval in (">", ">=") and type(steps[-2].argval) is int
    last = steps[-3 if is_bound and steps[-2].opname.startswith("LOAD") else -1]
    return str(last.argval) if last.opname.startswith("LOAD") else ""


def _is_clear(fields: Fields) -> bool:
    value = fields.get("value")
    return (
        value is None or type(value) is bool or (type(value) in (int, *COLLECTIONS) and not value)
    )


def _is_set(it: Variable, given: Fields) -> bool:
    return not (_is_clear(now := it.read()) and now == given)


def _is_adding(name: str, helpers: Container[str]) -> bool:
    return name in helpers or bool(ADDS_HOOK.match(name))


def place_of(step: dis.Instruction) -> tuple[int, int]:
    assert step.positions
    return step.positions.lineno or 0, step.positions.col_offset or 0
