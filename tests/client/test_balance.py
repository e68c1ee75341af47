"""Layouts of experts with replicas."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from timeweave import ExpertLayout, InputError, balance_experts


@st.composite
def layouts(draw, count=12, ranks=4):
    loads = draw(st.lists(st.integers(0, 1000), min_size=count, max_size=count))
    return balance_experts(loads, ranks, draw(st.integers(count // ranks, count)))


@given(layouts(), st.integers(0, 3), st.integers(0, 99))
def test_each_choice_goes_to_a_replica_of_its_expert_and_replicas_share_evenly(layout, rank, seed):
    ids = np.random.default_rng(seed).integers(-1, 12, (seed, 3))
    slots, experts = layout.spread(ids, rank), layout.experts.ravel()
    assert np.array_equal(np.append(experts, -1)[slots], ids)
    tokens = np.bincount(slots[slots >= 0], minlength=layout.num_slots)
    assert all(np.ptp(tokens[experts == expert]) <= 1 for expert in range(12))


@given(layouts(), layouts())
def test_a_slot_is_copied_from_its_expert_and_from_its_own_rank_if_it_can(old, new):
    sources = new.sources(old)
    assert np.array_equal(old.experts.ravel()[sources], new.experts)
    for rank, holders in enumerate(sources // old.experts.shape[1]):
        assert np.array_equal(holders == rank, np.isin(new.experts[rank], old.experts[rank]))


def test_ranks_with_one_token_each_use_all_replicas():
    layout = balance_experts([100, 1, 1, 1, 1], 4, 2)
    assert len({layout.spread([0], rank)[0] // 2 for rank in range(4)}) == 4


@pytest.mark.parametrize(("count", "ranks"), [(64, 16), (256, 32), (256, 256)])
def test_one_spare_slot_a_rank_evens_out_a_skew(count, ranks):
    loads = np.random.default_rng(count).permutation(np.arange(1, count + 1) ** -0.9)
    assert ExpertLayout(np.arange(count).reshape(ranks, -1)).imbalance(loads) > 2.5
    assert balance_experts(loads, ranks, count // ranks + 1).imbalance(loads) < 1.15


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda: balance_experts([1, 2, 3], 1, 2), "3 experts do not fit in 2 slots"),
        (lambda: balance_experts([1, 2], 2, 3), "more slots than there are experts"),
        (lambda: balance_experts([1, np.nan], 2, 1), "finite"),
        (lambda: balance_experts([1, 2], 2.0, 1), "ranks must be a positive integer"),
        (lambda: balance_experts([1, 2], 1 << 40, 1), "the limit"),
        (lambda: ExpertLayout([[0], [2]]), "needs a slot"),
        (lambda: ExpertLayout([[0], [1]]).spread([2], 0), "from -1 to 1"),
        (lambda: ExpertLayout([[0], [1]]).sources(ExpertLayout([[0, 1]])), "same numbers"),
    ],
)
def test_bad_input_is_refused_with_its_cause(call, words):
    with pytest.raises(InputError, match=words):
        call()
