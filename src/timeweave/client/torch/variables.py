"""Reads and writes one of the program's variables, wherever it lives."""

from __future__ import annotations

import ctypes
import sys
from types import CellType, FrameType
from typing import Any, NamedTuple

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
