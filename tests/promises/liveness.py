"""Promises about failing and going on. Each check yields a sentence for every violation."""

from __future__ import annotations

import re
from collections import defaultdict, deque
from collections.abc import Iterator
from math import inf

from tests.promises import record
from tests.promises.history import Call, Generation, History, Outage

REPORT_LIMIT_S = 30.0
GO_ON_LIMIT_S = 10.0
RESTART_LIMIT_S = 22.0  # a reform waits so long for an agent that was stopped in order
SHORT_PAUSE_SHARE = 0.75  # of the limit on silence
ROOT_SILENCE_SHARE = 1.15
SILENCE_STRETCH_S = 4.75  # for a listener that is held up, and a rank that was just admitted
PAUSES = ("pause-host", "pause-rank", "pause-agent", "pause-process")
ARRIVAL_LIMIT_S = 30.0
EARLY_S = 6.0  # by which a deadline may come early, since proof that a rank was late takes time


def recent_outages(history: History, generation: Generation, until: float) -> list[Outage]:
    """The faults in force at some time since the generation was last shown to work."""
    whole = [
        s.start for s in generation.steps.values() if len(s.returns) == len(generation.members)
    ]
    since = max(whole, default=generation.asked_at)
    return [outage for outage in history.outages if outage.overlaps(since, until)]


def culprits(
    history: History,
    generation: Generation,
    until: float,
    harmless_if_short: tuple[str, ...] = PAUSES,
) -> set[str]:
    """The hosts whose faults excuse a failure.

    A member that is down does, unless for a short pause. A relay does not, as the driver always
    leaves a way round. A member that cannot reach the controllers does only while the generation
    is new, and has schedules still to fetch. A host behind a link that crawls does as a pause does.
    """
    recent = recent_outages(history, generation, until)
    at_fault = set()
    for outage in recent:
        is_long = min(outage.end, until) - outage.start >= SHORT_PAUSE_SHARE * history.silence_s
        if is_long or outage.kind not in harmless_if_short:
            at_fault.update(outage.victims_in(generation))
        if is_long:
            at_fault.update(outage.crawling)
    if sum(not step.closing for step in generation.steps.values()) <= 4:
        at_fault |= {host for outage in recent for host in outage.hides_controllers_from}
    return at_fault & set(generation.hosts)


def _hit_by(outage: Outage) -> list[str]:
    return [*outage.victims, *outage.hides_controllers_from, *outage.crawling]


def _names(error: str, hosts: set[str]) -> bool:
    return not hosts.isdisjoint(re.findall(r"\w+", error))


def _ran_out_of_time(history: History, generation: Generation, call: Call) -> bool:
    """Where calls are long, harmless faults can take up all of one's `timeout_s`."""
    step, end = generation.steps[call.called.index], call.ended.at
    is_due = end > step.start + history.timeouts_s[generation.group] - EARLY_S
    is_hit = any(outage.overlaps(step.start, end) for outage in history.outages)
    return history.has_long_calls and is_due and is_hit


def harmless_faults_complete(history: History) -> Iterator[str]:
    """Short pauses and partitions, links and relays with a way round, and controllers fail none."""
    for generation in history.generations.values():
        for first in generation.errors[:1]:
            at_fault = culprits(history, generation, first.ended.at, (*PAUSES, "partition"))
            if not (at_fault or _ran_out_of_time(history, generation, first)):
                yield f"{first}: failed with no host that it needs down ({first.ended.error})"


def culprit_named(history: History) -> Iterator[str]:
    """A rank on a healthy host is told which host was at fault."""
    for generation in history.generations.values():
        for call in generation.errors:
            at_fault = culprits(history, generation, call.ended.at)
            healthy = at_fault and call.called.host not in at_fault
            if healthy and not _names(call.ended.error, at_fault):
                yield f"{call}: names none of {sorted(at_fault)} ({call.ended.error})"
                break


