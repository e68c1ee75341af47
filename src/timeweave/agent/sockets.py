"""What every listener and data connection of an agent has in common."""

from __future__ import annotations

import asyncio
import logging
import socket
import struct
from collections.abc import Callable
from hashlib import blake2b
from hmac import compare_digest

from timeweave.agent.lanes import ANY, unpack_lane
from timeweave.protocol.frames import Corrupt
from timeweave.protocol.world import LANE_BYTES, Lane

log = logging.getLogger(__name__)

IP_BIND_ADDRESS_NO_PORT = 24
NAME_BYTES = 8 + LANE_BYTES  # a connection's name: its sender's incarnation, and its lane
GREETING_BYTES = NAME_BYTES + 1 + 16
GREETING_WAIT_S = 30.0
STUCK_MS = 10_000  # a connection that moves nothing for this long is dropped
IDLE_PROBE_S, PROD_S = 300, 1
ACCEPT_BATCH, ACCEPT_PAUSE_S = 256, 0.25


def greeting(name: bytes, is_stripe: bool, key: bytes) -> bytes:
    """Opens a connection, and proves that its sender knows the cluster's secret."""
    said = name + bytes([is_stripe])
    return said + blake2b(said, key=key, digest_size=16).digest()


def read_greeting(said: bytes, key: bytes) -> tuple[bytes, bool]:
    name, is_stripe = said[:NAME_BYTES], bool(said[NAME_BYTES])
    if not compare_digest(said, greeting(name, is_stripe, key)):
        raise Corrupt("the peer does not know the cluster's secret")
    return name, is_stripe


def tune(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STUCK_MS)
    probe_when_idle(sock, IDLE_PROBE_S)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def probe_when_idle(sock: socket.socket, idle_s: int) -> None:
    """Linux counts from the last packet heard, so a long-idle connection is probed at once."""
    if sock.fileno() >= 0:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle_s)


def dial(lane: Lane) -> socket.socket:
    """A socket that has begun to connect along a lane. Raises OSError."""
    source, destination = unpack_lane(lane)
    sock = socket.socket()
    try:
        tune(sock)
        if source != ANY:
            sock.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
            sock.bind((source, 0))
        sock.connect(destination)
    except BlockingIOError:
        pass
    except OSError:
        sock.close()
        raise
    return sock


def accept_forever(listener: socket.socket, serve: Callable[[socket.socket], object]) -> None:
    """Short of descriptors, leave callers waiting: the listener stays readable, and would spin."""
    loop = asyncio.get_running_loop()

    def accept() -> None:
        for _ in range(ACCEPT_BATCH):
            try:
                serve(listener.accept()[0])
            except BlockingIOError:
                return
            except ConnectionError:
                pass
            except OSError as error:
                log.warning("cannot accept", extra={"error": error.strerror})
                loop.remove_reader(listener.fileno())
                loop.call_later(ACCEPT_PAUSE_S, accept_forever, listener, serve)
                return

    loop.add_reader(listener.fileno(), accept)
