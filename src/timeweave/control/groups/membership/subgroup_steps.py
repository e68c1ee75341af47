"""Settles a subgroup's last step for the reform of a group above it.

A generation's end is decided once, by compare-and-swap on its own group's record. So it does not
matter which of the subgroup, its parents and its resumption comes first, or under which leader.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from timeweave.control.groups.membership.archive import Archive
from timeweave.control.groups.membership.generations import Record
from timeweave.control.groups.membership.verdicts import Witness, sure_step
from timeweave.control.storage.store import ABSENT
from timeweave.errors import Unavailable
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import Join

MAX_TRIES = 3


async def settle_subgroups(archive: Archive, joins: Sequence[Join]) -> dict[int, int]:
    """The last step that counts of each that is asked about, by key, if that can be known."""
    asked = {each.own.key: each.membership for join in joins for each in join.questions}
    witnesses: dict[int, dict[tuple[int, ...], Witness]] = defaultdict(dict)  # by key and process
    for join in joins:
        for each in (*join.subgroups, *(question.own for question in join.questions)):
            witnesses[each.key][join.ranks] = Witness(join.host, each)
    settling = (_settle(archive, its, list(witnesses[key].values())) for key, its in asked.items())
    steps = zip(asked, await asyncio.gather(*settling), strict=True)
    return {key: step for key, step in steps if step is not None}


async def _settle(archive: Archive, its: Membership, witnesses: list[Witness]) -> int | None:
    for _ in range(MAX_TRIES):
        record, revision = await archive.read(its.group)
        if record is None and not its.generation:
            members = tuple(replace(member, incarnation=0) for member in its.members)
            record = Record(replace(its, members=members))
        if record is None or record.membership.launch != its.launch:
            return None
        if record.membership.generation != its.generation:
            return record.settled.get(its.generation)
        if record.last_step is not None:
            return record.last_step
        if (step := sure_step(record.membership, witnesses)) is None:
            return None
        if await archive.write(its.group, replace(record, last_step=step), revision):
            if revision == ABSENT:
                await archive.note_new_record()
            return step
    raise Unavailable("a subgroup's record keeps changing, or another controller leads")
