"""A client's connection to its host's agent: messages, and the segments that it has mapped."""

from __future__ import annotations

import os
import select
import socket
import struct
import time
import weakref
from collections import deque
from collections.abc import Callable

import msgspec

from timeweave.agent import ipc
from timeweave.agent.beacon import own_beacon
from timeweave.agent.library import native
from timeweave.agent.pulse import own_pulse, peer_pid
from timeweave.client.buffers.memory import MemoryFile, Region
from timeweave.errors import CollectiveError
from timeweave.remote.credentials import REVOKED
from timeweave.remote.line import Frame, Frames
from timeweave.remote.rendezvous import Join
from timeweave.remote.statedir import AGENT_SOCKETS, StateDir
from timeweave.signals import ignoring_system_errors, is_handlers, raise_if_handlers

SILENCE_S = 20  # an agent that says nothing for this long, with a call open, is frozen
PIECE_BYTES = ipc.MAX_MESSAGE_BYTES // 2
RETRY_S = 0.05
CHECK_S = 0.5
SPIN_NS = 1_000_000  # a longer wait gains little from saving one wake-up
LOST_CORE_NS = 100_000  # a yield that takes this long has let another task run
MAX_FUTILE_RESTS, MAX_CROWDED_RESTS = 64, 16384  # waits without a spin, after one that went badly

decode = msgspec.msgpack.Decoder(ipc.ToClient).decode
_CAME, _LOST_CORE = 1, 2
_ONE_ANSWER = (ipc.MAX_ANSWER_BYTES,)
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_in_child() -> None:
    """A forked worker must not keep the connection open, or the agent misses its rank's death."""
    for inherited in _sockets:
        inherited.close()


os.register_at_fork(after_in_child=_close_in_child)


class NoAgent(CollectiveError):
    """Nothing answered, as while an agent restarts."""

    stopping = False  # one did answer, that it is stopping in order
    silent = False  # one is there, and may be paused


class Revoked(CollectiveError):
    """This process's grant is void, so it asks in vain."""


