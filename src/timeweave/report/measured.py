"""The part of `timeweave bench --json` that is set beside a plan.

A benchmark may run at another size and slowdown than the plan's, so they are compared as ratios,
each to its own lower bound.
"""

from __future__ import annotations

from statistics import median

import msgspec

from timeweave.model.documents import PathLike, convert, naming, parse_json, read_bytes, require
from timeweave.model.workload import Workload


class Step(msgspec.Struct):
    step: int
    ratio: float | None = None  # None if it failed, or the links were not shaped
    warm_up: bool = False


class Run(msgspec.Struct):
    sender: str
    steps: list[Step]

    def ratios(self) -> list[tuple[int, float]]:
        return [(each.step, each.ratio) for each in self.steps if each.ratio and not each.warm_up]

    def median_ratio(self) -> float:
        return median(ratio for _, ratio in self.ratios())


class Measured(Run):
    collective: str
    hosts: int
    baselines: list[Run] = []

    def sentence(self, planned_ratio: float) -> str:
        ratios = [ratio for _, ratio in self.ratios()]
        return (
            f"Over {len(ratios)} measured steps the median ratio to the bound was "
            f"{self.median_ratio():.3f} and the worst {max(ratios):.3f}, against "
            f"{planned_ratio:.3f} planned."
        )


def load_measured(path: PathLike, workload: Workload) -> Measured:
    with naming(path):
        measured = convert(parse_json(read_bytes(path)), Measured)
        require(
            (measured.collective, measured.hosts) == (workload.collective, len(workload.hosts)),
            f"it measures {measured.collective} on {measured.hosts} hosts, but the schedule is "
            f"{workload.collective} on {len(workload.hosts)}",
        )
        require(measured.ratios(), "no step has a ratio: all failed, or the links were not shaped")
    return measured
