"""Tells a frozen client process from one that is only busy, even if it holds Python's lock.

Each process keeps a thread in C, which drains a socket for it without that lock. The agent
writes a byte, and sees whether it is taken.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import signal
import socket
import stat
import sys
import termios
import threading
import time
import weakref

from timeweave.agent.library import native
from timeweave.model.documents import require

GAP_S = 0.05

_ends: list[socket.socket] = []  # of this process's pair: the agents' first
_lock = threading.Lock()
_known: weakref.WeakValueDictionary[int, Pulse] = weakref.WeakValueDictionary()  # by inode


def own_pulse() -> int:
    """In a client: the descriptor to give to agents. Raises OSError."""
    with _lock:
        if not _ends:
            ends = socket.socketpair()
            keep_draining(ends[1])
            _ends.extend(ends)
        return _ends[0].fileno()


def peer_pid(sock: socket.socket) -> int:
    """Of the process at the other end; 0 if this one cannot see it."""
    return int.from_bytes(sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4), sys.byteorder)


def unread_bytes(sock: socket.socket) -> int:
    """Of the buffer that it sends from, as the kernel counts them; 0 once it is closed."""
    if sock.fileno() < 0:
        return 0
    return int.from_bytes(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def keep_draining(sock: socket.socket) -> None:
    def drain() -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        native.process_drain(sock.fileno())

    sock.setblocking(True)
    threading.Thread(target=drain, name="timeweave", daemon=True).start()


def _forget_in_child() -> None:
    global _lock
    _lock = threading.Lock()
    while _ends:
        _ends.pop().close()


os.register_at_fork(after_in_child=_forget_in_child)


class Pulse:
    """In an agent: one process's, shared by all of its connections."""

    def __init__(self, descriptor: int) -> None:
        self._socket = socket.fromfd(descriptor, socket.AF_UNIX, socket.SOCK_STREAM)
        weakref.finalize(self, self._socket.close)
        domain = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_DOMAIN)
        require(domain == socket.AF_UNIX, "a pulse is a Unix socket")
        self._alive_s = self._unread_s = time.monotonic()  # the latest times of each
        self._taken = True

    @classmethod
    def of(cls, descriptor: int) -> Pulse:
        file = os.fstat(descriptor)
        require(stat.S_ISSOCK(file.st_mode), "a pulse is a socket")
        pulse = _known[file.st_ino] = _known.get(file.st_ino) or cls(descriptor)
        return pulse

    def has_ended(self) -> bool:
        try:
            self._socket.send(b"", socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
        except OSError as error:
            return isinstance(error, ConnectionError)
        return False

    def silent_s(self) -> float:
        """Since the latest time after which a byte was taken. Asking is what sends one."""
        now_s = time.monotonic()
        with contextlib.suppress(OSError):  # the process has gone, which its connections show
            if not self._taken and unread_bytes(self._socket):
                self._unread_s = now_s
            else:
                again = now_s > self._unread_s + GAP_S
                # Its end empties the socket too, but then even an empty send fails.
                self._socket.send(b"." * again, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                self._alive_s, self._taken = self._unread_s, not again
                self._unread_s = now_s if again else self._unread_s
        return now_s - self._alive_s
