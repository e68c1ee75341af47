"""Frames over TCP: one connection for each lane, frames one way and acknowledgements back."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import socket
import struct
from collections import deque
from collections.abc import Callable
from hashlib import blake2b
from hmac import compare_digest
from itertools import islice

import numpy as np

from timeweave.agent.lanes import ANY, unpack_lane
from timeweave.agent.readers import Readers
from timeweave.protocol.frames import ACK_BYTES, HEADER_BYTES, Corrupt, frame_size
from timeweave.protocol.world import LANE_BYTES, Lane, Parts

IP_BIND_ADDRESS_NO_PORT = 24
GREETING_BYTES = 8 + LANE_BYTES + 16
GREETING_WAIT_S = 30.0
STUCK_MS = 10_000  # a connection that moves nothing for this long is dropped
IDLE_PROBE_S = 300
READ_BYTES = 96 << 10
WAKE_BYTES = 256 << 10  # the most of a frame that gathers in the kernel before it is read
MAX_PARTS = 512


def greeting(incarnation: bytes, lane: Lane, key: bytes) -> bytes:
    """Opens a connection, and proves that its sender knows the cluster's secret."""
    return incarnation + lane + blake2b(incarnation + lane, key=key, digest_size=16).digest()


def _tune(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STUCK_MS)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, IDLE_PROBE_S)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class Outbound:
    def __init__(self, streams: Streams, lane: Lane) -> None:
        self._streams, self._loop, self._lane = streams, streams.loop, lane
        self._queue: deque[tuple[bytes | memoryview, Callable[[], None] | None]] = deque()
        self._queue.append((greeting(streams.incarnation, lane, streams.key), None))
        self._acks = b""
        self._socket = sock = socket.socket()
        self._blocked = True
        source, destination = unpack_lane(lane)
        _tune(sock)
        try:
            if source != ANY:
                sock.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
                sock.bind((source, 0))
            sock.connect(destination)
        except BlockingIOError:
            pass
        except OSError as error:
            self._loop.call_soon(self.close, error.errno)
            return
        self._loop.add_writer(sock.fileno(), self._write)
        streams.readers.add(sock, self._read)

    def send(self, parts: Parts, done: Callable[[], None] | None) -> None:
        self._queue.extend((part, None) for part in parts[:-1])
        self._queue.append((parts[-1], done))
        if not self._blocked:
            self._write()
        else:
            self._streams.backed_up.add(self)

    def copy_queue(self) -> None:
        self._queue = deque((bytes(part), done) for part, done in self._queue)

    def close(self, cause: int | None = None) -> None:
        if self._socket.fileno() < 0:
            return
        self._streams.readers.remove(self._socket)
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        for _, done in self._queue:
            if done:
                self._loop.call_soon(done)
        self._queue.clear()
        self._streams.closed(self._lane, self, cause)

    def _write(self) -> None:
        queue = self._queue
        while queue:
            try:
                sent = self._socket.sendmsg([part for part, _ in islice(queue, MAX_PARTS)])
            except BlockingIOError:
                break
            except OSError as error:
                self.close(error.errno)
                return
            while queue and sent >= len(queue[0][0]):
                part, done = queue.popleft()
                sent -= len(part)
                if done:
                    self._loop.call_soon(done)
            if sent:
                queue[0] = memoryview(queue[0][0])[sent:], queue[0][1]
                break
        if queue:
            self._streams.backed_up.add(self)
            if not self._blocked:
                self._loop.add_writer(self._socket.fileno(), self._write)
        elif self._blocked:
            self._loop.remove_writer(self._socket.fileno())
        self._blocked = bool(queue)

    def _read(self) -> None:
        try:
            data = self._socket.recv(4096)
            acks = self._acks + data
            whole = len(acks) - len(acks) % ACK_BYTES
            self._acks = acks[whole:]
            self._streams.on_acks(acks[:whole])
        except BlockingIOError:
            return
        except OSError as error:
            self.close(error.errno)
        except Corrupt:
            self.close()
        else:
            if not data:
                self.close(errno.ECONNRESET)


