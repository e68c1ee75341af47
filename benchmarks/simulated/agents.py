"""Timeweave as a sender: a controller, an agent on every host, and the job's groups."""

from __future__ import annotations

from collections.abc import Mapping
from contextlib import ExitStack
from ctypes import c_void_p
from functools import partial
from math import inf

import numpy as np

from benchmarks.simulated.controller import Controller
from benchmarks.simulated.event_loop import EventLoop
from benchmarks.simulated.host import Host
from benchmarks.simulated.network import Network
from benchmarks.simulated.processor import BusyHost, on_this_thread, timed_pumps
from benchmarks.simulated.ranks import Client, Group, calls_of
from benchmarks.simulated.scene import Scene
from benchmarks.simulated.senders import Outcome
from benchmarks.simulated.tokens import Routed
from timeweave.bench.conductor import UPGRADE_S
from timeweave.bench.results import packed_share
from timeweave.model.mix import Mix
from timeweave.model.workload import Workload


class Agents:
    def __init__(self, scene: Scene, network: Network, stack: ExitStack, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.hosts: list[Host] = network.hosts
        stack.callback(lambda: [host.close() for host in self.hosts])
        loop = EventLoop(network, on_this_thread)
        stack.enter_context(loop.running())
        self.controller = Controller(loop)
        make = partial(Host, silent=scene.silent_switches)
        if scene.processor_factor is not None:
            stack.enter_context(timed_pumps(network))
            make = partial(BusyHost, scene=scene)
        for index in range(len(scene.topology.hosts)):
            self.hosts.append(make(network, self.controller, index))
        addresses = [host.pump.address for host in self.hosts]
        self._pumps = (c_void_p * len(addresses))(*addresses)
        network.native.sim_foresee(self._pumps, len(addresses))
        network.run(inf, loop.start(self.controller.open(scene, self.hosts)).done)
        self._network, self._plain = network, scene.sender == "plain"
        self.await_plans()
        calls = scene.calls.calls if isinstance(scene.calls, Mix) else ()
        self._ids = {call.name: call.ranks for call in calls}
        self._groups: dict[str, Group] = {}
        self._waiting: list[Client] = []
        if scene.connects and not scene.tokens:
            self._connect({call.name: call.workload for call in calls} or {"world": scene.calls})

    def _group(self, name: str, workload: Workload) -> Group:
        if name not in self._groups:
            ids = self._ids.get(name, range(sum(workload.ranks)))
            self._groups[name] = Group(name, workload, self.hosts, ids, self._timeout_s)
        return self._groups[name]

    def _connect(self, workloads: Mapping[str, Workload]) -> None:
        for name, workload in workloads.items():
            self._waiting += self._group(name, workload).clients
        for client in self._waiting:
            client.get_ready()
        self._network.run(inf, self.is_over)

    def await_plans(self) -> None:
        network, until_s = self._network, self._network.now + UPGRADE_S
        while self.controller.lacks_a_plan() and network.now < until_s:
            network.run(network.now + 1)

    def start(self, calls: Mapping[str, Workload | Routed], called_s: np.ndarray) -> None:
        for name, call in calls.items():
            if isinstance(call, Routed):
                workload, steps = call.workload, call.plain_steps() if self._plain else call.steps()
            else:
                workload, steps = call, iter([calls_of(call)])
            self._group(name, workload).call(steps, called_s)
        self._waiting = self._clients()

    def is_over(self) -> bool:
        waiting = self._waiting
        while waiting and not waiting[-1].waiting:
            waiting.pop()
        return not waiting

    def outcome(self) -> Outcome:
        clients = self._clients()
        mixed = any(len({it.version for it in g.clients}) > 1 for g in self._groups.values())
        return Outcome(
            max(it.whole_s for it in clients),
            max(it.returned_s for it in clients),
            next((it.failure for it in clients if it.failure), "versions were mixed" * mixed),
            max(it.version for it in clients),
            any(it.fallback for it in clients),
            packed_share(it.saving for it in clients),
        )

    def reported(self) -> dict[int, float]:
        return self.controller.leader.cluster.measured

    def _clients(self) -> list[Client]:
        return [client for group in self._groups.values() for client in group.clients]
