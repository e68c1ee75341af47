"""What the leader knows of one group while ranks ask about it, and how it answers them. No I/O.

Nothing that runs for each request looks at every rank. What needs such a look is kept for a time
that grows with their number.
"""

from __future__ import annotations

import asyncio
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from itertools import chain
from math import inf
from typing import NamedTuple

import msgspec

from timeweave.control.groups.liveness.attendance import SIGN_LIFE_S
from timeweave.control.groups.membership.archive import FORGOTTEN
from timeweave.control.groups.membership.blame import Blame
from timeweave.control.groups.membership.generations import Record, Wait, first_record
from timeweave.control.groups.membership.reachability import Asking, Contacts, Muster
from timeweave.control.groups.membership.replacements import Replacements
from timeweave.control.groups.membership.resumption_watch import Vigil
from timeweave.control.groups.membership.state_holders import Custodian
from timeweave.control.waking import Signal
from timeweave.model.cause import Cause
from timeweave.model.custody import NOT_HELD
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import NO_RECORD, POLL_S, Answer, Awaited, Join

ARRIVAL_LIFE_S = 4 * POLL_S  # a process that has stopped asking is forgotten after this
ASK_AGAIN_S = 0.25  # for a subgroup's members, since the rank that was asked may have died
RANK_S = 1e-5  # for each that has come, between two looks at all of them

_UNREAD = Wait("the controllers' store did not answer")
_ENDED = "its launch has ended"
_LEFT_OUT = "the group went on without it, and only timeweave.run takes a rank back"
_LAUNCHED_AGAIN = "the group went on without it: another launch has started under its name"


class Outlook(NamedTuple):
    """What ranks that wait to resume are told of the others. See `Answer`."""

    until_s: float = -inf
    silent_s: float | None = None
    dead_agents: tuple[int, ...] = ()
    contact_s: float | None = None
    cut_off: tuple[str, ...] = ()
    cause: Cause | None = None


CLEAR = Outlook()


