"""Which waiting ranks form a ring."""

import pytest

pytest.importorskip("torch")
deadlock = pytest.importorskip("timeweave.client.torch.deadlock")

pytestmark = pytest.mark.any_torch


@pytest.mark.parametrize(("counts", "ring"), [({"pair": 0}, [1, 0]), ({"pair": 1}, []), ({}, [])])
def test_a_rank_that_has_destroyed_a_group_is_not_behind_in_it(counts, ring):
    entries = {
        0: deadlock.Stuck("pair", 1, [0, 1], {"pair": 1, "world": 1}),
        1: deadlock.Stuck("world", 4, [0, 1], {"world": 4} | counts),
    }
    assert deadlock.ring_through(1, entries.get) == ring
