"""A run's figures, and whether it kept to what its faults expect."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from typing import Literal

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.testbed.bench.conductor import Attempt
from timeweave.testbed.bench.payload import Traffic
from timeweave.testbed.bench.timeline import Injection

REPORT_WITHIN_S = 30.0


class StepResult(msgspec.Struct, omit_defaults=True):
    step: int  # negative for a warm-up
    status: Literal["ok", "failed", "settled"]  # settled: some rank learnt from reform()
    time_s: float
    bound_s: float | None
    ratio: float | None
    hosts: int
    start_spread_s: float  # from the first rank's call to the last's
    checked_bytes: int
    wrong_bytes: int
    version: str
    fallback: bool
    warm_up: bool = False
    error: str = ""
    reform_s: float | None = None


class Summary(msgspec.Struct):
    mean: float
    p50: float
    p99: float
    worst: float

    @classmethod
    def of(cls, values: Sequence[float]) -> Summary | None:
        """Percentiles by nearest rank, so each is a step that happened; p50 is the median."""
        if not values:
            return None
        p99 = np.percentile(values, 99, method="inverted_cdf")
        return cls(float(np.mean(values)), float(np.median(values)), float(p99), max(values))


class Result(msgspec.Struct):
    sender: str
    ok: bool
    problems: list[str]
    stopped: str  # why the run ended early, if it did
    completed_steps: int
    failed_steps: int
    repeated_steps: int
    checked_bytes: int
    wrong_bytes: int
    time_s: Summary | None
    bound_s: float | None  # the median of the steps' own
    ratio: Summary | None
    steps: list[StepResult]
    agent_peak_bytes: int | None = None  # the largest agent's, less the ranks' buffers
    variant: str = ""  # the sender's name, with the setting that it ran with


def step_result(attempt: Attempt, bound_s: float | None) -> StepResult:
    timed, checked = attempt.timed.values(), attempt.checked.values()
    error = next((each.error for each in timed if each.error), "")
    calls_s = [each.call_s for each in timed]
    return StepResult(
        attempt.step,
        "failed" if not attempt.counts else "settled" if error else "ok",
        attempt.time_s,
        bound_s,
        attempt.time_s / bound_s if bound_s and attempt.counts else None,
        len(attempt.hosts),
        max(calls_s) - min(calls_s),
        sum(each.checked_bytes for each in checked),
        sum(each.wrong_bytes for each in checked),
        max(each.version for each in timed),
        any(each.fallback for each in timed),
        warm_up=attempt.step < 0,
        error=error,
        reform_s=attempt.reform_s,
    )


def summarise(sender: str, steps: list[StepResult], problems: list[str], stopped: str) -> Result:
    measured = [step for step in steps if not step.warm_up]
    done = [step for step in measured if step.status != "failed"]
    bounds = [step.bound_s for step in done if step.bound_s]
    if wrong := [step for step in steps if step.wrong_bytes]:
        problems = [
            f"step {step.step} has {step.wrong_bytes} wrong bytes" for step in wrong
        ] + problems
    return Result(
        sender,
        not problems,
        problems,
        stopped,
        len(done),
        sum(step.status == "failed" for step in steps),
        len(measured) - len({step.step for step in measured}),
        sum(step.checked_bytes for step in steps),
        sum(step.wrong_bytes for step in steps),
        Summary.of([step.time_s for step in done]),
        float(np.median(bounds)) if bounds else None,
        Summary.of([step.ratio for step in done if step.ratio]),
        steps,
    )


def judge(attempts: Sequence[Attempt], injections: Sequence[Injection]) -> list[str]:
    """Every way in which a run broke a promise or a fault's `expect`."""
    problems = []
    explained: list[Injection] = []
    since_s = -np.inf  # a fault can break a group between steps, and be over before the next
    for attempt in attempts:
        reports, name = attempt.timed, f"step {attempt.step}"
        errors = {host: each for host, each in reports.items() if each.error}
        end_s = max((each.return_s for each in reports.values()), default=attempt.start_s)
        causes = [each for each in injections if each.overlaps(since_s, end_s)]
        since_s = attempt.start_s
        if attempt.hung:
            problems.append(f"{name} hung on {', '.join(attempt.hung[:8])}")
        if len({each.version for each in reports.values() if not each.error}) > 1:
            problems.append(f"{name} ran on more than one version")
        if not errors:
            continue
        lacking = [host for host, each in errors.items() if not each.unknown]
        if lacking and len(errors) < len(reports):
            problems.append(f"{name} succeeded on some hosts, but {lacking[0]} has no result")
        excuses = [each for each in causes if each.fault.expect != "complete"]
        if not excuses:
            problems.append(f"{name} should have completed: {next(iter(errors.values())).error}")
            continue
        explained += excuses
        stopped = {each.fault.host for each in causes if each.fault.kind == "pause-host"}
        heard_s = max((t.return_s for host, t in errors.items() if host not in stopped), default=0)
        fault_s = max(attempt.start_s, *(e.start_s for e in excuses if e.start_s <= heard_s), 0)
        if heard_s - fault_s > REPORT_WITHIN_S:
            problems.append(f"{name}'s failure took {heard_s - fault_s:.1f} s to report")
    problems += [
        f"the {each.fault.kind} at step {each.fault.at_step} should have failed a step"
        for each in injections
        if each.fault.expect == "fail" and not any(each is other for other in explained)
    ]
    return problems


def scaled(workload: Workload, size: int) -> Workload:
    """The workload at another size. A matrix is scaled so that its mean row is `size` bytes."""
    if workload.matrix is None:
        return check_workload(replace(workload, size=size))
    factor = size * len(workload.matrix) / max(float(workload.matrix.sum(dtype=np.float64)), 1)
    matrix = np.rint(workload.matrix * factor).astype(np.int64)
    return check_workload(replace(workload, matrix=matrix))


class Bounds:
    """Each step's own lower bound. The workload's topology gives the latencies."""

    def __init__(self, workload: Workload, traffic: Traffic) -> None:
        self.traffic = traffic
        self.workload = workload
        self._known: dict[object, float | None] = {}

    def of(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> float | None:
        """Seconds, for these of the job's hosts and `rate` payload bytes a second on each link.

        None if the hosts are not connected, or have nothing to send.
        """
        from timeweave.plan.api import bound_s

        key = hosts, rate.tobytes(), step if self.traffic.reshuffle else 0
        if key not in self._known:
            try:
                self._known[key] = bound_s(check_workload(self._as_run(hosts, rate, step))) or None
            except TimeweaveError:
                self._known[key] = None
        return self._known[key]

    def _as_run(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> Workload:
        workload = self.workload
        topology, size, matrix = workload.topology, workload.size, workload.matrix
        kept = np.isin(workload.hosts, [topology.index[host] for host in hosts])
        ranks = np.flatnonzero(np.repeat(kept, workload.ranks))
        dead = np.flatnonzero((rate == 0) & (topology.rate > 0))
        return replace(
            workload,
            topology=topology.with_rates(np.where(rate > 0, rate, topology.rate)),
            hosts=tuple(np.array(workload.hosts)[kept].tolist()),
            ranks=tuple(np.array(workload.ranks)[kept].tolist()),
            size=size and size // sum(workload.ranks) * len(ranks),
            matrix=None if matrix is None else matrix[ranks][:, self.traffic.columns(step)[ranks]],
            varying=False,
            avoid_links=tuple(sorted({*workload.avoid_links, *dead.tolist()})),
        )
