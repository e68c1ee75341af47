"""Pickles a `TemporaryDirectory` that the loop has made.

A copy would not do: the original deletes its folder as a load drops it, and a spare's host has
no such folder.
"""

from __future__ import annotations

import os
from contextlib import suppress
from tempfile import TemporaryDirectory
from typing import Any
from weakref import WeakValueDictionary

_saved = WeakValueDictionary[str, TemporaryDirectory[Any]]()  # by name


def reduce_folder(it: TemporaryDirectory[Any]) -> Any:
    _saved[it.name] = it
    return _folder, (vars(it), os.path.isdir(it.name))


def _folder(fields: dict[str, Any], is_there: bool) -> TemporaryDirectory[Any]:
    """The original if it lives. A copy deletes its folder only by `cleanup()`."""
    if (it := _saved.get(name := fields["name"])) is None:
        vars(it := object.__new__(TemporaryDirectory)).update(fields)
    if is_there:
        with suppress(OSError):  # it is still there, or the program's own use will say why not
            os.makedirs(name, 0o700)
    return it
