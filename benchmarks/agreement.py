"""What the agreement costs: the real protocol on the simulated network, with no system calls.

    python -m benchmarks.agreement [--hosts N]... [--groups N]... [--through-root] [--no-reform]

The first table has a tiny all-to-all on a star. Flights are its time over one way's latency.
Above 64 hosts it has no bytes, and so no flight of data.
The second has groups of 8 hosts that share those hosts: one step each, then idle, then closed.
"""

from __future__ import annotations

import gc
import time
import tracemalloc
from collections.abc import Callable
from functools import partial

import click
import numpy as np

from tests.simulation import network as simulated
from tests.simulation.job import Controller, Version
from timeweave.model.membership import Member, Membership
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.agree import limits
from timeweave.protocol.calls import RankCall

FLIGHT_S = 0.002
MOST_WITH_DATA = 64  # hosts; the simulated connections of more take minutes
PACKET_BYTES = 42  # of headers


class TimedHost(simulated.Host):
    """Counts the processor time of its protocol, leaving out the simulated network's."""

    busy_s = sent_bytes = _network_s = 0.0

    def start(self) -> None:
        self._deferred: list[Callable[[], None]] = []
        super().start()

    def _run(self, life: object, action: Callable[[], object]) -> None:
        def timed() -> None:
            start_s = time.thread_time()
            action()
            self.busy_s += time.thread_time() - start_s

        super()._run(life, timed)
        deferred, self._deferred = self._deferred, []
        for send in deferred:
            send()

    def _dispatch(self) -> bool:
        start_s, self._network_s = time.thread_time(), 0.0
        found = super()._dispatch()
        self.busy_s += (time.thread_time() - start_s - self._network_s) * found
        return found

    def output(self, handle: int) -> None:
        start_s = time.thread_time()
        super().output(handle)
        self._network_s += time.thread_time() - start_s

    def datagram(self, lane: bytes, data: bytes) -> None:
        self.sent_bytes += len(data) + PACKET_BYTES
        self._deferred.append(partial(super().datagram, lane, data))


class Rank:
    """A client that checks nothing, and repeats one call."""

    name, failure, number = 0, "", 0

    def __init__(
        self, host: simulated.Host, membership: Membership, size: int, can_reform: bool
    ) -> None:
        self.host, self.group = (
            host,
            host.node.attach(self, membership, (host.index,), 30.0, can_reform),
        )
        buffers = (np.zeros(size, np.uint8).data for _ in range(2))
        self._calls = [RankCall(0, "all-to-all", "uint8", "", "", *buffers)]

    def call(self) -> None:
        self._calls[0].step = self.number
        self.group.call(self, self._calls)

    def leave(self) -> None:
        self.group.leave(self, "has left")
        self.host.node.detach(self)

    def held(self, *_: object) -> bool:
        return True

    all_called = decided = beat = held

    def committed(self, step: int, *_: object) -> None:
        self.number = step + 1

    def failed(self, reason: str, *_: object) -> None:
        self.failure = reason

    def silent_s(self) -> float:
        return 0.0


