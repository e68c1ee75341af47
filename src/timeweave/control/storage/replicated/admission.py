"""How a controller's new etcd member enters a running cluster: as a learner, then as a voter.

The candidate asks through `Sponsors`. A controller that votes answers with `admit` and `promote`.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets
import time
from urllib.parse import urlsplit

from timeweave.control.storage.lineage import pending_restore
from timeweave.control.storage.replicated.etcd_client import EtcdClient
from timeweave.control.storage.replicated.generation import PROBE_TIMEOUT_S
from timeweave.control.storage.replicated.neighbours import RETRY_S, Neighbours
from timeweave.control.storage.replicated.peers import (
    Admission,
    Candidate,
    Peer,
    Phase,
    Report,
    generation_of,
)
from timeweave.control.storage.sqlite_store import SqliteStore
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
    """The controllers that could admit this one."""

    def __init__(self, neighbours: Neighbours, mirror: SqliteStore) -> None:
        self._neighbours, self._mirror = neighbours, mirror
        self.least = 0  # it has promised to join no earlier generation, though one may live on

    def latest(self) -> list[Report]:
        """Those of the latest generation that has a quorum.

        A founder is a quorum by itself, and may be one that an operator has gone on without. So it
        is passed over if the mirror is later. A generation that a majority votes in is in force
        whatever the mirror says, which may be from another history.
        """
        least = generation_of(self._mirror.latest)
        able = [
            report
            for report in self._neighbours.reports.values()
            if report.quorum and report.generation >= self.least
            if report.backed or report.ready or report.generation >= least
        ]
        number = max((report.generation for report in able), default=0)
        return [report for report in able if report.generation == number]

    async def check_nothing_pending(self, cluster: str) -> None:
        """Raises Unavailable if joining would replace a backup that can still be put in force.

        One that may be old is set aside, like any other history.
        """
        index, own = self._neighbours.own_index, self._mirror.describe()
        if not own.pending:
            return
        sponsor = self._any()
        if pending_restore({index: own, sponsor.index: await sponsor.describe()}, cluster) == index:
            raise Unavailable(
                "a backup has been restored here, but the other controllers have kept running: "
                "restart them all at once, or empty this --data to drop the backup"
            )

    async def admission(self, candidate: Candidate) -> Admission:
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

    def _any(self) -> Peer:
        if not (sponsors := self.latest()):
            raise Unavailable("the other controllers have no quorum")
        return self._neighbours.peers[secrets.choice(sponsors).index]
