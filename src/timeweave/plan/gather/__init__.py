"""The planner for all-gather and reduce-scatter. docs/planning-gather.md explains the method."""

from timeweave.plan.gather.cuts import bound_cut
from timeweave.plan.gather.planner import plan_gather, quick_gather, warm_up

__all__ = ["bound_cut", "plan_gather", "quick_gather", "warm_up"]