def run_names_culprit(history: History) -> Iterator[str]:
    """So is `on_failure`, which also hears of the calls that `run` makes for itself."""
    settles = [settled.at for settled in history.all(record.Settled)]
    seen = set()
    for told in (event for event in history.all(record.Joining) if event.failure):
        since = max((at for at in settles if at < told.at), default=-inf)
        recent = [outage for outage in history.outages if outage.overlaps(since, told.at)]
        hit = {host for o in recent for host in _hit_by(o)}
        is_slow = history.has_long_calls and "timeout_s" in told.failure
        key = told.group, since
        if not (told.host in hit or _names(told.failure, hit) or is_slow or key in seen):
            seen.add(key)
            yield f"{told.group}, rank {told.rank}: heard of none of {sorted(hit)} ({told.failure})"


def rank_named(history: History) -> Iterator[str]:
    """Where only one rank is lost, the others are told which."""
    for generation in history.generations.values():
        for call in generation.errors:
            recent = recent_outages(history, generation, call.ended.at)
            lost = {o.fault["rank"] for o in recent if o.fault.get("group") == generation.group}
            alone = not any(set(o.victims) & set(generation.hosts) for o in recent)
            named = {int(rank) for rank in re.findall(r"\b\d+\b", call.ended.error)}
            if alone and lost and call.called.rank not in lost and not lost & named:
                yield f"{call}: names none of the ranks {sorted(lost)} ({call.ended.error})"
                break


def report_times(history: History) -> Iterator[tuple[float, str, str]]:
    """For each call or commit that met a needed host down: the wait, the fault's kind, and who."""
    for called, end in history.waits:
        if not isinstance(called, record.Called | record.Began | record.Computed):
            continue
        generation = history.generations[called.group, called.generation]
        for outage in history.outages:
            if outage.start > end or outage.end < generation.joins[0].at:
                continue
            if set(outage.victims_in(generation)).isdisjoint(generation.hosts):
                continue
            # Undoing a kill brings back no rank of this generation.
            killed = outage.kind.startswith("kill") and outage.start > generation.joins[-1].at
            start, until = max(called.at, outage.start), end if killed else min(end, outage.end)
            if isinstance(called, record.Called):
                waited_s = history.running_s(called, start, until)
            else:
                waited_s = until - history.woken_at(called, start, end)
            if waited_s > 0:
                yield waited_s, outage.kind, f"{generation}, rank {called.rank}"


def reported_in_time(history: History) -> Iterator[str]:
    limits_s = {}
    if history.silence_s < record.SILENCE_S:
        short_s = ROOT_SILENCE_SHARE * history.silence_s + SILENCE_STRETCH_S
        limits_s = dict.fromkeys(("pause-host", "partition", "kill-rack"), short_s)
    for waited_s, kind, who in report_times(history):
        if waited_s > limits_s.get(kind, REPORT_LIMIT_S):
            yield f"{who}: still waiting {waited_s:.1f} s after a {kind}"


def open_times(history: History) -> Iterator[tuple[float, Call]]:
    """For each call that all ranks made: from then, or from the end of the calls ahead of it."""
    for generation in history.generations.values():
        ahead_at: dict[int, float] = {}  # by rank
        for _, step in sorted(generation.steps.items()):
            made_at = max(call.called.at for call in step.calls.values())
            for rank, call in step.calls.items():
                start, ahead_at[rank] = max(made_at, ahead_at.get(rank, -inf)), call.open_until
                if len(step.calls) == len(generation.members):
                    yield history.running_s(call.called, start, call.open_until), call


def calls_end_in_time(history: History) -> Iterator[str]:
    """Whatever happens, a call returns or raises within its `timeout_s`."""
    for open_s, call in open_times(history):
        if open_s > (timeout_s := history.timeouts_s[call.called.group]):
            yield f"{call}: was open for {open_s:.1f} s, with a timeout_s of {timeout_s:g}"


