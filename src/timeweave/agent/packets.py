"""Datagrams on the agent's UDP port, each from its lane's own source address.

Linux caps a socket's buffers at `net.core.rmem_max` and `wmem_max`, by default 208 KiB, which a
few hundred hosts that speak at once overflow. So the port has as many sockets as it takes to make
up BUFFER_BYTES. The kernel deals senders among them, and keeps each sender's order.
"""

from __future__ import annotations

import asyncio
import ctypes
import mmap
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import lru_cache
from operator import itemgetter

from timeweave.agent.lanes import unpack_lane
from timeweave.agent.library import native
from timeweave.protocol.datagrams import MAX_DATAGRAM_BYTES
from timeweave.pump.pump import Lane

SO_TIMESTAMPNS = 35
BUFFER_BYTES = 4 << 20
MAX_SOCKETS = 32
SALTED_PORTS = 16  # from which datagrams leave where switches hash
SLOTS = 32  # datagrams that are read at once
BATCHES = 256  # a full buffer: a root short of processor time must fall behind on frames instead

_TARGET, _ARRIVAL = struct.Struct("=i4s4s2s2x"), struct.Struct("=dq")  # as in packets.c
_SOCKET = itemgetter(0)  # of a target: the descriptor's low byte is enough to group them


def _prepare(sock: socket.socket) -> int:
    """Returns the bytes of buffer that it was granted, in the smaller direction."""
    sock.setblocking(False)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    for option in (buffers := (socket.SO_RCVBUF, socket.SO_SNDBUF)):
        sock.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
    return min(sock.getsockopt(socket.SOL_SOCKET, option) for option in buffers) // 2


class Packets:
    def __init__(self, bound: socket.socket) -> None:
        self._sockets, self._target = [bound], lru_cache(8192)(self._find_target)
        self._salted: dict[int, socket.socket] = defaultdict(self._any_port)
        # Only the pages that datagrams touch take memory.
        self._slots = mmap.mmap(-1, SLOTS * MAX_DATAGRAM_BYTES, mmap.MAP_PRIVATE)
        self._arrivals = bytearray(SLOTS * _ARRIVAL.size)
        slots, arrivals = (
            ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(each)))
            for each in (self._slots, self._arrivals)
        )
        self.room = slots, MAX_DATAGRAM_BYTES, arrivals, SLOTS
        for _ in range(min(BUFFER_BYTES // _prepare(bound), MAX_SOCKETS) - 1):
            self._sockets.append(sibling := socket.socket(type=socket.SOCK_DGRAM))
            _prepare(sibling)
            sibling.bind(bound.getsockname())

    def send(self, lanes: Iterable[Lane], data: bytes) -> None:
        """One that cannot be sent is lost like any other."""
        try:
            targets = self.targets(lanes)
        except OSError:
            return
        native.packets_send(targets, len(targets) // _TARGET.size, data, len(data))

    def targets(self, lanes: Iterable[Lane]) -> bytes:
        """Raises OSError if there is no descriptor for a salted port."""
        targets = sorted(map(self._target, lanes), key=_SOCKET)
        return b"".join(targets)

    def _find_target(self, lane: Lane) -> bytes:
        source, address, port, *_ = unpack_lane(lane)
        if salt := lane[-1]:
            sock = self._salted[salt % SALTED_PORTS]
        else:
            sock = self._sockets[hash(lane) % len(self._sockets)]
        ends = map(socket.inet_aton, (source, address))
        return _TARGET.pack(sock.fileno(), *ends, port.to_bytes(2))

    def _any_port(self) -> socket.socket:
        sock = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        sock.bind((self._sockets[0].getsockname()[0], 0))
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)  # nothing reads it
        return sock

    def listen(self, deliver: Callable[[bytes, float], object]) -> None:
        """Deliver each datagram from now on, with the kernel's time of its arrival."""
        self._deliver = deliver
        for descriptor in self.descriptors:
            asyncio.get_running_loop().add_reader(descriptor, self._read, descriptor)

    @property
    def descriptors(self) -> list[int]:
        return [sock.fileno() for sock in self._sockets]

    def _read(self, descriptor: int) -> None:
        for _ in range(BATCHES):
            self.deliver(count := native.packets_receive(descriptor, *self.room))
            if count < SLOTS:
                return

    def deliver(self, count: int) -> None:
        """Those that have been read into its `room`, but for any that the C has taken."""
        slots, start = self._slots, 0
        for arrived_s, size in _ARRIVAL.iter_unpack(self._arrivals[: count * _ARRIVAL.size]):
            try:
                if size >= 0:
                    self._deliver(slots[start : start + size], arrived_s)
            except MemoryError:
                pass  # it is lost like any other
            start += MAX_DATAGRAM_BYTES
