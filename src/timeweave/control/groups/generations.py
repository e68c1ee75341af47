"""Who is in a group's next generation, and which step was the last to count. No I/O.

A *member* was in the present generation; anyone else is an *outsider*. The rules:

1. A launch starts once every one of its ranks has come. If its name has a generation already, that
   one must have ended, and step numbers jump past any that it can have used.
2. Only members start a reform. An outsider has another state than theirs, so it gets in only if
   all of them, and it too if it has been in the group, ask to `admit`. It is a *newcomer* in
   every generation until it knows that it has their state.
3. A reform is decided at once when every member's rank has come.
4. Otherwise it needs half of the members' ranks or hosts, and GRACE_S with no new arrival
   (twice that without a strict majority). It also waits, up to the arrival timeout, for
   ranks that have said that they are alive.
5. When the data links have split the group, the largest side goes on and waits for no other.
6. A host that most members blame is left out, unless it repeats the blame, which shows that the
   data links reach it again. Even so it is left out the second time running.
7. A step counts only if a member saw it commit. Where those who came are too few to be sure that
   none did, they are told so, and go on only if they ask to `discard` it.
8. After an agent's orderly restart the group *resumes*, unseen by its program: only with every
   member, and only if none of them has shown its program a failure, or has left.
9. The same ranks on the same hosts keep their order, so a resumption renumbers nobody.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from timeweave.control.groups.verdicts import Owed, settle_messages
from timeweave.model.membership import QUORUM, Member, Membership
from timeweave.remote.release import name_release
from timeweave.remote.rendezvous import Join, Message, name_ranks

GRACE_S = 2.5
REMEMBERED_GENERATIONS = 256
MAX_NAMED_HOSTS = 8
RESTART_STEPS = 10**12  # more than a generation makes in years, and plain to see in a log


class Record(msgspec.Struct, frozen=True):
    """What the store keeps of one group."""

    membership: Membership
    tickets: frozenset[str] = frozenset()  # the attempts that this generation admitted
    settled: dict[int, int] = {}  # an earlier generation's last step that counts
    suspects: frozenset[str] = frozenset()  # blamed by most when this generation formed
    format: Literal[1] = 1
    newcomers: tuple[int, ...] = ()  # its ranks that may lack the others' state
    resumptions: int = 0  # of all generations so far
    resumed: int = 0  # of the latest ones, without a reform between
    broken: str = ""  # why this generation cannot resume
    counted: tuple[Message, ...] = ()  # in doubt when it formed, that count
    owed: tuple[Owed, ...] = ()

    def has_member(self, join: Join) -> bool:
        """It may have given up on a resumption just as that was decided."""
        return 0 <= self.membership.generation - join.generation <= self.resumed


@dataclass(frozen=True)
class Wait:
    """Why there is no next generation yet."""

    reason: str
    in_doubt: bool = False
    missing: frozenset[int] = frozenset()  # the ranks that a resumption lacks


def _share(membership: Membership, present: set[int]) -> float:
    counts = [len(present.intersection(member.ranks)) for member in membership.members]
    return membership.share(hosts=sum(map(bool, counts)), ranks=sum(counts))


def cut_off(joins: Sequence[Join]) -> set[str]:
    """The hosts beyond a split in the data links: they and the largest side blame each other.

    Hosts that blame the same hosts are one side. A blamed host that has woken or been reconnected
    hears the verdict and repeats it, so it is on the side that blames it, and stays.
    """
    sides: dict[frozenset[str], list[Join]] = {}
    for join in sorted(joins, key=lambda join: min(join.ranks)):
        if join.unreachable:
            sides.setdefault(frozenset(join.unreachable), []).append(join)
    if len(sides) < 2:
        return set()
    blamed = max(sides, key=lambda blamed: sum(len(join.ranks) for join in sides[blamed]))
    staying = {join.host for join in sides.pop(blamed)}
    return {
        join.host
        for their_blame, side in sides.items()
        if their_blame & staying and any(join.host in blamed for join in side)
        for join in side
    } - staying


def first_record(join: Join) -> Record:
    """A subgroup's generation 0, which its ranks derived without a controller."""
    members = tuple(Member("", 0, ranks) for ranks in join.first_members)
    return Record(Membership(join.job, join.group, 0, members))


