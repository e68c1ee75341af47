"""Tells the errors of a signal's handler from the system's, and keeps SIGPIPE from the program.

A handler runs between any two bytecodes of the main thread. A watchdog's raises `TimeoutError`,
which is an `OSError`, so code that handles those must let it through.
"""

from __future__ import annotations

import contextlib
import dis
import inspect
import signal
import sys
from collections.abc import Iterator
from functools import lru_cache, partial
from itertools import pairwise
from traceback import walk_tb
from types import CodeType, FrameType

from timeweave.errors import TimeweaveError

_SIGNALS = signal.valid_signals()
_STORES = "STORE_FAST", "STORE_DEREF"
_LIBRARIES = sys.stdlib_module_names | {"numpy", "timeweave", "torch"}


def is_handlers(error: BaseException) -> bool:
    """Python does not mark a handler's frame, and a handler may undo any one sign of being one.

    So there are three: it is installed, it holds the frame that it interrupted, or it has deleted
    or rebound that argument.
    """
    if isinstance(error, TimeweaveError):  # one is raised many times, and keeps all frames
        return False
    frames = (frame for frame, _ in walk_tb(error.__traceback__))
    calls = list(pairwise(frames))
    handlers = filter(callable, map(signal.getsignal, _SIGNALS if calls else ()))
    installed = set(map(_code_of, handlers))
    return any(
        inner.f_code in installed
        or _was_passed(outer, inner)
        or _has_dropped_argument(inner)
        or _may_have_rebound(outer, inner)
        for outer, inner in calls
    )


def raise_if_handlers(error: BaseException) -> None:
    if is_handlers(error):
        raise error


@contextlib.contextmanager
def ignoring_system_errors(*others: type[Exception]) -> Iterator[None]:
    kinds: tuple[type[Exception], ...] = OSError, *others
    try:
        yield
    except kinds as error:
        raise_if_handlers(error)


@contextlib.contextmanager
def without_sigpipe() -> Iterator[None]:
    """The program may have it at its default, and OpenSSL cannot send with MSG_NOSIGNAL."""
    pipe = {signal.SIGPIPE}
    was_blocked = pipe <= signal.pthread_sigmask(signal.SIG_BLOCK, ())
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, pipe)
        yield
    finally:
        if not was_blocked:
            signal.sigtimedwait(pipe, 0)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, pipe)


def _code_of(handler: object) -> CodeType | None:
    while isinstance(handler, partial):
        handler = handler.func
    function = handler if inspect.isroutine(handler) else type(handler).__call__
    return getattr(function, "__code__", None)


def _has_dropped_argument(frame: FrameType) -> bool:
    """Its last one, of two or more."""
    names, rest, _, values = inspect.getargvalues(frame)
    count = frame.f_code.co_argcount
    last = rest or (names[count - 1] if count >= 2 else None)
    return last is not None and last not in values


def _may_have_rebound(outer: FrameType, inner: FrameType) -> bool:
    """Any function may rebind an argument. This is a program's, which its caller has not named."""
    code = inner.f_code
    if _is_librarys(inner) or code.co_name in (*outer.f_code.co_names, *outer.f_code.co_varnames):
        return False
    if code.co_name.startswith("__") and code.co_name != "__call__":  # as for an operator
        return False
    return _rebinds_a_later_argument(code)


@lru_cache
def _rebinds_a_later_argument(code: CodeType) -> bool:
    count = code.co_argcount
    later = {*code.co_varnames[1:count], inspect.getargs(code).varargs}
    stores = (step for step in dis.get_instructions(code) if step.opname.startswith(_STORES))
    # From Python 3.13, one instruction can name two variables.
    names = (step.argval if type(step.argval) is tuple else (step.argval,) for step in stores)
    return not all(map(later.isdisjoint, names))


def _is_librarys(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _LIBRARIES


def _was_passed(outer: FrameType, inner: FrameType) -> bool:
    values = (each if type(each) is tuple else (each,) for each in inner.f_locals.values())
    return any(item is outer for items in values for item in items)
