"""Paths through relays, for pairs whose routes are dear or that have none.

A search runs over hosts and the switches that they are plugged into. Each such switch is two nodes:
the *first* of a route, which leads over a trunk, and the *last*, which leads to its hosts. On a
large fabric it follows only a sample of the trunks and hosts, in which near ones are likelier.
"""

from __future__ import annotations

from heapq import heappop, heappush
from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.graph import NO_LINK
from timeweave.model.workload import Workload
from timeweave.plan.joint.balance import DOWN, PATH, UP, Flow, Pairs, Prices, add, cost_of, pour
from timeweave.plan.joint.tuning import (
    DETOUR_GAIN,
    RELAY_TOLL,
    SAMPLED_HOSTS,
    SAMPLED_TRUNKS,
    SEARCHED_NODES,
)
from timeweave.plan.joint.ways import Ways, ways_among_all
from timeweave.plan.ragged import group_by


class Relays(NamedTuple):
    ways: Ways  # between any two hosts
    nearest: np.ndarray  # for each switch, all of them in the order of their hops from it
    first_down: np.ndarray  # by switch
    downs: np.ndarray  # its links to hosts
    head: np.ndarray  # by link
    cabled: bool  # some hosts are joined directly, so a search must try them all
    able: np.ndarray  # [call, host]: whether it may pass that call's bytes on
    call: np.ndarray  # by pair


class _Labels(NamedTuple):
    """By node: hosts, then first switches, then last ones."""

    cost: np.ndarray
    links: np.ndarray  # on its way from the source
    before: np.ndarray
    via: np.ndarray  # the link, or the trunk's path, from that node
    search: np.ndarray  # the number of the one that wrote these


def relays_for(
    shared: Workload, source: np.ndarray, target: np.ndarray, able: np.ndarray, call: np.ndarray
) -> Relays:
    ways, head = ways_among_all(shared, source, target), shared.topology.head
    ports, lengths = ways.ports, np.append((ways.paths != NO_LINK).sum(axis=1), 0)
    hops = np.where(np.diff(ways.first_path), lengths[ways.first_path[:-1]], np.inf)[ways.trunk.T]
    nearest = np.argsort(hops + np.random.default_rng(0).random(hops.shape), kind="stable")
    first_down, order = group_by(ports.far_end[ports.ins], len(nearest))
    cabled = bool((ports.far_end[ports.outs] < 0).any())
    nearest = np.ascontiguousarray(nearest)
    return Relays(ways, nearest, first_down, ports.ins[order], head, cabled, able, call)


@kernel
def offer_detours(
    relays: Relays,
    pairs: Pairs,
    flow: Flow,
    prices: Prices,
    order: np.ndarray,
    most_work: int,
    seed: int,
) -> int:
    """Move grains to the cheaper paths that it finds, until it has done so much work.

    A pair that has no route yet gets all of its grains on one, if the flow's rows can hold any.
    """
    nodes = relays.able.shape[1] + 2 * len(relays.nearest)
    marks = np.zeros((4, nodes), np.int64)
    labels = _Labels(np.zeros(nodes), marks[0], marks[1], marks[2], marks[3])
    work, number = 0, 0
    np.random.seed(seed)
    for pair in order:
        routes, grains = flow.routes[pair], flow.grains[pair]
        is_new, least, free = routes[0, UP] == NO_LINK, np.inf, -1
        for slot in range(len(grains) - 1, -1, -1):
            if grains[slot]:
                least = min(least, cost_of(routes[slot], prices.price))
            else:
                free = slot
        if work > most_work or free < 0:
            continue
        toll = (
            RELAY_TOLL * cost_of(routes[0], prices.price) if least == np.inf else RELAY_TOLL * least
        )
        for _ in range(1 + is_new):  # the cheapest may be too long, so the shortest comes next
            number += 1
            limits = DETOUR_GAIN * least, toll, routes.shape[1], is_new
            work += _search(relays, pair, prices.price, labels, number, *limits)
            if labels.search[relays.ways.ports.target[pair]] == number:
                _trace(relays, pair, labels, routes[free])
                if is_new:
                    grains[free] = pairs.grains[pair]
                    add(routes[free], grains[free] * pairs.grain_bytes[pair], prices)
                pour(routes, grains, free, pairs.grain_bytes[pair], prices)
                break
            toll = 1e6 * prices.price.max() if is_new else toll
    return work


