"""Whole steps over switches that hash, on simulated time."""

import numpy as np
import pytest

from tests.simulation.hashing import HashedHost, run
from tests.survey.test_survey import three_tiers
from timeweave.protocol.coordinate.bundles import bundle_leaders


@pytest.mark.parametrize("factor", [0.25, 0.0])
def test_a_bad_uplink_costs_little_more_than_its_rate(factor):
    """Even shares would take 3.25 times the bound over the slow link, and for ever over the cut."""
    assert np.median(run(HashedHost, factor, steps=10, servers=4)[-3:]) < 1.3


def test_a_link_that_no_datagram_can_be_aimed_at_is_found_again():
    """Without it, steps would stay at 4/3 of the bound."""
    assert min(run(HashedHost, 0.0, steps=14, servers=4, healed=7)[-3:]) < 1.25


def test_a_bundle_is_the_links_one_way_that_a_hash_chooses_among():
    topology = three_tiers()
    leaders = bundle_leaders(topology)
    bundles = [
        {topology.link_name(link) for link in np.flatnonzero(leaders == leader)}
        for leader in set(leaders)
    ]
    assert {"h0->L0"} in bundles
    assert {"L0->A00", "L0->A01"} in bundles
    assert {"A10->L3", "A11->L3"} in bundles
    assert {"A00->C00", "A00->C01", "A01->C10", "A01->C11"} in bundles
