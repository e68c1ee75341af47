"""How the coordinator divides a link among steps."""

from types import SimpleNamespace

import numpy as np
import pytest

from timeweave.protocol.coordinate.shares import Claims, share, steady_speeds


def step(load, job=0, weight=1.0, position=0.0, link=0):
    """Of so many seconds of one link."""
    return SimpleNamespace(link=link, load=float(load), job=job, weight=weight, position=position)


def parts(*steps):
    columns = map(np.array, zip(*(tuple(vars(each).values())[:5] for each in steps), strict=True))
    speeds = share(Claims(np.arange(len(steps)), *columns, np.zeros(len(steps), bool)), np.ones(2))
    for each, speed in zip(steps, speeds, strict=True):
        each.speed = speed
    return [each.speed * each.load for each in steps]


def test_a_jobs_large_steps_end_together_and_fill_the_link():
    steps = step(2), step(2, position=0.25), step(2, position=0.75)
    assert sum(parts(*steps)) == pytest.approx(1)
    assert [(1 - each.position) / each.speed for each in steps] == pytest.approx([4, 4, 4])


def test_a_shorter_peer_ends_a_little_sooner_and_the_link_stays_full():
    long, short = step(3), step(1)
    assert sum(parts(long, short)) == pytest.approx(1)
    assert long.speed / short.speed == pytest.approx(0.75)


def test_small_steps_that_crowd_a_link_count_as_large():
    crowd = [step(1, position=0.1 * k) for k in range(8)]
    parts(step(8, link=1), *crowd)
    assert [(1 - each.position) / each.speed for each in crowd] == pytest.approx([5.2] * 8)


@pytest.mark.parametrize("position", [0, 0.8])
def test_a_small_step_has_as_much_as_a_large_one_however_far_that_is(position):
    assert parts(step(100, position=position), step(1)) == pytest.approx([0.5, 0.5])


def test_a_crowd_of_small_steps_does_not_slow_a_large_one_that_needs_little_of_their_link():
    owner, link = np.r_[0, 0:17], np.r_[0, [1] * 17]
    load, ones = np.r_[10, 1, [0.1] * 16], np.ones(17)
    speeds = share(Claims(owner, link, load, 0 * ones, ones, 0 * ones, ones < 0), np.ones(2))
    assert speeds[0] == pytest.approx(0.1, rel=0.02)
    assert load[1:] @ speeds == pytest.approx(1, rel=0.02)


def test_a_step_on_another_link_is_not_held_back():
    assert parts(step(2), step(1, link=1)) == pytest.approx([1, 1])


def test_weights_between_jobs_hold_however_many_steps_each_has():
    *many, heavy = parts(step(2), step(2), step(2), step(5, job=1, weight=3))
    assert (sum(many), heavy) == pytest.approx((0.25, 0.75))


def test_hundreds_of_steps_overfill_no_link_and_nearly_all_meet_a_full_one():
    random, flows, links = np.random.default_rng(1), 400, 1000
    owner = np.arange(flows).repeat(8)
    link = np.concatenate([random.choice(links, 8, replace=False) for _ in range(flows)])
    load, jobs = random.uniform(0.5, 1, len(link)), random.integers(30, size=flows)
    own = np.ones(flows), np.zeros(flows), np.zeros(flows, bool)
    speeds = share(Claims(owner, link, load, jobs, *own), np.ones(links))
    use = np.bincount(link, load * speeds[owner])
    assert use.max() < 1.011
    assert np.mean(use[link].reshape(flows, 8).max(axis=1) > 0.97) > 0.95


def ends_s(*loads):
    """When steady steps end, given each one's seconds of two links."""
    owner, link = np.nonzero(loads)
    ones = np.ones(len(loads))
    claims = Claims(owner, link, np.array(loads)[owner, link], 0 * ones, ones, 0 * ones, ones < 0)
    return (1 / steady_speeds(claims, np.ones(2))).tolist()


def test_steady_peers_end_together_when_their_link_has_carried_them_all():
    assert ends_s([2, 0], [1, 0], [1, 0], [0, 3]) == pytest.approx([4, 4, 4, 3])


def test_a_long_steady_step_leaves_time_for_a_short_one_which_does_not_wait_for_it():
    long_s, short_s = ends_s([10, 1], [0.1, 0])
    assert long_s == pytest.approx(10.1) and short_s <= 0.4
