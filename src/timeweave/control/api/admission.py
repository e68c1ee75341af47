"""Decides which new connections get a handshake, when more come than a controller can serve.

A handshake costs about ten times what turning a caller away does. So a caller who has left gets
none, and one who has waited too long is told when to come back. The package's own callers can read
that before any TLS. They say who they are in their first bytes: among the protocols that they offer
for TLS, or else as their `User-Agent`. Anybody else simply waits.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from timeweave.agent.sockets import accept_forever
from timeweave.control.api import metrics
from timeweave.control.api.tls import Handshakes
from timeweave.remote.connection import (
    CALLER,
    CROWDED,
    LONE_RANK,
    MAX_RETRY_S,
    RETRY_HEADER,
    TOO_MANY,
    has_hung_up,
)
from timeweave.remote.release import PROTOCOL, PROTOCOL_HEADER

BACKLOG = 8192  # every agent connects at once after a failover
HANDSHAKES_A_TURN = 16  # at most. Each takes 0.5 to 4 ms, by the curve that OpenSSL prefers
FULL_REST_S = 0.002  # between turns, while the threads that shake hands have enough to do
BUSY_TURN_S = 0.06  # after a longer one, the next has half as many
BEHIND_CALLERS = 16  # so many waiting leave no room for a lone rank
LONG_TURN_S = 0.1  # of the loop. A commit takes some ten turns, and must not miss its time
MAX_WAIT_S = 0.5  # well within a caller's patience, which the handshake must fit too
RETURNS_PER_S = 1000  # of callers that were sent away; what one core gives quick handshakes to
LEAST_RETURNS_PER_S = 200  # however few it has just served, since it may only have stood still
OVERBOOKING = 1.2  # a few more return than it can serve, so that it never waits for them
MAX_LONE_RANKS = 512  # connected at once. Each asks every second: a sixth of a core in all
LONE_HANDSHAKES_PER_S, LONE_BURST = 100, 256  # a fifth of a core, however soon they hang up
FIRST_BYTES = 4096


def is_overloaded() -> bool:
    """Whether this turn of the loop has run long. uvloop reads its clock only between turns."""
    return time.monotonic() - asyncio.get_running_loop().time() > LONG_TURN_S


class Appointments:
    """Spreads out those who are told to come back, so that they do not all return together."""

    def __init__(self) -> None:
        self._free_s = 0.0

    def retry_s(self, returns_per_s: float = RETURNS_PER_S) -> float:
        now_s = time.monotonic()
        self._free_s = min(max(self._free_s, now_s) + 1 / returns_per_s, now_s + MAX_RETRY_S)
        return self._free_s - now_s


class _Waiting(NamedTuple):
    sock: socket.socket
    since_s: float
    admitted: int  # callers, in all, when it came


class Admission:
    def __init__(self, serve: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None) -> None:
        self._serve, self._loop = serve, asyncio.get_running_loop()
        self._tls = Handshakes(tls) if tls else None
        self._listeners: list[socket.socket] = []
        self._waiting: deque[_Waiting] = deque()
        self._admitted = 0
        self._room, self._turned_s = HANDSHAKES_A_TURN, 0.0
        self._turn: asyncio.Handle | None = None
        self._handshakes: set[asyncio.Task[asyncio.BaseTransport | None]] = set()
        self._lone_ranks: list[asyncio.Task[asyncio.BaseTransport | None]] = []
        self._lone_due_s = 0.0  # when the lone ranks so far will have paid for their handshakes
        self._appointments = {CALLER: Appointments(), LONE_RANK: Appointments()}

    def listen(self, host: str, port: int) -> None:
        """On each of the host's addresses. Raises OSError."""
        places = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        for family, address in {(place[0], place[4]) for place in places}:
            listener = socket.create_server(address, family=family, backlog=BACKLOG)
            self._listeners.append(listener)
            listener.setblocking(False)
            with contextlib.suppress(OSError):  # without it, a caller's first bytes may be missed
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
            accept_forever(listener, self._queue)

    def close(self) -> None:
        for listener in self._listeners:
            self._loop.remove_reader(listener.fileno())
            listener.close()
        while self._waiting:
            self._waiting.pop().sock.close()
        for task in self._handshakes:
            task.cancel()
        if self._tls:
            self._tls.close()

    def _queue(self, sock: socket.socket) -> None:
        self._waiting.append(_Waiting(sock, time.monotonic(), self._admitted))
        if not self._turn:
            self._turn, self._turned_s = self._loop.call_soon(self._take_turn), time.monotonic()

    def _take_turn(self) -> None:
        """Lone ranks give way while many others are waiting."""
        waiting, room, overdue_s = self._waiting, self._next_room(), time.monotonic() - MAX_WAIT_S
        room = min(room, self._tls.room) if self._tls else room
        rest_s = FULL_REST_S * (room <= 0)
        self._lone_ranks = list(filter(_is_connected, self._lone_ranks))
        while waiting and (room > 0 or waiting[0].since_s < overdue_s):
            sock, since_s, admitted = waiting.popleft()
            if (caller := _caller_of(sock)) is None:
                sock.close()
            elif caller and room <= 0:
                served_per_s = (self._admitted - admitted) / (time.monotonic() - since_s)
                self._turn_away(sock, caller, max(OVERBOOKING * served_per_s, LEAST_RETURNS_PER_S))
            elif caller == LONE_RANK and not self._take_lone_place():
                self._turn_away(sock, caller, RETURNS_PER_S)
            else:
                room -= 1
                self._admitted += 1
                self._handshakes.add(task := self._loop.create_task(self._shake_hands(sock)))
                task.add_done_callback(self._handshakes.discard)
                if caller == LONE_RANK:
                    self._lone_ranks.append(task)
        self._turn = self._loop.call_later(rest_s, self._take_turn) if waiting else None

    def _next_room(self) -> int:
        """On a slow or shared core, long turns would fail its own probes, and cost the lead."""
        since_s, self._turned_s = self._turned_s, time.monotonic()
        was_long = self._turned_s > since_s + BUSY_TURN_S
        self._room = min(max(self._room // 2, 1) if was_long else self._room + 1, HANDSHAKES_A_TURN)
        return self._room

    def _take_lone_place(self) -> bool:
        now_s = time.monotonic()
        due_s = max(self._lone_due_s, now_s) + 1 / LONE_HANDSHAKES_PER_S
        is_too_soon = (due_s - now_s) * LONE_HANDSHAKES_PER_S > LONE_BURST + 0.5
        if (
            is_too_soon
            or len(self._waiting) >= BEHIND_CALLERS
            or len(self._lone_ranks) >= MAX_LONE_RANKS
        ):
            return False
        self._lone_due_s = due_s
        return True

    async def _shake_hands(self, sock: socket.socket) -> asyncio.BaseTransport | None:
        try:
            if self._tls:
                return await self._tls.accept(self._serve, sock)
            return (await self._loop.connect_accepted_socket(self._serve, sock))[0]
        except OSError:
            return None

    def _turn_away(self, sock: socket.socket, caller: str, returns_per_s: float) -> None:
        metrics.REQUESTS.labels("", TOO_MANY).inc()
        retry_s = max(self._appointments[caller].retry_s(returns_per_s), MAX_WAIT_S)
        body = f'{{"error": "{CROWDED}"}}'
        refusal = (
            f"HTTP/1.1 {TOO_MANY} Too Many Requests\r\n{RETRY_HEADER}: {retry_s:.3f}\r\n"
            f"{PROTOCOL_HEADER}: {PROTOCOL}\r\nConnection: close\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        )
        with sock, contextlib.suppress(OSError):
            sock.recv(1 << 16, socket.MSG_DONTWAIT)  # or closing resets it, and the refusal is lost
            sock.send(refusal.encode(), socket.MSG_DONTWAIT)


def _caller_of(sock: socket.socket) -> str | None:
    """Empty if it does not say, and None if it has left."""
    try:
        first = sock.recv(FIRST_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except BlockingIOError:
        return ""
    except OSError:
        return None
    caller = next((name for name in (LONE_RANK, CALLER) if name.encode() in first), "")
    return None if caller and has_hung_up(sock.fileno()) else caller


def _is_connected(handshake: asyncio.Task[asyncio.BaseTransport | None]) -> bool:
    if not handshake.done():
        return True
    transport = None if handshake.cancelled() else handshake.result()
    return transport is not None and not transport.is_closing()
