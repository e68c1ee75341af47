"""The 30 s hold for data that packs, though its steps move more payload than their links carry."""

from functools import partial

import pytest

from tests.simulation.test_deadlines import freeze_host, slow_down
from tests.simulation.test_promises import finish, star, start


def slowed(factor):
    job = start(star(), "all-to-all", 170_000)  # planned for 2 s
    job._packs = True
    job.network.queue_bytes = 64 << 10
    slow_down(job, 3, factor)
    return job


@pytest.mark.parametrize("seed", [None, 2, 6, 7])
@pytest.mark.parametrize("victim", [0, 2])
def test_a_slowed_packed_step_that_loses_a_host_fails_within_thirty_seconds(victim, seed):
    job = slowed(0.064)  # to about 35 s
    if seed:
        job.network.random.seed(seed)
    job.network.at(24, partial(freeze_host, job, victim))
    assert finish(job)[1]
    assert job.network.now < 30
