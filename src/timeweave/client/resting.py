"""Shows that a process lives on after a run, with its state, while its program is busy."""

from __future__ import annotations

import atexit
import os
import sys
import threading
import time
from contextlib import closing, suppress
from multiprocessing import parent_process
from multiprocessing.util import Finalize

from msgspec.structs import replace

from timeweave.agent import ipc
from timeweave.client.agent_socket import AgentSocket
from timeweave.client.channel import SIGN_DELAY_S
from timeweave.client.environment import Identity
from timeweave.client.joining import GREETING_S, Joiner
from timeweave.errors import TimeweaveError
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import RESTING, Join

LISTEN_S = 3600.0
EXIT_S = 5.0  # for telling the controllers of it
LONE_EXIT_S = 0.5  # with no agent, since the whole cluster may have been stopped


class Rest:
    """Its agent says so, and spares then wait for a further run. `place` is that of the last."""

    def __init__(self, identity: Identity, place: Join, has_ended: bool) -> None:
        """`has_ended` is whether that run made its last step, and no other has been called."""
        self.has_ended, self._pid = has_ended, os.getpid()
        self._identity, self._place = identity, replace(place, custody=None)
        self._agent: AgentSocket | None = None
        self._finalizer: Finalize | None = None
        with suppress(TimeweaveError, OSError, EOFError):
            self._agent = AgentSocket(identity.state, identity.host, GREETING_S)
            sign = replace(self._place, group=place.group + RESTING, ready=False)
            self._agent.greet("", GREETING_S, sign)
        if self._agent:
            atexit.register(self._exit)
            if parent_process():  # a forked child may end without running those handlers
                self._finalizer = Finalize(None, self._exit, exitpriority=-1)
            with suppress(RuntimeError):  # Python is shutting down
                given = (self._agent,)
                threading.Thread(
                    target=self._watch, args=given, name="timeweave", daemon=True
                ).start()

    def end(self) -> None:
        self._unregister()
        agent, self._agent = self._agent, None
        if agent:
            agent.hang_up()

    def _unregister(self) -> None:
        atexit.unregister(self._exit)
        if self._finalizer:
            self._finalizer.cancel()

    def _watch(self, agent: AgentSocket) -> None:
        """If the agent crashes, a reform would otherwise take this process for dead too."""
        with closing(agent), suppress(OSError, EOFError):
            while True:
                agent.receive(LISTEN_S)
        time.sleep(SIGN_DELAY_S)  # in which the rest of a host that is being killed ends too
        if self._agent:
            self._agent = None
            self._tell(replace(self._place, orphaned=True, incarnation=agent.incarnation))

    def _exit(self) -> None:
        """Only this shows that the program had no further run, unless its exit status denies it."""
        self._unregister()
        error = sys.exception()
        is_raising = bool(error.code) if isinstance(error, SystemExit) else error is not None
        if not self.has_ended or os.getpid() != self._pid:
            return
        if (agent := self._agent) and is_raising:  # in a forked child, which skips C's handlers too
            agent.offer(ipc.Exit(1))
        elif agent:
            agent.send_exit_status()
        if not (is_raising or hasattr(sys, "last_value")):
            notice = replace(self._place, ends=self._place.generation, departure=Departure.FINISHED)
            self._tell(notice, EXIT_S if self._agent else LONE_EXIT_S)

    def _tell(self, notice: Join, timeout_s: float = GREETING_S) -> None:
        with suppress(TimeweaveError, OSError), closing(Joiner(self._identity)) as joiner:
            joiner.ask_once(notice, timeout_s)
