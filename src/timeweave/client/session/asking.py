"""How a rank's request to join reaches the leader: through its agent, one message for the host.

Only while that agent is gone or silent does a rank call the controllers itself, since then nobody
else can say that it is alive. The controllers serve few such *lone* ranks at a time, after all
agents. One that they turn away loses no more than a rank in a container with no network does.
"""

from __future__ import annotations

import time

import msgspec

from timeweave.client.session.agent_socket import RelaySocket
from timeweave.client.session.environment import Identity
from timeweave.errors import InputError, Unavailable
from timeweave.remote.connection import MAX_PAUSE_S, Controllers, Refused, read_answer
from timeweave.remote.line import MAX_JOIN_BYTES, STILL_AT_WORK, Ask, Frame, Kind
from timeweave.remote.rendezvous import PATH, POLL_S, Answer, Join, name_ranks
from timeweave.signals import raise_if_handlers

# After so long a silence of its agent, a rank goes on alone. A reform's grace must outlast a
# member's. Nobody is left out for a new process's, so a crowded launch gets more time.
MEMBERS_PATIENCE_S, NEW_PATIENCE_S = 1.5, 5.0
ALONE_S = 2 * POLL_S  # before it looks for its agent again
ANSWERING_S = 0.1  # of a timeout, for the agent to say why no controller has answered


class Asker:
    """One thread's, for one group."""

    def __init__(self, identity: Identity, sibling: Asker | None = None) -> None:
        self._identity = identity
        self._controllers = Controllers(identity.state, lone_rank=True)
        # Its launch's leader takes the end of these for an exit, until the next generation forms.
        self._lines: Controllers = (
            sibling._lines if sibling else self._controllers.sibling(keeps_unanswered=True)
        )
        self._silent: RelaySocket | None = None  # given up, and the agent has yet to notice

    def ask(self, request: Join, timeout_s: float) -> Answer:
        """Raises Unavailable if no controller answers in time, and InputError if one refuses."""
        try:
            if len(body := msgspec.json.encode(request)) > MAX_JOIN_BYTES:
                raise Refused(f"its request is over the limit of {MAX_JOIN_BYTES >> 20} MiB")
            if request.resuming and not request.ready:  # which says that it has no agent
                via = self._lines if request.launch_size else self._controllers
                return via.call("POST", PATH, body, into=Answer, timeout_s=timeout_s)
            patience_s = NEW_PATIENCE_S if request.generation < 0 else MEMBERS_PATIENCE_S
            return self._keep_asking(body, timeout_s, min(patience_s, timeout_s / 2))
        except Refused as error:
            raise InputError(
                f"the controller refused {name_ranks(request.ranks)}: {error}"
            ) from None

    def rest(self) -> None:
        """No request follows soon."""
        self._controllers.close()

    def close(self) -> None:
        """The process has been admitted, or is leaving."""
        self._lines.close()
        self._forget_silence()

    def _keep_asking(self, body: bytes, timeout_s: float, patience_s: float) -> Answer:
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                if reply := self._ask_agent(body, deadline, patience_s):
                    return read_answer(reply.code, reply.body)
                left_s = min(deadline - time.monotonic(), ALONE_S)
                return self._controllers.call("POST", PATH, body, into=Answer, timeout_s=left_s)
            except Unavailable:
                time.sleep(min(MAX_PAUSE_S, max(deadline - time.monotonic(), 0)))
                if time.monotonic() >= deadline - ANSWERING_S:
                    raise

    def _ask_agent(self, body: bytes, deadline: float, patience_s: float) -> Frame | None:
        """None if the agent is gone or silent."""
        if self._silent and not self._silent.has_news():
            return None
        self._forget_silence()
        own, timeout_s = self._identity, max(deadline - time.monotonic() - ANSWERING_S, 0)
        ask = msgspec.msgpack.encode(Ask(own.state.token("ipc"), body, timeout_s))
        relay = None
        try:
            relay = RelaySocket(own.state, own.host)
            relay.send(Frame(1, Kind.ASK, ask), patience_s)
            while (frame := relay.receive(patience_s)) == STILL_AT_WORK:
                if time.monotonic() > deadline:
                    raise Unavailable("no controller answered its agent in time")
            if frame is None:
                relay.give_up()
                self._silent, relay = relay, None
            return frame
        except (OSError, EOFError) as error:
            raise_if_handlers(error)
            return None
        finally:
            if relay:
                relay.close()

    def _forget_silence(self) -> None:
        silent, self._silent = self._silent, None
        if silent:
            silent.close()
