"""A group's threads are daemons, so they go on while Python exits."""

import subprocess
import sys

PROGRAM = """
import atexit
atexit.register(lambda: print(relay.receive(0)))  # the first, so it runs last

import socket, sys
from pathlib import Path
from timeweave.client.session.agent_socket import RelaySocket
from timeweave.remote.statedir import StateDir

state = StateDir.create(Path(sys.argv[1]), ["127.0.0.1:1"])
agent = socket.socket(socket.AF_UNIX)
agent.bind(state.relay_socket("a"))
agent.listen()
relay = RelaySocket(state, "a")
"""


def test_an_exit_closes_no_socket_that_a_thread_may_be_using(tmp_path):
    ended = subprocess.run([sys.executable, "-c", PROGRAM, tmp_path], capture_output=True)
    assert (ended.stdout, ended.stderr) == (b"None\n", b"")
