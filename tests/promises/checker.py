"""Judges a record against every promise. It imports nothing from the system that it judges."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Sequence

from tests.promises import liveness, record, safety, states
from tests.promises.history import History, Outage

SLOW_S = 15.0
CHECKS = safety.CHECKS + liveness.CHECKS + states.CHECKS


def violations(history: History) -> dict[str, list[str]]:
    """By the name of the check; empty if every promise was kept."""
    found = {check.__name__: list(check(history)) for check in CHECKS}
    return {name: sentences for name, sentences in found.items() if sentences}


def _label(outage: Outage) -> str:
    if outage.kind == "kill-controller":
        return f"kill-controller/{outage.fault.get('disk', 'kept')}"
    if outage.kind == "partition":
        who = "controller" if "controllers" in outage.fault else "host"
        return f"partition/{who}/{outage.fault.get('plane', 'all')}"
    return outage.kind


def summary(histories: Sequence[History]) -> str:
    """How much was checked, so that a run in which little happened cannot pass for evidence."""
    faults = Counter(_label(outage) for history in histories for outage in history.outages)
    calls = Counter(call.outcome for history in histories for call in history.calls if call.ended)
    raised = [call for history in histories for call in history.calls if call.raised]
    hit = Counter(call.called.kind for call in raised if not call.after_error)
    hit["(in place)"] = sum(call.called.in_place for call in raised)
    hit["(floats)"] = sum(bool(call.called.floats) for call in raised)
    hit["(chained)"] = sum(call.called.chained for call in raised)
    hit["(queued)"] = sum(call.queued for call in raised)
    queued = [q for history in histories for q in history.all(record.Queued) if q.accepted]
    generations = [g for history in histories for g in history.generations.values()]
    steps = [step.returns[0] for g in generations for step in g.steps.values() if step.returns]
    versions = {version for step in steps for version in step.versions}
    acknowledged = [a for history in histories for a in history.all(record.Asked) if a.version]
    received = [each for history in histories for each in history.all(record.Received)]
    messages = sum(each.digest is not None and not each.unknown for each in received)
    kept = sum(len(join.unreceived) for h in histories for join in h.all(record.Joined))
    copying = {f.version for h in histories for f in h.all(record.Fetched) if f.gateways}
    returned = (c for history in histories for c in history.calls if c.outcome == "returned")
    packed = Counter(call.called.kind for call in returned if call.ended.saved_bytes)
    reports: dict[str, float] = {}
    for history in histories:
        for waited_s, kind, _ in liveness.report_times(history):
            reports[kind] = max(waited_s, reports.get(kind, 0))
    go_on_s = sorted(waited_s for h in histories for waited_s, _ in liveness.go_on_times(h)) or [0]
    applied = [each for history in histories for each in history.all(record.Applied)]
    done = sum(len({(a.group, a.state.step) for a in h.all(record.Applied)}) for h in histories)

    missed = sum(each.missed for history in histories for each in history.all(record.Injected))
    in_calls = sum(
        any(isinstance(began, record.Called) and began.at < o.start < end for began, end in h.waits)
        for h in histories
        for o in h.outages
    )

    longest: dict[str, float] = defaultdict(float)
    slow = 0
    for history in histories:
        for open_s, call in liveness.open_times(history):
            name = f"{call.outcome or 'killed'} at {history.timeouts_s[call.called.group]:g} s:"
            longest[name], slow = max(longest[name], open_s), slow + (open_s > SLOW_S)
    crawls = sum(bool(outage.crawling) for history in histories for outage in history.outages)

    def count(kind: type[record.Event]) -> int:
        return sum(len(history.all(kind)) for history in histories)

    def listed(counts: dict, form: str = "{}") -> str:
        return ", ".join(f"{name} {form.format(count)}" for name, count in sorted(counts.items()))

    return "\n".join(
        [
            f"{faults.total()} faults: {listed(faults)}",
            f"{missed} found no process to hit, and {in_calls} began inside a call",
            f"{len(steps)} steps in {len(generations)} generations, "
            f"on {len(versions)} versions; calls: {listed(calls)}",
            f"calls that raised: {listed(hit)}; {messages} messages received, "
            f"and {kept} given by reform()",
            f"{len(acknowledged)} submits and rollbacks acknowledged, and {len(queued)} queued; "
            f"{sum(step.fallback for step in steps)} steps ran a fallback",
            f"{sum(not copying.isdisjoint(step.versions) for step in steps)} steps had gateways "
            f"copy or sum, and ranks served {sum(record.LOCAL in s.versions for s in steps)}",
            f"calls that packing made smaller: {listed(packed) or 'none'}",
            f"under run: {done} steps applied {len(applied)} times in all, of "
            f"{count(record.Began)} computes; {count(record.Finished)} ranks finished and "
            f"{count(record.TooLate)} came too late; {count(record.Intruded)} tries to intrude",
            f"{crawls} links crawled, and {slow} calls were open for over {SLOW_S:g} s; "
            f"the longest, by outcome and timeout_s: {listed(longest, '{:.1f} s')}",
            f"longest wait with a needed host down: {listed(reports, '{:.1f} s')}",
            f"going on after a failure: median {go_on_s[len(go_on_s) // 2]:.1f} s, "
            f"worst {go_on_s[-1]:.1f} s",
        ]
    )
