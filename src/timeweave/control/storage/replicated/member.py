"""One controller's part in the etcd cluster: waiting, then founding or joining, then voting."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from pathlib import Path

import msgspec

from timeweave.control.lifetimes import Work, race, stop
from timeweave.control.storage.disk import HUNG, STALL_S
from timeweave.control.storage.files import Fetcher
from timeweave.control.storage.lineage import (
    LINEAGE_KEY,
    OVERRULED_KEY,
    PENDING_KEY,
    RESTORED_KEY,
    Copy,
    Position,
)
from timeweave.control.storage.replicated import admission, recovery
from timeweave.control.storage.replicated.admission import (
    JOIN_WITHIN_S,
    Sponsors,
    controller_of,
    member_url,
)
from timeweave.control.storage.replicated.candidacy import Candidacy
from timeweave.control.storage.replicated.etcd_client import EtcdClient
from timeweave.control.storage.replicated.etcd_process import EtcdSetup, run_etcd
from timeweave.control.storage.replicated.generation import Generation
from timeweave.control.storage.replicated.neighbours import MISSES_TO_SUSPECT, RETRY_S, Neighbours
from timeweave.control.storage.replicated.peers import (
    GENERATION_SHIFT,
    REPORT_EVERY_S,
    Admission,
    Candidate,
    Order,
    Phase,
    Records,
    Report,
    generation_of,
)
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import (
    ABSENT,
    FORMAT_KEY,
    FORMAT_VERSION,
    new_epoch,
    why_unreadable,
)
from timeweave.errors import Unavailable
from timeweave.remote.durable import write_durably
from timeweave.remote.statedir import StateDir

log = logging.getLogger(__name__)

BACK_OFF_S = 1.0
SETTLE_S = 1.0  # in which a founder hears that it has a majority, and claims the lead
MAX_GENERATION = 1 << (62 - GENERATION_SHIFT)


class Member:
    def __init__(
        self,
        neighbours: Neighbours,
        etcd_address: str,
        setup: EtcdSetup,
        mirror: SqliteStore,
        fetcher: Fetcher,
        promise_file: Path,
        state: StateDir,
    ) -> None:
        self.index, self.changed = neighbours.own_index, neighbours.changed
        self.neighbours = neighbours
        self.candidacy = Candidacy(neighbours, mirror)
        self.generation: Generation | None = None  # while voting
        self.trouble = self._obstacle = ""
        self._etcd_address, self._setup, self._mirror = etcd_address, setup, mirror
        self._fetcher, self._cluster = fetcher, state.identity
        self._sponsors = Sponsors(neighbours)
        self._promise_file = promise_file
        self._promised = 0
        with contextlib.suppress(OSError, ValueError):  # damaged is no worse than empty
            self._promised = int(promise_file.read_bytes()) % MAX_GENERATION
        self._phase = Phase.WAITING
        self._life = secrets.token_hex(8)
        self._quorum = self._few = self._proven = False
        self._running: asyncio.Task[None] | None = None
        self._not_before_s = 0.0
        self._admitting = asyncio.Lock()

    def report(self) -> Report:
        serving = not self.why_not_ready()
        self._proven |= serving
        return Report(
            index=self.index,
            life=self._life,
            phase=self._phase,
            mirrored=self._mirror.latest,
            promised=max(self._promised, generation_of(self._mirror.latest)),
            generation=self.generation.number if self.generation else 0,
            quorum=self._quorum,
            ready=serving and self.candidacy.stands(),
            hears=self.candidacy.rivals(),
            format=FORMAT_VERSION,
            backed=self._is_backed(),
            serving=serving,
            stalled=self._mirror.watchdog.stalled,
            stranded=self.candidacy.stranded,
            obstacle=self._obstacle,
            etcd=self._setup.program.version,
            few=self._few,
            proven=self._proven,
            least=self._sponsors.least or 0,
            barred=self._phase is Phase.WAITING and self._sponsors.is_barred(),
        )

    def why_not_ready(self) -> str:
        silent = "; ".join(self.neighbours.silent.values())
        if self._mirror.watchdog.stalled:
            return HUNG
        reports = self.neighbours.reports
        must_wait = (
            self._proven + sum(r.proven for r in reports.values()) < self.neighbours.majority
        )
        if self._phase is Phase.WAITING and silent and must_wait and not self._sponsors.latest():
            lost = " ".join(f"--without {index}" for index in sorted(self.neighbours.silent))
            can_recover = len(self.neighbours.silent) < self.neighbours.majority
            advice = f". If lost for good, run `timeweave recover {lost}`" if can_recover else ""
            return f"waiting for every controller, as any may have later data ({silent}){advice}"
        coordinator = reports.get(min([self.index, *reports]))
        obstacle = coordinator.obstacle if coordinator else self._obstacle
        if self.generation is None or (obstacle and not self._quorum):
            return f"{self._phase}: {obstacle or self.trouble or 'catching up'}"
        if not self._is_backed():
            return f"not in touch with a majority of the controllers ({silent or 'not all vote'})"
        if self.generation.is_behind():
            return "catching up"
        return why_unreadable(self._mirror.value(FORMAT_KEY))

    def _is_backed(self) -> bool:
        if self.generation is None or not self._quorum:
            return False
        number = self.generation.number
        with_us = 1 + sum(r.generation == number for r in self.neighbours.reports.values())
        return with_us >= self.neighbours.majority

    async def next_report(self, last: Report | None) -> Report:
        await self.changed.until(lambda: self.report() != last, REPORT_EVERY_S)
        return self.report()

    async def halt(self, order: Order) -> Report:
        self._check_life(order)
        self._life = life = secrets.token_hex(8)
        self._not_before_s = time.monotonic() + RETRY_S
        self._sponsors.promise(order.generation)
        await self._stop()
        if order.generation > self._promised and not self._mirror.watchdog.stalled:
            # The coordinator needs only a majority's promises.
            with contextlib.suppress(OSError):
                async with asyncio.timeout(STALL_S):
                    await asyncio.to_thread(self._write_promised, order.generation)
                self._promised = order.generation
        self._check_life(Order(life, order.generation))
        return self.report()

    async def describe(self, _: None) -> Copy:
        return self._mirror.describe()

    async def promise(self, order: Order) -> bool:
        self._check_waiting(order)
        if not self._mirror.watchdog.stalled:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(STALL_S):
                    await self._mirror.promise(order.lineage)
                    self._check_waiting(order)
                    await self._setup.make_room()
                    self._check_waiting(order)
                    return True
        return False

    async def records(self, _: None = None) -> Records:
        while True:  # a write that was under way at the halt may end in between
            position, entries = self._mirror.describe().position, await self._mirror.scan("")
            if position == self._mirror.describe().position:
                return Records(position, {entry.key: entry.value for entry in entries})

    async def found(self, order: Order) -> Report:
        self._check_waiting(order)
        self._start(Phase.FOUNDING, self._found(order))
        return self.report()

    async def admit(self, candidate: Candidate) -> Admission:
        async with self._admitting:
            generation = self.voting()
            members = await admission.admit(generation.etcd, candidate, self.neighbours)
            return Admission(generation.number, members)

    async def promote(self, candidate: Candidate) -> bool:
        return await admission.promote(self.voting().etcd, candidate)

    def voting(self) -> Generation:
        if self.generation is None or not self._quorum:
            raise Unavailable(self.why_not_ready())
        return self.generation

    async def run(self) -> None:
        coordinator = recovery.Coordinator(self.neighbours.peers, self.index, self._cluster)
        try:
            while True:
                await asyncio.sleep(RETRY_S)
                now_s = time.monotonic()
                reports = [self.report(), *self.neighbours.reports.values()]
                coordinator.observe(reports)
                if not recovery.leaderless(reports):
                    self._obstacle = ""
                sponsors = self._sponsors.latest()
                if self.generation and sponsors and sponsors[0].generation > self.generation.number:
                    await self._stop()  # the others have recovered without this one
                elif now_s >= self._not_before_s:
                    if self._phase is Phase.WAITING and sponsors:
                        self._start(Phase.JOINING, self._join())
                    await self._recover_if_needed(coordinator, reports)
        finally:
            await self._stop()

    async def _recover_if_needed(
        self, coordinator: recovery.Coordinator, reports: list[Report]
    ) -> None:
        try:
            if await coordinator.recover_if_needed(reports):
                self._obstacle = ""
        except Unavailable as error:
            self._obstacle = str(error)
            self._fail(error)

    def _write_promised(self, generation: int) -> None:
        with self._mirror.watchdog.timing():
            write_durably(self._promise_file, b"%d" % generation)

    def _check_waiting(self, order: Order) -> None:
        self._check_life(order)
        if self._phase is not Phase.WAITING:
            raise Unavailable("it is already running")

    def _check_life(self, order: Order) -> None:
        if order.life != self._life:
            raise Unavailable("it has changed since it was asked")

    def _start(self, phase: Phase, life: Work) -> None:
        self._phase, self._life = phase, secrets.token_hex(8)
        self._running = asyncio.create_task(life)
        self._running.add_done_callback(self._ended)
        self.changed.notify()

    def _ended(self, life: asyncio.Task[None]) -> None:
        self._phase, self._running = Phase.WAITING, None
        self.changed.notify()
        if not life.cancelled() and (error := life.exception()):
            self._fail(error)

    def _fail(self, error: BaseException) -> None:
        if str(error) != self.trouble:
            unexpected = None if isinstance(error, Unavailable | OSError) else error
            log.warning("not voting", extra={"cause": str(error)}, exc_info=unexpected)
        self.trouble = str(error)
        self._not_before_s = time.monotonic() + BACK_OFF_S

    async def _stop(self) -> None:
        if self._running:
            await stop(self._running)

    async def _found(self, order: Order) -> None:
        """A coordinator in the middle of an upgrade from 0.3 names no source."""
        if order.source is None or order.position == self._mirror.describe().position:
            records = await self.records()
        else:
            records = await self.neighbours.peers[order.source].records()
        if order.position not in (None, records.position):
            raise Unavailable("the copy to found from has changed")
        lineage = order.lineage or records.position.continued(self._cluster)
        values = records.values | {LINEAGE_KEY: msgspec.msgpack.encode(lineage)}
        for key in PENDING_KEY, RESTORED_KEY:
            values.pop(key, None)
        if order.begins_epoch:
            values |= new_epoch()
        if order.overruled:
            values[OVERRULED_KEY] = msgspec.msgpack.encode(order.overruled)
        url = member_url(self.index, self._etcd_address)
        async with run_etcd(self._setup, url, [url]) as (etcd, ended):
            await race(ended, self._load_and_vote(self._generation(order.generation, etcd), values))

    async def _load_and_vote(self, generation: Generation, values: dict[str, bytes]) -> None:
        await generation.read_revision(JOIN_WITHIN_S)
        await generation.load(values)
        await self._vote(generation)

    async def _join(self) -> None:
        await self._sponsors.check_nothing_pending(self._mirror.describe(), self._cluster)
        await self._sponsors.choose()
        await self._setup.make_room()
        url = member_url(self.index, self._etcd_address)
        candidate = Candidate(self.index, url, await self.neighbours.unresolved())
        admitted = await self._sponsors.admission(candidate)
        async with run_etcd(self._setup, candidate.url, admitted.members) as (etcd, ended):
            generation = self._generation(admitted.generation, etcd)
            await race(ended, self._learn_and_vote(candidate, generation))

    async def _learn_and_vote(self, candidate: Candidate, generation: Generation) -> None:
        await self._sponsors.promotion(candidate)
        await generation.read_revision(JOIN_WITHIN_S)
        await self._vote(generation)

    def _generation(self, number: int, etcd: EtcdClient) -> Generation:
        return Generation(number, etcd, self._mirror, self.neighbours, self._fetcher)

    async def _vote(self, generation: Generation) -> None:
        await generation.replace_mirror()
        self._phase, self.generation = Phase.VOTING, generation
        self._quorum, self.trouble = True, ""
        self.changed.notify()
        log.info("voting", extra={"generation": generation.number})
        try:
            watches = self._probe(generation), self._adopt(generation), self._watch_disk()
            await race(generation.follow(), generation.roll_call.run(), *watches)
        finally:
            generation.end()
            self.generation, self._quorum, self._few = None, False, False
            self.candidacy.rank(set(), None)

    async def _watch_disk(self) -> None:
        while True:
            await asyncio.sleep(BACK_OFF_S)
            if self.why_not_ready():
                await self._setup.try_disk()

    async def _adopt(self, generation: Generation) -> None:
        """Give a generation that an earlier release founded an era, which takes all of it over."""
        while self._mirror.value(LINEAGE_KEY) is None:
            end = Position((), ((generation.number + 1) << GENERATION_SHIFT) - 1)
            lineage = msgspec.msgpack.encode(end.continued(self._cluster))
            with contextlib.suppress(Unavailable):
                await generation.commit({LINEAGE_KEY: lineage}, {LINEAGE_KEY: ABSENT})
            await asyncio.sleep(BACK_OFF_S)
        await asyncio.Event().wait()

    async def _probe(self, generation: Generation) -> None:
        """Track the quorum, and who could lead."""
        misses, settled_s = 0, time.monotonic() + SETTLE_S
        while True:
            ready = self.candidacy.rivals_by_hearsay()  # before the read, which a dead leader fails
            try:
                await generation.probe()
                members = await generation.etcd.members()
                self._few = sum(not each.learner for each in members) < self.neighbours.majority
                member = await generation.etcd.leader_among(members)
                misses = 0
            except Unavailable:
                misses += 1
            self._quorum = misses < MISSES_TO_SUSPECT
            if not misses:
                ready.discard(self.index)
                if self.report().ready:
                    ready.add(self.index)
                first = controller_of(member.urls[0]) if member else None
                if first in ready or time.monotonic() > settled_s:
                    self.candidacy.rank(ready, first)
            if self.candidacy.leader == self.index and not misses:
                await generation.compact()
            self.changed.notify()
            await asyncio.sleep(RETRY_S if misses else REPORT_EVERY_S)
