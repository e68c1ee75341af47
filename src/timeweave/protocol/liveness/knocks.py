"""Finds out whether a silent agent has stopped, or started again.

Only a neighbour can see a host refuse a connection. So a knock goes from relay to relay, each
dials the next, and one that is refused tells whoever knocked, by the way that it came.
"""

from __future__ import annotations

from collections.abc import Iterable
from itertools import pairwise

from cachetools import TTLCache
from msgspec.structs import replace

from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.messages import Agent, Gone, Knock
from timeweave.protocol.liveness.timers import Clock
from timeweave.protocol.site import Site
from timeweave.pump.tables import LANE_BYTES

REMEMBERED_KNOCKS = 4096


class Knocks:
    def __init__(self, site: Site, clock: Clock) -> None:
        self._site, self._now = site, clock.now
        # The knocks that made this host dial, by whom it dialled and their way here, and when.
        self._dialled: TTLCache[tuple[str, tuple[str, ...]], tuple[Knock, float]]
        self._dialled = TTLCache(REMEMBERED_KNOCKS, timing.STALE_S, clock.now)

    def knock(self, target: Agent, relays: Iterable[str]) -> None:
        self.on_knock(Knock(target, self._now(), (*relays, target[0]), ()))

    def on_knock(self, knock: Knock) -> None:
        site = self._site
        if not knock.ahead:
            if knock.target[0] == site.host and knock.target[1] != site.incarnation:
                self._answer(knock, site.host, site.incarnation)
            return
        host = knock.ahead[0]
        if way := site.way(site.fabric_with([host]), site.host, host, {}, next(site.serials)):
            behind = (*knock.behind, site.host)
            site.post(way, Knock(knock.target, knock.sent_s, knock.ahead[1:], behind))
            self._dialled[host, knock.behind] = knock, self._now()
            site.world.pump.open(way[:LANE_BYTES], prod=True)

    def relays_to(self, host: str) -> bool:
        """Whether others wait to hear if it refuses."""
        return any(dialled == host and behind for dialled, behind in self._dialled)

    def refused(self, host: str, refused_s: float) -> None:
        """A knock that came after the refusal learns how old that is, as the agent may be back."""
        for key in [key for key in self._dialled if key[0] == host]:
            if (dialled := self._dialled.pop(key, None)) and dialled[0].behind:
                knock, came_s = dialled
                age_s = max(came_s - refused_s, 0.0)
                self._answer(replace(knock, sent_s=knock.sent_s - age_s), host, 0)

    def _answer(self, knock: Knock, host: str, incarnation: int) -> None:
        site, fabric = self._site, self._site.fabric_with([host, *knock.behind])
        node = fabric.topology.index.get(host)
        through_it = {} if node is None else dict.fromkeys(fabric.table.links_in[node], 1)
        legs = [
            site.way(fabric, here, there, through_it, next(site.serials))
            for here, there in pairwise((site.host, *reversed(knock.behind)))
        ]
        if all(legs):
            site.post(b"".join(filter(None, legs)), Gone(host, incarnation, knock.sent_s))
