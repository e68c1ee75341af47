"""A sender's part in the loop where switches hash.

While routes are not known, the coordinator sees only bundles, and the pump's fans even those out.
Once lanes are held to their routes, one whose frames are overdue may be dialled again. Where
switches hash no ports, a late path goes by one of the receiver's `neighbours` instead.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from math import inf
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.bundles import bundle_leaders
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.world import World

GUESS_GAP_S = 1.0
TEST_GAP_S = 0.25
TESTERS, PEERS_TRIED = 4, 8  # hosts that look for a route over a dead link in each gap


def needs_routes(fabric: Fabric, avoided: set[int]) -> bool:
    """Whether a hash may put frames on a link that must be spared, which no delay would show."""
    table = fabric.table
    trunks = [
        link
        for link in avoided | fabric.capped
        if min(table.tail[link], table.head[link]) >= table.host_count
    ]
    if not trunks:
        return False
    leaders = bundle_leaders(fabric.topology)
    others = np.bincount(np.delete(leaders, trunks), minlength=len(leaders))
    return bool(others[leaders[trunks]].any())


class Rehash:
    def __init__(
        self,
        world: World,
        paths: Paths,
        revive: Callable[[list[int]], None],
        avoided: Callable[[], set[int]],
    ) -> None:
        self._world, self._paths, self._revive, self._avoided = world, paths, revive, avoided
        self._random = Random(paths.me)
        self._tested_s = self._guessed_s = -inf
        self._guessed_lanes = 0
        self._must_steer: tuple[set[int] | None, bool] = None, False  # with these links avoided

    def blind_share(self) -> float:
        if (avoided := self._avoided()) != self._must_steer[0]:
            self._must_steer = avoided, needs_routes(self._paths.fabric, avoided)
        return self._world.blind_share(self._paths.lanes, self._must_steer[1])

    def take_view(self, bundled: bool) -> None:
        self._world.hold_routes(not bundled)
        ignored = [self._world.ignores_ports(lane) for lane in self._paths.fans.first_strands]
        self._paths.take_for_blind(bundled, ports_count=not (ignored and all(ignored)))

    def guess_view(self, now: float) -> None:
        """As a coordinator would, if all hosts were like this one."""
        count = len(self._paths.lanes)
        if now > self._guessed_s + GUESS_GAP_S or count > 2 * self._guessed_lanes:
            self._guessed_s, self._guessed_lanes = now, count
            limit = tuning.BLIND_UNTIL if self._paths.bundled else tuning.BLIND_FROM
            self.take_view(self.blind_share() > limit)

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
                elif draw < (age_s / sure_s) ** 4:
                    neighbours.restore(number)
                    if not self._paths.bundled:
                        self._world.redial(self._paths.lanes[number])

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
