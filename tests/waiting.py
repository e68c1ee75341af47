"""Waiting for something to happen, so that no test needs to guess how long that takes."""

import time


def eventually(condition, timeout_s=30.0, despite=()):
    """The condition's first true result. Until the timeout, errors of `despite` count as false."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            if result := condition():
                return result
        except despite:
            if time.monotonic() > deadline_s:
                raise
        assert time.monotonic() < deadline_s, "timed out"
        time.sleep(0.02)
