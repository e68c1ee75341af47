"""A sender's part in the loop where switches hash.

A coordinator that sees only bundles sets the pace, and the split within a bundle is made here.
A lane whose frames are overdue may be dialled again, and lands where the handshake is quickest.
Where switches hash no ports, its path goes by one of the receiver's `neighbours` instead.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from math import inf
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.world import World

EXPLORE_S = 6.0  # after a bundle last had half of its rate or less
EXPLORE_GAP_S = 0.08  # fast links have rounds far shorter than handshakes are worth
USUAL_SHARE = 0.1  # of that exploring, on other bundles
TEST_GAP_S = 0.25
TESTERS, PEERS_TRIED = 4, 8  # hosts that look for a route over a dead link in each gap


class Rehash:
    def __init__(self, world: World, paths: Paths, revive: Callable[[list[int]], None]) -> None:
        self._world, self._paths, self._revive = world, paths, revive
        self._random = Random(paths.me)
        self._tested_s = self._explored_s = -inf
        self._halved_s: dict[int, float] = {}

    def look(
        self,
        steps: Sequence[Sending],
        overdue: Sequence[np.ndarray],
        round_s: float,
        slow: Mapping[int, float],
    ) -> None:
        """If all that are late moved at once, they would only carry their queue to another link."""
        ages_s: dict[int, float] = {}
        choices = {}
        for sending, frames in zip(steps, overdue, strict=True):
            for number, age_s in frames[["path", "age_s"]].tolist():
                ages_s[number] = max(ages_s.get(number, 0), age_s)
                choices[number] = sending.dealer.choices
        neighbours, now = self._paths.neighbours, self._world.now()
        if self._paths.bundled:
            neighbours.note(ages_s, now)
        sure_s = tuning.REDIAL_ROUNDS * max(round_s, tuning.STALL_S)
        for number, age_s in ages_s.items():
            # A neighbour costs no race, and is taken only if it is known to be better.
            if age_s > tuning.STALL_S and (draw := self._random.random()) < (age_s / sure_s) ** 2:
                if self._world.ignores_ports(self._paths.lanes[number]):
                    neighbours.move(number, choices[number], slow, now)
                else:
                    neighbours.restore(number)

    def test(self, slow: Mapping[int, float], peers: Sequence[int], now: float) -> None:
        """Look for dead links to come back. A datagram cannot be aimed at one, but a lane can."""
        dead = {link: 1.0 for link, left in slow.items() if not left}
        if not dead or now < self._tested_s + TEST_GAP_S:
            return
        self._tested_s, fabric, me = now, self._paths.fabric, self._paths.me
        if self._random.random() * len(peers) > TESTERS:
            return
        some = self._random.sample(peers, min(len(peers), PEERS_TRIED))
        prices, across = fabric.prices(dead), []
        assert prices is not None
        for routes in (fabric.routes(me, peer) for peer in some if peer != me):
            # A route through a dead switch has two such links.
            across += list(routes[np.isin(prices[routes].sum(axis=1), (1, 2))])
        if across:
            route = fabric.table.route_of(self._random.choice(across))
            links = [link for link in route if link in dead]
            self._world.test_lane(fabric.describe(route).way, partial(self._revive, links))
