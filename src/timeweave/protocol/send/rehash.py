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


def needs_routes(fabric: Fabric, avoided: set[int]) -> frozenset[int]:
    """The links that must be spared, and on which a hash may put frames. No delay shows that."""
    table = fabric.table
    trunks = [
        link
        for link in avoided | fabric.capped
        if min(table.tail[link], table.head[link]) >= table.host_count
    ]
    if not trunks:
        return frozenset()
    leaders = bundle_leaders(fabric.topology)
    others = np.bincount(np.delete(leaders, trunks), minlength=len(leaders))
    return frozenset(link for link in trunks if others[leaders[link]])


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
        self._tested_s = self._guessed_s = self._looked_s = -inf
        self._guessed_lanes, self._ignores_ports = 0, False
        self._last_avoided: set[int] | None = None
        self._spared, self._dead = frozenset[int](), set[int]()

    def choose_transport(self, shunned: Mapping[int, float] | None = None) -> None:
        """Datagrams go where the hash sends them, so the world keeps them off spared trunks."""
        paths, avoided = self._paths, self._avoided()
        if shunned is not None:
            self._dead = {link for link, left in shunned.items() if not left}
        if avoided != self._last_avoided:
            self._last_avoided, self._spared = avoided, needs_routes(paths.fabric, avoided)
        if paths.can_spray:
            paths.ends.avoid(avoided | self._dead)

    def blind_share(self) -> float:
        self.choose_transport()
        if self._paths.sheaves.are_used and not (self._spared or self._paths.sprays):
            return 1.0  # their strands are never steered
        return self._world.blind_share(self._paths.lanes, self._spared)

    def take_view(self, bundled: bool) -> None:
        self._world.hold_routes(not bundled)
        self._paths.net.rest_sheaves(bool(self._spared) and not bundled)
        ignored = [self._world.ignores_ports(lane) for lane in self._paths.fans.first_strands]
        self._ignores_ports = bool(ignored) and all(ignored)
        self._paths.take_for_blind(bundled, ports_count=not self._ignores_ports)
        if not self._ignores_ports and self._paths.neighbours.changes:
            self._paths.neighbours.restore()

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
        samples: np.ndarray,
        overdue: np.ndarray,
        round_s: float,
        slow: Mapping[int, float],
    ) -> None:
        now = self._world.now()
        took_s, self._looked_s = min(now - self._looked_s, 2 * round_s), now
        ages_s = dict(np.sort(overdue, order="age_s")[["path", "age_s"]].tolist())
        if self._ignores_ports and self._paths.bundled:
            dealer = max((sending.dealer for sending in steps), key=lambda it: it.paced.span_s)
            span_s = dealer.paced.span_s
            delays_s = dict(samples[samples["first"] == 0][["path", "delay_s"]].tolist())
            ages_s = {k: age_s / 2 for k, age_s in ages_s.items()}  # of a round trip
            self._paths.neighbours.learn(
                delays_s, ages_s, min(took_s / span_s, 1), span_s, dealer.choices, slow
            )
        elif not self._paths.bundled:
            # If all that are late moved at once, they would only carry their queue to another link.
            sure_s = tuning.REDIAL_ROUNDS * max(round_s, tuning.STALL_S)
            for number, age_s in ages_s.items():
                if age_s > tuning.STALL_S and self._random.random() < (age_s / sure_s) ** 4:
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
