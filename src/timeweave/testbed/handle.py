"""A running testbed, as its callers see it: launches, faults and questions."""

from __future__ import annotations

import os
import select
import socket
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError, Unavailable
from timeweave.machine import process_descriptor
from timeweave.model.documents import require
from timeweave.model.faults import Fault, Role
from timeweave.model.names import find_hosts
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology
from timeweave.remote.admin import NO_PLANNER, Health
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Cluster
from timeweave.remote.statedir import StateDir
from timeweave.testbed import messages
from timeweave.testbed.counters import Counters
from timeweave.testbed.launch import Launch, Output
from timeweave.testbed.messages import Description, Gone
from timeweave.testbed.wires import PAYLOAD_EFFICIENCY

if TYPE_CHECKING:
    from _typeshed import StrPath

READY_TIMEOUT_S = 900.0  # on a first run, controllers compile the planner
ELECTION_TIMEOUT_S = 20.0

T = TypeVar("T")

lifelines: dict[Path, socket.socket] = {}  # by folder; closing one stops its testbed


class Testbed:
    """A handle that any thread may use. Leaving a `with` block stops the testbed."""

    __test__ = False  # despite its name, not for pytest to collect
    efficiency = PAYLOAD_EFFICIENCY  # the share of a link's rate that is left for TCP's payload

    def __init__(self, folder: StrPath) -> None:
        self.folder = Path(folder).absolute()

    @classmethod
    def open(cls, folder: StrPath) -> Testbed:
        """Raises Gone unless a testbed runs there."""
        bed = cls(folder)
        messages.connect(bed.folder).connection.close()
        return bed

    def __enter__(self) -> Testbed:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.down()

    def describe(self) -> Description:
        return self.request(messages.Describe(), Description)

    @property
    def topology(self) -> Topology:
        """At its nominal rates."""
        return decode_topology(bytes(self.describe().settings.topology))

    @property
    def addresses(self) -> dict[str, str]:
        """Each host's plain address, which other programs reach over ECMP."""
        return self.describe().addresses

    def rates(self) -> np.ndarray:
        """The true bytes a second of each directed link now, headers included; 0 if it is cut.

        What a lossy link drops does not count.
        """
        return np.array(self.describe().rates)

    def counters(self) -> Counters:
        return self.request(messages.Count(), Counters)

    def weigh_ecmp(self, weighted: bool) -> None:
        """Share flows between plain addresses by the topology's capacities, or evenly."""
        self.request(messages.WeighEcmp(weighted))

    def launch(
        self,
        command: Sequence[str],
        *,
        per_host: bool = False,
        job: str = "default",
        hosts: str | Iterable[str] | None = None,
        ranks_per_host: int | None = None,
        rejoin: bool = False,
        spares: int = 0,
        env: Mapping[str, str] | None = None,
        stdout: Output = None,
        stderr: Output = None,
    ) -> Launch:
        """Start one process a rank, or a host, and return once all have started.

        `hosts` are names or host lists in rank order, `ranks_per_host` caps each one's ranks, and
        `env` adds to this process's environment. With `rejoin`, the ranks of a killed host start
        again when it comes back. The last `spares` hosts wait to take a lost host's place.
        """
        bed = self.describe()
        topology = decode_topology(bytes(bed.settings.topology))
        if hosts is None:
            chosen = [host for host in topology.hosts if host.ranks]
        else:
            chosen = [topology.hosts[host] for host in find_hosts(topology, hosts)]
        require(chosen, "there is no host with ranks to launch on")
        for host in chosen:
            require(host.ranks, f"the host {host.name!r} has no ranks")
        if ranks_per_host is not None:
            require(ranks_per_host > 0, "the number of ranks on a host must be positive")
            chosen = [
                msgspec.structs.replace(h, ranks=min(h.ranks, ranks_per_host)) for h in chosen
            ]
        require(0 <= spares < len(chosen), f"{spares} of {len(chosen)} hosts cannot be spares")
        ours = {"TIMEWEAVE_JOB": job}
        if spares:
            ours["TIMEWEAVE_SPARES"] = str(sum(host.ranks for host in chosen[-spares:]))
        return Launch(
            self.folder,
            bed,
            command,
            chosen,
            per_host=per_host,
            rejoin=rejoin,
            # As under torchrun: a thread pool in every rank would swamp the machine.
            environment={"OMP_NUM_THREADS": "1", **os.environ, **(env or {}), **ours},
            stdout=stdout,
            stderr=stderr,
        )

    def fault(self, fault: Fault) -> int:
        """Inject a fault now, for its `duration_s` if it has one. Returns a number for `undo`.

        A `restart-agent` blocks until the old agent has ended and the new one has been started.
        """
        return self.faults([fault])[0]

    def faults(self, faults: Sequence[Fault]) -> list[int]:
        """Inject several at one moment, or none if one is refused. Returns their numbers."""
        roles = [role for fault in faults for role in fault.roles]
        holders = iter(self._holders(roles) if roles else ())
        aimed = [(fault, [next(holders) for _ in fault.roles]) for fault in faults]
        numbers: list[int] = self.request(messages.Inject(aimed), list[int])
        restarted = {fault.host for fault in faults if fault.kind == "restart-agent"}
        while restarted and not restarted.isdisjoint(self.describe().restarting):
            time.sleep(0.02)
        return numbers

    def undo(self, *faults: int) -> None:
        self.request(messages.Undo(list(faults)))

    def heal(self) -> None:
        """Undo every fault. Killed agents and controllers start again, but are not waited for."""
        self.request(messages.Undo(None))

    def down(self) -> None:
        """Blocks until every process is gone. Does nothing if the testbed has already stopped."""
        with (
            suppress(Gone, ProcessLookupError),
            open(process_descriptor(self.describe().pid)) as end,
        ):
            with suppress(Gone):
                self.request(messages.Down())
            poller = select.poll()
            poller.register(end, select.POLLIN)
            poller.poll()
        if lifeline := lifelines.pop(self.folder, None):
            lifeline.close()

    def controllers(self) -> closing[Controllers]:
        """A client for a `with` block. It reaches them across any partition."""
        return closing(Controllers(StateDir(self.folder), outside=True))

    def controllers_ready(self) -> bool:
        indices = range(self.describe().settings.controllers)
        with suppress(Unavailable):
            return all(self._ask("/v1/health", Health, index).ready for index in indices)
        return False

    def controllers_started(self) -> bool:
        """Like `controllers_ready`, but raises if a planner cannot start."""
        for index in range(self.describe().settings.controllers):
            health = self._ask("/v1/health", Health, index)
            if health.detail == NO_PLANNER:
                log = messages.log_file(self.folder, messages.controller_name(index))
                advice = "If its C is out of date, `./run setup` or `pip install .` builds it"
                raise TimeweaveError(f"{NO_PLANNER} (see {log}). {advice}")
            if not health.ready:
                return False
        return True

    def leader(self) -> int:
        """The leading controller among those that no fault has hit. Blocks during an election."""
        deadline = time.monotonic() + ELECTION_TIMEOUT_S
        while time.monotonic() < deadline:
            for index in filter(self._leads, self.describe().unharmed_controllers):
                return index
            time.sleep(0.05)
        raise Unavailable(f"no controller has led for {ELECTION_TIMEOUT_S:.0f} s")

    def start_agents(self) -> None:
        """Start an agent on each host that has never had one, and wait for those to register."""
        before = self.describe().pids
        self.request(messages.StartAgents())
        new = self.describe().pids.keys() - before.keys()

        def registered() -> bool:
            agents = self._ask("/v1/cluster", Cluster).agents
            return new <= {agent.host for agent in agents}

        if new:
            self.wait_for(registered, "the agents to register", watch=new)

    def request(self, message: messages.Request, into: Any = Any) -> Any:
        """The supervisor's answer."""
        channel = messages.connect(self.folder)
        with channel.connection:
            channel.send(message)
            return channel.result(into)

    def _ask(self, path: str, into: type[T], only: int | None = None) -> T:
        with self.controllers() as controllers:
            return controllers.call("GET", path, into=into, timeout_s=0.5, only=only)

    def wait_for(self, ready: Callable[[], bool], what: str, watch: set[str] | None = None) -> None:
        """Blocks until `ready`. Raises if a node crashes meanwhile: any, or one in `watch`."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        while time.monotonic() < deadline:
            with suppress(Unavailable):
                if ready():
                    return
            for node in self.describe().crashed:
                if watch is None or node in watch:
                    raise self.crash_error(node)
            time.sleep(0.05)
        raise TimeweaveError(f"waited {READY_TIMEOUT_S:.0f} s for {what}; see {self.folder}/logs")

    def crash_error(self, node: str) -> TimeweaveError:
        log = messages.log_file(self.folder, node)
        last = log.read_text(errors="replace").strip().splitlines()[-1:] if log.exists() else []
        who = f"the agent of {node}" if messages.is_host(node) else node
        return TimeweaveError(f"{who} stopped: {''.join(last)} (see {log})")

    def _holders(self, roles: Sequence[Role]) -> list[int]:
        """A different controller for each role, among those that no fault has hit."""
        free = self.describe().unharmed_controllers
        require(free, "no controller is left that a fault has not hit")
        require(roles.count("leader") <= 1, "there is only one leader")
        leader = self.leader() if "leader" in roles else next(filter(self._leads, free), None)
        followers = [index for index in free if index != leader]
        require(roles.count("follower") <= len(followers), "too few followers are left")
        return [leader or 0 if role == "leader" else followers.pop() for role in roles]

    def _leads(self, index: int) -> bool:
        with suppress(Unavailable):
            return self._ask("/v1/health", Health, index).leader == index
        return False
