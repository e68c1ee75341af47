"""A model of the bound that is cheap enough to evaluate millions of times.

Any certificate bounds every placement, not only the one that it was found for. So the model is a
pool of certificates, and a placement's modelled bound is the largest that they give. The pool
starts with the cuts around each host, rack and pod, and learns each certificate that it missed.
"""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np
from scipy.sparse import csgraph, csr_array

from timeweave.model.workload import Workload
from timeweave.verify.bound import distances


class Bottlenecks:
    """Hosts are numbered by their position in `free`."""

    def __init__(self, job: Workload, free: np.ndarray) -> None:
        self.job, self.free = job, free
        self.inside = np.zeros((0, len(free)), bool)  # cut x host
        self.rates = np.zeros((0, 2))  # bytes a second out of each cut, and into it
        self.tolls = np.zeros((0, len(free), len(free)), np.float32)  # seconds a byte, by prices
        topology = job.topology
        self._add_parts(np.arange(len(topology.names)))
        for part in tiers(job):
            self._add_parts(part)
        between_hosts = np.maximum(topology.tail, topology.head) < len(topology.hosts)
        if job.collective == "all-to-all" and job.rate[between_hosts].any():
            self.learn(np.ones(len(job.rate)))  # where hosts relay, hops are what costs

    def learn(self, certificate: np.ndarray) -> None:
        if self.job.collective != "all-to-all":
            self._add_parts(certificate.astype(np.int64))
            return
        price = certificate / (certificate * self.job.rate).sum()
        toll = np.hstack([block[self.free] for _, block in distances(self.job, price, self.free)]).T
        joined = np.isfinite(toll)  # other pairs are only dear, since they may have no bytes
        toll[~joined] = len(toll) * toll[joined].max(initial=0)
        self.tolls = np.concatenate([self.tolls, toll[None].astype(np.float32, order="C")])

    def _add_parts(self, part: np.ndarray) -> None:
        """Add a cut around each part of a partition of the nodes that splits the free hosts."""
        tail, head = part[self.job.topology.tail], part[self.job.topology.head]
        crossing = self.job.rate * (tail != head)
        rates = np.stack([np.bincount(end, crossing, len(part)) for end in (tail, head)], axis=1)
        parts = np.unique(part[self.free])
        if len(parts) > 1:
            self.inside = np.vstack([self.inside, parts[:, None] == part[self.free]])
            self.rates = np.vstack([self.rates, rates[parts]])


def label_islands(job: Workload, links: np.ndarray, connection: str = "weak") -> np.ndarray:
    """For each node, a label that it shares with the nodes that these links join it to."""
    topology = job.topology
    ends = (topology.tail[links], topology.head[links])
    graph = csr_array((np.ones(len(ends[0])), ends), (len(topology.names),) * 2)
    return csgraph.connected_components(graph, connection=connection)[1]


def tiers(job: Workload) -> Iterator[np.ndarray]:
    """Racks, then pods and so on: what stays joined without the switches above each height.

    Switches of one height that are cabled to each other, as in a dragonfly, make a tier too.
    """
    topology, usable = job.topology, job.rate > 0
    tail, head = topology.tail[usable], topology.head[usable]
    height = np.where(np.arange(len(topology.names)) < len(topology.hosts), 0, len(topology.names))
    for step in range(len(topology.switches)):
        above = np.append(head[height[tail] == step], tail[height[head] == step])
        above = above[height[above] > step]
        if not len(above):
            break
        height[above] = step + 1
    reach = height[topology.tail] + height[topology.head]
    for limit in np.unique(reach[usable & (reach > 0)]):
        yield label_islands(job, usable & (reach > 0) & (reach <= limit))
