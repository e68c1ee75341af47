"""`combine(reproducible=True)` adds each token's terms in rank order, so no schedule matters."""

from functools import reduce

import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, same_bits, succeed, values
from tests.client.test_experts import BFLOAT16, EXPERTS, RANKS, bed, draw, fetch, pytestmark  # noqa: F401
from tests.waiting import eventually
from timeweave import CollectiveError
from timeweave.client.collectives.programs import SumOrder
from timeweave.client.experts.calls import TokenCalls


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


@pytest.mark.parametrize("ranks", [[2] * 4, RANKS], ids=["on their hosts", "moved"])
def test_sums_by_teams_have_the_same_bits_on_any_hosts_and_rule(bed, ranks):  # noqa: F811
    teams, given = ((0, 1), (2, 3), (4, 5), (6, 7)), draw(4)
    x, ids = np.concatenate(given.x), np.concatenate(given.ids)
    gains = 1.7 ** np.arange(8, dtype=np.float32)
    terms = [
        (x * gains[r] * (ids // 3 == r).any(axis=1)[:, None]).astype(x.dtype) for r in range(8)
    ]
    pairs = np.reshape(terms, (4, 2, *x.shape)).astype(np.float32).sum(axis=1)

    def right(rank):
        others = np.delete(pairs, rank // 2, axis=0).astype(x.dtype).astype(np.float32)
        sums = reduce(np.add, others, pairs[rank // 2]).astype(x.dtype)
        return np.split(sums, np.cumsum([*map(len, given.x)]))[rank]

    def call(group):
        rows, *_, handle = group.dispatch(given.x[group.rank], given.ids[group.rank], None, EXPERTS)
        options = handle, None, False, SumOrder(teams)
        results = (rows * gains[group.rank]).astype(x.dtype)
        sums = group._tokens.call(TokenCalls.combine, results, *options)
        assert np.array_equal(sums, right(group.rank))
        return handle.receipt

    def has_met_relays():
        workload = fetch(bed, succeed(call, groups)[0].version).workload
        return ranks is RANKS or len(set(workload.domains)) < len(ranks)

    with Job(bed, ranks).groups() as groups:
        eventually(has_met_relays, timeout_s=60)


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
