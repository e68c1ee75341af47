"""The scalable all-to-all planner."""

from timeweave.plan.alltoall.flow import bound_prices
from timeweave.plan.alltoall.planner import plan_all_to_all, quick_all_to_all

__all__ = ["bound_prices", "plan_all_to_all", "quick_all_to_all"]
