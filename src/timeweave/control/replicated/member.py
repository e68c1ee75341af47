"""One controller's part in the etcd cluster: waiting, then founding or joining, then voting."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from timeweave.control.disk import write_durably
from timeweave.control.replicated import recovery
from timeweave.control.replicated.etcd_client import EtcdClient
from timeweave.control.replicated.etcd_process import EtcdSetup, run_etcd
from timeweave.control.replicated.generation import PROBE_TIMEOUT_S, Generation
from timeweave.control.replicated.neighbours import MISSES_TO_SUSPECT, RETRY_S, Neighbours
from timeweave.control.replicated.peers import (
    REPORT_EVERY_S,
    Admission,
    Candidate,
    Order,
    Peer,
    Phase,
    Report,
    generation_of,
)
from timeweave.control.sqlite_store import SqliteStore
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable

log = logging.getLogger(__name__)

JOIN_WITHIN_S = 30.0
BACK_OFF_S = 1.0
COORDINATOR = 0  # recovery needs every controller anyway, so a fixed one can run it


def member_url(index: int, address: str) -> str:
    """No two members ever have the same URL.

    A new etcd process takes the identity that a peer lists for its URL. If a lagging peer still
    listed the predecessor under that URL, the process would vote as it, with an empty log.
    """
    return f"https://{index}-{secrets.token_hex(8)}@{address}"


def controller_of(url: str) -> int:
    return int((urlsplit(url).username or "").partition("-")[0])


class Member:
    def __init__(
        self,
        index: int,
        peers: list[Peer],
        etcd_address: str,
        setup: EtcdSetup,
        mirror: SqliteStore,
        promise_file: Path,
    ) -> None:
        self.index = index
        self.changed = Signal()
        self.neighbours = Neighbours(peers, index, self.changed)
        self.generation: Generation | None = None  # while voting
        self.restored: Generation | None = None  # the last one whose files were fetched
        self.trouble = ""
        self._etcd_address, self._setup, self._mirror = etcd_address, setup, mirror
        self._promise_file = promise_file
        self._promised = 0
        with contextlib.suppress(FileNotFoundError, ValueError):  # damaged is no worse than empty
            self._promised = int(promise_file.read_bytes())
        self._phase = Phase.WAITING
        self._life = secrets.token_hex(8)
        self._quorum = False
        self._candidates: list[int] = []  # the ready controllers, in order of their claim to lead
        self._running: asyncio.Task[None] | None = None
        self._not_before_s = 0.0
        self._admitting = asyncio.Lock()

    @property
    def leader(self) -> int | None:
        """A change of leader loses the solves under way, so a ready one is never replaced."""
        if self.generation and self.generation.incumbent in self._candidates:
            return self.generation.incumbent
        return next(iter(self._candidates), None)

    def report(self) -> Report:
        return Report(
            index=self.index,
            life=self._life,
            phase=self._phase,
            mirrored=self._mirror.latest,
            promised=max(self._promised, generation_of(self._mirror.latest)),
            generation=self.generation.number if self.generation else 0,
            quorum=self._quorum,
            ready=not self.why_not_ready(),
            hears=self.neighbours.ready(),
        )

    def why_not_ready(self) -> str:
        silent = "; ".join(self.neighbours.silent.values())
        if self._phase is Phase.WAITING and silent and not self._sponsors():
            lost = " ".join(f"--without {index}" for index in sorted(self.neighbours.silent))
            can_recover = len(self.neighbours.silent) < self.neighbours.majority
            advice = f". If lost for good, run `timeweave recover {lost}`" if can_recover else ""
            return f"waiting for every controller, as any may have later data ({silent}){advice}"
        if self.generation is None:
            return f"{self._phase}: {self.trouble or 'catching up'}"
        number = self.generation.number
        with_us = 1 + sum(r.generation == number for r in self.neighbours.reports.values())
        if not self._quorum or with_us < self.neighbours.majority:
            return f"not in touch with a majority of the controllers ({silent or 'not all vote'})"
        if self.restored is not self.generation:
            return self.trouble or "restoring schedules"
        return ""

    async def next_report(self, last: Report | None) -> Report:
        await self.changed.until(lambda: self.report() != last, REPORT_EVERY_S)
        return self.report()

    async def halt(self, order: Order) -> Report:
        self._check_life(order)
        self._life = life = secrets.token_hex(8)
        self._not_before_s = time.monotonic() + RETRY_S
        await self._stop()
        await self._mirror.revision()  # queues behind any write under way, so the mirror is final
        if order.generation > self._promised:
            with contextlib.suppress(OSError):  # the coordinator needs only a majority's promises
                await asyncio.to_thread(write_durably, self._promise_file, b"%d" % order.generation)
                self._promised = order.generation
        self._check_life(Order(life, order.generation))
        return self.report()

    async def found(self, order: Order) -> Report:
        self._check_life(order)
        if self._phase is not Phase.WAITING:
            raise Unavailable("it is already running")
        self._start(Phase.FOUNDING, self._found(order.generation))
        return self.report()

    async def admit(self, candidate: Candidate) -> Admission:
        """Replace a controller's former member by a learner."""
        async with self._admitting:
            generation = self.voting()
            await generation.etcd.revision(PROBE_TIMEOUT_S)  # so that the list is current
            for member in await generation.etcd.members():
                owner = controller_of(member.urls[0])
                report = self.neighbours.reports.get(owner)
                # etcd allows one learner at a time, so one that has given up must make way.
                abandoned = member.learner and (not report or report.phase is not Phase.JOINING)
                if owner == candidate.index or abandoned:
                    await generation.etcd.remove(member)
            members = await generation.etcd.add_learner(candidate.url)
            return Admission(generation.number, [member.urls[0] for member in members])

    async def promote(self, candidate: Candidate) -> bool:
        etcd = self.voting().etcd
        await etcd.revision(PROBE_TIMEOUT_S)
        for member in await etcd.members():
            if member.urls == [candidate.url]:
                if member.learner:
                    await etcd.promote(member)
                return True
        return False

    def voting(self) -> Generation:
        if self.generation is None or not self._quorum:
            raise Unavailable(self.why_not_ready())
        return self.generation

    async def run(self) -> None:
        leaderless_since_s = time.monotonic()
        try:
            while True:
                await asyncio.sleep(RETRY_S)
                now_s = time.monotonic()
                reports = [self.report(), *self.neighbours.reports.values()]
                if self.neighbours.silent or not recovery.leaderless(reports):
                    leaderless_since_s = now_s
                sponsors = self._sponsors()
                if self.generation and sponsors and sponsors[0].generation > self.generation.number:
                    await self._stop()  # an operator has recovered the others without this one
                elif now_s < self._not_before_s:
                    continue
                elif self._phase is Phase.WAITING and sponsors:
                    self._start(Phase.JOINING, self._join())
                elif self.index == COORDINATOR and not self.neighbours.silent:
                    await self._recover_if_needed(reports, now_s - leaderless_since_s)
        finally:
            await self._stop()

    async def _recover_if_needed(self, reports: list[Report], leaderless_s: float) -> None:
        try:
            if recovery.needs_recovery(reports, leaderless_s):
                reports = await recovery.survey(self.neighbours.peers)
                if recovery.needs_recovery(reports, leaderless_s):
                    await recovery.recover(self.neighbours.peers, reports)
        except Unavailable as error:
            self._fail(error)

    def _sponsors(self) -> list[Report]:
        """The controllers that could admit this one, the latest generation's first."""
        oldest = generation_of(self._mirror.latest)
        able = [r for r in self.neighbours.reports.values() if r.quorum and r.generation >= oldest]
        return sorted(able, key=lambda report: -report.generation)

    def _sponsor(self) -> Peer:
        sponsors = self._sponsors()
        if not sponsors:
            raise Unavailable("the other controllers have no quorum")
        latest = [report for report in sponsors if report.generation == sponsors[0].generation]
        return self.neighbours.peers[secrets.choice(latest).index]

    def _check_life(self, order: Order) -> None:
        if order.life != self._life:
            raise Unavailable("it has changed since it was asked")

    def _start(self, phase: Phase, life: Coroutine[Any, Any, None]) -> None:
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
        if running := self._running:
            if not running.cancelling():
                running.cancel()
            await asyncio.wait([running])

    async def _found(self, number: int) -> None:
        url = member_url(self.index, self._etcd_address)
        async with run_etcd(self._setup, url, [url]) as (etcd, ended):
            await _first(ended, self._load_and_vote(self._generation(number, etcd)))

    async def _load_and_vote(self, generation: Generation) -> None:
        await _wait_for_answer(generation.etcd)
        await generation.load()
        await self._vote(generation)

    async def _join(self) -> None:
        self._setup.make_room()
        candidate = Candidate(self.index, member_url(self.index, self._etcd_address))
        admission = await self._admission(candidate)
        async with run_etcd(self._setup, candidate.url, admission.members) as (etcd, ended):
            generation = self._generation(admission.generation, etcd)
            await _first(ended, self._learn_and_vote(candidate, generation))

    async def _admission(self, candidate: Candidate) -> Admission:
        for _ in range(20):  # another controller may be the learner just now
            sponsor = self._sponsor()
            with contextlib.suppress(Unavailable):
                return await sponsor.admit(candidate)
            await asyncio.sleep(RETRY_S)
        return await self._sponsor().admit(candidate)

    async def _learn_and_vote(self, candidate: Candidate, generation: Generation) -> None:
        deadline_s = time.monotonic() + JOIN_WITHIN_S
        listed = None
        while listed is None:
            await asyncio.sleep(RETRY_S)
            sponsor = self._sponsor()
            try:
                listed = await sponsor.promote(candidate)
            except Unavailable:
                if time.monotonic() > deadline_s:
                    raise
        if not listed:
            raise Unavailable("its learner was removed")
        await _wait_for_answer(generation.etcd)
        await self._vote(generation)

    def _generation(self, number: int, etcd: EtcdClient) -> Generation:
        return Generation(number, etcd, self._mirror, self.neighbours, self.changed)

    async def _vote(self, generation: Generation) -> None:
        await generation.replace_mirror()
        self._phase, self.generation, self._quorum, self.trouble = (
            Phase.VOTING,
            generation,
            True,
            "",
        )
        self.changed.notify()
        log.info("voting", extra={"generation": generation.number})
        try:
            await _first(generation.follow(), self._probe(generation))
        finally:
            self.generation, self._quorum, self._candidates = None, False, []

    async def _probe(self, generation: Generation) -> None:
        """Track the quorum, and who could lead: first the controller of etcd's leader."""
        misses = 0
        while True:
            ready = self.neighbours.ready_by_hearsay()  # before the read, which a dead leader fails
            try:
                await generation.etcd.revision(PROBE_TIMEOUT_S)
                member = await generation.etcd.leader()
                misses = 0
            except Unavailable:
                misses += 1
            self._quorum = misses < MISSES_TO_SUSPECT
            if not misses:
                if not self.why_not_ready():
                    ready.add(self.index)
                first = controller_of(member.urls[0]) if member else None
                self._candidates = sorted(ready, key=lambda index: (index != first, index))
            if self.leader == self.index and not misses:
                await generation.compact()
            self.changed.notify()
            await asyncio.sleep(RETRY_S if misses else REPORT_EVERY_S)


async def _wait_for_answer(etcd: EtcdClient) -> None:
    deadline_s = time.monotonic() + JOIN_WITHIN_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(Unavailable):
            await etcd.revision(PROBE_TIMEOUT_S)
            return
        await asyncio.sleep(0.02)
    raise Unavailable("etcd did not start")


async def _first(*jobs: asyncio.Task[None] | Coroutine[Any, Any, None]) -> None:
    """Run until one job ends, and raise what it raised."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()
