"""Where a host's ranks find its agent, and how they are seen out when it stops in order."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import resource
import socket
import time
from collections.abc import Awaitable, Callable
from functools import partial
from math import inf
from pathlib import Path

import msgspec

from timeweave.agent.clients import BUSY_S, Connection
from timeweave.agent.grants import HeldGrants
from timeweave.agent.line import Line
from timeweave.agent.presence import Reporter
from timeweave.agent.relay import Relay
from timeweave.agent.sockets import accept_forever
from timeweave.agent.sounding import Questions, Soundings
from timeweave.agent.turns import Turns
from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.model.membership import Membership
from timeweave.protocol.agree.limits import RETIRE_WAIT_S
from timeweave.protocol.node import Node
from timeweave.remote.connection import MAX_PAUSE_S, Refused, read_answer
from timeweave.remote.quota import Quota
from timeweave.remote.rendezvous import POLL_S, Join
from timeweave.remote.statedir import AGENT_SOCKETS, StateDir

log = logging.getLogger(__name__)

BACKLOG = 4096
ASKING_S = 3 * POLL_S  # in a client's place
SEATS_SHARE = 0.75  # of the descriptors; the rest are for other hosts, pulses and the controllers
FAREWELL_S = 8.0  # the longest that a stopping agent waits for its groups and clients
PAUSED_ROOT_S = 16.0  # or for a root, whose pause of 15 s must pass
FAREWELL_POLL_S = 0.01
RECOVERY_S = 4.0  # for groups to step after another agent's restart, before this one stops
ROOT_WAIT_S = RETIRE_WAIT_S + 1  # for a root's verdict, before a group is ended from here
NEW_ROOT_WAIT_S = 0.5  # where the root's ranks may have yet to make their subgroup
TELLING_S = 1.0  # for other hosts to hear, unless they too have yet to make it


def _listen(name: str, kind: int = socket.SOCK_SEQPACKET) -> socket.socket:
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.socket(socket.AF_UNIX, kind | socket.SOCK_NONBLOCK))
        listener.bind(name)
        listener.listen(BACKLOG)
        stack.pop_all()
    return listener


class Door:
    """Abstract sockets, which also keep a second agent out, and a file for containers."""

    node: Node
    prepare: Callable[[Membership], Awaitable[None]]

    def __init__(self, state: StateDir, host: str, cache: Path, line: Line) -> None:
        self._host = host
        self.on_client: Callable[[int], None] = lambda descriptor: None
        self.holder = partial(state.holder, "ipc")
        self.seats = Quota(int(SEATS_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]))
        self.connections: set[Connection] = set()
        heirs = cache / f"clients-{state.key(f'clients of {host}').hex()[:16]}"
        self.grants = HeldGrants(line, host, self._end_revoked)
        self.relay = Relay(line, self._granted_token, self.grants.allows)
        self.questions, self.turns = Questions(self), Turns()
        self._tasks: set[asyncio.Task[None]] = set()  # the loop keeps no task alive
        self.reporter = Reporter(host, line, heirs, self.connections)
        self._interrupted_s = -inf
        self.stopping = ""  # why, once it is
        try:
            self._listeners = [_listen(state.agent_socket(host, it)) for it in (False, True)]
            self._listeners.append(_listen(state.relay_socket(host), socket.SOCK_STREAM))
        except OSError as error:
            raise TimeweaveError(f"an agent for host {host} is already running here") from error
        files = (
            (state.agent_socket_file(host), socket.SOCK_SEQPACKET),
            (state.relay_socket_file(host), socket.SOCK_STREAM),
        )
        try:
            (state.path / AGENT_SOCKETS).mkdir(exist_ok=True)
            for file, kind in files:
                with file as name:
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(name)
                    self._listeners.append(_listen(name, kind))
                    os.chmod(name, 0o666)  # as with the abstract ones, the secret decides
        except OSError as error:
            details = {"folder": str(state.path), "error": error.strerror}
            log.warning("no socket for ranks in other network namespaces", extra=details)

    def open(self, node: Node, prepare: Callable[[Membership], Awaitable[None]]) -> None:
        self.node, self.prepare = node, prepare
        self.reporter.start(node.services.processes, Soundings(self))
        for listener in self._listeners:
            is_relay = listener.type == socket.SOCK_STREAM
            accept_forever(listener, self.relay.serve if is_relay else self._welcome)

    def _welcome(self, sock: socket.socket) -> None:
        self.on_client(sock.fileno())
        self.connections.add(Connection(sock, self))

    def note_interruption(self) -> None:
        """A client has been told to resume."""
        self._interrupted_s = time.monotonic()

    def _end_revoked(self) -> None:
        for connection in list(self.connections):
            connection.end_if_revoked()

    def serves(self, group: str) -> bool:
        return bool(group) and bool(self.reporter.holdings(group))

    def ask(self, request: Join, then: Callable[[Membership | None], None]) -> None:
        """In a client's place. Returns at once; `then` gets the generation that has admitted it."""

        async def ask() -> None:
            until_s, membership = time.monotonic() + ASKING_S, None
            while (left_s := until_s - time.monotonic()) > 0:
                with contextlib.suppress(Unavailable, MemoryError):
                    with contextlib.suppress(Refused, InputError):
                        reply = await self.relay.ask(msgspec.json.encode(request), left_s)
                        membership = read_answer(reply.status, reply.body).membership
                    break
                await asyncio.sleep(MAX_PAUSE_S)
            then(membership)

        self._tasks.add(task := asyncio.create_task(ask()))
        task.add_done_callback(self._tasks.discard)

    def _granted_token(self, secret: str) -> str:
        """Empty for the administrator's."""
        if (owner := self.holder(secret)) is None:
            raise Refused("the secret is missing, or is not this cluster's", 401)
        if refusal := self.grants.revocation(secret):
            raise Refused(refusal, 403)
        return owner and secret

    async def _let_groups_recover(self) -> None:
        """Or restarts in a row make one long pause, in which no step can finish or prove slow."""
        start_s = time.monotonic()

        def since_s(each: Connection) -> float:
            if each.resuming:
                return start_s
            return max(self._interrupted_s, each.resumed_s) if each.recovering else -inf

        while self.connections:
            latest_s = min(max(map(since_s, self.connections)), start_s + RECOVERY_S)
            if time.monotonic() >= latest_s + RECOVERY_S:
                return
            await asyncio.sleep(FAREWELL_POLL_S)

    async def see_out(self) -> None:
        """End every group so that it can resume on the next agent.

        A client that is joining either withdraws, or has been admitted and attaches here. If it is
        too busy for either, the agent does so in its place. So no generation names this agent
        without hearing that it is stopping.
        """
        await self._let_groups_recover()
        self.stopping = f"the agent of host {self._host} is restarting"
        groups = [group for each in self.connections if (group := each.working_group)]
        self.node.retire(self.stopping)
        for connection in list(self.connections):
            if connection.joining:
                connection.failed(self.stopping, True, (), resumable=True)
        start_s = needed_s = time.monotonic()
        while True:
            now_s = time.monotonic()
            awaits_root = any(group.is_root_worth_waiting_for for group in groups)
            if now_s > start_s + (PAUSED_ROOT_S if awaits_root else FAREWELL_S):
                break
            if awaits_root or any(each.joining or each.group for each in self.connections):
                needed_s = now_s
            elif self.node.retired or now_s > needed_s + TELLING_S:
                break
            for connection in list(self.connections):
                if now_s > start_s + (ROOT_WAIT_S if connection.has_root else NEW_ROOT_WAIT_S):
                    connection.dismiss(f"must wait: {self.stopping}")
                if now_s > start_s + BUSY_S:
                    connection.stand_in()
            await asyncio.sleep(FAREWELL_POLL_S)
        for connection in list(self.connections):
            connection.blame_root(self.stopping)
        self.reporter.bequeath()
