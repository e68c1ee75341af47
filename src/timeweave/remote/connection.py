"""Calls to the controllers' HTTP API, with failover.

A frozen controller still accepts connections, and a healthy one may hold a request for a long
time. To tell them apart, a controller sends `100 Continue` every HEARTBEAT_S while it works, and
the caller moves on after SILENCE_S without a byte.
A controller that has too many callers says when to come back, and is left alone until then.
All tries of a change are marked as one request, which the leader obeys at most once.
"""

from __future__ import annotations

import contextlib
import copy
import http.client
import os
import random
import re
import select
import socket
import ssl
import struct
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, overload

import msgspec
import zstandard

from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.remote.changes import STALE, TICKET_PATH, Lane, is_change
from timeweave.remote.line import LINE_PATH, OK
from timeweave.remote.release import PROTOCOL, PROTOCOL_HEADER, UNSTATED, mismatch
from timeweave.remote.rendezvous import Answer
from timeweave.remote.statedir import StateDir
from timeweave.signals import ignoring_system_errors, raise_if_handlers, without_sigpipe

HEARTBEAT_S = 0.5
SILENCE_S = 2.0
MAX_SILENCE_S = 8.0
MAX_PAUSE_S = 0.25
MAX_RETRY_S = 8.0  # the longest that a controller may keep a caller away
MAX_IDLE_CONNECTIONS = 4
MAX_UNANSWERED = 32
PATIENCE_HEADER = "Timeweave-Patience"  # seconds for which the caller wants heartbeats
LEADER_HEADER = "Timeweave-Leader"  # a follower's hint: the index of the controller to ask
RETRY_HEADER = "Timeweave-Retry"  # seconds before this controller should be asked again
CALLER, LONE_RANK = "timeweave-caller", "timeweave-lone-rank"  # as a caller's first bytes name it
TOO_MANY, NOT_NOW = 429, 503

CROWDED = "more are calling than it can serve"
_EARLY_REFUSAL = re.compile(
    rb"HTTP/1.1 429 .*?%b: ([0-9]+\.[0-9]+)\r" % RETRY_HEADER.encode(), re.DOTALL
)

T = TypeVar("T")


class Refused(TimeweaveError):
    """A controller turned the request down, and would do so again."""

    def __init__(self, message: str, status: int = 400) -> None:
        super().__init__(message)
        self.status = status


def status_of(error: TimeweaveError) -> int:
    if isinstance(error, Refused):
        return error.status
    return (
        NOT_NOW if isinstance(error, Unavailable) else 400 if isinstance(error, InputError) else 500
    )


def refusal_of(error: TimeweaveError) -> tuple[int, bytes]:
    """Its status and text, for a frame. The text may quote bad input."""
    return status_of(error), str(error).encode(errors="backslashreplace")


def error_of(status: int, text: bytes) -> TimeweaveError:
    problem = text.decode(errors="replace")
    return Unavailable(problem) if status in (TOO_MANY, NOT_NOW) else Refused(problem, status)


def decompressed(frames: bytes) -> bytes:
    """A body of Zstandard may have several frames."""
    return zstandard.ZstdDecompressor().decompressobj(read_across_frames=True).decompress(frames)


def read_answer(status: int, body: bytes) -> Answer:
    """The leader's answer to a request to join, as it comes down a line. Raises its refusal."""
    if status != OK:
        raise error_of(status, body)
    return msgspec.json.decode(zstandard.decompress(body), type=Answer)


@dataclass
class Search:
    """One call's way round the controllers, which another thread may watch and steer."""

    is_worth_trying: Callable[[int], bool] = lambda index: True
    problems: dict[int, str] = field(default_factory=dict)  # the latest of each controller


class _TurnedAway(Exception):
    """Before the handshake. Its argument is the time to retry, as text."""


class _Request(NamedTuple):
    method: str
    path: str
    payload: bytes | None = None
    lane: Lane | None = None  # if it changes something


_TICKET = _Request("GET", TICKET_PATH)


class _PatientResponse(http.client.HTTPResponse):
    """Takes any number of heartbeats. Recent releases of every Python stop at 100."""

    def _read_status(self) -> tuple[str, int, str]:
        while (line := super()._read_status())[1] == http.client.CONTINUE:  # type: ignore[misc]
            http.client.parse_headers(self.fp)
        return line


