"""What a relay holds in its sockets, where the next host does not read."""

import fcntl
import socket
import termios

from tests.open_bugs import still_open
from tests.pump.rig import Rig, lane_to, noise, stream
from tests.simulation.job import require
from timeweave.pump.tables import SEND

SENDERS, FRAME, ROOM = 8, 8 << 10, 16 << 10


def queued(end, request):
    return int.from_bytes(fcntl.ioctl(end, request, bytes(4)), "little")


@still_open("the pump counts a frame only until TCP has taken it", "the relay holds")
def test_a_relays_sockets_count_towards_its_buffer():
    """Each sender has only the one frame in flight that it may always have."""
    with Rig(SENDERS + 2, threads=1) as rig, socket.socket() as listener, socket.socket() as near:
        relay, _, *senders = rig.hosts
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        near.connect(listener.getsockname())
        far = rig.enter_context(listener.accept()[0])
        relay.pump.attach(lane_to(1), near.dup().detach())
        relay.pump.relay_room(ROOM)

        def held():
            return queued(near, termios.TIOCOUTQ) + relay.pump.relay_room()

        runs = []

        def are_settled():
            passed = sum(not run.lost for run in runs) * FRAME
            return held() + queued(far, termios.FIONREAD) >= passed

        for sender in senders:
            frame = stream(SEND, 1, FRAME, FRAME)
            runs.append(sender.start(frame, [noise(FRAME)], sender.path(0, 1)))
            rig.until(are_settled)
        rig.linger()
        require(held() <= ROOM + FRAME, f"the relay holds {held()} bytes")
