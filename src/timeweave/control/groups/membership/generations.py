"""Who is in a group's next generation, and which step was the last to count. No I/O.

A *member* was in the present generation; anyone else is an *outsider*. The rules:

1. A launch starts once every one of its ranks has come, with one launch id or with none, in which
   case one is drawn. If its name has a generation already, that one must have ended, and step
   numbers jump past any that it can have used.
2. Only members start a reform. An outsider lacks their state, so it gets in only if it and all of
   them ask to `admit`, as `run` does.
3. A reform is decided at once when every member's rank has come.
4. Otherwise it needs half of the members' ranks or hosts, and a grace with no new arrival (see
   `_grace_s`). It also waits, up to the arrival timeout, for ranks that are known to be alive. No
   outsider in their place shortens either wait. Under `run` it also waits for whoever may hold
   what the rest lack of the state (see `custody`).
5. Hosts are left out if they cannot reach the others now (see `muster`), or else for the ranks'
   blame (see `blame`). But half must remain, or `min_size`, and none is left out if that would
   bring the group below `min_size`.
6. An outsider must have been in the launch, or show its id. If such outsiders stand for every rank,
   they go on as in rule 1, after waiting for any member that may live and has no successor among
   them. Idle processes alone never do, and one that has waited beside the members' steps joins
   no launch but the one on record. Nobody goes on in a run that has ended.
7. A step counts only if a member saw it commit. Where those who came are too few to be sure that
   none did, they are told so, and go on only if they ask to `discard` it. But if a parent's
   reform has settled the step (see `endings`), that stands.
8. After an agent's orderly restart the group *resumes*, unseen by its program: only with every
   member, and only if none of them has shown its program a failure, or has left.
9. The same ranks on the same hosts keep their order, so a resumption renumbers nobody.
10. In a launch with spares, outsiders take the places that `spares` gives them. No leader can know
    that no spare waits, so such a launch needs all ranks for a step, unless it has a `min_size`.
    So does any launch with a sharded state.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from enum import Enum
from itertools import chain
from typing import Literal

import msgspec

from timeweave.control.groups.membership.blame import Blame
from timeweave.control.groups.membership.quorums import Quorum
from timeweave.control.groups.membership.reachability import Contacts
from timeweave.control.groups.membership.spares import (
    ANY_HOST,
    Place,
    Seating,
    Spares,
    in_last_places,
    places_of,
)
from timeweave.control.groups.membership.state_holders import Custodian, Stray, fits, newest
from timeweave.control.groups.membership.verdicts import Owed, settle_messages
from timeweave.model.cause import Cause
from timeweave.model.custody import NOT_HELD, Number
from timeweave.model.membership import QUORUM, SILENCE_S, Departure, Member, Membership
from timeweave.remote.release import name_release
from timeweave.remote.rendezvous import (
    MAX_UNUSED,
    Holding,
    Join,
    Message,
    draw_launch_id,
    name_ranks,
)

GRACE_S = 2.5
LEAST_GRACE_S = 1.25  # in which a busy rank, or its agent, says that it is alive
REMEMBERED_GENERATIONS = 256  # besides those that a rank which was left out may come from
REMEMBERED_LAUNCHES = 8  # under one name, whose late replacements are told that they are late
MAX_NAMED_HOSTS = 8
RESTART_STEPS = 10**12  # more than a generation makes in years, and plain to see in a log
_UNTESTED = Contacts()


class Absent(Enum):
    """What is known of all the members that have not come."""

    UNEXPLAINED = "nothing, of some of them"
    SILENT = "each is dead, or has been silent for the group's limit"
    DEAD = "each is dead"


class Dead(msgspec.Struct, frozen=True):
    """What leaders have seen of the members' ends, while a reform had to wait."""

    ranks: dict[int, str] = {}  # whose process has ended, each with its host
    agents: frozenset[int] = frozenset()  # that have crashed, and have taken their ranks along


