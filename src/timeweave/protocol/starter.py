"""Starts a member's steps without waiting for the root, at the pace of the last of their kind.

A brief call that is queued starts even sooner, once this host holds the step before, so the links
work while that step commits. Such a step only sends. Frames for it wait with the member until it is
its turn, so it can be dropped and begun again if the version changes meanwhile.
"""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress

from timeweave.errors import TimeweaveError
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.datagrams import Deliveries, Pace, Table
from timeweave.protocol.pacing import LEAD_BYTES, MIN_LEAD_S
from timeweave.protocol.passes import in_passes, passes_needed
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Slice
from timeweave.protocol.step import Step, is_heavy


class Starter:
    def __init__(
        self,
        site: Site,
        roster: Roster,
        on_progress: Callable[[], None],
        on_late: Callable[[list[list[int]], Deliveries], None],
    ) -> None:
        self._site, self._roster, self._listeners = site, roster, (on_progress, on_late)
        # By key, with that call's size and its version's planned time.
        self._last_paces: dict[str, tuple[Pace, int, float]] = {}
        self.ahead: Step | None = None

    def begin(self, number: int, call: HostCall, version: str) -> Step:
        """Raises TimeweaveError if the version cannot run this call."""
        if (ahead := self.ahead) and ahead.summary.version == version:
            self.ahead = None
            return ahead
        self.drop_ahead()
        part, roster = self._site.slices[version], self._roster
        ranks = [len(member.ranks) for member in roster.membership.members]
        planned = part.summary.collective, part.summary.hosts, part.summary.ranks
        if planned != (call.collective, roster.hosts, ranks):
            raise TimeweaveError(f"version {version} is for another collective or other hosts")
        part = in_passes(part, call.size, roster.me)
        return Step(self._site, number, call, part, *self._listeners)

    def remember(self, step: Step, pace: Pace) -> None:
        self._last_paces[step.call.key] = pace, step.call.size, step.summary.finish_s or 1.0

    def start_unchecked(self, step: Step) -> None:
        if pace := self._likely_pace(step.call, step.part):
            step.set_pace(pace, checked=False)

    def run_ahead(self, held: Step, number: int, calls: list[RankCall], table: Table) -> None:
        """Start step `number` if both are brief. Its faults can wait for its turn."""
        if self.ahead or table.coming or not self._is_brief(held.call, held.part):
            return
        with suppress(TimeweaveError):
            call = HostCall(self._roster, calls)
            version = table.active.get(call.key)
            if version and self._is_brief(call, self._site.slices[version]):
                self.ahead = self.begin(number, call, version)
                self.start_unchecked(self.ahead)

    def drop_ahead(self) -> None:
        if ahead := self.ahead:
            self.ahead = None
            ahead.close()

    def _likely_pace(self, call: HostCall, part: Slice) -> Pace | None:
        if call.key not in self._last_paces:
            return None
        pace, size, finish_s = self._last_paces[call.key]
        scale = (call.size + 1) / (size + 1) * finish_s / (part.summary.finish_s or 1.0)
        return Pace(pace.stretch * scale, pace.lead_s, pace.late_s, 0)

    def _is_brief(self, call: HostCall, part: Slice) -> bool:
        """Whether a step fits in the links' queues, and so needs no timetable to keep to.

        Longer ones need the commit to line their hosts up again. Those that use relays' credit
        cannot overlap either, as each takes it to be all its own.
        """
        pace = self._likely_pace(call, part)
        if (
            not pace
            or is_heavy(call)
            or part.relay_credit
            or passes_needed(part.summary, call.size) > 1
        ):
            return False
        fits = (
            pace.stretch * part.summary.busiest_s <= MIN_LEAD_S
            or pace.stretch * float(part.link_bytes.max()) <= LEAD_BYTES
        )
        return fits and not any(edge.gated for edge in (*part.sends, *part.receives))