@kernel
def _search(
    relays: Relays,
    pair: int,
    price: np.ndarray,
    labels: _Labels,
    number: int,
    limit: float,
    toll: float,
    most_links: int,
    tries_all: bool,
) -> int:
    """Dijkstra's, for a path under `limit` with a `toll` at each relay. Returns its work."""
    ways, ports, able = relays.ways, relays.ways.ports, relays.able[relays.call[pair]]
    hosts, switches = len(able), len(relays.nearest)
    source, target = ports.source[pair], ports.target[pair]
    entries = ports.ins[ports.first_in[target] : ports.first_in[target + 1]]
    costs, links, befores, vias, searches = labels
    costs[source], links[source], searches[source] = 0.0, 0, number
    heap, work, searched = [(0.0, source)], 0, 0

    def reach(node: int, onward: int, cost: float, via: int, more: int) -> None:
        is_cheaper = searches[onward] != number or cost < costs[onward]
        if cost < limit and is_cheaper and links[node] + more <= most_links:
            costs[onward], links[onward], searches[onward] = cost, links[node] + more, number
            befores[onward], vias[onward] = node, via
            heappush(heap, (cost, onward))

    while heap and (searched < SEARCHED_NODES or tries_all or relays.cabled):
        cost, node = heappop(heap)
        if node == target:
            break
        if cost > costs[node]:
            continue
        searched += 1
        if node < hosts:
            for at in range(ports.first_out[node], ports.first_out[node + 1]):
                link, work = ports.outs[at], work + 1
                far = ports.far_end[link]
                if far >= 0:
                    reach(node, hosts + far, cost + price[link], link, 1)
                elif able[-1 - far] or -1 - far == target:
                    reach(node, -1 - far, cost + price[link] + toll * (-1 - far != target), link, 1)
        elif node < hosts + switches:
            samples = switches > 2 * SAMPLED_TRUNKS and not tries_all
            for turn in range(len(entries) + SAMPLED_TRUNKS if samples else switches):
                last = turn
                if samples and turn < len(entries):
                    last = ports.far_end[entries[turn]]
                elif samples:
                    centre = (
                        ports.far_end[entries[0]] if turn % 2 and len(entries) else node - hosts
                    )
                    last = near_switch(relays, centre)
                trunk = ways.trunk[last, node - hosts]
                first, count = ways.first_path[trunk], ways.first_path[trunk + 1]
                count -= first
                for step in range(min(count, ways.sampled)):
                    path, work = first + (number + step) % count, work + 1
                    more, length = cost_of(ways.paths[path], price), _length(ways.paths[path])
                    reach(node, hosts + switches + last, cost + more, path, length)
        else:
            first = relays.first_down[node - hosts - switches]
            count = relays.first_down[node - hosts - switches + 1] - first
            for link in entries:
                if ports.far_end[link] == node - hosts - switches:
                    reach(node, target, cost + price[link], link, 1)
            left, start = SAMPLED_HOSTS, np.random.randint(0, max(count, 1))
            for step in range(count):
                link, work = relays.downs[first + (start + step) % count], work + 1
                if able[relays.head[link]]:
                    reach(node, relays.head[link], cost + price[link] + toll, link, 1)
                    left -= 1
                if not (left or tries_all or relays.cabled or switches <= 2 * SAMPLED_TRUNKS):
                    break
    return work


@inner
def near_switch(relays: Relays, switch: int) -> int:
    """Drawn so that the next ten are as likely as the next hundred, and the next thousand."""
    return relays.nearest[switch, int((len(relays.nearest) + 1) ** np.random.random()) - 1]


@inner
def _length(links: np.ndarray) -> int:
    count = 0
    for link in links:
        count += link != NO_LINK
    return count


@inner
def _trace(relays: Relays, pair: int, labels: _Labels, route: np.ndarray) -> None:
    """Write the path that a search has found."""
    node, lasts = relays.ways.ports.target[pair], len(labels.cost) - len(relays.nearest)
    count = labels.links[node]
    for column in range(len(route)):
        route[column] = NO_LINK
    while node != relays.ways.ports.source[pair]:
        before, via = labels.before[node], labels.via[node]
        for hop in range(labels.links[before], labels.links[node]):
            link = relays.ways.paths[via, hop - labels.links[before]] if node >= lasts else via
            route[UP if hop == 0 else DOWN if hop == count - 1 else PATH + hop - 1] = link
        node = before
