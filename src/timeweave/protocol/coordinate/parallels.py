"""The links that can stand in for each other: a host's ports, or a switch's uplinks, one way."""

from __future__ import annotations

import numpy as np

from timeweave.model.topology import Topology


def levels(topology: Topology) -> np.ndarray:
    """Each node's distance from the hosts; the number of nodes if none reaches it."""
    tail, head, count = topology.tail, topology.head, len(topology.names)
    level, height = np.where(np.arange(count) < len(topology.hosts), 0, count), 0
    while (rising := (level[tail] == height) & (level[head] > height)).any():
        level[head[rising]] = height = height + 1
    return level


class Parallels:
    def __init__(self, topology: Topology, links: np.ndarray, alone: np.ndarray) -> None:
        """Of these of the topology's `links`. One that stands for a whole bundle is `alone`."""
        level, tail, head = levels(topology), topology.tail[links], topology.head[links]
        team = np.where(level[tail] <= level[head], 2 * tail, 2 * head + 1)
        # A cable between two hosts has none: any other way needs a relay.
        alone = alone | (topology.rate[links] == 0) | (level[tail] + level[head] == 0)
        self._team = np.where(alone, 2 * len(level) + np.arange(len(links)), team)

    def others(self, values: np.ndarray) -> np.ndarray:
        """For each link, the sum over those that can stand in for it."""
        return np.bincount(self._team, values)[self._team] - values
