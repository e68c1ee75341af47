"""How the coordinator divides a job's part of the links by priority."""

import numpy as np
import pytest

from timeweave.protocol.coordinate.priorities import rank
from timeweave.protocol.coordinate.shares import Claims, share


def ranked(*steps, owed=0.0):
    """Each step is a job, a priority and its loads, on links that carry 1 a second."""
    job, priority, loads = map(np.array, zip(*steps, strict=True))
    (owner, link), ones, allowance = loads.nonzero(), np.ones(len(job)), np.ones(loads.shape[1])
    claims = Claims(owner, link, 1.0 * loads[owner, link], job, ones, 0 * ones, ones < 0)
    fair = share(claims, allowance)
    return fair, rank(claims, allowance, 0 * allowance, fair, priority, owed * ones)


def test_a_lower_step_waits_until_the_higher_has_ended():
    _, (speed, free, held_s) = ranked((7, 1, [0.5]), (7, 0, [4]))
    assert speed == pytest.approx([2, 0], abs=0.01)
    assert free == pytest.approx([2, 0.25]) and held_s == pytest.approx([0, 0.5])


def test_it_takes_what_higher_steps_leave():
    _, (speed, _, held_s) = ranked((7, 2, [1, 0.25, 0]), (7, 1, [0, 1, 0]), (7, 0, [0, 0, 1]))
    assert speed == pytest.approx([1, 0.75, 1]) and held_s == pytest.approx([0, 1, 0])


def test_room_is_left_for_what_it_is_owed():
    assert ranked((7, 1, [1]), (7, 0, [1]), owed=0.2)[1].speed == pytest.approx([0.8, 0.2])


@pytest.mark.parametrize("seed", range(20))
def test_another_job_keeps_its_speed_and_no_link_is_overfilled(seed):
    random = np.random.default_rng(seed)
    loads = random.uniform(0.2, 1, (6, 5)) * (random.random((6, 5)) < 0.5)
    loads[:, 0] += 0.3
    fair, (speed, *_) = ranked(*zip([1, 1, 1, 2, 2, 3], [9, 5, 0, 1, 0, -9], loads, strict=True))
    assert speed[-1] == fair[-1] and (speed[[0, 3]] > 0.999 * fair[[0, 3]]).all()
    assert (speed @ loads).max() < 1.01
