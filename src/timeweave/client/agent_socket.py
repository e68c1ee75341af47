"""A client's connection to its host's agent: messages, and the segments that it has mapped."""

from __future__ import annotations

import contextlib
import os
import select
import socket
import sys
import time
import weakref

import msgspec

from timeweave.agent import ipc
from timeweave.client.memory import MemoryFile, Region
from timeweave.errors import CollectiveError
from timeweave.remote.statedir import StateDir

SILENCE_S = 20  # an agent that says nothing for this long, with a call open, is frozen

_decoder: msgspec.msgpack.Decoder[ipc.ToClient] = msgspec.msgpack.Decoder(ipc.ToClient)
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_in_child() -> None:
    """A forked worker must not keep the connection open, or the agent misses its rank's death."""
    for inherited in _sockets:
        inherited.close()


os.register_at_fork(after_in_child=_close_in_child)


class AgentSocket:
    """One thread may receive while another sends."""

    def __init__(self, state: StateDir, host: str, timeout_s: float) -> None:
        """Blocks until the agent, which may be restarting, has answered."""
        self.host = host
        self._shared: dict[int, weakref.ref[MemoryFile]] = {}
        self._freed: list[int] = []
        self._inbox = memoryview(bytearray(ipc.MAX_MESSAGE_BYTES))
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            except OSError as error:
                raise CollectiveError(
                    f"no socket for the agent of host {host}: {error.strerror}"
                ) from error
            try:
                self.incarnation = self._greet(state, max(deadline - time.monotonic(), 0.1))
                return
            except (OSError, EOFError):
                self.close()
            except BaseException:
                self.close()
                raise
            if time.monotonic() > deadline:
                raise CollectiveError(
                    f"the agent of host {host} did not answer within {timeout_s:.3g} s. Is it "
                    "running on this machine, and is that its name (TIMEWEAVE_HOST)?"
                )
            time.sleep(0.1)

    def _greet(self, state: StateDir, timeout_s: float) -> int:
        _sockets.add(self._socket)
        self._socket.settimeout(min(timeout_s, SILENCE_S))
        self._socket.connect(state.agent_socket(self.host))
        peer = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4)
        self.pid = int.from_bytes(peer, sys.byteorder)
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)
        self.send(ipc.Hello(state.key("ipc").hex()))
        answer = self.receive(timeout_s)
        if isinstance(answer, ipc.Failed):
            raise CollectiveError(f"the agent of host {self.host} refused: {answer.reason}")
        if not isinstance(answer, ipc.Welcome):
            raise TimeoutError
        self._socket.settimeout(SILENCE_S)
        return answer.incarnation

    def send(self, message: ipc.ToAgent) -> None:
        self._socket.send(msgspec.msgpack.encode(message), socket.MSG_NOSIGNAL)

    def offer(self, message: ipc.ToAgent) -> None:
        """Send if that can be done without waiting."""
        with contextlib.suppress(OSError):
            os.write(self._socket.fileno(), msgspec.msgpack.encode(message))

    def receive(self, timeout_s: float) -> ipc.ToClient | None:
        """The next message, or None if none came in time. EOFError follows the last one."""
        if not self._poll.poll(timeout_s * 1000):
            return None
        try:
            length = os.readv(self._socket.fileno(), [self._inbox])
        except ConnectionResetError:  # Linux reports this ahead of messages that are still queued
            return self.receive(0)
        if not length:
            raise EOFError
        return _decoder.decode(self._inbox[:length])

    def span(self, region: Region) -> ipc.Span:
        """How the agent names a region. Shares its file on first use."""
        file, freed = region.file, self._freed
        if (number := file.number) not in self._shared:
            message = msgspec.msgpack.encode(ipc.Share(number, file.length))
            socket.send_fds(self._socket, [message], [file.descriptor])
            self._shared[number] = weakref.ref(file, lambda _: freed.append(number))
        return ipc.Span(number, region.offset, len(region.array))

    def unshare_freed(self) -> None:
        while self._freed:
            number = self._freed.pop()
            del self._shared[number]
            self.send(ipc.Unshare(number))

    def hang_up(self) -> None:
        """From now on the agent's sends fail; those that it has made can still be received."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()
