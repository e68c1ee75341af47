"""The program's own variables, which a `Job` compares but never saves.

A variable is *watched* if it exists when the loop begins, and a step may read it before writing it.
Each image notes the digests of those that the steps have changed. A resumed worker in which one has
another value is *stale* in it:

1. A number that the loop adds to or ranks by, such as a running loss or a best score, can never
   catch up. The job stops before the step, which might overwrite the best checkpoint.
2. Anything else may be a flag by which the loop catches up. It is compared after the step.

Loading them instead would let a flag come back without the hook that it stands for.
"""

from __future__ import annotations

import gc
import inspect
import io
import re
import sys
import sysconfig
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from numbers import Number
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.utils.data import DataLoader
from torch.utils.data.dataloader import _BaseDataLoaderIter

from timeweave.client.torch.job import reading
from timeweave.client.torch.job.unnamed import digest

MOST_ITEMS = 64  # of a container. A larger one counts only by its length, which is cheap
MOST_ELEMENTS = 4096  # of a tensor or an array. A larger one shows in the weights if it matters
MOST_DEPTH = 6  # of objects within objects
CALLED = {f".{it}" for it in ("__call__", "__next__", "__iter__", "__getitem__", "__enter__")}
CONTAINERS = list, tuple, deque, set, frozenset, dict
LIBRARIES = tuple({sysconfig.get_path(it) for it in ("stdlib", "purelib", "platlib")})
CLOCKS = time.time, time.monotonic, time.perf_counter
MISSING = object()
REMEDY = (
    "Keep it in a dict that is named in steps(), or derive it from job.step. If it may start "
    "again, list it in `unchecked`. See docs/pytorch-jobs.md#name-your-state"
)
LOST = "a resume at step {step} would lose {names} of rank {rank}, which the loop reads. " + REMEDY
ADVICE = (
    "the loop has changed {names}, which a resume would lose, and the job would stop. " + REMEDY
)

Noted = dict[str, tuple[int, bool]]  # by key: a digest, and whether the value holds a number
Scopes = dict[CodeType, dict[str, Any]]  # the variables of the program's frames
Getter = Callable[[Scopes], Any]

_own_packages = {"__main__"}  # that are the program's, though they may have been installed


@dataclass
class _Place:
    """Where a value is kept."""

    scope: str
    label: str  # as the program writes it
    name: str  # as in `reading`
    get: Getter
    uses: reading.Uses  # in which that name is looked up
    depth: int = 0

    @property
    def key(self) -> str:
        return f"{self.scope} {self.label}"


