"""How a rank's request to join reaches the controllers, and how the answer comes back."""

from __future__ import annotations

import contextlib
import socket

from timeweave.client.agent_socket import AgentSocket
from timeweave.client.environment import Identity
from timeweave.errors import CollectiveError, InputError
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.rendezvous import PATH, Answer, Join, name_ranks


class Asker:
    """One thread's, for one group."""

    def __init__(self, identity: Identity, sibling: Asker | None = None) -> None:
        self._identity = identity
        self._controllers = Controllers(identity.state)
        # Its launch's leader takes the end of these for an exit, until the next generation forms.
        self._lines: Controllers = (
            sibling._lines if sibling else self._controllers.sibling(keeps_unanswered=True)
        )
        self._controllers.dial = self._lines.dial

    def ask(self, request: Join, timeout_s: float) -> Answer:
        """Raises Unavailable if no controller answers in time, and InputError if one refuses."""
        is_sign = request.resuming and not request.ready and request.launch_size
        via = self._lines if is_sign else self._controllers
        try:
            return via.call("POST", PATH, request, into=Answer, timeout_s=timeout_s)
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

    def use_network_of(self, agent: AgentSocket) -> None:
        """A rank in a container may have no other."""
        self._controllers.dial = self._lines.dial = self._dial if agent.in_other_network else None

    def _dial(self, controller: int, timeout_s: float) -> socket.socket:
        try:
            agent = AgentSocket(self._identity.state, self._identity.host, timeout_s)
        except CollectiveError as error:
            raise OSError(0, str(error)) from error
        with contextlib.closing(agent):
            return agent.dial(controller, timeout_s)
