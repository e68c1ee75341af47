"""Founding a generation: at the first start, after power loss, or whenever the quorum is gone.

Whatever was acknowledged is in a majority of the mirrors, so it is in the one that `in_force` picks
even if a minority of the disks came back old, empty, damaged or from another history. With one
mirror unseen that no longer follows, so only an operator may leave a controller out, unless a
majority are *proven*: they have run since they were current, so none of them has an old disk.

1. Halt every controller's etcd member. Each controller begins a new life.
2. Ask them all again. If all are still in those lives, then at one moment no member ran anywhere.
   Members never restart, so every earlier generation is over and nothing more is acknowledged.
   Silent ones may have members, but are no majority, and the rest promise not to join them.
3. Choose the mirror in force, and have the disks promise themselves to an era that follows it.
4. Order one of those to found the next generation from that mirror, if still in that life.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import ssl
import time
from collections.abc import Collection, Sequence

from timeweave.control.storage.lineage import (
    Copy,
    Position,
    eras_of,
    in_force,
    pending_restore,
    with_abandoned,
)
from timeweave.control.storage.replicated.credentials import Credentials
from timeweave.control.storage.replicated.peers import (
    Order,
    Peer,
    Phase,
    Report,
    generation_of,
    peer_session,
)
from timeweave.errors import InputError, Unavailable
from timeweave.remote.statedir import StateDir

log = logging.getLogger(__name__)

STUCK_AFTER_S = 10.0
FOUNDERS_TURN_S = 15.0  # in which a majority joins it. Each further founder gets that much more
# The controllers left out may have seen generations that the rest have not. Theirs must rank lower.
_SKIPPED_GENERATIONS = 1024


def leaderless(reports: Collection[Report]) -> bool:
    return not any(r.quorum or (r.phase is Phase.FOUNDING and not r.stalled) for r in reports)


def lacks_members(reports: Collection[Report]) -> bool:
    """A founder is a quorum by itself, though the others may be unable to join it."""
    if leaderless(reports):
        return False
    is_shut = any(r.barred for r in reports) and not any(r.backed for r in reports)
    return is_shut or leaderless([r for r in reports if not r.few])


class Coordinator:
    """Decides when to found a generation. Of the controllers that hear each other, one does."""

    def __init__(self, peers: Sequence[Peer], own_index: int, cluster: str) -> None:
        self._peers, self._own_index, self._cluster = peers, own_index, cluster
        self._state: object = None
        self._since_s = time.monotonic()
        self._tried: set[int] = set()  # as founders, since a generation last had a majority
        self._turns = 1

    def observe(self, reports: Collection[Report]) -> None:
        state = {report.index for report in reports}, leaderless(reports), lacks_members(reports)
        if state != self._state:
            self._state, self._since_s = state, time.monotonic()
        if any(report.backed for report in reports):
            self._tried, self._turns = set(), 1

    async def recover_if_needed(self, reports: Sequence[Report]) -> bool:
        """`reports` are of those that it hears, and its own."""
        peers = [self._peers[index] for index in sorted(report.index for report in reports)]
        if peers[0].index != self._own_index or not self._is_needed(reports):
            return False
        if not self._is_needed(reports := await survey(peers)):
            return False
        self._turns += lacks_members(reports)
        await recover(peers, reports, self._cluster, len(self._peers), self._tried)
        self._since_s = time.monotonic()
        return True

    def _is_needed(self, reports: Collection[Report]) -> bool:
        """A majority of voters is given time to elect."""
        count, waited_s = len(self._peers), time.monotonic() - self._since_s
        if len(reports) < count and 2 * sum(report.proven for report in reports) <= count:
            return False
        if lacks_members(reports):
            return waited_s > FOUNDERS_TURN_S * min(self._turns, count)
        voters = sum(report.phase is Phase.VOTING for report in reports)
        return leaderless(reports) and (2 * voters < count or waited_s > STUCK_AFTER_S)


async def survey(peers: Sequence[Peer]) -> list[Report]:
    return await asyncio.gather(*(peer.report() for peer in peers))


async def recover(
    peers: Sequence[Peer],
    reports: Sequence[Report],
    cluster: str,
    count: int,
    tried: set[int],
    skipped: int = 0,
) -> int:
    """Found a generation among `peers`, whose survey gave `reports`, of `count` in all.

    Returns the controller whose copy it begins with, and adds the founder to `tried`.
    """
    if not any(report.is_earlier for report in reports):
        in_force(await _copies(peers, reports), cluster)  # so that a refusal uses up no numbers
    generation = max(max(report.promised + 1, report.least) for report in reports) + skipped
    halted = await asyncio.gather(
        *(peer.halt(Order(r.life, generation)) for peer, r in zip(peers, reports, strict=True))
    )
    if 2 * sum(report.promised >= generation for report in halted) <= count:
        raise Unavailable("a majority of the controllers cannot write to their disks")
    final = await survey(peers)
    if [report.life for report in final] != [report.life for report in halted]:
        raise Unavailable("a controller restarted during recovery")

    copies = _without_strangers(await _copies(peers, final), reports)
    source = in_force(copies, cluster)
    position = copies[source].position
    mixed = any(report.is_earlier for report in final)
    if mixed:  # each copy's own founder knows its lineage
        orders = {r.index: Order(r.life, generation) for r in final}
        able = [peer for peer in peers if copies[peer.index].position == position]
    else:
        is_restore = pending_restore(copies, cluster) is not None
        overruled = with_abandoned(copies[source], copies.values())
        if is_restore:
            overruled = eras_of(copies.values())
        behind = {
            i for i, it in copies.items() if it.position.revision and it.position.leads_to(position)
        }
        # Every commit is in a majority's memory, and so in that of one of any proven majority.
        begins_epoch = is_restore or 2 * sum(r.proven for r in final if r.index in behind) <= count
        lineage = position.continued(cluster, is_restore or 2 * len(behind) <= count)
        terms = lineage, source, position, begins_epoch, overruled
        orders = {
            r.index: Order(r.life, generation, *terms, len(peers) < count and not skipped)
            for r in final
        }
        answers = await asyncio.gather(*(_promise(peer, orders[peer.index]) for peer in peers))
        able = [peer for peer, has_room in zip(peers, answers, strict=True) if has_room]
        if 2 * len(able) <= count:
            raise Unavailable("a majority of the controllers' disks are full, or do not answer")
    founder = _next_founder(able, final, generation, tried)
    log.info(
        "founding", extra={"generation": generation, "founder": founder.index, "source": source}
    )
    await founder.found(orders[founder.index])
    return source


def _next_founder(
    able: Sequence[Peer], reports: Sequence[Report], generation: int, tried: set[int]
) -> Peer:
    """In turns, so that none holds the others up. No etcd can join a later version's cluster."""
    if tried.issuperset(peer.index for peer in able):
        tried.clear()
    versions, turn = {r.index: r.etcd for r in reports}, (generation - 1) % len(able)
    in_turn = [*able[turn:], *able[:turn]]
    founder = min(in_turn, key=lambda peer: (peer.index in tried, versions[peer.index]))
    tried.add(founder.index)
    return founder


