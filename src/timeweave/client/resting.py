"""Shows that a process lives on after a run, with its state, while its program is busy."""

from __future__ import annotations

import threading
import time
from contextlib import closing, suppress

from msgspec.structs import replace

from timeweave.client.agent_socket import AgentSocket
from timeweave.client.channel import SIGN_DELAY_S
from timeweave.client.environment import Identity
from timeweave.client.joining import GREETING_S, Joiner
from timeweave.errors import TimeweaveError
from timeweave.remote.rendezvous import RESTING, Join

LISTEN_S = 3600.0


class Rest:
    """Its agent says so, and spares then wait for a further run. `place` is that of the last."""

    def __init__(self, identity: Identity, place: Join) -> None:
        self._identity, self._place = identity, replace(place, custody=None)
        self._agent: AgentSocket | None = None
        with suppress(TimeweaveError, OSError, EOFError):
            self._agent = AgentSocket(identity.state, identity.host, GREETING_S)
            sign = replace(self._place, group=place.group + RESTING, ready=False)
            self._agent.greet("", GREETING_S, sign)
        if agent := self._agent:
            threading.Thread(
                target=lambda: self._watch(agent), name="timeweave", daemon=True
            ).start()

    def end(self) -> None:
        agent, self._agent = self._agent, None
        if agent:
            agent.hang_up()

    def _watch(self, agent: AgentSocket) -> None:
        """If the agent crashes, a reform would otherwise take this process for dead too."""
        with closing(agent), suppress(OSError, EOFError):
            while True:
                agent.receive(LISTEN_S)
        time.sleep(SIGN_DELAY_S)  # in which the rest of a host that is being killed ends too
        if self._agent:
            self._tell(replace(self._place, orphaned=True, incarnation=agent.incarnation))

    def _tell(self, notice: Join, timeout_s: float = GREETING_S) -> None:
        with suppress(TimeweaveError, OSError), closing(Joiner(self._identity)) as joiner:
            joiner.ask_once(notice, timeout_s)