class Variables:
    """`noted` is part of the image, and is kept up to date."""

    def __init__(self, noted: Noted) -> None:
        self._noted, self._first = noted, Noted()
        self._watched: dict[str, _Place] = {}
        self._carried: set[str] = set()
        self._read_s = [clock() for clock in CLOCKS]
        self.stale: tuple[str, ...] = ()
        self.restarted, self.reads_clock = "", False

    def find(self, named: Collection[Any], unchecked: Collection[str], is_step_read: bool) -> None:
        """Call it from the loop's first turn."""
        search = _Search(named, unchecked)
        self._watched = {it.key: it for it in search.places if _is_watched(it)}
        self._carried = {key for key, it in self._watched.items() if _is_carried(it)}
        self.reads_clock = bool(search.loaded & reading.CLOCKS)
        self._first = now = self._read()
        self.stale = tuple(key for key, it in self._noted.items() if now.get(key, it) != it)
        if not (is_step_read or any(isinstance(it, DataLoader) for it in named)):
            self.restarted = search.name_iterator()

    def refusal(self, step: int, rank: int) -> str:
        """Rule 1. Empty if the resumed step may be made."""
        lost = [it for it in self.stale if self._cannot_catch_up(it)]
        return LOST.format(step=step, names=self._name(lost), rank=rank) if lost else ""

    def update(self) -> tuple[tuple[tuple[str, int], ...], str]:
        """For a new image. Returns the digests of those that the last one noted, and any advice."""
        now = self._read()
        digests = tuple((key, now.get(key, it)[0]) for key, it in sorted(self._noted.items()))
        new = [key for key, it in now.items() if key not in self._noted and it != self._first[key]]
        self._noted |= {key: it for key, it in now.items() if key in self._noted or key in new}
        lost = list(filter(self._cannot_catch_up, new))
        return digests, ADVICE.format(names=self._name(lost)) if lost else ""

    def _cannot_catch_up(self, key: str) -> bool:
        return key in self._carried and (self._noted[key][1] or self._first[key][1])

    def _name(self, keys: list[str]) -> str:
        labels = sorted({f"`{self._watched[key].label}`" for key in keys})
        return f"the variable{'s' * (len(labels) > 1)} {', '.join(labels)}"

    def _read(self) -> Noted:
        """A variable that has just got a reading of a clock is no longer watched."""
        scopes, found = _scopes() if self._watched else {}, Noted()
        windows = [(since, clock()) for since, clock in zip(self._read_s, CLOCKS, strict=True)]
        self._read_s = [now for _, now in windows]
        for key, place in list(self._watched.items()):
            if (value := place.get(scopes)) is not MISSING or key not in self._first:
                numbers: list[object] = []
                found[key] = digest(_plain(value, numbers, 0)), bool(numbers)
                is_new = found[key] != self._first.get(key, found[key])
                if is_new and any(_is_reading(it, windows) for it in numbers):
                    del found[key], self._watched[key]
                    self._noted.pop(key, None)
        return found


def is_variable(label: object) -> bool:
    """Whether the program has a variable or an attribute that it may mean."""
    words = re.findall(r"\w+", label) if isinstance(label, str) else []
    codes = [it.f_code for it in _own_frames()]
    for module in list(sys.modules.values()):
        if isinstance(module, ModuleType) and _is_own(module.__dict__):
            things = list(vars(module).values())
            things += [each for it in things if isinstance(it, type) for each in vars(it).values()]
            codes += [it.__code__ for it in things if type(it) is FunctionType]
    return bool(words) and any(words[0] in reading.names_in(it) for it in codes)


def _is_watched(place: _Place) -> bool:
    return place.name in place.uses.exposed and place.name not in place.uses.timed


def _is_carried(place: _Place) -> bool:
    return place.name in place.uses.carried and place.name not in place.uses.derived


