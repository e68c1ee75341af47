"""On a slow path a prod follows a frame, so that TCP's tail probe repeats only the prod."""

import socket
import struct

import pytest

from tests.pump.rig import Rig, lane_to, noise, stream
from timeweave.pump.tables import HEADER_BYTES, SEND

DATA_PACKETS_IN = struct.Struct("152xI")  # of TCP_INFO


@pytest.mark.parametrize(
    ("bytes_per_s", "frame_bytes", "prods"), [(5e6, 8000, 1), (5e9, 8000, 0), (5e6, 100, 0)]
)
def test_only_a_large_frame_on_a_slow_path_gets_one(bytes_per_s, frame_bytes, prods):
    with Rig(2, 1) as rig, socket.create_connection(rig.listener.getsockname()) as near_end:
        host, far_end = rig.hosts[0], rig.enter_context(rig.listener.accept()[0])
        near_end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        host.pump.attach(lane_to(1), near_end.detach())
        path = host.net.add_path(1, [1], lane_to(1), 0.0, bytes_per_s)
        host.start(stream(SEND, 1, frame_bytes, frame_bytes), [noise(frame_bytes)], [path])
        expected_bytes = frame_bytes + (1 + prods) * HEADER_BYTES

        def arrived_bytes():
            return len(far_end.recv(1 << 16, socket.MSG_PEEK))

        rig.until(lambda: arrived_bytes() >= expected_bytes)
        rig.linger()
        info = far_end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, DATA_PACKETS_IN.size)
        assert (arrived_bytes(), *DATA_PACKETS_IN.unpack(info)) == (expected_bytes, 1 + prods)
