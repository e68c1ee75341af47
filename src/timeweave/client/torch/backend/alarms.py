"""Passes the news of a lost rank on to the ranks that share no call with it.

Such a rank may wait, in a group that is whole, for one that has had the error and will never come.
But survivors may also go on in such groups, so the news must break none that is still in use.

1. A rank *meets* a loss when a call of its own fails for it, and again when its program sees that
   error. From `GRACE_S` after the loss, it gives the alarm in each group until its next call there.
   Groups that it had not made are included until its next call anywhere.
2. The agents bring an alarm to just those calls that wait for its rank, for as long as it is given.
3. Such a call fails for that loss, unless the program had seen the error before it made the call.
"""

from __future__ import annotations

import contextlib
import threading
import time
from math import inf
from typing import Any, NamedTuple

import torch

from timeweave.agent import ipc
from timeweave.client.messages.transfer import Transfer
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.channel import Channel
from timeweave.client.session.joining import GREETING_S
from timeweave.client.torch.backend.probes import PATIENCE_S
from timeweave.client.torch.interop.exiting import Watcher
from timeweave.client.torch.ordering.order import open_calls
from timeweave.client.torch.ordering.waiting_thread import POLL_S
from timeweave.client.torch.ordering.work import Owner, Work
from timeweave.errors import TimeweaveError
from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import launch_name

GRACE_S = 20.0
LEAST_GRACE_S = 2.0  # after the error, which may itself have taken 20 s
URGENT_S = 27.0  # a call that begins later after the loss has 30 s of its own
TOGETHER_S = 5.0  # ranks' errors may each name a different one of the hosts lost within this time
SCOPES_AT_ONCE = 100
WORDS = "it waited for a rank that has made no call here since the job lost "


class _Mark(NamedTuple):
    cause: Cause
    lost_s: float
    due_s: float


_Marks = dict["Owner | None", tuple[_Mark, ...]]  # None stands for the groups not yet made


class _Knowledge(NamedTuple):
    """A thread's, as of the last new loss that it saw."""

    lost: frozenset[int | str] = frozenset()
    seen_s: float = -inf
    counts: dict[Owner, int] = {}  # noqa: RUF012, as it is never changed