class Record(msgspec.Struct, frozen=True):
    """What the store keeps of one group."""

    membership: Membership
    tickets: frozenset[str] = frozenset()  # the attempts that this generation admitted
    settled: dict[int, int] = {}  # an earlier generation's last step that counts
    suspects: frozenset[str] = frozenset()  # blamed by most when this generation formed
    format: Literal[1] = 1
    resumptions: int = 0  # of all generations so far
    resumed: int = 0  # of the latest ones, without a reform between
    broken: str = ""  # why this generation cannot resume
    cause: Cause | None = None  # of that
    counted: tuple[Message, ...] = ()  # in doubt when it formed, that count
    owed: tuple[Owed, ...] = ()
    unheard: dict[int, tuple[int, ...]] = {}  # by rank: generations of whose end it may yet ask
    entered: dict[int, int] = {}  # by rank: the generation that admitted its process, unless 0
    replaced: dict[int, int] = {}  # the same for new processes only, as their program counts
    launch_size: int = 0
    subgroup_steps: dict[int, int] = {}  # that were in doubt when it formed
    departure: Departure = Departure.NONE  # if it is `broken` only since a rank has gone
    begun: tuple[int, ...] | None = ()  # subgroups that some rank had made before it resumed
    fallback: bool = False  # the step from which it resumed was one
    lost_call: bool = False  # as a rank said to the reform that formed it
    last_step: int | None = None  # that counts, if a parent's reform has settled that
    launch_id: str = ""  # empty in a subgroup's record, and in those of earlier releases
    first_generation: int = 0  # of the present launch
    ended: int | None = None  # the generation in which its run finished, as its program counts
    earlier: dict[str, int | None] = {}  # `ended` for earlier launches, by id
    epoch: str = ""  # in which it is known to be current; see `history`
    current_since: int = 0  # the first generation whose subgroups are current too
    unproven: tuple[Quorum, ...] = ()  # that a reform must hold, unless all have entered this
    dead: Dead = Dead()
    superseded: str = ""  # the launch that `relaunches` has ended, as in its membership
    min_size: int = 0  # the least minority that the launch allowed when it began; 0 for none
    vacant: tuple[Place, ...] = ()  # under `run`: the places that lack ranks
    seated: dict[
        str, tuple[int, ...]
    ] = {}  # with spares: the ranks that each outsider's ticket got
    floor: Number = NOT_HELD  # these two as in `custody`
    strays: tuple[Stray, ...] = ()
    spare_ranks: int = 0  # the most that any of the launch's processes has named in `Join.spares`
    # These two are fixed when a generation forms, so that all of its ranks are told the same.
    has_spares: bool = False
    needs_all: bool = False  # rule 10
    origins: dict[int, int] = {}  # as in `Join`, by rank, where a member was launched as another
    # Under `run`, as the launch began: by rank, the first rank of its process, if that is another.
    firsts: dict[int, int] = {}

    @property
    def is_open(self) -> bool:
        """Whether its launch has not finished, nor been superseded or forgotten."""
        return self.ended is None and bool(self.membership.members)

    @property
    def is_waiting(self) -> bool:
        """Whether its generation lacks a rank without which it makes no step."""
        return self.needs_all and self.membership.size < self.launch_size

    def waits_for(self, ranks: Sequence[int]) -> bool:
        """Whether its generation makes no step, and no member has any of these ranks."""
        if not (self.is_waiting and any(ranks[0] in place for place in self.vacant)):
            return False
        return ranks_of(self.membership.members).isdisjoint(ranks)

    def has_had_process(self, join: Join) -> bool:
        """Whether a member of its latest generation was launched just as this new process is."""
        origin = join.origins[0]
        is_in_place = origin < self.launch_size and origin not in self.origins
        is_in_place &= not any(origin in place for place in self.vacant)
        is_new = join.generation < 0 and not join.has_waited
        return is_new and (is_in_place or origin in self.origins.values())

    def origin_of(self, rank: int) -> int:
        return self.origins.get(rank, rank)

    def spares(self, joins: Iterable[Join], seating: Seating) -> Spares:
        """Those of these that wait for any place."""
        latest = {(join.host, join.origins): join for join in joins if join.spares}
        idle = list(filter(self.may_admit, latest.values()))
        places = places_of(self.membership.members, self.vacant, self.launch_size) if idle else ()
        return Spares(places, idle, seating, self.membership.members)

    def restarted(self, joins: Iterable[Join]) -> list[Join]:
        """Those of these that could go on with no member, if some hold what their hosts held."""
        ranks = ((member.host, rank) for member in self.membership.members for rank in member.ranks)
        held = {(host, self.origin_of(it)): it for host, it in ranks if it < self.launch_size}
        return in_last_places(list(filter(self.may_admit, joins)), held)

    def is_own(self, join: Join) -> bool:
        """Whether it has been in the present launch, or shows its id."""
        if join.generation >= 0:
            return not self.has_outlived(join)
        return bool(self.launch_id) and join.launch_id == self.launch_id

    def may_admit(self, join: Join) -> bool:
        """Rules 2 and 6, as far as they concern the outsider."""
        is_fit = join.admit and not join.resuming and self.launch_size in (0, join.launch_size)
        return is_fit and self.ended is None and self.is_own(join) and not self.has_member(join)

    def end_of(self, join: Join) -> int | None:
        """The generation in which its run finished, if that has."""
        if not self.is_own(join):
            return self.earlier.get(join.launch_id)
        return self.ended

    def is_in_run(self, join: Join) -> bool:
        """Whether it is a process of this launch's `run`, as a member or not."""
        return join.admit and (self.has_member(join) or self.may_admit(join))

    def with_spares(self, joins: Iterable[Join]) -> Record | None:
        """None unless one of these adds spares to the launch."""
        more = [j.spares for j in joins if j.spares > self.spare_ranks and self.is_in_run(j)]
        return msgspec.structs.replace(self, spare_ranks=max(more)) if more else None

    def has_outlived(self, join: Join) -> bool:
        """Whether it comes from an earlier launch under this name."""
        if join.generation < 0:
            return join.admit and join.launch_id in self.earlier
        return join.launch not in ("", self.membership.launch)

    def has_left_out(self, join: Join) -> bool:
        if self.has_member(join):
            return False
        return 0 <= join.generation <= self.membership.generation or self.has_outlived(join)

    def has_member(self, join: Join) -> bool:
        """It may have given up on a resumption just as that was decided."""
        its = self.membership
        is_its = join.launch in (its.launch, "") and join.epoch in (its.epoch, "")
        return is_its and 0 <= its.generation - join.generation <= self.resumed


