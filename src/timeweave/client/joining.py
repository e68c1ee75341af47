"""The client's side of the rendezvous: get into a group's next generation."""

from __future__ import annotations

import secrets
import time

import msgspec

from timeweave.client.agent_socket import AgentSocket
from timeweave.client.environment import Identity
from timeweave.errors import CollectiveError, InputError, TimeweaveError, Unavailable
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.rendezvous import PATH, POLL_S, Answer, Join, name_ranks

DECISION_S = 10.0  # a member's time for the grace and a failover, beyond its wait for others


class Joiner:
    def __init__(self, identity: Identity) -> None:
        self._identity = identity
        self._controllers = Controllers(identity.state)
        self._attempt = ("", 0)  # a ticket that has not been answered, and its agent's incarnation

    def join(self, request: Join) -> tuple[AgentSocket, Answer]:
        """Block until a generation admits this process. Raises CollectiveError if none does."""
        start_s = time.monotonic()
        deadline = start_s + request.patience_s
        agent = None
        waiting = "no controller answered"
        try:
            while (left_s := deadline - time.monotonic()) > 0 or agent is None:
                if agent is None or _has_died(agent):
                    agent = AgentSocket(self._identity.state, self._identity.host, max(left_s, 1))
                # A decision may have been taken just as an earlier attempt gave up.
                if not self._attempt[0] or self._attempt[1] != agent.incarnation:
                    self._attempt = (secrets.token_hex(6), agent.incarnation)
                ticket, incarnation = self._attempt
                request = msgspec.structs.replace(request, ticket=ticket, incarnation=incarnation)
                try:
                    answer = self._ask(request, 5 * POLL_S)
                except Unavailable as error:
                    waiting = str(error)
                    continue
                if answer.membership is not None:
                    self._attempt = ("", 0)
                    return agent, answer
                waiting = answer.waiting
                if answer.settled_step is not None:
                    waiting += f"; of its own steps, those up to {answer.settled_step} count"
                is_member = request.generation >= 0 and answer.settled_step is None
                deadline = start_s + request.patience_s + DECISION_S * is_member
            raise CollectiveError(
                f"{name_ranks(request.ranks)} waited {time.monotonic() - start_s:.0f} s to join "
                f"its group: {waiting}"
            )
        except BaseException:
            if agent is not None:
                agent.close()
            raise
        finally:
            self._controllers.close()

    def ask_to_be_waited_for(self, request: Join) -> bool:
        """Tell a reform that this rank is alive. Returns False once it is too late for that."""
        try:
            return self._ask(request, 2 * POLL_S).settled_step is None
        except TimeweaveError as error:
            return isinstance(error, Unavailable)
        finally:
            self._controllers.close()

    def _ask(self, request: Join, timeout_s: float) -> Answer:
        try:
            return self._controllers.call("POST", PATH, request, into=Answer, timeout_s=timeout_s)
        except Refused as error:
            raise InputError(
                f"the controller refused {name_ranks(request.ranks)}: {error}"
            ) from None


def _has_died(agent: AgentSocket) -> bool:
    try:
        agent.receive(0)
    except EOFError:
        agent.close()
        return True
    return False