class Alarms:
    """For process groups of one process that have the same global ranks, which causes hold."""

    def __init__(self, kin: dict[Any, str]) -> None:
        self._kin = kin
        self._marks: _Marks = {}
        self._counts: dict[Owner, int] = {}  # of their calls, when the marks were last checked
        self._known: dict[threading.Thread, _Knowledge] = {}
        self._started, self._lock = threading.Lock(), threading.RLock()

    def start(self) -> None:
        """Once there is a second group."""
        if self._started.acquire(blocking=False):
            self._thread = Watcher(self._watch, "timeweave-alarms")
            self._thread.start()

    def meet(self, cause: Cause, text: str) -> None:
        """Rule 1."""
        if self._started.locked():
            now_s, lost_s = time.monotonic(), self._date(cause)
            due_s = now_s if WORDS in text else max(lost_s + GRACE_S, now_s + LEAST_GRACE_S)
            with self._lock:
                self._withdraw()
                for runner in None, *self._counts:
                    marks = self._marks.get(runner, ())
                    if all(each.cause != cause for each in marks):
                        self._marks[runner] = *marks, _Mark(cause, lost_s, due_s)

    def see(self, cause: Cause, text: str) -> None:
        """This thread is about to get the error. Inside a backward pass, a future may keep it."""
        self.meet(cause, text)
        if self._marks and torch._C._current_graph_task_id() < 0:
            known = self._known.get(thread := threading.current_thread(), _Knowledge()).lost
            if not _lost(cause) <= known:
                lost = known | _lost(cause)
                self._known[thread] = _Knowledge(lost, time.monotonic(), self._counts)

    def loss_in(self, runner: Owner) -> Cause | None:
        """The latest that this rank has met since its last call in that group."""
        marks = self._withdraw().get(runner) if self._marks else None
        return marks[-1].cause if marks else None

    def _date(self, cause: Cause) -> float:
        """A loss that was only passed on may be as old as the grace."""
        dates_s, now_s = [], time.monotonic()
        for runner in self._kin.copy():
            group = runner.group
            lost = set(group._pairs.cause.ranks) & set(group.members)
            if set(cause.ranks) & set(runner.in_global_ranks(lost)):
                latest_s = now_s - group._request.silence_s * (cause.kind == "silent")
                dates_s.append(min(group._channel.fault_s, latest_s))
        return min(dates_s, default=now_s - GRACE_S)

    def _withdraw(self) -> _Marks:
        """Returns the marks that are left. A call that a broken group refuses does not count."""
        with self._lock:
            before, self._counts = self._counts, {it: _count(it) for it in self._kin.copy()}
            for runner, count in self._counts.items():
                if count != before.get(runner, 0) and not runner.group._channel.failure_of_messages:
                    self._marks.pop(runner, None)
                    self._marks.pop(None, None)
            for destroyed in self._marks.keys() - {None, *self._counts}:
                self._marks.pop(destroyed, None)
            return self._marks.copy()

    def _watch(self) -> None:
        since_s: dict[int, float] = {}
        while self._kin:
            self._thread.pause(POLL_S)
            since_s = self._heed_all(since_s)
            if self._marks:
                with contextlib.suppress(TimeweaveError, OSError):  # the groups hear of that too
                    self._give()

    def _give(self) -> None:
        launches = {launch_name(it.group._request.group): it for it in self._kin.copy()}
        scopes = dict[tuple[str, _Mark], list[str]]()
        marks = ((runner, mark) for runner, its in self._withdraw().items() for mark in its)
        for runner, mark in marks:
            if time.monotonic() < mark.due_s:
                continue
            if not runner:
                for launch in launches:
                    scopes.setdefault((launch, mark), []).append(f"{launch}/")
            elif not (group := runner.group)._channel.failure_of_messages:
                launches.setdefault(launch := launch_name(group._request.group), runner)
                its = group._request.group, group._pairs._family
                scopes.setdefault((launch, mark), []).extend(its)
        for (launch, (cause, lost_s, _)), names in scopes.items():
            own, told = (
                launches[launch].group._identity,
                launches[launch].in_ids(cause).to_pass_on(),
            )
            with contextlib.closing(AgentSocket(own.state, own.host, GREETING_S)) as agent:
                for start in range(0, len(names), SCOPES_AT_ONCE):
                    some, age_s = names[start : start + SCOPES_AT_ONCE], time.monotonic() - lost_s
                    agent.send(ipc.GiveAlarm(tuple(some), own.ranks[0], told, age_s))

    def _heed_all(self, since_s: dict[int, float]) -> dict[int, float]:
        """Takes and returns when each open call was first seen."""
        calls = open_calls()
        since_s = {number: since_s.get(number) or time.monotonic() for number in calls}
        for number, work in calls.items():
            if work.runner.alarms is self and time.monotonic() > since_s[number] + PATIENCE_S:
                self._heed(work, since_s[number])
        return since_s

    def _heed(self, work: Work, since_s: float) -> None:
        """Rule 3. The patience outlasts an alarm that was withdrawn as the call began."""
        pending = work.parts[-1].pending if work.parts else None
        message = pending if isinstance(pending, Transfer) else None
        for channel in _channels(work, message):
            for told, (heard_s, lost_s) in channel.alarms.copy().items():
                cause = Cause(told.kind, work.runner.in_global_ranks(told.ranks), told.hosts)
                is_urgent = since_s < lost_s + URGENT_S and not (message and message.peer is None)
                is_due = heard_s > since_s + (PATIENCE_S if is_urgent else GRACE_S)
                if is_due and not self._is_meant(work, message, cause, lost_s):
                    self.meet(cause, WORDS)
                    hosts = ", ".join(cause.hosts[:8])
                    work.runner.group._abort(f"{WORDS}a rank on {hosts}", told)
                    return

    def _is_meant(self, work: Work, message: Transfer | None, cause: Cause, lost_s: float) -> bool:
        """Whether the program is going on in this group, knowing of the loss."""
        runner, number = work.runner, sum(work.entry.sequence) if work.entry else inf
        for known in filter(None, map(self._known.get, (work.thread, threading.main_thread()))):
            earlier, knows = known.counts.get(runner, 0), _lost(cause) <= known.lost
            if knows and (number > earlier or (message and not message.is_awaited)):
                return True
            if number > earlier and lost_s < known.seen_s + TOGETHER_S:
                unended = sum(each.runner is runner for each in open_calls().values())
                if earlier + unended >= _count(runner):  # else the group has gone on in between
                    return True
        return False


def _channels(work: Work, message: Transfer | None) -> list[Channel]:
    """In which it waits. A message that the program has only posted waits in none."""
    group = work.runner.group
    if not message or not (message.is_awaited or work.is_polled):
        return [] if work.doom else [group._channel]
    return [
        route.group._channel
        for (peer, incoming), route in group._pairs._routes.copy().items()
        if incoming == message.incoming and message.peer in (peer, None)
    ]


def _lost(cause: Cause) -> frozenset[int | str]:
    return frozenset(cause.ranks or cause.hosts)


def _count(runner: Owner) -> int:
    return runner.log.collectives + runner.log.messages
