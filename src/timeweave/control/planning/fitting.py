"""Which demand serves each kind of call that a job's groups make."""

from __future__ import annotations

from collections.abc import Sequence

from timeweave.control.state.job import limited_as
from timeweave.control.state.records import Demand
from timeweave.model.membership import Membership
from timeweave.remote.messages import PlanKey, seats_of


def demand_for(
    key: PlanKey, membership: Membership, submitted: Sequence[Demand], extent: Demand | None = None
) -> Demand:
    """The job's own, if some call of this kind fits it. Any other keeps to the job's limits."""
    hosts, ranks = seats_of(membership)
    for demand in submitted:
        if (demand.hosts, demand.ranks) == (hosts, ranks) and demand.outline.serves(key):
            return demand
    size = max(1, -(-key.size // sum(ranks))) * sum(ranks)
    own = Demand(key.collective, hosts, ranks, size, "", key.varying, experts=key.experts)
    return limited_as(extent, own)
