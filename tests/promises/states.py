"""Promises of `timeweave.run`. Each check yields a sentence for every violation in a history."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from msgspec.structs import replace

from tests.promises import liveness, record
from tests.promises.history import History

STALL_LIMIT_S = liveness.REPORT_LIMIT_S + liveness.GO_ON_LIMIT_S
LONGEST_TRY_S = 150.0  # a wait to connect, and an episode that holds its hosts down


def _who(event: record.RankEvent) -> str:
    return f"{event.group}, rank {event.rank}"


def _states(history: History) -> Iterator[tuple[record.RankEvent, record.Seen]]:
    for event in history.all(record.RankEvent):
        if isinstance(event, record.Began | record.Applied | record.Finished):
            yield event, event.state


def _taken_back(history: History) -> set[tuple[str, int, int]]:
    """The group, generation and step of each update that a sharded job may have gone back on.

    That is a generation's last, and only if the next one begins with that step.
    """
    last = {(e.group, e.generation): e.state.step for e in history.all(record.Applied)}
    first = {(e.group, e.generation): e.state.step for e in reversed(history.all(record.Began))}
    return {
        (*key, step)
        for key, step in last.items()
        if key[0] in history.sharded and (later := history.following(history.generations[key]))
        if first.get((later.group, later.number)) == step
    }


def _standing(history: History) -> list[record.Applied]:
    void = _taken_back(history)
    return [
        e for e in history.all(record.Applied) if (e.group, e.generation, e.state.step) not in void
    ]


def spares_take_places(history: History) -> Iterator[str]:
    """A sharded job keeps its size and its order, and each rank computes with its own shard."""
    for generation in history.generations.values():
        if generation.group not in history.sharded:
            continue
        members, later = generation.members, history.following(generation)
        if len(members) != history.sharded[generation.group]:
            yield f"{generation}: has the members {members}"
        elif later and later.number == generation.number + 1:
            places = zip(members, later.members, strict=False)
            pids = {join.rank: join.pid for join in generation.joins}
            anew = {join.rank for join in later.joins if pids.get(join.rank, join.pid) != join.pid}
            stayed = set(members) - anew  # a process that was started again is a spare
            if any(old != new and new in stayed for old, new in places):
                yield f"{later}: turned {members} into {later.members}"
    for event in history.all(record.Began):
        place = history.generations[event.group, event.generation].members.index(event.rank)
        if event.group in history.sharded and event.state.shard_of != place:
            yield f"{_who(event)}: computed as rank {place} with {event.state}"


def one_state_a_step(history: History) -> Iterator[str]:
    """Every rank that shows its state at a step shows the same, which the step before has made."""
    digests, void = defaultdict(set), _taken_back(history)

    def note(event: record.RankEvent, step: int, digest: int) -> None:
        update = event.group, getattr(event, "generation", -1), step - 1
        digests[event.group, step, update in void and update].add(digest)

    for event, state in _states(history):
        note(event, state.step, state.digest)
    for event in history.all(record.Applied):
        note(event, event.state.step + 1, event.after)
    for (group, step, _), seen in digests.items():
        if len(seen) > 1:
            yield f"{group} had {len(seen)} states at step {step}"


def applied_once(history: History) -> Iterator[str]:
    """A state at step N has N updates in it, and no process applies a step twice."""
    for event, state in _states(history):
        if state.updates != state.step:
            yield f"{_who(event)}: had {state.updates} updates at step {state.step}"
    last: dict[tuple, int] = {}
    for event in _standing(history):
        process, step = (event.group, event.rank, event.pid), event.state.step
        if step <= last.get(process, -1):
            yield f"{_who(event)}: applied step {step} after step {last[process]}"
        last[process] = step


def only_whole_steps_count(history: History) -> Iterator[str]:
    """A rank applies the update that it computed, once every member has computed that step."""
    computed = defaultdict(dict)
    for event in history.all(record.Computed):
        computed[event.group, event.generation, event.step][event.rank] = event
    for event in history.all(record.Applied):
        members = history.generations[event.group, event.generation].members
        ready = computed[event.group, event.generation, event.state.step]
        if missing := [m for m in members if m not in ready or ready[m].at > event.at]:
            yield f"{_who(event)}: applied step {event.state.step} before {missing} had computed it"
        elif (own := ready[event.rank]).update != event.update or own.pid != event.pid:
            yield f"{_who(event)}: applied another update than its own at step {event.state.step}"


def one_group_goes_on(history: History) -> Iterator[str]:
    """Each step counts in one generation, and a later generation never goes back to it."""
    counted = defaultdict(set)
    for event in _standing(history):
        counted[event.group].add((event.generation, event.state.step))
    for group, steps in counted.items():
        for (older, done), (newer, step) in pairwise(sorted(steps)):
            if step <= done:
                yield f"{group}: generation {older} did step {done}, and {newer} did step {step}"


def one_state_at_the_end(history: History) -> Iterator[str]:
    """`run` returns at the step that it was given, on every member of the last generation."""
    for ending in history.all(record.Ending):
        finished = [each for each in history.all(record.Finished) if each.group == ending.group]
        last = history.generations[max(k for k in history.generations if k[0] == ending.group)]
        due = {
            r for r, host in zip(last.members, last.hosts, strict=True) if host != ending.without
        }
        if missing := due - {each.rank for each in finished}:
            yield f"{ending.group}: `run` never returned on the ranks {sorted(missing)}"
        if len(states := {replace(each.state, shard_of=None) for each in finished}) > 1:
            yield f"{ending.group} ended with the states {states}"
        for each in finished:
            if each.state.step != ending.steps:
                yield f"{_who(each)}: ended at step {each.state.step}, not {ending.steps}"


def late_ranks_told(history: History) -> Iterator[str]:
    """A rank that comes back after the end is told so within 30 s, and none is told before it."""
    told = history.all(record.TooLate)
    for ending in history.all(record.Ending):
        hosts = history.generations[ending.group, 0].hosts
        late = sum(each.group == ending.group and each.host == ending.without for each in told)
        if late < hosts.count(ending.without):
            yield f"{ending.group}: a rank on {ending.without} was not told that the job had ended"
    for each in told:
        endings = (e for e in history.all(record.Ending) if e.group == each.group)
        if not any(ending.at < each.at for ending in endings):
            yield f"{_who(each)}: was told that a running job had ended ({each.error})"
        ends = (e.at for e in history.all(record.Finished) if e.group == each.group)
        spare_until = min(ends, default=-inf) if each.group in history.sharded else -inf
        for began, end in history.waits:
            waited_s = end - max(began.at, spare_until)
            if end == each.at and waited_s > liveness.REPORT_LIMIT_S:
                yield f"{_who(each)}: was told only after {waited_s:.0f} s"


def second_launch_stays_out(history: History) -> Iterator[str]:
    """That shows nothing unless it was still trying at the end."""
    tried_at = max((event.at for event in history.all(record.Intruded)), default=-inf)
    if any(ending.at > tried_at + LONGEST_TRY_S for ending in history.all(record.Ending)):
        yield "the second launch had stopped trying"
    for event in history.all(record.Intruded):
        if event.admitted:
            yield f"a second launch's process on {event.host} was admitted at {event.at}"


def harmless_faults_cost_only_time(history: History) -> Iterator[str]:
    """With no member down but for a short pause, nothing fails, repeats or is left out."""
    began = defaultdict(set)
    for event in history.all(record.Began):
        began[event.group, event.generation].add(event.state.step)
    for key, generation in history.generations.items():
        if key not in began or not (later := history.following(generation)):
            continue
        until = later.joins[0].at
        if liveness.culprits(history, generation, until):
            continue
        recent = liveness.recent_outages(history, generation, until)
        if any(set(outage.victims) - set(generation.hosts) for outage in recent) and (
            later.number > generation.number + 1
        ):
            continue  # a rank may have been admitted, and lost before its first step
        for each in history.all(record.Joining):
            is_due = each.group == key[0] and generation.joins[-1].at < each.at < until
            if is_due and each.failure and each.rank in generation.members:
                yield f"{generation}: failed with no member down ({each.failure})"
                break
        hidden = {host for outage in recent for host in outage.hides_controllers_from}
        kept = history.moved(generation, later).union(later.members)
        if not hidden and (out := set(generation.members) - kept):
            yield f"{later}: left out the ranks {sorted(out)}, which had at most paused"
        if again := began[key] & began[later.group, later.number]:
            yield f"{later}: repeated step {min(again)}, though no member was down"


def commits_end_in_time(history: History) -> Iterator[str]:
    """Between two computes a program sees no calls, so the report and going on are timed as one.

    The clock restarts as in `go_on_times`. A process whose ranks have moved waits as a spare.
    """
    since: dict[tuple, record.Computed] = {}
    for event in history.all(record.RankEvent):
        process = event.group, event.rank, event.pid
        if isinstance(event, record.Computed):
            since[process] = event
        elif isinstance(event, record.Began | record.Finished) and process in since:
            start = (last := since.pop(process)).at
            own = history.generations.get((event.group, last.generation))
            later = own and history.following(own)
            if later and later.joins[0].at < event.at and event.rank in history.moved(own, later):
                continue
            outages = [each for each in history.outages if each.overlaps(start, event.at)]
            if any(event.host in each.victims for each in outages):
                continue
            for outage in outages:
                if outage.victims or outage.hides_controllers_from:
                    start = max(start, outage.start if outage.victims else outage.end)
            if event.at - start > STALL_LIMIT_S:
                yield f"{_who(event)}: spent {event.at - start:.1f} s between two steps"


CHECKS = (
    one_state_a_step,
    applied_once,
    spares_take_places,
    only_whole_steps_count,
    one_group_goes_on,
    one_state_at_the_end,
    late_ranks_told,
    second_launch_stays_out,
    harmless_faults_cost_only_time,
    commits_end_in_time,
)
