"""Passes a survey's orders to agents, and their findings back. It is in the leader's memory only.

It needs no topology, since a survey may be what writes the first one.
"""

from __future__ import annotations

import time
from collections.abc import Collection

from timeweave.control.waking import Signal
from timeweave.model.documents import require
from timeweave.model.limits import MAX_HOSTS
from timeweave.remote.connection import Refused
from timeweave.remote.survey import IDLE_S, POLL_S, Finding, Poll, Round, Task

MAX_ROUND_S = 600.0


class Surveys:
    def __init__(self) -> None:
        self._round = Round("", 0, 0.0)
        self._findings: dict[str, Finding] = {}
        self._ends_s = 0.0
        self._ordered, self._heard = Signal(), Signal()

    @property
    def running(self) -> bool:
        return time.monotonic() < self._ends_s

    async def order(self, round_: Round, live: Collection[str]) -> dict[str, Finding]:
        """`live` are the agents that `everyone` waits for; with none, it waits its whole time."""
        require(0 <= round_.wait_s <= MAX_ROUND_S, f"a round lasts {MAX_ROUND_S:.0f} s at most")
        if self.running and round_.survey != self._round.survey:
            raise Refused("another survey is under way", 409)
        if (round_.survey, round_.serial) != (self._round.survey, self._round.serial):
            self._round, self._findings = round_, {}
        findings, awaited = self._findings, set(live if round_.everyone else round_.orders)
        self._ends_s = 0.0 if round_.last else time.monotonic() + round_.wait_s + IDLE_S
        self._ordered.notify()
        await self._heard.until(lambda: bool(awaited) and awaited <= findings.keys(), round_.wait_s)
        if findings is self._findings and self.running:
            self._ends_s = time.monotonic() + IDLE_S
        return dict(findings)

    async def poll(self, poll: Poll) -> Task:
        is_current = poll.done == (self._round.survey, self._round.serial)
        if poll.finding and is_current and len(self._findings) < MAX_HOSTS:
            self._findings[poll.host] = poll.finding
            self._heard.notify()
        was_running = self.running
        await self._ordered.until(
            lambda: self._task(poll).order is not None or was_running > self.running, POLL_S
        )
        return self._task(poll)

    def _task(self, poll: Poll) -> Task:
        round_ = self._round
        if not self.running:
            return Task("ended" if poll.done and poll.done[0] == round_.survey else "unknown")
        if poll.done == (name := (round_.survey, round_.serial)):
            return Task("running")
        return Task("running", name, round_.orders.get(poll.host, round_.everyone))
