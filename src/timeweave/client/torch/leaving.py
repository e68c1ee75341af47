"""Finds out whether all ranks have left a `Job`'s loop at one step, while the program goes on.

Each starts a barrier in the launch's group, which matches no call of a rank that is still in the
loop. So those fail their step at once, and a rank that left alone gives up its place to a spare.
"""

from __future__ import annotations

import threading
from collections.abc import Callable
from copy import copy

from timeweave.client.group import Group
from timeweave.errors import CollectiveError
from timeweave.model.membership import Departure


class Leaving:
    def __init__(self, group: Group, step: int, end_calls: Callable[[str], object]) -> None:
        self._group, self._step, self._end_calls = group, step, end_calls
        self._error: CollectiveError | None = None
        self._thread = threading.Thread(target=self._agree, name="timeweave-leaving", daemon=True)
        self._thread.start()

    def wait(self) -> None:
        """Raises CollectiveError unless all have left."""
        self._thread.join()
        if self._error:
            raise self._error

    def give_up(self, kind: type) -> None:
        self._group._channel.abort(f"left on {kind.__name__}", departure=Departure.EXITED)
        self._thread.join()

    def _agree(self) -> None:
        group, calls = self._group, copy(self._group.start)
        calls.label = f"leaving the loop at step {self._step}"
        try:
            calls.barrier().wait()
        except CollectiveError as error:
            reason = f"this rank left the loop at step {self._step}, and not all did: {error}"
            self._error = CollectiveError(reason).with_fields(error)
            group._family.refusal, group._family.is_applying = reason, True
            self._end_calls(reason)
            group._close_subgroups(reason)
            group.close()
