"""A process that holds Python's lock goes on showing life after it has been stopped."""

import os
import signal
import socket
import subprocess
import sys

import pytest

from tests.waiting import eventually
from timeweave.agent.beacon import Beacon, Watch
from timeweave.agent.pulse import Pulse

HOLDS_THE_LOCK = """
import ctypes, os, socket, time
from timeweave.agent.beacon import own_beacon
from timeweave.agent.pulse import own_pulse
socket.send_fds(parent := socket.socket(fileno=0), [b"."], [own_pulse(), own_beacon()])
parent.recv(1)
libc = ctypes.PyDLL(None)
libc.write(0, b".", 1)
libc.sleep(600)
"""


@pytest.mark.parametrize("sign", ["pulse", "beacon"])
def test_a_stop_does_not_end_a_busy_processs_signs_of_life(sign, tmp_path, monkeypatch):
    monkeypatch.setattr("timeweave.agent.beacon.GAP_S", 0.01)
    ours, theirs = socket.socketpair()
    command = [sys.executable, "-c", HOLDS_THE_LOCK]
    with ours, theirs, subprocess.Popen(command, stdin=theirs) as rank:
        try:
            descriptors = socket.recv_fds(ours, 1, 2)[1]
            pulse = Pulse(descriptors[0])
            watch = Watch(tmp_path, Beacon(descriptors[1]).publish(tmp_path))
            for descriptor in descriptors:
                os.close(descriptor)

            def alive_s():
                pulse.silent_s(), watch.look()
                return pulse._alive_s if sign == "pulse" else watch.alive_s

            def shows_life():
                for _ in range(3):
                    eventually(lambda before_s=alive_s(): alive_s() > before_s)  # noqa: B008

            shows_life()
            ours.send(b".")
            ours.recv(1)
            shows_life()
            rank.send_signal(signal.SIGSTOP)
            os.waitpid(rank.pid, os.WUNTRACED)
            rank.send_signal(signal.SIGCONT)
            shows_life()
        finally:
            rank.kill()
