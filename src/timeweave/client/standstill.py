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
from typing import TYPE_CHECKING

from timeweave.client.offspring import key_of
from timeweave.remote.rendezvous import lineage

if TYPE_CHECKING:
    from timeweave.client.channel import Channel

PATIENCE_S = 5.0  # for another thread of a reforming process to make the call


def _key(channel: Channel, step: int) -> int:
    return key_of(f"step {step} of {channel.seat.first.group}")


def called_steps(channels: Iterable[Channel]) -> tuple[int, ...]:
    return tuple(
        _key(each, step)
        for each in channels
        for call in each.ledger.open.copy()
        for step in range(call.first_step, call.last_step + 1)
    )


class Standstill:
    def __init__(self) -> None:
        self._thread = threading.get_ident()
        self._wait: tuple[weakref.ref[Channel], float, float] | None = None

    def note(self, channel: Channel, step: float, since_s: float) -> None:
        """The calling thread is blocked until that step has ended."""
        if threading.get_ident() == self._thread:
            self._wait = weakref.ref(channel), step, since_s

    def below(self, parent: str) -> dict[int, Channel]:
        """The subgroup of that parent in which the thread has long waited for a call, by key."""
        if not (wait := self._wait) or not (channel := wait[0]()):
            return {}
        is_open = channel.ledger.open and channel.ledger.committed < wait[1]
        since_s = max(wait[2], channel._deadline.called_s)
        is_due = is_open and time.monotonic() > since_s + PATIENCE_S and not channel.all_have_called
        is_below = parent in lineage(channel.seat.first.group)[:-1]
        return {_key(channel, channel.ledger.committed + 1): channel} if is_due and is_below else {}
