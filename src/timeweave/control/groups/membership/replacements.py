"""Which waiting processes a running launch is told of, so that it reforms to admit them. No I/O."""

from __future__ import annotations

from collections.abc import Callable, Iterable

from timeweave.control.groups.membership.generations import Record, ranks_of
from timeweave.control.groups.membership.spares import ANY_HOST, Seating
from timeweave.remote.rendezvous import Join

# A reform stops the job, so one whose host is still cut off is not offered again at once.
FIRST_REST_S, LONGEST_REST_S = 5.0, 60.0
# A host that answers, but gets no data through, costs a failed step or two each time it is let in.
RELAPSE_S, RELAPSE_GENERATIONS = 240.0, 3


class Replacements:
    def __init__(self) -> None:
        self.offered: list[Join] = []
        self._is_whole = False  # so a spare is offered for a move, whose rules are its own
        self._barred: set[int] = set()  # the ranks that rest after a relapse
        self._rests: dict[str, tuple[float, float]] = {}  # by process: its end, and its length
        self._relapses: dict[int, float] = {}  # until when

    def offer(
        self, record: Record, joins: Iterable[Join], now_s: float, seating: Seating = ANY_HOST
    ) -> None:
        """Those of these that ask for places which are free, or can take any that is to move."""
        fit = [
            join
            for join in joins
            if record.may_admit(join)
            if join.process not in self._rests or now_s > self._rests[join.process][0]
        ]
        self._barred = {rank for rank, end_s in self._relapses.items() if now_s < end_s}
        taken = ranks_of(record.membership.members) if fit else set()
        self._is_whole = len(taken) >= record.launch_size
        self.offered = [join for join in fit if not join.spares and taken.isdisjoint(join.ranks)]
        self.offered += record.spares(fit, seating).seat(record.membership.members)

    def ranks_for(
        self, member: Join, is_resting: Callable[[str], bool] = lambda host: False
    ) -> tuple[int, ...]:
        """A job that makes no steps has nothing to lose by a relapse."""
        fit = self.offered
        if member.has_stepped:
            fit = [j for j in fit if j.ranks[0] not in self._barred]
            fit = [j for j in fit if self._is_whole or not is_resting(j.host)]
        return tuple(sorted(ranks_of(j for j in fit if j.protocol == member.protocol)))

    def note_reform(
        self, formed: Record, joins: Iterable[Join], now_s: float, seating: Seating = ANY_HOST
    ) -> None:
        has_room = formed.vacant or any(
            seating.must_leave(it.host) for it in formed.membership.members
        )
        slow: set[int] = set()
        for join in joins:
            _, rest_s = self._rests.pop(join.process, (0.0, 0.0))
            was_unneeded = join.spares and not has_room
            if join.ticket not in formed.tickets and formed.may_admit(join) and not was_unneeded:
                # A job that only waits loses nothing by trying often.
                longest_s = FIRST_REST_S if formed.is_waiting else LONGEST_REST_S
                rest_s = min(max(2 * rest_s, FIRST_REST_S), longest_s)
                self._rests[join.process] = now_s + rest_s, rest_s
            slow.update(join.cause.ranks if join.cause and join.cause.kind == "slow" else ())
        recently = max(formed.membership.generation - RELAPSE_GENERATIONS, 1)
        for rank in slow - ranks_of(formed.membership.members):
            if formed.entered.get(rank, 0) >= recently:
                self._relapses[rank] = now_s + RELAPSE_S
