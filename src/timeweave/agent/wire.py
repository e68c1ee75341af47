"""Frames on a stream socket, with or without TLS, on the agent's loop."""

from __future__ import annotations

import asyncio
import socket
import ssl
from collections.abc import Callable

from timeweave.errors import InputError
from timeweave.remote.line import Frame, Frames

PIECE_BYTES = 1 << 16  # more than a TLS record, so that a read leaves nothing in OpenSSL's buffer

_NOT_YET = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


class Wire:
    """Any trouble closes it, a lack of memory too, since that must not end the agent."""

    def __init__(
        self,
        sock: socket.socket,
        on_frame: Callable[[Frame], None],
        on_close: Callable[[], None],
    ) -> None:
        self.socket, self._on_frame, self._on_close = sock, on_frame, on_close
        self._loop, self._frames = asyncio.get_running_loop(), Frames()
        self._unsent, self._is_waiting_to_send = bytearray(), False
        self.heard_s = self._loop.time()
        sock.setblocking(False)
        self._loop.add_reader(sock.fileno(), self._read)

    @property
    def is_open(self) -> bool:
        return self.socket.fileno() >= 0

    def send(self, frame: Frame) -> None:
        if self.is_open:
            try:
                self._unsent += frame.pack()
            except MemoryError:
                self.close()
            else:
                self._write()

    def close(self) -> None:
        if self.is_open:
            self._loop.remove_reader(self.socket.fileno())
            self._loop.remove_writer(self.socket.fileno())
            self.socket.close()
            self._on_close()

    def _write(self) -> None:
        try:
            while self._unsent:
                del self._unsent[: self.socket.send(self._unsent[:PIECE_BYTES])]
        except _NOT_YET:
            pass
        except (OSError, MemoryError):
            self.close()
            return
        if self._unsent and not self._is_waiting_to_send:
            self._loop.add_writer(self.socket.fileno(), self._write)
        elif self._is_waiting_to_send and not self._unsent:
            self._loop.remove_writer(self.socket.fileno())
        self._is_waiting_to_send = bool(self._unsent)

    def _read(self) -> None:
        try:
            data = self.socket.recv(PIECE_BYTES)
            self.heard_s = self._loop.time()
            for frame in self._frames.feed(data):
                if self.is_open:
                    self._on_frame(frame)
        except _NOT_YET:
            return
        except (OSError, MemoryError, InputError):
            data = b""
        if not data:
            self.close()
