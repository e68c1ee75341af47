"""A sender's part where switches hash, beyond what its datagrams do by themselves.

It keeps them off links that are drained or dead. Where switches hash no ports, a late path goes by
one of the receiver's `neighbours` instead.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from math import inf

import numpy as np

from timeweave.protocol.coordinate.bundles import bundle_leaders
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.world import World

STEER_GAP_S = 1.0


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
        avoided: Callable[[], set[int]],
    ) -> None:
        self._world, self._paths, self._avoided = world, paths, avoided
        self._steered_s = self._looked_s = -inf
        self._basis: object = None
        self._lane_count, self._ignores_ports, self.spared = 0, False, frozenset[int]()

    def steer(self, shunned: Mapping[int, float]) -> None:
        """Call this whenever a step begins, or links or lanes may have changed."""
        paths, avoided, now = self._paths, self._avoided(), self._world.now()
        if (avoided, shunned) != self._basis:
            self._basis, self._steered_s = (avoided, shunned), -inf
            self.spared = needs_routes(paths.fabric, avoided)
            paths.ends.avoid(avoided.union(link for link, left in shunned.items() if not left))
        has_grown = len(paths.lanes) > self._lane_count * (1 if self.spared else 2)
        if has_grown or now > self._steered_s + STEER_GAP_S:
            self._steered_s, self._lane_count = now, len(paths.lanes)
            self._world.spare(paths.lanes, self.spared)
            ignored = [self._world.ignores_ports(lane) for lane in paths.ends.hashed.values()]
            self._ignores_ports = bool(ignored) and all(ignored)
            if not self._ignores_ports and paths.neighbours.changes:
                paths.neighbours.restore()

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
        if self._ignores_ports:
            dealer = max((sending.dealer for sending in steps), key=lambda it: it.paced.span_s)
            span_s = dealer.paced.span_s
            delays_s = dict(samples[samples["first"] == 0][["path", "delay_s"]].tolist())
            ages_s = {k: age_s / 2 for k, age_s in ages_s.items()}  # of a round trip
            self._paths.neighbours.learn(
                delays_s, ages_s, min(took_s / span_s, 1), span_s, dealer.choices, slow
            )
