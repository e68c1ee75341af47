"""A controller's end does not kill a caller that has SIGPIPE at its default."""

import subprocess
import sys

CALLER = """
import signal, socket, sys, threading
from timeweave.remote.connection import Controllers
from timeweave.remote.statedir import StateDir

def answer_and_hang_up():
    with listener.accept()[0] as line:
        line.recv(1 << 16)
        line.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 1\\r\\n\\r\\n7")

signal.signal(signal.SIGPIPE, signal.SIG_DFL)
state, listener = StateDir.create(sys.argv[1], ["127.0.0.1:1"]), socket.socket(socket.AF_UNIX)
with state.controller_socket(0) as name:
    listener.bind(name)
listener.listen()
controllers = Controllers(state, outside=True)
for _ in range(2):
    (controller := threading.Thread(target=answer_and_hang_up)).start()
    assert controllers.call("GET", "/v1/health") == 7
    controller.join()
assert signal.SIGPIPE not in signal.pthread_sigmask(signal.SIG_BLOCK, [])
"""


def test_a_write_on_a_kept_connection_to_a_dead_controller_raises_no_signal(tmp_path):
    assert subprocess.run([sys.executable, "-c", CALLER, tmp_path], timeout=120).returncode == 0
