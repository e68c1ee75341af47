"""Candidate domains: sets of hosts that are cheap to copy within, and dear to reach."""

from __future__ import annotations

import numpy as np
from scipy.sparse.csgraph import connected_components, minimum_spanning_tree

from timeweave.model.workload import Workload
from timeweave.verify.bound import distances

LEVELS = 2  # tried for each set of prices, such as racks and buildings
LEAST_GAP = 1.5  # between the dearest step inside a domain and the cheapest between two
NOISE = 0.02  # of the median distance; smaller differences are worn links, or the solver's


def candidates(workload: Workload, prices: list[np.ndarray]) -> list[tuple[int, ...]]:
    """Divisions of the job's hosts, as a rule holds them, by single linkage under each price."""
    found: dict[tuple[int, ...], None] = {}
    for price in prices:
        apart = _distances(workload, price)
        steps = np.unique(minimum_spanning_tree(apart).data)
        gaps = steps[1:] / steps[:-1]
        for level in np.argsort(-gaps, kind="stable")[:LEVELS]:
            if gaps[level] >= LEAST_GAP:
                labels = connected_components(apart <= steps[level], directed=False)[1]
                found[named_by_first(workload, labels)] = None
    found.pop(tuple(range(len(workload.hosts))), None)
    return list(found)


def _distances(workload: Workload, price: np.ndarray) -> np.ndarray:
    """The price of a round trip between two hosts, beyond what any copy pays at its two ends."""
    topology, hosts = workload.topology, np.array(workload.hosts)
    paths = np.hstack([distance[hosts] for _, distance in distances(workload, price, hosts)])
    ports, usable = np.zeros(len(hosts)), workload.rate > 0
    for end in (topology.tail, topology.head):
        cheapest = np.full(len(topology.names), np.inf)
        np.minimum.at(cheapest, end[usable], price[usable])
        ports += cheapest[hosts]
    trips = paths + paths.T
    floor = NOISE * np.median(trips[trips > 0]) if trips.any() else 1.0
    apart = np.maximum(trips - ports - ports[:, None], floor)
    return apart / floor  # scipy takes a tiny distance for no edge


def named_by_first(workload: Workload, labels: np.ndarray) -> tuple[int, ...]:
    """A host that cannot hold a few tokens in transit is a domain by itself."""
    assert workload.experts
    hosts = list(workload.hosts)
    roomy = workload.topology.relay_buffer[hosts] >= workload.experts.least_buffer_bytes
    labels = np.where(workload.may_relay[hosts] & roomy, labels, -1 - np.arange(len(hosts)))
    _, firsts, inverse = np.unique(labels, return_index=True, return_inverse=True)
    return tuple(firsts[inverse].tolist())
