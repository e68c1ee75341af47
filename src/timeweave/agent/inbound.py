"""Receives frames over TCP, and writes their acknowledgements back on the same connection."""

from __future__ import annotations

import asyncio
import contextlib
import socket
from collections.abc import Callable
from functools import partial

import numpy as np

from timeweave.agent import sockets
from timeweave.agent.readers import Readers
from timeweave.agent.sockets import GREETING_BYTES
from timeweave.agent.stripes import StripeIn
from timeweave.protocol.frames import HEADER_BYTES, Corrupt, frame_size
from timeweave.protocol.world import LARGE_BYTES

READ_BYTES = 96 << 10
assert READ_BYTES < LARGE_BYTES, "a large frame needs memory of its own"
WAKE_BYTES = 256 << 10  # the most of a frame that gathers in the kernel before it is read
MAX_STRIPES = 32  # further ones are read on the loop


class Inbound:
    def __init__(self, listener: Listener, sock: socket.socket) -> None:
        self._listener, self._socket = listener, sock
        self._name = b""  # once its greeting is checked
        self._frame = memoryview(bytearray(GREETING_BYTES))  # the unfinished one, or its header
        self._filled = 0
        self._wake_bytes = 1
        self.stripes: list[StripeIn] = []
        sock.setblocking(False)
        listener.readers.add(sock, self._read)
        listener.loop.call_later(sockets.GREETING_WAIT_S, self._close_stranger)

    def _close_stranger(self) -> None:
        if not self._name:
            self.close()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._listener.readers.remove(self._socket)
            self._socket.close()
            for stripe in self.stripes:
                stripe.close()
            if self._listener.connections.get(self._name) is self:
                del self._listener.connections[self._name]

    def acknowledge(self, acks: bytes) -> None:
        with contextlib.suppress(OSError):
            if not acks or self._socket.send(acks) == len(acks):
                return
        self.close()  # the sender is not reading them

    def _read(self) -> None:
        try:
            if len(self._frame):
                self._finish()
            else:
                count = self._receive(self._listener.scratch)
                self._take(self._listener.scratch[:count])
                if count == READ_BYTES and len(self._frame):
                    with contextlib.suppress(BlockingIOError):  # its rest has most likely come too
                        self._finish()
            # Frames trickle in packet by packet; waking once for all of them saves most wake-ups.
            wake_bytes = min(len(self._frame) - self._filled, WAKE_BYTES) or 1
            if wake_bytes != self._wake_bytes and self._socket.fileno() >= 0:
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
        listener = self._listener
        self._name, is_stripe = sockets.read_greeting(said, listener.key)
        if not is_stripe:
            if replaced := listener.connections.get(self._name):
                replaced.close()
            listener.connections[self._name] = self
        elif listener.stripe_count < MAX_STRIPES:
            listener.readers.remove(self._socket)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            listener.read_stripe(socket.socket(fileno=self._socket.detach()), self._name)

    def _take(self, data: memoryview) -> None:
        """Deliver the whole frames in `data`, and keep the start of the next."""
        acks = b""
        while len(data):
            size = frame_size(data) if len(data) >= HEADER_BYTES else HEADER_BYTES
            if len(data) < size:
                self._frame, self._filled = np.empty(size, np.uint8).data, len(data)
                self._frame[: len(data)] = data
                break
            acks += self._listener.on_frame(data[:size], False)
            data = data[size:]
        self._listener.acknowledge(self._name, acks)


class Listener:
    """An agent's inbound connections."""

    on_frame: Callable[[memoryview, bool], bytes]  # and whether `intact` has passed it
    intact: Callable[[memoryview], bool]  # runs on any thread

    def __init__(self, readers: Readers, sock: socket.socket, key: bytes) -> None:
        self.loop, self.readers, self.key = asyncio.get_running_loop(), readers, key
        self.scratch = memoryview(bytearray(READ_BYTES))
        self.connections: dict[bytes, Inbound] = {}
        self.stripe_count = 0
        self._socket = sock
        sockets.tune(sock)  # accepted connections inherit its options

    def start(self) -> None:
        sockets.accept_forever(self._socket, partial(Inbound, self))

    def acknowledge(self, name: bytes, acks: bytes) -> None:
        if connection := self.connections.get(name):
            connection.acknowledge(acks)

    def read_stripe(self, sock: socket.socket, name: bytes) -> None:
        def deliver(frame: memoryview, intact: bool) -> None:
            self.acknowledge(name, self.on_frame(frame, intact))

        def ended() -> None:
            self.stripe_count -= 1
            if connection:
                connection.close()  # an idle stripe's sender would not notice

        connection = self.connections.get(name)
        stripe = StripeIn(sock, self.intact, deliver, ended)
        self.stripe_count += 1
        if connection:
            connection.stripes.append(stripe)
