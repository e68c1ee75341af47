"""The running cluster as a topology that the offline tools can read."""

from __future__ import annotations

from dataclasses import replace
from itertools import compress
from urllib.parse import quote

import numpy as np

from timeweave.cli.service import Service
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology
from timeweave.model.workload import Workload
from timeweave.remote.admin import LiveTopology

DEAD_PART = 1e-6  # of its rate, for a link that must keep its place in the list


def fetch(service: Service, for_job: str = "") -> LiveTopology:
    return service.call("GET", f"/v1/topology?job={quote(for_job, safe='')}", into=LiveTopology)


def measured(live: LiveTopology) -> Topology:
    """A cable is left out if it is drained, or dead in a direction that it has."""
    topology = _scaled(live, np.array(live.working))
    is_down = (np.array(live.working) == 0) & (topology.rate > 0)
    links = compress(topology.links, ~is_down.reshape(-1, 2).any(axis=1))
    return replace(topology, links=tuple(links))


def left_for_a_job(live: LiveTopology) -> Topology:
    """Every cable stays, since a workload may name it."""
    return _scaled(live, np.multiply(live.working, live.shares))


def still_joined(live: LiveTopology, hosts: list[int]) -> list[int]:
    """Of each part of the cluster that dead or drained cables have split, its largest piece."""
    from timeweave.plan.place.search import usable_hosts

    whole, working = (
        Workload(it, "all-to-all", (), ()) for it in (left_for_a_job(live), measured(live))
    )
    largest = {
        host for part in usable_hosts(whole, hosts) for host in usable_hosts(working, part)[0]
    }
    return [host for host in hosts if host in largest]


def _scaled(live: LiveTopology, parts: np.ndarray) -> Topology:
    topology = decode_topology(bytes(live.topology))
    rate = np.where(parts == 1, topology.wire_rate, topology.rate * parts.clip(DEAD_PART))
    return topology.with_rates(rate)
