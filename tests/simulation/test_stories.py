"""Several groups and launches, queued calls, a loaded planner, two faults apart, and reforms."""

import pytest

from tests.simulation.history import SEEDS_A_WORKLOAD
from tests.simulation.story import run_story

WORKLOADS, STORIES = 20, 15


@pytest.mark.parametrize("workload", range(WORKLOADS))
def test_no_story_breaks_a_promise(workload):
    first = workload * SEEDS_A_WORKLOAD
    outcomes = {run_story(seed) for seed in range(first, first + STORIES)}
    for seed in range(first + STORIES, first + 4 * STORIES):  # only one in six completes
        if len(outcomes) < 2:
            outcomes.add(run_story(seed))
    assert outcomes == {"completed", "went on"}


@pytest.mark.parametrize("workload", range(5))
def test_nor_does_one_of_groups_that_never_reform(workload):
    first = workload * SEEDS_A_WORKLOAD
    assert "failed" in {run_story(seed, can_reform=False) for seed in range(first, first + STORIES)}