def messages_end_in_time(history: History) -> Iterator[str]:
    """So does a receive, once its message is sent and the sender's earlier ones have ended."""
    ended_at = {
        e.digest: e.at for e in (*history.all(record.Delivered), *history.all(record.Unsent))
    }
    sent: dict[tuple, deque[float]] = defaultdict(deque)  # when each could leave, by tag
    ahead_at: dict[tuple, float] = {}  # by route
    began_at: dict[int, float] = {}  # of each process's next receive
    for event in history.events:
        if isinstance(event, record.Sent):
            route = event.group, event.generation, event.rank, event.to
            sent[*route, event.label].append(free_at := max(event.at, ahead_at.get(route, -inf)))
            # A send whose outcome is unknown notes no end, but it cannot end before it could leave.
            ahead_at[route], began_at[event.pid] = ended_at.get(event.digest, free_at), event.at
        elif isinstance(event, record.Received):
            starts = sent[event.group, event.generation, event.source, event.rank, event.label]
            start = max(starts.popleft(), began_at.get(event.pid, -inf)) if starts else event.at
            began_at[event.pid], open_s = event.at, history.running_s(event, start, event.at)
            if open_s > history.timeouts_s[event.group]:
                yield f"{event.group}, rank {event.rank}: a receive was open for {open_s:.1f} s"


def _is_spare(history: History, who: record.RankEvent, at: float) -> bool:
    joins = [e for e in history.all(record.Joined) if e.group == who.group and e.at < at]
    first = history.generations.get((who.group, 0))
    return who.group in history.sharded and who.rank not in (joins or [first])[-1].members


def no_hang(history: History) -> Iterator[str]:
    for began, end in history.waits:
        limit_s = ARRIVAL_LIMIT_S + history.timeouts_s.get(began.group, record.TIMEOUT_S)
        is_long = end - history.woken_at(began, began.at, end) > limit_s
        if is_long and not (
            isinstance(began, record.Joining) and _is_spare(history, began, end - limit_s)
        ):
            yield f"{began.group}, rank {began.rank}: blocked for {end - began.at:.0f} s"


def _agent_away_s(outages: list[Outage], hosts: list[str], start: float, end: float) -> float:
    """For how much of that time the driver kept one of those hosts' agents stopped, in order."""
    away_s = 0.0
    for outage in outages:
        if outage.kind == "stop-agent" and outage.fault["host"] in hosts:
            until = min(end, outage.end, outage.start + RESTART_LIMIT_S)
            away_s += max(0.0, until - max(start, outage.start))
            start = max(start, until)
    return away_s


def go_on_times(history: History) -> Iterator[tuple[float, str]]:
    """From the last survivor's error until a later generation has committed a step.

    The clock restarts when a further fault hits a member, and does not run while a member cannot
    reach the controllers. It stops once they have reformed if links that they use are slow, or
    if long calls share them.
    It stands still while the agent of a host that goes on with them is stopped in order.
    """
    for generation in history.generations.values():
        if not (errors := generation.errors) or not (later := history.following(generation)):
            continue
        at_fault = culprits(history, generation, errors[-1].ended.at)
        survivors = [call.ended.at for call in errors if call.called.host not in at_fault]
        if not survivors:
            continue
        start, reformed_at = survivors[-1], later.joins[0].at
        while later and not (later.steps and later.steps[0].returns):
            later = history.following(later)
        end = min(e.at for e in later.steps[0].returns) if later else history.events[-1].at
        end = min(end, history.stopped_at.get(generation.group, end))
        outages = [outage for outage in history.outages if outage.overlaps(start, end)]
        ends = [{o.fault.get("from"), o.fault.get("to")} for o in outages if o.on_links]
        is_slow = history.has_long_calls or any(outage.crawling for outage in outages)
        if is_slow or any(at_fault.isdisjoint(nodes) for nodes in ends):
            end = reformed_at
        members = set(generation.hosts)
        for outage in outages:
            if outage.start < end and members.intersection(outage.victims):
                # Finding out about this one has its own 30 s, unless it is the culprit.
                if outage.start > errors[0].ended.at:
                    end = min(end, max(reformed_at, outage.start))
                start = max(start, outage.start)
            elif outage.start < end and members.intersection(outage.hides_controllers_from):
                start = max(start, min(outage.end, end))
        away_s = _agent_away_s(outages, later.hosts if later else [], start, end)
        yield end - start - away_s, str(generation)


