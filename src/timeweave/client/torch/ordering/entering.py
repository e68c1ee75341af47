"""Knows which process groups a thread is inside, so that a signal's handler never waits for it.

Python runs a handler between any two bytecodes, also those of a call that holds a lock or is half
way through a sum. That call goes on only when the handler returns. So a handler may use any other
group, and may abort or destroy this one, which another thread then does. Other calls are refused.

The garbage collector interrupts too, to run finalizers, and on any thread. The main thread's calls
put it off. Elsewhere, what a finalizer waits for may need the code that it has interrupted.
"""

from __future__ import annotations

import contextlib
import gc
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import wraps
from traceback import walk_stack
from typing import Any, Protocol, TypeVar, cast

F = TypeVar("F", bound=Callable[..., Any])

SPARE_OBJECTS = 1000  # that a call may make before a collection is due; most make under 100
NESTED_WAIT_S = 1.0


class Entered(Protocol):
    """A process group's `Runner`."""

    pid: int


class _Thread(threading.local):
    inside: tuple[Entered, ...] = ()
    gave_up_s = -math.inf

    def __init__(self) -> None:
        frames = [frame for frame, _ in walk_stack(sys._getframe())]
        first = next(each for each in frames[::-1] if each.f_globals is not vars(threading))
        is_own = first.f_globals.get("__name__", "").startswith("timeweave.client.")
        self.is_main = threading.get_ident() == threading.main_thread().ident
        self.is_backends = is_own and first.f_code.co_name.startswith("_")


_thread = _Thread()


def is_inside_any() -> bool:
    return bool(_thread.inside)


def is_backends() -> bool:
    """Whether calls need this thread to go on. The program's code runs here only as a finalizer."""
    return _thread.is_backends


def may_wait(own_calls: int = 0) -> bool:
    """For other calls to end. It may be inside `own_calls`, and has interrupted no other."""
    return len(_thread.inside) <= own_calls and not _thread.is_backends


@contextlib.contextmanager
def inside_of(runner: Entered) -> Iterator[None]:
    """As `enters`, where the thread may be inside already."""
    outer = _thread.inside
    try:
        _thread.inside = (*outer, runner)
        yield
    finally:
        _thread.inside = outer


def wait_briefly(has_ended: Callable[[], bool], help_it: Callable[[], object]) -> bool:
    """For a wait that may itself be in the way. One collection can run thousands of them."""
    if (now_s := time.monotonic()) > _thread.gave_up_s + NESTED_WAIT_S:
        aside(help_it)
        while not has_ended() and time.monotonic() < now_s + NESTED_WAIT_S:
            time.sleep(0.001)
        if not has_ended():
            _thread.gave_up_s = time.monotonic()
    return has_ended()


def aside(action: Callable[[], object]) -> None:
    """For a handler or a finalizer, whose own thread may hold what `action` needs."""
    threading.Thread(target=action, name="timeweave-aside", daemon=True).start()


def may_enter(runner: Entered) -> bool:
    """A forked child has none of the group's threads, and may have inherited a held lock."""
    return runner not in _thread.inside and runner.pid == os.getpid()


def enters(method: F) -> F:
    """For a method that a program's thread runs, of an object that has a `runner`."""

    @wraps(method)
    def inside(self: Any, *given: Any, **named: Any) -> Any:
        runner, outer = self.runner, _thread.inside
        if runner in outer or runner.pid != os.getpid():  # `may_enter`, on every call's path
            runner.refuse_entry()
        due = _thread.is_main and gc.get_threshold()[0]
        try:
            if due:  # 0 turns collections off. Turning them off here would starve other threads
                gc.set_threshold(due + SPARE_OBJECTS)
            _thread.inside = (*outer, runner)
            return method(self, *given, **named)
        finally:
            _thread.inside = outer
            if due and gc.get_threshold()[0] == due + SPARE_OBJECTS:
                gc.set_threshold(due)

    return cast(F, inside)
