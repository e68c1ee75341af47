"""The workload that a task asks for."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from typing import TypeVar

import numpy as np

from timeweave.control.planning.sharing import with_buffer_shares, with_buffers
from timeweave.control.state.demands import workload_of
from timeweave.control.workers import tasks
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.protocol.cutter import DEAD_BYTES_PER_S
from timeweave.protocol.exchange.compiled import EDGE_BYTES

WIDER_SHARES = (1 / 8, 1.0)  # the least of every link, for a job that has no schedule on its own

T = TypeVar("T")


@lru_cache(maxsize=2)
def cluster_topology(text: bytes, slowdown: float = 1.0) -> Topology:
    return decode_topology(text).slowed(slowdown) if slowdown != 1 else decode_topology(text)


def on_enough(problem: tasks.Problem, find: Callable[[Workload], T]) -> T:
    """Shares are only a forecast, so a job that can be planned alone is never refused for them."""
    basis, least = problem.basis, 0.0
    for wider in WIDER_SHARES:
        try:
            return find(check_workload(workload_for(problem, least)))
        except (InputError, InvalidSchedule):
            if (basis.shares[basis.factors > 0] >= 1).all() and (least or not problem.rooms):
                raise
            least = wider
    return find(check_workload(workload_for(problem, least)))


def workload_for(problem: tasks.Problem, least_share: float = 0.0) -> Workload:
    """The demand on the rates and relay buffers that are really the job's. It is not checked."""
    topology, basis = cluster_topology(problem.topology, problem.slowdown), problem.basis
    shares = np.maximum(basis.shares, least_share)
    topology = with_buffer_shares(topology, shares)
    if problem.rooms and not least_share:
        own = [topology.index[host] for host in problem.demand.hosts]
        buffers = topology.relay_buffer // problem.outside_parts
        buffers[own] = np.minimum(topology.relay_buffer[own], problem.rooms)
        topology = with_buffers(topology, buffers)
    part = basis.factors * shares
    closed = part == 0
    if (part[~closed] != 1).any():
        topology = topology.with_rates(topology.rate * np.where(closed, 1, part))
    workload = workload_of(problem.demand, topology, problem.matrix)
    # Agents keep off what the job avoids, but may use the other closed links as soon as they open.
    lapsed = closed & (topology.rate > 0)
    lapsed[list(workload.avoid_links)] = False
    if lapsed.any():
        marked = topology.with_rates(np.where(lapsed, DEAD_BYTES_PER_S / 2, topology.rate))
        workload = replace(workload, topology=marked)
    # Spread traffic can speed up on the same routes while the other jobs idle.
    contended = bool(((shares > 0) & (shares < 1)).any())
    avoided = tuple(np.flatnonzero(closed & (topology.rate > 0)).tolist())
    varying = workload.varying or contended
    # On very slow links a message costs more in headers than in an agent's time.
    headers_s = EDGE_BYTES / float(np.median(topology.rate[~closed])) if not closed.all() else 0
    cost_s = max(workload.message_cost_s, headers_s)
    no_relay = {*workload.no_relay, *(topology.index[host] for host in basis.no_relay)}
    workload = replace(workload, avoid_links=avoided, no_relay=tuple(sorted(no_relay)))
    return replace(workload, varying=varying, message_cost_s=cost_s)
