"""Describes a sample of this host's datagrams, from which the coordinator rates the links."""

from __future__ import annotations

from collections.abc import Iterator
from itertools import islice
from random import Random
from typing import Any

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import UNIT
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.slices import Path
from timeweave.protocol.world import World
from timeweave.pump.tables import GAUGE_CLOCKS, GAUGED

Unit = tuple[Any, ...]  # a GAUGED row


class Gauging:
    def __init__(self, world: World, paths: Paths) -> None:
        self._world, self._paths, self._random = world, paths, Random(paths.me)
        self._is_steady = np.arange(GAUGE_CLOCKS + 1) < GAUGE_CLOCKS
        # For lost units, scouts and the rest: those that wait for their traces, and since when.
        self._untraced: tuple[list[tuple[Unit, float]], ...] = [], [], []

    def note_step(self, group: int, collective: str) -> None:
        self._is_steady[group % GAUGE_CLOCKS] = collective == "all-to-all"

    def sample(self, watched: bytes) -> tuple[bytes, bytes]:
        """UNIT rows and their links. It traces some of those that cross the `watched` links."""
        paths, gauged = self._paths, self._paths.net.gauged()
        stride = 1 + len(gauged) * paths.fabric.table.host_count // tuning.MOST_UNITS
        some = gauged[self._random.randrange(stride) :: stride]
        links, plain = [paths.packed[k] for k in some["path"].tolist()], len(some)
        if watched and (traced := self._trace(gauged, watched)):
            some = np.append(some, np.array([unit for unit, _ in traced], GAUGED))
            links += [np.array(route, paths.link_type).tobytes() for _, route in traced]
        units = np.empty(len(some), UNIT)
        units["bytes_per_s"] = some["bytes_per_s"] * stride
        units["wait"] = some["wait"].clip(-1, tuning.MOST_WAIT)
        units["hops"] = np.fromiter(map(len, links), int) // paths.link_type.itemsize
        units["is_traced"] = np.arange(len(some)) >= plain
        units["is_steady"] = self._is_steady[some["clock"]]
        return units.tobytes(), b"".join(links)

    def _trace(self, gauged: np.ndarray, watched: bytes) -> list[tuple[Unit, Path]]:
        links, routes = set(np.frombuffer(watched, np.int32).tolist()), self._paths.paths
        is_lost, is_scout = np.isnan(gauged["wait"]), gauged["bytes_per_s"] == 0
        kinds = is_lost, is_scout, ~(is_lost | is_scout)
        found: list[tuple[Unit, Path]] = []
        turns = list(zip(kinds, self._untraced, strict=True))
        for kind, untraced in self._random.sample(turns, len(turns)):  # the first gets the probes
            across = [it for it in gauged[kind].tolist() if not links.isdisjoint(routes[it[0]])]
            self._random.shuffle(across)
            found += islice(self._routes(across, untraced), tuning.TRACED_UNITS)
        return found

    def _routes(
        self, units: list[Unit], untraced: list[tuple[Unit, float]]
    ) -> Iterator[tuple[Unit, Path]]:
        """No unit is passed over for a later one, or the ways that are known would count more."""
        now, waiting = self._world.now(), untraced[:]
        untraced.clear()
        for unit, asked_s in (*waiting, *((unit, now) for unit in units)):
            if route := self._world.route_of(self._paths.lanes[unit[0]], unit[1]):
                yield unit, route
            elif now < asked_s + tuning.TRACE_PATIENCE_S:
                untraced.append((unit, asked_s))
            if len(untraced) == tuning.UNTRACED_UNITS:
                return
