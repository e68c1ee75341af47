"""A host's line to a coordinator: by another path if it is silent, and then to the next one."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from math import inf
from random import Random

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric, Way, both_ways, penalty
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Search, Suspects, add_prices

UNANSWERED = 3  # reports, after which a path is given up
GIVE_UP_S, RETRY_S = tuning.SILENT_S, 10.0  # for a coordinator


class Line:
    def __init__(self, fabric: Fabric, suspects: Suspects, me: int) -> None:
        self._fabric, self._suspects, self._me = fabric, suspects, me
        self.coordinator = -1
        self.way: Way | None = None
        self.way_back: Way = b""
        self.round_trip_s, self.rate_bytes_per_s = 0.0, inf
        self._links: Path = ()
        self._unanswered = self._salt = 0
        self._asked_s = inf  # since when it has had no answer
        self._out: Path = ()
        self._silent_s: dict[int, float] = {}  # when each coordinator was given up
        self._slow: Mapping[int, float] = {}

    def heard(self, coordinator: int, answers: bool) -> bool:
        """False if the advice is from one that this host does not follow."""
        if coordinator != self.coordinator:
            return False
        self._asked_s = inf
        if answers:
            if self._unanswered > 1:
                self._suspects.end(Search(coordinator, False))
            self._unanswered = 0
        return True

    def prepare(self, names: Sequence[str], slow: Mapping[int, float], now: float) -> None:
        """Choose the coordinator and the way for the next report."""
        if now > self._asked_s + GIVE_UP_S and self._unanswered > UNANSWERED:
            self._silent_s[self.coordinator], self._asked_s = now, inf
        index = self._fabric.topology.index
        nodes = [index[name] for name in names if name in index] or [self._me]
        best = min(nodes, key=lambda node: max(self._silent_s.get(node, -inf), now - RETRY_S))
        self._unanswered, self._asked_s = self._unanswered + 1, min(self._asked_s, now)
        struck = self._unanswered > 1 and not self._unanswered % 2
        if struck:
            search = Search(self.coordinator, False)
            links = self._suspects.implicated(self._links, search.target)
            self._suspects.lose(search, self._out, links, now)
        crosses = slow is not self._slow and penalty(self._links, both_ways([slow]))
        self._slow = slow
        if best != self.coordinator or struck or crosses:
            self._choose(best)

    def _choose(self, coordinator: int) -> None:
        fabric, self._salt = self._fabric, self._salt + 1
        self.coordinator = coordinator
        dead = both_ways([[link for link, left in self._slow.items() if left < 0.3]])
        lost = self._suspects.exploring(Search(coordinator, False), Random(self._salt))
        # A belief can be wrong, so after a few tries its own losses count for more.
        lost = {link: price * self._unanswered / 2 for link, price in lost.items()}
        penalties = add_prices(lost, dead + both_ways([self._slow]))
        out = fabric.find(self._me, coordinator, penalties, self._salt)
        back = fabric.retrace(out, penalties, self._salt) if out else ()
        self._out, self._links = out or (), (*(out or ()), *(back or ()))
        self.way = None if out is None else fabric.way(out, self._salt)
        self.way_back = fabric.way(back or (), self._salt)
        self.round_trip_s = fabric.describe(out or ()).round_trip_s
        self.rate_bytes_per_s = fabric.describe(out or ()).rate_bytes_per_s or inf
