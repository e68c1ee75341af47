"""Plans and runs collectives on clusters with uneven links.

Names load on first use, so that importing the package costs nothing and never loads a solver.
"""

from __future__ import annotations

from importlib import import_module
from typing import TYPE_CHECKING, Any

from timeweave.errors import (
    CollectiveError,
    InputError,
    JobEnded,
    OutcomeUnknown,
    StateError,
    TimeweaveError,
    UnwrittenResult,
)

if TYPE_CHECKING:
    from timeweave.client.elastic.runs import run
    from timeweave.client.elastic.state import State
    from timeweave.client.experts.balance import ExpertLayout, balance_experts
    from timeweave.client.experts.reference import reference_combine
    from timeweave.client.group import Group, connect
    from timeweave.client.reformed import Reformed
    from timeweave.client.session.pending import Pending, Receipt
    from timeweave.model.schedule_file import load_schedule
    from timeweave.protocol.sums import reference_reduce_scatter

__all__ = [
    "CollectiveError",
    "ExpertLayout",
    "Group",
    "InputError",
    "JobEnded",
    "OutcomeUnknown",
    "Pending",
    "Receipt",
    "Reformed",
    "State",
    "StateError",
    "TimeweaveError",
    "UnwrittenResult",
    "balance_experts",
    "connect",
    "load_schedule",
    "reference_combine",
    "reference_reduce_scatter",
    "run",
]

_MODULES = {
    "Group": "client.group",
    "Reformed": "client.reformed",
    "connect": "client.group",
    "State": "client.elastic.state",
    "run": "client.elastic.runs",
    "Pending": "client.session.pending",
    "Receipt": "client.session.pending",
    "load_schedule": "model.schedule_file",
    "ExpertLayout": "client.experts.balance",
    "balance_experts": "client.experts.balance",
    "reference_combine": "client.experts.reference",
    "reference_reduce_scatter": "protocol.sums",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return list(__all__)
