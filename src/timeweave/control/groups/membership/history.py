"""Keeps a launch from going on twice, whatever has happened to the controllers' disks. No I/O.

Disks that were rolled back look just like disks that were restarted. So every start of all
controllers begins an *epoch*, and a record from an earlier epoch may lack later generations. Only
the ranks' processes, whose memory no disk restores, can tell:

1. A reform must keep half of its generation's processes, or `min_size`. One that is known to have
   ended counts as kept. One that is silent does not, even if another process takes its ranks or
   its host's name. The launch fixes the least `min_size` when it begins, so every record has it.
2. It must keep as much of the earlier generations, back to the last that every rank entered. So
   no generation makes a step unless half of each earlier one remember that they have left that.
   A process that was left out of one counts there again once it has a seat, if the record is
   current. Otherwise those who are missing may have gone on, having counted the same dead.
3. A record from an earlier epoch is *current* once every rank has been seen working in it.
4. Until then it reforms only if the ranks that may have left it are too few for rule 1. A rank has
   not left it if it asks from it, has been seen working in it, or has exited in it.
5. Nor does it reform once any host lists a generation that the store lacks. But if all the ranks
   that a launch began with ask from one such generation, none of them can be in a later one.

Processes that replace every rank are a new launch, to which only rule 5 applies.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass, field
from itertools import chain

from msgspec.structs import replace

from timeweave.control.groups.liveness.presence import MAX_GROUPS
from timeweave.control.groups.membership.generations import Record, Wait, lost_record, ranks_of
from timeweave.control.groups.membership.quorums import (
    Origin,
    Places,
    after_reform,
    may_have_gone_on,
)
from timeweave.control.groups.membership.state_holders import fits
from timeweave.model.membership import Membership
from timeweave.protocol.liveness.processes import parent_generation
from timeweave.remote.rendezvous import EXITED, Holding, Join, name_ranks

_RESTARTED = "the controllers have restarted, perhaps on older data"


class Doubt(Wait):
    """The launch may have gone on elsewhere."""


@dataclass(slots=True)
class _Seen:
    """The ranks that agents have listed in one generation."""

    generation: int
    entered: set[int] = field(default_factory=set)
    working: set[int] = field(default_factory=set)


class Listings:
    """What the agents' heartbeats have said of generations. Kept for one term.

    The agents of earlier releases name no epoch.
    """

    def __init__(self) -> None:
        self._last: dict[str, Sequence[Holding]] = {}  # by host
        self._exits: dict[str, list[Holding]] = {}  # of those
        self._groups: dict[str, dict[str, _Seen]] = {}  # then by epoch: its latest generation

    def note(self, host: str, holdings: Sequence[Holding]) -> None:
        if self._last.get(host) == holdings:
            return
        if len(self._groups) > MAX_GROUPS:  # the next heartbeats list what still runs
            self._last, self._groups = {}, {}
        self._last[host] = holdings
        self._exits[host] = [each for each in holdings if each.group.endswith(EXITED)]
        for each in (it for it in holdings if not it.closed):
            epochs = self._groups.setdefault(each.group, {})
            if each.epoch not in epochs or epochs[each.epoch].generation < each.generation:
                epochs[each.epoch] = _Seen(each.generation)
            if (seen := epochs[each.epoch]).generation == each.generation:
                seen.entered.update(each.ranks)
                seen.working.update(() if each.ended else each.ranks)

    def entered(self, its: Membership) -> set[int]:
        return self.exited(its).union(*(seen.entered for seen in self._seen(its)))

    def working(self, its: Membership) -> set[int]:
        """At any time in this term."""
        return set[int]().union(*(seen.working for seen in self._seen(its)))

    def exited(self, its: Membership) -> set[int]:
        return ranks_of(it for it in self._exits_from(its) if _is(its, it.generation, it.epoch))

    def contradict(self, its: Membership) -> bool:
        """Whether some process has been in a later generation, or in another with this number."""
        known = [
            (seen.generation, epoch) for epoch, seen in self._groups.get(its.group, {}).items()
        ]
        known += ((each.generation, each.epoch) for each in self._exits_from(its))
        return any(it[0] >= its.generation and not _is(its, *it) for it in known)

    def confirm(self, its: Membership) -> bool:
        """Rule 3."""
        is_working = self.working(its) >= ranks_of(its.members)
        return bool(its.members) and is_working and not self.contradict(its)

    def _seen(self, its: Membership) -> Iterator[_Seen]:
        epochs = self._groups.get(its.group, {})
        return (seen for epoch, seen in epochs.items() if _is(its, seen.generation, epoch))

    def _exits_from(self, its: Membership) -> Iterator[Holding]:
        listed = chain(*(self._exits.get(member.host, ()) for member in its.members))
        return (it for it in listed if it.group == its.group + EXITED and it.launch == its.launch)


def _is(its: Membership, generation: int, epoch: str) -> bool:
    return generation == its.generation and epoch in (its.epoch, "")


def is_current(record: Record, whole: Record | None, epoch: str) -> bool:
    """`whole` is the record of its launch. A subgroup that is new in this epoch is current."""
    if record.epoch == epoch:
        return True
    made_in = parent_generation(record.membership)
    if whole is None or made_in is None:
        return False
    return whole.epoch == epoch and made_in >= whole.current_since


def confirmed(record: Record, epoch: str) -> Record:
    """The record once it is current. The subgroups that its generation has made may not be."""
    if record.epoch == epoch:
        return record
    generation = record.membership.generation - record.resumptions
    return replace(record, epoch=epoch, current_since=generation + 1)


def in_epoch(formed: Record, epoch: str) -> Record:
    """The record of a generation that is formed now."""
    if formed.resumed:
        return confirmed(formed, epoch)
    formed = replace(formed, membership=replace(formed.membership, epoch=epoch))
    if formed.epoch == epoch:
        return formed
    generation = formed.membership.generation - formed.resumptions
    return replace(formed, epoch=epoch, current_since=generation)


def _places(record: Record) -> Places:
    return tuple(member.ranks for member in record.membership.members)


def _min_size(members: Sequence[Join], whole: Record | None) -> int:
    sizes = [whole.min_size if whole else 0, *(join.min_size for join in members)]
    return max(sizes) if all(sizes) else 0


def _seats(formed: Record, joins: Sequence[Join], origin: Origin) -> dict[int, int]:
    """The new rank of each rank whose process comes straight from that earlier generation."""
    own = (j for j in joins if (j.generation, j.epoch) == origin and j.ticket in formed.tickets)
    pairs = (zip(j.ranks, formed.seated.get(j.ticket, j.ranks), strict=False) for j in own)
    return dict(chain(*pairs))


def counting(record: Record, joins: Sequence[Join]) -> list[Join]:
    """The members, and the outsiders that would count by rule 2 if they were given a seat."""
    origins = {each.origin for each in record.unproven}
    return [j for j in joins if record.has_member(j) or (j.generation, j.epoch) in origins]


def with_quorums(
    record: Record,
    whole: Record | None,
    formed: Record,
    joins: Sequence[Join],
    ended: Set[int],
    listings: Listings,
    is_current: bool,
) -> Record | Wait:
    """Rules 1 and 2, for the generation that `decide` has formed from `record`.

    `whole` is the record of its launch. `ended` are the ranks whose process has come, or is known
    to have ended.
    """
    old, members = record.membership, list(filter(record.has_member, joins))
    if not members:
        # Lost members have usually outdated what the others hold, but not by waiting.
        return replace(formed, floor=record.floor) if is_current and record.is_waiting else formed
    everybody = ranks_of(old.members)
    hosts = {rank: member.host for member in old.members for rank in member.ranks}
    # One that missed its admission asks from the generation before, and is the same process.
    late = (j for j in joins if j.generation >= 0 and hosts.get(j.ranks[0]) == j.host)
    own = [*members, *late]
    stayed = ranks_of(join for join in own if join.ticket in formed.tickets)
    entered = listings.entered(old) | ranks_of(j for j in members if j.generation == old.generation)
    has_stepped = any(join.progress.committed > old.committed_step for join in members)
    unproven = () if has_stepped or entered >= everybody else record.unproven
    if stayed == everybody == ranks_of(formed.membership.members):
        return replace(formed, unproven=unproven)
    able = (join for join in own if fits(join, join.ranks))  # the rest are about to raise
    origin = old.generation, old.epoch
    *earlier, last = after_reform(unproven, _places(record), origin, stayed, ended - ranks_of(able))
    if is_current and earlier:
        outsiders = [join for join in joins if not record.has_member(join)]
        earlier = [each.taking_back(_seats(formed, outsiders, each.origin)) for each in earlier]
    quorums = *earlier, last
    for each in reversed(quorums):
        if not each.holds(_min_size(members, whole)):
            when = "" if each is quorums[-1] else " since its last step"
            return Wait(
                f"the group has lost {name_ranks(each.lost - each.ended)}{when}, which may be "
                "alive, and fewer than half may go on only if min_size allows it, both in this "
                "call and in the connect() or run() that began the launch"
            )
    return replace(formed, unproven=quorums)


def objection(
    record: Record, whole: Record | None, joins: Sequence[Join], listings: Listings
) -> Doubt | None:
    """Rules 4 and 5, for a record that is not current."""
    old, members = record.membership, list(filter(record.has_member, joins))
    if listings.contradict(old):
        lack = "have no record of this group's latest generation"
        return Doubt(f"{_RESTARTED}, and {lack}: start a new launch")
    if not members:
        return None
    exited = listings.exited(old)
    doubted = ranks_of(old.members) - ranks_of(members) - listings.working(old) - exited
    # One that has outlived its agent, or cannot hold the state, can have been counted as ended.
    agents = {member.host: member.incarnation for member in old.members}
    orphans = ranks_of(j for j in members if agents.get(j.host, 0) not in (0, j.incarnation))
    orphans |= ranks_of(j for j in members if not fits(j, j.ranks))
    min_size = whole.min_size if whole else 1
    if not may_have_gone_on(_places(record), doubted, exited | orphans, min_size):
        return None
    return Doubt(
        f"{_RESTARTED}, and {name_ranks(doubted)} may have gone on alone before that: bring them "
        "back, or start a new launch"
    )


def caught_up(record: Record | None, joins: Sequence[Join]) -> Record | None:
    """Rule 5: the record of that generation. It has the same members, and is owed no verdict.

    One on a subgroup's step may have been lost, so nobody may be asking for that. Every earlier
    generation counts as a reform, so that the ranks' next number is one that they have never had.
    """
    generations = {(join.generation, join.epoch) for join in joins}
    if len(generations) != 1 or ranks_of(joins) != set(range(joins[0].launch_size)):
        return None
    record = record or lost_record(joins)
    old = record.membership
    if not set(range(record.launch_size)) == ranks_of(joins) == ranks_of(old.members):
        return None
    for join in joins:
        is_under_run = join.admit or join.spares or join.custody
        if is_under_run or join.questions or join.launch != old.launch:
            return None
    generation, epoch = generations.pop()
    if generation <= old.generation:
        return None
    membership = replace(old, generation=generation, epoch=epoch)
    return replace(record, membership=membership, tickets=frozenset(), resumed=0, resumptions=0)
