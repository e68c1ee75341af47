"""Tells the errors of a signal's handler from the system's.

A handler runs between any two bytecodes of the main thread. A watchdog's raises `TimeoutError`,
which is an `OSError`, so code that handles those must let it through.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from itertools import pairwise
from traceback import walk_tb
from types import FrameType

from timeweave.errors import TimeweaveError


def is_handlers(error: BaseException) -> bool:
    """A handler is known by having been passed the frame that it interrupted."""
    if isinstance(error, TimeweaveError):  # one is raised many times, and keeps all frames
        return False
    frames = (frame for frame, _ in walk_tb(error.__traceback__))
    return any(_was_passed(outer, inner) for outer, inner in pairwise(frames))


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


def _was_passed(outer: FrameType, inner: FrameType) -> bool:
    values = (each if type(each) is tuple else (each,) for each in inner.f_locals.values())
    return any(item is outer for items in values for item in items)
