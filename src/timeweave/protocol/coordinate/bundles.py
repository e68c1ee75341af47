"""The links that the coordinator can tell apart.

Where switches hash, a path names only a *bundle* at each hop between switches: the links that the
hash may choose. Datagrams even out a bundle by themselves, so paces take it for one link, named by
its first.

In a large fabric it also leaves out the links that its own hosts have no use for, so that a round's
work follows its groups and not the cluster.
"""

from __future__ import annotations

from weakref import WeakKeyDictionary

import numpy as np
from cachetools import cached

from timeweave.model.topology import Topology
from timeweave.protocol import tuning
from timeweave.protocol.coordinate.links import Links
from timeweave.protocol.coordinate.parallels import Parallels, levels
from timeweave.protocol.coordinate.switches import Switches
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.long_links import LONG_HEADROOM, long_links

UNLIMITED_BYTES_PER_S = 1e15  # of the one cable that stands for all that are left out


def _links_above(topology: Topology, hosts: np.ndarray) -> np.ndarray:
    """Whether each link is among these hosts and the switches that they reach with no descent."""
    tail, head, level = topology.tail, topology.head, levels(topology)
    reached = np.zeros(len(level), bool)
    reached[: len(hosts)], onward = hosts, (level[head] >= level[tail]) & (level[head] > 0)
    while (new := onward & reached[tail] & ~reached[head]).any():
        reached[head[new]] = True
    return reached[tail] & reached[head]


def bundle_leaders(topology: Topology) -> np.ndarray:
    """For each link, the first of its bundle: the links one way between a switch and those above.

    Above the leaves, switches that serve the same lower one count as one, as a hash chose them too.
    """
    tail, head, hosts = topology.tail, topology.head, len(topology.hosts)
    level = levels(topology)
    family = np.arange(len(level))
    for height in range(1, level[level < len(level)].max()):
        rising = (level[tail] == height) & (level[head] > height)
        while True:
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


@cached(WeakKeyDictionary(), key=lambda fabric: fabric)
def leaders_of(fabric: Fabric) -> np.ndarray:
    return bundle_leaders(fabric.topology)


@cached(WeakKeyDictionary(), key=lambda fabric: fabric)
def bundle_rates(fabric: Fabric) -> np.ndarray:
    """Each bundle's whole rate stands at its first link."""
    return np.bincount(leaders_of(fabric), fabric.topology.rate, len(fabric.rate))


class Bundles:
    """Where routes are known, each link is a bundle by itself.

    `place` gives each of the fabric's links its number in `links`, and `first` is the reverse.
    """

    def __init__(self, fabric: Fabric, hosts: np.ndarray) -> None:
        """`hosts` says of each host whether the coordinator's groups use it."""
        topology, count = fabric.topology, len(fabric.rate)
        self.hosts, self._rate = hosts, np.maximum(topology.rate, 1e-9)
        self.leader = leader = np.arange(count) if fabric.knows_routes else leaders_of(fabric)
        cables = np.zeros(count // 2, bool)
        cables[leader[slice(None) if hosts.all() else _links_above(topology, hosts)] >> 1] = True
        self.first = np.flatnonzero(cables.repeat(2))
        left_out = slice(len(self.first), None)
        place = len(self.first) + np.arange(count) % 2
        place[self.first] = np.arange(len(self.first))
        self.place = place[leader]
        if not cables[leader >> 1].all():
            self.first = np.append(self.first, [0, 1])

        sizes = np.bincount(leader, minlength=count)
        self._total = np.bincount(leader, self._rate, count)[leader]
        ceiling = np.full(count, np.inf)  # a hash would overrun the one that is held back most
        np.minimum.at(ceiling, leader, topology.ceiling * sizes[leader])
        spare = LONG_HEADROOM * long_links(topology)
        usable = fabric.efficiency * (1 - tuning.ACKNOWLEDGEMENTS - spare)
        slack = np.where(topology.bond > 1, topology.bond * tuning.BOND_QUEUES, 1)
        rates = np.array([self._total * usable, ceiling[leader].clip(1e-9) * usable])
        nominal, ceiling = rates = rates.take(self.first, axis=1)
        rates[:, left_out] = UNLIMITED_BYTES_PER_S
        self.tail, self.head = topology.tail[self.first], topology.head[self.first]
        self.is_left_out = nominal == UNLIMITED_BYTES_PER_S
        is_hashed = sizes[leader[self.first]] > 1
        parallels = Parallels(topology, self.first, is_hashed | self.is_left_out)
        switches = Switches(topology, self.place)
        self.links = Links(nominal, ceiling, slack[self.first], switches, parallels)
        is_open = np.isinf(topology.ceiling)
        open_rate = (np.bincount(leader, self._rate * is_open, count) * usable)[self.first]
        self._ceiling = self.links.ceiling
        self._open_ceiling = np.maximum(open_rate, self._ceiling)

    def ceilings(self, kept_off: np.ndarray) -> np.ndarray:
        """Its other links limit a bundle, while datagrams keep off those with a ceiling."""
        return np.where(kept_off[self.first], self._open_ceiling, self._ceiling)

    def factors(self, by_link: np.ndarray) -> np.ndarray:
        """The share left of each bundle, from that of each link."""
        left = np.bincount(self.leader, by_link * self._rate, len(by_link)) / self._total
        by_link = np.where(self.leader == np.arange(len(left)), left.round(3), 1)
        return np.where(self.is_left_out, 1, by_link[self.first])

    def named(self, values: dict[int, float]) -> dict[int, float]:
        """By the fabric's numbers, in place of those in `links`."""
        return {int(self.first[place]): value for place, value in values.items()}

    def inherit(self, narrower: Bundles) -> np.ndarray:
        """Take its estimates. Returns the places here of its links, but for those left out."""
        known = ~narrower.is_left_out
        places = self.first[~self.is_left_out].searchsorted(narrower.first[known])
        for name in "rate", "dead", "unproven", "measured":
            getattr(self.links, name)[places] = getattr(narrower.links, name)[known]
        self.links.switches.lost[:] = narrower.links.switches.lost
        return places
