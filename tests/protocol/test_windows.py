"""A host's window on a link follows the frames that it has dealt to that link."""

from contextlib import nullcontext

import numpy as np
import pytest

from benchmarks.callbacks import PAIR_BYTES, Scene, three_tiers
from timeweave.protocol.tuning import QUEUE_BYTES

HOSTS = 64


def test_only_a_link_whose_frames_more_than_double_gets_a_wider_window():
    scene = Scene(three_tiers(), HOSTS, nullcontext)
    scene.start_step(np.zeros((2, HOSTS * PAIR_BYTES), np.uint8))
    dealer, rate, links = scene.sending.dealer, scene.fabric.topology.rate, scene.own_uplinks()[:3]
    shares, windows = dealer.choices.limits({}, 1, 1)
    added = np.zeros(len(rate))
    added[links] = shares[links] * dealer.paced.span_s * [3, 0.5, -1]
    new_shares, new_windows = dealer._widened(shares, windows, added)
    scene.world.pump.close()
    assert (new_shares / shares.clip(1))[links] == pytest.approx([4, 1.5, 1])
    queue_bytes = 3 * shares[links[0]] / rate[links[0]] * QUEUE_BYTES
    assert (new_windows - windows)[links] == pytest.approx([queue_bytes, 0, 0], rel=1e-4)
