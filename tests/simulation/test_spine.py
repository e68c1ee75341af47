"""Jobs that share a spine, on simulated time."""

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine
from tests.simulation.spine import Spine

TOPOLOGY = leaf_spine(4, 4, 2)
WITNESSING_S = 0.02  # a round trip between racks, in which the links carry nothing
ACROSS = [range(first, 16, 4) for first in range(4)]  # one host in each rack
# Two jobs keep to the fast racks, so their steps are much shorter than the others'.
MIXED = [(0, 4, 8), (1, 5, 9), (2, 6, 12), (3, 10, 13), (7, 14), (11, 15)]


def test_jobs_that_start_together_keep_to_their_shares_and_blame_no_link():
    spine = Spine(TOPOLOGY, MIXED)
    for pause_s in (0, 10, 0):
        spine.idle(pause_s)
        ratios = spine.step(spread_s=0.03) / spine.for_share_s
        assert ratios.max() < 1.15
        assert ratios[:2].max() < 1  # they take what the old rack's jobs cannot use
    assert spine.network.shunned == set()


def test_a_job_has_the_links_to_itself_while_the_others_idle():
    spine = Spine(TOPOLOGY, ACROSS)
    assert spine.for_share_s[0] > 3.9 * spine.alone_s[0]
    for _ in range(3):
        spine.step([0])
    for other in (1, 2, 3):  # jobs that take turns do not hold each other back
        assert spine.step([0])[0] < 1.15 * spine.alone_s[0]
        spine.step([other])
    assert (spine.step(spread_s=0.03) / spine.for_share_s).max() < 1.15
    assert spine.network.shunned == set()


def test_links_are_divided_three_to_one_by_weights_of_three_and_one():
    """By the bytes that come while both run, once the loop has had half a second to settle."""
    spine = Spine(TOPOLOGY, ACROSS[:2], host_bytes=32 << 20, weights=[3.0, 1.0])

    def progress_after(for_s):
        spine.idle(for_s)
        steps = ([client.member.step for client in job.clients] for job in spine.jobs)
        return np.array([np.mean([step.progress for step in some]) for some in steps])

    spine.start(0)
    spine.start(1)
    before = progress_after(0.5)
    heavy, light = progress_after(spine.alone_s[0]) - before
    assert heavy / light == pytest.approx(3, rel=0.05)
    assert heavy + light > 0.9


def test_a_light_job_speeds_up_once_a_heavy_one_has_ended():
    spine = Spine(TOPOLOGY, ACROSS[:2], weights=[3.0, 1.0])
    heavy_s, light_s = spine.step() - WITNESSING_S
    assert heavy_s == pytest.approx(spine.alone_s[0] * 4 / 3, rel=0.15)
    assert light_s == pytest.approx(spine.alone_s[1] * 2, rel=0.15)


@pytest.mark.parametrize("position", [0, 2], ids=["its root", "a member"])
def test_a_job_that_loses_a_host_costs_the_others_nothing(position):
    spine = Spine(TOPOLOGY, ACROSS[:3])
    network = spine.network
    spine.start(0)
    network.at(network.now + 0.3, network.hosts[ACROSS[0][position]].kill)
    assert (spine.step([1, 2]) / spine.for_share_s[1:]).max() < 1.15
    spine.idle(5)
    assert any(client.failure for client in spine.jobs[0].clients)
    assert (spine.step([1, 2]) / spine.for_share_s[1:]).max() < 0.8  # a third is free


@pytest.fixture(scope="module")
def after_a_cut():
    """The step's time over its share's, the links that are believed slow, and the cable's."""
    spine = Spine(TOPOLOGY, ACROSS[:2])
    network, cable = spine.network, range(len(TOPOLOGY.rate))[-2:]

    def cut():
        for link in cable:
            network.factor[link] = 0

    network.at(network.now + 0.3, cut)
    ratio = (spine.step() / spine.for_share_s).max()
    spine.idle(5)
    believed = {link for *_, fields in spine.events("links") for link in fields["factors"]}
    return ratio, believed, {network.topology.link_name(link) for link in cable}


def test_a_cut_link_is_still_found_among_other_jobs_frames(after_a_cut):
    ratio, believed, cable = after_a_cut
    assert ratio < 2 and believed >= cable


def test_no_healthy_link_is_named_beside_the_cut_one(after_a_cut):
    _, believed, cable = after_a_cut
    assert believed == cable