class _Search:
    """Follows the names that the loop uses into the program's own functions and objects."""

    def __init__(self, named: Collection[Any], unchecked: Collection[str]) -> None:
        self._seen = {id(it): it for it in named}
        self._unchecked = {_words(it) for it in unchecked}
        self._parts = reading.Uses(loaded=set(CALLED))  # of attributes and keys, wherever they are
        self._shared: dict[int, reading.Uses] = {}  # by the id of a module's globals
        self._holders: list[tuple[_Place, Any, set[str]]] = []  # with the names already followed
        self._functions: set[FunctionType] = set()
        self._iterators: list[str] = []
        self.places: list[_Place] = []
        self.loaded: set[str] = set()
        frames, self._scopes = _own_frames(), _scopes()
        for frame in frames:
            code, uses = frame.f_code, reading.of_loop(frame.f_code, frame.f_lasti)
            own = set(code.co_varnames + code.co_cellvars + code.co_freevars)
            self._follow_globals(uses, frame.f_globals, but=own)
            for name in sorted(uses.loaded & own):
                self._visit(_Place(code.co_name, name, name, partial(_local, code, name), uses))
        while any([self._follow_parts(*it) for it in list(self._holders)]):  # noqa: C419
            pass

    def name_iterator(self) -> str:
        """One that may give the loop its data, or nothing."""
        if self._iterators:
            return f"the iterator `{self._iterators[0]}`"
        is_loaders = (issubclass(type(it), _BaseDataLoaderIter) for it in gc.get_objects())
        return "the iterator of a DataLoader" * any(is_loaders)

    def _follow_globals(self, uses: reading.Uses, space: dict[str, Any], but: set[str]) -> None:
        shared = self._shared.setdefault(id(space), reading.Uses())
        new = sorted(it for it in uses.loaded - but - shared.loaded if it in space)
        shared.add(uses, but)
        self._parts.add(uses)
        self.loaded |= uses.loaded
        for name in new:
            get = partial(_global, space, name)
            self._visit(_Place(str(space.get("__name__")), name, name, get, shared))

    def _follow_function(self, function: FunctionType) -> None:
        code, uses = function.__code__, reading.of_function(function.__code__)
        self._follow_globals(uses, function.__globals__, but=set(code.co_freevars))
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            scope = code.co_qualname.replace(" ", "")
            self._visit(_Place(scope, name, name, partial(_cell, cell), uses))

    def _follow_parts(self, place: _Place, holder: Any, followed: set[str]) -> bool:
        """Whether there were any new ones."""
        new = sorted(it for it in self._parts.loaded - followed if it.startswith("."))
        followed.update(new)
        for name in new:
            is_key = isinstance(holder, dict)
            label = f"{place.label}[{name[1:]!r}]" if is_key else place.label + name
            get = partial(_item if is_key else _attribute, place.get, name[1:])
            self._visit(_Place(place.scope, label, name, get, self._parts, place.depth + 1))
        return bool(new)

    def _visit(self, place: _Place) -> None:
        it = place.get(self._scopes)
        words = _words(place.label)
        if it is MISSING or id(it) in self._seen or {words, words[-1:]} & self._unchecked:
            return
        if it is None or isinstance(it, Number | str | np.generic):
            self.places.append(place)
            return
        self._seen[id(it)] = it
        if isinstance(it, Tensor | np.ndarray):
            self.places += [place] * _is_carried(place)  # or a call may be filling it just now
        elif isinstance(it, dict) and place.depth < MOST_DEPTH and not _is_carried(place):
            self._holders.append((place, it, set()))
        elif isinstance(it, CONTAINERS):
            self.places.append(place)
            for function in it if len(it) <= MOST_ITEMS else ():
                self._visit_code(function, place)
        elif not self._visit_code(it, place) and _is_iterator(it):
            self._iterators.append(place.label)

    def _visit_code(self, it: Any, place: _Place) -> bool:
        """Whether it is one of the program's functions, classes, modules or objects."""
        if isinstance(it, MethodType | partial | staticmethod | classmethod | property):
            inner = next(getattr(it, k) for k in ("__func__", "func", "fget") if hasattr(it, k))
            return self._visit_code(inner, place)
        if type(it) is FunctionType:
            it = inspect.unwrap(it)
            if type(it) is FunctionType and _is_own(it.__globals__) and it not in self._functions:
                self._functions.add(it)
                self._follow_function(it)
            return True
        kind = it if isinstance(it, type) else type(it)
        module = it if isinstance(it, ModuleType) else sys.modules.get(kind.__module__)
        is_bag = kind is SimpleNamespace or kind.__module__ == "argparse"
        is_own = is_bag or (module is not None and _is_own(module.__dict__))
        is_named = isinstance(it, nn.Module) or id(getattr(it, "__dict__", 0)) in self._seen
        if is_own and not is_named and place.depth < MOST_DEPTH and place.get(self._scopes) is it:
            self._holders.append((place, it, set()))
        return is_own and not hasattr(kind, "__next__")


def _local(code: CodeType, name: str, scopes: Scopes) -> Any:
    return scopes.get(code, {}).get(name, MISSING)


def _global(space: dict[str, Any], name: str, _: Scopes) -> Any:
    return space.get(name, MISSING)


def _cell(cell: Any, _: Scopes) -> Any:
    with suppress(ValueError):
        return cell.cell_contents
    return MISSING


