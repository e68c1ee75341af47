"""Dispatches and combines of a few rows, which travel in plain collectives."""

import numpy as np
import pytest

import timeweave
from tests.client.ranks import Job, everywhere, same_bits, succeed, values
from tests.client.test_experts import (  # noqa: F401, and its test runs here on short calls
    BFLOAT16,
    EXPERTS,
    bed,
    check_dispatch,
    dispatch,
    draw,
    groups,
    pytestmark,
    test_a_process_with_several_ranks_passes_lists,
    test_an_interrupted_call_gives_its_own_result_to_the_reform_if_it_counts,
    usual,
)
from tests.client.test_experts_in_flight import (  # noqa: F401
    small_blocks,
    test_a_host_that_dies_among_calls_in_flight_leaves_the_rest_one_verdict_on_each,
    test_ranks_may_differ_in_which_calls_block,
)


def in_rank_order(given, results):
    ids, first = np.concatenate(given.ids), results[0]
    total = np.zeros((len(ids), first.shape[1]), np.float32)
    for rank, terms in enumerate(results):
        total[(ids // (EXPERTS // len(results)) == rank).any(axis=1)] += terms.astype(np.float32)
    return total.astype(first.dtype)


# With 90 tokens the routing outgrows its first step, so the terms come back with counts.
@pytest.mark.parametrize("tokens", [[0] * 8, [3, 0, 1, 2, 3, 3, 0, 1], [90, 1, 0, 7, 2, 2, 2, 2]])
def test_rows_arrive_and_their_terms_are_added_in_rank_order(groups, tokens):  # noqa: F811
    given = draw(2, tokens)
    check_dispatch(given, outcomes := dispatch(groups, given))
    rows = [len(outcome[0]) for outcome in outcomes]
    results = [values(r, 2, 9 * n, BFLOAT16).reshape(n, 9) for r, n in enumerate(rows)]
    sums = succeed(
        lambda group: group.combine(results[group.rank], outcomes[group.rank][3]), groups
    )
    assert same_bits(np.concatenate(sums), in_rank_order(given, results))
    expected = timeweave.reference_combine(None, given.ids, results, num_experts=EXPERTS)
    assert all(map(same_bits, sums, expected))


def test_ranks_that_pass_different_handles_all_fail(bed):  # noqa: F811
    def call(group):
        earlier, later = usual(group, None), usual(group, None)
        return group.combine(later[0], (earlier if group.rank == 1 else later)[3])

    with Job(bed, [1, 1, 1]).groups() as three:
        for error in everywhere(call, three):
            with pytest.raises(timeweave.CollectiveError, match=r"not match.*1 dispatches ago"):
                raise error
