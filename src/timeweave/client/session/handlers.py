"""Whether a signal may yet make this process call. Then a wait in a ring is no deadlock.

Most trainers have a handler that only sets a flag, logs or exits. Its code shows that: it calls
nothing, or it names nothing but plain values and a few parts of the standard library.
"""

from __future__ import annotations

import builtins
import dis
import logging
import threading
from collections.abc import Iterable, Iterator
from signal import getsignal, valid_signals
from types import CodeType, FunctionType, MethodType, ModuleType

# These modules' handlers make no call. Those of asyncio need its loop, and so a thread.
HARMLESS_MODULES = "_signal", "asyncio.", "torch.utils.data."
INERT_MODULES = frozenset({"logging", "os", "signal", "sys", "time", "warnings"})
INERT_BUILTINS = bool, float, int, len, print, repr, str
INERT_TYPES = type(None), bool, int, float, str, bytes, logging.Logger, threading.Event
_MISSING = object()


def come_from(functions: Iterable[object], modules: tuple[str, ...]) -> bool:
    names = (str(getattr(getattr(it, "func", it), "__module__", "")) for it in functions)
    return all(name.startswith(modules) for name in names)


def has_handler() -> bool:
    """Whether a signal may yet run code that could make a call."""
    return any(map(may_call, filter(callable, map(getsignal, valid_signals()))))


def may_call(handler: object) -> bool:
    if come_from([handler], HARMLESS_MODULES):
        return False
    function = handler.__func__ if isinstance(handler, MethodType) else handler
    if not isinstance(function, FunctionType):
        return True
    steps = list(dis.get_instructions(function))
    if any(it.opname == "IMPORT_NAME" or isinstance(it.argval, CodeType) for it in steps):
        return True
    if not any(it.opname.startswith(("CALL", "BEFORE_WITH", "FOR_ITER")) for it in steps):
        return False
    return function is not handler or not all(map(_is_inert, _named(function, steps)))


def _named(function: FunctionType, steps: list[dis.Instruction]) -> Iterator[object]:
    yield from function.__defaults__ or ()
    yield from (function.__kwdefaults__ or {}).values()
    for name in (it.argval for it in steps if it.opname == "LOAD_GLOBAL"):
        yield function.__globals__.get(name, getattr(builtins, name, _MISSING))
    for cell in function.__closure__ or ():
        try:
            yield cell.cell_contents
        except ValueError:  # it has yet to be set
            yield _MISSING


def _is_inert(value: object) -> bool:
    if isinstance(value, ModuleType):
        return value.__name__ in INERT_MODULES
    if isinstance(value, type) and issubclass(value, BaseException):
        return True
    return isinstance(value, INERT_TYPES) or any(value is each for each in INERT_BUILTINS)
