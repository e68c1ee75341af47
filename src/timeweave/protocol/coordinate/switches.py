"""A dead switch is one cause, and not many cut links.

Frames convict links one at a time, and those that flee one try the switch's next. So once two of
its cables are dead, and all that was sent to it for some rounds has been lost, all of its links are
taken for dead. When one of them answers again, all are back.
"""

from __future__ import annotations

import numpy as np

from timeweave.model.topology import Topology
from timeweave.protocol import tuning
from timeweave.protocol.coordinate.evidence import Evidence


class Switches:
    """A link is given and named by the `place` of its bundle, which counts as one cable.

    A bundle belongs to a switch only if all of its links are at that switch.
    """

    def __init__(self, topology: Topology, place: np.ndarray) -> None:
        hosts, nodes = len(topology.hosts), len(topology.names)
        one = np.zeros(place.max(initial=-1) // 2 * 2 + 2, np.int64)  # of each bundle's links
        one[place] = np.arange(len(place))
        switches, links = [], []
        for ends in topology.tail, topology.head:
            own = (place[one] == np.arange(len(one))) & ((ends >= hosts) & (topology.rate > 0))[one]
            own[place[ends != ends[one][place]]] = False
            switches.append(ends[one][own])
            links.append(np.flatnonzero(own))
        self._switch, self._link = np.concatenate(switches), np.concatenate(links)  # in pairs
        self.is_trunk = np.minimum(topology.tail, topology.head)[one] >= hosts
        self._losing_rounds = np.zeros(nodes, np.int64)  # since a frame last crossed it
        self._trusted_s = np.zeros(nodes)  # for which its links are judged one by one
        self.lost = np.zeros(nodes, bool)

    def learn(self, dead: np.ndarray, crossed: np.ndarray, seen: Evidence) -> np.ndarray:
        """Returns the links of the switches that are now found dead."""
        self._trusted_s -= seen.took_s
        self._losing_rounds += self._count(seen.offered > 0) > 0
        self._losing_rounds *= self._count(crossed) == 0
        found = (self._losing_rounds >= tuning.SWITCH_ROUNDS) & (self._trusted_s <= 0) & ~self.lost
        if found.any():
            # Its neighbour's death says nothing of it, and nor does the port of a stopped host.
            cables = np.repeat((dead & ~self._of(self.lost)).reshape(-1, 2).any(axis=1), 2)
            found &= self._count(cables) >= 2 * tuning.SWITCH_CABLES
            found &= self._count(cables & ~seen.unheard) > 0
            self.lost |= found
        return self._link[found[self._switch]]

    def revive(self, links: np.ndarray) -> np.ndarray:
        """These links work. Returns those that were taken for dead along with them."""
        back = np.zeros_like(self.lost)
        back[self._switch[np.isin(self._link, links)]] = True
        self._losing_rounds[back] = 0
        back &= self.lost
        self.lost &= ~back
        self._trusted_s[back] = tuning.RELAPSE_S
        return np.flatnonzero(self._of(back) & ~self._of(self.lost))

    @property
    def links(self) -> np.ndarray:
        """For each link, whether it is dead with a switch."""
        return self._of(self.lost)

    def _of(self, switches: np.ndarray) -> np.ndarray:
        links = np.zeros(len(self.is_trunk), bool)
        links[self._link[switches[self._switch]]] = True
        return links

    def _count(self, links: np.ndarray) -> np.ndarray:
        """For each node, how many of these are its own."""
        return np.bincount(self._switch[links[self._link]], minlength=len(self.lost))
