"""Knows which process groups a thread is inside, so that a signal's handler never waits for it.

Python runs a handler between any two bytecodes, also those of a call that holds a lock or is half
way through a sum. That call goes on only when the handler returns. So a handler may use any other
group, and may abort or destroy this one, which another thread then does. Other calls are refused.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Callable
from functools import wraps
from typing import TYPE_CHECKING, Any, TypeVar, cast

if TYPE_CHECKING:
    from timeweave.client.torch.runner import Runner

F = TypeVar("F", bound=Callable[..., Any])


class _Thread(threading.local):
    inside: tuple[Runner, ...] = ()


_thread = _Thread()


def is_inside_any() -> bool:
    return bool(_thread.inside)


def may_enter(runner: Runner) -> bool:
    """A forked child has none of the group's threads, and may have inherited a held lock."""
    return runner not in _thread.inside and runner.pid == os.getpid()


def enters(method: F) -> F:
    """For a method that a program's thread runs, of an object that has a `runner`."""

    @wraps(method)
    def inside(self: Any, *given: Any, **named: Any) -> Any:
        runner, outer = self.runner, _thread.inside
        if not may_enter(runner):
            runner.refuse_entry()
        try:
            _thread.inside = (*outer, runner)
            return method(self, *given, **named)
        finally:
            _thread.inside = outer

    return cast(F, inside)
