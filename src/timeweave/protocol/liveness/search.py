"""The search for a way to another host that works, out and back.

It keeps the way that last worked, and a spare that shares as little with it as it can. While the
first is in doubt, everything goes by both. Each unanswered try doubles the price of every cable and
relay on its path in the host's table of `suspects`, and draws another spare. Scouts look further
meanwhile, and a way that they find is the next spare.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Sequence
from functools import partial
from math import inf
from random import Random
from typing import NamedTuple

from timeweave.protocol.fabric import Fabric, Penalties, Way, penalty
from timeweave.protocol.scouts import Proof
from timeweave.protocol.send.sender import Sender
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Search
from timeweave.protocol.suspects import avoiding as avoiding
from timeweave.protocol.untried import untried
from timeweave.pump.tables import LANE_BYTES

REMEMBERED_TRIES = 64
PORT_TRIES = 5  # where switches hash; after these, two of three go by other addresses as well
TRACED_TRIES = 3  # after which scouts help, where routes are known


class Trip(NamedTuple):
    links: Path  # out and back
    way: Way | None  # None if there is none
    way_back: Way
    round_trip_s: float
    relays: Sequence[int] = ()  # on the way out
    rate_bytes_per_s: float = inf
    by_address: bool = False  # other ports had not helped, so it may cross other links
    out: Path = ()


class WaySearch:
    def __init__(self, site: Site, host: str) -> None:
        self._site, self._host = site, host
        self._fabric: Fabric | None = None
        self._loads = self._moves = -1  # the site's and that fabric's, that its trips allow for
        self._bad: dict[int, float] = {}
        self._tries = 0  # unanswered
        self._scouted_s = inf  # since when a scout's way would be news
        self._trip = Trip((), None, b"", 0.0)
        self._spare: Trip | None = None
        self._tried: dict[float, Trip] = {}  # the latest spares, by when they left

    @property
    def fabric(self) -> Fabric:
        return self._site.fabric_with((self._host,))

    @property
    def trip(self) -> Trip:
        if self._loads != self._site.loads:
            self._loads = self._site.loads
            self._follow_fabric()
        return self._trip

    def _follow_fabric(self) -> None:
        fabric, known = self.fabric, self._fabric
        if fabric is not known:
            if known and known.topology.wiring != fabric.topology.wiring:
                self._bad = {}
            self._fabric, self._moves, self._tried, self._tries = fabric, len(fabric.moves), {}, 0
            self._take(self._choose())
        elif self._moves != len(fabric.moves):
            self._moves, self._trip = len(fabric.moves), self._readdressed(self._trip)
            self._spare = self._spare and self._readdressed(self._spare)
            self._tried = {at_s: self._readdressed(trip) for at_s, trip in self._tried.items()}

    @property
    def spare(self) -> Trip:
        trip = self.trip
        if self._spare is None:
            self._spare = self._choose(() if self._tries else self._implicated(trip))
        return self._spare

    def describe(self) -> list[str]:
        return [self.fabric.topology.link_name(link) for link in self.trip.links]

    def try_spare(self, sent_s: float) -> Trip:
        if self._tries and (proof := self._sender.scouts.proof(self._target, self._scouted_s)):
            self._spare, self._scouted_s = self._proven(proof), sent_s
        self._tried[sent_s] = spare = self.spare
        if len(self._tried) > REMEMBERED_TRIES:
            del self._tried[next(iter(self._tried))]
        return spare

    def answered(self, sent_s: float, by_spare: bool) -> bool:
        """Keep to the way of that try. True if it is another than before."""
        before, spare = self.trip, self._tried.pop(sent_s, None)
        if by_spare and spare:
            self._take(spare)
            self._spare = self._choose(self._implicated(before) + self._implicated(spare))
        elif self._tries:
            self._take(before)
        return self._trip != before

    def unanswered(self, survivors: Collection[str]) -> None:
        """Neither way has worked. With no `survivors` named, all hosts may be seeking that one."""
        hosts = len(survivors) or self.fabric.table.host_count
        now, sender, tried = self._site.world.now(), self._sender, self.spare
        for trip in (tried,) if self._tries else (self.trip, tried):
            search = Search(self._target, False)
            sender.paths.suspects.lose(search, trip.out, self._implicated(trip), now, survivors)
        self._tries, self._spare = self._tries + 1, None
        self._scouted_s = min(self._scouted_s, now)
        if not tried.out:
            return
        if not self.fabric.knows_routes:
            sender.scouts.volley(self._target, self._find, hosts)
            return
        sender.scouts.follow(self._target)
        if self._tries >= TRACED_TRIES:
            if tried.relays:
                sender.scouts.trace(self._target, self._find)
            if self._has_many_ways:
                sender.scouts.volley(self._target, self._find, hosts)

    @property
    def _has_many_ways(self) -> bool:
        """Then one try at a time may not get to a way that works before the silence is fatal."""
        failed = self._sender.paths.suspects.failed_paths(Search(self._target, False))
        return len(set(failed)) > TRACED_TRIES

    def avoid(self, bad: dict[int, float]) -> None:
        """These are links of the newest fabric."""
        if bad != self._bad and self.fabric is self._site.fabric:
            trip, self._bad, sure = self.trip, bad, self.fabric.sure_links
            if penalty(sure(trip.links), bad) and not trip.by_address:
                tries = 0 if self.fabric.knows_routes else self._tries
                self._take(self._choose())
                self._tries = tries  # other links may be the same ones
            elif self._spare and penalty(sure(self._spare.links), bad):
                self._spare = None

    @property
    def _sender(self) -> Sender:
        return self._site.steer.sender(self.fabric.topology.wiring)

    @property
    def _target(self) -> int:
        return self.fabric.topology.index.get(self._host, -1)

    def _take(self, trip: Trip) -> None:
        if self._tries:
            self._sender.paths.suspects.end(Search(self._target, False))
        self._trip, self._spare, self._tries, self._scouted_s = trip, None, 0, inf

    def _implicated(self, trip: Trip) -> list[int]:
        return list(self._sender.paths.suspects.implicated(trip.links, self._target))

    def _find(self, prices: Penalties) -> Path | None:
        site = self._site
        return site.path(self.fabric, site.host, self._host, prices, next(site.serials))

    def _choose(self, shunned: Sequence[int] = ()) -> Trip:
        """By the links that are `shunned`, or else by those that its tries were lost on."""
        site, fabric, salt = self._site, self.fabric, next(self._site.serials)
        random, search = Random(salt), Search(self._target, False)
        prices: dict[int, float] = {}
        failed: Collection[Path] = ()
        if shunned:
            prices = self._sender.paths.suspects.doubling(Counter(shunned), random)
        elif self._tries:
            suspects = self._sender.paths.suspects
            prices = suspects.exploring(search, random)
            # One may have failed by chance.
            failed = suspects.failed_paths(search) if self._tries % 4 else ()
        # Beliefs can be wrong, so every other try goes by this search's own evidence alone.
        if not self._tries % 2:
            prices |= self._bad
        find = partial(site.path, fabric, site.host, self._host, salt=salt)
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
        return self._trip_of(out, fabric.retrace(out, prices, salt) or (), salt, by_address)

    def _proven(self, proof: Proof) -> Trip:
        fabric = self.fabric
        by_address = not fabric.knows_routes and bool(fabric.describe(proof.out).relays)
        return self._trip_of(proof.out, proof.back, proof.salt, by_address)

    def _readdressed(self, trip: Trip) -> Trip:
        """By the same links and ports, since those may have taken long to find."""
        if not trip.way:
            return trip
        salt = trip.way[LANE_BYTES - 1] - 1
        return self._trip_of(trip.out, trip.links[len(trip.out) :], salt, trip.by_address)

    def _trip_of(self, out: Path, back: Path, salt: int, by_address: bool) -> Trip:
        fabric = self.fabric
        there, ways = fabric.describe(out), (fabric.way(out, salt), fabric.way(back, salt))
        rate = min(fabric.rate[link] for link in out + back)
        return Trip(out + back, *ways, there.round_trip_s, there.relays, rate, by_address, out)
