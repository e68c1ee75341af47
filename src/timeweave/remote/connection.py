"""Calls to the controllers' HTTP API, with failover.

A frozen controller still accepts connections, and a healthy one may hold a request for a long
time. To tell them apart, a controller sends `100 Continue` every HEARTBEAT_S while it works, and
the caller moves on after SILENCE_S without a byte.
All tries of a change are marked as one request, which the leader obeys at most once.
"""

from __future__ import annotations

import contextlib
import copy
import http.client
import os
import socket
import ssl
import struct
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypeVar, overload

import msgspec
import zstandard

from timeweave.errors import TimeweaveError, Unavailable
from timeweave.remote.changes import STALE, TICKET_PATH, Lane, is_change
from timeweave.remote.release import PROTOCOL, PROTOCOL_HEADER, UNSTATED, mismatch
from timeweave.remote.statedir import StateDir
from timeweave.signals import ignoring_system_errors, raise_if_handlers

HEARTBEAT_S = 0.5
SILENCE_S = 2.0
MAX_SILENCE_S = 8.0
MAX_PAUSE_S = 0.25
MAX_IDLE_CONNECTIONS = 4
MAX_UNANSWERED = 32
PATIENCE_HEADER = "Timeweave-Patience"  # seconds for which the caller wants heartbeats
LEADER_HEADER = "Timeweave-Leader"  # a follower's hint: the index of the controller to ask

T = TypeVar("T")


class Refused(TimeweaveError):
    """A controller turned the request down, and would do so again."""

    def __init__(self, message: str, status: int = 400) -> None:
        super().__init__(message)
        self.status = status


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

    def __init__(self, state: StateDir, outside: bool = False) -> None:
        self._state, self._outside = state, outside
        self._by_socket = outside and state.sockets
        self._tls = ssl.create_default_context(cafile=state.ca_file) if state.tls else None
        self.dial: Callable[[int, float], socket.socket] | None = None  # with no network here
        self._preferred = [0]  # shared with its siblings
        self._start(0)

    def _start(self, most_unanswered: int) -> None:
        self._most_unanswered = most_unanswered
        self._unanswered: list[http.client.HTTPConnection] = []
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
            return self._call(_Request(method, path, payload, lane), into, timeout_s, only)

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

    def _call(self, request: _Request, into: Any, timeout_s: float, only: int | None) -> Any:
        deadline = time.monotonic() + timeout_s
        count = len(self._state.controllers)
        index = self._preferred[0] if only is None else only
        silence_s, pause_s, attempts = SILENCE_S, 0.02, 0
        problems: dict[int, str] = {}
        shunned_until_s: dict[int, float] = {}
        while time.monotonic() < deadline:
            hint = ""
            try:
                response, data = self._try(index, request, silence_s, deadline)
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
                    return _decode(data, into, mixed)
                else:
                    problems[index] = "; ".join(filter(None, [_error_text(data), mixed]))
                    if response.status == STALE:
                        continue
                    if response.status not in (429, 503):
                        raise Refused(problems[index], response.status)
                    hint = response.getheader(LEADER_HEADER, "")
            attempts += 1
            if attempts >= count:
                time.sleep(max(0, min(pause_s, deadline - time.monotonic())))
                pause_s = min(2 * pause_s, MAX_PAUSE_S)
            if only is None:
                now_s = time.monotonic()
                ring = [(index + step + 1) % count for step in range(count)]
                willing = [i for i in ring if shunned_until_s.get(i, 0) <= now_s] or ring
                index = next(
                    (i for i in willing if str(i) == hint and i not in problems), willing[0]
                )
        causes = "; ".join(f"{self._state.controllers[i]}: {why}" for i, why in problems.items())
        raise Unavailable(f"no controller answered within {timeout_s:.3g} s ({causes})")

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
            if response.will_close or len(self._idle[index]) >= MAX_IDLE_CONNECTIONS:
                connection.close()
            else:
                self._idle[index].append(connection)
        compressed = response.getheader("Content-Encoding") == "zstd"
        return response, zstandard.decompress(data) if compressed else data

    def _connect(self, index: int, timeout_s: float) -> http.client.HTTPConnection:
        host, port = self._state.address_of(index)
        connection = (
            http.client.HTTPSConnection(host, port, timeout=timeout_s, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(host, port, timeout_s)
        )
        connection.response_class = _PatientResponse
        try:
            if self._by_socket:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(timeout_s)
                with self._state.controller_socket(index) as name:
                    connection.sock.connect(name)
            elif self.dial:
                connection.sock = self.dial(index, timeout_s)
                connection.sock.settimeout(timeout_s)
            if connection.sock is None:
                connection.connect()
            elif self._tls:
                connection.sock = self._tls.wrap_socket(connection.sock, server_hostname=host)
        except BaseException:
            connection.close()
            raise
        return connection


def _abandon(connection: http.client.HTTPConnection) -> None:
    """After an ordinary close, the kernel would go on trying to deliver the request."""
    if connection.sock:
        with ignoring_system_errors():
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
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
