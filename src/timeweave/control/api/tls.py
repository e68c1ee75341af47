"""A controller's TLS connections, whose handshakes are made on other threads.

A handshake costs more than all else that a new agent asks of the leader. The event loop's own TLS
would make it on the loop, and would keep a buffer of 256 KiB for each of thousands of agents.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from timeweave.machine import cores

MOST_THREADS = 8  # with more, the loop's own work for each caller would be the limit anyway
QUEUED_A_THREAD = 8  # steps of handshakes; other callers wait where they can still be turned away
HANDSHAKE_S = 60.0
CLOSING_S = 30.0  # for a caller to read what is left, as in asyncio
RECORD_BYTES, RECORDS_A_TURN = 1 << 14, 16
HIGH_WATER_BYTES = 1 << 18  # unsent, from which a protocol is told to pause

_NOT_YET = ssl.SSLWantReadError, ssl.SSLWantWriteError


class Handshakes:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._context, self._loop = context, asyncio.get_running_loop()
        count = min(max(cores() - 1, 1), MOST_THREADS)
        self._threads = ThreadPoolExecutor(count, "handshake")
        self.room = count * QUEUED_A_THREAD  # for more steps

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)

    async def accept(self, serve: Callable[[], asyncio.Protocol], raw: socket.socket) -> Transport:
        """Raises OSError. No thread ever waits for a caller."""
        with raw:  # which the wrapping empties
            raw.setblocking(False)
            raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock = self._context.wrap_socket(raw, server_side=True, do_handshake_on_connect=False)
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                while wants := await self._step(sock):
                    await self._until_ready(sock, is_writing=wants is ssl.SSLWantWriteError)
            return Transport(sock, serve())
        except BaseException:
            sock.close()
            raise

    async def _step(self, sock: ssl.SSLSocket) -> type[OSError] | None:
        """What it must wait for next, if it is not done."""

        def advance() -> type[OSError] | None:
            try:
                sock.do_handshake()
            except _NOT_YET as error:
                return type(error)
            return None

        self.room -= 1
        step = self._threads.submit(advance)
        try:
            return await asyncio.wrap_future(step)
        finally:
            self.room += 1
            if not step.cancel():  # its socket must not be closed under it
                step.exception()

    async def _until_ready(self, sock: ssl.SSLSocket, is_writing: bool) -> None:
        loop, ready = self._loop, asyncio.Event()
        (loop.add_writer if is_writing else loop.add_reader)(sock.fileno(), ready.set)
        try:
            await ready.wait()
        finally:
            (loop.remove_writer if is_writing else loop.remove_reader)(sock.fileno())


class Transport(asyncio.Transport):
    """As much of one as aiohttp and the agents' lines use."""

    def __init__(self, sock: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        names = {"peername": sock.getpeername(), "sockname": sock.getsockname()}
        super().__init__({"socket": sock, "sslcontext": sock.context, **names})
        self._sock, self._descriptor, self._protocol = sock, sock.fileno(), protocol
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes, self._is_paused, self._is_closing = 0, False, False
        self._is_reading = False
        self._closing: asyncio.TimerHandle | None = None
        self.resume_reading()
        protocol.connection_made(self)

    def get_protocol(self) -> asyncio.Protocol:
        return self._protocol

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        self._is_reading = False
        if not self._is_closing:
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_closing:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read)

    def writelines(self, pieces: Iterable[bytes | bytearray | memoryview]) -> None:
        self.write(b"".join(pieces))

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing or not data:
            return
        self._unsent.append(view := memoryview(bytes(data)))
        self._unsent_bytes += len(view)
        if len(self._unsent) == 1 and not self._send():
            self._loop.add_writer(self._descriptor, self._send_more)
        if self._unsent_bytes > HIGH_WATER_BYTES and not self._is_paused:
            self._is_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        """Once all that has been written has left, or the caller has had its time to read it."""
        if self._unsent and not self._is_closing:
            self._closing = self._loop.call_later(CLOSING_S, self.abort)
        self.pause_reading()
        self._is_closing = True
        if not self._unsent and self._sock.fileno() >= 0:
            with contextlib.suppress(OSError):
                self._sock.unwrap()  # this tells the caller, and does not wait for its answer
            self.abort()

    def abort(self, error: OSError | None = None) -> None:
        self._is_closing, self._unsent_bytes = True, 0
        self._is_reading = False
        self._unsent.clear()
        if self._closing:
            self._closing.cancel()
        if self._sock.fileno() >= 0:
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._sock.close()
            self._loop.call_soon(lambda: self._protocol.connection_lost(error))

    def _read(self) -> None:
        """Read until there is no more, if need be over several turns of the loop.

        uvloop calls a reader only once for a socket that has been reset, so a reader that left data
        unread would never see the end. Each read takes a whole record, and leaves none in OpenSSL.
        """
        pieces: list[bytes] = []
        has_ended = False
        try:
            while self._is_reading and not has_ended and len(pieces) < RECORDS_A_TURN:
                pieces.append(self._sock.recv(RECORD_BYTES))
                has_ended = not pieces[-1]
        except _NOT_YET:
            pass
        except OSError:
            has_ended = True
        if data := b"".join(pieces):
            self._protocol.data_received(data)
        if has_ended:
            self.abort()
        elif len(pieces) == RECORDS_A_TURN and self._is_reading:
            self._loop.remove_reader(self._descriptor)  # watching it anew gives another call
            self._loop.add_reader(self._descriptor, self._read)

    def _send(self) -> bool:
        """False if some must wait."""
        try:
            while self._unsent:
                sent = self._sock.send(self._unsent[0])
                self._unsent_bytes -= sent
                if rest := self._unsent.popleft()[sent:]:
                    self._unsent.appendleft(rest)
        except _NOT_YET:
            return False
        except OSError as error:
            self.abort(error)
        return True

    def _send_more(self) -> None:
        if not self._send() or self._sock.fileno() < 0:
            return
        self._loop.remove_writer(self._descriptor)
        if self._is_closing:
            self.close()
        elif self._is_paused:
            self._is_paused = False
            self._protocol.resume_writing()
