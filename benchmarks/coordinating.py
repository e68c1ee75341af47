"""What the loop costs a coordinator and its gatherers, for one job on three tiers of 4,096 hosts.

The job has every second host, in groups of 8 neighbours and groups of 16 across the cluster, and
half of its hosts are also one wide group. The coordinator, the gatherers and the sealing of their
datagrams are real. The clock, the network and the hosts' reports are scripted: every step has new
counts, and every round a new deal between the trunks. Times are this thread's processor time,
with the simulator's allowance for the kernel's work on each datagram.
"""

from __future__ import annotations

import gc
import heapq
import time
import tracemalloc
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from itertools import count
from random import Random
from statistics import median
from types import SimpleNamespace
from typing import Any, NamedTuple

import click
import numpy as np

from benchmarks.callbacks import three_tiers
from benchmarks.simulated.processor import DATAGRAM_S
from timeweave.model.topology import Topology
from timeweave.protocol import datagrams, tuning
from timeweave.protocol.advice import (
    UNIT,
    Advice,
    Bulletin,
    Counted,
    Doing,
    Frames,
    Gathered,
    Message,
    Receipt,
    Report,
    link_type,
    pack,
)
from timeweave.protocol.coordinate.coordinator import Coordinator
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.gathering import Gathering
from timeweave.protocol.node import decode
from timeweave.protocol.send.sender import IDLE_S
from timeweave.protocol.telemetry.meter import Meter
from timeweave.pump.tables import COUNT, LANE_BYTES, MOST_GAUGED, SAMPLES

KEY = b"k" * 32
FLIGHT_S, DELAY_S = 1e-4, 2e-5  # of a datagram, and of every frame
FLOW_BYTES, FRAME_BYTES = 1 << 34, 1 << 16  # the first is one host's, in one step of one group
DRAWN_PEERS = 128  # of a wide group, which stand for all
MOVED = 0.03  # of a link's load, up or down


class Part(NamedTuple):
    """One host's, in one group."""

    flow: int
    hosts: int
    links: np.ndarray
    load: np.ndarray
    near: np.ndarray  # the links that it reports a load for, with that load
    near_load: np.ndarray


