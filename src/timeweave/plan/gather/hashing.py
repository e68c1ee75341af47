"""What a lane may count on where switches hash flows, so that no sender can choose among paths."""

from __future__ import annotations

from dataclasses import replace
from itertools import product

import numpy as np

from timeweave.model.routes import RouteTable
from timeweave.model.workload import Workload
from timeweave.plan.gather.cuts import FlowGraph
from timeweave.plan.gather.network import Network

TRUNK_SHARES = (1 / 8, 1 / 6, 1 / 4, 1 / 3, 1 / 2, 3 / 4)
MARGIN = 1.15  # over what the bound asks of the trunks, so that the flood is not cramped


def as_hashed(workload: Workload) -> Workload:
    """Under ECMP, the workload with the rates to plan for; else the workload itself.

    Few fat flows collide badly, so trunks get the least share of their rates that the bound allows.
    """
    topology = workload.topology
    if topology.routing != "ecmp":
        return workload
    is_port = np.minimum(topology.tail, topology.head) < len(topology.hosts)
    rate = _evened(workload, is_port)

    def with_trunks_at(share: float) -> Workload:
        return replace(workload, topology=topology.with_rates(np.where(is_port, 1, share) * rate))

    def seconds(share: float) -> float:
        return FlowGraph.physical(Network.of(with_trunks_at(share))).tightest()[0]

    best_s = seconds(1) * (1 + 1e-6)
    return with_trunks_at(next((s for s in TRUNK_SHARES if seconds(s / MARGIN) <= best_s), 1))


def _evened(workload: Workload, is_port: np.ndarray) -> np.ndarray:
    """The rates, with each trunk no faster than any that a flow may take instead.

    Equal-cost paths get equal shares, so together they carry their number times the slowest. Lanes
    that fit these rates fit whichever paths they name, and steer only by their ports.
    """
    topology = workload.topology
    table, hosts, true_rate = RouteTable(topology), len(topology.hosts), workload.rate.tolist()
    edges = np.unique(topology.tail[is_port & (topology.tail >= hosts)]).tolist()
    alternatives: set[tuple[int, ...]] = set()
    for first, last in product(edges, edges):
        paths = [path for path in table.paths(first, last) if all(true_rate[k] for k in path)]
        alternatives.update(zip(*paths, strict=True))  # hop by hop
    rate = topology.rate.copy()
    for links in map(list, alternatives):
        rate[links] = np.minimum(rate[links], topology.rate[links].min())
    return rate
