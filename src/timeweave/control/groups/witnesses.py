"""Asks the hosts whether the store has been taken back, which nothing on its own machine can tell.

A snapshot looks just like a restart. So in each *era* of the store, which begins whenever all
controllers start, every agent testifies to what it remembers:

1. If that is something that the store lacks, a new epoch begins, as in `restores`.
2. Otherwise its host has had no part in any lost generation, and is *heard*.
3. A launch from before the era does not go on while the unheard hosts are enough to have gone on
   without the rest. Under `run` those outside the launch count too, as its replacements, until the
   launch has been seen to work or has gone on.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable, Collection, Sequence

import msgspec
from cachetools import LRUCache
from xxhash import xxh3_64_intdigest

from timeweave.control.groups.archive import KEPT_RECORDS, PREFIX, Archive
from timeweave.control.groups.generations import Record, Wait, ranks_of
from timeweave.control.storage.lineage import LINEAGE_KEY, Position
from timeweave.control.storage.store import EPOCH_KEY, Store, new_epoch
from timeweave.errors import Unavailable
from timeweave.model.hostlist import compress
from timeweave.model.membership import QUORUM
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


def _key(group: str) -> int:
    return xxh3_64_intdigest(launch_name(group).encode())


class Witnesses:
    def __init__(
        self,
        store: Store,
        write: Callable[[str, bytes], None] = lambda key, value: None,
        agents: Callable[[], Collection[str]] = tuple,
        host_count: Callable[[], int] = int,
    ) -> None:
        """`write` stores a value soon. `agents` are the hosts on which one has ever run."""
        self._store, self._write, self._agents, self._host_count = store, write, agents, host_count
        self._archive = Archive(store, tuple, {})
        self._formed: LRUCache[str, int] = LRUCache(KEPT_RECORDS)  # one read serves all hosts
        self._hearing, self._position = _Hearing(), Position()
        self._began_s = time.monotonic()
        self.epoch = ""  # if one has begun in this term

    @property
    def mark(self) -> Mark:
        return Mark(self._position.token, self._position.revision)

    async def load(self) -> None:
        keys = LINEAGE_KEY, HEARING_KEY
        lineage, stored = await asyncio.gather(*map(self._store.get, keys))
        self._position = Position.of(lineage.value if lineage else None, 0)
        await self.refresh()
        if stored:
            self._hearing = msgspec.msgpack.decode(stored.value, type=_Hearing)
        if (eras := self._position.lineage) and self._hearing.era != eras[-1].token:
            groups = (entry.key.removeprefix(PREFIX) for entry in await self._store.scan(PREFIX))
            inherited = dict.fromkeys(map(_key, groups), True)
            self._hearing = _Hearing(eras[-1].token, not eras[-1].after, set(), inherited)
            self._save()
        self._began_s = time.monotonic()

    async def refresh(self) -> None:
        revision = await self._store.revision()
        self._position = Position(self._position.lineage, max(revision, self._position.revision))
        self.is_over()

    def knows(self, mark: Mark) -> bool:
        """Whether it was given out in this era, and so to an agent that has testified."""
        return mark.era == self._position.token and mark.revision <= self._position.revision

    async def judge(self, host: str, testimony: Testimony) -> None:
        """Rule 1."""
        if not self.epoch and await self._lacks(testimony) and not self.epoch:
            log.warning("the store lacks changes that a host remembers", extra={"host": host})
            self._write(EPOCH_KEY, epoch := new_epoch()[EPOCH_KEY])
            self.epoch = epoch.decode()

    def note_heard(self, host: str) -> bool:
        """Returns whether that is news."""
        if host in self._hearing.heard:
            return False
        if not self._hearing.heard:
            self._began_s = time.monotonic()  # the rest may have been kept away for as long
        self._hearing.heard.add(host)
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
        if not hearing.is_over:
            is_late = time.monotonic() > self._began_s + HEARING_S
            if hearing.heard:
                hearing.is_over = is_late or len(hearing.heard) >= self._host_count()
            else:
                hearing.is_over = is_late and not self._agents()
            if hearing.is_over:
                self._save()
        return hearing.is_over

    async def until_over(self) -> None:
        """Until then a grant may be one whose revocation only the hosts remember."""
        due_s = time.monotonic() + HEARING_S + LOOK_S
        while not self.is_over():
            if time.monotonic() > due_s:
                raise Unavailable(
                    "no agent has been heard since the controllers started, so they cannot tell "
                    "whether this grant has been revoked"
                )
            await asyncio.sleep(LOOK_S)

    def objection(self, record: Record, whole: Record | None, joins: Sequence[Join]) -> Wait | None:
        """Rule 3. `whole` is the record of its launch."""
        old, heard = record.membership, self._hearing.heard
        if _key(old.group) not in self._hearing.inherited or not old.members:
            return None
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
            f"no agent on {who} has been heard since the controllers started. If they were "
            "restored from a backup or a snapshot, the launch may have gone on there: start those "
            "agents, or a new launch"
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
        self._write(HEARING_KEY, msgspec.msgpack.encode(self._hearing))
