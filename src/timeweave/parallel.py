"""One function on many items, on all the cores."""

from __future__ import annotations

import multiprocessing
import os
import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any, TypeVar

from timeweave.machine import cores, die_with_parent

MOST_WORKERS = 8
FORKED_FROM_ITEMS = 64  # for fewer, the forks take longer than they save

Item = TypeVar("Item")
Result = TypeVar("Result")

_work: tuple[Callable[[Any], Any], Sequence[Any]]  # in a forked process


def workers() -> int:
    return min(MOST_WORKERS, cores())


def each_of(
    function: Callable[[Item], Result], items: Sequence[Item], may_fork: bool = False
) -> list[Result]:
    """Threads gain nothing on many short calls, which mostly hold Python's lock.

    Forks do, and copy only the results. Allow them only in a program of our own, whose other
    threads hold no lock that `function` needs.
    """
    if not may_fork or len(items) < FORKED_FROM_ITEMS or workers() == 1:
        with ThreadPoolExecutor(workers()) as threads:
            return list(threads.map(function, items))
    ends = function(items[0]), function(items[-1])  # so that the forks inherit the loaded code
    context, work = multiprocessing.get_context("fork"), (os.getpid(), function, items)
    with warnings.catch_warnings(), ProcessPoolExecutor(workers(), context, _begin, work) as forks:
        warnings.filterwarnings("ignore", ".*fork", DeprecationWarning)
        batch = 1 + len(items) // (8 * workers())
        return [ends[0], *forks.map(_one, range(1, len(items) - 1), chunksize=batch), ends[1]]


def _begin(parent: int, function: Callable[[Any], Any], items: Sequence[Any]) -> None:
    global _work
    die_with_parent(parent)
    _work = function, items


def _one(number: int) -> Any:
    function, items = _work
    return function(items[number])
