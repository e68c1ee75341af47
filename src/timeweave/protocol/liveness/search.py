"""The search for a way to another host that works, out and back.

It keeps the way that last worked, and a spare that shares as little with it as it can. While the
first is in doubt, everything goes by both. Each unanswered try doubles the price of every cable and
relay on its path, and draws another spare. What is really dead lies on all of them, so it soon
costs more than any way round it, however long.
"""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Collection, Sequence
from functools import partial
from math import inf
from random import Random
from typing import NamedTuple

from timeweave.protocol.fabric import Fabric, Way, both_ways, penalty
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path
from timeweave.protocol.untried import REMEMBERED_FAILURES, untried

REMEMBERED_TRIES = 64
PORT_TRIES = 5  # where switches hash; after these, two of three go by other addresses as well
KNOWN_BAD = 4.0  # the price of a link that is believed slow; a struck one's is 1 at most


class Trip(NamedTuple):
    links: Path  # out and back
    way: Way | None  # None if there is none
    way_back: Way
    round_trip_s: float
    relays: Sequence[int] = ()  # on the way out
    rate_bytes_per_s: float = inf
    by_address: bool = False  # other ports had not helped, so it may cross other links
    out: Path = ()


def avoiding(links: Collection[int]) -> dict[int, float]:
    return dict.fromkeys(both_ways([links]), KNOWN_BAD)


class WaySearch:
    def __init__(self, site: Site, host: str) -> None:
        self._site, self._host = site, host
        self._fabric: Fabric | None = None
        self._bad: dict[int, float] = {}
        self._strikes: Counter[int] = Counter()  # for each link, since the last answer
        self._tries = 0  # unanswered
        self._failed = deque[Path](maxlen=REMEMBERED_FAILURES)  # the ways out of those
        self._spare: Trip | None = None
        self._tried: dict[float, Trip] = {}  # the latest spares, by when they left

    @property
    def trip(self) -> Trip:
        fabric, known = self._site.fabric, self._fabric
        if fabric is not known:
            if known and known.topology.wiring != fabric.topology.wiring:
                self._bad = {}
            self._fabric, self._tried, self._tries = fabric, {}, 0
            self._take(self._choose(Counter()))
        return self._trip

    @property
    def spare(self) -> Trip:
        trip = self.trip
        if self._spare is None:
            self._spare = self._choose(self._strikes or Counter(self._suspects(trip, ())))
        return self._spare

    def describe(self) -> list[str]:
        return [self._site.fabric.topology.link_name(link) for link in self.trip.links]

    def try_spare(self, sent_s: float) -> Trip:
        self._tried[sent_s] = spare = self.spare
        if len(self._tried) > REMEMBERED_TRIES:
            del self._tried[next(iter(self._tried))]
        return spare

    def answered(self, sent_s: float, by_spare: bool) -> bool:
        """Keep to the way of that try. True if it is another than before."""
        before, spare = self.trip, self._tried.pop(sent_s, None)
        if by_spare and spare:
            self._take(spare)
            shunned = Counter(self._suspects(before, ()) + self._suspects(spare, ()))
            self._spare = self._choose(shunned)
        elif self._tries:
            self._take(before)
        return self._trip != before

    def unanswered(self, survivors: Collection[str]) -> None:
        """Neither way has worked."""
        for trip in (self.spare,) if self._tries else (self.trip, self.spare):
            self._strikes.update(self._suspects(trip, survivors))
            self._failed.append(trip.out)
        self._tries, self._spare = self._tries + 1, None

    def avoid(self, bad: dict[int, float]) -> None:
        if bad != self._bad:
            self._bad = bad
            if penalty(self.trip.links, bad) and not self.trip.by_address:
                tries = 0 if self._site.fabric.knows_routes else self._tries
                self._take(self._choose(self._strikes))
                self._tries = tries  # other links may be the same ones
            elif self._spare and penalty(self._spare.links, bad):
                self._spare = None

    def _take(self, trip: Trip) -> None:
        self._trip, self._spare, self._tries, self._strikes = trip, None, 0, Counter()
        self._failed.clear()

    def _suspects(self, trip: Trip, survivors: Collection[str]) -> list[int]:
        """Relays that are not among a group's `survivors` may all have been lost together."""
        fabric, table = self._site.fabric, self._site.fabric.table
        ends = {fabric.topology.index.get(host) for host in (self._site.host, self._host)}
        heads = {table.head[link] for link in trip.links}
        relays = {node for node in heads - ends if node < table.host_count}
        known = {fabric.topology.index.get(host) for host in survivors} if relays else set()
        lost = set(range(table.host_count)) - known if known and relays - known else ()
        own = both_ways([trip.links]).keys() | {k for node in relays for k in table.links_in[node]}
        return [*own, *(link for node in lost for link in table.links_in[node])]

    def _choose(self, strikes: Counter[int]) -> Trip:
        site, fabric, salt = self._site, self._site.fabric, next(self._site.serials)
        random, most = Random(salt), max(strikes.values(), default=0)
        # The noise keeps two dead links from leading the search round in a circle.
        prices = {k: 2.0 ** (n - most) * random.uniform(0.25, 1) for k, n in strikes.items()}
        # Beliefs can be wrong, so every other try goes by this search's own evidence alone.
        if not self._tries % 2:
            prices |= self._bad
        find = partial(site.path, fabric, site.host, self._host, salt=salt)
        failed = self._failed if self._tries % 4 else ()  # one may have failed by chance
        if not (out := untried(fabric, find, prices, failed, random)):
            return Trip((), None, b"", 0.0)
        detour, by_address = None, self._tries > PORT_TRIES and not fabric.knows_routes
        if by_address and self._tries % 3:
            me, host = fabric.table.tail[out[0]], fabric.table.head[out[-1]]
            of_frames = site.steer.bypass(fabric.topology.wiring, host)
            detour = (
                of_frames if of_frames and self._tries % 3 == 1 else fabric.detour(me, host, random)
            )
        out = detour or out
        back, there = fabric.retrace(out, prices, salt) or (), fabric.describe(out)
        ways = fabric.way(out, salt), fabric.way(back, salt)
        rate = min(fabric.rate[link] for link in out + back)
        return Trip(out + back, *ways, there.round_trip_s, there.relays, rate, by_address, out)