class Controllers:
    """A thread-safe client.

    Commands pass `outside=True`: they may run outside a testbed's namespaces, so they use the
    folder's Unix sockets if it has them. Agents and ranks never do, so that a partition holds.
    They also pass over a controller of an earlier release, since controllers are upgraded first.
    """

    def __init__(self, state: StateDir, outside: bool = False, lone_rank: bool = False) -> None:
        self._state, self._outside = state, outside
        self._by_socket = outside and state.sockets
        self._name = LONE_RANK if lone_rank else CALLER
        self._preferred = [0]  # these four are shared with its siblings
        self._crowded_s = [-MAX_RETRY_S]  # when it was last turned away
        self._not_before_s = [0.0] * len(state.controllers)
        self._tls: list[ssl.SSLContext | None] = [None]
        if state.tls and not lone_rank:  # most ranks never need one
            self._tls[0] = _tls_context(state.ca_file, self._name)
        self._start(0)

    def _start(self, most_unanswered: int) -> None:
        self._most_unanswered = most_unanswered
        self._unanswered: list[http.client.HTTPConnection] = []
        self._switched: list[http.client.HTTPConnection] = []  # to frames, for `open_line`
        self._idle: dict[int, list[http.client.HTTPConnection]] = defaultdict(list)
        self._lanes: dict[int, list[Lane]] = defaultdict(list)  # idle ones, by process
        self._lock = threading.Lock()

    def sibling(self, keeps_unanswered: bool = False) -> Controllers:
        """With connections of its own. Once either has found a new leader, both ask that first.

        If it `keeps_unanswered`, a request that times out leaves its connection open until `close`.
        """
        sibling = copy.copy(self)
        sibling._start(MAX_UNANSWERED * keeps_unanswered)
        return sibling

    @overload
    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        into: type[T],
        timeout_s: float = ...,
        only: int | None = ...,
    ) -> T: ...

    @overload
    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        timeout_s: float = ...,
        only: int | None = ...,
    ) -> Any: ...

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        into: Any = Any,
        timeout_s: float = 30.0,
        only: int | None = None,
    ) -> Any:
        """Send `body` (bytes as they are, anything else as JSON) and decode the answer.

        Blocks until a controller answers, trying each in turn, or just number `only`. Raises
        Refused if it says no, and Unavailable after `timeout_s`.
        """
        payload = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
        with self._lane(is_change(method, path)) as lane:
            request = _Request(method, path, payload, lane)
            return self._call(request, into, timeout_s, only, Search())[1]

    def open_line(self, timeout_s: float, search: Search) -> tuple[int, socket.socket]:
        """The leader's index, and a connection on which it now expects frames. Raises as `call`."""
        index, _ = self._call(_Request("GET", LINE_PATH), bytes, timeout_s, None, search)
        return index, self._switched.pop().sock

    def stand_by(self, leader: int, timeout_s: float) -> None:
        """Keep a connection to each of the others, so that a failover costs no handshake.

        Agents take them in different orders, so that all followers shake hands at the same time.
        """
        others = [index for index in range(len(self._state.controllers)) if index != leader]
        for index in random.sample(others, len(others)):
            with contextlib.suppress(TimeweaveError):
                self.call("GET", "/v1/health", into=bytes, timeout_s=timeout_s, only=index)

    @property
    def is_crowded(self) -> bool:
        """Whether a controller has lately had too many callers to let this one in."""
        return time.monotonic() < self._crowded_s[0] + MAX_RETRY_S

    def unanswered(self, timeout_s: float, problems: Mapping[int, str]) -> Unavailable:
        causes = "; ".join(f"{self._state.controllers[i]}: {why}" for i, why in problems.items())
        return Unavailable(f"no controller answered within {timeout_s:.3g} s ({causes})")

    @contextlib.contextmanager
    def _lane(self, needed: bool) -> Iterator[Lane | None]:
        if not needed:
            yield None
            return
        with self._lock:
            idle = self._lanes[os.getpid()]  # a forked child must not repeat its parent's numbers
            lane = idle.pop() if idle else Lane()
        lane.number += 1
        try:
            yield lane
        finally:
            idle.append(lane)

    def _call(
        self, request: _Request, into: Any, timeout_s: float, only: int | None, search: Search
    ) -> tuple[int, Any]:
        """Returns who answered, and the answer."""
        deadline = time.monotonic() + timeout_s
        count = len(self._state.controllers)
        index = self._preferred[0] if only is None else only
        silence_s, pause_s, attempts = SILENCE_S, 0.02, 0
        problems, tried = search.problems, set[int]()
        shunned_until_s: dict[int, float] = {}
        while (now_s := time.monotonic()) < deadline:
            hint = ""
            if now_s < self._not_before_s[index]:
                problems.setdefault(index, CROWDED)
                time.sleep(min(self._not_before_s[index], deadline) - now_s)
                continue
            if search.is_worth_trying(index):
                try:
                    response, data = self._try(index, request, silence_s, deadline)
                except _TurnedAway as refusal:
                    problems[index], self._crowded_s[0] = CROWDED, time.monotonic()
                    self._stay_away(index, refusal.args[0])
                    continue
                except ssl.SSLCertVerificationError as error:
                    problems[index] = f"not this cluster's certificate ({error.verify_message})"
                except TimeoutError as error:
                    raise_if_handlers(error)
                    problems.setdefault(index, "no answer")
                    if index in shunned_until_s:  # twice now: it may be slow rather than frozen
                        silence_s = min(2 * silence_s, MAX_SILENCE_S)
                    shunned_until_s[index] = time.monotonic() + SILENCE_S
                except (OSError, http.client.HTTPException) as error:
                    raise_if_handlers(error)
                    problems[index] = getattr(error, "strerror", None) or str(error)
                else:
                    protocol = int(response.getheader(PROTOCOL_HEADER, UNSTATED))
                    mixed = self._mismatch(index, protocol)
                    if protocol < PROTOCOL and not self._outside:
                        problems[index] = mixed  # it would pass over what it does not know
                    elif response.status < 300:
                        if only is None:
                            self._preferred[0] = index
                        return index, _decode(data, into, mixed)
                    else:
                        problems[index] = "; ".join(filter(None, [_error_text(data), mixed]))
                        if response.status not in (STALE, TOO_MANY, NOT_NOW):
                            raise Refused(problems[index], response.status)
                        if retry := response.getheader(RETRY_HEADER):
                            self._stay_away(index, retry)
                        if response.status == STALE or (retry and response.status == TOO_MANY):
                            continue
                        hint = response.getheader(LEADER_HEADER, "")
            attempts += 1
            tried.add(index)
            if attempts >= count:
                time.sleep(max(0, min(pause_s, deadline - time.monotonic())))
                pause_s = min(2 * pause_s, MAX_PAUSE_S)
            if only is None:
                now_s = time.monotonic()
                ring = [(index + step + 1) % count for step in range(count)]
                willing = [i for i in ring if shunned_until_s.get(i, 0) <= now_s] or ring
                index = next((i for i in willing if str(i) == hint and i not in tried), willing[0])
        raise self.unanswered(timeout_s, problems)

    def _stay_away(self, index: int, seconds: str | bytes) -> None:
        with contextlib.suppress(ValueError):
            self._not_before_s[index] = time.monotonic() + min(MAX_RETRY_S, float(seconds))

    def close(self) -> None:
        with self._lock:
            for connections in self._idle.values():
                while connections:
                    connections.pop().close()
            while self._unanswered:
                _abandon(self._unanswered.pop())

    @staticmethod
    def _mismatch(index: int, protocol: int) -> str:
        if protocol == PROTOCOL:
            return ""
        return mismatch(f"controller {index}", protocol, "this machine's timeweave", PROTOCOL)

    def _try(
        self, index: int, request: _Request, silence_s: float, deadline: float
    ) -> tuple[http.client.HTTPResponse, bytes]:
        marks: dict[str, str] = {}
        if request.lane:
            response, data = self._exchange(index, _TICKET, {}, silence_s, deadline)
            if response.status == 200:
                ticket = msgspec.json.decode(data, type=str)
                marks = request.lane.header(ticket, deadline - time.monotonic())
            elif response.status != 404:  # releases up to 0.3 give no tickets
                return response, data
        return self._exchange(index, request, marks, silence_s, deadline)

    @without_sigpipe()
    def _exchange(
        self,
        index: int,
        request: _Request,
        marks: Mapping[str, str],
        silence_s: float,
        deadline: float,
    ) -> tuple[http.client.HTTPResponse, bytes]:
        if (left_s := deadline - time.monotonic()) <= 0:
            raise TimeoutError
        timeout_s, payload = min(silence_s, left_s), request.payload
        headers = {
            "User-Agent": self._name,
            "Authorization": self._state.authorization,
            PATIENCE_HEADER: f"{left_s - timeout_s:.3f}",
            "Accept-Encoding": "zstd",
            "Content-Length": str(len(payload or b"")),
            **marks,
        }
        # A socket's timeout covers a whole sendall, so a large upload goes in pieces.
        view, piece = memoryview(payload or b""), 1 << 18
        pieces = [view[start : start + piece] for start in range(0, len(view), piece)]
        with self._lock:
            idle = self._idle[index].pop() if self._idle[index] else None
        connection = idle or self._connect(index, timeout_s)
        try:
            connection.sock.settimeout(timeout_s)
            connection.request(request.method, request.path, pieces, headers)
            response = connection.getresponse()
            data = response.read()
        except TimeoutError:
            with self._lock:
                self._unanswered.append(connection)
                if len(self._unanswered) > self._most_unanswered:
                    _abandon(self._unanswered.pop(0))
            raise
        except BaseException:
            _abandon(connection)
            raise
        with self._lock:
            if response.status == http.client.SWITCHING_PROTOCOLS:
                self._switched = [connection]
            elif response.will_close or len(self._idle[index]) >= MAX_IDLE_CONNECTIONS:
                connection.close()
            else:
                self._idle[index].append(connection)
        compressed = response.getheader("Content-Encoding") == "zstd"
        return response, decompressed(data) if compressed else data

    def _connect(self, index: int, timeout_s: float) -> http.client.HTTPConnection:
        host, port = self._state.address_of(index)
        connection = http.client.HTTPConnection(host, port, timeout_s)
        connection.response_class = _PatientResponse
        try:
            if self._by_socket:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(timeout_s)
                with self._state.controller_socket(index) as name:
                    connection.sock.connect(name)
            else:
                connection.connect()
            if self._state.tls:
                tls = self._tls[0] = self._tls[0] or _tls_context(self._state.ca_file, self._name)
                connection.sock = tls.wrap_socket(
                    connection.sock, server_hostname=host, do_handshake_on_connect=False
                )
                if not self._by_socket:
                    _knock(connection.sock, timeout_s)
                connection.sock.do_handshake()
        except BaseException:
            connection.close()
            raise
        return connection


