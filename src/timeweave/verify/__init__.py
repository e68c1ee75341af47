"""What a correct schedule is. Nothing here comes from the planner."""

from timeweave.verify.verdict import Verdict, verify

__all__ = ["Verdict", "verify"]
