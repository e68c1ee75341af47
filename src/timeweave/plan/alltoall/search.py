"""Soft shortest paths towards one target at a time.

A node's value is `V(u) = -log(sum(exp(-cost(u, v) - V(v))))` over the nodes `v` that Dijkstra's
algorithm settled before it, and its traffic takes each arc in proportion to that arc's term. Unlike
a sum over all walks, this cannot diverge on a dense graph or underflow on a long one.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.plan.alltoall.network import Network

NEGLIGIBLE_NATS = 12.0  # an arc that is this much dearer than the best one carries nothing


class Costs(NamedTuple):
    arc: np.ndarray
    through: np.ndarray  # of passing through each node; infinite for a host that does not relay
    way_share: np.ndarray  # the part of its arc's traffic that each way takes


class _Policy(NamedTuple):
    """Where each node sends its traffic for one target: a linked list of choices."""

    value: np.ndarray
    first_choice: np.ndarray
    next_choice: np.ndarray
    choice_arc: np.ndarray
    choice_share: np.ndarray
    heap: np.ndarray
    heap_position: np.ndarray


_UNSEEN, _SETTLED = -1, -2


@kernel
def _new_policy(network: Network) -> _Policy:
    nodes, arcs = len(network.arcs_into) - 1, len(network.arc_tail)
    return _Policy(
        np.empty(nodes),
        np.empty(nodes, np.int64),
        np.empty(arcs, np.int64),
        np.empty(arcs, np.int64),
        np.empty(arcs),
        np.empty(nodes, np.int64),
        np.empty(nodes, np.int64),
    )


@inner
def _search(network: Network, costs: Costs, target: int, soft: bool, policy: _Policy) -> int:
    """Fill in the policy. Returns the number of choices, which are listed nearest first."""
    value, first_choice, next_choice, choice_arc, share, heap, position = policy
    arcs_into, arc_tail = network.arcs_into, network.arc_tail
    arc_cost, through = costs[:2]
    for node in range(len(value)):
        value[node], first_choice[node], position[node] = np.inf, -1, _UNSEEN
    value[target], heap[0] = 0.0, target
    heap_size, choices, unvisited = 1, 0, 0
    slack = NEGLIGIBLE_NATS if soft else 0.0
    while True:
        if heap_size:
            node = heap[0]
            heap_size -= 1
            moved, hole = heap[heap_size], 0
            while 2 * hole + 1 < heap_size:
                child = 2 * hole + 1
                child += child + 1 < heap_size and value[heap[child + 1]] < value[heap[child]]
                if value[heap[child]] >= value[moved]:
                    break
                heap[hole], position[heap[child]], hole = heap[child], hole, child
            heap[hole], position[moved] = moved, hole
        else:  # hosts that do not relay never enter the heap, and are settled last
            while unvisited < len(value) and position[unvisited] == _SETTLED:
                unvisited += 1
            if unvisited == len(value):
                return choices
            node = unvisited
        position[node] = _SETTLED

        if first_choice[node] >= 0:
            total, choice = 0.0, first_choice[node]
            while choice >= 0:
                excess = share[choice] - value[node]
                share[choice] = 1.0 if excess == 0 else np.exp(-excess)
                total += share[choice]
                choice = next_choice[choice]
            if total != 1.0:
                value[node] -= np.log(total)
                choice = first_choice[node]
                while choice >= 0:
                    share[choice] /= total
                    choice = next_choice[choice]

        onward = 0.0 if node == target else value[node] + through[node]
        if onward == np.inf:
            continue
        for arc in range(arcs_into[node], arcs_into[node + 1]):
            tail, offer = arc_tail[arc], onward + arc_cost[arc]
            if offer >= value[tail] + slack or position[tail] == _SETTLED:
                continue
            if soft:
                choice_arc[choices], share[choices] = arc, offer
                next_choice[choices], first_choice[tail] = first_choice[tail], choices
                choices += 1
            if offer < value[tail]:
                value[tail] = offer
                if through[tail] < np.inf:
                    hole = position[tail]
                    if hole == _UNSEEN:
                        hole, heap_size = heap_size, heap_size + 1
                    while hole and value[heap[(hole - 1) >> 1]] > offer:
                        parent = (hole - 1) >> 1
                        heap[hole], position[heap[parent]], hole = heap[parent], hole, parent
                    heap[hole], position[tail] = tail, hole


@kernel
def route_demand(
    network: Network, costs: Costs, wanted: np.ndarray, targets: np.ndarray, soft: bool
) -> tuple[float, np.ndarray, int]:
    """Send `wanted[target, origin]` bytes to each of the targets.

    Returns the sum of bytes x value, each arc's bytes (if `soft`), and the flat index in `wanted`
    of a pair that has no path, or -1.
    """
    policy = _new_policy(network)
    arc_bytes, node_bytes = np.zeros(len(network.arc_tail)), np.zeros(len(policy.value))
    total, hosts = 0.0, len(wanted)
    for target in targets:
        choices = _search(network, costs, target, soft, policy)
        for node in range(len(node_bytes)):
            node_bytes[node] = wanted[target, node] if node < hosts else 0
            if node_bytes[node]:
                if policy.value[node] == np.inf:
                    return np.inf, arc_bytes, target * hosts + node
                total += node_bytes[node] * policy.value[node]
        for choice in range(choices - 1, -1, -1):
            arc = policy.choice_arc[choice]
            moved = node_bytes[network.arc_tail[arc]] * policy.choice_share[choice]
            arc_bytes[arc] += moved
            node_bytes[network.arc_head[arc]] += moved
    return total, arc_bytes, -1


@inner
def _walk(
    network: Network, costs: Costs, policy: _Policy, origin: int, target: int, ways: np.ndarray
) -> int:
    """Follow the policy at random. Returns how many ways it took."""
    node, count = origin, 0
    while node != target:
        choice, left = policy.first_choice[node], np.random.random()
        while left > policy.choice_share[choice] and policy.next_choice[choice] >= 0:
            left -= policy.choice_share[choice]
            choice = policy.next_choice[choice]
        arc = policy.choice_arc[choice]
        way, last_way = network.arc_ways[arc], network.arc_ways[arc + 1] - 1
        left = np.random.random() if way < last_way else 0.0
        while left > costs.way_share[way] and way < last_way:
            left -= costs.way_share[way]
            way += 1
        node, ways[count] = network.arc_head[arc], way
        count += 1
    return count


@kernel
def sample_paths(
    network: Network, costs: Costs, draws: np.ndarray, targets: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Walk the soft flow `draws[target, origin]` times, and keep each pair's distinct paths.

    Returns each path's pair, as a flat index in `draws`, its number of links, and the links.
    """
    policy, most = _new_policy(network), 0
    for target in targets:
        for origin in range(len(draws)):
            most += draws[target, origin]
    pair, fingerprint = np.empty(most, np.int64), np.empty(most, np.int64)
    length, links = np.empty(most, np.int32), np.empty(4 * most, np.int32)
    ways, paths, used = np.empty(len(policy.value), np.int64), 0, 0
    for target in targets:
        _search(network, costs, target, True, policy)
        np.random.seed(target)
        for origin in range(len(draws)):
            first_path = paths
            for _ in range(draws[target, origin]):
                count, mixed = _walk(network, costs, policy, origin, target, ways), 0
                for way in ways[:count]:
                    mixed = mixed * 1_000_003 + way + 1
                twin = first_path
                while twin < paths and fingerprint[twin] != mixed:
                    twin += 1
                if twin < paths:
                    continue
                start = used
                for way in ways[:count]:
                    for at in range(network.way_offsets[way], network.way_offsets[way + 1]):
                        if used == len(links):
                            links = np.concatenate((links, links))
                        links[used] = network.way_links[at]
                        used += 1
                pair[paths], length[paths] = target * len(draws) + origin, used - start
                fingerprint[paths] = mixed
                paths += 1
    return pair[:paths], length[:paths], links[:used]
