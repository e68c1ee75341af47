"""Watches the data sockets, at once or in batches.

An agent with many peers and a slow timetable spends most of its time waking up with cold caches.
While nothing is urgent, it reads all that has come once for each tick of the timetable.
"""

from __future__ import annotations

import asyncio
import select
import socket
from collections.abc import Callable

GRACE_S = 0.003  # so that the next tick comes before a batch's time is up


class Readers:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._dozing: asyncio.TimerHandle | None = None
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

    def _wake(self) -> None:
        self._dozing = None
        self._loop.add_reader(self._epoll.fileno(), self._read)

    def _read(self) -> None:
        for fd, _ in self._epoll.poll(0, 256):
            if handler := self._handlers.get(fd):
                handler()