class Cluster:
    def __init__(self, count: int) -> None:
        hosts = tuple(Host(f"h{number}", 1) for number in range(count))
        links = tuple(Link(host.name, "s", 100, FLIGHT_S / 2 * 1e6) for host in hosts)
        topology, self._size = Topology(hosts, links, (Switch("s"),)), 16 * count
        workload = Workload(topology, "all-to-all", tuple(range(count)), (1,) * count, self._size)
        controller = Controller(Version(plan_fallback(workload)[0], "planned"))
        self.network = simulated.Network(topology, 1, controller, TimedHost)
        self.hosts = self.network.hosts
        if count > MOST_WITH_DATA:
            self._size = 0
            for host in self.hosts:
                host.node.site.steer.open_lanes = lambda _: None

    def group(self, name: str, can_reform: bool = True) -> list[Rank]:
        members = tuple(Member(host.name, host.incarnation, (host.index,)) for host in self.hosts)
        membership = Membership("job", name, 0, members)
        return [Rank(host, membership, self._size, can_reform) for host in self.hosts]

    def step(self, ranks: list[Rank]) -> float:
        start_s, number = self.network.now, ranks[0].number
        for rank in ranks:
            rank.host.after(0, rank.call)
        for rank in ranks:
            self.network.run(start_s + 30, lambda rank=rank: rank.number > number)
            assert rank.number > number, rank.failure
        return self.network.now - start_s

    def wait(self, for_s: float) -> None:
        self.network.at(until_s := self.network.now + for_s, lambda: None)
        self.network.run(until_s)

    def close(self, ranks: list[Rank]) -> None:
        for rank in ranks:
            rank.host.after(0, rank.leave)
        self.wait(3)

    def cost(self, work: Callable[[], object], times: float) -> np.ndarray:
        """For each host and time: microseconds, datagrams sent, and their bytes."""

        def totals() -> np.ndarray:
            return np.array([(h.busy_s * 1e6, h.datagrams_sent, h.sent_bytes) for h in self.hosts])

        before = totals()
        work()
        return (totals() - before) / times


def step_row(count: int, can_reform: bool) -> list[str]:
    cluster, times_s = Cluster(count), []
    ranks, steps = cluster.group("world", can_reform), max(3, 2000 // count**2)
    for _ in range(2):
        cluster.step(ranks)
    cluster.wait(2)
    cost = cluster.cost(lambda: times_s.extend(cluster.step(ranks) for _ in range(steps)), steps)
    cluster.network.close()
    flights = np.median(times_s) / FLIGHT_S
    return [f"{flights:.1f}", *(f"{value:,.0f}" for value in (*cost[0], *cost[1:].mean(axis=0)))]


def groups_row(count: int) -> list[str]:
    cluster = Cluster(8)

    def open_all(name: str) -> list[Rank]:
        ranks = [rank for number in range(count) for rank in cluster.group(f"{name}{number}")]
        cluster.step(ranks)
        cluster.wait(2)
        return ranks

    ranks = open_all("timed")
    stepping = cluster.cost(partial(cluster.step, ranks), count)[0, 0]
    cluster.wait(2)
    idle = cluster.cost(partial(cluster.wait, 10), 10)[0]
    cluster.close(ranks)
    gc.disable()
    tracemalloc.start()
    cluster.close(open_all("kept"))
    cluster.wait(limits.FAREWELL_S)
    kept_bytes = tracemalloc.get_traced_memory()[0] / count / len(cluster.hosts)
    tracemalloc.stop()
    gc.enable()
    closed = cluster.cost(partial(cluster.wait, 10), 10)[0, 0]
    cluster.network.close()
    return [f"{value:,.0f}" for value in (stepping, idle[0], idle[1], closed, kept_bytes)]


def table(headings: list[str], counts: tuple[int, ...], row: Callable[[int], list[str]]) -> None:
    click.echo(f"\n| {' | '.join(headings)} |\n{'|---' * len(headings)}|")
    for count in counts:
        click.echo(f"| {' | '.join([str(count), *row(count)])} |")


@click.command(help=__doc__)
@click.option("--hosts", multiple=True, type=click.IntRange(2), default=[2, 8, 64, 256])
@click.option("--groups", multiple=True, type=click.IntRange(1), default=[32, 128, 400])
@click.option("--through-root", is_flag=True, help="Never send votes to the witnesses.")
@click.option("--no-reform", is_flag=True, help="As under PyTorch.")
def main(
    hosts: tuple[int, ...], groups: tuple[int, ...], through_root: bool, no_reform: bool
) -> None:
    if through_root:
        limits.SHORTCUT_HOSTS = 0
    costs = [f"{who}: {what}" for who in ("Root", "Others") for what in ("us", "sent", "bytes")]
    table(["Hosts", "Flights", *costs], hosts, partial(step_row, can_reform=not no_reform))
    idle = ["Idle: us a second", "sent a second", "Closed: us a second", "bytes kept a group"]
    table(["Groups", "Root: us a step", *idle], groups, groups_row)


if __name__ == "__main__":
    main()
