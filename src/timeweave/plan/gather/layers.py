"""The planner of last resort: a tree of fewest hops for each chunk, and an epoch for each hop.

It is slower than a flood, but it finds a schedule whenever the routes hold one, and uses the fewest
epochs. That matters when few hosts may relay, or few epochs are allowed.
"""

from __future__ import annotations

import numpy as np

from timeweave.errors import InputError
from timeweave.kernel import kernel
from timeweave.plan.gather.draft import Chunks, Draft, Routes
from timeweave.plan.gather.fabric import Fabric, expand, walk
from timeweave.plan.gather.network import Network

CHOICES = 8  # routes compared for each send


@kernel
def _grow_trees(
    fabric: Fabric, origin: np.ndarray, size: np.ndarray, in_job: np.ndarray, room: np.ndarray
) -> np.ndarray:
    """`[chunk, host]` holds (epoch, up port, class, down port) of the send that reaches the host.

    The epoch is -1 where there is none. Each send takes, of a few routes from the tree's last
    layer, the one whose fullest link is emptiest. A tree starts no earlier than the one before it,
    and as much later as its relays need to have room.
    """
    np.random.seed(0)
    tail, head, hosts, edges = fabric.tail, fabric.head, fabric.host_count, len(fabric.edges)
    classes = fabric.next_link.shape[1]
    sends = np.full((len(size), hosts, 4), -1, np.int32)
    busy_s = np.zeros(len(tail))
    path = np.empty(len(fabric.edge_of) + 2, np.int64)
    held, delay = np.zeros((hosts + 1, hosts), np.int64), 0  # by epoch from `delay`, and host
    for chunk in range(len(size)):
        tree, depth = sends[chunk], np.full(hosts, -1)
        depth[origin[chunk]] = 0
        for layer in range(hosts):
            offers = (depth == layer) & ((room >= size[chunk]) | (layer == 0))
            if not offers.any() or (depth[in_job] >= 0).all():
                break
            ups = fabric.ups[offers[tail[fabric.ups]]]
            cost = np.full(hosts, np.inf)
            for cable in fabric.cables:
                host, load = head[cable], busy_s[cable] + size[chunk] / fabric.rate[cable]
                if offers[tail[cable]] and depth[host] < 0 and load < cost[host]:
                    cost[host] = load
                    tree[host, 1], tree[host, 2], tree[host, 3] = cable, 0, cable
            for last in range(edges if len(ups) else 0):
                for down in fabric.downs[fabric.first_down[last] : fabric.first_down[last + 1]]:
                    host, tried, turned = head[down], 0, np.random.randint(len(ups) * classes)
                    for step in range(len(ups) * classes if depth[host] < 0 else 0):
                        route_class, up = divmod((turned + step) % (len(ups) * classes), len(ups))
                        up = ups[up]
                        length = walk(fabric, fabric.edge_of[head[up]], last, route_class, path)
                        if length >= 0:
                            path[length], path[length + 1] = up, down
                            load = 0.0
                            for link in path[: length + 2]:
                                load += (busy_s[link] + size[chunk] / fabric.rate[link]) ** 8
                            if load**0.125 < cost[host]:
                                cost[host] = load**0.125
                                tree[host, 1], tree[host, 2], tree[host, 3] = up, route_class, down
                            tried += 1
                            if tried == CHOICES:
                                break
            depth[cost < np.inf] = layer + 1

        useful, forwards = np.zeros(hosts, np.bool_), np.zeros(hosts, np.bool_)
        for member in np.flatnonzero(in_job & (depth > 0)):
            host = member
            while depth[host] > 0 and not useful[host]:
                useful[host] = True
                up, route_class, down = tree[host, 1], tree[host, 2], tree[host, 3]
                length, path[0] = 1, up
                if up != down:
                    first, last = fabric.edge_of[head[up]], fabric.edge_of[tail[down]]
                    length = walk(fabric, first, last, route_class, path) + 2
                    path[length - 2], path[length - 1] = up, down
                for link in path[:length]:
                    busy_s[link] += size[chunk] / fabric.rate[link]
                host = tail[up]
                forwards[host] = depth[host] > 0
        relays = np.flatnonzero(forwards)
        for host in relays:
            while max(held[depth[host] - 1 :, host]) + size[chunk] > room[host]:
                for epoch in range(hosts):
                    held[epoch] = held[epoch + 1]
                delay += 1
        for host in relays:
            held[depth[host] - 1, host] += size[chunk]
            held[depth[host], host] += size[chunk]
        for host in np.flatnonzero(useful):
            tree[host, 0] = delay + depth[host] - 1
    return sends


def plan_layers(network: Network, fabric: Fabric, chunks: Chunks, epochs: int | None) -> Draft:
    room = network.room * network.relays
    sends = _grow_trees(fabric, chunks.origin, chunks.size, network.in_job, room)
    missed = network.in_job & (sends[:, :, 0] < 0)
    missed[np.arange(len(missed)), chunks.origin] = False
    if missed.any():
        lost, host = np.argwhere(missed)[0].tolist()
        because = f" on the fabric's routes, through relays with room for {chunks.size[lost]} bytes"
        raise network.unreachable(chunks.origin[lost], host, because)
    chunk, host = np.nonzero(sends[:, :, 0] >= 0)
    epoch, *key = sends[chunk, host].astype(np.int64).T
    if epochs is not None and epoch.max() >= epochs:
        raise InputError(
            f"{epochs} epochs are too few: the hops between these hosts, within their relay "
            f"buffers, take {epoch.max() + 1}"
        )
    shape = (len(network.rate), fabric.next_link.shape[1] + 1, len(network.rate))
    distinct, route = np.unique(np.ravel_multi_index(key, shape), return_inverse=True)
    keys = np.transpose(np.unravel_index(distinct, shape)).tolist()
    routes = Routes(network, [expand(fabric, *key) for key in keys])
    draft = Draft(routes, chunks, chunk, route, epoch, epoch + 1, "trees of fewest hops")
    return draft.forwards(0).off_the_grid(0, gaps=True)
