"""Timeouts as PyTorch's own bindings take them."""

from __future__ import annotations

from datetime import timedelta

LONGEST_S = 1e9

Duration = timedelta | float  # a number is of seconds


def as_timedelta(timeout: Duration) -> timedelta:
    if isinstance(timeout, timedelta):
        return timeout
    if not isinstance(timeout, int | float):
        raise TypeError(f"a timeout is a timedelta or a number of seconds, not {timeout!r}")
    return timedelta(seconds=min(timeout, LONGEST_S))
