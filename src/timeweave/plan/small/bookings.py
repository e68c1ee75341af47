"""How much of each resource is free over time, as a step function of bounded size.

Step `i` of resource `r` leaves `free[r, i]` from `since_ps[r, i]` until the next step; the last
never ends. A full row forgets its oldest steps, and time that is forgotten counts as taken, which
bounds the work of every query and can never overbook.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner


class Bookings(NamedTuple):
    since_ps: np.ndarray
    free: np.ndarray
    steps: np.ndarray


def empty_bookings(capacity: np.ndarray, max_steps: int) -> Bookings:
    free = np.empty((len(capacity), max_steps))
    free[:, 0] = capacity
    return Bookings(np.zeros(free.shape, np.int64), free, np.ones(len(capacity), np.int64))


@inner
def _step_at(book: Bookings, r: int, time_ps: int) -> int:
    """The step that holds this time, or -1 if it is forgotten."""
    low, high = -1, book.steps[r] - 1
    while low < high:
        middle = (low + high + 1) >> 1
        if book.since_ps[r, middle] <= time_ps:
            low = middle
        else:
            high = middle - 1
    return low


@inner
def narrowest(
    book: Bookings, r: int, start_ps: int, end_ps: int, floor: float
) -> tuple[float, int]:
    """The least that is free in an interval, and when that shortage ends.

    Anything below `floor` counts as nothing. The end is meaningless if the resource is idle.
    """
    step, last = _step_at(book, r, start_ps), book.steps[r] - 1
    least, after = np.inf, step
    while step <= last and (step < 0 or book.since_ps[r, step] < end_ps or least == 0):
        free = book.free[r, step] if step >= 0 and book.free[r, step] >= floor else 0.0
        if free <= least:
            least, after = free, step + 1
        elif book.since_ps[r, step] >= end_ps:
            break
        step += 1
    return least, book.since_ps[r, min(after, last)]


@inner
def _remove(book: Bookings, r: int, first: int, after: int) -> None:
    since_ps, free = book.since_ps[r], book.free[r]
    for k in range(book.steps[r] - after):
        since_ps[first + k], free[first + k] = since_ps[after + k], free[after + k]
    book.steps[r] -= after - first


@inner
def _split(book: Bookings, r: int, time_ps: int) -> int:
    step = _step_at(book, r, time_ps)
    if step >= 0 and book.since_ps[r, step] < time_ps:
        since_ps, free = book.since_ps[r], book.free[r]
        for k in range(book.steps[r], step, -1):
            since_ps[k], free[k] = since_ps[k - 1], free[k - 1]
        book.steps[r] += 1
        step += 1
        book.since_ps[r, step] = time_ps
    return max(step, 0)


@inner
def take(book: Bookings, r: int, start_ps: int, end_ps: int, amount: float) -> None:
    """Book an amount for an interval; a negative amount gives it back."""
    if book.steps[r] + 2 > book.free.shape[1]:
        _remove(book, r, 0, book.steps[r] // 8 + 2)
    first = _split(book, r, start_ps)
    after = _split(book, r, end_ps)
    for step in range(first, after):
        book.free[r, step] -= amount
    if after > first:
        for step in (after, first):
            if step > 0 and 0 <= book.free[r, step] - book.free[r, step - 1] <= 1e-9 * abs(amount):
                _remove(book, r, step, step + 1)
