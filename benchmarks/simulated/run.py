"""Runs a scene's steps, and measures each as `bench` does."""

from __future__ import annotations

import gc
import tempfile
import time
from collections.abc import Callable, Mapping
from contextlib import ExitStack, closing
from ctypes import c_double
from dataclasses import replace
from pathlib import Path
from statistics import median

import msgspec
import numpy as np

from benchmarks.simulated.agents import Agents
from benchmarks.simulated.blind import Blind
from benchmarks.simulated.faults import Faults
from benchmarks.simulated.library import simulated_pump
from benchmarks.simulated.network import COUNTERS, Network
from benchmarks.simulated.processor import BusyHost
from benchmarks.simulated.scene import Scene
from benchmarks.simulated.senders import Outcome, Sender
from benchmarks.simulated.tokens import Routed
from timeweave.bench.bounds import Bounds
from timeweave.bench.judge import AMPLE_S, timeout_for
from timeweave.bench.mixes import JointBounds, whole_job
from timeweave.bench.payload import Traffic
from timeweave.bench.results import Result, StepResult, summarise
from timeweave.model.mix import Mix
from timeweave.model.workload import Workload
from timeweave.testbed.wires import PAYLOAD_EFFICIENCY

LISTED_LINKS, LISTED_HOSTS = 5, 3
PATIENCE_S, PATIENCE_BOUNDS = 120.0, 60  # for a step, whichever is longer
COLLECT_EVERY_STEPS = 8


class Step(StepResult, kw_only=True, omit_defaults=False):
    """Its counts and `reported` include the gap after it."""

    whole_s: float  # from the last call until every host had its data
    resent_frames: int  # by the pump; `retransmissions` are TCP's packets
    packets: int
    tail_probes: int
    timeouts: int
    lost_syns: int
    lost_datagrams: int
    connections: int  # new ones
    events: int
    true: dict[str, float]  # each link's least rate in the step over the file's, where not 1
    reported: dict[str, float]  # the same, as the controllers believe it
    most_drops: dict[str, float]  # by link
    longest_queues_s: dict[str, float]
    wall_s: float  # this process's time on it, which a seed does not replay
    # Nor these, of agents' Python, which only a scene with a `processor_factor` has.
    busiest_s: dict[str, float] = msgspec.field(default_factory=dict)  # by host
    usual_busy_s: float = 0.0  # the median of the job's hosts
    longest_callback_s: float = 0.0
    leased_calls: int = 0  # by host and group: those that the C began and ended


def simulate(scene: Scene, on_step: Callable[[Step, Simulation], object] | None = None) -> Result:
    """The same scene gives the same result. The first step that fails is the last."""
    steps: list[Step] = []
    with ExitStack() as stack:
        simulation = Simulation(scene, stack)

        def step(number: int) -> bool:
            steps.append(simulation.step(number))
            if on_step:
                on_step(steps[-1], simulation)
            return not steps[-1].error

        going = all(step(-1 - number) for number in range(scene.warm_up_steps))
        if going and steps and steps[-1].fallback:
            simulation.sender.await_plans()
            going = step(-1 - len(steps))
        going = going and all(map(step, range(scene.steps)))
    stopped = "" if going else f"step {steps[-1].step} failed: {steps[-1].error}"
    return summarise(scene.sender, steps, [stopped] * (not going), stopped)


