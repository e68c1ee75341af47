"""Every random workload gets a schedule that the verifier accepts, from every way of planning."""

import numpy as np
import pytest

from tests.graphs import COLLECTIVES, KINDS, random_workload
from timeweave.plan import api
from timeweave.plan.options import Options
from timeweave.verify import verify

pytestmark = pytest.mark.filterwarnings("error::timeweave.plan.api.PlannerBug")
CASES = [(kind, collective) for kind in KINDS for collective in COLLECTIVES]


@pytest.mark.parametrize(("kind", "collective"), CASES)
def test_awkward_workloads_are_planned(kind, collective):
    workload = random_workload(CASES.index((kind, collective)), kind, collective)
    schedule, verdict = api.plan(workload)
    assert verify(schedule) == verdict
    assert not schedule.fallback
    assert verdict.finish_s <= api.plan_fallback(workload)[1].finish_s * 1.01


@pytest.mark.parametrize("seed", range(100, 190))
def test_the_grid_planners_and_fallbacks_need_no_rescue(seed):
    workload = random_workload(seed)
    if workload.moves_nothing:
        assert api.plan(workload)[1].sends == 0
        return
    for schedule in api.plan_on_grid(workload, Options()), api.plan_quickly(workload):
        assert verify(schedule).ratio >= 1 - 1e-6


@pytest.mark.parametrize(("kind", "collective"), CASES)
def test_large_messages_come_close_to_the_bound(kind, collective):
    seed = 200 + CASES.index((kind, collective))
    workload = random_workload(seed, kind, collective, block_bytes=16 << 20, plain=True)
    assert api.plan(workload)[1].ratio <= 1.06


@pytest.mark.parametrize(("kind", "collective"), CASES)
def test_chunks_and_epochs_are_obeyed(kind, collective):
    seed = 300 + CASES.index((kind, collective))
    workload = random_workload(seed, kind, collective, max_hosts=8, block_bytes=99_991, plain=True)
    chunks, epochs = 1 + seed % 5, 30 + seed % 17
    schedule, _ = api.plan(workload, Options(chunks, epochs))
    streams = np.stack([schedule.chunk_origin, schedule.chunk_target])
    assert set(np.unique(streams, axis=1, return_counts=True)[1]) == {chunks}
    assert schedule.epochs == epochs
