"""Reads and writes one of the program's variables, wherever it lives."""

from __future__ import annotations

import ctypes
import sys
from collections.abc import Iterable
from types import CellType, FrameType
from typing import Any, NamedTuple
from weakref import ref

from timeweave.client.torch.fields import Fields


class Variable(NamedTuple):
    home: Any  # a cell, a running frame, a dict, or a class or an object
    name: str

    def read(self) -> Fields:
        """Empty while it is unset."""
        home, name = self
        try:
            if type(home) is CellType:
                return {"value": home.cell_contents}
            if type(home) is FrameType:
                return {"value": home.f_locals[name]}
            return {"value": (home if isinstance(home, dict) else vars(home))[name]}
        except (KeyError, ValueError):
            return {}

    def write(self, fields: Fields) -> None:
        """Only an attribute is unset again: a callback may read any variable of the loop's."""
        home, name = self
        if not isinstance(home, CellType | FrameType | dict):
            setattr(home, name, fields["value"]) if fields else delattr(home, name)
        elif not fields:
            return
        elif isinstance(home, CellType):
            home.cell_contents = fields["value"]
        elif isinstance(home, dict):
            home[name] = fields["value"]
        else:  # as a debugger does
            home.f_locals[name] = fields["value"]
            if sys.version_info < (3, 13):
                ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(home), 0)


class FirstValues:
    """Of the variables in these homes, as the loop begins. It keeps alive as few as it can."""

    def __init__(self, homes: Iterable[Any]) -> None:
        self._values = {
            (id(home), name): ref(value) if type(value).__weakrefoffset__ else [value]
            for home in homes
            for name, value in list((home if isinstance(home, dict) else vars(home)).items())
        }

    def is_kept(self, it: Variable) -> bool:
        first, now = self._values.get((id(it.home), it.name)), it.read()
        if first is None or not now:
            return first is None and not now
        if isinstance(first, list):
            return first[0] is now["value"]
        return first() is now["value"] is not None
