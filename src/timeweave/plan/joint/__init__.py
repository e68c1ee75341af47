"""Narrow groups as one flow over the pairs that talk. docs/planning.md has the method."""

from timeweave.plan.joint.planner import plan_directly, plan_jointly
from timeweave.plan.joint.trees import is_wide

__all__ = ["is_wide", "plan_directly", "plan_jointly"]
