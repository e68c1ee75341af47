"""Planning as the rest of the system sees it: a workload in, a verified schedule out."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan.build import empty_schedule, moves_nothing
from timeweave.plan.options import Options
from timeweave.verify import Verdict, verify
from timeweave.verify.bound import lower_bound

NO_OPTIONS = Options()


def plan(workload: Workload, options: Options = NO_OPTIONS) -> tuple[Schedule, Verdict]:
    """The fastest verified schedule of the methods that suit this workload."""
    if moves_nothing(workload):
        schedule = empty_schedule(workload)
    elif workload.collective == "all-to-all":
        from timeweave.plan.alltoall import plan_all_to_all

        schedule = plan_all_to_all(workload, options)
    else:
        from timeweave.plan.gather import plan_gather

        schedule = plan_gather(workload, options)
    return schedule, verify(schedule)


def plan_fallback(workload: Workload) -> tuple[Schedule, Verdict]:
    """A verified schedule that takes little time to plan, labelled as a fallback."""
    if moves_nothing(workload):
        return plan(workload)
    if workload.collective == "all-to-all":
        from timeweave.plan.alltoall import quick_all_to_all

        schedule = quick_all_to_all(workload)
    else:
        from timeweave.plan.gather import quick_gather

        schedule = quick_gather(workload)
    schedule = replace(schedule, fallback=True)
    return schedule, verify(schedule)


def certificate(workload: Workload, options: Options = NO_OPTIONS) -> np.ndarray:
    if workload.collective == "all-to-all":
        from timeweave.plan.alltoall import bound_prices

        return bound_prices(workload, options)
    from timeweave.plan.gather import bound_cut

    return bound_cut(workload)


def bound_s(workload: Workload) -> float:
    """Seconds that no schedule for this workload can beat."""
    return 0.0 if moves_nothing(workload) else lower_bound(workload, certificate(workload))


def warm_up() -> None:
    """Compile every kernel."""
