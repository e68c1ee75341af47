"""The coordinator's gatherers: one for each block of neighbouring racks that has hosts to hear.

It names one of the hosts that have just reported to it, so that one is alive and has work in these
groups. Hosts whose gatherer falls silent report directly again, and then it names another.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from math import ceil, log2

import numpy as np
from msgspec.structs import replace

from timeweave.model.topology import Topology
from timeweave.protocol import tuning
from timeweave.protocol.advice import Bulletin
from timeweave.protocol.coordinate.columns import PART_BITS, PART_MASK, distinct
from timeweave.protocol.coordinate.digests import Digest
from timeweave.protocol.coordinate.reporters import RESTART_S, clock_offset_s
from timeweave.protocol.coordinate.rounds import LEAST_GATHERED
from timeweave.protocol.fabric import Way


def blocks_of(topology: Topology) -> np.ndarray:
    """Each host's block. There are about as many blocks as hosts in one."""
    hosts = len(topology.hosts)
    switch = np.full(len(topology.names), len(topology.names))
    np.minimum.at(switch, topology.tail, topology.head)
    place = np.argsort(np.argsort(switch[:hosts], kind="stable"))
    return place >> ceil(log2(hosts) / 2)


@dataclass(slots=True)
class Source:
    """A gatherer, as of its latest digest."""

    digest: Digest
    heard_s: float
    offset_s: float  # the coordinator's clock less its own
    lost: int = 0  # of its digests, just before this one


class Gatherers:
    def __init__(self, topology: Topology, me: int) -> None:
        self._block, self._me = blocks_of(topology), me
        self._named: dict[int, int] = {}  # by block
        self._trusted_s: dict[int, float] = {}  # by block: until when its gatherer is not replaced
        self._sources: dict[int, Source] = {}

    def of(self, host: int) -> int:
        """The gatherer that a host should report through, or -1."""
        return self._named.get(self._block[host], -1) if self._named and host != self._me else -1

    def note(self, digest: Digest, arrived_s: float, round_s: float) -> Source | None:
        """None if a later one has come."""
        source = Source(digest, arrived_s, arrived_s - digest.flight_s - digest.made_s)
        known = self._sources.get(digest.gatherer)
        if known and abs(source.offset_s - known.offset_s) < RESTART_S:
            if digest.made_s <= known.digest.made_s:
                return None
            since_s = arrived_s - known.heard_s
            source.offset_s = clock_offset_s(source.offset_s, known.offset_s, since_s)
            source.lost = max(digest.serial - known.digest.serial - 1, 0)
        self._sources[digest.gatherer] = source
        if self.of(digest.gatherer) == digest.gatherer:
            self._trusted_s[self._block[digest.gatherer]] = arrived_s + 2 * round_s
        return source

    def appoint(self, direct: np.ndarray, now: float, round_s: float) -> None:
        """These hosts have reported directly in this round. The last is seldom a group's root."""
        direct = direct[direct != self._me]
        blocks = self._block[direct]
        for block in np.flatnonzero(np.bincount(blocks) >= LEAST_GATHERED).tolist():
            if now > self._trusted_s.get(block, now - 1):
                others = direct[(blocks == block) & (direct != self._named.get(block))]
                self._named[block] = int(others.max())
                self._trusted_s[block] = now + tuning.QUIET_ROUNDS * round_s

    def dismiss(self) -> None:
        self._named.clear()

    def bulletins(
        self,
        common: Bulletin,
        gatherer: np.ndarray,
        paces: np.ndarray,
        seats: tuple[np.ndarray, np.ndarray],
        heard: np.ndarray,
        lacking: np.ndarray,
    ) -> Iterator[tuple[Way | None, Bulletin]]:
        """One for each `gatherer`, which is by host, and -1 for a host that gets no advice.

        `seats` has hosts, and their places among the paces. The coordinator's own has no way.
        """
        sources = distinct(gatherer[gatherer >= 0])
        bounds = np.append(sources, len(gatherer)) << PART_BITS

        def split(hosts: np.ndarray, places: np.ndarray, table: np.ndarray) -> list[bytes]:
            keys = distinct(gatherer[hosts] << PART_BITS | places)
            data, ends = table.take(keys & PART_MASK).tobytes(), keys.searchsorted(bounds)
            return [data[start:end] for start, end in pairwise((ends * table.itemsize).tolist())]

        numbers = np.arange(len(gatherer), dtype=np.int32)
        parts = split(*seats, paces), split(heard, heard, numbers), split(lacking, lacking, numbers)
        for number, *own in zip(sources.tolist(), *parts, strict=True):
            way, advice = None, common.advice
            if source := self._sources.get(number):
                at_s, way = advice.at_s - source.offset_s, source.digest.way_back
                advice = replace(advice, at_s=at_s, gatherer=self.of(number))
            yield way, replace(common, advice=advice, paces=own[0], heard=own[1], lacking=own[2])
