"""Passes the news of a lost rank on to the ranks that share no call with it.

Such a rank may wait, in a group that is whole, for one that has had the error and will never come.
But survivors may also go on in such groups, so the news must break none that is still in use.

1. A rank whose call has failed for a loss gives the alarm `GRACE_S` after that loss, in each group
   in which it has made no call since. It does so by aborting a subgroup that serves nothing else.
2. A rank listens there once a call has waited for `PATIENCE_S`. The alarm fails such a call, unless
   the rank has had an error of its own. It then gives the alarm in its other groups at once.
"""

from __future__ import annotations

import contextlib
import re
import threading
import time
from math import inf
from typing import TYPE_CHECKING

import msgspec

from timeweave.client.group import Group
from timeweave.client.torch.collectives import subgroup_apart
from timeweave.client.torch.order import open_calls
from timeweave.client.torch.probes import PATIENCE_S
from timeweave.client.torch.usher import POLL_S
from timeweave.errors import CollectiveError
from timeweave.model.cause import Cause

if TYPE_CHECKING:
    from timeweave.client.torch.runner import Runner

GRACE_S = 20.0
LEAST_GRACE_S = 2.0  # after the error, which may itself have taken 20 s
LOSSES = "dead", "silent", "left"
MOST_QUOTED = 8  # ranks, and hosts
WORDS = "it has made no call here since the job lost "


def cause_in(text: str) -> Cause | None:
    """The loss that an alarm's words tell of."""
    with contextlib.suppress(msgspec.DecodeError):
        if found := re.search(WORDS + r"(\{.*?\})", text):
            fields = msgspec.json.decode(found[1])
            return Cause(fields["kind"], tuple(fields["ranks"]), tuple(fields["hosts"]))
    return None


class Alarms:
    """One launch's, in one process."""

    def __init__(self, kin: dict[Runner, str]) -> None:
        self._kin, self._lines = kin, dict["Runner", Group]()
        self._words, self._due_s = "", inf
        self._counts: dict[Runner, int] = {}  # of their calls, at the error
        self._started = threading.Lock()

    def start(self) -> None:
        """Once the launch has a second group."""
        if self._started.acquire(blocking=False):
            threading.Thread(target=self._watch, name="timeweave-alarms", daemon=True).start()

    def note(self, runner: Runner, error: CollectiveError) -> None:
        """A call has failed."""
        if error.kind in LOSSES and not self._words:
            ranks, hosts = error.ranks[:MOST_QUOTED], error.hosts[:MOST_QUOTED]
            fields = {"ranks": ranks, "hosts": hosts, "kind": error.kind}
            self._words, now_s = WORDS + msgspec.json.encode(fields).decode(), time.monotonic()
            self._counts = {each: _count(each) for each in self._kin.copy()}
            due_s = max(min(runner.group._channel.fault_s, now_s) + GRACE_S, now_s + LEAST_GRACE_S)
            self._due_s = now_s if WORDS in str(error) else due_s

    def _watch(self) -> None:
        since_s: dict[int, float] = {}
        while self._kin:
            time.sleep(POLL_S)
            now_s, calls = time.monotonic(), open_calls()
            since_s = {number: since_s.get(number, now_s) for number in calls}
            waiting = {calls[number] for number in calls if now_s > since_s[number] + PATIENCE_S}
            for runner in self._kin.copy():
                with contextlib.suppress(CollectiveError):  # the group itself hears of that
                    self._attend(runner, runner in waiting)
            for runner in self._lines.keys() - self._kin.copy().keys():
                self._lines.pop(runner).close()

    def _attend(self, runner: Runner, is_waiting: bool) -> None:
        if runner.group._channel.failure_of_messages:
            return
        if time.monotonic() > self._due_s and self._counts.pop(runner, None) == _count(runner):
            self._line(runner).abort(self._words)
        elif is_waiting and not self._words and WORDS in (text := self._line(runner).failure or ""):
            runner.group.abort(text)

    def _line(self, runner: Runner) -> Group:
        if runner not in self._lines:
            line = subgroup_apart(runner.group, range(runner.group.size), "alarm")
            assert line
            self._lines[runner] = line
        return self._lines[runner]


def _count(runner: Runner) -> int:
    return runner.log.collectives + runner.log.messages
