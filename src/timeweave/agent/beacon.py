"""A client's pulse for an agent that it has not met, which no connection can carry.

Each process drains a datagram socket, as it does its pulse. An agent that stops gives that socket a
name in its own folder, so the next one can send to it, whatever namespaces the process is in.

A socket can be named only once. So a second one, the process's *marker*, is for `crash_notes`.
"""

from __future__ import annotations

import contextlib
import os
import secrets
import socket
import time
import weakref
from math import inf
from pathlib import Path

from timeweave.agent.pulse import keep_draining, unread_bytes
from timeweave.remote.statedir import socket_file

GAP_S = 1.0

_own: dict[tuple[int, bool], socket.socket] = {}  # by process id, and whether it is the marker
_known: weakref.WeakValueDictionary[int, Beacon] = weakref.WeakValueDictionary()  # by inode


def own_beacon(is_marker: bool = False) -> int:
    """In a client: the descriptor to give to agents. Raises OSError."""
    if (key := (os.getpid(), is_marker)) not in _own:
        sock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        if _own.setdefault(key, sock) is not sock:
            sock.close()
        elif not is_marker:
            keep_draining(sock)
    return _own[key].fileno()


def _forget_in_child() -> None:
    while _own:
        _own.popitem()[1].close()


os.register_at_fork(after_in_child=_forget_in_child)


class Beacon:
    """In an agent: one process's, shared by all of its connections."""

    def __init__(self, descriptor: int) -> None:
        self._socket = socket.fromfd(descriptor, socket.AF_UNIX, socket.SOCK_DGRAM)
        weakref.finalize(self, self._socket.close)
        self.name = self._read_name()  # empty until an agent has given it one

    @classmethod
    def of(cls, descriptor: int) -> Beacon:
        """Raises OSError if that is no socket."""
        inode = os.fstat(descriptor).st_ino
        beacon = _known[inode] = _known.get(inode) or cls(descriptor)
        return beacon

    def publish(self, folder: Path) -> str:
        """Returns its name there. Raises OSError."""
        if not self.name:
            with socket_file(folder, secrets.token_hex(8)) as path:
                self._socket.bind(path)
            self.name = self._read_name()
        return self.name

    def _read_name(self) -> str:
        path = self._socket.getsockname()
        return Path(path).name if isinstance(path, str) else ""


class Watch:
    """In the next agent. Raises OSError, here or in `look`, once the process has gone."""

    def __init__(self, folder: Path, name: str) -> None:
        self.alive_s = -inf  # it may have frozen before this agent started
        self._sent_s = -inf
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        weakref.finalize(self, self._socket.close)
        with socket_file(folder, name) as path:
            self._socket.connect(path)

    def look(self) -> None:
        if not unread_bytes(self._socket):
            taken_after_s, now_s = self._sent_s, time.monotonic()
            if now_s > taken_after_s + GAP_S:
                with contextlib.suppress(BlockingIOError):  # earlier agents have filled it
                    self._socket.send(b".")
                    self._sent_s = now_s
            self.alive_s = taken_after_s
