"""The parts of the socket baselines that need no network."""

import os
import socket
import subprocess
import sys
from collections import Counter

from timeweave.agent.sockets import tune
from timeweave.bench import tuning
from timeweave.bench.adaptive import Trust
from timeweave.bench.baselines import mpi_library

ROUTES = [(0, 10 + uplink, 20) for uplink in range(4)]  # a port, one of four uplinks, a port


def deal(trust, pieces=2000):
    return Counter(trust.choose(ROUTES, turn) for turn in range(pieces))


def test_an_adaptive_sender_spares_a_slow_link_and_returns_when_it_recovers():
    trust = Trust(0)
    assert deal(trust) == dict.fromkeys(range(4), 500)
    trust.learn([(route, 2.0 if route[1] == 13 else 0.02) for route in ROUTES * 3])
    dealt = deal(trust)
    assert dealt[3] < 150 and min(dealt[0], dealt[1], dealt[2]) > 580
    for _ in range(40):
        trust.learn([(route, 0.02) for route in ROUTES])
    assert deal(trust) == dict.fromkeys(range(4), 500)


def test_a_step_with_nothing_to_send_teaches_nothing():
    trust = Trust(0)
    trust.learn([])
    assert deal(trust) == dict.fromkeys(range(4), 500)


def test_a_baseline_s_sockets_get_the_options_of_an_agent_s(tmp_path):
    asked = [
        (socket.IPPROTO_TCP, socket.TCP_NODELAY, 4),
        (socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16),
    ]
    show = f"import socket; print([socket.socket().getsockopt(*option) for option in {asked}])"
    environment = os.environ | tuning.environment(tmp_path)
    theirs = subprocess.check_output([sys.executable, "-c", show], env=environment, text=True)
    with socket.socket() as ours:
        tune(ours)
        assert theirs.strip() == str([ours.getsockopt(*option) for option in asked])


def test_open_mpi_is_found_where_conda_puts_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path / "bin"))
    assert mpi_library() is None
    for path in tmp_path / "bin/mpirun", tmp_path / "lib/libmpi.so.40":
        path.parent.mkdir()
        path.touch(0o700)
    assert mpi_library() == str(path)
