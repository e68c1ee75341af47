"""Watches the data sockets, at once or in batches.

An agent with many peers and a slow timetable spends most of its time waking up with cold caches.
While nothing is urgent, it reads all that has come once for each tick of the timetable. In a
step that is so short that waking a core is a large part of it, it does not sleep at all.
"""

from __future__ import annotations

import asyncio
import os
import select
import socket
import time
from collections.abc import Callable

GRACE_S = 0.003  # so that the next tick comes before a batch's time is up
CROWDED_S = 0.0003  # a yield that takes this long has let another program run


class Readers:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._dozing: asyncio.TimerHandle | None = None
        self._poll_until_s: float | None = None
        self._wake()

    def add(self, sock: socket.socket, handler: Callable[[], None]) -> None:
        self._handlers[sock.fileno()] = handler
        self._epoll.register(sock.fileno(), select.EPOLLIN)

    def remove(self, sock: socket.socket) -> None:
        if self._handlers.pop(sock.fileno(), None):
            self._epoll.unregister(sock.fileno())

    def doze(self, for_s: float) -> None:
        """Read what has come, and then nothing for this long."""
        if self._dozing:
            self._dozing.cancel()
        else:
            self._loop.remove_reader(self._epoll.fileno())
        self._dozing = self._loop.call_later(for_s + GRACE_S, self._wake)
        self._loop.call_soon(self._read)

    def poll(self, for_s: float) -> None:
        """Keep the loop from sleeping for this long, unless somebody else wants the core."""
        if self._poll_until_s is None:
            self._loop.call_soon(self._spin)
        self._poll_until_s = time.monotonic() + for_s

    def _spin(self) -> None:
        before_s = time.monotonic()
        os.sched_yield()
        if time.monotonic() < min(self._poll_until_s or 0, before_s + CROWDED_S):
            self._loop.call_soon(self._spin)
        else:
            self._poll_until_s = None

    def _wake(self) -> None:
        self._dozing = None
        self._loop.add_reader(self._epoll.fileno(), self._read)

    def _read(self) -> None:
        for fd, _ in self._epoll.poll(0, 256):
            if handler := self._handlers.get(fd):
                handler()
