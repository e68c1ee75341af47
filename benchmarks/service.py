"""Real controllers on loopback, with no agents, for timing and testing the control plane."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from timeweave.client.session.agent_socket import AgentSocket
from timeweave.errors import Unavailable
from timeweave.model.membership import Member, Membership
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import decode_schedule
from timeweave.model.topology import Topology
from timeweave.model.topology_file import save_topology
from timeweave.remote.admin import JobInfo, JobRequest, Status
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import GroupOrders, GroupReport, PlanKey
from timeweave.remote.statedir import StateDir


def free_addresses(count: int) -> list[str]:
    """For controllers, each of which takes three ports.

    They get a loopback address to themselves: on a shared one, another run could take a port
    while its controller is down.
    """
    host = "127." + ".".join(str(1 + byte % 250) for byte in os.urandom(3))
    return [f"{host}:{17400 + 3 * index}" for index in range(count)]


def new_state(folder: Path, count: int = 1, tls: bool = False) -> StateDir:
    return StateDir.create(folder / "state", free_addresses(count), tls)


def link_bytes(schedule: Schedule) -> np.ndarray:
    hops = np.diff(schedule.route_offsets)
    sent = np.bincount(schedule.send_route, schedule.chunk_bytes[schedule.send_chunk], len(hops))
    return np.bincount(schedule.route_links, np.repeat(sent, hops), len(schedule.workload.rate))


class Service:
    """A client of controllers that somebody else, or a subclass, runs."""

    def __init__(self, state: StateDir, topology: Topology) -> None:
        self.state, self.topology = state, topology
        self.call = Controllers(state).call

    def wait_until_ready(self, index: int = 0, timeout_s: float = 500) -> None:
        deadline = time.monotonic() + timeout_s
        while not (health := self.call("GET", "/v1/health", only=index, timeout_s=60))["ready"]:
            if time.monotonic() > deadline:
                raise Unavailable(health["detail"])
            time.sleep(0.05)

    def submit(self, name: str, collective: str = "all-to-all", **fields: object) -> JobInfo:
        request = JobRequest(collective, **fields)
        return self.call("PUT", f"/v1/jobs/{name}", request, into=JobInfo, timeout_s=300)

    def status(self) -> Status:
        return self.call("GET", "/v1/status", into=Status)

    def schedule(self, version: str) -> Schedule:
        return decode_schedule(self.call("GET", f"/v1/schedules/{version}", into=bytes))

    def settle(self, timeout_s: float = 120) -> dict[str, JobInfo]:
        """The jobs, once each has the best version that it is going to get."""
        deadline = time.monotonic() + timeout_s
        while (status := self.status()).queue.waiting or status.queue.solving:
            if time.monotonic() > deadline:
                raise Unavailable(f"the queue is still {status.queue}")
            time.sleep(0.05)
        return {job.name: job for job in status.jobs}


class LocalService(Service):
    def __init__(
        self, folder: Path, topology: Topology, *flags: str, count: int = 1, tls: bool = False
    ) -> None:
        super().__init__(new_state(folder, count, tls), topology)
        self.folder = folder
        save_topology(topology, folder / "topology.json")
        self._flags = flags
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> LocalService:
        with contextlib.ExitStack() as on_failure:
            on_failure.push(self)
            for index in range(len(self.state.controllers)):
                self.start(index)
            for index in self.processes:
                self.wait_until_ready(index)
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for index in list(self.processes):
            self.kill(index)

    def start(self, index: int) -> None:
        command = [sys.executable, "-m", "timeweave", "controller", "--dir", self.state.path]
        command += ["--index", str(index), "--data", self.folder / f"data-{index}"]
        command += ["--topology", self.folder / "topology.json", *self._flags]
        with open(self.folder / f"controller-{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(command, stderr=log, process_group=0)

    @contextlib.contextmanager
    def agents(self, hosts: list[str]) -> Iterator[None]:
        """Real ones on loopback, entered once they have all registered."""
        command = [sys.executable, "-m", "timeweave", "agent", "--dir", self.state.path, "--port=0"]
        with contextlib.ExitStack() as stack:
            log = stack.enter_context(open(self.folder / "agents.log", "ab"))
            for host in hosts:
                agent = subprocess.Popen([*command, "--host", host], stderr=log)
                stack.enter_context(agent)
                stack.callback(agent.kill)
            for host in hosts:
                AgentSocket(self.state, host, timeout_s=120).close()
            yield

    def wait_for_agents(self, count: int, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while (live := sum(host.state == "live" for host in self.status().hosts)) < count:
            if time.monotonic() > deadline:
                raise Unavailable(f"only {live} of {count} agents have registered")
            time.sleep(0.2)

    def requests(self, route: str) -> int:
        """How many the running controllers have had, by their metrics."""
        pages = (self.call("GET", "/metrics", into=bytes, only=index) for index in self.processes)
        name = f'timeweave_requests_total{{route="{route}",'
        lines = (line for page in pages for line in page.decode().splitlines())
        return round(sum(float(line.split()[-1]) for line in lines if line.startswith(name)))

    def processor_s(self, only: int | None = None) -> float:
        """Of the controllers themselves, without their workers."""
        pids = (it.pid for index, it in self.processes.items() if only in (None, index))
        stats = (Path(f"/proc/{pid}/stat").read_text() for pid in pids)
        ticks = sum(
            int(field) for stat in stats for field in stat.rpartition(")")[2].split()[11:13]
        )
        return ticks / os.sysconf("SC_CLK_TCK")

    def signal(self, index: int, number: signal.Signals) -> None:
        os.killpg(self.processes[index].pid, number)

    def kill(self, index: int) -> None:
        self.signal(index, signal.SIGKILL)
        self.processes.pop(index).wait()


class Root:
    """What a group's root says to the controllers."""

    def __init__(
        self,
        service: Service,
        job: str,
        hosts: list[str],
        *keys: PlanKey,
        after: Root | None = None,
        counts: Sequence[int] = (),
    ) -> None:
        """With `after`, it is the next generation of that one's group.

        `counts` are its ranks on each host, if it has not all of them.
        """
        topology, members, first = service.topology, [], 0
        counts = counts or [topology.hosts[topology.index[name]].ranks for name in hosts]
        for name, ranks in zip(hosts, counts, strict=True):
            members.append(Member(name, 1, tuple(range(first, first + ranks))))
            first += ranks
        self._service, self.keys = service, list(keys)
        group = after._membership.group if after else os.urandom(4).hex()
        generation = after._membership.generation + 1 if after else 0
        self._membership = Membership(job, group, generation, tuple(members))
        self.in_use: list[str] = []
        self.version = self._seen = ""
        self.serial = 0

    def sync(self, wait_s: float = 0.0) -> GroupOrders:
        report = GroupReport(
            self._membership, self.keys, self.in_use, self._seen, wait_s, self.serial
        )
        orders = self._service.call("POST", "/v1/groups/sync", report, into=GroupOrders)
        self._seen = orders.tag
        return orders

    def next_version(self, timeout_s: float = 40) -> str:
        """Wait for the first key's version to change."""
        deadline = time.monotonic() + timeout_s
        while (version := self.sync(wait_s=1).assignments[0].version) == self.version:
            if time.monotonic() > deadline:
                raise Unavailable(f"the version is still {version!r}")
        self.version = version
        return version

    def leave(self) -> None:
        self.keys, self.in_use = [], []
        self.sync()
