"""A host's line to a coordinator: by another path if it is silent, and then to the next one."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from functools import partial
from math import inf
from random import Random

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.rounds import GATHER_FROM
from timeweave.protocol.fabric import Fabric, Penalties, Way, both_ways, penalty
from timeweave.protocol.scouts import Scouts
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Search, Suspects, add_prices

UNANSWERED = 3  # reports, after which a path is given up
PATIENCE_WAITS, WAIT_MEMORY = 2, 0.95  # the longest that answers have lately taken; with each one
MOST_PATIENCE_S = 0.4  # leaves time for several ways before a coordinator is given up
REHASHES = 2  # strikes at which only other source ports are tried, as that needs no search
GIVE_UP_S, RETRY_S = tuning.SILENT_S, 10.0  # for a coordinator
FIRST_RETRY_S = 1.0  # where switches hash, since a few unlucky ways are the likelier cause


class Line:
    def __init__(self, fabric: Fabric, suspects: Suspects, scouts: Scouts, me: int) -> None:
        self._fabric, self._suspects, self._scouts, self._me = fabric, suspects, scouts, me
        self.coordinator, self.strays = -1, False  # whether that is not its first choice
        self.way: Way | None = None
        self.way_back: Way = b""
        self.round_trip_s, self.rate_bytes_per_s = 0.0, inf
        self._links: Path = ()
        self._unanswered = self._salt = 0
        self._asked_s = inf  # since when it has had no answer
        self._answerer = -1  # the coordinator last heard, unless one has since been given up
        self._reported_s = inf
        self._tried_s, self._tries = inf, 0  # the present way, since it was last answered
        self._strikes, self._wait_s = 0, 0.0
        if (hosts := fabric.table.host_count) > GATHER_FROM:  # all may send a first report at once
            self._wait_s = hosts / tuning.MOST_REPORTS_PER_S
        self._out: Path = ()
        self._scouted_s = inf  # since when a scout's way would be news
        self._silent_s: dict[int, float] = {}  # when each coordinator was given up
        self._slow: Mapping[int, float] = {}

    def heard(self, coordinator: int, answers: bool) -> bool:
        """False if the advice is from one that this host does not follow."""
        if coordinator != self.coordinator:
            return False
        self._asked_s, self._answerer = inf, coordinator
        if answers:
            if self._unanswered > 1:
                self._suspects.end(Search(coordinator, False))
            self._wait_s = max(self._scouts.now() - self._tried_s, WAIT_MEMORY * self._wait_s)
            self._unanswered = self._tries = self._strikes = 0
            self._scouted_s = self._tried_s = inf
        return True

    def unanswered_s(self, now: float) -> float:
        return max(now - self._asked_s, 0)

    def excuse(self) -> None:
        """The last report went another way, and the next will."""
        self._tried_s, self._tries = inf, 0

    def prepare(
        self, names: Sequence[str], hosts: int, slow: Mapping[int, float], now: float
    ) -> None:
        """Choose the coordinator and the way for the next report, one of so many `hosts`'."""
        if self._fabric.table.host_count > GATHER_FROM:  # other groups' hosts seek it too
            hosts = self._fabric.table.host_count
        if hashes := not self._fabric.knows_routes:  # time in which it sought no way
            self._asked_s += max(now - self._reported_s - MOST_PATIENCE_S, 0)
        self._reported_s = now
        if now > self._asked_s + GIVE_UP_S and self._unanswered > UNANSWERED:
            is_doubtful = hashes and self._answerer == self.coordinator and not self.strays
            self._silent_s[self.coordinator] = now - is_doubtful * (RETRY_S - FIRST_RETRY_S)
            self._asked_s, self._answerer = inf, -1
        index = self._fabric.topology.index
        nodes = [index[name] for name in names if name in index] or [self._me]
        best = min(nodes, key=lambda node: max(self._silent_s.get(node, -inf), now - RETRY_S))
        self._unanswered, self._asked_s = self._unanswered + 1, min(self._asked_s, now)
        self.strays = best != nodes[0] and not self._fabric.knows_routes
        struck = self._is_overdue(now) if hashes else not self._unanswered % 2
        self._tried_s, self._tries = min(self._tried_s, now), self._tries + 1
        if struck:
            self._strikes, self._tried_s, self._tries = self._strikes + 1, now, 1
            search = Search(self.coordinator, False)
            links = self._suspects.implicated(self._links, search.target)
            self._suspects.lose(search, self._out, links, now)
        sure = self._fabric.sure_links(self._links)
        crosses = slow is not self._slow and penalty(sure, both_ways([slow]))
        self._slow = slow
        if proof := self._scouts.proof(best, self._scouted_s):
            self.coordinator, self._scouted_s = best, inf
            self._tried_s, self._tries = now, 1
            self._take(proof.out, proof.back, proof.salt)
        elif best != self.coordinator or struck or crosses:
            self._choose(best)
            if self._strikes and best != self._me and not self._fabric.knows_routes:
                self._scouted_s = now
                if self._strikes <= REHASHES and self._out:
                    self._scouts.rehash(self._out, hosts)
                else:
                    self._scouts.volley(best, partial(self._find, best), hosts)

    def _is_overdue(self, now: float) -> bool:
        """A coordinator that is only late would be made later by all of its hosts' scouts."""
        patience_s = min(PATIENCE_WAITS * self._wait_s, MOST_PATIENCE_S)
        return self._tries > bool(self._strikes) and now >= self._tried_s + patience_s

    def _find(self, coordinator: int, penalties: Penalties) -> Path | None:
        self._salt += 1
        penalties = add_prices(penalties, both_ways([self._slow]))
        return self._fabric.find(self._me, coordinator, penalties, self._salt)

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
        self._take(out, back, self._salt)

    def _take(self, out: Path | None, back: Path | None, salt: int) -> None:
        fabric = self._fabric
        self._out, self._links = out or (), (*(out or ()), *(back or ()))
        self.way = None if out is None else fabric.way(out, salt)
        self.way_back = fabric.way(back or (), salt)
        self.round_trip_s = fabric.describe(out or ()).round_trip_s
        self.rate_bytes_per_s = fabric.describe(out or ()).rate_bytes_per_s or inf