def survivors_go_on(history: History) -> Iterator[str]:
    for waited_s, generation in go_on_times(history):
        if waited_s > GO_ON_LIMIT_S:
            yield f"{generation}: the survivors took {waited_s:.1f} s to go on"


def healthy_ranks_stay(history: History) -> Iterator[str]:
    """A reform leaves out only ranks whose hosts a fault has hit or hidden from the controllers.

    A slow host's ranks may also give way to a spare.
    """
    for generation in history.generations.values():
        if not (later := history.following(generation)):
            continue
        recent = recent_outages(history, generation, later.joins[0].at)
        hit = {host for o in recent for host in _hit_by(o)}
        kept = history.moved(generation, later).union(later.members)
        for member, host in zip(generation.members, generation.hosts, strict=True):
            if member not in kept and host not in hit:
                yield f"{later}: left out rank {member}, though {host} was healthy"


def controllers_answer(history: History) -> Iterator[str]:
    """A request goes unanswered only if most controllers have been down, and are not yet ready."""
    down = [outage for outage in history.outages if outage.on_controller]
    settles = [settled.at for settled in history.all(record.Settled)]
    most = max((settled.controllers for settled in history.all(record.Settled)), default=3) // 2 + 1
    excused = [
        (outage.start, min((at for at in settles if at > outage.end), default=inf))
        for outage in down
        if sum(other.overlaps(outage.start, outage.start) for other in down) >= most
    ]
    unanswered = [
        *(asked for asked in history.all(record.Asked) if not (asked.version or asked.refused)),
        *(queued for queued in history.all(record.Queued) if not queued.accepted),
        *(fetched for fetched in history.all(record.Fetched) if fetched.state == "unavailable"),
    ]
    for event in unanswered:
        if not any(start <= event.at <= end + record.REQUEST_LIMIT_S for start, end in excused):
            yield f"with a majority of the controllers up, there was no answer: {event}"


def everyone_rejoins(history: History) -> Iterator[str]:
    """Once the faults are undone, every rank steps again and every controller is ready."""
    ranks = {launched.group: launched.ranks for launched in history.all(record.Launched)}
    whole = [
        (generation.group, step.start)
        for generation in history.generations.values()
        if len(generation.members) == ranks[generation.group]
        for step in generation.steps.values()
        if step.returns
    ]
    for settled in history.all(record.Settled):
        stepped = {group for group, at in whole if settled.healed_at < at < settled.at}
        for group in set(settled.groups) - stepped:
            yield f"{group} had no step with all its ranks after the heal at {settled.healed_at}"
        if not settled.controllers_ready:
            yield f"a controller was not ready after the heal at {settled.healed_at}"


def nothing_crashes(history: History) -> Iterator[str]:
    for crashed in history.all(record.Crashed):
        yield f"{crashed.group}, rank {crashed.rank}: {crashed.error.splitlines()[-1]}"
    for node in sorted(
        {node for settled in history.all(record.Settled) for node in settled.crashed}
    ):
        yield f"{node} crashed"


def run_is_whole(history: History) -> Iterator[str]:
    """A run that stopped short has fewer violations to show, so it must not pass."""
    if not history.all(record.Labelled) or any(s.in_vain for s in history.all(record.Settled)):
        yield "the driver or the publisher stopped before the end"


CHECKS = (
    harmless_faults_complete,
    culprit_named,
    run_names_culprit,
    rank_named,
    reported_in_time,
    calls_end_in_time,
    messages_end_in_time,
    no_hang,
    survivors_go_on,
    healthy_ranks_stay,
    controllers_answer,
    everyone_rejoins,
    nothing_crashes,
    run_is_whole,
)
