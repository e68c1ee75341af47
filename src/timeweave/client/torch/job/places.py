"""The places in which a program keeps values: its variables, and their attributes and keys."""

from __future__ import annotations

import ctypes
import inspect
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from types import CodeType, FrameType
from typing import Any, NamedTuple

from timeweave.client.torch.job import reading
from timeweave.signals import raise_if_handlers

LIBRARIES = tuple({sysconfig.get_path(it) for it in ("stdlib", "purelib", "platlib")})
MISSING = object()

Scopes = dict[CodeType, dict[str, Any]]  # the variables of the program's frames

_own_packages = {"__main__"}  # that are the program's, though they may have been installed


@contextmanager
def skipping_odd_objects() -> Iterator[None]:
    """A program's object may raise at any look, as a proxy does. That must not stop its job."""
    try:
        yield
    except Exception as error:
        raise_if_handlers(error)


class Local(NamedTuple):
    code: CodeType
    name: str

    def get(self, scopes: Scopes) -> Any:
        return scopes.get(self.code, {}).get(self.name, MISSING)

    def put(self, _: Scopes, value: object) -> None:
        frame = next(it for it in own_frames() if it.f_code is self.code)
        frame.f_locals[self.name] = value
        if sys.version_info < (3, 13):  # whose `f_locals` is a copy
            ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))


class Global(NamedTuple):
    space: dict[str, Any]
    name: str

    def get(self, _: Scopes) -> Any:
        return self.space.get(self.name, MISSING)

    def put(self, _: Scopes, value: object) -> None:
        self.space[self.name] = value


class Cell(NamedTuple):
    cell: Any  # of a closure

    def get(self, _: Scopes) -> Any:
        with suppress(ValueError):
            return self.cell.cell_contents
        return MISSING

    def put(self, _: Scopes, value: object) -> None:
        self.cell.cell_contents = value


@dataclass
class Item:
    holder: Slot
    key: str

    def get(self, scopes: Scopes) -> Any:
        if not isinstance(it := self.holder.get(scopes), dict):
            return MISSING
        factory: Any = getattr(it, "default_factory", None)
        return dict.get(it, self.key, factory() if factory in (int, float, list) else MISSING)

    def put(self, scopes: Scopes, value: object) -> None:
        self.holder.get(scopes)[self.key] = value


@dataclass
class Member:
    """An item of a list, a tuple or a dict, which the loop may reach by any means."""

    holder: Slot
    index: Any

    def get(self, scopes: Scopes) -> Any:
        it = self.holder.get(scopes)
        if isinstance(it, dict):
            return dict.get(it, self.index, MISSING)
        return it[self.index] if isinstance(it, list | tuple) and self.index < len(it) else MISSING

    def put(self, scopes: Scopes, value: object) -> None:
        self.holder.get(scopes)[self.index] = value


@dataclass
class Attribute:
    holder: Slot
    name: str

    def get(self, scopes: Scopes) -> Any:
        """It runs none of the program's code, as a property would."""
        value = inspect.getattr_static(it := self.holder.get(scopes), self.name, MISSING)
        return getattr(it, self.name, MISSING) if inspect.ismemberdescriptor(value) else value

    def put(self, scopes: Scopes, value: object) -> None:
        setattr(self.holder.get(scopes), self.name, value)


Slot = Local | Global | Cell | Item | Member | Attribute


@dataclass
class Place:
    scope: str
    label: str  # as the program writes it
    name: str  # as in `reading`
    slot: Slot
    uses: reading.Uses  # in which that name is looked up
    depth: int = 0

    @property
    def key(self) -> str:
        return f"{self.scope} {self.label}"

    @property
    def is_read(self) -> bool:
        return self.name in self.uses.exposed and self.name not in self.uses.timed

    @property
    def is_carried(self) -> bool:
        return self.name in self.uses.carried and self.name not in self.uses.derived


def own_frames() -> list[FrameType]:
    """The program's, in this thread. The one that has called Timeweave shows its package."""
    frames, frame = list[FrameType](), inspect.currentframe()
    while frame:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_library = package in ("timeweave", "tqdm", "rich") or package in sys.stdlib_module_names
        if not (frames or is_library):
            _own_packages.add(package)
        frames += [frame] * is_own(frame.f_globals)
        frame = frame.f_back
    return frames


def read_scopes() -> Scopes:
    scopes = Scopes()
    for frame in reversed(own_frames()):
        scopes[frame.f_code] = dict(own := frame.f_locals)
        # Before Python 3.13 the frame keeps this copy, and with it each tensor of the last step.
        is_copy = frame.f_code.co_flags & inspect.CO_OPTIMIZED and type(own) is dict
        if is_copy and sys.getrefcount(own) <= 3:  # unless the program holds it, by `locals()`
            own.clear()
    return scopes


def is_own(space: dict[str, Any]) -> bool:
    package = str(space.get("__name__")).partition(".")[0]
    return package in _own_packages or _is_outside_libraries(package, space.get("__file__"))


@cache
def _is_outside_libraries(package: str, path: str | None) -> bool:
    is_installed = not path or path.startswith(LIBRARIES) or "-packages/" in path
    return not (is_installed or package == "timeweave")
