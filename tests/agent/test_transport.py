"""Only a connection that proves the cluster's secret reaches the pump."""

import asyncio
import socket
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.agent.test_errands import until
from timeweave.agent import sockets
from timeweave.agent.transport import Transport
from timeweave.pump.tables import NAME_BYTES

KEY, NAME = b"k" * 32, b"n" * NAME_BYTES
GREETING = sockets.greeting(NAME, KEY)


@pytest.mark.parametrize(
    "said",
    [sockets.greeting(NAME, b"x" * 32) + b"a frame", GREETING[:-1], b""],
    ids=["another secret", "cut short", "silent"],
)
def test_a_stranger_is_cut_off_unheard_and_a_slow_peer_is_not(said, monkeypatch):
    monkeypatch.setattr(sockets, "GREETING_WAIT_S", 1.0)
    attached = []

    def attach(name, descriptor):
        attached.append((name, socket.socket(fileno=descriptor)))

    async def run():
        pump = SimpleNamespace(doorbell=doorbell.fileno(), dispatch=None, attach=attach)
        Transport(pump, listener, 1, KEY).start()
        _, peer = await asyncio.open_connection(*listener.getsockname())
        heard, stranger = await asyncio.open_connection(*listener.getsockname())
        stranger.write(said)
        peer.write(GREETING[:5])
        await asyncio.sleep(0.02)
        peer.write(GREETING[5:] + b"a frame")
        with suppress(ConnectionResetError):
            assert not await asyncio.wait_for(heard.read(), 20)
        await until(lambda: attached)
        ((name, connection),) = attached
        with connection:
            assert (name, connection.recv(99)) == (NAME, b"a frame")
        peer.close()
        stranger.close()

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.socket(type=socket.SOCK_DGRAM) as doorbell,
    ):
        asyncio.run(run())


def test_a_socket_is_tuned_where_reno_is_not_allowed():
    class Restricted(socket.socket):
        def setsockopt(self, level, name, value):
            if (level, name) == (socket.IPPROTO_TCP, socket.TCP_CONGESTION):
                raise PermissionError
            super().setsockopt(level, name, value)

    with Restricted() as sock:
        sockets.tune(sock)
        assert sock.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
