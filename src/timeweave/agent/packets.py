"""Datagrams over one UDP socket, each from its lane's own source address."""

from __future__ import annotations

import contextlib
import socket
import struct
import time
from collections.abc import Callable
from functools import lru_cache

from timeweave.agent.lanes import ANY, unpack_lane
from timeweave.protocol.datagrams import MAX_DATAGRAM_BYTES
from timeweave.protocol.world import Lane

IP_PKTINFO, SO_TIMESTAMPNS = 8, 35
BUFFER_BYTES = 4 << 20  # the kernel grants no more than net.core.rmem_max
BATCH = 8192  # a full buffer: a root short of processor time must fall behind on frames instead
_TIMESPEC = struct.Struct("ll")


@lru_cache(8192)
def _addressing(lane: Lane) -> tuple[list[tuple[int, int, bytes]], tuple[str, int]]:
    source, destination = unpack_lane(lane)
    info = struct.pack("i4s4x", 0, socket.inet_aton(source))
    return [] if source == ANY else [(socket.IPPROTO_IP, IP_PKTINFO, info)], destination


class Packets:
    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._buffer = memoryview(bytearray(MAX_DATAGRAM_BYTES))
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)

    def send(self, lane: Lane, data: bytes) -> None:
        source, destination = _addressing(lane)
        with contextlib.suppress(OSError):  # the same as a loss, which the protocol repairs
            self._socket.sendmsg([data], source, 0, destination)

    def read(self, deliver: Callable[[bytes, float], None]) -> None:
        """Deliver what has come, each with the kernel's time of its arrival."""
        now_s, wall_ns = time.monotonic(), time.time_ns()
        for _ in range(BATCH):
            try:
                size, notes, _, _ = self._socket.recvmsg_into([self._buffer], 64)
            except OSError:
                return
            seconds, nanoseconds = _TIMESPEC.unpack(notes[0][2])
            age_s = (wall_ns - seconds * 10**9 - nanoseconds) / 1e9
            # The kernel stamps by the wall clock, which may have been set since.
            deliver(bytes(self._buffer[:size]), now_s - age_s if age_s > -1 else now_s)
