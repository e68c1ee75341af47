"""Tells `client/session/deadlocks.py` whether the backend may yet make a call."""

from __future__ import annotations

import threading

from timeweave.client.session.deadlocks import BACKEND, Waiter, module_of
from timeweave.client.torch.ordering.order import open_calls
from timeweave.client.torch.ordering.work import FUTURE_THREAD


def idle_threads(channel: Waiter) -> set[int | None] | None:
    """The ids of threads that can make no call elsewhere while this group's first step is open.

    Returns None if a call may follow by itself: a future's callback can make one, and a queued call
    starts in its turn. A collective that is queued in this very group only follows that step.
    """
    works, threads = open_calls().values(), threading.enumerate()
    if any(work.has_future for work in works) or any(it.name == FUTURE_THREAD for it in threads):
        return None
    queued = [work for work in works if not work.parts]
    if any(work.doom or work.runner.group._channel is not channel for work in queued):
        return None
    own = {thread.ident for thread in threads if module_of(thread).startswith(BACKEND)}
    return own | {work.waiter for work in queued if work.waiter}
