"""What every listener and data connection of an agent has in common."""

from __future__ import annotations

import asyncio
import logging
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from hashlib import blake2b
from hmac import compare_digest

from timeweave.agent.lanes import unpack_lane
from timeweave.pump.pump import Lane
from timeweave.pump.tables import NAME_BYTES
from timeweave.remote.addressing import ANY

log = logging.getLogger(__name__)

IP_BIND_ADDRESS_NO_PORT = 24
SO_TIMESTAMPNS = 35
GREETING_BYTES = NAME_BYTES + 16
GREETING_WAIT_S = 30.0
STUCK_MS = 10_000  # a connection that moves nothing for this long is dropped
IDLE_PROBE_S = 300
ACCEPT_BATCH, ACCEPT_PAUSE_S = 256, 0.25


def greeting(name: bytes, key: bytes) -> bytes:
    """Opens a connection, and proves that its sender knows the cluster's secret."""
    return name + blake2b(name, key=key, digest_size=16).digest()


def read_greeting(said: bytes, key: bytes) -> bytes | None:
    """The connection's name, unless the greeting is false."""
    name = said[:NAME_BYTES]
    return name if compare_digest(said, greeting(name, key)) else None


def prefer_reno(sock: socket.socket) -> None:
    """The machine's own control stays if `tcp_allowed_congestion_control` leaves Reno out."""
    with suppress(PermissionError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def tune(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STUCK_MS)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, IDLE_PROBE_S)
    prefer_reno(sock)  # the agent sets the pace itself, and BBR would pace it again
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)


def dial(lane: Lane) -> socket.socket:
    """A socket that has begun to connect along a lane. Raises OSError."""
    parts = unpack_lane(lane)
    sock = socket.socket()
    try:
        tune(sock)
        if parts.source != ANY:
            sock.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
            sock.bind((parts.source, 0))
        sock.connect((parts.destination, parts.port))
    except BlockingIOError:
        pass
    except OSError:
        sock.close()
        raise
    return sock


def accepts(lane: Lane, accepted: Callable[[], None]) -> None:
    """Call back if something listens at the lane's end. The kernel gives up after STUCK_MS."""
    loop = asyncio.get_running_loop()

    def settle(sock: socket.socket) -> None:
        with sock:
            loop.remove_writer(sock.fileno())
            if not sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                accepted()

    with suppress(OSError):
        sock = dial(lane)
        loop.add_writer(sock.fileno(), settle, sock)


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
