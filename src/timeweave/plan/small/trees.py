"""Choose each chunk's tree of sends, ignoring when they happen.

A tree grows one needed host at a time, along the cheapest path back to a host that has the chunk.
A path costs the time that it adds to each link and sender, at a price that is exponential in their
load, plus `haste` times how long the chunk takes to get there from its root. Every pass rips up
each chunk in turn and grows it again at sharper prices.
"""

from __future__ import annotations

import heapq
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.plan.small.arcs import Arcs
from timeweave.plan.small.shapes import ANY, Chunks, Needs

# The columns of a send. The first three are its arcs, by their place in the route, or -1.
PARENT, FAR, CHUNK = 3, 4, 5  # the send nearer the root or -1, and the host farther from the root
ROOT, ABSENT = -1, -2  # in place of the send that brought a chunk to a host
FIRST_SHARPNESS, LAST_SHARPNESS = 4.0, 48.0
BATCH_NEEDS, MOST_BATCHES = 2048, 64  # of a pass; the clock is read between them


class Problem(NamedTuple):
    arcs: Arcs
    chunks: Chunks
    needs: Needs
    flight_s: np.ndarray
    room: np.ndarray  # the largest chunk that each host may pass on
    detours: bool  # whether a path may cross hosts that do not have the chunk yet


class Trees(NamedTuple):
    sends: np.ndarray  # a row for each send; a chunk's rows are together, parents first
    peak_s: float  # the load of the fullest link or sender, which no timing can beat


class Loads(NamedTuple):
    busy_s: np.ndarray
    price: np.ndarray  # exp((busy_s - level_s) / softness_s)
    level_s: float
    softness_s: float


class Growth(NamedTuple):
    """One chunk's tree so far, and the labels of the search that extends it."""

    brought_by: np.ndarray  # for each host
    depth_s: np.ndarray  # for each host
    fed: np.ndarray  # for each node: whether an arc leads to it from a host that has the chunk
    cost: np.ndarray
    next_arc: np.ndarray


@inner
def _charge(arcs: Arcs, loads: Loads, send: np.ndarray, size: int, sign: float) -> None:
    for arc in send[:PARENT]:
        if arc >= 0:
            for k in range(arcs.resource_offsets[arc], arcs.resource_offsets[arc + 1]):
                r = arcs.resources[k]
                added_s = size * arcs.resource_s_per_byte[r] + arcs.resource_s_per_send[r]
                loads.busy_s[r] += sign * added_s
                excess = (loads.busy_s[r] - loads.level_s) / loads.softness_s
                loads.price[r] = np.exp(min(excess, 200.0))


@kernel
def _search(
    problem: Problem, loads: Loads, tree: Growth, haste: float, chunk: int, need: int
) -> int:
    """A* backwards from a needed host. Returns the host to start from, or -1 if there is none."""
    arcs, hosts = problem.arcs, len(problem.room)
    root, size = problem.chunks.root[chunk], problem.chunks.size[chunk]
    target, source = problem.needs.host[need], problem.needs.source[need]
    if source != ANY and source != root and problem.room[source] < size:
        source = ANY
    flight_s = problem.flight_s[root if source == ANY else source]
    fed = tree.fed if source == ANY else arcs.feeds[source]
    cost, next_arc = tree.cost, tree.next_arc
    cost[:] = np.inf
    cost[target] = 0.0
    best, best_host = np.inf, -1
    queue = [(0.0, 0.0, target)]
    while queue and queue[0][0] < best:
        _, reached, node = heapq.heappop(queue)
        if reached > cost[node]:
            continue
        for arc in range(arcs.first_into[node], arcs.first_into[node + 1]):
            near, starts = arcs.tail[arc], False
            if near < hosts:
                starts = near == source or (source == ANY and tree.brought_by[near] != ABSENT)
                if not (starts or problem.detours) or (near != root and problem.room[near] < size):
                    continue
            elif node >= hosts and not (problem.detours or fed[near]):
                continue
            total = reached + haste * (arcs.latency_s[arc] + size * arcs.s_per_byte[arc])
            if total >= cost[near]:
                continue
            for k in range(arcs.resource_offsets[arc], arcs.resource_offsets[arc + 1]):
                r = arcs.resources[k]
                added_s = size * arcs.resource_s_per_byte[r] + arcs.resource_s_per_send[r]
                x = added_s / loads.softness_s
                total += loads.price[r] * added_s * (1 + x / 2 + x * x / 6)
            if total >= cost[near]:
                continue
            cost[near], next_arc[near] = total, arc
            if starts:
                total += haste * tree.depth_s[near] if source == ANY else 0.0
                if total < best:
                    best, best_host = total, near
            elif total + haste * flight_s[near] < best:
                heapq.heappush(queue, (total + haste * flight_s[near], total, near))
    return best_host


