"""Pickles the local functions that a loop gives its model, as libraries do in a first pass.

A copy must go on sharing its variables with the program. So it is given the loading process's own:
those of a function that is running the loop, or of a closure that was made before the loop.
"""

from __future__ import annotations

import dis
import gc
import importlib
import marshal
import pickle
import sys
from collections import defaultdict
from collections.abc import Container, Iterator
from traceback import walk_stack
from types import CellType, CodeType, FunctionType, GeneratorType
from typing import Any

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import ATOMS, LIBRARIES
from timeweave.client.torch.variables import Variable
from timeweave.errors import InputError


class Closures:
    def __init__(self, given: Container[int]) -> None:
        self._given = given  # by id
        self._running: dict[tuple[CodeType, str], CellType | None] = {}
        self._is_written: dict[tuple[CodeType, str], bool] = {}

    def reduce(self, it: FunctionType) -> Any:
        held = [cell.cell_contents for cell in it.__closure__ or ()]
        for value in *held, *(it.__defaults__ or ()):
            is_constant = type(value) in ATOMS or isinstance(value, type | FunctionType)
            if not (is_constant or id(getattr(value, "__self__", value)) in self._given):
                raise pickle.PicklingError(
                    f"{it.__qualname__} holds a {type(value).__name__} that is not in the state"
                )
        sources = [self._source(it, number) for number in range(len(held))]
        code, home = marshal.dumps(it.__code__), it.__globals__["__name__"]
        return _closure, (code, home, sources, held, it.__defaults__, it.__kwdefaults__)

    def _source(self, it: FunctionType, number: int) -> CellType | str | None:
        """A given cell, the name of a running function's variable, or None for a new cell."""
        assert it.__closure__
        if sys.getrefcount(it.__closure__[number]) == 2:  # the closure's reference, and this one
            return None
        cell = it.__closure__[number]
        key = it.__code__, (name := it.__code__.co_freevars[number])
        if self._running.get(key) is not cell:
            self._running[key] = running_cell(*key)
        if self._running[key] is cell:
            return name  # which a spare has, whatever closures it has made
        if id(cell) in self._given:
            return cell
        if key not in self._is_written:
            self._is_written[key] = _has_writer(cell, *key)
        if self._is_written[key]:
            raise pickle.PicklingError(
                f"{it.__qualname__} shares the variable {name!r} with code that a spare would lack"
            )
        return None


def given_cells() -> Iterator[tuple[str, CellType]]:
    """The variables of the program's closures that a name tells from all others."""
    found = defaultdict[str, dict[int, CellType]](dict)
    for it in all_instances(FunctionType):
        home = it.__closure__ and str(it.__globals__.get("__name__"))
        if home and home.partition(".")[0] not in LIBRARIES:
            scope = it.__code__.co_qualname.partition(".<locals>")[0]
            for name, cell in zip(it.__code__.co_freevars, it.__closure__, strict=True):
                found[f"the variable {name!r} of {home}.{scope}"][id(cell)] = cell
    return ((path, cells.popitem()[1]) for path, cells in found.items() if len(cells) == 1)


def nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from nested(inner)


def _defines(outer: CodeType, code: CodeType, name: str) -> bool:
    return name in outer.co_cellvars and code in nested(outer)


def running_cell(code: CodeType, name: str) -> CellType | None:
    """A frame hides its cells. So set the variable, and see which one has it."""
    for frame, _ in walk_stack(sys._getframe()):
        if _defines(frame.f_code, code, name):
            variable, marker = Variable(frame, name), object()
            old = variable.read().get("value", marker)
            variable.write({"value": marker})
            gc.unfreeze()
            (cell,) = (it for it in gc.get_referrers(marker) if type(it) is CellType)
            cell.cell_contents = old
            if old is marker:
                del cell.cell_contents
            return cell
    return None


def _has_writer(cell: CellType, code: CodeType, name: str) -> bool:
    for it in all_instances(FunctionType, GeneratorType):
        if isinstance(it, GeneratorType):
            if _defines(it.gi_code, code, name) and it.gi_frame:
                return True
        elif any(each is cell for each in it.__closure__ or ()):
            steps = (step for each in nested(it.__code__) for step in dis.get_instructions(each))
            if any((step.opname, step.argval) == ("STORE_DEREF", name) for step in steps):
                return True
    return False


def _closure(
    text: bytes, home: str, sources: list[Any], held: list[Any], defaults: Any, named: Any
) -> FunctionType:
    code, cells = marshal.loads(text), []
    for source, value in zip(sources, held, strict=True):
        cell = running_cell(code, source) if isinstance(source, str) else source or CellType()
        if cell is None:
            raise InputError(f"the variable {source!r} of {code.co_qualname} is missing here")
        cell.cell_contents = value
        cells.append(cell)
    function = FunctionType(code, vars(importlib.import_module(home)), None, defaults, tuple(cells))
    function.__kwdefaults__ = named
    return function
