"""The compiled verifier against naive twins, on random schedules and random damage."""

import random
from dataclasses import replace

import numpy as np
import pytest

from tests.verify.builders import damaged, random_schedule, random_workload
from tests.verify.replay import replay
from timeweave.errors import InvalidSchedule
from timeweave.verify import verify
from timeweave.verify.bound import distances
from timeweave.verify.windows import time_order


def judged(schedule):
    try:
        verdict = verify(schedule)
    except InvalidSchedule:
        return None
    return {
        k: getattr(verdict, k) for k in ("finish_s", "relay_peak_bytes", "routes_at_once_per_port")
    }


@pytest.mark.parametrize(("batch", "sends_at_once"), list(enumerate([1, 2, 7, 1000])))
def test_agrees_with_a_replay(batch, sends_at_once, monkeypatch):
    monkeypatch.setattr("timeweave.verify.windows.SENDS_PER_WINDOW", sends_at_once)
    monkeypatch.setattr("timeweave.verify.delivery.SENDS_PER_BATCH", sends_at_once)
    accepted = refused = 0
    for seed in range(batch * 40, batch * 40 + 40):
        rng = random.Random(seed)
        schedule = random_schedule(rng)
        for variant in [schedule, *(damaged(schedule, rng) for _ in range(15))]:
            figures = judged(variant)
            assert figures == replay(variant), seed
            accepted += figures is not None
            refused += figures is None
    assert accepted > 50 and refused > 50


@pytest.mark.parametrize("seed", range(30))
def test_distances_match_floyd_warshall(seed):
    rng = random.Random(seed)
    workload = replace(random_workload(rng), no_relay=(2,), avoid_links=(0,))
    topology, hosts = workload.topology, len(workload.in_job)
    length = np.array(rng.choices([0.0, 1.0, 2.5, 40.0], k=len(workload.rate)))
    expected = np.where(np.eye(len(topology.names)), 0, np.inf)
    usable = workload.rate > 0
    np.minimum.at(expected, (topology.tail[usable], topology.head[usable]), length[usable])
    for via in set(range(len(expected))) - {2}:
        expected = np.minimum(expected, expected[:, [via]] + expected[[via]])
    ((_, found),) = distances(workload, length, np.arange(hosts))
    assert np.array_equal(found.T, expected[:hosts, :hosts])


@pytest.mark.parametrize(("low", "high"), [(0, 1), (0, 2049), (2**61, 2**61 + 3000), (0, 2**62)])
def test_the_radix_sort_is_a_stable_argsort(low, high):
    times = np.random.default_rng(0).integers(low, high, 5000)
    assert np.array_equal(time_order(times), np.argsort(times, kind="stable"))
