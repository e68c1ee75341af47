"""How the ranks of a `run` learn, all at one step, that a process waits to join them.

Rank 0 asks the controllers, off the path of the steps, and a step's commit carries its answer so
far. While the launch has spares or lacks a rank, each commit is an all-to-all in which rank 0 sends
every rank that answer. Otherwise only a spare that has been added can be waiting, so most commits
are barriers, which send no frame. Now and then one is an all-gather, which needs no other schedule.
A wide group tells only by an all-gather, whose tree spares rank 0's host a message to each other.

The reform that follows needs a controller, and has no way back. So rank 0 asks once more just
before it tells the others, and keeps silent if the answer has changed or does not come.
"""

from __future__ import annotations

import threading
from collections.abc import Callable
from functools import partial

import numpy as np

from timeweave.client.group import Group
from timeweave.client.session.bell import Bell
from timeweave.client.session.pending import Pending
from timeweave.protocol.agree.limits import CHEAP_PLAN_HOSTS
from timeweave.remote.rendezvous import POLL_S

ASK_EVERY_S = 0.25  # the least time between two questions
CONFIRM_S = 0.5  # for which a step may wait for that last answer; twice as long after each miss
TELL_EVERY = 8  # commits, while the launch is whole and has no spares
LABEL = "the commit of a step of run()"  # so that it pairs with no call of the program's
END_LABEL = "the end of run(), whose `steps` and `until` must agree on all ranks"


class Lookout:
    """One generation's."""

    def __init__(self, group: Group) -> None:
        self._calls, self._seat = group.awaited, group._channel.seat
        self._has_seen = self._is_closed = False
        self._bell, self._commits = Bell(), 0
        self._confirm_s = CONFIRM_S
        self._tell: Callable[[], Pending]
        expects = group.size < self._seat.identity.size or self._seat.has_spares
        self._every = 1 if expects else TELL_EVERY
        if expects and len(set(group.hosts)) <= CHEAP_PLAN_HOSTS:
            self._heard = [np.zeros(1, np.uint8) for _ in group.ranks]
            self._told = [np.zeros(group.size * (rank == 0), np.uint8) for rank in group.ranks]
            out_counts, in_counts = np.zeros((2, len(group.ranks), group.size), np.int64)
            out_counts[:, 0], in_counts[0] = 1, group.rank == 0
            arrays = self._heard, self._told, out_counts, in_counts
            self._tell = partial(self._calls.all_to_all, *arrays)
        else:
            self._heard = [np.zeros(group.size, np.uint8) for _ in group.ranks]
            self._told = [np.zeros(1, np.uint8) for _ in group.ranks]
            self._tell = partial(self._calls.all_gather, self._heard, self._told)
        if group.rank == 0:
            self._start_looking()

    @property
    def somebody_waits(self) -> bool:
        """As the last commit said."""
        return bool(self._heard[0][0])

    def start_commit(self) -> Pending:
        self._commits += 1
        tells = not self._commits % self._every
        self._told[0][:], self._calls.label = tells and self._has_seen and self._confirm(), LABEL
        try:
            return self._tell() if tells else self._calls.barrier()
        finally:
            self._calls.label = ""

    def agree_to_end(self) -> None:
        """Fails if some rank goes on with another step instead."""
        self._calls.label = END_LABEL
        try:
            self._calls.barrier().wait()
        finally:
            self._calls.label = ""

    def close(self) -> None:
        self._is_closed = True
        self._bell.ring()

    def _confirm(self) -> bool:
        # The other ranks wait in the commit meanwhile, and must not find this one late.
        if self._seat.somebody_waits(min(self._confirm_s, self._seat.arrival_timeout_s / 2)):
            return True
        self._has_seen, self._confirm_s = False, min(2 * self._confirm_s, 2 * POLL_S)
        self._start_looking()
        return False

    def _start_looking(self) -> None:
        threading.Thread(target=self._look, name="timeweave-lookout", daemon=True).start()

    def _look(self) -> None:
        while not self._seat.somebody_waits():
            if self._bell.until(lambda: self._is_closed, ASK_EVERY_S):
                return
        self._has_seen = True
