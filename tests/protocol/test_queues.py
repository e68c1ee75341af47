"""Delays are divided among the links that frames crossed."""

from itertools import product

import numpy as np
import pytest

from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.queues import Queues


def test_a_queue_is_found_at_its_leaf_and_not_at_the_core_that_every_late_frame_crossed():
    paths = np.array([(up, 0, down) for up, down in product((1, 2, 3), (4, 5, 6))] * 3)
    true_s = np.array([0, 0, 0, 0, 0, 0, 0.4])
    count, queues = len(paths), Queues(len(true_s))
    samples = Samples(true_s[paths].sum(1), np.ones(count, bool), np.full(count, 3), paths.ravel())
    for _ in range(4):
        parts_s = queues.divide(samples, np.full(len(true_s), 0.05), np.ones(len(true_s)))
    assert queues.wait_s == pytest.approx(true_s, abs=0.04)
    assert parts_s.reshape(paths.shape).sum(1) == pytest.approx(samples.delay_s)
