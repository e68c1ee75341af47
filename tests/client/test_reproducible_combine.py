"""`combine(reproducible=True)` adds each token's terms in rank order, so no schedule matters."""

import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, same_bits, succeed, values
from tests.client.test_experts import BFLOAT16, EXPERTS, RANKS, bed, draw, pytestmark  # noqa: F401
from timeweave import CollectiveError


def in_rank_order(given, wide):
    """Each expert returns its rows as they are."""
    x, ids, weights = map(np.concatenate, (given.x, given.ids, given.weights))
    total = np.zeros(x.shape, np.float32)
    for experts in np.split(np.arange(EXPERTS), len(given.x)):
        term = np.zeros_like(total)
        for expert in experts:
            for choice in range(ids.shape[1]):
                tokens = ids[:, choice] == expert
                term[tokens] += x[tokens].astype(np.float32) * weights[tokens, choice, None]
        total += term if wide else term.astype(x.dtype).astype(np.float32)
    return total.astype(x.dtype)


@pytest.mark.parametrize(
    "ranks, per_host, dtype, wide",
    [
        (RANKS, False, np.float32, False),
        ([2] * 4, True, BFLOAT16, False),
        (RANKS, True, BFLOAT16, True),
    ],
)
def test_the_bits_are_those_of_rank_order(bed, ranks, per_host, dtype, wide):  # noqa: F811
    def call(group):
        own = ([each[rank] for rank in group.ranks] for each in vars(given).values())
        rows, _, weights, handle = group.dispatch(*own, num_experts=EXPERTS, by_expert=True)
        return group.combine(rows, handle, weights, wide=wide, reproducible=True)

    with Job(bed, ranks, per_host).groups() as groups:
        for step, tokens in enumerate([None, None, [0] * 8, [1] + [0] * 7]):
            given = draw(step, tokens, dtype)  # the first has a step more for its routing
            found = np.concatenate([each for own in succeed(call, groups) for each in own])
            assert same_bits(found, in_rank_order(given, wide))


def test_ranks_that_disagree_are_named(bed):  # noqa: F811
    def call(group):
        x = values(group.rank, 0, 4, np.float32)[None]
        rows, *_, handle = group.dispatch(x, np.arange(3)[None], num_experts=3)
        group.combine(rows.view(np.int32), handle, reproducible=group.rank == 1)  # they are exact
        return group.combine(rows, handle, reproducible=group.rank == 1)

    with Job(bed, [2, 1]).groups() as groups:
        for error in everywhere(call, groups):
            assert isinstance(error, CollectiveError)
            assert "rank 1 called all-to-all (reproducible combine of" in str(error)
