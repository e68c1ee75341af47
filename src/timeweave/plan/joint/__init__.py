"""Narrow groups as one flow over the pairs that talk. docs/planning.md has the method."""

from timeweave.plan.joint.planner import plan_jointly

__all__ = ["plan_jointly"]
