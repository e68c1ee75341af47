"""A host that has booted again has another clock, which is no queue."""

import numpy as np
import pytest

from tests.pump.rig import Rig, noise, stream
from timeweave.pump.tables import RECEIVE, SEND


@pytest.mark.parametrize("jump_s", [113.0, 3.0, -3.0, -113.0])
@pytest.mark.parametrize("rebooted", [1, 2], ids=["relay", "receiver"])
def test_a_new_clock_is_not_taken_for_a_delay(rebooted, jump_s):
    with Rig(3, threads=0) as rig:
        sender, _, receiver = rig.hosts
        sender.net.set_ports([True] * 3)
        path = sender.net.add_path(2, [1, 2, 0], sender.way(1, 2), 0.0, 1e9)
        rig.now_s = 1000.0

        def delays_s(step):
            rig.turn()
            sending = sender.start(stream(SEND, 2, 4000, 1000), [noise(4000)], path, step)
            receiver.start(stream(RECEIVE, 0, 4000, 1000), [noise(4000, 1)], path, step)
            rig.until(lambda: not sending.progress().unacknowledged)
            return sender.net.summary()[1]["delay_s"]

        delays_s(0)
        rig.hosts[rebooted].ahead_s = jump_s
        after_s = delays_s(1)
        assert len(after_s) == 8 and np.abs(after_s).max() < 0.1