class AgentSocket:
    """One thread may receive while another sends."""

    def __init__(
        self, state: StateDir, host: str, timeout_s: float, check: Callable[[], None] | None = None
    ) -> None:
        """Blocks until the agent, which may be restarting, has answered, or `check` raises."""
        self.host = host
        self.inbox: deque[bytes] = deque()  # packets yet to be acted on; an empty one is the end
        self.last_words = ""  # the agent's, if it stops with no verdict
        self._is_stopping = False  # as it has said to a greeting
        self._secret = state.token("ipc")
        self._shared: dict[int, weakref.ref[MemoryFile]] = {}
        self._freed: list[int] = []
        self._rests = self._futile_rests = self._crowded_rests = 0
        deadline, stopping, silent = time.monotonic() + timeout_s, False, False
        while True:
            try:
                self._pulse = own_pulse(), own_beacon(), own_beacon(is_marker=True)
                self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            except OSError as error:
                raise_if_handlers(error)
                raise CollectiveError(
                    f"no socket for the agent of host {host}: {error.strerror}"
                ) from error
            try:
                self._connect(state)
                if welcome := self.greet("", max(deadline - time.monotonic(), 0.1), None, check):
                    self.incarnation, self.rack = welcome.incarnation, welcome.rack
                    return
                stopping = True
            except BaseException as error:
                if not isinstance(error, OSError | EOFError) or is_handlers(error):
                    self.close()
                    raise
                silent = silent or isinstance(error, TimeoutError)
            self.close()
            self.inbox.clear()
            if time.monotonic() > deadline:
                absence = NoAgent(
                    f"the agent of host {host} did not answer within {timeout_s:.3g} s. Is it "
                    "running on this machine, and is that its name (TIMEWEAVE_HOST)? From a "
                    f"container with its own network namespace, {state.path / AGENT_SOCKETS} must "
                    "be the agent's own folder and not a copy, which it must be able to write to"
                )
                absence.stopping, absence.silent = stopping, silent
                raise absence
            if check:
                check()
            time.sleep(RETRY_S)

    def _connect(self, state: StateDir) -> None:
        sock, self._greetings = self._socket, 0
        _sockets.add(sock)
        sock.setblocking(True)  # Python's own timeouts would cost a poll before each send
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", SILENCE_S, 0))
        try:
            sock.connect(state.agent_socket(self.host))
        except ConnectionRefusedError:
            with state.agent_socket_file(self.host) as name:
                sock.connect(name)
        self.pid = peer_pid(sock)
        poller = select.poll()
        poller.register(sock, select.POLLIN)
        self._poll = poller.poll

    def greet(
        self,
        group: str,
        timeout_s: float,
        request: Join | None = None,
        check: Callable[[], None] | None = None,
    ) -> ipc.Welcome | None:
        """None if the agent is stopping. Raises OSError or EOFError if it is frozen or gone."""
        if request:
            self._share_pulse()
        self.send(ipc.Hello(self._secret, ipc.PROTOCOL, group, request))
        self._greetings += 1
        while check and timeout_s > CHECK_S and not self.fetch(CHECK_S):
            check()
            timeout_s -= CHECK_S
        while isinstance(answer := self.receive(timeout_s), ipc.Welcome):
            self._greetings -= 1
            if self._greetings <= 0:  # else it answers one that was not waited for
                break
        if isinstance(answer, ipc.Failed):
            if answer.resumable:
                self._is_stopping = True
                return None
            kind = Revoked if answer.reason.endswith(REVOKED) else CollectiveError
            raise kind(f"the agent of host {self.host} refused: {answer.reason}")
        if not isinstance(answer, ipc.Welcome):
            raise TimeoutError
        if answer.protocol != ipc.PROTOCOL:
            raise CollectiveError(ipc.protocol_mismatch(self.host, answer.protocol, ipc.PROTOCOL))
        return answer

    def ended_unannounced(self) -> bool:
        """One that stops in order first tells every rank that is joining. This drops its words."""
        try:
            while (unread := self.receive(0)) is not None:
                self._is_stopping |= isinstance(unread, ipc.Failed)
        except EOFError as error:
            raise_if_handlers(error)
            return not self._is_stopping
        return False

    def attach(self, attachment: ipc.Attach) -> None:
        self._share_pulse()
        self.send(attachment)

    def _share_pulse(self) -> None:
        socket.send_fds(self._socket, [msgspec.msgpack.encode(ipc.SharePulse())], self._pulse)

    def send(self, message: ipc.ToAgent) -> None:
        packet = msgspec.msgpack.encode(message)
        if not isinstance(message, ipc.Attach) or len(packet) <= ipc.MAX_MESSAGE_BYTES:
            self.send_packet(packet)
            return
        for start in range(0, len(packet), PIECE_BYTES):
            end = start + PIECE_BYTES
            self.send(ipc.Piece(start, packet[start:end], is_last=end >= len(packet)))

    def send_packet(self, packet: bytes) -> None:
        self._socket.send(packet, socket.MSG_NOSIGNAL)

    def offer(self, message: ipc.ToAgent) -> bool:
        """Send if that can be done without waiting, and say whether it could."""
        try:
            flags = socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT
            return bool(self._socket.send(msgspec.msgpack.encode(message), flags))
        except OSError as error:
            raise_if_handlers(error)
            return False

    def fetch(self, timeout_s: float, spin: bool = False) -> bool:
        """Move a packet into `inbox`. False if none came in time."""
        if not ((spin and self._spin()) or self._poll(timeout_s * 1000)):
            return False
        while True:
            try:
                # One call into C, so that Ctrl-C cannot come between reading and keeping.
                self.inbox.extend(map(self._socket.recv, _ONE_ANSWER))
                return True
            except ConnectionResetError:  # Linux reports this ahead of packets that are queued
                pass

    def _spin(self) -> bool:
        """Whether a packet came within SPIN_NS. It yields, and rests once it has lost its core."""
        if self._rests:
            self._rests -= 1
            return False
        outcome = native.spin_for_packet(self._socket.fileno(), SPIN_NS, LOST_CORE_NS)
        came = outcome in (_CAME, _CAME + _LOST_CORE)
        if outcome >= _LOST_CORE:
            self._rests = self._crowded_rests = min(4 * self._crowded_rests + 64, MAX_CROWDED_RESTS)
        elif not came:
            self._rests = self._futile_rests
            self._futile_rests = min(2 * self._futile_rests + 1, MAX_FUTILE_RESTS)
        else:
            self._futile_rests, self._crowded_rests = 0, max(self._crowded_rests - 1, 0)
        return came

    def receive(self, timeout_s: float) -> ipc.ToClient | None:
        """The next message, or None if none came in time. EOFError follows the last one."""
        if not self.inbox and not self.fetch(timeout_s):
            return None
        if not (packet := self.inbox.popleft()):
            raise EOFError
        return decode(packet)

    def share(self, regions: list[Region]) -> None:
        """Have the agent map these regions' files, and drop those that have been freed."""
        freed = self._freed
        while freed:
            number = freed.pop()
            del self._shared[number]
            self.send(ipc.Unshare(number))
        for region in regions:
            if (number := region.file.number) not in self._shared:
                file = region.file
                with region.segment.lending(file) as descriptor:
                    message = msgspec.msgpack.encode(ipc.Share(number, file.length))
                    socket.send_fds(self._socket, [message], [descriptor])
                self._shared[number] = weakref.ref(file, lambda _, n=number: freed.append(n))  # type: ignore[misc]

    def hang_up(self) -> None:
        """From now on the agent's sends fail; those that it has made can still be received."""
        with ignoring_system_errors():
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()


class RelaySocket:
    """Carries one request to join to the agent, and its answer back. May raise OSError."""

    def __init__(self, state: StateDir, host: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        weakref.finalize(self, self._socket.close).atexit = False  # a thread may be using it
        self._frames, self._received = Frames(), deque[Frame]()
        _sockets.add(self._socket)
        self._connect(state, host)

    def _connect(self, state: StateDir, host: str) -> None:
        try:
            self._socket.connect(state.relay_socket(host))
        except ConnectionRefusedError:
            with state.relay_socket_file(host) as name:
                self._socket.connect(name)
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        self._poll = poller.poll

    def send(self, frame: Frame, timeout_s: float) -> None:
        self._socket.settimeout(timeout_s)
        self._socket.sendall(frame.pack(), socket.MSG_NOSIGNAL)

    def receive(self, timeout_s: float) -> Frame | None:
        """None after so long a silence. Raises EOFError once the agent has closed it."""
        while not self._received:
            if not self._poll(timeout_s * 1000):
                return None
            if not (data := self._socket.recv(1 << 16)):
                raise EOFError
            self._received += self._frames.feed(data)
        return self._received.popleft()

    def give_up(self) -> None:
        """The agent will drop the request, and close its end once it runs again."""
        self._socket.shutdown(socket.SHUT_WR)

    def has_news(self) -> bool:
        return bool(self._poll(0))

    def close(self) -> None:
        self._socket.close()
