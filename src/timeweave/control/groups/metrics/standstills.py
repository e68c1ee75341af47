"""Launches that make no steps because they lack ranks. Their agents see no call wait."""

from __future__ import annotations

from collections.abc import Callable

from cachetools import LRUCache
from msgspec.structs import replace

from timeweave.control.groups.metrics.waits import STUCK_S
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import POLL_S, Join
from timeweave.remote.telemetry import Wait, name_members
from timeweave.remote.usage import Loss

MAX_LAUNCHES = 8192
TOLD_EVERY_S = 2.5 * POLL_S  # at least, for as long as one lasts


class Standstills:
    def __init__(self) -> None:
        self._waits: LRUCache[str, tuple[Wait, float]] = LRUCache(MAX_LAUNCHES)  # and when told
        self.on_loss: Callable[[Loss], None] = lambda loss: None

    def note_peek(self, peek: Join, now_s: float) -> None:
        """A launch's first rank says whom it waits for, if anybody."""
        if peek.lacks:
            wait = Wait(peek.job, "", -1, "", peek.lacked_s, "lost ranks", list(peek.lacks))
            self._waits[peek.group] = wait, now_s
            self.on_loss(Loss(peek.job, "failure", now_s - peek.lacked_s, now_s))
        else:
            self._waits.pop(peek.group, None)

    def note_reform(self, old: Membership, reason: str, waited_s: float, now_s: float) -> None:
        """Its members have come, and cannot go on. Each of their tries waits anew."""
        before, told_s = self._waits.get(old.group, (None, 0.0))
        if before and now_s < told_s + TOLD_EVERY_S:
            waited_s = max(waited_s, before.waited_s + now_s - told_s)
        members = (before and before.members) or name_members(old)
        self._waits[old.group] = (
            Wait(old.job, members, -1, "", waited_s, "a reform", why=reason),
            now_s,
        )

    def note_formed(self, group: str) -> None:
        self._waits.pop(group, None)

    def waits(self, now_s: float) -> list[Wait]:
        told = ((wait, now_s - told_s) for wait, told_s in self._waits.values())
        waits = (replace(it, waited_s=it.waited_s + s) for it, s in told if s < TOLD_EVERY_S)
        return [wait for wait in waits if wait.waited_s > STUCK_S]
