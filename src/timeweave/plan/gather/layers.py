"""Shallow trees, with an epoch for each hop: the planner for few epochs or few relays.

It is slower than a flood, but it finds a schedule whenever the routes hold one, and can do so in
the fewest epochs.
"""

from __future__ import annotations

import numpy as np

from timeweave.errors import InputError
from timeweave.kernel import inner, kernel
from timeweave.plan.gather.draft import MANY_CHUNKS, Chunks, Draft, Routes
from timeweave.plan.gather.fabric import Fabric, expand, trace
from timeweave.plan.gather.network import Network
from timeweave.plan.ragged import group_by

CHOICES = 8  # distant routes compared for each port that a send could arrive on
CHUNKS_A_TREE = 8  # for each MANY_CHUNKS that there are
EPOCH, UP, CLASS, DOWN = range(4)


@inner
def _compare(
    fabric: Fabric,
    key: tuple[int, int, int],
    size: int,
    busy_s: np.ndarray,
    path: np.ndarray,
    cost: np.ndarray,
    tree: np.ndarray,
) -> bool:
    """Keep this route if its fullest links are the emptiest yet. Returns whether it exists."""
    length, host, load = trace(fabric, key[0], key[1], key[2], path), fabric.head[key[2]], 0.0
    for hop in range(length):
        load += (busy_s[path[hop]] + size / fabric.rate[path[hop]]) ** 8
    if length > 0 and load < cost[host]:
        cost[host] = load
        tree[host, UP], tree[host, CLASS], tree[host, DOWN] = key
    return length > 0


@kernel
def _reach(
    fabric: Fabric,
    offers: np.ndarray,
    takes: np.ndarray,
    size: int,
    busy_s: np.ndarray,
    tree: np.ndarray,
) -> np.ndarray:
    """Add a layer to a tree, from hosts that offer to hosts that take. Returns those reached."""
    tail, head, classes = fabric.tail, fabric.head, fabric.next_link.shape[1]
    cost, path = np.full(len(takes), np.inf), np.empty(len(fabric.edge_of) + 2, np.int64)
    for cable in fabric.cables:
        if offers[tail[cable]] and takes[head[cable]]:
            _compare(fabric, (cable, 0, cable), size, busy_s, path, cost, tree)
    ups = fabric.ups[offers[tail[fabric.ups]]]
    for edge in range(len(fabric.edges) if len(ups) else 0):
        near = ups[head[ups] == fabric.edges[edge]]
        for down in fabric.downs[fabric.first_down[edge] : fabric.first_down[edge + 1]]:
            if not takes[head[down]]:
                continue
            for up in near:
                _compare(fabric, (up, 0, down), size, busy_s, path, cost, tree)
            tried, turned = 0, np.random.randint(len(ups) * classes)
            for step in range(len(ups) * classes):
                route_class, at = divmod((turned + step) % (len(ups) * classes), len(ups))
                key = (ups[at], route_class, down)
                tried += _compare(fabric, key, size, busy_s, path, cost, tree)
                if tried == CHOICES:
                    break
    return cost < np.inf


@kernel
def _envoys(fabric: Fabric, origin: int, able: np.ndarray, led_s: np.ndarray) -> np.ndarray:
    """The least used host at each switch that has neither the origin nor another envoy."""
    chosen, covered = np.zeros(len(able), np.bool_), np.zeros(len(fabric.edges), np.bool_)
    homes = fabric.edge_of[fabric.head[fabric.ups]]
    covered[homes[fabric.tail[fabric.ups] == origin]] = True
    for edge in range(len(covered)):
        envoy = -1
        for up in fabric.ups[fabric.first_up[edge] : fabric.first_up[edge + 1]]:
            host = fabric.tail[up]
            if not covered[edge] and able[host] and (envoy < 0 or led_s[host] < led_s[envoy]):
                envoy = host
        if envoy >= 0:
            ports = fabric.tail[fabric.ups] == envoy
            chosen[envoy], covered[homes[ports]] = True, True
            led_s[envoy] += 1 / fabric.rate[fabric.ups[ports]].sum()
    return chosen


def _grow_tree(
    network: Network,
    fabric: Fabric,
    origin: int,
    size: int,
    busy_s: np.ndarray,
    led_s: np.ndarray | None,
) -> np.ndarray:
    """For each host, (layer or -1, up port, class, down port) of the send that reaches it."""
    tree = np.full((network.host_count, 4), -1, np.int64)
    able = network.relays & (network.room >= size)
    root = np.arange(network.host_count) == origin
    offers, lacking, layer = root, ~root, 0
    while offers.any() and (lacking & network.in_job).any():
        takes = lacking
        if led_s is not None and layer == 0:
            takes = _envoys(fabric, origin, able & network.in_job, led_s)
        reached = _reach(fabric, offers, takes, size, busy_s, tree)
        tree[reached, EPOCH] = layer
        offers = (reached & able) | (root & (takes is not lacking))
        lacking, layer = lacking & ~reached, layer + 1
    if (lacking & network.in_job).any():
        because = f" on the fabric's routes, through relays with room for a chunk of {size} bytes"
        raise network.unreachable(origin, int(np.argmax(lacking & network.in_job)), because)
    _prune_and_load(fabric, network.in_job, size, busy_s, tree)
    return tree


