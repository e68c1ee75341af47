"""Gathers client processes, and stores each generation of a group by compare-and-swap.

Arrivals live in memory and clients repeat them, so a new leader learns them again within a poll.
Only the decision is stored, and nobody hears of it before it is. A leader leaves a rank out only
for time in which it could have heard that rank, and only while its term lasts.
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import (
    AsyncIterator,
    Callable,
    Collection,
    Coroutine,
    Iterable,
    Mapping,
    Sequence,
)
from dataclasses import dataclass, field
from itertools import chain
from math import inf
from typing import NamedTuple, cast

import msgspec
from cachetools import LRUCache, TTLCache

from timeweave.control.groups import restores
from timeweave.control.groups.archive import FORGOTTEN, Archive
from timeweave.control.groups.attendance import SIGN_LIFE_S, Attendance, is_rootless
from timeweave.control.groups.blame import judge
from timeweave.control.groups.deaths import Deaths
from timeweave.control.groups.endings import settle_subgroups
from timeweave.control.groups.generations import Record, Wait, decide, first_record, ranks_of
from timeweave.control.groups.muster import Asking, Contacts, Muster
from timeweave.control.groups.presence import Sightings
from timeweave.control.groups.replacements import Replacements
from timeweave.control.groups.requests import read_join
from timeweave.control.groups.verdicts import with_routes_settled
from timeweave.control.groups.vigil import Vigil, merged
from timeweave.control.storage.store import ABSENT, Store
from timeweave.control.waking import Signal
from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.model.membership import Departure
from timeweave.protocol.liveness.processes import parent_generation
from timeweave.remote.quota import Quota
from timeweave.remote.rendezvous import (
    MAX_FAILURE_LENGTH,
    POLL_S,
    QUOTING,
    RESUME_POLL_S,
    Abandoned,
    Answer,
    Awaited,
    Holding,
    Join,
    LaunchInfo,
    Presence,
    PresenceAnswer,
    family_of,
    launch_name,
    lineage,
    name_ranks,
)

MAX_MEETINGS = 8192
TICK_S = 0.02
RANK_S = 1e-5  # for each that has come, between two looks at all of them
MEETING_S = 0.002  # for each one that is open, between two ticks of one to which nobody has come
POLLS_PER_S = 500  # of resumptions, in all, beyond which they are answered less briskly
ARRIVAL_LIFE_S = 4 * POLL_S  # a process that has stopped asking is forgotten after this
RIVAL_LIFE_S = 1.5 * POLL_S  # a process that has not asked again for this long has been replaced
BRISK_S = 10.0  # a resumption that takes longer is waiting for ranks that are late
ROOTS_TURN_S = 1.5  # in which a root that is well tells its hosts of a generation's end
READ_EVERY_S = 0.25  # during a reform
STALL_S = 1.0  # a tick that takes this long was deaf
CONFIRM_AFTER_S = 0.25  # so that one look at a restored launch serves many heartbeats

_UNREAD = Wait("the controllers' store did not answer")
_NO_RECORD = "the controllers have no record of this group: launch it again"
_ENDED = "its launch has ended"
_LEFT_OUT = "the group went on without it, and only timeweave.run takes a rank back"
_LAUNCHED_AGAIN = "the group went on without it: another launch has started under its name"

log = logging.getLogger(__name__)


@dataclass
class _Arrival:
    join: Join
    first_s: float
    last_s: float


class _Outlook(NamedTuple):
    """What ranks that wait to resume are told of the others. See `Answer`."""

    until_s: float = -inf
    silent_s: float | None = None
    dead_agents: tuple[int, ...] = ()
    contact_s: float | None = None
    cut_off: tuple[str, ...] = ()


_CLEAR = _Outlook()


@dataclass
class _Meeting:
    """One group, for as long as anyone is asking about it."""

    arrivals: dict[str, _Arrival] = field(default_factory=dict)  # by ticket, oldest first
    signs: dict[str, _Arrival] = field(default_factory=dict)  # those that are not ready
    gave_up: set[int] = field(default_factory=set)  # ranks that have withdrawn
    record: Record | None = None
    revision: int | None = None  # None until the record has been read
    read_s: float = -inf
    listening_s: float = -inf  # since when this leader has been able to hear its ranks
    ticked_s: float = inf
    slow: bool = False  # the last tick
    is_new: bool = False  # a subgroup that some of its ranks may have yet to make
    waiting: Wait = _UNREAD
    broken: str = ""  # why the present generation cannot resume
    departure: Departure = Departure.NONE  # if that is only since a rank has gone
    rivals: dict[str, str] = field(default_factory=dict)  # why each of these tickets is refused
    rootless: bool = False  # a reform has been under way for a while with no word from the root
    muster: Muster = field(default_factory=Muster)
    vigil: Vigil = field(default_factory=Vigil)
    replacements: Replacements = field(default_factory=Replacements)
    is_running: bool = False  # some of its members are known to be alive
    deciding: asyncio.Lock = field(default_factory=asyncio.Lock)
    changed: Signal = field(default_factory=Signal)
    stirred: Signal = field(default_factory=Signal)
    has_news: bool = False  # a request that its last tick did not see
    encoded: dict[int | None, bytes] = field(default_factory=dict)  # admissions, by settled step
    last_delay: tuple[Answer, bytes] = (Answer(), b"{}")
    outlook: _Outlook = _CLEAR
    unused: tuple[float, dict[int, Collection[int]]] = (-inf, {})  # until when, and each rank's

    def adopt(self, record: Record | None, revision: int) -> None:
        if record != self.record:
            self.record, self.encoded, self.broken = record, {}, record.broken if record else ""
            self.departure = record.departure if record else Departure.NONE
            self.rootless, self.replacements.offered = False, []
            self.waiting = Wait("its group has yet to hear of it")
            members = record.membership.members if record else ()
            self.muster = Muster({member.incarnation for member in members})
            self.vigil, self.outlook, self.unused = Vigil(), _CLEAR, (-inf, {})
            if record:  # one that was replaced must ask again, which a dead process cannot
                self._forget_rivals(record)
            self.changed.notify()
        self.revision, self.read_s = revision, time.monotonic()

    def _forget_rivals(self, record: Record) -> None:
        admitted = [each.join for each in self.arrivals.values() if self.admits(each.join)]
        taken = {rank for join in admitted for rank in join.ranks}
        for ticket, each in list(self.arrivals.items()):
            if ticket not in record.tickets and taken.intersection(each.join.ranks):
                del self.arrivals[ticket]

    def admits(self, join: Join) -> bool:
        if (record := self.record) is None:
            return False
        if join.departs:  # too late, so it must leave the generation that has formed
            return record.has_member(join) and join.generation < record.membership.generation
        return join.ticket in record.tickets

    def has_left_out(self, join: Join) -> bool:
        record = self.record
        if record is None or record.has_member(join):
            return False
        return 0 <= join.generation < record.membership.generation or record.has_outlived(join)

    def refusal(self, join: Join) -> str:
        """Why asking again would not help, if so."""
        if (record := self.record) and record.end_of(join) is not None:
            return _ENDED
        if record and record.has_outlived(join):
            return _NO_RECORD if record.membership.launch == FORGOTTEN else _LAUNCHED_AGAIN
        if self.has_left_out(join):
            asks_back = join.admit and not join.resuming
            return "" if asks_back else _LEFT_OUT
        if join.resuming:
            return self.broken
        if self.waiting.in_doubt and join.ready and join.generation >= 0 and not join.discard:
            return self.waiting.reason
        return self.rivals.get(join.ticket, "")

    def _settled_step(self, join: Join) -> int | None:
        record = self.record
        known = record and (join.ticket in record.tickets or not record.has_outlived(join))
        return record.settled.get(join.generation) if record and known else None

    def admission(self, join: Join) -> bytes:
        record, settled = self.record, self._settled_step(join)
        assert record
        if settled not in self.encoded:
            answer = Answer(
                record.membership,
                settled,
                resumptions=record.resumptions,
                messages=record.counted,
                begun=record.begun,
                fallback=record.fallback,
                subgroup_steps=record.subgroup_steps,
                launch_id=record.launch_id,
                is_first=record.membership.generation == record.first_generation,
            )
            self.encoded[settled] = msgspec.json.encode(answer)
        return self.encoded[settled]

    def delay(self, join: Join, outlook: _Outlook) -> bytes:
        """The answer to a request that has not been admitted."""
        record, refusal = self.record, self.refusal(join)
        answer = Answer(
            settled_step=self._settled_step(join),
            waiting=refusal or self.waiting.reason,
            left_out=self.has_left_out(join),
            final=bool(refusal),
            in_doubt=self.waiting.in_doubt and refusal == self.waiting.reason,
            silent_s=outlook.silent_s,
            dead_agents=outlook.dead_agents,
            departure=self.departure,
            noted=self.revision is not None,
            unmade=tuple(filter(None, map(self._unmade, join.awaited))),
            anchor=None if join.resuming else self.muster.anchor,
            contact_s=outlook.contact_s,
            cut_off=outlook.cut_off,
            running=bool(record and self.is_running and record.may_admit(join)),
            ended=record.end_of(join) if record else None,
        )
        if answer != self.last_delay[0]:
            self.last_delay = answer, msgspec.json.encode(answer)
        return self.last_delay[1]

    def _unmade(self, subgroup: Awaited) -> Awaited | None:
        if (now := time.monotonic()) >= self.unused[0]:
            joins = (each.join for each in self.arrivals.values() if not each.join.resuming)
            members = (join for join in joins if self.record and self.record.has_member(join))
            listed = {r: j.unused for j in members if j.unused is not None for r in j.ranks}
            self.unused = now + RANK_S * len(self.arrivals), dict(listed)
        unused, key = self.unused[1], subgroup.key
        ranks = {rank for rank in subgroup.ranks if rank in unused and key not in unused[rank]}
        return Awaited(key, tuple(sorted(ranks))) if ranks else None

    def end_resuming(self, reason: str, departure: Departure) -> None:
        if not self.broken:
            self.broken, self.departure = reason, departure
            self.changed.notify()

    def has_news_for(self, join: Join) -> bool:
        return self.admits(join) or bool(self.refusal(join)) or self.muster.has_question_for(join)

    def contacts(self, record: Record, joins: list[Join], now: float) -> Contacts | None:
        """Nobody is asked if all have come, blame nobody and admit nobody."""
        members = [join for join in joins if record.has_member(join) and not join.resuming]
        admitting = all(join.admit for join in members)
        came = [
            Asking(each.join, each.first_s, each.last_s)
            for each in map(self.arrivals.__getitem__, (join.ticket for join in joins))
            if record.has_member(each.join) or (admitting and record.may_admit(each.join))
        ]
        all_came = sum(len(join.ranks) for join in members) >= record.membership.size
        is_calm = len(came) == len(members) and not any(join.unreachable for join in members)
        if not members or (all_came and is_calm):
            return Contacts()
        asked = self.muster.anchor
        blamed, self.muster.suspects = judge(record.membership, members, record.suspects)
        contacts = self.muster.contacts(members, came, blamed, now)
        if self.muster.anchor != asked:
            self.changed.notify()
        return contacts

    def needs_reading(self) -> bool:
        """A reform must notice being cut off, and a resumption a departure stored meanwhile."""
        joins = (each.join for each in self.arrivals.values() if each.join.generation >= 0)
        gaps_s = (POLL_S if j.resuming else READ_EVERY_S for j in joins if not self.has_left_out(j))
        return self.revision is None or time.monotonic() > self.read_s + min(gaps_s, default=inf)

    def tick(self) -> float:
        """The time. After a stall the grace starts again, unless every tick is that slow."""
        now, before, was_slow = time.monotonic(), self.ticked_s, self.slow
        self.ticked_s, self.slow = now, now > before + STALL_S
        if self.slow and not was_slow:
            self.listening_s = now
        return now

    def stir(self) -> None:
        if not self.has_news:
            self.has_news = True
            self.stirred.notify()

    def wait(self, waiting: Wait) -> None:
        self.waiting, self.outlook = waiting, _CLEAR
        if waiting.in_doubt:
            self.changed.notify()


class Rendezvous:
    def __init__(
        self,
        store: Store,
        running: Callable[[], Iterable[str]] = tuple,
        fence: Mapping[str, int] | None = None,
    ) -> None:
        """`running` names the groups whose records must be kept, however old they are.

        Every commit expects the revisions in `fence`.
        """
        self._sightings, self.deaths = Sightings(), Deaths()
        self._attendance = Attendance(self._sightings, self.deaths, running)
        self._archive = Archive(store, running, fence or {})
        self._launches: TTLCache[str, Record | None]  # as their subgroups last read them
        self._launches = TTLCache(MAX_MEETINGS, POLL_S, time.monotonic)
        self._meetings: dict[str, _Meeting] = {}
        self._quota, self._held = Quota(MAX_MEETINGS), 0  # the second counts requests that wait
        self._tasks: set[asyncio.Task[None]] = set()
        self._offers = Signal()  # of replacements, in any launch
        self._confirmed: LRUCache[str, None] = LRUCache(MAX_MEETINGS)  # or about to be looked at

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def note_holdings(self, host: str, holdings: Sequence[Holding]) -> None:
        self._sightings.note_holdings(host, holdings)
        for each in holdings:
            if "/" not in each.group and each.group not in self._confirmed:
                self._confirmed[each.group] = None
                self._start(self._confirm(each.group))

    async def _confirm(self, group: str) -> None:
        """Make a restored launch's record current if it can be. Else the next heartbeat tries."""
        with contextlib.suppress(TimeweaveError, msgspec.DecodeError):
            if not (epoch := await self._archive.epoch()):
                return
            await asyncio.sleep(CONFIRM_AFTER_S)
            async with self._attending(group) as meeting:
                if not (record := meeting.record) or record.epoch == epoch:
                    return
                if await restores.is_confirmed(record, self._sightings, self._archive):
                    await self._write(group, meeting, restores.in_epoch(record, epoch))
        self._confirmed.pop(group, None)

    async def launches(self) -> list[LaunchInfo]:
        """The latest under each name, ending with the one that changed last."""
        return [
            LaunchInfo(
                record.membership.job,
                record.membership.group,
                record.launch_id,
                record.membership.generation - record.resumptions,
                record.launch_size,
                tuple(sorted({*range(record.launch_size)} - ranks_of(record.membership.members))),
                record.ended is not None,
            )
            for record in await self._archive.launches()
        ]

    def note_presence(self, presence: Presence) -> PresenceAnswer | list[Abandoned]:
        """Returns the generations in which its calls wait in vain, and whom it should try."""
        for seat in presence.seats:
            self._sightings.note(presence.host, seat)
            self.deaths.hear_of(seat)
        for seat in presence.exits:
            self.deaths.note_exit(presence.host, seat)
        self.deaths.note_finished(presence.finished)
        waiting = {(s.group, s.generation) for s in presence.seats if s.troubled and not s.ended}
        abandoned = [
            Abandoned(group, generation, meeting.broken)
            for group, generation in sorted(waiting)
            if (meeting := self._meetings.get(group)) and meeting.rootless and meeting.record
            if meeting.record.membership.generation == generation
        ]
        if presence.incarnation is None:
            return abandoned
        now, meetings = time.monotonic(), self._meetings.values()
        anchors = (each.vigil.hear(presence, now) for each in meetings if not each.broken)
        ended = {seat.group for seat in presence.seats if seat.ended}
        reforms = filter(None, map(self._meetings.get, sorted(ended)))
        asked = chain(anchors, (each.muster.hear(presence) for each in reforms))
        return PresenceAnswer(abandoned, merged(filter(None, asked)))

    async def join(self, body: bytes, owner: str = "", line: asyncio.Future | None = None) -> bytes:
        """Answer a `Join` once it is admitted, or after POLL_S with what is missing.

        `line` lasts as long as the caller's connection.
        """
        (answer,) = await self._serve([read_join(body, owner)], POLL_S, line)
        if isinstance(answer, TimeweaveError):
            raise answer
        return answer

    async def join_all(
        self, bodies: Sequence[bytes], owner: str = "", hold_s: float = inf
    ) -> list[bytes | TimeweaveError]:
        """Answer one host's requests to one group together, as soon as there is news for any.

        Equal answers are the same object.
        """
        answers: dict[int, bytes | TimeweaveError] = {}
        joins: dict[int, Join] = {}
        for index, body in enumerate(bodies):
            try:
                joins[index] = read_join(body, owner)
            except TimeweaveError as error:
                answers[index] = error
        try:
            if len({(join.group, _is_aside(join)) for join in joins.values()}) > 1:
                raise InputError("requests that come together must be of one kind and one group")
            if joins:
                served = await self._serve(list(joins.values()), min(hold_s, POLL_S))
                answers.update(zip(joins, served, strict=True))
        except TimeweaveError as error:
            answers |= dict.fromkeys(joins, error)
        return [answers[index] for index in range(len(bodies))]

    async def _serve(
        self, joins: list[Join], hold_s: float, line: asyncio.Future | None = None
    ) -> list[bytes | TimeweaveError]:
        if _is_aside(joins[0]):
            return await asyncio.gather(*(self._answer_aside(join, hold_s) for join in joins))
        group = joins[0].group
        meeting = self._meetings.get(group) or self._open(group)
        refused: dict[str, InputError] = {}  # by ticket
        waiting = []
        for join in joins:
            self.deaths.hear_rank(join, line)
            if meeting.admits(join):
                hold_s = 0.0
                continue
            if meeting.revision is None and _other_size(meeting, join):
                async with meeting.deciding:
                    await self._load(group, meeting)
            if refusal := _other_size(meeting, join):
                refused[join.ticket], hold_s = InputError(refusal), 0.0
            else:
                waiting.append(join)
                hold_s = min(hold_s, self._note_arrival(meeting, join))
        if hold_s:
            self._held += 1
            try:
                await meeting.changed.until(lambda: any(map(meeting.has_news_for, waiting)), hold_s)
            finally:
                self._held -= 1
        for join in waiting:
            if join.withdrawn or (
                join.ready and not meeting.admits(join) and meeting.refusal(join)
            ):
                await self._see_off(meeting, join)
        return [refused.get(join.ticket) or self._answer(meeting, join) for join in joins]

    def _note_arrival(self, meeting: _Meeting, join: Join) -> float:
        """Returns for how long its answer may be held."""
        if join.resuming and not (join.departs or join.stranded):
            self._sightings.note_resuming(join)
        if join.withdrawn:
            return 0.0
        now, table = time.monotonic(), meeting.arrivals if join.ready else meeting.signs
        arrival = table.get(join.ticket)
        if not arrival and join.ready and meeting.waiting.in_doubt:  # it may know better
            meeting.waiting = dataclasses.replace(meeting.waiting, in_doubt=False)
        if not arrival or arrival.join != join:
            meeting.stir()
        arrival = table[join.ticket] = arrival or _Arrival(join, now, now)
        arrival.join, arrival.last_s = join, now
        if join.resuming and (not join.ready or now < arrival.first_s + BRISK_S):
            return max(RESUME_POLL_S, self._held / POLLS_PER_S) * join.ready
        return POLL_S

    async def _see_off(self, meeting: _Meeting, join: Join) -> None:
        async with meeting.deciding:  # which may yet admit it
            (meeting.arrivals if join.ready else meeting.signs).pop(join.ticket, None)
            meeting.gave_up.update(join.ranks if join.withdrawn else ())
            if meeting.revision is None:
                await self._load(join.group, meeting)
            if join.departs:
                await self._break(meeting, join)

    def _answer(self, meeting: _Meeting, join: Join) -> bytes:
        if meeting.admits(join):
            return meeting.admission(join)
        return meeting.delay(join, self._outlook(join.group, meeting) if join.resuming else _CLEAR)

    def _outlook(self, group: str, meeting: _Meeting) -> _Outlook:
        """It costs a look at every host, so a large group's serves many answers."""
        now, waiting = time.monotonic(), meeting.waiting
        if now < meeting.outlook.until_s:
            return meeting.outlook
        silent_s, dead = inf, tuple[int, ...]()
        if waiting.missing:
            silent_s = self._sightings.silent_s(group, waiting.missing, meeting.is_new)
            dead = self.deaths.agents(self._sightings.host_silent_s)
            dead += self.deaths.replaced_agents(waiting.hosts)
        until_s = now + RANK_S * (len(meeting.arrivals) + len(waiting.missing))
        contact_s, cut_off = meeting.vigil.contact_s(now), meeting.vigil.cut_off(now)
        meeting.outlook = _Outlook(
            until_s, silent_s if silent_s < inf else None, dead, contact_s, cut_off
        )
        return meeting.outlook

    async def _answer_aside(self, join: Join, hold_s: float) -> bytes:
        if join.inquiry:
            answer = Answer(restarting=self._is_restarting(join))
        elif join.peeks:
            await self._offers.until(lambda: self._replacements(join), hold_s)
            answer = Answer(replacements=self._replacements(join))
        else:
            answer = Answer(ended=await self._end(join))
        return msgspec.json.encode(answer)

    def _replacements(self, member: Join) -> tuple[int, ...]:
        meeting = self._meetings.get(member.group)
        if not (meeting and meeting.record and meeting.record.has_member(member)):
            return ()
        return meeting.replacements.ranks_for(member)

    async def _end(self, join: Join) -> int | None:
        """It may come from an earlier generation, if the others have reformed meanwhile."""
        async with self._attending(join.group) as meeting:
            if not (record := meeting.record) or join.generation < 0 or not record.is_own(join):
                return None
            if record.ended is None:
                record = msgspec.structs.replace(record, ended=join.ends)
                if not await self._write(join.group, meeting, record):
                    raise Unavailable("the group's record has changed")
            return record.ended

    @contextlib.asynccontextmanager
    async def _attending(self, group: str) -> AsyncIterator[_Meeting]:
        """Its meeting, with a record that has been read, and that no decision changes meanwhile."""
        meeting = self._meetings.get(group) or self._open(group)
        async with meeting.deciding:
            if meeting.revision is None:
                await self._load(group, meeting)
            yield meeting

    def _is_restarting(self, join: Join) -> bool:
        """An earlier leader may have heard the agent stop, but then its ranks are resuming."""
        meeting = self._meetings.get(join.group) or _Meeting()
        others = (each.join for each in chain(meeting.arrivals.values(), meeting.signs.values()))
        return not meeting.broken and (
            any(map(self.deaths.has_stopped_in_order, join.inquiry))
            or any(each.resuming and each.generation == join.generation for each in others)
        )

    async def _break(self, meeting: _Meeting, join: Join) -> None:
        """Stored, since a rank may make its subgroup long after another has left it."""
        record = meeting.record or (first_record(join) if join.first_members else None)
        if record and record.membership.generation == join.generation and not record.broken:
            record = msgspec.structs.replace(
                record, broken=_failure(join), departure=join.departure
            )
            if not await self._write(join.group, meeting, record):
                raise Unavailable("the group's record has changed")

    async def _write(self, group: str, meeting: _Meeting, record: Record) -> bool:
        revision, meeting.revision = meeting.revision, None
        assert revision is not None
        try:
            won = await self._archive.write(group, record, revision)
        finally:
            self._launches.pop(group, None)
        await self._load(group, meeting)
        if won and revision == ABSENT:
            await self._archive.note_new_record()
        return won

    def _open(self, group: str) -> _Meeting:
        if not self._quota.take(group):
            raise Unavailable("too many of this job's groups are forming at once")
        meeting = self._meetings[group] = _Meeting()
        self._start(self._chair(group, meeting))
        return meeting

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _chair(self, group: str, meeting: _Meeting) -> None:
        """Decide on a tick and not at each arrival, which would cost the square of their number."""
        try:
            while meeting.arrivals or meeting.signs or meeting.deciding.locked():
                meeting.has_news = False
                try:
                    async with meeting.deciding:
                        await self._consider(group, meeting)
                except (TimeweaveError, msgspec.DecodeError) as error:
                    meeting.waiting, meeting.revision = Wait(str(error)), None
                    await asyncio.sleep(10 * TICK_S)
                    meeting.listening_s = time.monotonic()
                await asyncio.sleep(TICK_S + RANK_S * len(meeting.arrivals))
                if (idle_s := min(MEETING_S * len(self._meetings), POLL_S) - TICK_S) > 0:
                    await meeting.stirred.until(lambda: meeting.has_news, idle_s)
                now = time.monotonic()
                for table, life_s in (
                    (meeting.arrivals, ARRIVAL_LIFE_S),
                    (meeting.signs, SIGN_LIFE_S),
                ):
                    for ticket, arrival in list(table.items()):
                        if now - arrival.last_s >= life_s or meeting.admits(arrival.join):
                            del table[ticket]
        finally:
            del self._meetings[group]
            self._quota.give_back(group)

    async def _load(self, group: str, meeting: _Meeting) -> None:
        meeting.adopt(*await self._archive.read(group))

    async def _consider(self, group: str, meeting: _Meeting) -> None:
        if meeting.needs_reading():
            await self._load(group, meeting)
        now = meeting.tick()
        arrivals = [each for each in meeting.arrivals.values() if not meeting.admits(each.join)]
        record = meeting.record or next(
            (first_record(each.join) for each in arrivals if each.join.first_members), None
        )
        generation = record.membership.generation if record else -1
        own = [e.join for e in arrivals if not (record and record.has_outlived(e.join))]
        is_behind = any(join.generation > generation for join in own)
        if is_behind or (record and self._attendance.contradicts(record, own)):
            # Another leader has decided since the record was read, or the record was lost.
            await self._load(group, meeting)
            meeting.wait(Wait(_NO_RECORD))
            return
        members = [each for each in arrivals if record and record.has_member(each.join)]
        signs = [s.join for s in meeting.signs.values() if record and record.has_member(s.join)]
        failed = [join for join in (*signs, *(e.join for e in members)) if not join.resuming]
        meeting.is_new = not generation and all(
            each.join.first_members and each.join.progress.committed < 0 for each in members
        )
        if meeting.is_new and meeting.waiting.missing:
            failed += self._cut_off_in_parents(group)
        whole, epoch = await self._whole(group, record), await self._archive.epoch()
        is_current = not record or restores.is_current(record, whole, epoch)
        exits = self._exits(group, record, whole)
        exited = min(meeting.waiting.missing.intersection(exits), default=None)
        if failed:
            meeting.end_resuming(_failure(failed[0]), failed[0].departure)
        elif finished := self._finished(group, meeting.waiting):
            reason = f"{name_ranks(finished)} has left: it has no more messages"
            meeting.end_resuming(reason, Departure.FINISHED)
        elif exited is not None:
            reason = f"rank {exited} on host {exits[exited]} has left: it has exited"
            meeting.end_resuming(reason, Departure.EXITED)
        contested = _contested(meeting, arrivals, now)
        joins = [
            each.join
            for each in arrivals
            if not (each.join.resuming and meeting.broken) and each.join.ticket not in contested
        ]
        if record and is_current:
            asking = (j for j in joins if now < meeting.arrivals[j.ticket].last_s + RIVAL_LIFE_S)
            meeting.replacements.offer(record, asking, now)
            if meeting.replacements.offered:
                self._offers.notify()
        if not joins:
            return
        came_s = [each.first_s for each in members] or [now]
        quiet_s, waited_s = now - max(meeting.listening_s, *came_s), now - min(came_s)
        alive: set[int] = set()
        running = False
        contacts: Contacts | None = Contacts()
        if record and members and failed:
            contacts = meeting.contacts(record, joins, now)
            far = contacts.beyond if contacts else ()
            known = meeting.is_new, far, meeting.muster.back, quiet_s
            alive = self._attendance.awaited(record, joins, signs, failed, *known)
            alive -= exits.keys()
            is_due = waited_s > ROOTS_TURN_S
            meeting.rootless = is_due and is_rootless(record, failed)
        elif record and not members:
            alive, running = self._attendance.still_running(record, joins, signs)
        meeting.is_running = bool(members or alive) or any(join.running for join in joins)
        facts = alive, quiet_s, waited_s, running, set(meeting.gave_up), contacts
        outcome = decide(record, joins, *facts)
        if isinstance(outcome, Record):
            if not record or outcome.membership.launch != record.membership.launch:
                outcome = restores.in_epoch(outcome, epoch)
            elif not is_current:
                outcome = restores.objection(record, joins) or outcome
        if isinstance(outcome, Record) and any(join.questions for join in joins):
            steps = await settle_subgroups(self._archive, joins)
            again = cast(Record, decide(record, with_routes_settled(joins, steps), *facts))
            outcome = msgspec.structs.replace(
                outcome, subgroup_steps=steps, counted=again.counted, owed=again.owed
            )
        if isinstance(outcome, Wait):
            meeting.wait(outcome)
            if record and outcome.missing:
                came = [Asking(each.join, each.first_s, each.last_s) for each in members]
                meeting.vigil.keep(record.membership, came, now)
            return
        formed = outcome.membership
        self._attendance.note_forming(group)  # before the write, whose answer may be lost
        if await self._write(group, meeting, outcome):
            if failed:
                meeting.replacements.note_reform(outcome, joins, time.monotonic())
            details = {"group": formed.group, "generation": formed.generation}
            log.info("group formed", extra=details | {"hosts": len(formed.members)})

    def _finished(self, group: str, waiting: Wait) -> Collection[int]:
        """Those whom a route lacks, and who have said that they have no more messages."""
        family = family_of(group)
        listed = (self._sightings.holdings(host, family) or () for host in waiting.hosts if family)
        ranks = waiting.missing.intersection(r for each in chain(*listed) for r in each.ranks)
        return ranks.union(self.deaths.finished(group, waiting.missing))

    async def _whole(self, group: str, record: Record | None) -> Record | None:
        """The record of its launch."""
        if record is None or (launch := launch_name(group)) == group:
            return record
        if launch not in self._launches:
            self._launches[launch] = (await self._archive.read(launch))[0]
        return self._launches.get(launch)

    def _exits(self, group: str, record: Record | None, whole: Record | None) -> dict[int, str]:
        """The host of each rank whose process has ended, or been replaced since it was made.

        Only the launch's own record says which have been replaced.
        """
        if record is None:
            return {}
        if whole is None:
            return self.deaths.exits(group, {})
        exits = self.deaths.exits(group, whole.entered, whole.membership)
        if whole.replaced and (made_in := parent_generation(record.membership)) is not None:
            places = ((rank, m.host) for m in record.membership.members for rank in m.ranks)
            exits |= {
                rank: host
                for rank, host in places
                if whole.replaced.get(rank, 0) > made_in and not self._lives_in(group, host, rank)
            }
        return exits

    def _lives_in(self, group: str, host: str, rank: int) -> bool:
        holdings = self._sightings.holdings(host, group) or ()
        return any(rank in each.ranks and each.alive and not each.closed for each in holdings)

    def _cut_off_in_parents(self, group: str) -> list[Join]:
        """A rank whose data links are cut still looks alive from here, but its parents know."""
        parents = (self._meetings.get(name) for name in lineage(group)[:-1])
        return [
            each.join
            for parent in filter(None, parents)
            for each in (*parent.signs.values(), *parent.arrivals.values())
            if each.join.unreachable and not parent.has_left_out(each.join)
        ][:1]


