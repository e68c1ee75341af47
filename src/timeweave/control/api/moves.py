"""`job move`: finds the launch that is meant, and refuses what could not be carried out."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Sequence

from timeweave.control.groups.membership.generations import Record
from timeweave.control.leader import Leader
from timeweave.control.state.changes import Change
from timeweave.model.documents import require
from timeweave.model.hostlist import compress
from timeweave.remote.connection import Refused
from timeweave.remote.credentials import foreign
from timeweave.remote.health import MoveRequest, Moving
from timeweave.remote.rendezvous import POLL_S, is_of_workers

HEARING_S = 1.5 * POLL_S  # in which every spare asks again
LOOK_S = 0.1


async def order(leader: Leader, job: str, asked: MoveRequest, user: str, change: Change) -> Moving:
    """`user` is empty for the administrator."""
    hosts = list(dict.fromkeys(asked.hosts))
    require(hosts, "name at least one host to move from")
    await asyncio.sleep(max(leader.rendezvous.heard_all_s - time.monotonic(), 0))  # if it is new
    due_s = time.monotonic() + HEARING_S
    while True:
        record = await _launch_on(leader, job, hosts, asked.launch_id, user)
        spares = leader.rendezvous.room_of(record.membership.group)
        if not (objection := leader.health.objection(record, hosts, spares)):
            break
        if time.monotonic() > due_s:
            raise Refused(f"the job {job!r} cannot move: {objection}", 409)
        await asyncio.sleep(LOOK_S)

    def move() -> Moving:
        leader.health.move(record, hosts, f"{user or 'the administrator'} asked for it")
        return leader.health.moving(record)

    return change.once("", move)


async def progress(leader: Leader, launch: str, owner: str) -> Moving:
    if refusal := foreign(owner, launch):
        raise Refused(refusal, 403)
    if not (record := await leader.rendezvous.running_launch(launch)):
        raise Refused("the launch is no longer running", 404)
    return leader.health.moving(record)


async def _launch_on(
    leader: Leader, job: str, hosts: Sequence[str], launch_id: str, user: str
) -> Record:
    running = [
        it
        for it in await leader.rendezvous.running_launches()
        if not is_of_workers(it.membership.group) and launch_id in ("", it.launch_id)
        if job in (it.membership.job, leader.groups.job_of_launch(it.membership))
    ]
    if not running:
        which = f" with the id {launch_id[:200]!r}" * bool(launch_id)
        raise Refused(f"the job {job[:200]!r} has no running launch{which}", 404)
    if not (own := [it for it in running if not foreign(user, it.membership.group)]):
        raise Refused(f"the job {job!r} does not belong to {user!r}", 403)
    absent = [set(hosts) - {member.host for member in it.membership.members} for it in own]
    if nearest := min(absent, key=len):
        raise Refused(f"the job {job!r} has no ranks on {compress(sorted(nearest))[:200]}", 409)
    found = [it for it, lacked in zip(own, absent, strict=True) if not lacked]
    found = [it for it in found if it.spare_ranks] or found[:1]
    if found[1:]:
        raise Refused(f"the job {job!r} has {len(found)} launches there: give a launch id", 409)
    return found[0]