@dataclass(frozen=True)
class Wait:
    """Why there is no next generation yet."""

    reason: str
    in_doubt: bool = False
    missing: frozenset[int] = frozenset()  # the ranks that a resumption lacks
    hosts: frozenset[str] = frozenset()  # theirs
    for_holder: bool = False  # of the state, so the members should not give up
    own_reason: str = ""  # in place of `reason`, for a process that the launch may admit


def _share(membership: Membership, present: set[int]) -> float:
    counts = [len(present.intersection(member.ranks)) for member in membership.members]
    return membership.share(hosts=sum(map(bool, counts)), ranks=sum(counts))


def first_record(join: Join) -> Record:
    """A subgroup's generation 0, which its ranks derived without a controller."""
    hosts = join.first_hosts or [""] * len(join.first_members)
    places = zip(hosts, join.first_members, strict=True)
    members = tuple(Member(host, 0, ranks) for host, ranks in places)
    return Record(Membership(join.job, join.group, 0, members, -1, join.launch, join.silence_s))


def lost_record(joins: Sequence[Join]) -> Record:
    """A launch's record from before its generation 0, as far as all of its ranks can tell."""
    first = _next(None, _latest(joins), -1)
    membership = msgspec.structs.replace(first.membership, generation=-1, launch=joins[0].launch)
    launch_id = joins[0].launch_id or draw_launch_id(membership.group)
    known = {"membership": membership, "launch_id": launch_id, "min_size": _least_size(joins)}
    return msgspec.structs.replace(first, **known)


def _least_size(joins: Iterable[Join]) -> int:
    return min(filter(None, (join.launch_min_size for join in joins)), default=0)


