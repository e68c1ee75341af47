"""Time cut into windows whose sends fit a core's cache, and a fast sort for one window."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.schedule import Schedule

SENDS_PER_WINDOW = 1 << 16
MAX_WINDOWS = 128  # a power of two; each window costs a scan of two bytes for every send
DIGIT_BITS = 11


class Windows(NamedTuple):
    opens_ps: np.ndarray  # when each window begins
    first: np.ndarray  # for each send, the window that it starts in
    last: np.ndarray  # and the one in which it has ended and its message cost is paid

    def sends_in(self, window: int) -> np.ndarray:
        return np.flatnonzero((self.first <= window) & (self.last >= window))


def cut_into_windows(schedule: Schedule, message_cost_ps: int) -> Windows:
    """Windows in which about equally many sends start."""
    starts = schedule.send_start_ps
    count = min(MAX_WINDOWS, 1 + len(starts) // SENDS_PER_WINDOW)
    sample = np.sort(starts[:: 1 + len(starts) // (64 * count) | 1])
    quantiles = sample[np.arange(1, count) * len(sample) // count] if len(sample) else sample
    opens_ps = np.array(sorted({0, *quantiles.tolist()}))
    padded = np.full(MAX_WINDOWS, np.iinfo(np.int64).max)
    padded[: len(opens_ps)] = opens_ps
    first, last = np.empty((2, len(starts)), np.uint8)
    _locate(padded, starts, schedule.send_end_ps, message_cost_ps, first, last)
    return Windows(opens_ps, first, last)


@kernel
def _locate(
    opens_ps: np.ndarray,
    start_ps: np.ndarray,
    end_ps: np.ndarray,
    message_cost_ps: int,
    first: np.ndarray,
    last: np.ndarray,
) -> None:
    """Two binary searches for each send, without branches."""
    for send in range(len(start_ps)):
        start = start_ps[send]
        done = max(end_ps[send], start + message_cost_ps)
        early, late, step = 0, 0, MAX_WINDOWS // 2
        while step:
            early += step * (opens_ps[early + step] <= start)
            late += step * (opens_ps[late + step] <= done)
            step //= 2
        first[send], last[send] = early, late


@kernel
def time_order(times_ps: np.ndarray) -> np.ndarray:
    """A stable argsort by radix, least significant digit first."""
    count = len(times_ps)
    order, spare = np.zeros(count, np.int32), np.zeros(count, np.int32)
    earliest, latest = 1 << 62, 0
    for index in range(count):
        order[index] = index
        earliest, latest = min(earliest, times_ps[index]), max(latest, times_ps[index])
    mask = (1 << DIGIT_BITS) - 1
    for shift in range(0, 63, DIGIT_BITS):
        if latest - earliest >> shift <= 0:
            break
        slots = np.zeros(mask + 2, np.int32)
        for time in times_ps:
            slots[(time - earliest >> shift & mask) + 1] += 1
        for digit in range(mask):
            slots[digit + 1] += slots[digit]
        for send in order:
            digit = times_ps[send] - earliest >> shift & mask
            spare[slots[digit]] = send
            slots[digit] += 1
        order, spare = spare, order
    return order
