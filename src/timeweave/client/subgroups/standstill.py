"""Ends a wait in a subgroup for a rank that itself waits for this process, in a parent's reform.

A reform's request lists the subgroups' steps that its process has called. The signs of life of
the others name the step at which the thread that connected is blocked, and the answer names
the ranks that have come to the reform without that call. Other threads may wait as long as they
like, since they do not keep their process from the reform.
"""

from __future__ import annotations

import threading
import time
import weakref
from collections.abc import Iterable
from math import inf

from timeweave.client.subgroups.offspring import Child, key_of
from timeweave.remote.rendezvous import lineage

PATIENCE_S = 5.0  # for another thread of a reforming process to make the call
LONGEST_POLL_S = 20.0  # a thread that waits for no longer may be about to reform too

Steps = list[tuple[weakref.ref[Child], float]]


def _key(channel: Child, step: int) -> int:
    return key_of(f"step {step} of {channel.seat.first.group}")


def called_steps(channels: Iterable[Child]) -> tuple[int, ...]:
    return tuple(
        _key(each, step)
        for each in channels
        for call in each.ledger.open.copy()
        for step in range(call.first_step, call.last_step + 1)
    )


class Standstill:
    def __init__(self) -> None:
        self._thread = threading.get_ident()
        self._wait: tuple[Steps, float, float] = [], 0.0, 0.0  # since when, and until

    def note(self, steps: Steps, since_s: float, for_s: float = inf) -> None:
        """The calling thread is blocked until one of these steps has ended, or for that long."""
        if for_s > LONGEST_POLL_S and threading.get_ident() == self._thread:
            self._wait = steps, since_s, since_s + for_s

    def below(self, parent: str) -> dict[int, Child]:
        """The subgroups of that parent in which the thread has long waited for a call, by key.

        A call in any one of them would let it go on.
        """
        (steps, since_s, until_s), now_s, found = self._wait, time.monotonic(), {}
        for reference, step in steps:
            if not (channel := reference()) or parent not in lineage(channel.seat.first.group)[:-1]:
                return {}
            is_open = channel.ledger.open and channel.ledger.committed < step
            due_s = max(since_s, channel.called_s) + PATIENCE_S
            if not (is_open and due_s < now_s < until_s) or channel.all_have_called:
                return {}
            found[_key(channel, channel.ledger.committed + 1)] = channel
        return found
