"""How a controller's new etcd member enters a running cluster: as a learner, then as a voter.

The candidate asks through `Sponsors`. A controller that votes answers with `admit` and `promote`.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets
import time
from collections.abc import Iterable
from urllib.parse import urlsplit

from timeweave.control.storage.lineage import Copy, pending_restore
from timeweave.control.storage.replicated.etcd_client import EtcdClient
from timeweave.control.storage.replicated.generation import PROBE_TIMEOUT_S
from timeweave.control.storage.replicated.neighbours import RETRY_S, Neighbours
from timeweave.control.storage.replicated.peers import (
    Admission,
    Candidate,
    Peer,
    Phase,
    Report,
)
from timeweave.errors import Unavailable

JOIN_WITHIN_S = 30.0


def member_url(index: int, address: str) -> str:
    """No two members ever have the same URL.

    A new etcd process takes the identity that a peer lists for its URL. If a lagging peer still
    listed the predecessor under that URL, the process would vote as it, with an empty log.
    """
    return f"https://{index}-{secrets.token_hex(8)}@{address}"


def controller_of(url: str) -> int:
    return int((urlsplit(url).username or "").partition("-")[0])


async def admit(etcd: EtcdClient, candidate: Candidate, neighbours: Neighbours) -> list[str]:
    """Replace a controller's former member by a learner. Returns every member's URL.

    A joining etcd must resolve every member's name, so those that have lost theirs go. That risks
    no commit, which needs a majority of the mirrors however few members etcd has.
    """
    nameless = candidate.unresolved and candidate.unresolved & await neighbours.unresolved()
    if len(nameless) >= neighbours.majority:  # then the name service is at fault
        nameless = frozenset()
    await etcd.revision(PROBE_TIMEOUT_S)  # so that the list is current
    for member in await etcd.members():
        owner = controller_of(member.urls[0])
        report = neighbours.reports.get(owner)
        # etcd allows one learner at a time, so one that has given up must make way.
        abandoned = member.learner and (not report or report.phase is not Phase.JOINING)
        if owner == candidate.index or abandoned or owner in nameless:
            await etcd.remove(member)
    return [member.urls[0] for member in await etcd.add_learner(candidate.url)]


async def promote(etcd: EtcdClient, candidate: Candidate) -> bool:
    """False if etcd no longer lists the candidate. Raises Unavailable until it has caught up."""
    await etcd.revision(PROBE_TIMEOUT_S)
    for member in await etcd.members():
        if member.urls == [candidate.url]:
            if member.learner:
                await etcd.promote(member)
            return True
    return False


class Sponsors:
    """The controllers that could admit this one.

    A generation begins only once a majority has been halted for it. Those promise to join no
    earlier one, so that no earlier one has a majority again. The promise is kept in memory, since
    a disk may be old. So this controller joins a generation only if

    1. it has promised or joined one since it started, and none that is later than this; or
    2. a majority of the controllers, asked just now, vote in it. Then no later one has begun.
    """

    def __init__(self, neighbours: Neighbours) -> None:
        self._neighbours = neighbours
        self.least: int | None = None  # the earliest generation that rule 1 allows

    def promise(self, generation: int) -> None:
        self.least = max(self.least or 0, generation)

    def latest(self) -> list[Report]:
        """Those of the latest generation that has a quorum, and that this one may join."""
        reports = self._neighbours.reports.values()
        able = [
            report
            for report in reports
            if report.quorum
            if self._allows(report.generation) or self._has_majority(report.generation, reports)
        ]
        number = max((report.generation for report in able), default=0)
        return [report for report in able if report.generation == number]

    def is_barred(self) -> bool:
        """Whether some generation has a quorum, and this controller may join none."""
        return any(it.quorum for it in self._neighbours.reports.values()) and not self.latest()

    async def choose(self) -> None:
        """Begin a join. Raises Unavailable unless the latest generation may still be joined."""
        number = self._any_report().generation
        if not self._allows(number):
            reports: list[Report] = []
            asked = [asyncio.create_task(_report_of(peer)) for peer in self._neighbours.others]
            try:
                for answer in asyncio.as_completed(asked):
                    reports += await answer
                    if self._has_majority(number, reports):
                        break
                else:
                    raise Unavailable("no majority of the controllers is voting")
            finally:
                for task in asked:
                    task.cancel()
        self.least = number

    async def check_nothing_pending(self, own: Copy, cluster: str) -> None:
        """Raises Unavailable if joining would replace a backup that can still be put in force.

        One that may be old is set aside, like any other history.
        """
        if not own.pending:
            return
        index, sponsor = self._neighbours.own_index, self._any()
        if pending_restore({index: own, sponsor.index: await sponsor.describe()}, cluster) == index:
            raise Unavailable(
                "a backup has been restored here, but the other controllers have kept running: "
                "restart them all at once, or empty this --data to drop the backup"
            )

    async def admission(self, candidate: Candidate) -> Admission:
        admitted = await self._admission(candidate)
        if not self._allows(admitted.generation):
            raise Unavailable("it was admitted to a generation that has ended")
        self.promise(admitted.generation)
        return admitted

    async def _admission(self, candidate: Candidate) -> Admission:
        """Another may be the learner. It rests after a failure, and this one then has its turn."""
        deadline_s = time.monotonic() + JOIN_WITHIN_S + 2 * PROBE_TIMEOUT_S
        while time.monotonic() < deadline_s:
            sponsor = self._any()
            with contextlib.suppress(Unavailable):
                return await sponsor.admit(candidate)
            await asyncio.sleep(RETRY_S)
        return await self._any().admit(candidate)

    async def promotion(self, candidate: Candidate) -> None:
        deadline_s = time.monotonic() + JOIN_WITHIN_S
        listed = None
        while listed is None:
            await asyncio.sleep(RETRY_S)
            sponsor = self._any()
            try:
                listed = await sponsor.promote(candidate)
            except Unavailable:
                if time.monotonic() > deadline_s:
                    raise
        if not listed:
            raise Unavailable("its learner was removed")

    def _allows(self, generation: int) -> bool:
        return self.least is not None and generation >= self.least

    def _has_majority(self, generation: int, reports: Iterable[Report]) -> bool:
        return sum(it.generation == generation for it in reports) >= self._neighbours.majority

    def _any(self) -> Peer:
        return self._neighbours.peers[self._any_report().index]

    def _any_report(self) -> Report:
        if not (sponsors := self.latest()):
            raise Unavailable("the other controllers have no quorum")
        return secrets.choice(sponsors)


async def _report_of(peer: Peer) -> list[Report]:
    with contextlib.suppress(Unavailable):
        return [await peer.report()]
    return []
