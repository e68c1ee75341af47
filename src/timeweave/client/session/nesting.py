"""Whether a signal's handler, or an exception, has come from inside the client's own code.

A handler runs between any two bytecodes of the main thread. What it has interrupted may hold any
lock, so it must not wait for a thread that may need one.
"""

from __future__ import annotations

import inspect
from itertools import groupby
from threading import current_thread, main_thread
from traceback import walk_stack, walk_tb


def _is_clients(module: str) -> bool:
    """The backend for PyTorch is a program like any other: it calls the client through PyTorch."""
    return module.startswith("timeweave.client.") and module.split(".")[2] != "torch"


def is_from_a_call(error: BaseException) -> bool:
    frames = walk_tb(error.__traceback__)
    return any(_is_clients(frame.f_globals.get("__name__", "")) for frame, _ in frames)


def is_nested() -> bool:
    if current_thread() is not main_thread():
        return False
    frames = walk_stack(inspect.currentframe())
    modules = (frame.f_globals.get("__name__", "") for frame, _ in frames)
    return sum(inside for inside, _ in groupby(modules, _is_clients)) > 1