def decide(
    record: Record | None,
    arrivals: Sequence[Join],
    alive: Collection[int] = (),
    quiet_s: float = 0.0,
    waited_s: float = 0.0,
    may_be_running: bool = False,
    gave_up: Collection[int] = (),
) -> Record | Wait:
    """The next generation, or what it still waits for.

    `arrivals` are in order of first arrival, and `alive` are ranks that asked to be waited for.
    The last member came `quiet_s` ago and the first `waited_s` ago. `may_be_running` is whether
    the controllers have yet to hear of the present generation's end. `gave_up` are ranks that
    came and stopped waiting.
    """
    members, outsiders = _current(record, arrivals)
    outsiders = [join for join in outsiders if join.generation < 0 or join.admit]
    if len({join.protocol for join in members + outsiders}) > 1:
        spoken = {join.protocol: join.host for join in members + outsiders}
        hosts = " and ".join(f"{host} speaks {number}" for number, host in sorted(spoken.items()))
        behind = f"upgrade those at {name_release(min(spoken))}"
        return Wait(f"the hosts' agents differ in their protocol: {hosts}; {behind}")
    if record is None or not members:
        return _launch(record, outsiders, may_be_running, gave_up)
    if all(join.resuming for join in members):
        if missing := _ranks(record.membership.members) - _ranks(members):
            away = [m.host for m in record.membership.members if missing.intersection(m.ranks)]
            where = ", ".join(filter(None, away[:MAX_NAMED_HOSTS]))  # a new subgroup's are unknown
            reason = f"{name_ranks(missing)} did not come back" + f" on {where}" * bool(where)
            return Wait(reason, missing=frozenset(missing))
        return _resume(record, members)
    members = [join for join in members if not join.resuming]
    if not all(join.admit for join in members):
        outsiders = []
    return _reform(record, members, outsiders, alive, quiet_s, waited_s)


def _ranks(holders: Iterable[Join | Member]) -> set[int]:
    return {rank for holder in holders for rank in holder.ranks}


