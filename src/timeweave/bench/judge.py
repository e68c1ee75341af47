"""Whether a run kept the promises, and did what its faults expect."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from timeweave.bench.conductor import Attempt
from timeweave.bench.timeline import Injection
from timeweave.model.faults import Fault

REPORT_WITHIN_S = 30.0
AMPLE_S = 86_400.0  # the conductor finds a step that hangs long before
BOUNDS = 5  # a fallback can be planned for twice the bound, and a call for half of its timeout
STOPS = ("pause-host", "kill-host", "kill-rack", "partition")  # reported in time at any timeout


def timeout_for(faults: Sequence[Fault], bound_s: float | None) -> float:
    """The `timeout_s` for steps with this bound: ample, unless a slow link may have to fail one."""
    if all(each.kind in STOPS or each.expect in (None, "complete") for each in faults):
        return AMPLE_S
    harmless = (each.factor or 1.0 for each in faults if each.expect == "complete")
    return max(REPORT_WITHIN_S, BOUNDS * (bound_s or 0.0) / min(harmless, default=1.0))


def judge(
    attempts: Sequence[Attempt],
    injections: Sequence[Injection],
    stopped: str = "",
    timeout_s: float = REPORT_WITHIN_S,
) -> list[str]:
    """Every way in which a run broke a promise or a fault's `expect`.

    `stopped` says why it ended early, if it did. `timeout_s` is that of its calls.
    """
    problems = []
    silenced = {host for each in injections for host in each.fault.stopped_hosts}
    explained: list[Injection] = []
    since_s = -np.inf  # a fault can break a group between steps, and be over before the next
    for attempt in attempts:
        reports, name = attempt.timed, f"step {attempt.step}"
        unchecked = sorted(set(attempt.hosts) - attempt.checked.keys() - silenced)
        errors = {host: each for host, each in reports.items() if each.error}
        end_s = max((each.return_s for each in reports.values()), default=attempt.start_s)
        # Faults that strike before the survivors are back are all dealt with by one recovery.
        struck = [each for each in injections if each.overlaps(since_s, max(end_s, attempt.over_s))]
        causes = [each for each in struck if each.start_s <= end_s or not errors]
        since_s = attempt.start_s
        if attempt.strayed:
            problems.append(f"after {name}, {', '.join(attempt.strayed[:8])} held a wrong state")
        if attempt.hung:
            problems.append(f"{name} hung on {', '.join(attempt.hung[:8])}")
        elif reports and unchecked:
            problems.append(f"{name}'s output was never checked on {', '.join(unchecked[:8])}")
        done = (each.versions or {"": each.version} for each in reports.values() if not each.error)
        versions = {pair for by_group in done for pair in by_group.items()}
        if len(versions) > len(dict(versions)):
            problems.append(f"{name} ran on more than one version")
        if not (reports and attempt.error):
            continue
        lacking = [host for host, each in errors.items() if not each.unknown]
        one_group = not any(each.versions for each in reports.values())
        if lacking and len(errors) < len(reports) and one_group:
            problems.append(f"{name} succeeded on some hosts, but {lacking[0]} has no result")
        excuses = [each for each in causes if each.fault.expect != "complete"]
        if not excuses:
            problems.append(f"{name} should have completed: {attempt.error}")
            continue
        explained += struck
        paused = {each.fault.host for each in causes if each.fault.kind == "pause-host"}
        times_s = [(host, each.return_s) for host, each in errors.items()] or [
            (host, each.at_s) for host, each in attempt.failed.items()
        ]
        heard_s = max((at_s for host, at_s in times_s if host not in paused), default=0)
        fault_s = max(attempt.start_s, *(e.start_s for e in excuses if e.start_s <= heard_s), 0)
        is_stop = any(each.fault.kind in STOPS for each in excuses)
        if heard_s - fault_s > (REPORT_WITHIN_S if is_stop else timeout_s):
            problems.append(f"{name}'s failure took {heard_s - fault_s:.1f} s to report")
    problems += [
        f"the {each.fault.kind} at step {each.fault.at_step} should have failed a step"
        for each in injections
        if each.fault.expect == "fail" and not any(each is other for other in explained)
    ]
    if stopped and not _may_stop(attempts, injections):
        problems.append(stopped)
    return problems


def _may_stop(attempts: Sequence[Attempt], injections: Sequence[Injection]) -> bool:
    """Whether the run ended on a failed step, under a fault that is allowed to fail one."""
    if not attempts or attempts[-1].counts:
        return False
    since_s = max((each.start_s for each in attempts if each.counts), default=-np.inf)
    return any(
        each.fault.expect in ("fail", "complete-or-fail") and each.overlaps(since_s, np.inf)
        for each in injections
    )
