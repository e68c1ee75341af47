"""Which demand serves each kind of call that a job's groups make."""

from __future__ import annotations

from collections.abc import Sequence

from msgspec.structs import replace

from timeweave.control.state.records import Demand
from timeweave.model.membership import Membership
from timeweave.remote.messages import PlanKey, seats_of

SIMILAR_SIZES = 2


def demand_for(key: PlanKey, membership: Membership, submitted: Sequence[Demand]) -> Demand:
    """The job's own, if some call of this kind fits it. Any other keeps to the job's limits."""
    hosts, ranks = seats_of(membership)
    for demand in submitted:
        if (demand.hosts, demand.ranks) == (hosts, ranks) and _serves(demand, key):
            return demand
    size = max(1, -(-key.size // sum(ranks))) * sum(ranks)
    own = Demand(key.collective, hosts, ranks, size, "", key.varying, experts=key.experts)
    if not submitted:
        return own
    return replace(own, avoid_links=submitted[0].avoid_links, no_relay=submitted[0].no_relay)


def _serves(demand: Demand, key: PlanKey) -> bool:
    if key.direct or demand.collective != key.collective or demand.size == 0:
        return False
    if (demand.experts and demand.experts.top_k) != (key.experts and key.experts.top_k):
        return False
    size, (least, most) = demand.size or demand.matrix_size, key.calls or (key.size, key.size)
    if key.varying and not key.experts:  # all calls with counts are one kind, smaller ones too
        return demand.size is None or demand.varying or least <= SIMILAR_SIZES * size
    largest = size if demand.collective == "reduce-scatter" else SIMILAR_SIZES * size
    return size > 0 and least <= largest and size <= SIMILAR_SIZES * most
