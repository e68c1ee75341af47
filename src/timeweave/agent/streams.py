"""Frames over TCP: one connection for each lane, frames one way and acknowledgements back."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import islice

import numpy as np

from timeweave.agent import sockets
from timeweave.agent.readers import Readers
from timeweave.agent.sockets import GREETING_BYTES
from timeweave.agent.stripes import MAX_PARTS, StripeIn, StripeOut
from timeweave.protocol.frames import ACK_BYTES, HEADER_BYTES, Corrupt, frame_size
from timeweave.protocol.world import LARGE_BYTES, Lane, Parts

READ_BYTES = 96 << 10
assert READ_BYTES < LARGE_BYTES, "a large frame needs memory of its own"
WAKE_BYTES = 256 << 10  # the most of a frame that gathers in the kernel before it is read
REDIAL_S = 0.05
FINISH_S = 0.05  # for the frames that stripes are writing when their step ends
STRIPE_ROOM = (16, 12, 8, 8)  # a lane gets its nth stripe while the agent has fewer than this
MAX_STRIPES_IN = 32  # further ones are read on the loop


class Outbound:
    def __init__(self, streams: Streams, lane: Lane) -> None:
        self._streams, self._loop, self._lane = streams, streams.loop, lane
        self._queue: deque[tuple[bytes | memoryview, Callable[[], None] | None]] = deque()
        self._queue.append((sockets.greeting(streams.incarnation + lane, False, streams.key), None))
        self._acks = b""
        self._blocked = self._open = True
        self._stripes: list[StripeOut] = []
        self._socket: socket.socket | None = None
        try:
            self._socket = sockets.dial(lane)
        except OSError as error:
            # Not at once, or a sender that is short of descriptors would try again in a spin.
            self._loop.call_later(REDIAL_S, self.close, error.errno)
            return
        self._loop.add_writer(self._socket.fileno(), self._write)
        streams.readers.add(self._socket, self._read)

    def send(self, parts: Parts, done: Callable[[], None] | None) -> None:
        self._queue.extend((part, None) for part in parts[:-1])
        self._queue.append((parts[-1], done))
        if not self._blocked:
            self._write()
        else:
            self._streams.backed_up.add(self)

    def send_large(self, owner: object, make: Callable[[], Parts]) -> None:
        """On the least busy stripe, or on a new one if all are busy and there is room."""
        stripes, streams = self._stripes, self._streams
        room = STRIPE_ROOM[len(stripes)] if len(stripes) < len(STRIPE_ROOM) else 0
        # Its acknowledgement needs this connection, which must therefore be up first.
        may_add = len(streams.stripes_out) < room and not self._blocked
        if may_add and all(stripe.backlog for stripe in stripes):
            self._add_stripe()
        if stripes:
            min(stripes, key=lambda stripe: stripe.backlog).send(owner, make)
        else:
            self.send(make(), None)

    def _add_stripe(self) -> None:
        def ended() -> None:
            streams.stripes_out.remove(stripe)
            self.close()

        streams = self._streams
        greeting = sockets.greeting(streams.incarnation + self._lane, True, streams.key)
        with contextlib.suppress(OSError):  # the lane works without it
            stripe = StripeOut(sockets.dial(self._lane), greeting, ended)
            self._stripes.append(stripe)
            streams.stripes_out.add(stripe)

    def prod(self) -> None:
        """A host that loses power closes nothing, and resets a connection only when it is used."""
        if self._socket:
            sockets.probe_when_idle(self._socket, sockets.PROD_S)
            self._loop.call_later(
                2 * sockets.PROD_S, sockets.probe_when_idle, self._socket, sockets.IDLE_PROBE_S
            )

    def copy_queue(self) -> None:
        self._queue = deque((bytes(part), done) for part, done in self._queue)

    def close(self, cause: int | None = None) -> None:
        if not self._open:
            return
        self._open = False
        if self._socket:
            self._streams.readers.remove(self._socket)
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
        for stripe in self._stripes:
            stripe.close()
        for _, done in self._queue:
            if done:
                self._loop.call_soon(done)
        self._queue.clear()
        self._streams.closed(self._lane, self, cause)

    def _write(self) -> None:
        assert self._socket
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
        assert self._socket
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
        self._name = b""  # once its greeting is checked
        self._frame = memoryview(bytearray(GREETING_BYTES))  # the unfinished one, or its header
        self._filled = 0
        self._wake_bytes = 1
        self.stripes: list[StripeIn] = []
        sock.setblocking(False)
        streams.readers.add(sock, self._read)
        streams.loop.call_later(sockets.GREETING_WAIT_S, self._close_stranger)

    def _close_stranger(self) -> None:
        if not self._name:
            self.close()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._streams.readers.remove(self._socket)
            self._socket.close()
            for stripe in self.stripes:
                stripe.close()
            if self._streams.inbound.get(self._name) is self:
                del self._streams.inbound[self._name]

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
                count = self._receive(self._streams.scratch)
                self._take(self._streams.scratch[:count])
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
        streams = self._streams
        self._name, is_stripe = sockets.read_greeting(said, streams.key)
        if not is_stripe:
            if replaced := streams.inbound.get(self._name):
                replaced.close()
            streams.inbound[self._name] = self
        elif streams.stripes_in < MAX_STRIPES_IN:
            streams.readers.remove(self._socket)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            streams.read_stripe(socket.socket(fileno=self._socket.detach()), self._name)

    def _take(self, data: memoryview) -> None:
        """Deliver the whole frames in `data`, and keep the start of the next."""
        acks = b""
        while len(data):
            size = frame_size(data) if len(data) >= HEADER_BYTES else HEADER_BYTES
            if len(data) < size:
                self._frame, self._filled = np.empty(size, np.uint8).data, len(data)
                self._frame[: len(data)] = data
                break
            acks += self._streams.on_frame(data[:size], False)
            data = data[size:]
        self._streams.acknowledge(self._name, acks)


class Streams:
    on_frame: Callable[[memoryview, bool], bytes]  # and whether `intact` has passed it
    intact: Callable[[memoryview], bool]  # runs on any thread
    on_acks: Callable[[bytes], None]
    on_failure: Callable[[Lane, bool], None]  # and whether nothing listens at its far end

    def __init__(self, listener: socket.socket, incarnation: int, key: bytes) -> None:
        self.loop = asyncio.get_running_loop()
        self.incarnation, self.key = incarnation.to_bytes(8, "little"), key
        self.readers = Readers()
        self.scratch = memoryview(bytearray(READ_BYTES))
        self.inbound: dict[bytes, Inbound] = {}
        self.backed_up: set[Outbound] = set()
        self.stripes_out: set[StripeOut] = set()
        self.stripes_in = 0
        self._outbound: dict[Lane, Outbound] = {}
        self._listener = listener
        sockets.tune(listener)  # accepted connections inherit its options

    def start(self) -> None:
        sockets.accept_forever(self._listener, partial(Inbound, self))

    def open(self, lane: Lane) -> Outbound:
        if lane not in self._outbound:
            self._outbound[lane] = Outbound(self, lane)
        return self._outbound[lane]

    def reset(self, lane: Lane) -> None:
        if connection := self._outbound.get(lane):
            connection.close()

    def acknowledge(self, name: bytes, acks: bytes) -> None:
        if connection := self.inbound.get(name):
            connection.acknowledge(acks)

    def read_stripe(self, sock: socket.socket, name: bytes) -> None:
        def deliver(frame: memoryview, intact: bool) -> None:
            self.acknowledge(name, self.on_frame(frame, intact))

        def ended() -> None:
            self.stripes_in -= 1
            if connection:
                connection.close()  # an idle stripe's sender would not notice

        connection = self.inbound.get(name)
        stripe = StripeIn(sock, self.intact, deliver, ended)
        self.stripes_in += 1
        if connection:
            connection.stripes.append(stripe)

    def release_buffers(self, owner: object) -> None:
        until_s = time.monotonic() + FINISH_S
        for stripe in self.stripes_out:
            stripe.release(owner, until_s - time.monotonic())
        for connection in self.backed_up:
            connection.copy_queue()
        self.backed_up.clear()

    def closed(self, lane: Lane, connection: Outbound, cause: int | None) -> None:
        del self._outbound[lane]
        self.backed_up.discard(connection)
        self.loop.call_soon(self.on_failure, lane, cause == errno.ECONNREFUSED)
        if cause in (errno.ECONNRESET, errno.EPIPE):
            self.loop.call_later(REDIAL_S, self.open, lane)  # a refusal tells of a dead agent
