"""An agent's longest callbacks, as one host of a wide all-to-all on three tiers of 4,096 hosts.

The protocol, the pump and the lanes' addresses are real. The clock, the host's slice and the
coordinator's advice are scripted, and no peer ever answers, so every path is soon overdue. Times
are this thread's processor time. A real agent also pays for its sockets.
"""

from __future__ import annotations

import gc
import heapq
import time
import tracemalloc
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from itertools import count
from random import Random
from typing import Any, cast

import click
import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks import clusters
from timeweave.agent.lanes import Directory, prepare_fabric
from timeweave.model.membership import Member, Membership
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.advice import Advice, Deal, Message, Pace, Report, Steering, pack
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.exchange.exchange import Exchange
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.liveness.peers import Watcher
from timeweave.protocol.node import Node
from timeweave.protocol.slices import EDGE, LINK, PackedEdges, PackedSlice, Slice, Summary
from timeweave.protocol.world import World
from timeweave.pump.pump import Pump
from timeweave.remote.messages import Cluster

PAIR_BYTES = 16 << 10
ROUND_S = 0.2
Meter = Callable[[str], AbstractContextManager[object]]  # is entered for each callback, by kind


def three_tiers(pods: int = 16, racks: int = 16, spines: int = 16, cores: int = 8) -> Topology:
    """Racks of 16 hosts on two leaves, at 4:1. Each spine has core switches of its own, at 3:1."""
    hosts, links = [], []
    uplink_gbps = 16 * 100 / 4 / spines
    for pod in range(pods):
        for rack in (f"p{pod}r{number}" for number in range(racks)):
            hosts += [Host(f"{rack}s{slot}") for slot in range(16)]
            for leaf in f"{rack}a", f"{rack}b":
                links += [Link(host.name, leaf, 100.0, 2.0) for host in hosts[-16:]]
                links += [Link(leaf, f"p{pod}spine{k}", uplink_gbps, 3.0) for k in range(spines)]
        links += [
            Link(f"p{pod}spine{k}", f"core{k}x{j}", 2 * racks * uplink_gbps / 3 / cores, 5.0)
            for k in range(spines)
            for j in range(cores)
        ]
    switches = tuple(map(Switch, dict.fromkeys(link.head for link in links)))
    return clusters.with_wear(Topology(tuple(hosts), tuple(links), switches, "ecmp"))


def _slice(fabric: Fabric, nodes: list[int]) -> bytes:
    """The first host's: a random route to each peer, on a fabric that all fill alike."""
    topology, random = fabric.topology, Random(1)
    choices = (fabric.table.route_rows(nodes[0], node) for node in nodes[1:])
    paths = [fabric.table.route_of(random.choice(rows)) for rows in choices]
    links = np.zeros(len(fabric.rate), LINK)
    links["link"], links["bytes_per_s"] = range(len(links)), topology.rate
    links["bytes"], links["senders"] = 16 * len(nodes) * PAIR_BYTES, 16
    busiest_s = float((links["bytes"] / links["bytes_per_s"]).max())
    rows = np.zeros(len(paths), EDGE)
    rows["peer"], rows["path"], rows["chunk"] = np.arange(len(paths)) + np.array([[1], [0], [0]])
    rows["length"] = rows["stream_bytes"] = PAIR_BYTES
    rows["phase"], rows["sent_s"], rows["end_s"] = rows["path"] / len(rows), busiest_s, busiest_s

    def edges(paths: list[tuple[int, ...]]) -> PackedEdges:
        columns = list(map(len, paths)), [link for path in paths for link in path]
        return PackedEdges(rows.tobytes(), *(np.array(it, np.int32).tobytes() for it in columns))

    hosts, size = [topology.names[node] for node in nodes], len(nodes) * PAIR_BYTES
    what = "v", False, topology.wiring, "all-to-all", hosts, [1] * len(hosts), size, False
    loads = PAIR_BYTES, busiest_s, busiest_s, busiest_s, 16.0 * size, 16 * len(nodes)
    summary = Summary(*what, *loads, links.tobytes(), [], [])  # type: ignore[call-arg,arg-type]
    backs = [tuple(link ^ 1 for link in path[::-1]) for path in paths]
    return msgspec.msgpack.encode(PackedSlice(summary, edges(paths), edges(backs), {}, 1 << 28))