@inner
def _join(arcs: Arcs, tree: Growth, host: int, send: int, depth_s: float) -> None:
    tree.brought_by[host], tree.depth_s[host] = send, depth_s
    for node in range(len(tree.brought_by), len(tree.fed)):
        tree.fed[node] |= arcs.feeds[host, node]


@kernel
def _regrow(
    problem: Problem, loads: Loads, haste: float, turn: np.ndarray, old: np.ndarray
) -> np.ndarray:
    """One pass over the chunks in `turn`. Returns their sends; none if a host is out of reach."""
    arcs, (hosts, nodes) = problem.arcs, problem.arcs.feeds.shape
    tree = Growth(
        np.empty(hosts, np.int64),
        np.empty(hosts),
        np.empty(nodes, np.bool_),
        np.empty(nodes),
        np.empty(nodes, np.int64),
    )
    sends = np.empty((len(problem.needs.host) + hosts, CHUNK + 1), np.int64)
    count = ripped = 0
    for chunk in turn:
        size = problem.chunks.size[chunk]
        while ripped < len(old) and old[ripped, CHUNK] == chunk:
            _charge(arcs, loads, old[ripped], size, -1.0)
            ripped += 1
        if count + hosts > len(sends):
            sends = np.concatenate((sends, sends))
        tree.brought_by[:] = ABSENT
        tree.fed[:] = False
        _join(arcs, tree, problem.chunks.root[chunk], ROOT, 0.0)
        for need in range(problem.needs.offsets[chunk], problem.needs.offsets[chunk + 1]):
            target = problem.needs.host[need]
            if tree.brought_by[target] != ABSENT:
                continue
            node = start = _search(problem, loads, tree, haste, chunk, need)
            if start < 0:
                return sends[:0]
            while node != target:  # a dictated path may cross a host that has the chunk already
                if node < hosts and tree.brought_by[node] != ABSENT:
                    start = node
                node = arcs.head[tree.next_arc[node]]
            node = start
            while node != target:
                send, depth_s = sends[count], tree.depth_s[node]
                send[:] = -1
                send[PARENT] = tree.brought_by[node]
                while send[FAR] < 0:
                    arc = tree.next_arc[node]
                    send[arcs.place[arc]], node = arc, arcs.head[arc]
                    depth_s += arcs.latency_s[arc] + size * arcs.s_per_byte[arc]
                    if node < hosts:
                        send[FAR], send[CHUNK] = node, chunk
                _charge(arcs, loads, send, size, 1.0)
                _join(arcs, tree, node, count, depth_s)
                count += 1
    return sends[:count]


def grow_trees(
    problem: Problem, haste: float, level_s: float, passes: int, expired: Callable[[], bool]
) -> Trees | None:
    """`level_s` guesses the peak load. At `haste` 1, the mean delay weighs as much as that peak.

    None if a host is out of reach, or if time runs out during the first pass.
    """
    sizes = problem.chunks.size
    shuffled = np.random.default_rng(0).permutation(len(sizes))
    turn = shuffled[np.argsort(-np.rint(np.log2(sizes[shuffled] / sizes.max())), kind="stable")]
    busy_s = np.zeros(len(problem.arcs.resource_s_per_byte))
    batches = np.array_split(
        turn, min(1 + len(problem.needs.host) // BATCH_NEEDS, MOST_BATCHES, len(turn))
    )
    sends, trees = [np.zeros((0, CHUNK + 1), np.int64)] * len(batches), None
    last = min(LAST_SHARPNESS, FIRST_SHARPNESS * 3 ** (passes - 1))
    for sharpness in np.geomspace(FIRST_SHARPNESS, last, passes):
        softness_s = level_s / sharpness
        loads = Loads(busy_s, np.exp((busy_s - level_s) / softness_s), level_s, softness_s)
        for number, batch in enumerate(batches):
            if number and expired():
                return trees
            grown = _regrow(problem, loads, haste / len(problem.needs.host), batch, sends[number])
            if not len(grown):
                return None
            sends[number] = grown.copy()
        level_s = float(busy_s.max())
        trees = Trees(_joined(sends), level_s)
        if expired():
            break
    return trees


def _joined(batches: list[np.ndarray]) -> np.ndarray:
    """Each batch numbers its sends from 0."""
    sends, counts = np.concatenate(batches), list(map(len, batches))
    firsts = np.repeat(np.cumsum(counts) - counts, counts)
    sends[:, PARENT] += firsts * (sends[:, PARENT] >= 0)
    return sends