@dataclass
class Meeting:
    """One group, for as long as anyone is asking about it."""

    arrivals: dict[str, Asking] = field(default_factory=dict)  # by ticket, oldest first
    signs: dict[str, Asking] = field(default_factory=dict)  # those that are not ready
    gave_up: set[int] = field(default_factory=set)  # ranks that have withdrawn
    record: Record | None = None
    first: Record | None = None  # a subgroup's generation 0, for as long as it has no record
    asked: tuple[str, float] = ("", -inf)  # which ticket was last asked for that, and when
    revision: int | None = None  # None until the record has been read
    read_s: float = -inf
    listening_s: float = -inf  # since when this leader has been able to hear its ranks
    ticked_s: float = inf
    slow: bool = False  # the last tick
    has_members: bool = False  # among its arrivals
    is_new: bool = False  # a subgroup that some of its ranks may have yet to make
    waiting: Wait = _UNREAD
    broken: str = ""  # why the present generation cannot resume
    cause: Cause | None = None  # of that
    departure: Departure = Departure.NONE  # if that is only since a rank has gone
    rivals: dict[str, str] = field(default_factory=dict)  # why each of these tickets is refused
    rootless: bool = False  # a reform has been under way for a while with no word from the root
    blaming: Join | None = None  # one of its members that cannot reach a host
    first_new: dict[str, str] = field(default_factory=dict)  # a ticket, by the launch id shown
    last_resuming: dict[int, str] = field(default_factory=dict)  # a ticket, by generation
    muster: Muster = field(default_factory=Muster)
    vigil: Vigil = field(default_factory=Vigil)
    replacements: Replacements = field(default_factory=Replacements)
    is_running: bool = False  # some of its members are known to be alive
    is_deserted: bool = False  # none is, and most are known to have left
    has_stepped: bool = False  # in this generation, so its strays hold nothing that it needs
    stepped_s: float = -inf  # when a member that had made one last asked for replacements
    replaces_sick: bool = True  # as its first rank says
    deciding: asyncio.Lock = field(default_factory=asyncio.Lock)
    changed: Signal = field(default_factory=Signal)
    stirred: Signal = field(default_factory=Signal)
    news: int = 0  # requests that its last tick did not see
    encoded: dict[object, bytes] = field(default_factory=dict)  # admissions, by how they differ
    last_delay: tuple[Answer, bytes] = (Answer(), b"{}")
    outlook: Outlook = CLEAR
    unused: tuple[float, dict[int, Collection[int]]] = (-inf, {})  # until when, and each rank's

    def adopt(self, record: Record | None, revision: int, now: float) -> None:
        if record and self.record and record.dead != self.record.dead:  # which restarts nothing
            self.record = msgspec.structs.replace(self.record, dead=record.dead)
        if record is not self.record and record != self.record:
            self.record, self.encoded, self.broken = record, {}, record.broken if record else ""
            self.departure = record.departure if record else Departure.NONE
            self.cause = record.cause if record else None
            self.rootless, self.blaming, self.replacements.offered = False, None, []
            self.waiting, self.has_stepped = Wait("its group has yet to hear of it"), False
            members = record.membership.members if record else ()
            self.muster = Muster({member.incarnation for member in members})
            self.vigil, self.outlook, self.unused = Vigil(), CLEAR, (-inf, {})
            if record:  # one that was replaced must ask again, which a dead process cannot
                self._forget_rivals(record)
            self.changed.notify()
        self.revision, self.read_s = revision, now

    def _forget_rivals(self, record: Record) -> None:
        joins = [each.join for each in self.arrivals.values()]
        if others := [join for join in joins if join.ticket not in record.tickets]:
            taken = {rank for join in joins if self.admits(join) for rank in join.ranks}
            for join in others:
                if not (taken.isdisjoint(join.ranks) or self._is_needed(join)):
                    del self.arrivals[join.ticket]

    def note(self, join: Join, now: float) -> Asking:
        """A process that was launched before its launch had spares can be a spare too."""
        if (record := self.record) and join.spares < record.spare_ranks and record.is_in_run(join):
            join = msgspec.structs.replace(join, spares=record.spare_ranks)
        table = self.arrivals if join.ready else self.signs
        arrival = table.get(join.ticket)
        if not arrival and join.ready and self.waiting.in_doubt:  # it may know better
            self.waiting = replace(self.waiting, in_doubt=False)
        if not arrival or arrival.join != join:
            self.stir()
        arrival = table[join.ticket] = arrival or Asking(join, now, now)
        arrival.join, arrival.last_s = join, now
        if not (join.launch_size or self.record or self.first):
            if join.first_members:
                self.first = first_record(join)
            elif join.ready and now > self.asked[1] + ASK_AGAIN_S:
                self.asked = join.ticket, now
        if join.resuming:
            self.last_resuming[join.generation] = join.ticket
        if join.generation < 0 and self.first_new.get(join.launch_id) not in self.arrivals:
            self.first_new[join.launch_id] = join.ticket
        return arrival

    def needs_members_from(self, join: Join) -> bool:
        return join.ticket == self.asked[0] and not (self.record or self.first)

    def forget_old(self, now: float) -> None:
        """And those that have been admitted."""
        for table, life_s in (self.arrivals, ARRIVAL_LIFE_S), (self.signs, SIGN_LIFE_S):
            since_s = now - life_s
            for each in [e for e in table.values() if e.last_s <= since_s or self.admits(e.join)]:
                del table[each.join.ticket]

    def spare_hosts(self, drained: Collection[str]) -> dict[str, int]:
        """Those on which processes wait for ranks to take, or for their state to be copied.

        Each comes with the number of ranks that it could take.
        """
        if not (record := self.record):
            return {}
        joins = (each.join for each in self.arrivals.values() if each.join.spares)
        idle = filter(record.may_admit, joins)
        kept = (j for j in idle if j.host not in drained or self._is_needed(j))
        return Counter(host for host, _ in sorted({(j.host, it) for j in kept for it in j.origins}))

    def _is_needed(self, join: Join) -> bool:
        """Whether it was left out with parts that the members may hold only once."""
        strays = self.record.strays if self.record and not self.has_stepped else ()
        return any((it.host, it.ranks) == (join.host, join.ranks) for it, _, _ in strays)

    def is_resuming_from(self, generation: int) -> bool:
        ticket = self.last_resuming.get(generation)
        if ticket and ticket not in self.arrivals and ticket not in self.signs:
            joins = (each.join for each in chain(self.arrivals.values(), self.signs.values()))
            tickets = (j.ticket for j in joins if j.resuming and j.generation == generation)
            ticket = self.last_resuming[generation] = next(tickets, "")
        return bool(ticket)

    def admits(self, join: Join) -> bool:
        if (record := self.record) is None:
            return False
        if join.withdrawn and join.departs:  # too late: it must leave the one that has formed
            return record.has_member(join) and join.generation < record.membership.generation
        return join.ticket in record.tickets

    def has_left_out(self, join: Join) -> bool:
        return bool(self.record and self.record.has_left_out(join))

    def refusal(self, join: Join) -> str:
        """Why asking again would not help, if so."""
        if (record := self.record) and (record.ended is not None or not record.has_member(join)):
            if record.end_of(join) is not None:
                return _ENDED
            if record.has_outlived(join) and record.superseded:
                return record.broken
            if record.has_outlived(join):
                return NO_RECORD if record.membership.launch == FORGOTTEN else _LAUNCHED_AGAIN
            if self.has_left_out(join):
                return "" if join.admit and not join.resuming else _LEFT_OUT
        if join.resuming:
            return self.broken
        if self.waiting.in_doubt and join.ready and join.generation >= 0 and not join.discard:
            return self.waiting.reason
        return self.rivals.get(join.ticket, "")

    def _settled_step(self, join: Join) -> int | None:
        record = self.record
        known = record and (join.ticket in record.tickets or not record.has_outlived(join))
        return record.settled.get(join.generation) if record and known else None

    def admission(self, join: Join, is_submitted: bool) -> bytes:
        record, settled = self.record, self._settled_step(join)
        assert record
        if (key := (settled, record.seated.get(join.ticket, ()))) not in self.encoded:
            answer = Answer(
                record.membership,
                settled,
                resumptions=record.resumptions,
                messages=record.counted,
                begun=record.begun,
                fallback=record.fallback,
                lost_call=record.lost_call,
                subgroup_steps=record.subgroup_steps,
                launch_id=record.launch_id,
                is_first=record.membership.generation == record.first_generation,
                is_submitted=is_submitted,
                ranks=key[1],
                floor=record.floor,
                firsts=record.firsts,
                has_spares=record.has_spares,
                needs_all=record.needs_all,
            )
            self.encoded[key] = msgspec.json.encode(answer)
        return self.encoded[key]

    def delay(self, join: Join, outlook: Outlook, now: float) -> bytes:
        """The answer to a request that has not been admitted."""
        record, refusal = self.record, self.refusal(join)
        unmade = [self._unmade(subgroup, now) for subgroup in join.awaited]
        may_admit = bool(record and record.may_admit(join))
        arrival = self.arrivals.get(join.ticket)
        is_awaited = bool(record and may_admit and record.waits_for(join.ranks))
        answer = Answer(
            settled_step=self._settled_step(join),
            waiting=refusal or (may_admit and self.waiting.own_reason) or self.waiting.reason,
            left_out=self.has_left_out(join),
            final=bool(refusal),
            in_doubt=self.waiting.in_doubt and refusal == self.waiting.reason,
            silent_s=outlook.silent_s,
            cause=(self.cause or outlook.cause) if join.resuming else None,
            dead_agents=outlook.dead_agents,
            departure=self.departure,
            noted=self.revision is not None,
            unmade=tuple(filter(None, unmade)),
            anchor=None if join.resuming else self.muster.anchor,
            contact_s=outlook.contact_s,
            cut_off=outlook.cut_off,
            running=self.waiting.for_holder or (may_admit and self.is_running),
            deserted=may_admit and self.is_deserted and bool(record and record.spare_ranks),
            may_admit=may_admit,
            is_awaited=is_awaited,
            floor=record.floor if record and is_awaited else NOT_HELD,
            steps_beside=may_admit and self.stepped_s > (arrival.first_s if arrival else now),
            has_spares=self._is_among_spares(join),
            needs_members=self.needs_members_from(join),
            ended=record.end_of(join) if record else None,
        )
        if answer != self.last_delay[0]:
            self.last_delay = answer, msgspec.json.encode(answer)
        return self.last_delay[1]

    def _is_among_spares(self, join: Join) -> bool:
        """A process in the stead of one that finished the run shows that the id was used again."""
        if not (record := self.record) or not (record.spare_ranks and record.is_own(join)):
            return False
        return record.ended is None or not record.has_had_process(join)

    def _unmade(self, subgroup: Awaited, now: float) -> Awaited | None:
        if now >= self.unused[0]:
            joins = (each.join for each in self.arrivals.values() if not each.join.resuming)
            members = (join for join in joins if self.record and self.record.has_member(join))
            listed = {r: j.unused for j in members if j.unused is not None for r in j.ranks}
            self.unused = now + RANK_S * len(self.arrivals), dict(listed)
        unused, key = self.unused[1], subgroup.key
        ranks = {rank for rank in subgroup.ranks if rank in unused and key not in unused[rank]}
        return Awaited(key, tuple(sorted(ranks))) if ranks else None

    def end_resuming(self, reason: str, departure: Departure, cause: Cause | None) -> None:
        if not self.broken:
            self.broken, self.departure, self.cause = reason, departure, cause
            self.changed.notify()

    def has_news_for(self, join: Join) -> bool:
        return self.admits(join) or bool(self.refusal(join)) or self.muster.has_question_for(join)

    def contacts(
        self, record: Record, members: list[Join], came: list[Asking], now: float
    ) -> Contacts | None:
        """Nobody is asked if all have come, blame nobody and admit nobody.

        `members` are those that reform, and `came` also has the outsiders that they would admit.
        """
        all_came = sum(len(join.ranks) for join in members) >= record.membership.size
        is_calm = len(came) == len(members) and not any(join.unreachable for join in members)
        if not members or (all_came and is_calm):
            return Contacts()
        asked, self.muster.silence_s = self.muster.anchor, record.membership.silence_s
        blamed, self.muster.suspects = Blame(record.membership, members).judge(record.suspects)
        self.muster.have_state = Custodian(record.floor, members).are_current
        contacts = self.muster.contacts(members, came, blamed, now)
        if self.muster.anchor != asked:
            self.changed.notify()
        return contacts

    def tick(self, now: float, stall_s: float) -> None:
        """After a stall the grace starts again, unless every tick is that slow."""
        before, was_slow = self.ticked_s, self.slow
        self.ticked_s, self.slow = now, now > before + stall_s
        if self.slow and not was_slow:
            self.listening_s = now

    def stir(self) -> None:
        self.news += 1
        if self.news == 1:
            self.stirred.notify()

    def wait(self, waiting: Wait) -> None:
        self.waiting, self.outlook = waiting, CLEAR
        if waiting.in_doubt:
            self.changed.notify()
