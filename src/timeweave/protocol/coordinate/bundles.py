"""The links that the coordinator can tell apart.

While many connections are blind, a frame's path names only a *bundle* at each hop between switches:
the links that a hash may have chosen. The coordinator then takes each bundle for one link, named by
its first. Senders even out a bundle (`rehash`).
"""

from __future__ import annotations

import numpy as np

from timeweave.model.topology import Topology
from timeweave.protocol import tuning
from timeweave.protocol.coordinate.links import Links
from timeweave.protocol.coordinate.switches import Switches
from timeweave.protocol.fabric import Fabric


def bundle_leaders(topology: Topology) -> np.ndarray:
    """For each link, the first of its bundle: the links one way between a switch and those above.

    Above the leaves, switches that serve the same lower one count as one, as a hash chose them too.
    """
    tail, head, hosts = topology.tail, topology.head, len(topology.hosts)
    level = np.where(np.arange(len(topology.names)) < hosts, 0, len(topology.names))
    family, height = np.arange(len(level)), 0
    while (rising := (level[tail] == height) & (level[head] > height)).any():
        level[head[rising]] = height = height + 1
        while height > 1:
            least, before = np.full(len(level), len(level)), family.copy()
            np.minimum.at(least, family[tail[rising]], family[head[rising]])
            np.minimum.at(family, head[rising], least[family[tail[rising]]])
            if (family == before).all():
                break
    slope, links = np.sign(level[head] - level[tail]), np.arange(len(tail))
    keys = np.array(
        [slope, np.where(slope < 0, -1, family[tail]), np.where(slope > 0, -1, family[head])]
    )
    keys[0] = np.where(np.minimum(tail, head) < hosts, 2 + links, slope)
    _, first, bundle = np.unique(keys, axis=1, return_index=True, return_inverse=True)
    return first[bundle]


class Bundles:
    """Unless `blind`, each link is a bundle by itself."""

    def __init__(self, fabric: Fabric, blind: bool) -> None:
        topology, count = fabric.topology, len(fabric.rate)
        self.blind, self._rate = blind, np.maximum(topology.rate, 1e-9)
        self.leader = leader = bundle_leaders(topology) if blind else np.arange(count)
        sizes = np.bincount(leader, minlength=count)
        self._total = np.bincount(leader, self._rate, count)[leader]
        ceiling = np.full(count, np.inf)  # a hash would overrun the one that is held back most
        np.minimum.at(ceiling, leader, topology.ceiling * sizes[leader])
        usable = fabric.efficiency * (1 - tuning.ACKNOWLEDGEMENTS)
        cables = np.maximum(sizes, topology.bond)  # a bond is a bundle too
        slack = np.where(cables > 1, cables * tuning.BUNDLE_QUEUES, 1)
        rates = self._total * usable, ceiling[leader].clip(1e-9) * usable
        self.links = Links(*rates, slack, Switches(topology, leader))

    def factors(self, by_link: np.ndarray) -> np.ndarray:
        """The share left of each bundle, from that of each link."""
        if not self.blind:
            return by_link
        left = np.bincount(self.leader, by_link * self._rate, len(by_link)) / self._total
        return np.where(self.leader == np.arange(len(left)), left.round(3), 1)

    def members(self, values: dict[int, float]) -> dict[int, float]:
        """What is said of a bundle is said of each of its links."""
        if not self.blind:
            return values
        links = np.flatnonzero(np.isin(self.leader, list(values)))
        return {link: values[int(self.leader[link])] for link in links.tolist()}
