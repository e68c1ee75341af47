"""Asks the hosts whether the store has been taken back, which nothing on its own machine can tell.

A snapshot looks just like a restart. So in each *era* of the store, which begins whenever all
controllers start, every agent testifies to what it remembers:

1. If that is something that the store lacks, a new epoch begins, as in `restores`.
2. Otherwise its host has had no part in any lost generation, and is *heard*. But one that has lost
   its memory vouches for no launch from before then.
3. A launch from before the era does not go on while the unheard hosts are enough to have gone on
   without the rest. Under `run` those outside the launch count too, as its replacements, until the
   launch has been seen to work or has gone on.
4. Grants wait until every host has had its chance. After a restore, or on empty disks, older ones
   wait for every host that has had an agent, unless it is drained. So they do in every era if the
   cluster's folder takes no notes, since one silent host may be all that knows of a snapshot.
   While a host that a lost history had seen may be missing, they wait for all that are unheard.
5. Rule 3 needs half of a generation to know of a later one. So a group that has shrunk does not
   shrink again before then.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec
from cachetools import LRUCache
from xxhash import xxh3_64_intdigest

from timeweave.control.groups.archive import KEPT_RECORDS, PREFIX, Archive
from timeweave.control.groups.generations import Record, Wait, ranks_of
from timeweave.control.storage.lineage import KEPT_ERAS, LINEAGE_KEY, Era, Position
from timeweave.control.storage.store import EPOCH_KEY, Store, new_epoch
from timeweave.errors import Unavailable
from timeweave.model.hostlist import compress
from timeweave.model.membership import QUORUM
from timeweave.model.topology import Host
from timeweave.protocol.liveness.processes import parent_generation
from timeweave.remote.rendezvous import Join, launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, shorten
from timeweave.remote.testimony import MAX_GENERATIONS, Mark, Testimony

log = logging.getLogger(__name__)

HEARING_KEY = "hearing"
HEARING_S = HEARTBEAT_EVERY_S + 1.0  # in which every agent that is well finds a new leader
LOOK_S = 0.05


class _Hearing(msgspec.Struct):
    """Stored, so that a change of leader does not begin it again."""

    era: str = ""
    is_over: bool = True  # every host has had its chance
    heard: set[str] = set()
    inherited: dict[int, bool] = {}  # by a launch's hash: whether it may have been replaced
    number: int = 0  # counts the hearings
    since: dict[int, int] = {}  # by a launch's hash: the first to doubt it, if an earlier one
    awaited: set[str] = set()  # unheard hosts that should have something to remember
    forgot: dict[str, int] = {}  # by host: the last hearing at which it remembered nothing
    is_restored: bool = False  # or may be, and some host has yet to tell of its revocations
    marks: dict[str, int] = {}  # by host, a revision that it has shown that it knows
    exempt: tuple[str, ...] = ()  # the earlier eras since a restore, whose grants need not wait
    lost_agents: int = 0  # while `is_restored`: on how many hosts a lost history had seen one
    former: set[int] = set()  # the hashes of those hosts that are known to be among them

    def suspect_restore(self) -> None:
        self.is_restored, self.exempt = True, ()

    @property
    def total(self) -> int:
        return len(self.former) + self.missing

    @property
    def missing(self) -> int:
        """How many of a lost history's hosts are not known by name."""
        return max(0, self.lost_agents - len(self.former))

    def followed(self, era: Era, launches: Iterable[int], agents: Collection[str]) -> _Hearing:
        """Another start settles none of its doubts."""
        inherited = dict.fromkeys(launches, True)
        doubted = filter(self.inherited.get, inherited)
        since = {key: self.since.get(key, self.number) for key in doubted}
        forgot = self.forgot if since else {}
        is_restored = era.is_restore or self.is_restored
        doubts = inherited, self.number + 1, since, set(agents), forgot, is_restored
        exempt = (*self.exempt, self.era) if self.is_restored and not era.is_restore else ()
        former = self.former if self.is_restored else set(map(_hash, agents))
        kept = self.marks, exempt[-KEPT_ERAS:], self.lost_agents, former
        return _Hearing(era.token, False, set(), *doubts, *kept)