def _is_aside(join: Join) -> bool:
    """Whether it only asks or tells something, and wants no place."""
    return bool(join.inquiry) or join.peeks or join.ends is not None


def _failure(join: Join) -> str:
    reason = f"the group had failed for {name_ranks(join.ranks)}"
    return reason + (QUOTING + join.failure[:MAX_FAILURE_LENGTH]) * bool(join.failure)


def _contested(meeting: _Meeting, arrivals: list[_Arrival], now: float) -> set[str]:
    """The tickets of new processes that must wait, because two with one launch id claim one rank.

    The earlier may have been killed and replaced. If it asks again, two launches share a name and
    an id, or have none. Nothing tells whose the other ranks are, so all with that id are refused.
    """
    new = [each for each in arrivals if each.join.generation < 0]
    holders: dict[tuple[str, int, int], _Arrival] = {}  # by the launch's id and size, and rank
    contested: set[str] = set()
    for later in new:
        its_id = later.join.launch_id
        for rank in later.join.ranks:
            earlier = holders.setdefault(place := (its_id, later.join.launch_size, rank), later)
            if earlier.join.process == later.join.process or now > earlier.last_s + RIVAL_LIFE_S:
                holders[place] = later
                continue
            contested.add(its_id)
            if earlier.last_s > later.first_s:
                reason = (
                    f"two processes, on {earlier.join.host} and {later.join.host}, are both rank "
                    f"{rank} of one launch: give each launch a name of its own (TIMEWEAVE_LAUNCH)"
                )
                meeting.rivals = {e.join.ticket: reason for e in new if e.join.launch_id == its_id}
                meeting.changed.notify()
                return {each.join.ticket for each in new}
    joins = (each.join for each in new)
    return {j.ticket for j in joins if j.launch_id in contested or j.ticket in meeting.rivals}


def _other_size(meeting: _Meeting, join: Join) -> str:
    """Among new processes only. One with the size of the name's last launch may be its own."""
    own_size = meeting.record.launch_size if meeting.record else 0
    if join.generation >= 0 or join.launch_size == own_size:
        return ""
    new = (each.join for each in meeting.arrivals.values() if each.join.generation < 0)
    other = next((each for each in new if each.launch_id == join.launch_id), join)
    if join.launch_size == other.launch_size:
        return ""
    return (
        f"{name_ranks(join.ranks)} was launched as one of {join.launch_size} ranks, "
        f"but {name_ranks(other.ranks)} as one of {other.launch_size}"
    )
