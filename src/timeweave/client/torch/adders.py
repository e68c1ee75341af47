"""The places in the program's code that add a hook, which the loop has yet to come to.

A load takes away a hook that was added after its image. The flag that the program tests before it
adds that hook must then be cleared too. A flag is never set by a load, since the same block may
open a file or the like, which a spare must do for itself.
"""

from __future__ import annotations

import dis
import re
import sys
from collections.abc import Iterable, Iterator
from traceback import walk_stack
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import ATTRIBUTES, TRAINED, Fields, access_to, are_programs
from timeweave.client.torch.variables import Variable

ADDS_HOOK = re.compile(r"register_\w*hook")
COLLECTIONS = list, dict, set


class Adder(NamedTuple):
    code: CodeType
    names: dict[str, Any]  # its globals
    homes: dict[str, Any]  # of its other variables that exist now, by name

    @property
    def path(self) -> str:
        return f"{self.names['__name__']}.{self.code.co_qualname}:{self.code.co_firstlineno}"

    def arguments(self) -> Iterator[dis.Instruction]:
        """They follow the method's name, up to the first call that begins no later in the text."""
        start = None
        for step in dis.get_instructions(self.code):
            if start and step.opname.startswith("CALL") and _place(step) <= start:
                start = None
            elif start:
                yield step
            elif _adds(step):
                start = _place(step)

    def tested(self) -> Iterator[Variable]:
        """The variables in the conditions around each such call, and in the last one before it."""
        steps, lines = list(dis.get_instructions(self.code)), set[int]()
        for call in filter(_adds, steps):
            jumps = [it for it in steps if "_IF_" in it.opname and it.offset < call.offset]
            around = [it for it in jumps if it.argval > call.offset]
            lines |= {_place(it)[0] for it in around + jumps[-1:]}
        tests = (it for it in steps if _place(it)[0] in lines and it.opname.startswith("LOAD"))
        names = [it.argval for it in tests if type(it.argval) is str]
        for name in names:
            yield (variable := Variable(self.homes.get(name, self.names), name))
            it: Any = variable.read().get("value")
            is_plain = access_to(it.__class__) is ATTRIBUTES and not isinstance(it, TRAINED)
            if is_plain and hasattr(it, "__dict__"):
                yield from (Variable(it, attribute) for attribute in names)


def find_adders() -> list[Adder]:
    def adds(code: CodeType, names: dict[str, Any]) -> bool:
        return are_programs(names) and any(map(ADDS_HOOK.match, code.co_names))

    found = []
    for it in all_instances(FunctionType):
        if adds(code := it.__code__, names := it.__globals__):
            homes = dict(zip(code.co_freevars, it.__closure__ or (), strict=True))
            kind = names.get(code.co_qualname.rpartition(".")[0])
            owners = all_instances(kind) if isinstance(kind, type) and code.co_argcount else []
            if len(owners) == 1:
                homes[code.co_varnames[0]] = {code.co_varnames[0]: owners[0]}
            found.append(Adder(code, names, homes))
    for frame, _ in walk_stack(sys._getframe()):
        if adds(code := frame.f_code, frame.f_globals):
            own = *code.co_varnames, *code.co_cellvars, *code.co_freevars
            found.append(Adder(code, frame.f_globals, dict.fromkeys(own, frame)))
    return sorted(found, key=lambda it: it.path)


class Flags:
    def __init__(self, adders: Iterable[Adder]) -> None:
        self.lacking: set[str] = set()  # the paths of those that were set only in a loaded image
        self._given = [
            (f"{adder.path}/{variable.name}", variable, given)
            for adder in adders
            for variable in adder.tested()
            if _is_clear(given := variable.read())
        ]

    def get(self) -> list[str]:
        """The paths of those that are set."""
        return sorted({path for path, it, given in self._given if _is_set(it, given)})

    def load(self, paths: list[str]) -> None:
        for path, it, given in self._given:
            if path in paths and given and not _is_set(it, given):
                self.lacking.add(path)
            elif path not in paths and _is_set(it, given):
                it.write(given)
                if isinstance(value := given.get("value"), COLLECTIONS):
                    value.clear()


def _is_clear(fields: Fields) -> bool:
    value = fields.get("value")
    return (
        value is None or type(value) is bool or (type(value) in (int, *COLLECTIONS) and not value)
    )


def _is_set(it: Variable, given: Fields) -> bool:
    return not (_is_clear(now := it.read()) and now == given)


def _adds(step: dis.Instruction) -> bool:
    is_load = step.opcode in dis.hasname and step.opname.startswith("LOAD")
    return is_load and bool(ADDS_HOOK.match(step.argval))


def _place(step: dis.Instruction) -> tuple[int, int]:
    assert step.positions
    return step.positions.lineno or 0, step.positions.col_offset or 0
