"""A stand-in cluster as its supervisor sees it: networks, processes and the faults in force."""

from __future__ import annotations

import itertools
import os
import shutil
import signal
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from math import inf
from pathlib import Path

import msgspec

from timeweave.errors import InputError, TimeweaveError
from timeweave.model.addresses import DEFAULT_BASE
from timeweave.model.documents import require
from timeweave.model.faults import Fault
from timeweave.model.topology_file import decode_topology
from timeweave.remote.statedir import StateDir
from timeweave.testbed import counters, linux, nodes, quirks, wires
from timeweave.testbed.fabric import Damage, End, Fabric
from timeweave.testbed.linux import Namespace
from timeweave.testbed.management import Management
from timeweave.testbed.messages import (
    Description,
    Placement,
    Settings,
    Site,
    controller_name,
    log_file,
)
from timeweave.testbed.nodes import Node, State
from timeweave.testbed.ports import RENDEZVOUS_PORTS, free_ports

AGENT_PORT, CONTROLLER_PORT = 7421, 7400
CONTROLLER_PORTS = 3  # a replicated controller also listens on the next two
LOOPBACK = "127.0.0.1"
EXIT_POLL_S = 0.01
OF_PROCESSES = ("kill-host", "pause-host", "kill-controller", "pause-controller")


@dataclass
class Injected:
    fault: Fault
    nodes: list[str]  # the hosts and controllers that it names
    ends: list[End]  # the directions that it slows or cuts
    start_s: float  # by time.monotonic
    flap_s: float = inf  # when its link next goes down or comes up

    @property
    def until_s(self) -> float:
        return self.start_s + (self.fault.duration_s or inf)

    @property
    def due_s(self) -> float:
        return min(self.until_s, self.flap_s)


