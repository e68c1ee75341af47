"""Keeps a launch from going on twice after the controllers were restored from a backup.

A restored record may lack later generations, whose ranks may be silent now. So each restore begins
a new *epoch* of the store, and a launch's record is *current* only if it bears that epoch:

1. A launch that starts in this epoch is current.
2. So is one whose recorded generation still works for every rank, by its agent's word, if no host
   has a later generation of it or of a subgroup. One that has failed may have been replaced whole.
   Only the subgroups of its later generations are current.
3. Until then its groups reform or resume only with every member, and not under `run`, whose members
   cannot know whether replacements have gone on without them.
4. A launch that has gone on since, outside `run`, reforms if all the ranks that it began with come
   from one generation. None of them can then be in a later one.
"""

from __future__ import annotations

from collections.abc import Sequence

from msgspec.structs import replace

from timeweave.control.groups.archive import Archive
from timeweave.control.groups.generations import Record, Wait, ranks_of
from timeweave.control.groups.presence import Sightings
from timeweave.protocol.liveness.processes import parent_generation
from timeweave.remote.rendezvous import Join, name_ranks


def is_current(record: Record, whole: Record | None, epoch: str) -> bool:
    """`whole` is the record of its launch. Ranks that it has lost may be in older subgroups."""
    if whole is None:
        return not epoch
    made_in = parent_generation(record.membership)
    return whole.epoch == epoch and (made_in is None or made_in >= whole.current_since)


def in_epoch(record: Record, epoch: str) -> Record:
    if record.epoch == epoch:
        return record
    generation = record.membership.generation - record.resumptions
    return replace(record, epoch=epoch, current_since=generation)


def confirmed(record: Record, epoch: str) -> Record:
    """Half of one of its subgroups may have gone on and closed, which leaves no trace."""
    current = in_epoch(record, epoch)
    return replace(current, current_since=current.current_since + 1)


def objection(record: Record, joins: Sequence[Join]) -> Wait | None:
    """Rule 3, for the next generation of a record that is not current."""
    members = [join for join in joins if record.has_member(join)]
    absent = ranks_of(record.membership.members) - ranks_of(members)
    if not absent and not any(join.admit for join in members):
        return None
    who = name_ranks(absent) if absent else "replacements"
    return Wait(
        f"the controllers were restored from a backup, and {who} may have gone on since it was "
        "made: start a new launch"
    )


def caught_up(record: Record, joins: Sequence[Join]) -> Record | None:
    """Rule 4: the record of that generation. It has the same members, and is owed no verdict.

    One on a subgroup's step may have been lost, so nobody may be asking for that. Every earlier
    generation counts as a reform, so that the ranks' next number is one that they have never had.
    """
    old, generations = record.membership, {join.generation for join in joins}
    everybody = set(range(record.launch_size))
    if len(generations) != 1 or not everybody == ranks_of(joins) == ranks_of(old.members):
        return None
    for join in joins:
        is_under_run = join.admit or join.spares or join.custody
        if is_under_run or join.resuming or join.questions or join.launch != old.launch:
            return None
    if (generation := generations.pop()) <= old.generation:
        return None
    membership = replace(old, generation=generation)
    return replace(record, membership=membership, tickets=frozenset(), resumed=0, resumptions=0)


async def is_confirmed(whole: Record, sightings: Sightings, archive: Archive) -> bool:
    """Rule 2."""
    its = whole.membership
    latest: dict[str, int] = {}  # by subgroup, if it has reformed
    for member in its.members:
        holdings = sightings.holdings(member.host, its.group) or ()
        working = (e for e in holdings if e.generation == its.generation and not e.ended)
        if not ranks_of(working).issuperset(member.ranks):
            return False
        if any(each.generation > its.generation for each in holdings):
            return False
        for each in sightings.holdings_below(member.host, its.group):
            if each.generation > latest.get(each.group, 0):
                latest[each.group] = each.generation
    for group, generation in latest.items():
        record, _ = await archive.read(group)
        if record is None or record.membership.generation < generation:
            return False
    return bool(its.members)
