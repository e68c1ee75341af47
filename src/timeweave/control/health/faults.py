"""Rule 5: what is remembered of each host's failures, for all jobs."""

from __future__ import annotations

import logging
from collections.abc import MutableMapping
from math import inf

from msgspec.structs import replace

from timeweave.control.health import tuning
from timeweave.control.state.records import HostFaults

log = logging.getLogger(__name__)

_NONE = HostFaults()


class Faults:
    def __init__(self, table: MutableMapping[str, HostFaults]) -> None:
        self._table = table
        self._heard_s: dict[str, tuple[float, float]] = {}  # since when with no gap, and last

    def count(self, host: str) -> int:
        return self._table.get(host, _NONE).count

    def was_sick(self, host: str) -> bool:
        return self._table.get(host, _NONE).was_sick

    def hear(self, host: str, now_s: float) -> None:
        steady_s, heard_s = self._heard_s.get(host, (-inf, now_s))
        self._heard_s[host] = now_s if now_s > heard_s + tuning.UNSTEADY_S else steady_s, now_s

    def is_resting(self, host: str, now_s: float) -> bool:
        """An earlier leader's clock may have been ahead, which must not prolong a rest."""
        known = self._table.get(host, _NONE)
        return abs(now_s - known.last_s) < known.rest_s

    def is_kept_out(self, host: str, launch: str, now_s: float) -> bool:
        """Of the launch that keeps losing it, until its heartbeats have come with no gap."""
        known = self._table.get(host, _NONE)
        if known.launch != launch or not known.rest_s:
            return False
        steady_s, heard_s = self._heard_s.get(host, (-inf, now_s))
        steady_s = now_s if now_s > heard_s + tuning.UNSTEADY_S else max(steady_s, known.last_s)
        return abs(now_s - steady_s) < min(known.rest_s, tuning.STEADY_S)

    def note_loss(
        self, host: str, incarnation: int, launch: str, cost_s: float, now_s: float
    ) -> None:
        """A launch has lost so much to the host's failure. A first crash brings no rest."""
        known = self._table.get(host, _NONE)
        if known.incarnation == incarnation and now_s < known.last_s + tuning.CRASH_S:
            return  # its restart, or another launch, has shown this failure already
        streak = known.streak * (known.launch in ("", launch))
        known = replace(known, incarnation=incarnation, launch=launch, streak=streak)
        first_s = tuning.FIRST_REST * cost_s * (cost_s > tuning.CRASH_S)
        self._note(host, known, cost_s if self._streak(known, now_s) > 1 else first_s, now_s)

    def note_crash(self, host: str, incarnation: int, now_s: float) -> None:
        """Its agent has been started again, and the last one had not stopped in order."""
        if (known := self._table.get(host, _NONE)).incarnation != incarnation:
            self.note_loss(host, incarnation, known.launch, tuning.CRASH_S, now_s)

    def note_sickness(self, host: str, launch: str, now_s: float) -> None:
        known = replace(self._table.get(host, _NONE), launch=launch, was_sick=True)
        self._note(host, known, tuning.SICK_REST_S, now_s)

    def pardon(self, host: str) -> None:
        """The sickness for which it was last moved from was not its own."""
        if (known := self._table.get(host, _NONE)).count > 1:
            self._table[host] = replace(known, count=known.count - 1, rest_s=0.0)
        else:
            self._table.pop(host, None)

    def forget_old(self, now_s: float) -> None:
        for host in [host for host, it in self._table.items() if now_s > it.last_s + tuning.KEPT_S]:
            del self._table[host]

    @staticmethod
    def _streak(known: HostFaults, now_s: float) -> int:
        return 1 + known.streak * (now_s < known.last_s + known.rest_s + tuning.STREAK_S)

    def _note(self, host: str, known: HostFaults, unit_s: float, now_s: float) -> None:
        streak = self._streak(known, now_s)
        rest_s = unit_s * 2 ** min(streak, tuning.DOUBLINGS)
        count = known.count + 1
        self._table[host] = replace(known, count=count, streak=streak, last_s=now_s, rest_s=rest_s)
        if rest_s:
            log.info("host rests", extra={"host": host, "faults": streak, "for_s": rest_s})
