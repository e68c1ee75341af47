"""How the ranks of a `run` learn, all at one step, that a process waits to join them.

Nobody can wait while the launch has all of its ranks and no spares, so a step's commit is then a
barrier. Otherwise rank 0 asks the controllers, off the path of the steps, and each commit is an
all-to-all in which it sends every rank the answer so far.
"""

from __future__ import annotations

import threading
from functools import partial

import numpy as np

from timeweave.client.bell import Bell
from timeweave.client.group import Group
from timeweave.client.pending import Pending

ASK_EVERY_S = 0.25  # the least time between two questions
LABEL = "the commit of a step of run()"  # so that it pairs with no call of the program's


class Lookout:
    """One generation's."""

    def __init__(self, group: Group) -> None:
        self._calls, self._seat = group.awaited, group._channel.seat
        self._has_seen = self._is_closed = False
        self._bell, self._commit = Bell(), self._calls.barrier
        self._heard = [np.zeros(1, np.uint8) for _ in group.ranks]
        self._told = [np.zeros(group.size * (rank == 0), np.uint8) for rank in group.ranks]
        if group.size < self._seat.identity.size or group._request.spares:
            out_counts, in_counts = np.zeros((2, len(group.ranks), group.size), np.int64)
            out_counts[:, 0], in_counts[0] = 1, group.rank == 0
            arrays = self._heard, self._told, out_counts, in_counts
            self._commit = partial(self._calls.all_to_all, *arrays)
            if group.rank == 0:
                threading.Thread(target=self._look, name="timeweave-lookout", daemon=True).start()

    @property
    def somebody_waits(self) -> bool:
        """As the last commit said."""
        return bool(self._heard[0][0])

    def start_commit(self) -> Pending:
        self._told[0][:], self._calls.label = self._has_seen, LABEL
        try:
            return self._commit()
        finally:
            self._calls.label = ""

    def close(self) -> None:
        self._is_closed = True
        self._bell.ring()

    def _look(self) -> None:
        while not self._seat.somebody_waits():
            if self._bell.until(lambda: self._is_closed, ASK_EVERY_S):
                return
        self._has_seen = True