class Alone:
    """A world in which all that the host sends is lost."""

    def __init__(self, meter: Meter) -> None:
        self._meter, self._now_s, self._order = meter, 1.0, count()
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self.pump = Pump(1, threads=0)
        self.report: Report | None = None  # the latest

    def __getattr__(self, name: str) -> Any:
        return lambda *_: 0

    def now(self) -> float:
        return self._now_s

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self._now_s + delay_s, next(self._order), action))

    def log(self, event: str, **fields: object) -> None:
        if event == "error":
            raise RuntimeError(fields["error"])

    def dial(self, lane: bytes) -> None:
        self.pump.attach(lane)

    def output(self, handle: int) -> None:
        while self.pump.pull(handle):
            pass

    def pause(self, for_s: float) -> None:
        self._now_s += for_s

    def run(self, kind: str, for_s: float) -> None:
        until_s = self._now_s + for_s
        while self._events and self._events[0][0] <= until_s:
            due_s, _, action = heapq.heappop(self._events)
            self._now_s = max(self._now_s, due_s)
            self.pump.advance(self._now_s)
            with self._meter(kind):
                action()
            while self.pump.dispatch(self):
                pass
        self._now_s = until_s


class Scene:
    """The first host of a group that is spread evenly over the cluster."""

    def __init__(self, topology: Topology, hosts: int, meter: Meter) -> None:
        self.world = world = Alone(meter)
        self._directory = Directory(7421)
        cluster = Cluster(1, msgspec.Raw(topology.to_json()), address_base="10.0.0.0")
        prepare_fabric(cluster)  # as an agent does, on another thread
        with meter("a new topology"):
            self.fabric = fabric = self._directory.fabric(cluster)
        self.nodes = list(range(0, len(topology.hosts), len(topology.hosts) // hosts))[:hosts]
        self.names = [topology.names[node] for node in self.nodes]
        self.node = Node(cast(World, world), self.names[0], 1, b"k" * 32, fabric)
        members = tuple(Member(name, 1, (rank,)) for rank, name in enumerate(self.names))
        self._roster = Roster(Membership("job", "group", 0, members), self.names[0])
        self._part, self._rounds = _slice(fabric, self.nodes), count(1)

    def start_step(self, buffers: np.ndarray) -> None:
        exchange = Exchange(self.node.site, self._roster, print)
        wiring, data, out = self.fabric.topology.wiring, buffers[0].data, buffers[1].data
        call = HostCall(self._roster, [RankCall(0, "all-to-all", "uint8", "", "", data, out)])

        def start() -> None:
            exchange.steer(Steering((self.names[1],), wiring=wiring))
            self.step = exchange.start(0, call, "v", lambda: None)
            self.step.confirm()
            sender = self.node.site.steer.sender(wiring)
            (self.sending,), post = sender._open, sender._post

            def note(way: Way | None, message: Message) -> None:
                self.world.report = message if isinstance(message, Report) else self.world.report
                post(way, message)

            sender.gathering._post = note

        def load() -> None:
            self.node.services.shelf.want(partial(self.world.after, 0, start), ["v"])
            self.node.slice_loaded(Slice(self._part))

        self.world.after(0, load)
        while not hasattr(self, "step"):
            self.world.run("a first step", 0.01)

    def advise(self, kind: str, slow: dict[int, float], for_s: float) -> None:
        """With these links slow, and a new deal in every round."""
        wiring = self.fabric.topology.wiring
        use = pack(np.array(list(slow), int), np.full(len(slow), 1.5))
        for _ in range(round(for_s / ROUND_S)):
            paces = [Pace(self.sending.flow.id, 0, 0.1, 0, 0, Deal.BY_USE)]
            head = wiring, self.nodes[1], next(self._rounds), ROUND_S, True
            advice = Advice(*head, slow, b"", use, self.world.now(), True, paces)
            self.world.after(0, partial(self.node.site.steer.on_message, advice, 0.0))
            self.world.run(kind, ROUND_S)

    def coordinate(self, rounds: int) -> None:
        """Every host reports what this one last did, but for its own name."""
        steer, report = self.node.site.steer, self.world.report
        assert report
        for serial in range(1, 1 + rounds):
            frames = replace(report.frames, serial=serial)
            for node in self.nodes:
                own = replace(report, host=node, sent_s=self.world.now(), frames=frames)
                self.world.after(0, partial(steer.on_message, own, self.world.now()))
            self.world.run("as the coordinator", ROUND_S)

    def watch_members(self, most: int) -> None:
        """As their root does."""
        watcher = Watcher(1, len(self.names), self.names, lambda: None)
        for name in self.names[1 : 1 + most]:
            self.node.services.peers.watch((name, 1), watcher)

    def links_of(self, *switches: str) -> list[int]:
        table, index = self.fabric.table, self.fabric.topology.index
        ends = table.links_in, table.links_out
        return [link for name in switches for links in ends for link in links[index[name]]]

    def own_uplinks(self) -> list[int]:
        table, links = self.fabric.table, self.links_of("p0r0a", "p0r0b")
        return [k for k in links if min(table.tail[k], table.head[k]) >= table.host_count]

    def play(self, buffers: np.ndarray, late_s: float) -> Iterator[str]:
        """It says when it is at a point worth measuring."""
        yield "with no step"
        self.start_step(buffers)
        self.advise("a healthy step", {}, 1)
        yield "in a step"
        self.advise("a dead spine", dict.fromkeys(self.links_of("p0spine3"), 0.0), 1)
        self.advise("slow uplinks, with no way round", dict.fromkeys(self.own_uplinks(), 0.2), 1)
        self.advise("late peers", {}, late_s)
        yield "after faults"
        self.coordinate(5)
        yield "as the coordinator"
        self.watch_members(len(self.names))
        self.world.run("late peers, and silent members", late_s)


@click.command(help=__doc__)
@click.option("--pods", type=click.IntRange(1), default=16, help="Of 256 hosts each.")
@click.option("--hosts", type=click.IntRange(3), default=1024, help="In the group.")
@click.option("--late-s", type=click.FloatRange(0), default=8.0)
@click.option("--memory", is_flag=True, help="Measure what Python holds, and no times.")
def main(pods: int, hosts: int, late_s: float, memory: bool) -> None:
    times_s: dict[str, list[float]] = defaultdict(list)

    @contextmanager
    def timed(kind: str) -> Iterator[None]:
        began_s = time.thread_time()
        yield
        times_s[kind].append(time.thread_time() - began_s)

    topology, buffers = three_tiers(pods), np.zeros((2, hosts * PAIR_BYTES), np.uint8)
    topology.to_json()
    if memory:
        tracemalloc.start()
    scene = Scene(topology, hosts, timed)
    gc.freeze()  # as an agent does
    gc.set_threshold(20_000)
    for point in scene.play(buffers, late_s):
        if memory:
            click.echo(f"{point:32} {tracemalloc.get_traced_memory()[0] / 1e6:5.1f} MB")
    if memory:
        return
    for kind, some_s in times_s.items():
        click.echo(
            f"{kind:32} longest {max(some_s) * 1e3:7.1f} ms, {sum(some_s):5.2f} s in all, "
            f"{len(some_s)} callbacks"
        )


if __name__ == "__main__":
    main()