class Cluster:
    def __init__(self, folder: Path, settings: Settings, environment: dict[str, str]) -> None:
        self.folder, self.settings, self._environment = folder, settings, environment
        self.nodes: dict[str, Node] = {}
        self.on_restart: Callable[[str], None] = lambda host: None
        self._faults: dict[int, Injected] = {}
        self._fault_ids = itertools.count(1)
        self._ports = itertools.cycle(RENDEZVOUS_PORTS)
        self._base: str | None = None
        self._fabric: Fabric | None = None
        self._init: int | None = None
        self._reader = counters.Reader()

    def build(self) -> None:
        settings = self.settings
        if settings.controllers:
            import_module("timeweave.cli.agent")
        if settings.shaped:
            linux.isolate()
            alive, self._lifeline = os.pipe()
            self._init = linux.fork("timeweave-init", partial(_reap_until_closed, alive), [alive])
            self._management = Management()
            self._fabric = Fabric(self._management, settings)
            self._base = DEFAULT_BASE
        if settings.controllers:
            self._start_controllers()  # first, so that they get ready while the links are laid
        self.rewire(settings.topology)

    def rewire(self, document: msgspec.Raw) -> str | None:
        """Make the networks match a topology, and return its address base."""
        topology = decode_topology(bytes(document))
        if self._fabric:
            self._base = self._fabric.apply(topology.slowed(self.settings.slowdown))
        self._topology, self.settings.topology = topology, document.copy()
        for name in (host.name for host in topology.hosts if host.name not in self.nodes):
            namespace = self._fabric.namespaces[name] if self._fabric else None
            self.nodes[name] = Node(namespace, log_file(self.folder, name))
            if namespace and "firewall" in self.settings.quirks:
                linux.run_batches("nft", [(namespace, quirks.firewall(AGENT_PORT))])
        return self._base

    def start_agents(self) -> None:
        """On each host of the topology that has never had one."""
        linux.trim_heap()
        listen, port = ("0.0.0.0", AGENT_PORT) if self._fabric else (LOOPBACK, 0)
        for host in self._topology.hosts if self.settings.controllers else ():
            node = self.nodes[host.name]
            if node.program is None:
                flags = {"dir": self.folder, "host": host.name, "listen": listen, "port": port}
                flags["cache"] = self.folder / "cache"
                node.program = partial(nodes.run_agent, _arguments(flags))
                node.start()

    def copy_disks(self) -> None:
        controllers = [node for node in self.nodes.values() if node.data]
        nodes.put(controllers, "paused")
        try:
            for node in controllers:
                node.copy_disk()
        finally:
            nodes.put(controllers, "running")

    def weigh_ecmp(self, weighted: bool) -> None:
        fabric, commands = self._shaped("ECMP"), wires.Commands()
        self.settings.weighted_ecmp = weighted
        fabric.route_plain(commands)
        commands.run()

    def describe(self) -> Description:
        loopback = dict.fromkeys((host.name for host in self._topology.hosts), LOOPBACK)
        harmed = {name for injected in self._faults.values() for name in injected.nodes}
        return Description(
            self.settings,
            os.getpid(),
            self._base,
            self._fabric.addresses if self._fabric else loopback,
            self._fabric.switch_addresses if self._fabric else {},
            self._fabric.rates() if self._fabric else self._topology.rate.tolist(),
            {name: node.pid for name, node in self.nodes.items() if node.pid},
            [name for name, node in self.nodes.items() if node.crashed],
            [name for name, node in self.nodes.items() if node.stop_by_s < inf],
            [i for i in range(self.settings.controllers) if controller_name(i) not in harmed],
        )

    def count(self) -> counters.Counters:
        hosts = [node for node in self.nodes.values() if node.data is None]
        return counters.Counters(
            counters.cpu_s(node.pid for node in hosts if node.pid),
            counters.cpu_s(self._fabric.delay.pids if self._fabric else ()),
            counters.machine_cpu_s(),
            self._reader.retransmissions({node.namespace for node in hosts}),
            self._reader.drops(self._fabric.namespaces.values() if self._fabric else ()),
        )

    def placement(self) -> Placement:
        hosts = [host.name for host in self._topology.hosts]
        user = f"/proc/{os.getpid()}/ns/user"
        if not self._fabric:
            port = free_ports(LOOPBACK, 1, 1)[0]
            return Placement(dict.fromkeys(hosts, Site(None, LOOPBACK)), port, user)
        namespaces, addresses = self._fabric.namespaces, self._management.addresses
        sites = {host: Site(namespaces[host].path, addresses[host]) for host in hosts}
        return Placement(sites, next(self._ports), user)

    def inject(self, faults: list[tuple[Fault, list[int]]]) -> list[int]:
        """All at once, each with the controllers that it hits."""
        aimed = [self._aim(fault.resolved(self._topology), hit) for fault, hit in faults]
        numbered = {next(self._fault_ids): injected for injected in aimed}
        for number, injected in numbered.items():
            if injected.fault.kind == "restart-agent":  # it leaves nothing to undo
                self.nodes[injected.nodes[0]].replace_program()
            else:
                self._faults[number] = injected
        self._enforce([])
        return list(numbered)

    def undo(self, numbers: list[int] | None) -> None:
        """These faults, unless they are already undone, or all."""
        chosen = [each for each in self._faults if numbers is None or each in numbers]
        self._enforce([self._faults.pop(each) for each in chosen])

    def tend(self) -> float:
        """Undo the faults that have run their time, flap links, and say when to tend again."""
        now_s = time.monotonic()
        if any(each.due_s <= now_s for each in self._faults.values()):
            self.undo([number for number, each in self._faults.items() if each.until_s <= now_s])
        with suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                self._ended(pid)
        next_s = min((injected.due_s for injected in self._faults.values()), default=inf)
        for node in self.nodes.values():
            if node.pid and node.stop_by_s < inf:
                next_s = min(next_s, time.monotonic() + EXIT_POLL_S)
                if node.stop_by_s < time.monotonic():
                    linux.signal_group(node.pid, signal.SIGKILL)
        return next_s

    def stop(self) -> None:
        nodes.put(self.nodes.values(), "killed")
        if self._init:
            os.kill(self._init, signal.SIGKILL)
            with suppress(ChildProcessError):
                while True:
                    os.wait()

    def _ended(self, pid: int) -> None:
        if pid == self._init or (self._fabric and pid in self._fabric.delay.pids):
            self._init = None if pid == self._init else self._init
            raise TimeweaveError("a process that the network needs was killed")
        for node in self.nodes.values():
            if node.pid == pid:
                linux.signal_group(pid, signal.SIGKILL)
                node.pid, node.crashed = None, True
                if node.stop_by_s < inf:
                    node.start()

    def _shaped(self, need: str) -> Fabric:
        if self._fabric is None:
            raise InputError(f"{need} needs shaped links, and this testbed is unshaped")
        return self._fabric

    def _aim(self, fault: Fault, controllers: list[int]) -> Injected:
        """What the fault will hit. Raises InputError if this testbed cannot play it."""
        ends = []
        if fault.kind == "restart-agent":
            node = self.nodes[str(fault.host)]
            require(node.program and node.state == "running", f"{fault.host} runs no agent")
        elif fault.kind not in OF_PROCESSES:
            every = self._shaped(f"a {fault.kind} fault").wiring.ends
            ends = [end for end in every if end.node == fault.host]
            ends += (every[2 * k + back] for k in fault.cables(self._topology) for back in (0, 1))
        if fault.loss:
            linux.program("nft")
        names = [*fault.hosts, *map(controller_name, controllers), *filter(None, [fault.host])]
        return Injected(fault, names, ends, time.monotonic())

    def _enforce(self, undone: list[Injected]) -> None:
        """Work out the combined effect of the faults in force, and change what differs from it."""
        damage, partitions = Damage(), []
        states: dict[str, State] = dict.fromkeys(self.nodes, "running")
        for injected in self._faults.values():
            fault, elapsed_s = injected.fault, time.monotonic() - injected.start_s
            injected.flap_s = injected.start_s + fault.next_flap_s(elapsed_s)
            if fault.cuts(elapsed_s):
                damage.cut.update(injected.ends)
            if fault.factor is not None:
                for end in injected.ends:
                    damage.factors[end] = damage.factors.get(end, 1.0) * fault.factor
            elif fault.loss is not None:
                for end in injected.ends:
                    damage.delivered[end] = damage.delivered.get(end, 1.0) * (1 - fault.loss)
            elif fault.kind == "kill-rack":  # with no power, not even its kernels answer
                partitions.append(injected.nodes)
                states |= dict.fromkeys(injected.nodes, "killed")
            elif fault.kind == "partition":
                partitions.append(injected.nodes)
                if fault.plane == "all" and fault.hosts:
                    damage.partitions.append(fault.hosts)
            elif fault.kind in OF_PROCESSES and states[injected.nodes[0]] != "killed":
                states[injected.nodes[0]] = "killed" if "kill" in fault.kind else "paused"
        if self._fabric:
            commands = wires.Commands()
            self._management.partition(partitions, commands)
            self._fabric.damage(damage, commands)
        for injected in undone:
            for name in injected.nodes if injected.fault.kind == "kill-rack" else ():
                self.nodes[name].boot = str(uuid.uuid4())
            if injected.fault.disk != "kept":
                self.nodes[injected.nodes[0]].next_disk = injected.fault.disk
        for name, node in self.nodes.items():
            if node.state == "killed" != states[name]:
                node.restart()
                self.on_restart(name)
        for state in set(states.values()):
            wanted = (self.nodes[name] for name in states if states[name] == state)
            nodes.put([node for node in wanted if node.state != state], state)

    def _start_controllers(self) -> None:
        settings = self.settings
        names = [controller_name(index) for index in range(settings.controllers)]
        namespaces: dict[str, Namespace] = {}
        if self._fabric:
            commands = wires.Commands()
            for name in names:
                namespaces[name] = Namespace.create(wires.SYSCTLS)
                self._management.attach(name, namespaces[name], commands)
            commands.run()
            addresses = [f"{self._management.addresses[name]}:{CONTROLLER_PORT}" for name in names]
        else:
            ports = free_ports(LOOPBACK, len(names), CONTROLLER_PORTS)
            addresses = [f"{LOOPBACK}:{port}" for port in ports]
        StateDir.create(self.folder, addresses, settings.tls)
        seed, disks = self.folder / "testbed" / "topology.json", self.folder / "testbed" / "disks"
        shutil.rmtree(disks, ignore_errors=True)
        disks.mkdir(parents=True)
        seed.write_bytes(settings.told)
        shared = {"dir": self.folder, "topology": seed, "slowdown": settings.slowdown}
        shared |= {"address-base": self._base, "mtu": wires.MTU, "workers": settings.workers}
        for index, name in enumerate(names):
            data = disks / str(index)
            arguments = _arguments(shared | {"index": index, "data": data})
            program = partial(nodes.run_controller, arguments, self._environment)
            self.nodes[name] = Node(
                namespaces.get(name), log_file(self.folder, name), program, data
            )
            self.nodes[name].start()


def _arguments(flags: dict[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in flags.items() if value is not None]


def _reap_until_closed(lifeline: int) -> None:
    """The pid namespace's init. The supervisor holds the pipe's other end."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    os.read(lifeline, 1)