def _launch(
    record: Record | None, arrivals: Sequence[Join], may_be_running: bool, gave_up: Collection[int]
) -> Record | Wait:
    size = max((join.launch_size for join in arrivals), default=0)
    if record is None:
        if missing := set(range(size)) - _ranks(arrivals):
            blamed = missing.difference(gave_up) or missing
            return Wait(f"{name_ranks(blamed)} of {size} did not connect")
        return _next(None, arrivals, -1)
    old = record.membership
    generation = old.generation - record.resumptions
    if not size or len(_ranks(arrivals)) < size:
        return Wait(
            f"generation {generation} formed without it, and has not called reform(admit=True)"
        )
    # No step commits without every member host, so the word of one agent ends the doubt.
    vacated = {member.host for member in old.members} & {join.host for join in arrivals}
    if any(join.running for join in arrivals) or (may_be_running and not vacated):
        return Wait(
            f"a launch of the same name may still be running, with {old.members[0].host} as its "
            "first host: end it, or give this one a name of its own (TIMEWEAVE_LAUNCH)"
        )
    first_step = ((old.committed_step + 1) // RESTART_STEPS + 1) * RESTART_STEPS
    return _next(record, arrivals, first_step - 1, settled=False)


def _last_counted_step(record: Record, members: Sequence[Join]) -> int:
    return max(record.membership.committed_step, *(join.progress.committed for join in members))


def _resume(record: Record, members: Sequence[Join]) -> Record:
    following = _next(record, members, _last_counted_step(record, members), record.suspects)
    return msgspec.structs.replace(
        following, resumptions=record.resumptions + 1, resumed=record.resumed + 1
    )


def _reform(
    record: Record,
    members: Sequence[Join],
    outsiders: Sequence[Join],
    alive: Collection[int],
    quiet_s: float,
    waited_s: float,
) -> Record | Wait:
    # Hosts beyond a split are left out, but they count as having come.
    old, returning = record.membership, _ranks(members)
    present = returning | _ranks(outsiders)
    if lost := _ranks(old.members) - returning:
        # A straggler may be the very process that a member, who is a moment late, has replaced.
        restarted = _ranks(join for join in outsiders if join.generation < 0)
        share, missing = _share(old, present), lost - restarted
        absent = f"{name_ranks(missing or lost)} did not come"
        if share < QUORUM and not all(0 < join.min_size <= len(present) for join in members):
            return Wait(f"{absent}, and fewer than half may not go on without reform(min_size=...)")
        if missing and quiet_s < (GRACE_S if share > QUORUM else 2 * GRACE_S):
            return Wait(absent)
        if lost.intersection(alive) and waited_s < max(join.patience_s for join in members):
            return Wait(absent)

    # No call returns until so many have seen its commit that any half of the group includes one.
    step = _last_counted_step(record, members)
    if (
        _share(old, returning) < QUORUM
        and all(join.progress.held > step and not join.progress.failed for join in members)
        and not all(join.discard for join in members)
    ):
        return Wait(
            f"nobody can know whether step {step + 1} counts: {name_ranks(lost)} may lack it, or "
            "may have returned from it. reform(discard=True) goes on without it",
            in_doubt=quiet_s >= GRACE_S,
        )
    blame = Counter(host for join in members for host in set(join.unreachable) for _ in join.ranks)
    suspects = frozenset(host for host, votes in blame.items() if 2 * votes > len(returning))
    reached = {join.host for join in members if join.host in join.unreachable}
    unreached = {join.host for join in members} - reached
    left_out = cut_off(members) | suspects & (unreached | record.suspects)
    kept = [join for join in (*members, *outsiders) if join.host not in left_out]
    return _next(record, kept or members, step, suspects)


def _current(record: Record | None, arrivals: Sequence[Join]) -> tuple[list[Join], list[Join]]:
    """Members and outsiders, less those replaced since, or whose agent has restarted since."""
    incarnation = {join.host: join.incarnation for join in arrivals}
    taken: set[int] = set()
    members: list[Join] = []
    outsiders: list[Join] = []
    for kept in (members, outsiders):
        for join in reversed(arrivals):
            if (
                bool(record and record.has_member(join)) == (kept is members)
                and join.incarnation == incarnation[join.host]
                and taken.isdisjoint(join.ranks)
            ):
                taken.update(join.ranks)
                kept.append(join)
    return members, outsiders


def _next(
    record: Record | None,
    arrivals: Sequence[Join],
    step: int,
    suspects: frozenset[str] = frozenset(),
    settled: bool = True,
) -> Record:
    """`settled` is whether `step` is the last that counts of the generation before."""
    ranks_of: dict[tuple[str, int], list[int]] = {}
    for join in sorted(arrivals, key=lambda join: min(join.ranks)):
        ranks_of.setdefault((join.host, join.incarnation), []).extend(join.ranks)
    members = tuple(Member(*agent, tuple(sorted(ranks))) for agent, ranks in ranks_of.items())
    by_ranks = {member.ranks: member for member in members}
    if record and by_ranks.keys() == {member.ranks for member in record.membership.members}:
        members = tuple(by_ranks[member.ranks] for member in record.membership.members)
    generation = record.membership.generation + 1 if record else 0
    membership = Membership(arrivals[0].job, arrivals[0].group, generation, members, step)
    tickets = frozenset(join.ticket for join in arrivals)
    if record is None:
        return Record(membership, tickets)
    oldest = generation - REMEMBERED_GENERATIONS
    ends = {old: last for old, last in record.settled.items() if old >= oldest}
    if settled:
        ends[generation - 1] = step
    behind = (join for join in arrivals if join.lacks_state or not record.has_member(join))
    newcomers = tuple(sorted(_ranks(behind)))
    entered = _ranks(join for join in arrivals if record.has_member(join))
    counted, owed = settle_messages(record.owed if settled else (), arrivals, entered)
    following = Record(membership, tickets, ends, suspects, 1, newcomers, record.resumptions)
    return msgspec.structs.replace(following, counted=counted, owed=owed)