def _hash(name: str) -> int:
    return xxh3_64_intdigest(name.encode())


def _key(group: str) -> int:
    return _hash(launch_name(group))


class Witnesses:
    def __init__(
        self,
        store: Store,
        write: Callable[[str, bytes], None] = lambda key, value: None,
        agents: Callable[[], Collection[str]] = tuple,
        hosts: Callable[[], Collection[Host]] = tuple,
        is_in_service: Callable[[str], bool] = bool,
        has_notes: bool = True,
    ) -> None:
        """`write` stores a value soon. `agents` are the hosts on which one has ever run.

        `has_notes` says that the cluster's folder keeps revocations, so that no agent has to.
        """
        self._is_in_service, self._has_notes = is_in_service, has_notes
        self._store, self._write, self._agents, self._hosts = store, write, agents, hosts
        self._archive = Archive(store, tuple, {})
        self._formed: LRUCache[str, int] = LRUCache(KEPT_RECORDS)  # one read serves all hosts
        self._shrunk_at = 0  # no group has shrunk at a later revision
        self._has_new_marks = False  # that the next leader will need
        self._hearing, self._position = _Hearing(), Position()
        self._began_s = time.monotonic()
        self.epoch = ""  # if one has begun in this term

    @property
    def mark(self) -> Mark:
        return Mark(self._position.token, self._position.revision)

    @property
    def agent_count(self) -> int:
        """On how many hosts one has run, for the agents to remember."""
        return len(self._agents()) + self._hearing.missing

    async def load(self) -> None:
        keys = LINEAGE_KEY, HEARING_KEY
        lineage, stored = await asyncio.gather(*map(self._store.get, keys))
        self._position = Position.of(lineage.value if lineage else None, 0)
        await self.refresh()
        self.note_shrunk(self._position.revision)
        if stored:
            self._hearing = msgspec.msgpack.decode(stored.value, type=_Hearing)
        if (eras := self._position.lineage) and self._hearing.era != eras[-1].token:
            groups = (entry.key.removeprefix(PREFIX) for entry in await self._store.scan(PREFIX))
            self._hearing = self._hearing.followed(eras[-1], map(_key, groups), self._agents())
            if not self._has_notes:
                self._hearing.suspect_restore()
            self._save()
        self._began_s = time.monotonic()

    async def refresh(self) -> None:
        revision = await self._store.revision()
        self._position = Position(self._position.lineage, max(revision, self._position.revision))
        self.can_judge()  # so that the store learns when the waiting has ended
        if self._has_new_marks:
            self._save()

    def note_shrunk(self, revision: int) -> None:
        """Marks are stored only until they reach this, since each write makes another revision."""
        self._shrunk_at = max(self._shrunk_at, revision)

    def knows(self, mark: Mark) -> bool:
        """Whether it was given out in this era, and so to an agent that has testified."""
        return mark.era == self._position.token and mark.revision <= self._position.revision

    async def judge(self, host: str, testimony: Testimony) -> None:
        """Rule 1."""
        hearing = self._hearing
        is_known = _hash(host) in hearing.former and testimony.agents <= hearing.total
        if (self.epoch and is_known) or not await self._lacks(testimony):
            return
        hearing.former.add(_hash(host))
        if testimony.agents > hearing.total:
            hearing.lost_agents = testimony.agents
            hearing.suspect_restore()
        if not self.epoch:
            log.warning("the store lacks changes that a host remembers", extra={"host": host})
            self._write(EPOCH_KEY, epoch := new_epoch()[EPOCH_KEY])
            self.epoch = epoch.decode()
            hearing.suspect_restore()
        self._save()

    def note_heard(self, host: str, mark: Mark | None) -> bool:
        """Returns whether that is news."""
        marks, known = self._hearing.marks, mark.revision if mark and self.knows(mark) else 0
        if known or not (mark and mark.era and self._position.includes(mark.era, mark.revision)):
            self._has_new_marks |= marks.get(host, 0) < min(known, self._shrunk_at)
            marks[host] = known
        if host in self._hearing.heard:
            return False
        if not self._hearing.heard:
            self._began_s = time.monotonic()  # the rest may have been kept away for as long
        self._hearing.heard.add(host)
        if host in self._hearing.awaited and mark == Mark():
            self._hearing.forgot[host] = self._hearing.number
        self._hearing.awaited.discard(host)
        if self._hearing.is_over and not self._hearing.inherited:
            return False
        self._save()
        return True

    def note_current(self, launch: str, is_new: bool = False) -> None:
        """It works in its recorded generation, or has just formed one."""
        inherited, key = self._hearing.inherited, _key(launch)
        if launch == launch_name(launch) and key in inherited and (is_new or inherited[key]):
            inherited[key] = False
            if is_new:
                del inherited[key]
            self._save()

    def may_be_replaced(self, launch: str) -> bool:
        return self._hearing.inherited.get(_key(launch), False)

    def is_over(self) -> bool:
        """Whether every host has had its chance, and one has taken it if any has an agent."""
        hearing = self._hearing
        if not hearing.is_over and self._has_waited() and (hearing.heard or not self._agents()):
            hearing.is_over = True
            self._save()
        return hearing.is_over

    @property
    def restored_era(self) -> str:
        """While grants wait for the hosts. A grant that names it was made after the restore."""
        return self._hearing.era if self._hearing.is_restored else ""

    def can_judge(self, era: str = "") -> bool:
        """Rule 4. Until then a grant may be one whose revocation only the hosts remember."""
        is_newer = era == self._hearing.era or era in self._hearing.exempt
        return self.is_over() and (self._has_recalled() or is_newer)

    async def until_can_judge(self, era: str) -> None:
        due_s = time.monotonic() + HEARING_S + LOOK_S
        while not self.can_judge(era):
            if time.monotonic() > due_s:
                why, advice = "no agent has been heard since the controllers started", "start one"
                if self._hearing.is_restored and (who := shorten(compress(self._awaited()))):
                    why = f"the controllers have not heard {who} since a restore or a start"
                    advice = "start those agents, or drain those hosts"
                doubt = "so they cannot tell whether this grant has been revoked"
                raise Unavailable(f"{why}, {doubt}: {advice}")
            await asyncio.sleep(LOOK_S)

    def _awaited(self) -> list[str]:
        awaited, heard = self._hearing.awaited, self._hearing.heard
        if self._hearing.missing:
            awaited = awaited.union(host.name for host in self._hosts() if host.name not in heard)
        return sorted(filter(self._is_in_service, awaited))

    def _has_recalled(self) -> bool:
        """Whether the hosts have told of the revocations that a restore may have undone."""
        hearing = self._hearing
        has_any = self._has_notes or hearing.heard
        if hearing.is_restored and has_any and self._has_waited() and not self._awaited():
            hearing.is_restored, hearing.lost_agents = False, 0
            self._save()
        return not hearing.is_restored

    def _has_waited(self) -> bool:
        heard, is_late = self._hearing.heard, time.monotonic() > self._began_s + HEARING_S
        return is_late or (bool(heard) and len(heard) >= len(self._hosts()))

    def _vouching_for(self, record: Record, whole: Record) -> set[str]:
        """Rule 2. What hosts forgot no longer matters to a generation that is known as current."""
        hearing, key = self._hearing, _key(record.membership.group)
        made_in = parent_generation(record.membership)
        is_older = made_in is not None and made_in < whole.membership.generation - whole.resumptions
        if not (hearing.inherited[key] or is_older):
            return hearing.heard
        since = hearing.since.get(key, hearing.number)
        return hearing.heard - {host for host, number in hearing.forgot.items() if number >= since}

    def objection(
        self, record: Record, revision: int, whole: Record | None, joins: Sequence[Join]
    ) -> Wait | None:
        """`revision` is the record's, and `whole` is the record of its launch."""
        return self._unwitnessed(record, revision, joins) or self._unheard(record, whole, joins)

    def _unwitnessed(self, record: Record, revision: int, joins: Sequence[Join]) -> Wait | None:
        """Rule 5. A step shows that every host has entered the generation."""
        old, members = record.membership, list(filter(record.has_member, joins))
        has_stepped = any(join.progress.committed > old.committed_step for join in members)
        if has_stepped or old.generation == record.first_generation or not self._position.token:
            return None
        came, present = {join.host for join in members}, ranks_of(old.members)
        marks, revision = self._hearing.marks, min(record.formed_at or revision, revision)
        unaware = [m for m in old.members if m.host not in came and marks.get(m.host, 0) < revision]
        entering = ranks_of(join for join in joins if record.may_admit(join))
        aware = len((present - ranks_of(unaware)) | entering)
        former = present.union(r for r, its in record.unheard.items() if old.generation - 1 in its)
        if not unaware or former == present or aware >= QUORUM * len(former):
            return None
        most_former_hosts = len(old.members) + len(former - present)
        if len(old.members) - len(unaware) >= QUORUM * most_former_hosts:
            return None
        if all(0 < join.min_size <= aware for join in members):
            return None
        return Wait(
            f"no agent on {shorten(compress(m.host for m in unaware))} has been heard since the "
            "last reform, and no step has been made since. Fewer than half of the ranks from "
            "before it may go on only if min_size allows it"
        )

    def _unheard(self, record: Record, whole: Record | None, joins: Sequence[Join]) -> Wait | None:
        """Rule 3."""
        old = record.membership
        if _key(old.group) not in self._hearing.inherited or not old.members:
            return None
        heard = self._vouching_for(record, whole or record)
        came = ranks_of(join for join in joins if record.has_member(join))
        # A subgroup that has never reformed may not name its hosts.
        homes = {rank: m.host for m in (whole or record).membership.members for rank in m.ranks}
        hosts = [member.host or homes.get(member.ranks[0], "") for member in old.members]
        silent, lost, others = [], list[int](), list[int]()  # the last two count ranks by host
        for host, member in zip(hosts, old.members, strict=True):
            if host in heard or came.issuperset(member.ranks):
                others.append(len(member.ranks))
            else:
                silent.append(host)
                lost.append(len(member.ranks))
        if self.may_be_replaced(old.group) and any(join.admit for join in joins):
            if not self.is_over():
                return Wait("the controllers have just started, and are hearing the hosts")
            outside = sorted(set(self._agents()) - heard - set(hosts))
            if silent or len(outside) >= len(others):
                silent += outside
                lost += sorted(others, reverse=True)[: len(outside)]
        is_enough = old.share(len(lost), sum(lost)) >= QUORUM
        if not (is_enough or any(0 < join.min_size <= sum(lost) for join in joins)):
            return None
        who = shorten(compress(filter(None, silent))) or "some of its hosts"
        return Wait(
            f"no agent on {who} has been heard since the controllers started, with the --cache "
            "that it had. If they were restored from a backup or a snapshot, the launch may have "
            "gone on there: start those agents, or a new launch"
        )

    async def _lacks(self, testimony: Testimony) -> bool:
        mark = testimony.mark
        if mark.era == self._position.token and not self.knows(mark):
            await self.refresh()
        if mark.era and not self._position.includes(mark.era, mark.revision):
            return True
        for group, generation in list(testimony.generations.items())[:MAX_GENERATIONS]:
            if self._formed.get(group, 0) < generation:
                record, _ = await self._archive.read(group)
                if not record or record.membership.generation < generation:
                    return True
                self._formed[group] = record.membership.generation
        return False

    def _save(self) -> None:
        self._has_new_marks = False
        self._write(HEARING_KEY, msgspec.msgpack.encode(self._hearing))
