"""Asks a switch on the way of a survey's flow to name itself. It needs no privilege.

The probe is the flow's own SYN, so it hashes as the flow will. Its time to live runs out at the
switch, whose ICMP answer Linux hands to the socket.
"""

from __future__ import annotations

import asyncio
import errno
import os
import socket
import struct
from contextlib import suppress

from timeweave.remote.locations import Flow

NAMELESS = "0.0.0.0"  # before Linux 5.8, TCP learns that a switch answered, but not which
IP_RECVERR = 11
_FROM_ICMP, _TIME_EXCEEDED = 2, 11
_ERROR = struct.Struct("4xBB10x4x4s")  # sock_extended_err's origin and type, and the offender


def bound_socket(flow: Flow) -> socket.socket:
    """A TCP socket at a flow's source. Closing it frees the flow at once. Raises OSError."""
    sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.bind(flow[:2])
    except BaseException:
        sock.close()
        raise
    return sock


async def writable(sock: socket.socket, wait_s: float) -> None:
    """Until its connecting has ended, well or badly. Raises TimeoutError."""
    loop, settled = asyncio.get_running_loop(), asyncio.Event()
    loop.add_writer(sock.fileno(), settled.set)
    try:
        async with asyncio.timeout(wait_s):
            await settled.wait()
    finally:
        loop.remove_writer(sock.fileno())


async def probe(flow: Flow, hops: int, wait_s: float) -> str | None:
    """The address of the switch `hops` links away, or the destination if it is no further.

    None if nothing answers. Raises OSError if the flow is in use, cannot start here, or is refused.
    """
    with bound_socket(flow) as sock:
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, hops)
        sock.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
        with suppress(BlockingIOError):
            sock.connect(flow[2:])
        try:
            await writable(sock, wait_s)
        except TimeoutError:
            return None
        cause = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        try:  # whatever the cause, since Linux queues an answer before it sets that
            _, notes, _, _ = sock.recvmsg(0, 256, socket.MSG_ERRQUEUE)
        except BlockingIOError:
            if cause not in (0, errno.EHOSTUNREACH):
                raise OSError(cause, os.strerror(cause)) from None
            return NAMELESS if cause else flow.destination
        origin, kind, offender = _ERROR.unpack_from(notes[0][2])
        expired = (origin, kind) == (_FROM_ICMP, _TIME_EXCEEDED)
        return socket.inet_ntoa(offender) if expired else None
