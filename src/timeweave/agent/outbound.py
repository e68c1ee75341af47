"""Sends frames over TCP: one connection for each lane, on which acknowledgements come back."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import socket
import time
from collections import deque
from collections.abc import Callable
from itertools import islice

from timeweave.agent import sockets
from timeweave.agent.readers import Readers
from timeweave.agent.stripes import MAX_PARTS, StripeOut
from timeweave.protocol.frames import ACK_BYTES
from timeweave.protocol.world import Lane, Parts

REDIAL_S = 0.05
FINISH_S = 0.05  # for the frames that stripes are writing when their step ends
STRIPE_ROOM = (16, 12, 8, 8)  # a lane gets its nth stripe while the agent has fewer than this


class Outbound:
    def __init__(self, dialer: Dialer, lane: Lane) -> None:
        self._dialer, self._loop, self._lane = dialer, dialer.loop, lane
        self._queue: deque[tuple[bytes | memoryview, Callable[[], None] | None]] = deque()
        self._queue.append((dialer.greeting(lane, is_stripe=False), None))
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
        dialer.readers.add(self._socket, self._read)

    def send(self, parts: Parts, done: Callable[[], None] | None) -> None:
        self._queue.extend((part, None) for part in parts[:-1])
        self._queue.append((parts[-1], done))
        if not self._blocked:
            self._write()
        else:
            self._dialer.backed_up.add(self)

    def send_large(self, owner: object, make: Callable[[], Parts]) -> None:
        """On the least busy stripe, or on a new one if all are busy and there is room."""
        stripes, dialer = self._stripes, self._dialer
        room = STRIPE_ROOM[len(stripes)] if len(stripes) < len(STRIPE_ROOM) else 0
        # Its acknowledgement needs this connection, which must therefore be up first.
        may_add = len(dialer.stripes) < room and not self._blocked
        if may_add and all(stripe.backlog for stripe in stripes):
            self._add_stripe()
        if stripes:
            min(stripes, key=lambda stripe: stripe.backlog).send(owner, make)
        else:
            self.send(make(), None)

    def _add_stripe(self) -> None:
        def ended() -> None:
            dialer.stripes.remove(stripe)
            self.close()

        dialer = self._dialer
        greeting = dialer.greeting(self._lane, is_stripe=True)
        with contextlib.suppress(OSError):  # the lane works without it
            stripe = StripeOut(sockets.dial(self._lane), greeting, ended)
            self._stripes.append(stripe)
            dialer.stripes.add(stripe)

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
            self._dialer.readers.remove(self._socket)
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
        for stripe in self._stripes:
            stripe.close()
        for _, done in self._queue:
            if done:
                self._loop.call_soon(done)
        self._queue.clear()
        self._dialer.closed(self._lane, self, cause)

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
            self._dialer.backed_up.add(self)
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
            self._dialer.on_acks(acks[:whole])
        except BlockingIOError:
            return
        except OSError as error:
            self.close(error.errno)
        else:
            if not data:
                self.close(errno.ECONNRESET)


class Dialer:
    """An agent's outbound connections."""

    on_acks: Callable[[bytes], None]
    on_failure: Callable[[Lane, bool], None]  # and whether nothing listens at its far end

    def __init__(self, readers: Readers, incarnation: int, key: bytes) -> None:
        self.loop, self.readers = asyncio.get_running_loop(), readers
        self._incarnation, self._key = incarnation.to_bytes(8, "little"), key
        self.backed_up: set[Outbound] = set()
        self.stripes: set[StripeOut] = set()
        self._connections: dict[Lane, Outbound] = {}

    def open(self, lane: Lane) -> Outbound:
        if lane not in self._connections:
            self._connections[lane] = Outbound(self, lane)
        return self._connections[lane]

    def reset(self, lane: Lane) -> None:
        if connection := self._connections.get(lane):
            connection.close()

    def greeting(self, lane: Lane, is_stripe: bool) -> bytes:
        return sockets.greeting(self._incarnation + lane, is_stripe, self._key)

    def release_buffers(self, owner: object) -> None:
        until_s = time.monotonic() + FINISH_S
        for stripe in self.stripes:
            stripe.release(owner, until_s - time.monotonic())
        for connection in self.backed_up:
            connection.copy_queue()
        self.backed_up.clear()

    def closed(self, lane: Lane, connection: Outbound, cause: int | None) -> None:
        del self._connections[lane]
        self.backed_up.discard(connection)
        self.loop.call_soon(self.on_failure, lane, cause == errno.ECONNREFUSED)
        if cause in (errno.ECONNRESET, errno.EPIPE):
            self.loop.call_later(REDIAL_S, self.open, lane)  # a refusal tells of a dead agent
