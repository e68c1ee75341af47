"""Finds the ports that are bonds: those on which one flow gets only a whole share of the rate."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping

from timeweave.remote.survey import Delivery
from timeweave.survey.cabling import Way
from timeweave.survey.courses import Course

ROUNDS = 2  # each with other partners, since a flow cannot tell which of its ends held it back
TOLERANCE = 0.07  # of one cable's rate
MOST_FOUND = 4  # cables; beyond that, nearly any rate is within the tolerance of some whole share


class Bonds:
    """Only flows that cross no trunk count, so it knows nothing of bonds between switches."""

    def __init__(self, ways: Mapping[Course, Way]) -> None:
        self._links = {
            course: [link for (link,) in way]
            for course, way in ways.items()
            if len(way) <= 2 and all(len(bundle) == 1 for bundle in way)
        }
        self._cables = {c: frozenset(k >> 1 for k in links) for c, links in self._links.items()}
        self.ports = frozenset[int]().union(*self._cables.values())
        self._alone: dict[Course, Delivery] = {}

    def rounds(self) -> Iterator[list[Course]]:
        """Flows that share no cable."""
        tried: set[frozenset[int]] = set()
        for _ in range(ROUNDS):
            flows, used = [], set[int]()
            covered = frozenset[int]().union(*tried)
            for course in sorted(self._cables, key=lambda c: len(self._cables[c] & covered)):
                if (cables := self._cables[course]) not in tried and used.isdisjoint(cables):
                    flows.append(course)
                    used |= cables
                    tried.add(cables)
            if flows:
                yield flows

    def record(self, deliveries: Mapping[Course, Delivery]) -> None:
        self._alone |= deliveries

    def sizes(self, rate: Mapping[int, float]) -> dict[int, int]:
        """The cables in each port that the flows speak of, if links have these bytes a second."""
        alone: dict[int, list[tuple[float, bool]]] = defaultdict(list)
        for course, delivery in self._alone.items():
            links = self._links[course]
            least = min(rate.get(link, 0) for link in links)
            for link in (k for k in links if 0 < rate.get(k, 0) * (1 - TOLERANCE) <= least):
                alone[link >> 1].append((delivery.bytes_per_s / rate[link], delivery.held_back))
        found = {}
        for cable, fills in alone.items():
            fill, held_back = max(fills)
            share = 1 / fill if held_back else 0
            if 0 < (size := round(share)) <= MOST_FOUND and abs(share / size - 1) <= TOLERANCE:
                found[cable] = size
        return found