async def _copies(peers: Sequence[Peer], reports: Sequence[Report]) -> dict[int, Copy]:
    """In the middle of an upgrade from 0.3, some can tell only their revision."""
    if any(report.is_earlier for report in reports):
        return {report.index: Copy(Position((), report.mirrored)) for report in reports}
    copies = await asyncio.gather(*(peer.describe() for peer in peers))
    return {peer.index: copy for peer, copy in zip(peers, copies, strict=True)}


def _without_strangers(copies: dict[int, Copy], reports: Sequence[Report]) -> dict[int, Copy]:
    """An earlier release's copy has no lineage. It counts as empty if most disks disprove it."""
    promised = {report.index: report.promised for report in reports}

    def disproves(index: int, copy: Copy) -> bool:
        witness, revision = copies[index], copy.position.revision
        seen = witness.position.revision
        if generation_of(seen) != generation_of(revision):
            return bool(seen) and promised[index] < generation_of(revision)
        # Whatever a later copy has kept from before then, the witness must have too.
        unknown = copy.rows - witness.rows if witness.rows and seen <= revision else ()
        return any(at <= seen for at, _ in unknown)

    def is_stranger(copy: Copy) -> bool:
        against = sum(disproves(index, copy) for index in copies)
        return not copy.position.lineage and 2 * against > len(copies)

    return {i: Copy(Position()) if is_stranger(copy) else copy for i, copy in copies.items()}


async def _promise(peer: Peer, order: Order) -> bool:
    with contextlib.suppress(Unavailable):
        return await peer.promise(order)
    return False


async def recover_without(state: StateDir, lost: Collection[int], timeout_s: float = 30.0) -> int:
    """The operator's way on when some controllers will not return. Returns as `recover`."""
    for index in lost:
        state.address_of(index)
    if state.has_private_network:
        raise InputError(
            f"{state.path} is a testbed's folder, and its controllers' addresses exist only inside "
            "it: bring the missing controllers back with `timeweave fault heal`"
        )
    if 2 * len(set(lost)) >= len(state.controllers):
        raise InputError(
            "a majority of the controllers must be running: start new ones with empty disks at "
            "the lost ones' addresses"
        )
    with contextlib.closing(Credentials(state)) as credentials:
        tls = credentials.context(ssl.Purpose.SERVER_AUTH)
    async with peer_session(tls) as session:
        everyone = [Peer(session, *numbered) for numbered in enumerate(state.controllers)]
        for index in lost:
            with contextlib.suppress(Unavailable):
                await everyone[index].report()
                raise InputError(f"controller {index} is running, so it cannot be left out")
        peers = [peer for peer in everyone if peer.index not in lost]
        reports = await survey(peers)
        if any(report.ready or report.serving for report in reports):
            raise InputError("the controllers are working and need no recovery")
        if not any(report.mirrored for report in reports):
            raise InputError(
                "every remaining disk is empty. To start afresh, run all the controllers"
            )
        source = await recover(
            peers, reports, state.identity, len(everyone), set(), _SKIPPED_GENERATIONS
        )
        deadline_s = time.monotonic() + timeout_s
        while not all(report.ready or report.serving for report in await survey(peers)):
            if time.monotonic() > deadline_s:
                raise Unavailable("the controllers are still not ready: see their logs")
            await asyncio.sleep(0.2)
        return source
