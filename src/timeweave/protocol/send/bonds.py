"""Gives each path across a bond several connections, among which the pump evens out its cables."""

from __future__ import annotations

from timeweave.protocol import tuning
from timeweave.protocol.send.interfaces import NumberedPaths


class Bonds:
    def __init__(self, paths: NumberedPaths) -> None:
        self._paths, topology = paths, paths.fabric.topology
        self._stated = frozenset((topology.bond > 1).nonzero()[0].tolist())
        self._twinned: set[tuple[int, ...]] = set()

    def consider(self, path: tuple[int, ...]) -> None:
        """Call this once a path has a number."""
        paths = self._paths
        if not self._stated or len(self._twinned) == tuning.MOST_TWINNED:
            return
        crosses = not self._stated.isdisjoint(paths.fabric.legs(path)[0])
        if crosses and path not in self._twinned:
            self._twinned.add(path)
            cables = int(paths.fabric.topology.bond[list(path)].max())
            stripes = range(tuning.MANY_TWINS if cables > 2 else tuning.TWINS)
            paths.net.make_twins([paths.number(path, stripe) for stripe in stripes])
