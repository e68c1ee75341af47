"""Where switches hash, a dead switch shows sooner in all of its links together than in any one."""

from __future__ import annotations

import numpy as np

from timeweave.model.topology import Topology
from timeweave.protocol import tuning


class Outages:
    def __init__(self, topology: Topology) -> None:
        self._ends, self._hosts = (topology.tail, topology.head), len(topology.hosts)
        self.lost = np.zeros(len(topology.names), bool)  # by node
        self._exists = topology.rate > 0
        self._cables = self._summed(self._exists) / 2

    @property
    def links(self) -> np.ndarray:
        """For each link, whether it is dead with a switch."""
        return self._of(self.lost)

    def learn(self, missed: np.ndarray, crossed: np.ndarray, failed: np.ndarray) -> np.ndarray:
        """`missed` has the scouts that should have crossed each link since anything did. Drained
        ports miss theirs too, so some link must also have `failed`.

        Returns the links that are back with their switches.
        """
        cables = self._summed((missed.reshape(-1, 2).sum(axis=1) > 1).repeat(2)) / 2
        is_dead = cables >= np.clip(self._cables, 2, tuning.SWITCH_CABLES + 1)
        is_dead &= self._summed(missed) > 2 * tuning.SURE_UNITS
        is_dead &= self._summed(failed) > 0
        is_dead[: self._hosts] = False
        back = self.revive(crossed)
        self.lost |= is_dead & (self._summed(crossed) == 0)
        return back

    def revive(self, working: np.ndarray) -> np.ndarray:
        """Returns the links that were taken for dead along with these."""
        back = self.lost & (self._summed(working) > 0)
        self.lost &= ~back
        return self._of(back) & ~self.links

    def _of(self, nodes: np.ndarray) -> np.ndarray:
        return (nodes[self._ends[0]] | nodes[self._ends[1]]) & self._exists

    def _summed(self, by_link: np.ndarray) -> np.ndarray:
        tails, heads = (np.bincount(ends, by_link, len(self.lost)) for ends in self._ends)
        return tails + heads