def _tls_context(ca_file: Path, name: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_file)
    context.set_alpn_protocols(["http/1.1", name])
    return context


def _knock(sock: ssl.SSLSocket, timeout_s: float) -> None:
    """Send the handshake's first message, and raise _TurnedAway if the answer is not TLS.

    The cork keeps that message back until OpenSSL has returned, or it might read the answer.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    sock.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        sock.do_handshake()
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    sock.settimeout(timeout_s)
    if refusal := _EARLY_REFUSAL.match(socket.socket.recv(sock, 512, socket.MSG_PEEK)):
        raise _TurnedAway(refusal[1])


def has_hung_up(descriptor: int) -> bool:
    """Whether the other end has closed, though what it sent may have yet to be read."""
    poller = select.poll()
    poller.register(descriptor, select.POLLRDHUP)
    return bool(poller.poll(0))


def reset_at_close(sock: socket.socket) -> None:
    """After an ordinary close, the kernel would go on trying to deliver a request."""
    with ignoring_system_errors():
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _abandon(connection: http.client.HTTPConnection) -> None:
    if connection.sock:
        reset_at_close(connection.sock)
    connection.close()


def _decode(data: bytes, into: Any, mixed: str) -> Any:
    try:
        return data if into is bytes else msgspec.json.decode(data, type=into)
    except msgspec.ValidationError:
        if mixed:
            raise Refused(mixed) from None
        raise


def _error_text(data: bytes) -> str:
    try:
        return str(msgspec.json.decode(data)["error"])
    except (msgspec.DecodeError, KeyError, TypeError):
        return data[:200].decode(errors="replace")
