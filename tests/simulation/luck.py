"""A few more bytes in a datagram change the whole course of a simulated run."""

from __future__ import annotations

from collections.abc import Callable
from functools import wraps
from unittest.mock import patch

from tests.simulation.network import Network

COURSES = 24


def with_any_luck(test: Callable[..., None]) -> Callable[..., None]:
    """The test must pass on each of many courses, of which the first is its own.

    One that is expected to fail ends at its first failure, and so goes on failing until its bug is
    fixed, whatever else changes.
    """

    @wraps(test)
    def on_every_course(*arguments: object, **options: object) -> None:
        for extra_bytes in range(COURSES):
            with patch.object(Network, "datagram_extra_bytes", extra_bytes):
                test(*arguments, **options)

    return on_every_course
