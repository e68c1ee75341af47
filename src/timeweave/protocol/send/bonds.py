"""Gives the paths that cross a bond several connections, among which the pump evens out its cables.

A bond that the topology does not state shows as a port that is slow. Where switches hash, a host
then takes every port for one, if being wrong would cost only a few connections and no probes.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING

from timeweave.protocol import tuning

if TYPE_CHECKING:
    from timeweave.protocol.send.paths import Paths


class Bonds:
    def __init__(self, paths: Paths) -> None:
        self._paths, topology = paths, paths.fabric.topology
        self._stated = frozenset((topology.bond > 1).nonzero()[0].tolist())
        self._is_suspected = False
        self._twinned: set[tuple[int, ...]] = set()

    def consider(self, path: tuple[int, ...]) -> None:
        """Call this once a path has a number."""
        paths, is_suspected = self._paths, self._is_suspected
        if not (self._stated or is_suspected) or len(self._twinned) == tuning.MOST_TWINNED:
            return
        crosses = is_suspected or not self._stated.isdisjoint(paths.fabric.legs(path)[0])
        if crosses and path not in self._twinned:
            self._twinned.add(path)
            cables = int(paths.fabric.topology.bond[list(path)].max())
            many = cables > 2 and (paths.fabric.knows_routes or len(path) <= 2)
            stripes = range(tuning.MANY_TWINS if many else tuning.TWINS)
            paths.net.make_twins([paths.number(path, stripe) for stripe in stripes])

    def suspect(self, slow: Mapping[int, float]) -> None:
        """`slow` has the share left of the links that the coordinator finds slow."""
        paths, fabric, table = self._paths, self._paths.fabric, self._paths.fabric.table
        is_cheap = len(paths.paths) <= tuning.MOST_TWINNED and fabric.knows_routes
        if self._is_suspected or not is_cheap or fabric.topology.routing != "ecmp":
            return
        self._is_suspected = any(
            tuning.UNEVEN_FROM < left < tuning.UNEVEN_TO
            and min(table.tail[link], table.head[link]) < table.host_count
            for link, left in slow.items()
        )
        for path in paths.paths.copy() if self._is_suspected else ():
            self.consider(path)