def decide(
    record: Record | None,
    arrivals: Sequence[Join],
    alive: Collection[int] = (),
    quiet_s: float = 0.0,
    waited_s: float = 0.0,
    may_be_running: bool = False,
    gave_up: Collection[int] = (),
    contacts: Contacts | None = _UNTESTED,
    known: Absent = Absent.UNEXPLAINED,
    seating: Seating = ANY_HOST,
    away: Sequence[Stray] = (),
) -> Record | Wait:
    """The next generation, or what it still waits for.

    `arrivals` are in order of first arrival, and `alive` are members' ranks that are known to be.
    The last member came `quiet_s` ago and the first `waited_s` ago; with none, that is since the
    last outsider came. `may_be_running` is whether the controllers have yet to hear of the present
    generation's end. `gave_up` are ranks that came and stopped waiting. `contacts` is None while
    hosts are testing their data links.
    `away` are the processes that have not come, and may be alive.
    """
    if record:
        arrivals = [j for j in arrivals if not record.has_outlived(j)]
    if record and record.ended is not None:
        arrivals = [j for j in arrivals if not record.is_own(j)]
    incarnations = {join.host: join.incarnation for join in arrivals}
    members, outsiders = [], []
    for join in arrivals:
        if join.incarnation != incarnations[join.host]:
            continue
        if record and record.has_member(join):
            members.append(join)
        elif join.generation < 0 or join.admit:
            outsiders.append(join)
    members = _latest(members)
    if record is None or not members:
        # One that has waited remembers a launch, which may be running though the store has lost it.
        outsiders = [j for j in outsiders if not j.has_waited or (record and record.is_own(j))]
        as_launched = _unless_idle([join for join in outsiders if not join.is_spare])
        outcome = _launch(record, as_launched, bool(alive), may_be_running, gave_up)
        again = _unless_idle(record.restarted(outsiders)) if record else []
        if again and isinstance(outcome, Wait):
            other = _launch(record, again, bool(alive), may_be_running, gave_up)
            outcome = other if isinstance(other, Record) else outcome
        if record and isinstance(outcome, Record):
            taken = [join for join in outsiders if join.ticket in outcome.tickets]
            return _await_members(record, taken, away, waited_s) or outcome
        return outcome
    if all(join.resuming for join in members):
        if missing := ranks_of(record.membership.members) - ranks_of(members):
            hosts = [m.host for m in record.membership.members if missing.intersection(m.ranks)]
            where = ", ".join(filter(None, hosts[:MAX_NAMED_HOSTS]))
            reason = f"{name_ranks(missing)} did not come back" + f" on {where}" * bool(where)
            return _mixed_protocols(members) or Wait(
                reason, False, frozenset(missing), frozenset(hosts)
            )
        return _mixed_protocols(members) or _resume(record, members)
    members = [join for join in members if not join.resuming]
    fit = (join for join in outsiders if join.protocol == members[0].protocol and members[0].admit)
    spares = record.spares(fit, seating)
    outsiders = _admissible(record, members, [join for join in outsiders if not join.spares])
    return _mixed_protocols(members) or _reform(
        record, members, outsiders, alive, quiet_s, waited_s, contacts, known, spares, away
    )


def _unless_idle(joins: list[Join]) -> list[Join]:
    """Rule 6. Empty unless one of these has been started since the members' last step."""
    are_idle = all(join.spares and (join.generation >= 0 or join.has_waited) for join in joins)
    return [] if are_idle else joins


def _await_members(
    record: Record, taken: Sequence[Join], away: Sequence[Stray], waited_s: float
) -> Wait | None:
    """Rule 6. Once ranks have moved, to ask for one does not show that its holder has ended."""
    if not all(join.spares and record.may_admit(join) for join in taken):
        return None
    new = {origin for join in taken if join.generation < 0 for origin in join.origins}
    members = (it for it in away if it.newest.origin > record.membership.generation)
    hosts = [it.member.host for it in members if not new.issuperset(it.origins)]
    wait_s = max((join.custody.wait_s for join in taken if join.custody), default=0)
    return _await_holders(hosts) if hosts and waited_s < wait_s else None


def _await_holders(hosts: Iterable[str]) -> Wait:
    named = ", ".join(sorted(hosts)[:MAX_NAMED_HOSTS]) or "an idle host"
    return Wait(f"the last copy of a part of the state may be on {named}", for_holder=True)


def ranks_of(holders: Iterable[Join | Member | Holding]) -> set[int]:
    return {rank for holder in holders for rank in holder.ranks}


def _latest(arrivals: Iterable[Join]) -> list[Join]:
    """One request for each rank."""
    taken: set[int] = set()
    kept = []
    for join in reversed(list(arrivals)):
        if taken.isdisjoint(join.ranks):
            taken.update(join.ranks)
            kept.append(join)
    return kept


def _mixed_protocols(joins: Sequence[Join]) -> Wait | None:
    spoken = {join.protocol: join.host for join in joins}
    if len(spoken) < 2:
        return None
    hosts = " and ".join(f"{host} speaks {number}" for number, host in sorted(spoken.items()))
    behind = f"upgrade those at {name_release(min(spoken))}"
    return Wait(f"the hosts' agents differ in their protocol: {hosts}; {behind}")