class Agent:
    """It is its own world, and its line to the coordinator never changes."""

    def __init__(self, cluster: Cluster, me: int) -> None:
        self._cluster, self.me, self.busy_s, self.longest_s = cluster, me, 0.0, 0.0
        self.is_dead, self._assembly, self._serials = False, datagrams.Assembly(), count(1)
        self.feels_time, self._began_s = False, 0.0  # its clock runs on within a callback
        way, way_back = map(_lane, (cluster.coordinator, me))
        self.line: Any = SimpleNamespace(way=way, way_back=way_back, round_trip_s=2 * FLIGHT_S)
        self.line.coordinator = cluster.coordinator
        world: Any = self
        self._gathering = Gathering(world, cluster.fabric, self.line, me, self._post)
        if me == cluster.coordinator:
            self.coordinator = Coordinator(world, cluster.fabric, me, self._post, Meter())
        self.parts: list[Part] = []
        self.paths: list[bytes] = []
        self.advice: Advice | None = None
        self.advised_s: list[float] = []  # whenever it got a pace
        self.speeds: dict[int, float] = {}
        self._positions: dict[int, float] = {}
        self._alarm_s = self._reported_s = 0.0

    def now(self) -> float:
        used_s = time.thread_time() - self._began_s if self.feels_time else 0.0
        return self._cluster.now_s + self.me + used_s  # no two clocks agree

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        self._cluster.after(delay_s, partial(self._run, action))

    def log(self, *_: object, **__: object) -> None:
        pass

    report_links = log

    def begin_step(self, step: int) -> None:
        self._step, self._positions = step, dict.fromkeys((part.flow for part in self.parts), 0.0)
        self._loads = [pack(part.near, part.near_load * (1 + step / 1e3)) for part in self.parts]
        self._reported_s = self.now()
        self._wake_at(self.now() + self._cluster.random.uniform(0, 0.002))

    def _run(self, action: Callable[[], object]) -> None:
        if not self.is_dead:
            self._began_s = time.thread_time()
            action()
            took_s = time.thread_time() - self._began_s
            self.busy_s, self.longest_s = self.busy_s + took_s, max(self.longest_s, took_s)

    def _post(self, way: Way | None, message: Message) -> None:
        if way is not None:
            self.send(way, message)

    def send(self, way: Way, message: Message) -> None:
        target = self._cluster.agents[int.from_bytes(way[:4]) if way else self.me]
        for piece in datagrams.pieces(datagrams.encode(message), _lane(0)):
            self.busy_s, target.busy_s = self.busy_s + DATAGRAM_S, target.busy_s + DATAGRAM_S
            target.after(FLIGHT_S, partial(target._read, datagrams.seal(b"", piece, KEY)))

    def _read(self, data: bytes) -> None:
        message = decode((datagrams.unseal(data, KEY) or (b"", b""))[1])
        if type(message) is datagrams.Piece:
            if not (whole := self._assembly.add(message)):
                return
            message = decode(whole)
        if isinstance(message, Advice):
            self._follow(self._gathering.hear(message))
        elif isinstance(message, Gathered | Receipt | Bulletin):
            self._gathering.on_message(message, self.now())
        else:
            self.coordinator.on_message(message, self.now())

    def _follow(self, advice: Advice) -> None:
        self.advice = advice
        self._cluster.rounds.setdefault(advice.round, self._cluster.now_s)
        self.speeds |= {pace.flow: pace.speed for pace in advice.paces}
        self.advised_s += [self._cluster.now_s] * bool(advice.paces)
        self._wake_at(advice.at_s + advice.round_s + self._cluster.random.uniform(-FLIGHT_S, 0))

    def _wake_at(self, time_s: float) -> None:
        self._alarm_s = time_s
        self._cluster.after(max(time_s - self.now(), 0), partial(self._report, time_s))

    def _report(self, alarm_s: float) -> None:
        if alarm_s != self._alarm_s or min(self._positions.values()) >= 1:
            return
        took_s, self._reported_s = self.now() - self._reported_s, self.now()
        doing, counts, dealt = [], [], self.advice.round if self.advice else 0
        for part, load in zip(self.parts, self._loads, strict=True):
            speed = self.speeds.get(part.flow, 0.05)
            position = self._positions[part.flow] = self._positions[part.flow] + speed * took_s
            trunks = self._cluster.is_trunk[part.links]
            moved = MOVED * part.load * np.cos(part.links + dealt)
            moved = pack(part.links[trunks], moved[trunks]) if dealt else b""
            what = part.flow, part.hosts, 1, 1.0, self._step, position, speed
            doing.append(Doing(*what, load, moved, dealt, 0.0))
            counts.append(rows := np.zeros(len(part.links), COUNT))
            rows["link"], rows["frames"] = part.links, part.load * speed * took_s / FRAME_BYTES
            rows["sent_bytes"] = rows["bytes"] = rows["frames"] * FRAME_BYTES
            rows["sent_s"] = rows["entry_s"] = rows["exit_s"] = -took_s / 2
        head = self._cluster.fabric.topology.wiring, self.me, self.now(), self.line.way_back
        frames = self._frames(np.concatenate(counts))
        report = Report(*head, FLIGHT_S, 2 * FLIGHT_S, 0.0, doing, frames)
        self._run(partial(self._gathering.report, report, {}))
        first_s = min(self._cluster.fabric.table.host_count / tuning.MOST_REPORTS_PER_S, IDLE_S)
        self._wake_at(self.now() + (1.2 * self.advice.round_s if self.advice else first_s))

    def _frames(self, rows: np.ndarray) -> Frames:
        if not self._cluster.fabric.knows_routes:
            return self._units()
        watched = np.frombuffer(self.advice.watched if self.advice else b"", np.int32)
        counted = Counted.ALL if len(rows) <= tuning.MOST_COUNTS else Counted.WATCHED
        if counted == Counted.WATCHED:
            rows = rows[np.isin(rows["link"], watched, kind="table")]
        paths = self._cluster.random.choices(self.paths, k=SAMPLES)
        delays_s = self._cluster.noise.exponential(DELAY_S, SAMPLES).astype(np.float32).tobytes()
        state = DELAY_S, True, 0.0, 0, next(self._serials)  # losses, or every probe would pass
        return Frames(counted, rows.tobytes(), paths, delays_s, *state)

    def _units(self) -> Frames:
        fabric = self._cluster.fabric
        stride = 1 + MOST_GAUGED * fabric.table.host_count // tuning.MOST_UNITS
        paths = self._cluster.random.choices(self.paths, k=MOST_GAUGED // stride)
        width = link_type(len(fabric.rate)).itemsize
        units = np.array([(FRAME_BYTES, 0, len(it) // width, False, True) for it in paths], UNIT)
        sample = next(self._serials), units.tobytes(), b"".join(paths)
        return Frames(Counted.NONE, b"", [], b"", 0.0, False, 0.0, 0, *sample)


def _lane(target: int) -> bytes:
    return target.to_bytes(4).ljust(LANE_BYTES, b"\0")


class Cluster:
    def __init__(self, topology: Topology, groups: Sequence[Sequence[int]], blind: bool) -> None:
        """`blind` says that switches hash."""
        topology = replace(topology, routing="ecmp" if blind else "static")
        self.fabric = Fabric(topology, lambda route: _lane(int(topology.head[route[-1]])), 9000)
        self.is_trunk = np.minimum(topology.tail, topology.head) >= len(topology.hosts)
        self.noise = np.random.default_rng(1)
        self.now_s, self.random = 1.0, Random(1)
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._order, self._steps, self.coordinator = count(), count(), groups[0][1]
        hosts = sorted({host for group in groups for host in group})
        self.agents = {host: Agent(self, host) for host in hosts}
        self._routes: dict[tuple[int, int], np.ndarray] = {}  # by the first leaves of both ends
        for group in groups:
            flow = self.random.getrandbits(48)
            for host in group:
                self._join(host, flow, group)
        self._routes.clear()

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._order), action))

    def begin_step(self) -> None:
        step = next(self._steps)
        self.rounds: dict[int, float] = {}  # when each one's advice came
        for agent in self.agents.values():
            agent.busy_s = agent.longest_s = 0.0
            agent.advised_s.clear()
            agent.begin_step(step)

    def run(self, for_s: float) -> None:
        until_s = self.now_s + for_s
        while self._events and self._events[0][0] <= until_s:
            self.now_s, _, action = heapq.heappop(self._events)
            action()
        self.now_s = until_s

    def _join(self, host: int, flow: int, group: Sequence[int]) -> None:
        peers = self.random.sample(group, min(len(group), DRAWN_PEERS))
        paths = [self._path(host, peer) for peer in peers if peer != host]
        near = [k ^ back for path in paths for k in path[: len(path) // 2] for back in (0, 1)]
        tables = []
        for links in [link for path in paths for link in path], near:
            distinct, crossings = np.unique(links, return_counts=True)
            tables += distinct, crossings * FLOW_BYTES / len(paths)
        agent, kind = self.agents[host], link_type(len(self.fabric.rate))
        agent.parts.append(Part(flow, len(group), *tables))
        agent.paths += [np.array(path, kind).tobytes() for path in paths[:SAMPLES]]

    def _path(self, source: int, target: int) -> list[int]:
        """Hosts of one rack have the same routes, but for their ports."""
        table = self.fabric.table
        key = table.head[table.links_out[source][0]], table.head[table.links_out[target][0]]
        if key not in self._routes:
            rows = self.fabric.best_routes(source, target)
            self._routes[key] = rows[self.random.choices(range(len(rows)), k=16)]
        first, *trunks, last = self.random.choice(self._routes[key]).tolist()
        port = next(k for k in table.links_out[source] if table.head[k] == table.head[first])
        entry = next(k for k in table.links_in[target] if table.tail[k] == table.tail[last])
        return [port, *trunks, entry]


def training_groups(hosts: Sequence[int], wide: bool) -> list[Sequence[int]]:
    stride = len(hosts) // 16
    groups = [hosts[first : first + 8] for first in range(0, len(hosts), 8)]
    return groups + [hosts[first::stride] for first in range(stride)] + [hosts[::2]] * wide


def describe(cluster: Cluster, for_s: float) -> str:
    own = cluster.agents[cluster.coordinator]
    named = {agent.advice.gatherer for agent in cluster.agents.values() if agent.advice} - {-1}
    ends_s = [*cluster.rounds.values(), cluster.now_s]
    others = [agent for agent in cluster.agents.values() if agent is not own]
    return (
        f"{len(cluster.rounds):3} rounds, mostly {median(np.diff(ends_s)) * 1e3:3.0f} ms apart | "
        f"coordinator {own.busy_s / for_s:4.0%} of a core, longest callback "
        f"{own.longest_s * 1e3:2.0f} ms | busiest of {len(named)} gatherers "
        f"{max(agent.busy_s for agent in others) / for_s:4.0%}"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--pods", type=click.IntRange(1), default=16, help="Of 256 hosts each.")
@click.option("--every", type=click.IntRange(1), default=2, help="The job has one host in so many.")
@click.option("--wide/--no-wide", default=True)
@click.option("--known-routes", is_flag=True, help="So that each link is judged by itself.")
@click.option("--steps", type=click.IntRange(1), default=3)
@click.option("--step-s", type=click.FloatRange(0.1), default=0.6, help="That is played of each.")
@click.option("--fixed-rounds", is_flag=True, help="The coordinator cannot tell how long it takes.")
@click.option("--memory", is_flag=True, help="Measure what the coordinator holds, and no times.")
def main(
    pods: int,
    every: int,
    wide: bool,
    known_routes: bool,
    steps: int,
    step_s: float,
    memory: bool,
    fixed_rounds: bool,
) -> None:
    topology = three_tiers(pods)
    groups = training_groups(range(0, len(topology.hosts), every), wide)
    if memory:
        tracemalloc.start()
    cluster = Cluster(topology, groups, not known_routes)
    cluster.agents[cluster.coordinator].feels_time = not (fixed_rounds or memory)
    gc.disable()  # it would go through every host's objects in one agent's time
    for step in range(steps):
        cluster.begin_step()
        cluster.run(step_s)
        if not memory:
            click.echo(f"step {step}: {describe(cluster, step_s)}")
    if memory:
        cluster._events.clear()
        gc.collect()
        before_bytes = tracemalloc.get_traced_memory()[0]
        del cluster.agents[cluster.coordinator].coordinator
        gc.collect()
        click.echo(f"{(before_bytes - tracemalloc.get_traced_memory()[0]) / 1e6:.1f} MB")


if __name__ == "__main__":
    main()