@kernel
def _prune_and_load(
    fabric: Fabric, in_job: np.ndarray, size: int, busy_s: np.ndarray, tree: np.ndarray
) -> None:
    """Drop the sends that lead to no member, and add the rest to their links."""
    useful, path = np.zeros(len(tree), np.bool_), np.empty(len(fabric.edge_of) + 2, np.int64)
    for member in range(len(tree)):
        host = member
        while in_job[member] and tree[host, EPOCH] >= 0 and not useful[host]:
            useful[host] = True
            for hop in range(
                trace(fabric, tree[host, UP], tree[host, CLASS], tree[host, DOWN], path)
            ):
                busy_s[path[hop]] += size / fabric.rate[path[hop]]
            host = fabric.tail[tree[host, UP]]
    for host in range(len(tree)):
        if not useful[host]:
            tree[host, EPOCH] = -1


def _delays(network: Network, chunks: Chunks, trees: np.ndarray, epochs: int) -> np.ndarray:
    """The epoch in which each tree starts: spread over those allowed, and later if relays are full.

    A relay holds a chunk in the epoch that brings it and in the next.
    """
    depth = int(trees[:, :, EPOCH].max()) + 1
    delays = np.arange(len(trees)) * max(epochs - depth + 1, 1) // len(trees)
    _put_off(trees, network.tail, network.room, chunks.origin, chunks.size, depth, delays)
    return delays


@kernel
def _put_off(
    trees: np.ndarray,
    tail: np.ndarray,
    room: np.ndarray,
    origin: np.ndarray,
    size: np.ndarray,
    depth: int,
    delays: np.ndarray,
) -> None:
    """Raise each of the delays to no less than the one before, and until its relays have room."""
    held, delay = np.zeros((depth, len(room)), np.int64), 0  # by epoch, in a ring
    for chunk, tree in enumerate(trees):
        sends = np.zeros(len(room), np.bool_)
        for host in range(len(room)):
            if tree[host, EPOCH] >= 0:
                sends[tail[tree[host, UP]]] = True
        sends[origin[chunk]] = False
        relays = np.nonzero(sends)[0]
        while True:
            fits = delay >= delays[chunk]
            for relay in relays:
                for layer in range(tree[relay, EPOCH], tree[relay, EPOCH] + 2):
                    fits &= held[(delay + layer) % depth, relay] + size[chunk] <= room[relay]
            if fits:
                break
            held[delay % depth] = 0
            delay += 1
        for relay in relays:
            for layer in range(tree[relay, EPOCH], tree[relay, EPOCH] + 2):
                held[(delay + layer) % depth, relay] += size[chunk]
        delays[chunk] = delay


def _grow_trees(
    network: Network, fabric: Fabric, chunks: Chunks, envoys: bool, most: int | None
) -> np.ndarray:
    """By chunk. Where those are many, each tree serves a run of its origin's."""
    count = len(chunks.size)
    run = max(CHUNKS_A_TREE * (count // MANY_CHUNKS), count // (most or count), 1)
    first, order = group_by(chunks.origin, network.host_count)
    place = np.arange(count) - first[chunks.origin[order]]
    starts = np.flatnonzero(place % run == 0)
    sizes = np.maximum.reduceat(chunks.size[order], starts)
    busy_s, led_s = np.zeros(len(network.rate)), np.zeros(network.host_count) if envoys else None
    trees = np.empty((count, network.host_count, 4), np.int32)
    runs = np.split(order, starts[1:])
    for at in np.argsort(order[starts]):
        origin = int(chunks.origin[runs[at][0]])
        trees[runs[at]] = _grow_tree(network, fabric, origin, int(sizes[at]), busy_s, led_s)
    return trees


def plan_layers(
    network: Network,
    fabric: Fabric,
    chunks: Chunks,
    epochs: int | None,
    envoys: bool,
    most_trees: int | None = None,
) -> Draft:
    """Trees of fewest hops or, with `envoys`, trees that first go to one host at each switch."""
    _seed()
    trees = _grow_trees(network, fabric, chunks, envoys, most_trees)
    # More epochs than a shard has chunks would leave most hosts idle in each.
    rounds = len(trees) // len(network.workload.hosts) if envoys else 0
    delays = _delays(network, chunks, trees, min(epochs or rounds + 1, rounds + 1))
    chunk, host = np.nonzero(trees[:, :, EPOCH] >= 0)
    layer, *key = trees[chunk, host].astype(np.int64).T
    epoch = layer + delays[chunk]
    if epochs is not None and epoch.max() >= epochs:
        raise InputError(
            f"{epochs} epochs are too few: the hops between these hosts, within their relay "
            f"buffers, take {epoch.max() + 1}"
        )
    shape = (len(network.rate), fabric.next_link.shape[1] + 1, len(network.rate))
    distinct, route = np.unique(np.ravel_multi_index(key, shape), return_inverse=True)
    routes = Routes(network, expand(fabric, np.transpose(np.unravel_index(distinct, shape))))
    draft = Draft(routes, chunks, chunk, route, epoch, epoch + 1, "shallow trees")
    return draft.forwards(0).off_the_grid(0, gaps=True)


@kernel
def _seed() -> None:
    """Compiled code has a generator of its own in each thread, which only it can seed."""
    np.random.seed(0)