class Inbound:
    def __init__(self, streams: Streams, sock: socket.socket) -> None:
        self._streams, self._socket = streams, sock
        self._name = b""  # its greeting, once that is checked
        self._frame = memoryview(bytearray(GREETING_BYTES))  # the unfinished one, or its header
        self._filled = 0
        self._wake_bytes = 1
        _tune(sock)
        streams.readers.add(sock, self._read)
        streams.loop.call_later(GREETING_WAIT_S, self._close_stranger)

    def _close_stranger(self) -> None:
        if not self._name:
            self.close()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._streams.readers.remove(self._socket)
            self._socket.close()
            self._streams.inbound.pop(self._name, None)

    def _read(self) -> None:
        try:
            if len(self._frame):
                self._finish()
            else:
                self._take(self._streams.scratch[: self._receive(self._streams.scratch)])
            # Frames trickle in packet by packet; waking once for all of them saves most wake-ups.
            wake_bytes = min(len(self._frame) - self._filled, WAKE_BYTES) or 1
            if wake_bytes != self._wake_bytes:
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, wake_bytes)
                self._wake_bytes = wake_bytes
        except BlockingIOError:
            pass
        except (OSError, Corrupt):
            self.close()

    def _receive(self, into: memoryview) -> int:
        if not (count := self._socket.recv_into(into)):
            raise ConnectionResetError
        return count

    def _finish(self) -> None:
        self._filled += self._receive(self._frame[self._filled :])
        if self._filled == len(self._frame):
            whole, self._frame, self._filled = self._frame, memoryview(b""), 0
            if self._name:
                self._take(whole)
            else:
                self._greet(bytes(whole))

    def _greet(self, said: bytes) -> None:
        streams = self._streams
        if not compare_digest(said, greeting(said[:8], said[8 : 8 + LANE_BYTES], streams.key)):
            raise Corrupt("the peer does not know the cluster's secret")
        if replaced := streams.inbound.get(said):
            replaced.close()
        self._name, streams.inbound[said] = said, self

    def _take(self, data: memoryview) -> None:
        """Deliver the whole frames in `data`, and keep the start of the next."""
        acks = b""
        while len(data):
            size = frame_size(data) if len(data) >= HEADER_BYTES else HEADER_BYTES
            if len(data) < size:
                self._frame, self._filled = np.empty(size, np.uint8).data, len(data)
                self._frame[: len(data)] = data
                break
            acks += self._streams.on_frame(data[:size])
            data = data[size:]
        if acks and self._socket.send(acks) < len(acks):
            raise Corrupt("the sender is not reading its acknowledgements")


class Streams:
    on_frame: Callable[[memoryview], bytes]
    on_acks: Callable[[bytes], None]
    on_failure: Callable[[Lane, bool], None]  # and whether nothing listens at its far end

    def __init__(self, listener: socket.socket, incarnation: int, key: bytes) -> None:
        self.loop = asyncio.get_running_loop()
        self.incarnation, self.key = incarnation.to_bytes(8, "little"), key
        self.readers = Readers()
        self.scratch = memoryview(bytearray(READ_BYTES))
        self.inbound: dict[bytes, Inbound] = {}
        self.backed_up: set[Outbound] = set()
        self._outbound: dict[Lane, Outbound] = {}
        self._listener = listener

    def start(self) -> None:
        self.readers.add(self._listener, self._accept)

    def open(self, lane: Lane) -> Outbound:
        if lane not in self._outbound:
            self._outbound[lane] = Outbound(self, lane)
        return self._outbound[lane]

    def reset(self, lane: Lane) -> None:
        if connection := self._outbound.get(lane):
            connection.close()

    def release_buffers(self) -> None:
        for connection in self.backed_up:
            connection.copy_queue()
        self.backed_up.clear()

    def closed(self, lane: Lane, connection: Outbound, cause: int | None) -> None:
        del self._outbound[lane]
        self.backed_up.discard(connection)
        self.loop.call_soon(self.on_failure, lane, cause == errno.ECONNREFUSED)
        if cause in (errno.ECONNRESET, errno.EPIPE):
            self.loop.call_later(0.05, self.open, lane)  # a refusal tells at once of a dead agent

    def _accept(self) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionError):
            while True:
                Inbound(self, self._listener.accept()[0])
