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

from timeweave.agent.clients import BUSY_S, Connection
from timeweave.agent.presence import Reporter
from timeweave.agent.sockets import accept_forever
from timeweave.agent.sounding import Soundings
from timeweave.agent.threads import crew
from timeweave.errors import TimeweaveError
from timeweave.model.membership import Membership
from timeweave.protocol.agree.limits import RETIRE_WAIT_S
from timeweave.protocol.node import Node
from timeweave.remote.connection import SILENCE_S, Controllers
from timeweave.remote.credentials import Revocations
from timeweave.remote.quota import Quota
from timeweave.remote.rendezvous import PATH, POLL_S, Answer, Join
from timeweave.remote.statedir import AGENT_SOCKETS, StateDir

log = logging.getLogger(__name__)

BACKLOG = 4096
SEATS_SHARE = 0.75  # of the descriptors; the rest are for other hosts, pulses and the controllers
FAREWELL_S = 8.0  # the longest that a stopping agent waits for its groups and clients
PAUSED_ROOT_S = 16.0  # or for a root, whose pause of 15 s must pass
FAREWELL_POLL_S = 0.01
RECOVERY_S = 4.0  # for groups to step after another agent's restart, before this one stops
ROOT_WAIT_S = RETIRE_WAIT_S + 1  # for a root's verdict, before a group is ended from here
NEW_ROOT_WAIT_S = 0.5  # where the root's ranks may have yet to make their subgroup
TELLING_S = 1.0  # for other hosts to hear, unless they too have yet to make it


def _listen(name: str) -> socket.socket:
    with contextlib.ExitStack() as stack:
        kind = socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK
        listener = stack.enter_context(socket.socket(socket.AF_UNIX, kind))
        listener.bind(name)
        listener.listen(BACKLOG)
        stack.pop_all()
    return listener


class Door:
    """Abstract sockets, which also keep a second agent out, and a file for containers."""

    node: Node
    prepare: Callable[[Membership], Awaitable[None]]

    def __init__(self, state: StateDir, host: str, cache: Path) -> None:
        self._state, self._host = state, host
        self.holder = partial(state.holder, "ipc")
        self.revocations: Revocations = {}
        self.seats = Quota(int(SEATS_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]))
        self.connections: set[Connection] = set()
        heirs = cache / f"clients-{state.key(f'clients of {host}').hex()[:16]}"
        self.controllers = Controllers(state)
        self.reporter = Reporter(host, self.controllers, heirs, self.connections)
        self._interrupted_s = -inf
        self.stopping = ""  # why, once it is
        try:
            self._listeners = [_listen(state.agent_socket(host, it)) for it in (False, True)]
        except OSError as error:
            raise TimeweaveError(f"an agent for host {host} is already running here") from error
        try:
            (state.path / AGENT_SOCKETS).mkdir(exist_ok=True)
            with state.agent_socket_file(host) as name:
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(name)
                self._listeners.append(_listen(name))
                os.chmod(name, 0o666)  # as with the abstract one, the secret decides who is served
        except OSError as error:
            details = {"folder": str(state.path), "error": error.strerror}
            log.warning("no socket for ranks in other network namespaces", extra=details)

    def open(self, node: Node, prepare: Callable[[Membership], Awaitable[None]]) -> None:
        self.node, self.prepare = node, prepare
        self.reporter.start(node.services.processes, Soundings(self))
        for listener in self._listeners:
            accept_forever(listener, lambda sock: self.connections.add(Connection(sock, self)))

    def note_interruption(self) -> None:
        """A client has been told to resume."""
        self._interrupted_s = time.monotonic()

    def revoke(self, revocations: Revocations) -> None:
        self.revocations = revocations
        for connection in list(self.connections):
            connection.end_if_revoked()

    def serves(self, group: str) -> bool:
        return bool(group) and bool(self.reporter.holdings(group))

    async def dial(self, controller: int) -> socket.socket:
        address = self._state.address_of(controller)
        return await crew.run(socket.create_connection, address, SILENCE_S)

    def ask(self, request: Join, then: Callable[[Membership | None], None]) -> None:
        """In a client's place. Returns at once; `then` gets the generation that has admitted it."""

        def ask() -> Answer:
            with (
                contextlib.suppress(TimeweaveError, OSError, MemoryError),
                contextlib.closing(Controllers(self._state)) as controllers,
            ):
                return controllers.call("POST", PATH, request, into=Answer, timeout_s=3 * POLL_S)
            return Answer()

        crew.run(ask).add_done_callback(lambda asked: then(asked.result().membership))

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
            now_s, awaits_root = time.monotonic(), any(group.awaits_root for group in groups)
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
