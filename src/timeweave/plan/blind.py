"""What a library that knows nothing of the topology would take, in a fluid model.

Bytes follow the paths of fewest hops, and cross another host only where no switch joins the two.
A round lasts as long as its fullest link needs, plus its latency. Nothing is lost to queues, lost
packets or the cost of a message, so these times flatter the library.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from timeweave.kernel import kernel
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload

EVEN, HASHED, WEIGHTED = range(3)
SPLITS = {"even spraying": EVEN, "hashed ECMP": HASHED, "ECMP weighted by capacity": WEIGHTED}


class Graph(NamedTuple):
    tail: np.ndarray  # of the usable links, sorted by it
    head: np.ndarray
    rate: np.ndarray
    hops: np.ndarray  # the length of each link
    goes_on: np.ndarray  # whether its head may pass bytes on
    distance: np.ndarray  # the job's hosts x nodes: the length from that node to that host


def _distance_to(workload: Workload, length: np.ndarray) -> np.ndarray:
    topology, usable = workload.topology, np.flatnonzero(workload.rate)
    is_barred = np.isin(topology.tail[usable], workload.no_relay)
    first_only, usable = usable[is_barred], usable[~is_barred]
    usable = usable[np.argsort(length[usable])]
    ends = np.stack([topology.head[usable], topology.tail[usable]])
    ends, shortest = np.unique(ends, axis=1, return_index=True)
    graph = csr_array((length[usable[shortest]], tuple(ends)), (len(topology.names),) * 2)
    distance = dijkstra(graph, indices=list(workload.hosts))
    onward = distance[:, topology.head[first_only]] + length[first_only]
    np.minimum.at(distance.T, topology.tail[first_only], onward.T)
    return distance


@kernel
def _round_times_s(
    graph: Graph, hosts: np.ndarray, volume: np.ndarray, in_rounds: bool, split: int
) -> np.ndarray:
    """The fullest link's time: of all pairs together, or of each shift of the hosts' order."""
    np.random.seed(0)
    count, nodes = graph.distance.shape
    load = np.zeros((count if in_rounds else 1, len(graph.rate)))
    held, queue = np.zeros(nodes), np.zeros(nodes, np.int64)
    for target in range(count):
        distance = graph.distance[target]
        is_shortest = distance[graph.tail] == distance[graph.head] + graph.hops
        onward = np.flatnonzero(is_shortest & (graph.goes_on | (graph.head == hosts[target])))
        first = np.searchsorted(graph.tail[onward], np.arange(nodes + 1))
        weight, total = np.ones(len(onward)), np.zeros(nodes)
        total[hosts[target]] = np.inf
        for node in np.argsort(distance):
            for k in range(first[node], first[node + 1]):
                if split == WEIGHTED:  # by what the rest of the way can carry, too
                    weight[k] = min(graph.rate[onward[k]], total[graph.head[onward[k]]])
                total[node] += weight[k]
        for source in np.flatnonzero(volume[:, target]):
            used = load[(target - source) % len(load)]
            queue[0], held[hosts[source]] = hosts[source], volume[source, target]
            front, back = 0, 1
            while front < back:
                node = queue[front % nodes]
                front += 1
                amount, held[node] = held[node], 0.0
                low, high = first[node], first[node + 1]
                if split == HASHED and low < high:
                    low = np.random.randint(low, high)
                    high = low + 1
                for k in range(low, high):
                    link = onward[k]
                    part = amount if split == HASHED else amount * weight[k] / total[node]
                    used[link] += part
                    if held[graph.head[link]] == 0:
                        queue[back % nodes] = graph.head[link]
                        back += 1
                    held[graph.head[link]] += part
    return np.array([(used / graph.rate).max() for used in load])


def blind_times_s(workload: Workload) -> dict[str, float]:
    """Seconds for each way of sending, by its name."""
    topology, hosts = workload.topology, np.array(workload.hosts)
    count = len(hosts)
    hops = np.where(topology.tail < len(topology.hosts), float(len(topology.names)), 1.0)
    usable = np.flatnonzero(workload.rate)
    usable = usable[np.argsort(topology.tail[usable], kind="stable")]
    columns = (topology.tail, topology.head, workload.rate, hops)
    tail, head, rate, length = (column[usable] for column in columns)
    goes_on = ~np.isin(head, workload.no_relay)
    graph = Graph(tail, head, rate, length, goes_on, _distance_to(workload, hops))

    if workload.collective == "all-to-all":
        volume = workload.demand[np.ix_(hosts, hosts)].astype(float)
    else:
        volume = workload.demand[hosts, None] * (1 - np.eye(count))
        volume = volume.T.copy() if workload.collective == "reduce-scatter" else volume
    latency_s = _distance_to(workload, topology.latency_ps / PS_PER_S)[:, hosts].T
    flight_s = np.where(volume > 0, latency_s, 0)

    def all_at_once_s(traffic: np.ndarray, split: int) -> float:
        return float(_round_times_s(graph, hosts, traffic, False, split)[0])

    times = {
        f"all at once, {name}": all_at_once_s(volume, split) + flight_s.max()
        for name, split in SPLITS.items()
    }
    rank = np.arange(count)
    waits_s = flight_s[rank, (rank + rank[:, None]) % count].max(axis=1)
    for name, split in list(SPLITS.items())[:2]:
        rounds_s = _round_times_s(graph, hosts, volume, True, split)
        times[f"pairwise rounds, {name}"] = (rounds_s + waits_s).sum()
    if workload.collective != "all-to-all":
        # Each hop of a ring carries every shard but one, and some shard goes nearly all the way.
        after, shard = (rank + 1) % count, workload.demand[hosts]
        ring = np.zeros((count, count))
        ring[rank, after] = (
            shard.sum() - shard[after if workload.collective == "all-gather" else rank]
        )
        hop_s = latency_s[rank, after]
        for name, split in SPLITS.items():
            busy_s = all_at_once_s(ring, split) + hop_s.min()
            times[f"ring in rank order, {name}"] = max(busy_s, hop_s.sum() - hop_s.min())
    return {name: float(time_s) for name, time_s in times.items()}