def _admissible(record: Record, members: Sequence[Join], outsiders: Sequence[Join]) -> list[Join]:
    """Rules 2 and 6. A replacement is not needed for a rank that has come back."""
    if not (outsiders and all(join.admit for join in members)):
        return []
    present, protocol = ranks_of(members), members[0].protocol
    fit = (join for join in outsiders if record.may_admit(join) and join.protocol == protocol)
    return _latest(
        join for join in fit if present.isdisjoint(join.ranks) and fits(join, join.ranks)
    )


def _launch(
    record: Record | None,
    arrivals: Sequence[Join],
    is_running: bool,
    may_be_running: bool,
    gave_up: Collection[int],
) -> Record | Wait:
    by_launch: dict[tuple[str, int], list[Join]] = {}  # several may wait for the name
    for join in arrivals:
        was_in = record and join.generation >= 0 and (record.launch_id or record.membership.launch)
        by_launch.setdefault((was_in or join.launch_id, join.launch_size), []).append(join)
    launches = {key: _latest(joins) for key, joins in by_launch.items()}
    nearest = min(launches, key=lambda key: key[1] - len(ranks_of(launches[key])), default=("", 0))
    (launch_id, size), arrivals = nearest, launches.get(nearest, [])
    if mixed := _mixed_protocols(arrivals):
        return mixed
    missing = set(range(size)) - ranks_of(arrivals)
    blamed = missing.difference(gave_up)
    if record and record.membership.members and size and not blamed:
        # No step commits without every member host, so the word of one agent ends that doubt.
        hosts = [member.host for member in record.membership.members]
        vacated = {join.host for join in arrivals}.intersection(hosts)
        if is_running or any(j.running for j in arrivals) or (may_be_running and not vacated):
            return Wait(
                f"a launch of the same name may still be running, with {hosts[0]} as its first "
                "host: end it, or give this one a name of its own (TIMEWEAVE_LAUNCH)"
            )
    if missing or not size:
        if not (record and record.membership.members):
            others = ", or they show another launch id (TIMEWEAVE_LAUNCH_ID)" * (len(launches) > 1)
            return Wait(f"{name_ranks(blamed or missing)} of {size} did not connect{others}")
        if arrivals and not is_running and all(map(record.may_admit, arrivals)):
            return Wait(
                "no member has come back, and timeweave.run can go on without one only if "
                f"processes are started again for {name_ranks(blamed or missing)}"
            )
        return Wait(
            f"generation {record.membership.generation - record.resumptions} formed without it. "
            "Only timeweave.run admits a replacement, which must show its launch's id "
            "(TIMEWEAVE_LAUNCH_ID)",
            own_reason="no member of its job has come to give it a rank",
        )
    launch_id = launch_id or draw_launch_id(arrivals[0].group)
    min_size = _least_size(arrivals)
    firsts = {rank: min(j.ranks) for j in arrivals if j.admit for rank in sorted(j.ranks)[1:]}
    if record is None:
        first = _next(None, arrivals, -1)
        return msgspec.structs.replace(first, launch_id=launch_id, min_size=min_size, firsts=firsts)
    first_step = ((record.membership.committed_step + 1) // RESTART_STEPS + 1) * RESTART_STEPS
    following = _next(record, arrivals, first_step - 1, settled=False)
    if all(map(record.may_admit, arrivals)):
        # Nobody knows how many steps the members made before they were lost.
        floor = Number(following.membership.generation - following.resumptions, -1)
        if any(join.generation >= 0 for join in arrivals):  # which may hold shards
            firsts = record.firsts
        return msgspec.structs.replace(following, floor=floor, firsts=firsts)
    earlier = [*record.earlier.items(), (record.launch_id, record.ended)][-REMEMBERED_LAUNCHES:]
    return msgspec.structs.replace(
        following,
        membership=msgspec.structs.replace(following.membership, launch=min(following.tickets)),
        launch_id=launch_id,
        min_size=min_size,
        firsts=firsts,
        first_generation=following.membership.generation,
        earlier={old: ended for old, ended in earlier if old not in ("", launch_id)},
    )


def _last_counted_step(record: Record, members: Sequence[Join]) -> int:
    if record.last_step is not None:
        return record.last_step
    return max(record.membership.committed_step, *(join.progress.committed for join in members))


def _resume(record: Record, members: Sequence[Join]) -> Record:
    step = _last_counted_step(record, members)
    following = _next(record, members, step, record.suspects)
    begun = {key for join in members for key in join.unused or ()}
    known = len(begun) <= MAX_UNUSED and all(join.unused is not None for join in members)
    return msgspec.structs.replace(
        following,
        membership=msgspec.structs.replace(following.membership, epoch=record.membership.epoch),
        resumptions=record.resumptions + 1,
        resumed=record.resumed + 1,
        begun=tuple(sorted(begun)) if known else None,
        last_step=record.last_step,
        fallback=any(j.progress.fallback and j.progress.committed == step for j in members),
    )


def _reform(
    record: Record,
    members: Sequence[Join],
    outsiders: Sequence[Join],
    alive: Collection[int],
    quiet_s: float,
    waited_s: float,
    contacts: Contacts | None,
    known: Absent,
    spares: Spares,
    away: Sequence[Stray],
) -> Record | Wait:
    # Hosts beyond a split are left out, but they count as having come.
    old, returning = record.membership, ranks_of(members)
    present = returning | ranks_of(outsiders) | ranks_of(spares.seat(members))
    if lost := ranks_of(old.members) - returning:
        absent = f"{name_ranks(lost - present or lost)} did not come"
        if not _are_enough(old, members, present):
            return Wait(f"{absent}, and fewer than half may go on only if min_size allows it")
        if quiet_s < _grace_s(old.silence_s, known, _share(old, present) > QUORUM):
            return Wait(absent)
        if lost.intersection(alive) and waited_s < max(join.patience_s for join in members):
            return Wait(absent)

    # No call returns until so many have seen its commit that any half of the group includes one.
    step = _last_counted_step(record, members)
    if (
        record.last_step is None
        and _share(old, returning) < QUORUM
        and all(join.progress.held > step and not join.progress.failed for join in members)
        and not all(join.discard for join in members)
    ):
        return Wait(
            f"nobody can know whether step {step + 1} counts: {name_ranks(lost)} may lack it, or "
            "may have returned from it. reform(discard=True) goes on without it",
            in_doubt=quiet_s >= GRACE_S,
        )
    if contacts is None:
        return Wait("its hosts are testing whether they reach each other")
    blamed, suspects = Blame(old, members).judge(record.suspects)
    custodian = Custodian(record.floor, [*members, *outsiders, *spares.idle])
    far = (blamed - contacts.reached) | contacts.beyond
    fit = [join for join in members if fits(join, join.ranks)] or list(members)
    everybody = [*fit, *outsiders]  # whose calls fail until enough of them reach each other
    # Arrays that a run has just been given are not yet reported, and would go with their host.
    may_drain = not custodian.has_state or newest(members) != NOT_HELD
    is_sharded = any(join.custody and join.custody.is_sharded for join in members)
    # A launch that would wait for more ranks, and so make no step, has no need of the limit.
    least = 0 if is_sharded or record.spare_ranks else max(join.min_size for join in members)
    least *= len(ranks_of(everybody)) >= least

    def line_ups(left_out: Collection[str]) -> Iterator[list[Join]]:
        staying = [join for join in members if join.host not in left_out]
        near = [join for join in everybody if join.host not in left_out]
        unfit = (spares.hosts - contacts.reached).union(left_out)
        for kept in spares.line_ups(near, unfit, custodian.is_holder, may_drain):
            are_enough = staying and _are_enough(old, staying, ranks_of([*kept, *staying]))
            yield kept if are_enough and len(ranks_of(kept)) >= max(least, 1) else everybody

    kept = custodian.choose(chain(line_ups(far | (suspects & record.suspects)), line_ups(far)))
    if kept is everybody and contacts.beyond:
        suspects = frozenset()  # all blame a root that they lose
    wait_s = max((join.custody.wait_s for join in members if join.custody), default=0)
    if waited_s < wait_s and custodian.must_wait(kept, away, [j for j in members if j.host in far]):
        return _await_holders(far.union(it.member.host for it in away))
    following = _next(record, kept, step, suspects)
    may_shrink = all(0 < join.min_size <= following.membership.size for join in members)
    return msgspec.structs.replace(
        following,
        floor=custodian.floor,
        strays=custodian.strays(kept, away),
        needs_all=is_sharded or (following.has_spares and not may_shrink),
    )


def _grace_s(silence_s: float, known: Absent, is_majority: bool) -> float:
    """Without a majority it is longer, so that the rest would go on first."""
    if known is Absent.DEAD:
        return 0.0
    if known is Absent.SILENT and is_majority:
        return GRACE_S * silence_s / SILENCE_S
    return min(GRACE_S, max(silence_s, LEAST_GRACE_S)) * (1 if is_majority else 2)


def _are_enough(old: Membership, members: Sequence[Join], ranks: set[int]) -> bool:
    return _share(old, ranks) >= QUORUM or all(0 < j.min_size <= len(ranks) for j in members)


def _next(
    record: Record | None,
    arrivals: Sequence[Join],
    step: int,
    suspects: frozenset[str] = frozenset(),
    settled: bool = True,
) -> Record:
    """`settled` is whether `step` is the last that counts of the generation before."""
    by_agent: dict[tuple[str, int], list[int]] = {}
    for join in sorted(arrivals, key=lambda join: min(join.ranks)):
        by_agent.setdefault((join.host, join.incarnation), []).extend(join.ranks)
    members = tuple(Member(*agent, tuple(sorted(ranks))) for agent, ranks in by_agent.items())
    by_ranks = {member.ranks: member for member in members}
    if record and by_ranks.keys() == {member.ranks for member in record.membership.members}:
        members = tuple(by_ranks[member.ranks] for member in record.membership.members)
    generation = record.membership.generation + 1 if record else 0
    tickets, first = frozenset(join.ticket for join in arrivals), arrivals[0]
    launch = record.membership.launch if record else min(tickets)
    silence_s = max(join.silence_s for join in arrivals)
    membership = Membership(first.job, first.group, generation, members, step, launch, silence_s)
    spare_ranks = max(join.spares for join in arrivals)
    if record is None:
        size, has_spares = first.launch_size, bool(spare_ranks)
        return Record(
            membership, tickets, launch_size=size, spare_ranks=spare_ranks, has_spares=has_spares
        )
    if settled or all(map(record.may_admit, arrivals)):  # it is the same launch
        spare_ranks = max(spare_ranks, record.spare_ranks)
    moved = {join.ticket for join in arrivals if not record.has_member(join)}
    stayed = ranks_of(join for join in arrivals if join.ticket not in moved)
    counted, owed = settle_messages(record.owed, arrivals, stayed)
    present = ranks_of(arrivals)
    unheard, new = _unheard(record, arrivals), ranks_of(j for j in arrivals if j.generation < 0)
    asked, oldest = set(chain(*unheard.values())), generation - REMEMBERED_GENERATIONS
    ends = {old: last for old, last in record.settled.items() if old >= oldest or old in asked}
    if settled:
        ends[generation - 1] = step
    places = (
        places_of(record.membership.members, record.vacant, first.launch_size)
        if first.admit and settled
        else ()
    )
    origins = (zip(j.ranks, j.origins, strict=False) for j in arrivals if j.launch_size)
    return Record(
        membership,
        tickets,
        ends,
        suspects,
        resumptions=record.resumptions,
        counted=counted,
        owed=owed,
        lost_call=any(join.lost_call for join in arrivals),
        unheard=unheard,
        entered=record.entered | dict.fromkeys(present - stayed, generation),
        replaced=record.replaced | dict.fromkeys(new, generation - record.resumptions),
        launch_size=first.launch_size,
        launch_id=record.launch_id,
        first_generation=record.first_generation,
        earlier=record.earlier,
        spare_ranks=spare_ranks,
        has_spares=bool(spare_ranks),
        epoch=record.epoch,
        current_since=record.current_since,
        min_size=record.min_size,
        firsts=record.firsts,
        vacant=tuple(place for place in places if not present.issuperset(place)),
        seated={j.ticket: j.ranks for j in arrivals if j.spares and j.ticket in moved},
        origins={rank: origin for rank, origin in chain(*origins) if rank != origin},
    )


def _unheard(record: Record, arrivals: Sequence[Join]) -> dict[int, tuple[int, ...]]:
    """A rank that is left out may have missed its last admission, and a resumption before that."""
    present, last = ranks_of(arrivals), record.membership.generation
    unheard = {rank: each for rank, each in record.unheard.items() if rank not in present}
    for rank in ranks_of(record.membership.members) - present:
        unheard[rank] = (*unheard.get(rank, ()), last - 2, last - 1, last)
    for join in arrivals:
        if join.generation >= 0 and not record.has_member(join):
            unheard |= dict.fromkeys(join.ranks, (join.generation,))
    return unheard
