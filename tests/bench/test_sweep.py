"""Ranges of sizes, and other collectives, that `bench` takes or refuses."""

import numpy as np
import pytest

from tests.client.ranks import star
from timeweave.bench.sweep import at_sizes, with_collective
from timeweave.errors import InputError
from timeweave.model.workload import Workload

EVEN = Workload(star(1, 1, 1), "all-to-all", (0, 1, 2), (1, 1, 1), 12)


def test_a_range_is_rounded_to_whole_elements_and_repeats_no_size():
    assert [each.size for each, _ in at_sizes(EVEN, "3..100", 2)] == [12, 24, 48, 96]
    assert [each.size for each, _ in at_sizes(EVEN, "1KiB..16KiB", 4)] == [1020, 4092, 16380]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("0..1KiB", "above 0"),
        ("2KiB..1KiB", "no smaller"),
        ("1..8", "at least 12 bytes"),
        ("1KiB..lots", "lots"),
        ("100", "not a multiple"),
    ],
)
def test_a_bad_size_is_refused_with_its_cause(text, cause):
    with pytest.raises(InputError, match=cause):
        at_sizes(EVEN, text, 2)


def test_a_matrix_is_no_other_collective():
    uneven = Workload(EVEN.topology, "all-to-all", EVEN.hosts, EVEN.ranks, None, np.ones((3, 3)))
    assert with_collective(uneven, "all-to-all") is uneven
    with pytest.raises(InputError, match="matrix"):
        with_collective(uneven, "all-gather")
