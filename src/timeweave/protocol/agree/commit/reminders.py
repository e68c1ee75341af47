"""When the root speaks again to the hosts whose next word it lacks.

Only the root can tell a lost message from a late host cheaply. If members asked as soon, a large
group would swamp it whenever one host was slow.
"""

from __future__ import annotations

from collections.abc import Callable
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import Reminder


class Reminders:
    def __init__(
        self,
        context: Context,
        round_trip_s: Callable[[], float],
        lacking: Callable[[], list[int]],
        send: Callable[[list[int], Reminder], None],
    ) -> None:
        self._now, self._round_trip_s = context.now, round_trip_s
        self._lacking, self._send = lacking, send
        self._copy, self._timer = context.timer(self._send_copy), context.timer(self._remind)
        self._copied: Callable[[], list[int]] = list
        self._sent, self._wait_s = 0, limits.REMINDER_S
        self._heard_s = self._reminded_s = -inf

    def after_orders(self, unsure: Callable[[], list[int]]) -> None:
        """Nothing answers these soon, so they go once more, by the spare ways."""
        self._copied = unsure
        self._timer.cancel()
        self._copy.set(limits.REMINDER_S + 2 * self._round_trip_s())

    def await_rest(self, heard_s: float) -> None:
        """A host's word came at this time, so the others' is due as well."""
        self._heard_s = heard_s
        if self._sent or self._timer.due_s == inf:
            self._sent, self._wait_s = 0, limits.REMINDER_S + 2 * self._round_trip_s()
            self._timer.set(self._wait_s)

    def cancel(self) -> None:
        self._timer.cancel()

    def flush(self) -> None:
        """Send now the copy that is due."""
        if self._copy.due_s < inf:
            self._copy.cancel()
            self._send_copy()

    def _send_copy(self) -> None:
        self._send(self._copied(), Reminder.COPY)

    def _remind(self) -> None:
        lacking, now = self._lacking(), self._now()
        # Hosts that finish one by one must not cost n x n reminders.
        rested_s = self._reminded_s + self._wait_s * len(lacking) / limits.REMINDED_AT_ONCE
        if (early_s := max(rested_s, self._heard_s + self._wait_s) - now) > self._wait_s / 8:
            self._timer.set(min(early_s, self._wait_s))
        elif lacking:
            self._send(lacking, Reminder.LACKING)
            self._sent, self._reminded_s = self._sent + 1, now
            if self._sent < limits.REMINDERS:
                self._timer.set(self._wait_s * 2**self._sent)
