"""Chooses the rule for a mixture of experts. The all-to-all planner then routes its traffic."""

from timeweave.plan.experts.rule import likely_cuts, tokens_bound_s, with_rule

__all__ = ["likely_cuts", "tokens_bound_s", "with_rule"]
