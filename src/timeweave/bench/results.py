"""A run's figures."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
import numpy as np

from timeweave.bench.conductor import Attempt
from timeweave.bench.tensors import RANDOM


class StepResult(msgspec.Struct, omit_defaults=True):
    step: int  # negative for a warm-up
    status: Literal["ok", "failed"]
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
    ranks_cpu_s: float | None = None  # inside the call
    agents_cpu_s: float | None = None  # these five are the testbed's `Costs`
    testbed_cpu_s: float | None = None
    machine_cpu_s: float | None = None
    retransmissions: int | None = None
    drops: int | None = None
    packed_share: float = 1.0  # that was left of the payloads on the links which limit the step
    wire_ratio: float | None = None  # over the bound for the bytes as packed

    def __post_init__(self) -> None:
        self.wire_ratio = self.ratio and self.ratio / self.packed_share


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
    dtype: str = "uint8"
    payload: str = RANDOM
    wire_ratio: Summary | None = None
    summed_ratio: float | None = None
    all_reduce: bool = False

    def mean(self, name: str) -> float:
        """Of one of the steps' figures, over those that were timed."""
        values = [getattr(step, name) or 0 for step in self.steps if not step.warm_up]
        return sum(values) / max(len(values), 1)


def packed_share(savings: Iterable[Sequence[float]]) -> float:
    """Given each host's packable bytes, and its saved ones."""
    packable, saved = np.sum([(0, 0), *savings], axis=0)
    return float(1 - saved / max(packable, 1))


def step_result(attempt: Attempt, bound_s: float | None) -> StepResult:
    timed, checked = attempt.timed.values(), attempt.checked.values()
    calls_s = [each.call_s for each in timed]
    return StepResult(
        attempt.step,
        "ok" if attempt.counts else "failed",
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
        error=attempt.error,
        reform_s=attempt.reform_s,
        packed_share=packed_share(each.saving for each in timed),
        ranks_cpu_s=sum(each.cpu_s for each in timed),
        **(msgspec.structs.asdict(attempt.costs) if attempt.costs else {}),
    )


def summed_ratio(steps: Sequence[StepResult]) -> float | None:
    """All steps' time over all their bounds. A failed attempt adds its time, and no bound."""
    bound_s = sum(step.bound_s or 0 for step in steps if step.status == "ok")
    time_s = sum(step.time_s for step in steps if step.bound_s or step.status == "failed")
    return time_s / bound_s if bound_s else None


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
        wire_ratio=Summary.of([step.wire_ratio for step in done if step.wire_ratio]),
        summed_ratio=summed_ratio(measured),
    )
