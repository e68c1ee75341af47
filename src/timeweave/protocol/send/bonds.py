"""Gives each path across a bond several connections, among which the pump evens out its cables.

A cap on each flow, as clouds have, is like a bond that nobody has stated. It makes most ports of a
small group look slow, so its paths then get many connections too.
"""

from __future__ import annotations

from collections.abc import Mapping

from timeweave.protocol import tuning
from timeweave.protocol.send.interfaces import NumberedPaths


class Bonds:
    def __init__(self, paths: NumberedPaths) -> None:
        self._paths, topology = paths, paths.fabric.topology
        self._stated = frozenset((topology.bond > 1).nonzero()[0].tolist())
        self._twinned: set[tuple[int, ...]] = set()
        self._capped_twins = 0  # for each path, once a cap is suspected

    def consider(self, path: tuple[int, ...]) -> None:
        """Call this once a path has a number."""
        paths = self._paths
        if not (self._stated or self._capped_twins) or path in self._twinned:
            return
        crosses = not self._stated.isdisjoint(paths.fabric.legs(path)[0])
        if (crosses or self._capped_twins) and len(self._twinned) < tuning.MOST_TWINNED:
            self._twinned.add(path)
            cables = int(paths.fabric.topology.bond[list(path)].max())
            count = self._capped_twins or (tuning.MANY_TWINS if cables > 2 else tuning.TWINS)
            paths.net.make_twins([paths.number(path, stripe) for stripe in range(count)])

    def suspect(self, slow: Mapping[int, float]) -> None:
        """`slow` has the share left of the links that the coordinator finds slow."""
        paths = self._paths
        if self._capped_twins or not slow or len(paths.paths) > tuning.MOST_TWINNED:
            return
        entries = {path[-1] for path in paths.paths}
        ports = entries.union(path[0] for path in paths.paths)
        either_way = ((slow.get(link, 1), slow.get(link ^ 1, 1)) for link in ports)
        slowed = sum(0 < min(shares) < tuning.CAPPED_SHARE for shares in either_way)
        if 2 * slowed > len(ports) and 2 * len(entries) <= tuning.CAPPED_FLOWS:
            self._capped_twins = tuning.CAPPED_FLOWS // len(entries)
            for path in paths.paths.copy():
                self.consider(path)
