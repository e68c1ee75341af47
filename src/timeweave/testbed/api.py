"""A stand-in cluster on one machine, from Python."""

from __future__ import annotations

import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from math import inf
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec
import numpy as np

from timeweave.errors import InputError, TimeweaveError
from timeweave.model.documents import require
from timeweave.model.faults import Fault, Role
from timeweave.model.names import find_hosts
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology, load_topology
from timeweave.remote.connection import Controllers, Unavailable
from timeweave.remote.messages import Cluster
from timeweave.remote.statedir import StateDir
from timeweave.testbed import messages
from timeweave.testbed.launch import Launch, Output
from timeweave.testbed.linux import CannotShape
from timeweave.testbed.messages import Channel, Description, Gone, Settings
from timeweave.testbed.wires import PAYLOAD_EFFICIENCY

if TYPE_CHECKING:
    from _typeshed import StrPath

__all__ = ["CannotShape", "Gone", "Launch", "Testbed", "apply_topology", "up"]

MAX_NODES = 4096
READY_TIMEOUT_S = 900.0  # on a first run, controllers compile the planner
ELECTION_TIMEOUT_S = 20.0

T = TypeVar("T")


def up(
    topology: Topology | StrPath,
    folder: StrPath,
    *,
    controllers: int = 1,
    slowdown: float = 1.0,
    shaped: bool = True,
    weighted_ecmp: bool = False,
    workers: int | None = None,
    detach: bool = False,
) -> Testbed:
    """Start a testbed, and block until every agent has registered.

    It stops when this process ends, unless `detach`. With no controllers it is only the network.
    Raises CannotShape if the machine lacks what shaped links need.
    """
    topology = topology if isinstance(topology, Topology) else load_topology(topology)
    require(0 < slowdown < inf, "the slowdown must be a positive number")
    require(controllers in (0, 1, 3, 5), "a cluster has 1, 3 or 5 controllers")
    if controllers > 1:
        from timeweave.control.replicated.etcd_process import find_etcd

        find_etcd()
    bed = Testbed(folder)
    settings = Settings(_document(topology), controllers, slowdown, shaped, weighted_ecmp, workers)
    _mark_as_ours(bed.folder)
    ours, theirs = socket.socketpair()
    with theirs:
        supervisor = subprocess.Popen(
            [sys.executable, "-P", "-m", "timeweave.testbed", str(bed.folder)],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
    reaper = threading.Thread(target=supervisor.wait, daemon=True)
    reaper.start()
    creator = Channel(ours)
    try:
        try:
            creator.send(settings)
            creator.result(type(None))
        except Gone:
            raise bed._crash("the supervisor") from None
        if controllers:
            bed._await(bed.controllers_ready, "the controllers to be ready")
            bed._call(messages.CopyDisks())
            bed.start_agents()
    except BaseException:
        ours.close()
        supervisor.terminate()
        reaper.join()
        raise
    if detach:
        with ours:
            creator.send("detach")
    else:
        _lifelines[bed.folder] = ours
    return bed


_lifelines: dict[Path, socket.socket] = {}  # closing one stops its testbed


def _mark_as_ours(folder: Path) -> None:
    """A testbed replaces the folder's secret, so it must not be given a real cluster's folder."""
    mark = folder / "testbed"
    if (folder / "secret").exists() and not mark.is_dir():
        raise InputError(f"{folder} holds the secret of a cluster that is not a testbed")
    folder.mkdir(0o700, parents=True, exist_ok=True)
    mark.mkdir(exist_ok=True)


def _document(topology: Topology) -> msgspec.Raw:
    nodes = len(topology.names)
    require(
        nodes <= MAX_NODES, f"a testbed holds at most {MAX_NODES} hosts and switches, not {nodes}"
    )
    return msgspec.Raw(topology.to_json())


@contextmanager
def apply_topology(folder: StrPath, topology: Topology) -> Iterator[str | None]:
    """Change a testbed's links and hosts; the block then tells the controllers.

    Yields the wiring's address base. Afterwards new hosts get their agents, or, if the block
    failed, the old topology is put back. Where the folder holds no testbed, nothing is done.
    """
    try:
        bed = Testbed.open(folder)
    except Gone:
        yield None
        return
    old = bed.describe().settings.topology
    base = bed._call(messages.Rewire(_document(topology)))
    try:
        yield base
    except Unavailable:
        raise  # the controllers may have taken it, and applying it again is safe
    except BaseException:
        bed._call(messages.Rewire(old))
        raise
    bed.start_agents()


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
        return self._call(messages.Describe(), Description)

    @property
    def topology(self) -> Topology:
        """At its nominal rates."""
        return decode_topology(bytes(self.describe().settings.topology))

    @property
    def addresses(self) -> dict[str, str]:
        """Each host's plain address, which other programs reach over ECMP."""
        return self.describe().addresses

    def rates(self) -> np.ndarray:
        """The true bytes a second of each directed link now, headers included; 0 if it is cut."""
        return np.array(self.describe().rates)

    def weigh_ecmp(self, weighted: bool) -> None:
        """Share flows between plain addresses by the topology's capacities, or evenly."""
        self._call(messages.WeighEcmp(weighted))

    def launch(
        self,
        command: Sequence[str],
        *,
        per_host: bool = False,
        job: str = "default",
        hosts: str | Iterable[str] | None = None,
        ranks_per_host: int | None = None,
        rejoin: bool = False,
        env: Mapping[str, str] | None = None,
        stdout: Output = None,
        stderr: Output = None,
    ) -> Launch:
        """Start one process a rank, or a host, and return once all have started.

        `hosts` are names or host lists in rank order, `ranks_per_host` caps each one's ranks, and
        `env` adds to this process's environment. With `rejoin`, the ranks of a killed host start
        again when it comes back.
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
        ours = {"TIMEWEAVE_DIR": str(self.folder), "TIMEWEAVE_JOB": job}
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
        """Inject a fault now, for its `duration_s` if it has one. Returns a number for `undo`."""
        roles = [fault.controller] if fault.controller else list(fault.controllers)
        return self._call(messages.Inject(fault, self._holders(roles) if roles else []), int)

    def undo(self, fault: int) -> None:
        self._call(messages.Undo(fault))

    def heal(self) -> None:
        """Undo every fault. Killed agents and controllers start again, but are not waited for."""
        self._call(messages.Undo(None))

    def down(self) -> None:
        """Blocks until every process is gone. Does nothing if the testbed has already stopped."""
        with suppress(Gone, ProcessLookupError), open(os.pidfd_open(self.describe().pid)) as end:
            with suppress(Gone):
                self._call(messages.Down())
            poller = select.poll()
            poller.register(end, select.POLLIN)
            poller.poll()
        if lifeline := _lifelines.pop(self.folder, None):
            lifeline.close()

    def controllers_ready(self) -> bool:
        indices = range(self.describe().settings.controllers)
        with suppress(Unavailable):
            return all(self._ask("/v1/health", _Health, index).ready for index in indices)
        return False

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
        self._call(messages.StartAgents())
        new = self.describe().pids.keys() - before.keys()

        def registered() -> bool:
            agents = self._ask("/v1/cluster", Cluster).agents
            return new <= {agent.host for agent in agents}

        if new:
            self._await(registered, "the agents to register", watch=new)

    def _call(self, request: messages.Request, into: Any = Any) -> Any:
        channel = messages.connect(self.folder)
        with channel.connection:
            channel.send(request)
            return channel.result(into)

    def _ask(self, path: str, into: type[T], only: int | None = None) -> T:
        controllers = Controllers(StateDir(self.folder), outside=True)
        try:
            return controllers.call("GET", path, into=into, timeout_s=0.5, only=only)
        finally:
            controllers.close()

    def _await(self, ready: Callable[[], bool], what: str, watch: set[str] | None = None) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        while time.monotonic() < deadline:
            with suppress(Unavailable):
                if ready():
                    return
            for node in self.describe().crashed:
                if watch is None or node in watch:
                    raise self._crash(node)
            time.sleep(0.05)
        raise TimeweaveError(f"waited {READY_TIMEOUT_S:.0f} s for {what}; see {self.folder}/logs")

    def _crash(self, node: str) -> TimeweaveError:
        log = messages.log_file(self.folder, node)
        last = log.read_text(errors="replace").strip().splitlines()[-1:] if log.exists() else []
        who = node if " " in node else f"the agent of {node}"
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
            return self._ask("/v1/health", _Health, index).leader == index
        return False


class _Health(msgspec.Struct):
    ready: bool
    leader: int | None = None