class Simulation:
    def __init__(self, scene: Scene, stack: ExitStack) -> None:
        self._scene, self._random = scene, np.random.default_rng(scene.seed)
        native = stack.enter_context(simulated_pump())
        network = self.network = stack.enter_context(closing(Network(native, scene)))
        self.pack_to(scene.packed_share)
        self._faults = Faults(network, scene.faults)
        self._bounds = _bounds(scene, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        if gc.isenabled():  # it would take a tenth of the time
            gc.disable()
            stack.callback(gc.enable)
        timeout_s = timeout_for(scene.faults, self._bound_s(0)) if scene.faults else AMPLE_S
        self.sender: Sender = (
            Blind(scene, network) if scene.is_blind else Agents(scene, network, stack, timeout_s)
        )

    def pack_to(self, share: float) -> None:
        """The ranks' data changes, as from tensors to noise."""
        self.network.native.sim_pack_to(c_double(share))

    def step(self, number: int) -> Step:
        scene, network, sender = self._scene, self.network, self.sender
        began_s, resends = time.process_time(), network.resends
        before = {name: getattr(network.state, name) for name in COUNTERS}
        network.wires["drops"] = network.wires["longest_s"] = network.wires["bytes"] = 0
        self._faults.begin_step(number)
        usual_s = self._bound_s(number) or 0.0
        called_s = (
            network.now + self._random.random(len(scene.topology.hosts)) * scene.call_spread_s
        )
        first_s, start_s = (f(called_s[list(scene.calls.hosts)].tolist()) for f in (min, max))
        self._faults.arm(number, start_s, usual_s)
        sender.start(self._calls(number), called_s)
        network.run(start_s + max(PATIENCE_S, PATIENCE_BOUNDS * usual_s), sender.is_over)
        hung = Outcome(network.now, network.now, "it hangs")
        outcome = sender.outcome() if sender.is_over() else hung
        time_s, bound_s = outcome.returned_s - start_s, self._bound_s(number)
        file_rate = network.topology.wire_rate
        true = np.divide(
            self._faults.slowest, file_rate, np.ones_like(file_rate), where=file_rate > 0
        )
        network.run(network.now + scene.gap_s)
        gc.collect(2 if number > 0 and number % COLLECT_EVERY_STEPS == 0 else 0)
        return Step(
            number,
            "failed" if outcome.error else "ok",
            time_s,
            bound_s,
            time_s / bound_s if bound_s and not outcome.error else None,
            len(scene.calls.hosts),
            start_s - first_s,
            checked_bytes=0,
            wrong_bytes=0,
            version=outcome.version,
            fallback=outcome.fallback,
            warm_up=number < 0,
            error=outcome.error,
            drops=int(network.wires["drops"].sum()),
            packed_share=outcome.packed_share,
            whole_s=outcome.whole_s - start_s,
            resent_frames=network.resends - resends,
            **{name: getattr(network.state, name) - before[name] for name in COUNTERS},
            true=self._by_name({k: true[k] for k in np.flatnonzero(abs(true - 1) > 1e-9)}),
            reported=self._by_name(sender.reported()),
            most_drops=self._largest(network.wires["drops"]),
            longest_queues_s=self._largest(network.wires["longest_s"]),
            wall_s=time.process_time() - began_s,
            **self._take_processor_times(),
        )

    def _take_processor_times(self) -> dict:
        if not (hosts := [host for host in self.network.hosts if isinstance(host, BusyHost)]):
            return {}
        busiest = sorted(hosts, key=lambda host: -host.busy_s)[:LISTED_HOSTS]
        times = {
            "busiest_s": {host.name: host.busy_s for host in busiest},
            "usual_busy_s": median(hosts[index].busy_s for index in self._scene.calls.hosts),
            "longest_callback_s": max(host.longest_s for host in hosts),
            "leased_calls": sum(host.leased_steps for host in hosts),
        }
        for host in hosts:
            host.busy_s = host.longest_s = host.leased_steps = 0
        return times

    def _calls(self, step: int) -> Mapping[str, Workload | Routed]:
        """By group, with the counts of that step."""
        calls, draw = self._scene.calls, self._draw(step)
        if isinstance(calls, Mix):
            return {
                call.name: Routed.of(call, draw) or call.workload for call in calls.at(draw).calls
            }
        if tokens := self._scene.tokens:
            return Routed.by_group(calls, tokens, draw)
        if calls.matrix is not None:
            calls = replace(calls, matrix=calls.matrix[:, self._bounds.traffic.columns(draw)])
        return {"world": calls}

    def _draw(self, step: int) -> int:
        """Each seed has counts of its own, and seed 1 has those of `bench`."""
        return step + ((self._scene.seed - 1) << 16)

    def _bound_s(self, step: int) -> float | None:
        names = self._scene.topology.names
        hosts = tuple(names[host] for host in self._scene.calls.hosts)
        rate = self._faults.slowest * (self.network.topology.wire_rate > 0)
        return self._bounds.of(hosts, rate * PAYLOAD_EFFICIENCY, self._draw(step))

    def _by_name(self, values: dict[int, float]) -> dict[str, float]:
        name = self.network.topology.link_name
        return {name(int(link)): float(value) for link, value in values.items()}

    def _largest(self, values: np.ndarray) -> dict[str, float]:
        links = np.argsort(-values, kind="stable")[:LISTED_LINKS]
        return self._by_name({link: values[link] for link in links if values[link]})


def _bounds(scene: Scene, folder: Path) -> Bounds:
    calls = scene.calls
    job = whole_job(calls) if isinstance(calls, Mix) else calls
    job = replace(job, topology=job.topology.slowed(scene.slowdown))
    traffic = Traffic.of(job, scene.reshuffle, folder)
    if isinstance(calls, Mix):
        return JointBounds(job, traffic, True, calls, "")
    if tokens := scene.tokens:
        traffic = msgspec.structs.replace(traffic, tokens=tokens, reshuffle=True)
    return Bounds(job, traffic)
