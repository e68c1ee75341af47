"""Admitting a rank evicts nobody who has only paused."""

import os
import signal
import time

import pytest

from tests.recovery.admitting import assert_next_members, hold_before_admission
from tests.recovery.scene import star

pytestmark = pytest.mark.cluster


def test_a_process_that_is_stopped_for_ten_seconds_stays(tmp_path):
    with star(tmp_path, 5, 2.0, slowdown=100) as scene:
        pids = hold_before_admission(scene, steps=100, delays_s=[1] * 4)
        scene.put("reform")
        os.kill(pids[2], signal.SIGSTOP)
        time.sleep(10)
        os.kill(pids[2], signal.SIGCONT)
        assert_next_members(scene, range(5), 60)
