"""Large frames on fast links: extra one-way connections beside a lane's own, each with a thread.

One TCP connection, like one core, moves about 2 GB/s. A stripe's threads block in the kernel and
hash without the interpreter's lock. They never touch the protocol's state, and write only to
buffers of their own, so no byte reaches a rank before it is checked. Acknowledgements return on
the lane's own connection, and a stripe that breaks takes the whole lane with it.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
import threading
import weakref
from collections import deque
from collections.abc import Callable

import numpy as np

from timeweave.protocol.frames import HEADER_BYTES, MAX_WIRE_BYTES, Corrupt, frame_size
from timeweave.protocol.world import Parts

MAX_PARTS = 512  # of one sendmsg
MAX_UNDELIVERED = 2
SPARE_BUFFERS = 16

_spare: deque[np.ndarray] = deque(maxlen=SPARE_BUFFERS)


def _buffer(size: int) -> memoryview:
    """Memory that is used again once nothing refers to it: fresh pages cost more than a copy."""
    try:
        whole = _spare.pop()
    except IndexError:
        whole = np.empty(MAX_WIRE_BYTES, np.uint8)
    part = whole[:size]
    weakref.finalize(part, _spare.append, whole).atexit = False
    return part.data


class _Stripe:
    """Only its thread closes the socket, so that no other can use a recycled descriptor."""

    def __init__(self, sock: socket.socket, on_end: Callable[[], None]) -> None:
        self._socket, self._on_end, self._loop = sock, on_end, asyncio.get_running_loop()
        self._changed = threading.Condition()
        self._open = True
        sock.setblocking(True)
        try:
            threading.Thread(target=self._run, name="stripe", daemon=True).start()
        except RuntimeError as error:
            sock.close()
            raise OSError(str(error)) from error

    def close(self) -> None:
        with self._changed, contextlib.suppress(OSError):
            self._open = False
            self._changed.notify_all()
            self._socket.shutdown(socket.SHUT_RDWR)

    def _serve(self) -> None:
        raise NotImplementedError

    def _run(self) -> None:
        try:
            with contextlib.suppress(OSError, Corrupt):
                self._serve()
        finally:
            with self._changed:
                self._socket.close()
            with contextlib.suppress(RuntimeError):  # the agent has stopped
                self._loop.call_soon_threadsafe(self._on_end)


class StripeOut(_Stripe):
    def __init__(self, sock: socket.socket, greeting: bytes, on_end: Callable[[], None]) -> None:
        self._queue: deque[tuple[object, Callable[[], Parts]]] = deque([(self, lambda: [greeting])])
        self._writing: object = None  # the owner of the frame that the thread has taken
        super().__init__(sock, on_end)

    @property
    def backlog(self) -> int:
        return len(self._queue) + (self._writing is not None)

    def send(self, owner: object, make: Callable[[], Parts]) -> None:
        with self._changed:
            self._queue.append((owner, make))
            self._changed.notify_all()

    def release(self, owner: object, patience_s: float) -> None:
        """Drop an owner's frames. Returns once none of its memory is being read."""
        with self._changed:
            self._queue = deque(entry for entry in self._queue if entry[0] is not owner)
            if not self._changed.wait_for(lambda: self._writing is not owner, patience_s):
                self.close()  # half a frame cannot be taken back
                self._changed.wait_for(lambda: self._writing is not owner)

    def _serve(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue or not self._open)
                if not self._open:
                    return
                self._writing, make = self._queue.popleft()
            try:
                self._write(list(make()))
            finally:
                del make
                with self._changed:
                    self._writing = None
                    self._changed.notify_all()

    def _write(self, parts: list[bytes | memoryview]) -> None:
        while parts:
            sent, whole = self._socket.sendmsg(parts[:MAX_PARTS]), 0
            while whole < len(parts) and sent >= len(parts[whole]):
                sent -= len(parts[whole])
                whole += 1
            del parts[:whole]
            if sent:
                parts[0] = memoryview(parts[0])[sent:]


class StripeIn(_Stripe):
    """`check` runs on the thread, and `deliver` on the loop with its verdict."""

    def __init__(
        self,
        sock: socket.socket,
        check: Callable[[memoryview], bool],
        deliver: Callable[[memoryview, bool], None],
        on_end: Callable[[], None],
    ) -> None:
        self._check, self._deliver = check, deliver
        self._room = threading.Semaphore(MAX_UNDELIVERED)
        super().__init__(sock, on_end)

    def _serve(self) -> None:
        header = memoryview(bytearray(HEADER_BYTES))
        while True:
            self._fill(header)
            self._room.acquire()
            self._take(header)

    def _take(self, header: memoryview) -> None:
        frame = _buffer(frame_size(header))
        frame[:HEADER_BYTES] = header
        self._fill(frame[HEADER_BYTES:])
        self._loop.call_soon_threadsafe(self._hand_over, frame, self._check(frame))

    def _hand_over(self, frame: memoryview, intact: bool) -> None:
        self._deliver(frame, intact)
        self._room.release()

    def _fill(self, rest: memoryview) -> None:
        while len(rest):
            if not (count := self._socket.recv_into(rest, 0, socket.MSG_WAITALL)):
                raise ConnectionResetError
            rest = rest[count:]
