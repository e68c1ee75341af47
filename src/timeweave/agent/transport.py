"""Makes the pump's connections: dials its lanes, and hands it those that greet this host well."""

from __future__ import annotations

import asyncio
import errno
import socket
from collections.abc import Callable
from statistics import median_low

from timeweave.agent import sockets, surveyor
from timeweave.pump.pump import Lane, Pump

REDIAL_S = 0.05
RECHECK_S = 0.01  # after a refusal. A dead host's whole job waits for the last of them
REFUSALS = 4  # in a row that prove a death: a stray reset on the way looks like one


class Transport:
    on_refused: Callable[[Lane, float], None]  # nothing listens; and how long it took to hear so
    on_survey: Callable[[socket.socket], None]

    def __init__(self, pump: Pump, listener: socket.socket, incarnation: int, key: bytes) -> None:
        self._pump, self._key = pump, key
        self._loop, self._incarnation = asyncio.get_running_loop(), incarnation
        sockets.tune(listener)  # accepted connections inherit its options
        self._dialled_s: dict[Lane, float] = {}
        self._refusals: dict[Lane, list[float]] = {}  # their round trips, while it is dialled again
        self._early: list[tuple[bytes, int]] | None = []  # connections that came before the start
        sockets.accept_forever(listener, self._await_greeting)  # a survey may come first

    def start(self) -> None:
        for name, descriptor in self._early or ():
            self._pump.attach(name, descriptor)
        self._early = None
        self._loop.add_reader(self._pump.doorbell, self._pump.dispatch, self)

    def dial(self, lane: Lane) -> None:
        self._dialled_s[lane] = self._loop.time()
        try:
            sock = sockets.dial(lane)
        except OSError as error:
            # Not at once, or a sender that is short of descriptors would try again in a spin.
            self._loop.call_later(REDIAL_S, self._pump.reset, lane, error.errno or 0)
        else:
            greeting = sockets.greeting(lane + (self._incarnation + 1).to_bytes(8), self._key)
            self._pump.attach(lane, sock.detach(), greeting)

    def broken(self, handle: int, lane: Lane | None, cause: int) -> None:
        if not lane:
            return
        now_s = self._loop.time()
        trips_s = [*self._refusals.pop(lane, ()), now_s - self._dialled_s.pop(lane, now_s)]
        if cause == errno.ECONNREFUSED:
            if len(trips_s) == REFUSALS:
                self.on_refused(lane, median_low(trips_s))  # a lost SYN lengthens only one
                return
            self._refusals[lane] = trips_s
        if cause in (errno.ECONNREFUSED, errno.ECONNRESET, errno.EPIPE):
            wait_s = RECHECK_S if cause == errno.ECONNREFUSED else REDIAL_S
            self._loop.call_later(wait_s, self._pump.open, lane)  # refusals tell of a death

    def output(self, handle: int) -> None:
        raise AssertionError("an agent has no connections in memory")

    def _await_greeting(self, sock: socket.socket) -> None:
        said = bytearray()

        def read() -> bool:
            """True once there is no more to wait for."""
            try:
                more = sock.recv(sockets.GREETING_BYTES - len(said), socket.MSG_DONTWAIT)
            except BlockingIOError:
                return False
            except OSError:
                more = b""
            said.extend(more)
            return not more or len(said) == sockets.GREETING_BYTES

        def settle() -> None:
            if name := sockets.read_greeting(bytes(said), self._key):
                if self._early is None:
                    self._pump.attach(name, sock.detach())
                else:
                    self._early.append((name, sock.detach()))
            elif said == surveyor.GREETING:
                self.on_survey(sock)
            sock.close()

        def stop_waiting() -> None:
            deadline.cancel()
            self._loop.remove_reader(sock.fileno())
            settle()

        if read():
            settle()
        else:
            deadline = self._loop.call_later(sockets.GREETING_WAIT_S, stop_waiting)
            self._loop.add_reader(sock.fileno(), lambda: stop_waiting() if read() else None)
