"""Several groups at once, and trees through hosts outside the job, against their bounds."""

from dataclasses import replace

import pytest

from benchmarks.cases import CASES
from benchmarks.simulated import Scene, simulate


@pytest.mark.parametrize(
    ("name", "most"),
    [
        ("siblings-8", 1.14),
        ("siblings-32", 1.16),
        ("training-64", 1.2),
        ("host-tree-gather", 1.1),
    ],
)
def test_steps_keep_near_their_bound(name, most):
    result = simulate(Scene.of(replace(CASES[name], steps=3)))
    assert result.ok
    assert result.ratio.p50 < most
