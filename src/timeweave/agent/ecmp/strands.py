"""Dials the connections of the pump's fans (pump/native/fans.c).

A strand keeps its source port, and so its route, when it is dialled again. Otherwise all strands
would in time leave a dead link, and none would find that the link is back.
"""

from __future__ import annotations

import errno
import socket
from contextlib import suppress

from timeweave.agent import sockets
from timeweave.agent.lanes import unpack_lane
from timeweave.agent.probe import share_port
from timeweave.pump.pump import Lane

# After any other end, the pump wants another hash, or the port itself may be at fault.
_UNANSWERED = (errno.ECONNABORTED, errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETUNREACH)


class Strands:
    def __init__(self) -> None:
        self.ports: dict[Lane, int] = {}
        self.handles: dict[Lane, int] = {}  # of those that the pump has now

    def dial(self, lane: Lane) -> socket.socket:
        """Raises OSError."""
        if port := self.ports.get(lane):
            with suppress(OSError):  # another socket has taken the port
                return sockets.dial(lane, (unpack_lane(lane).source, port))
        sock = sockets.dial(lane)
        share_port(sock)  # Linux may give the same port to a strand with another destination
        self.ports[lane] = sock.getsockname()[1]
        return sock

    def broken(self, lane: Lane, handle: int, cause: int) -> None:
        if self.handles.get(lane) == handle:
            del self.handles[lane]
        if cause not in _UNANSWERED and lane not in self.handles:
            self.ports.pop(lane, None)
