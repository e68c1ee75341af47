"""Which of this host's processes holds each rank of a launch, in whatever group.

A rank that has not yet made a subgroup is late or lost. Its connections to other groups tell which.
A process that replaces it can make no subgroup of an earlier generation, so for those the rank is
still the process before, which is kept under a name of its own.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from math import inf

from cachetools import LRUCache, TTLCache

from timeweave.model.membership import Membership
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.tempo import Tempo, Tempos
from timeweave.protocol.liveness.timers import Clock, Timer
from timeweave.protocol.world import Client

REMEMBERED_RANKS = 4096  # that no process holds
REMEMBERED_REPLACEMENTS = 16  # of one rank

Rank = tuple[str, int]  # a launch, and the rank's id in it


def launch_of(membership: Membership) -> str:
    """The same for a group and all of its subgroups."""
    return f"{membership.job}/{membership.group.partition('/')[0]}"


def parent_generation(membership: Membership) -> int | None:
    """Of the launch, as its program counts, when it made this subgroup or the one above it."""
    number = membership.group.partition("/")[2].partition(".")[0]
    return int(number) if number.isdecimal() and len(number) < 18 else None


def _before(rank: Rank, generation: int) -> Rank:
    return f"{rank[0]}/before {generation}", rank[1]


class Processes:
    on_revived: Callable[[], None]  # a rank that was in doubt has proved that it is alive

    def __init__(self, clock: Clock) -> None:
        self._now, self._poll = clock.now, Timer(clock, self._ask_all)
        self._holders: dict[Rank, dict[Client, None]] = {}  # the latest is last
        self._held: dict[Client, list[Rank]] = {}
        self._alive_s: dict[Rank, float] = {}  # each held rank's latest proof of life
        # The same for the others. A process is briefly in no group while it reforms.
        self._left_s: dict[Rank, float] = {}
        self._doubts: dict[Rank, float] = {}
        self._entered: LRUCache[Rank, list[int]] = LRUCache(REMEMBERED_RANKS)  # ascending
        self._exited: TTLCache[Rank, int]  # the generation in which each one's process ended
        self._exited = TTLCache(REMEMBERED_RANKS, timing.LEFT_S, clock.now)
        self._asked_s = -inf
        self._tempos = Tempos()

    def hasten(self, tempo: Tempo) -> None:
        """Ask at least so often, until a `relax` with the same."""
        if self._tempos.add(tempo):
            self._poll.set(0)

    def relax(self, tempo: Tempo) -> None:
        self._tempos.remove(tempo)

    def replace(self, launch: str, ids: Iterable[int], generation: int) -> None:
        """A new process is about to hold these ranks, from this generation of its launch on."""
        for rank in {(launch, i) for i in ids}:
            earlier = [each for each in self._entered.get(rank, ()) if each < generation]
            self._entered[rank] = [*earlier[1 - REMEMBERED_REPLACEMENTS :], generation]
            if (old := _before(rank, generation)) in self._holders:
                continue
            for client in self._holders.get(rank, ()):
                self._held[client] = [old if each == rank else each for each in self._held[client]]
            for table in (self._holders, self._alive_s, self._left_s):
                if rank in table:
                    table[old] = table.pop(rank)  # type: ignore[assignment]

    def attach(self, client: Client, launch: str, ids: Iterable[int]) -> None:
        self.detach(client)
        self._held[client] = ranks = [(launch, i) for i in set(ids)]
        for rank in ranks:
            self._holders.setdefault(rank, {})[client] = None
            self._alive_s[rank] = self._now()
            self._left_s.pop(rank, None)
        if self._poll.due_s == inf or not self._doubts.keys().isdisjoint(ranks):
            self._poll.set(0)

    def detach(self, client: Client) -> None:
        for rank in self._held.pop(client, ()):
            del self._holders[rank][client]
            if not self._holders[rank]:
                del self._holders[rank]
                self._left_s[rank] = self._alive_s.pop(rank)
        while len(self._left_s) > REMEMBERED_RANKS:
            del self._left_s[next(iter(self._left_s))]

    def note_exit(self, launch: str, ids: Iterable[int], generation: int) -> None:
        self._exited.update({(launch, i): generation for i in ids})

    def exited(self, launch: str, ids: Iterable[int], generation: int | None) -> tuple[int, ...]:
        """Those of these ranks that will never make a subgroup of that generation."""
        return tuple(i for i in ids if self._exited.get((launch, i), -1) == generation)

    @property
    def doubts(self) -> dict[Rank, float]:
        """The ranks whose proof of life is overdue, each with its last."""
        if self._now() > self._asked_s + timing.PULSE_S + timing.URGENT_PULSE_S:
            self._ask_all()  # this agent has stalled, or has no client
        return self._doubts

    def gone(
        self, launch: str, ids: Iterable[int], generation: int | None = None
    ) -> tuple[tuple[int, ...], float]:
        """Those of these ranks that no process has held for a while, and the longest such time.

        That is infinite for a rank that none has ever held. `generation` is a subgroup's parent's.
        """
        now, gone_s = self._now(), {}
        for i in ids:
            rank = self._as_of((launch, i), generation)
            if rank not in self._holders:
                gone_s[i] = now - self._left_s.get(rank, -inf)
            elif rank != (launch, i) and rank in self.doubts:  # no heartbeat names it any more
                gone_s[i] = now - self.doubts[rank]
        lost = tuple(i for i, for_s in gone_s.items() if for_s > timing.WARN_S)
        return lost, max(gone_s.values(), default=0.0)

    def _as_of(self, rank: Rank, generation: int | None) -> Rank:
        entered = self._entered.get(rank, ()) if generation is not None else ()
        return next((_before(rank, each) for each in entered if each > (generation or 0)), rank)

    def _ask_all(self) -> None:
        now = self._now()
        has_stalled, self._asked_s = now > self._asked_s + timing.DOUBT_S, now
        alive_s, before, tempo = self._alive_s, self._doubts, self._tempos.briskest
        for rank, holders in self._holders.items():
            alive_s[rank] = max(alive_s[rank], now - next(reversed(holders)).silent_s())
        frozen = {rank: at_s for rank, at_s in alive_s.items() if at_s < now - tempo.doubt_s}
        self._doubts = frozen | {
            rank: at_s
            for rank, at_s in self._left_s.items()
            if timing.DOUBT_S < now - at_s < timing.LEFT_S
        }
        if alive_s:
            urgent_s = timing.WAKING_PULSE_S if has_stalled else timing.URGENT_PULSE_S
            self._poll.set(min(urgent_s if frozen else inf, tempo.pulse_s))
        if any(rank in alive_s and rank not in frozen for rank in before):
            self.on_revived()
