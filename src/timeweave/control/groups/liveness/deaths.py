"""Which agents and ranks are known to have died, and not just gone quiet. Kept for one term,
except that a reform which has to wait stores its own dead.

While a group resumes no agent watches the others, and silence may be a pause. But a dead process
closes its sockets. An agent keeps one connection for its heartbeats, and says so before it stops in
order. It also reports ranks whose process has ended. While it is away, each rank keeps its own
open, answered or not, until its launch has a next generation.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from math import inf

from cachetools import LRUCache, TTLCache

from timeweave.model.membership import Membership
from timeweave.remote.connection import SILENCE_S
from timeweave.remote.rendezvous import Join, Seated, launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

MAX_ENTRIES = 1 << 16
MEMORY_S = 30.0
PROMPT_S = HEARTBEAT_EVERY_S + SILENCE_S / 2  # a later closing may be a live agent's timeout
RESTART_S = 22.0  # for which ranks wait for an agent that has stopped in order
GRACE_S = 2.5  # in which a live agent, or a rank on its host, would have been heard again
ORPHANS_S = 0.3  # in which ranks that have outlived their agent say so
SURVIVORS_S = 5.0  # in which the slowest of them have, such as those that were about to reform


def _table() -> TTLCache:
    return TTLCache(MAX_ENTRIES, MEMORY_S, time.monotonic)


class Deaths:
    def __init__(self) -> None:
        self._heard: dict[int, tuple[float, object]] = {}  # when, on which open connection
        # When each crashed, its host, and those that it had just replaced.
        self._closed: TTLCache[int, tuple[float, str, frozenset[int]]] = _table()
        self._stopped: TTLCache[str, frozenset[int]] = _table()  # each host's, in order
        self._away: TTLCache[str, float] = _table()  # until when each host's restart may last
        self._exits: TTLCache[str, dict[int, tuple[int, str]]]  # by launch: generation and host
        self._exits = _table()
        self._ended_s: LRUCache[int, float] = LRUCache(MAX_ENTRIES)  # of agents, in order or not
        self._lines: dict[tuple[str, int], tuple[float, asyncio.Future]] = {}  # by launch, origin
        self._hung_up: TTLCache[str, dict[tuple[int, ...], tuple[float, int, str]]]  # by launch
        self._hung_up = _table()  # and ranks: when, in which generation and on which host
        self._hung_up_s = -inf  # the latest of those, since most looks can then be spared
        self._latest: dict[str, tuple[int, float]] = {}  # each host's, and since when
        self._orderly: LRUCache[int, None] = LRUCache(MAX_ENTRIES)  # agents that stopped so
        self._outlived: TTLCache[int, None] = _table()  # agents, by some of their ranks
        self._survived: LRUCache[int, None] = LRUCache(MAX_ENTRIES)  # the same, for good
        self._just_ended: TTLCache[str, int] = TTLCache(MAX_ENTRIES, SURVIVORS_S, time.monotonic)

    def hear_agent(self, host: str, incarnation: int, connection: object, stopping: bool) -> bool:
        """Returns whether `connection` is new, and so has yet to be watched."""
        now_s, known = time.monotonic(), self._latest.get(host)
        _, before = self._heard.get(incarnation, (0, None))
        self._heard[incarnation] = now_s, connection
        if connection is before and known and known[0] == incarnation and not stopping:
            return False
        stopped = self._stopped.get(host, frozenset())
        if stopping:
            self._stopped[host] = stopped | {incarnation}
            self._orderly[incarnation] = None
        if incarnation not in stopped and (stopping or host in self._away):
            back_s = min(self._away.get(host, inf), now_s + GRACE_S)  # the next one has spoken
            self._away[host] = now_s + RESTART_S if stopping else back_s
        self._latest[host] = known if known and known[0] == incarnation else (incarnation, now_s)
        self._closed.pop(incarnation, None)
        self._ended_s.pop(incarnation, None)
        return connection is not before

    def note_closed(self, host: str, incarnation: int, connection: object) -> None:
        now_s, (heard_s, latest) = time.monotonic(), self._heard.get(incarnation, (-inf, None))
        in_order = incarnation in self._stopped.get(host, ())
        if connection is not latest:
            return
        del self._heard[incarnation]
        if now_s < heard_s + PROMPT_S:
            self._ended_s[incarnation], self._just_ended[host] = now_s, incarnation
            if not in_order:
                self._closed[incarnation] = now_s, host, self._stopped.get(host, frozenset())

    def has_ended(self, incarnation: int, for_s: float = GRACE_S) -> bool:
        return time.monotonic() > self._ended_s.get(incarnation, inf) + for_s

    def note_orphan(self, join: Join) -> None:
        """One that is stranded has found no agent, which shows a crash from before this term."""
        now_s, incarnation = time.monotonic(), join.incarnation
        self._outlived[incarnation] = self._survived[incarnation] = None
        self._note_survivor(join)
        if join.stranded and join.host not in self._latest:
            self._latest[join.host], self._ended_s[incarnation] = (incarnation, now_s), now_s
            self._closed[incarnation] = now_s, join.host, frozenset()

    def is_host_dead(self, host: str, incarnation: int, is_missed: bool = False) -> bool:
        """Its agent has crashed, and has had no successor in the time that one takes to speak.

        If a failed call shows that it `is_missed`, only ranks that live on are worth that time.
        """
        is_last = self.is_latest(host, incarnation)
        for_s = ORPHANS_S if is_missed and incarnation not in self._outlived else GRACE_S
        return is_last and incarnation not in self._orderly and self.has_ended(incarnation, for_s)

    def took_its_ranks(self, incarnation: int) -> bool:
        """It has crashed, and no rank says that it has outlived it.

        A new boot id is no proof: another machine may have taken its host's name.
        """
        is_missed = incarnation in self._survived or incarnation in self._orderly
        return not is_missed and self.has_ended(incarnation, SURVIVORS_S)

    def recall(self, crashed: Iterable[int]) -> None:
        """An earlier leader saw these agents take their ranks along. Any sign of life overrules."""
        for incarnation in crashed:
            if incarnation not in self._heard and incarnation not in self._ended_s:
                self._ended_s[incarnation] = -inf

    def _note_survivor(self, sign: Join) -> None:
        if (ended := self._just_ended.get(sign.host)) and self.has_ended(ended, ORPHANS_S):
            self._survived[ended] = None

    def has_agent(self, host: str, incarnation: int) -> bool:
        """That one, or a later one whose ranks have had time to find it.

        So no restart explains their silence, though the agent may be frozen or cut off.
        """
        latest, since_s = self._latest.get(host, (incarnation, inf))
        if time.monotonic() > since_s + SURVIVORS_S:
            incarnation = latest
        return incarnation in self._heard and incarnation not in self._orderly

    def is_latest(self, host: str, incarnation: int) -> bool:
        return self._latest.get(host, (None,))[0] == incarnation

    def has_stopped_in_order(self, incarnation: int) -> bool:
        return incarnation in self._orderly

    def hear_rank(self, join: Join, line: asyncio.Future | None) -> None:
        """A rank with no agent asks for time again and again, on connections to its launch."""
        if not join.launch_size:
            return
        self.hear_of([join])
        if not join.ready and join.generation >= 0:
            self._note_survivor(join)
        key = join.group, join.origins[0]
        _, before = self._lines.pop(key, (0.0, None))
        if not (line and join.resuming and not join.ready):
            return

        def closed(_: object) -> None:
            now_s, (heard_s, latest) = time.monotonic(), self._lines.get(key, (0.0, None))
            if latest is not line:
                return
            del self._lines[key]
            if now_s < heard_s + SILENCE_S:
                hung_up = self._hung_up[join.group] = self._hung_up.get(join.group, {})
                hung_up[join.ranks], self._hung_up_s = (now_s, join.generation, join.host), now_s

        self._lines[key] = time.monotonic(), line
        if line is not before:
            line.add_done_callback(closed)

    def hear_of(self, places: Iterable[Seated | Join]) -> None:
        """They are alive, so the end of their connections had another cause."""
        for each in places if time.monotonic() < self._hung_up_s + MEMORY_S else ():
            hung_up = self._hung_up.get(each.group, {})
            if each.ranks in hung_up and hung_up[each.ranks][1] <= each.generation:
                del hung_up[each.ranks]

    def agents(self, silent_s: Callable[[str], float]) -> tuple[int, ...]:
        """Their incarnations, with those that they had just replaced. `silent_s` is of a host."""
        due_s = time.monotonic() - GRACE_S
        return tuple(
            each
            for incarnation, (closed_s, host, replaced) in list(self._closed.items())
            if closed_s < due_s and silent_s(host) > GRACE_S
            for each in (incarnation, *replaced)
        )

    def replaced_agents(self, hosts: Collection[str]) -> tuple[int, ...]:
        """Those that died on these hosts, and whose ranks have had time to find the next one."""
        due_s = time.monotonic() - GRACE_S
        return tuple(
            incarnation
            for incarnation, (closed_s, host, _) in list(self._closed.items())
            if host in hosts and (latest := self._latest.get(host))
            if latest[0] != incarnation and max(closed_s, latest[1]) < due_s
        )

    def is_newly_replaced(self, host: str, incarnation: int) -> bool:
        """Then its ranks may have yet to find the next agent."""
        latest, since_s = self._latest.get(host, (incarnation, 0.0))
        return latest != incarnation and time.monotonic() < since_s + GRACE_S

    def is_restarting(self, host: str) -> bool:
        """Then nobody can say whether its ranks are alive."""
        return time.monotonic() < self._away.get(host, -inf)

    def note_exit(self, host: str, seat: Seated) -> None:
        exits = self._exits[seat.group] = self._exits.get(seat.group, {})
        for rank in seat.ranks:
            exits[rank] = max(exits.get(rank, (-1, "")), (seat.generation, host))

    def exits(
        self, group: str, entered: Mapping[int, int], latest: Membership | None = None
    ) -> dict[int, str]:
        """The host of each rank whose process has ended, and has not been replaced.

        The launch's record gives the last two. A process may end long after its replacement came.
        """
        exits = self._exits.get(launch_name(group), {}).items()
        due_s, hung_up = time.monotonic() - GRACE_S, self._hung_up.get(launch_name(group), {})
        generation, members = (latest.generation, latest.members) if latest else (0, ())
        admitted = {rank for member in members for rank in member.ranks} if hung_up else ()
        return {
            rank: host
            for ranks, (at_s, last, host) in hung_up.items()
            for rank in ranks
            if at_s < due_s and (last >= generation or rank not in admitted)
        } | {rank: host for rank, (last, host) in exits if last >= entered.get(rank, 0)}
