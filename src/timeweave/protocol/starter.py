"""Starts a member's steps without waiting for the root, at the pace of the last of their kind.

A queued call starts even sooner: once this host holds the step before, and has sent its own part of
it. The links then work while that step commits. Such a step only sends. Frames for it wait with the
member until it is its turn, so it can be dropped and begun again if the version changes meanwhile.
"""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress

from timeweave.errors import TimeweaveError
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.datagrams import Deliveries, Pace, Table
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
        return Step(self._site, number, call, part, *self._listeners)

    def remember(self, step: Step, pace: Pace) -> None:
        self._last_paces[step.call.key] = pace, step.call.size, step.summary.finish_s or 1.0

    def start_unchecked(self, step: Step) -> None:
        if last := self._last_paces.get(step.call.key):
            pace, size, finish_s = last
            scale = (step.call.size + 1) / (size + 1) * finish_s / (step.summary.finish_s or 1.0)
            step.set_pace(Pace(pace.stretch * scale, pace.lead_s, pace.late_s, 0), checked=False)

    def run_ahead(self, held: Step, number: int, calls: list[RankCall], table: Table) -> None:
        """Start step `number`, if that is likely to pay. Its faults can wait for its turn."""
        if self.ahead or table.coming or _leans_on_buffers(held.part):
            return
        with suppress(TimeweaveError):
            call = HostCall(self._roster, calls)
            version = table.active.get(call.key)
            # Keeping a heavy step's frames for later would cost more than the wait that it saves.
            if not version or call.key not in self._last_paces or is_heavy(call):
                return
            if not _leans_on_buffers(self._site.slices[version]):
                self.ahead = self.begin(number, call, version)
                self.start_unchecked(self.ahead)

    def drop_ahead(self) -> None:
        if ahead := self.ahead:
            self.ahead = None
            ahead.close()


def _leans_on_buffers(part: Slice) -> bool:
    """Whether it needs credit at relays, which each step takes to be all its own."""
    return bool(part.relay_credit) or any(edge.gated for edge in (*part.sends, *part.receives))
