"""A slow port behind a token bucket seems to heal whenever its bucket has filled."""

import numpy as np

from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave.protocol import tuning
from timeweave.protocol.coordinate.relapses import Relapses

BURST = [0.2] * 20 + [1.0] * 5  # what each round of 0.1 s would make of it


def estimates(seen, is_only_port=True):
    relapses, rates = Relapses(np.ones(1)), np.array(seen)[:, None]
    for rate in rates:
        relapses.limit(rate, np.array([is_only_port]), 0.1)
    return rates.ravel().tolist()


def test_an_only_port_is_taken_for_healed_wrongly_only_once():
    found = estimates(BURST * 5)
    assert found[: len(BURST)] == BURST and max(found[len(BURST) :]) < 0.45


def test_it_is_still_whole_two_seconds_after_it_has_really_healed():
    assert estimates(BURST * 2 + [1.0] * 15)[-1] == 1


def test_a_port_that_stayed_whole_for_long_or_has_parallels_heals_at_once():
    assert estimates(BURST * 2 + [1.0] * 400 + BURST)[-5:] == [1] * 5
    assert estimates(BURST * 3, is_only_port=False) == BURST * 3


@still_open("the bucket outlasts two doublings, which no relapse makes slower", "taken for healed")
def test_a_port_behind_a_bucket_of_two_seconds_is_not_taken_for_healed_again_and_again():
    burst = [0.2] * 20 + [1.0] * 20
    peaks = np.reshape(estimates(burst * 6), (6, -1)).max(axis=1)
    require((peaks[2:] < tuning.SLOW).all(), f"it was taken for healed: {peaks}")
