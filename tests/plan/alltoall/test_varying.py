"""A schedule for uniform counts, run as a fluid with counts that it was not planned for."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine, with_wear
from benchmarks.varying_counts import fluid_ratios, scattered_job
from timeweave.plan.alltoall import plan_all_to_all
from timeweave.plan.options import Options


@pytest.mark.parametrize("hosts", [5, 8, 32])
def test_hot_receivers_cost_little_wherever_they_are(hosts: int) -> None:
    workload = scattered_job(with_wear(leaf_spine(4), 3), hosts)
    spread, plain = (
        fluid_ratios(plan_all_to_all(replace(workload, varying=varying), Options()), 20)[:, 0]
        for varying in (True, False)
    )
    assert np.median(spread) < 1.03
    assert spread.max() < min(1.08, plain.max())