def _item(get: Getter, key: str, scopes: Scopes) -> Any:
    if not isinstance(it := get(scopes), dict):
        return MISSING
    factory = getattr(it, "default_factory", None)
    return dict.get(it, key, factory() if factory in (int, float, list) else MISSING)


def _attribute(get: Getter, name: str, scopes: Scopes) -> Any:
    """It runs none of the program's code, as a property would."""
    value = inspect.getattr_static(it := get(scopes), name, MISSING)
    return getattr(it, name, MISSING) if inspect.ismemberdescriptor(value) else value


def _words(label: str) -> tuple[str, ...]:
    return tuple(re.findall(r"\w+", label))


def _is_iterator(it: Any) -> bool:
    is_loops_own = type(it).__module__.startswith("timeweave") or getattr(it, "gi_running", False)
    return isinstance(it, Iterator) and not (is_loops_own or isinstance(it, io.TextIOBase))


def _is_reading(it: object, windows: list[tuple[float, float]]) -> bool:
    """Of one of the clocks, in seconds or nanoseconds. A count may well equal a host's uptime."""
    if isinstance(it, float) and not it.is_integer():
        return any(since <= it <= now for since, now in windows)
    is_large = isinstance(it, int) and 1e9 < it < 1e20
    return is_large and any(
        since - 1 <= it / unit <= now  # type: ignore[operator]
        for since, now in windows
        for unit in (1, 1e9)
    )


def _plain(it: Any, numbers: list[object], depth: int) -> Any:
    """What is compared of a value. That is None for any object. It collects the `numbers` in it."""
    if isinstance(it, str | bool):
        return it
    if isinstance(it, Tensor | np.ndarray):
        numbers.append(it)
        return digest(it) if np.prod(it.shape) <= MOST_ELEMENTS else tuple(it.shape)
    if isinstance(it, int | float):
        numbers.append(it)
        return repr(float(it)) if abs(it) < 1 << 53 else repr(it)  # so that 0 is 0.0
    if isinstance(it, Number | np.generic):
        numbers.append(it)
        return repr(it)
    if isinstance(it, CONTAINERS) and depth < MOST_DEPTH:
        if len(it) > MOST_ITEMS:
            numbers.append(it)
            return len(it)
        with suppress(RuntimeError):  # another thread has changed it meanwhile
            items = list(it.items() if isinstance(it, dict) else it)
            found = [_plain(each, numbers, depth + 1) for each in items]
            return sorted(found, key=repr) if isinstance(it, set | frozenset) else found
    return None


def _own_frames() -> list[FrameType]:
    """The program's, in this thread. The one that has called Timeweave shows its package."""
    frames, frame = list[FrameType](), inspect.currentframe()
    while frame:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_library = package in ("timeweave", "tqdm", "rich") or package in sys.stdlib_module_names
        if not (frames or is_library):
            _own_packages.add(package)
        frames += [frame] * _is_own(frame.f_globals)
        frame = frame.f_back
    return frames


def _scopes() -> Scopes:
    scopes = Scopes()
    for frame in reversed(_own_frames()):
        scopes[frame.f_code] = dict(own := frame.f_locals)
        # Before Python 3.13 the frame keeps this copy, and with it each tensor of the last step.
        is_copy = frame.f_code.co_flags & inspect.CO_OPTIMIZED and type(own) is dict
        if is_copy and sys.getrefcount(own) <= 3:  # unless the program holds it, by `locals()`
            own.clear()
    return scopes


def _is_own(space: dict[str, Any]) -> bool:
    package = str(space.get("__name__")).partition(".")[0]
    return package in _own_packages or _is_outside_libraries(package, space.get("__file__"))


@cache
def _is_outside_libraries(package: str, path: str | None) -> bool:
    is_installed = not path or path.startswith(LIBRARIES) or "-packages/" in path
    return not (is_installed or package == "timeweave")
