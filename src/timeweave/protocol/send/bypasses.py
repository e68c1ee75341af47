"""A way round a dead link, where switches hash addresses and no ports.

No path then says which links its frames take, and no new connection changes them. All that counts
is the addresses at the two ends of each leg. So once a peer is silent, the legs that lost its
frames are given up, and relays beside the two hosts lend their addresses until some work.

An agent may never learn how its switches hash, so this follows once other ports have not helped.
"""

from __future__ import annotations

from functools import partial
from itertools import takewhile
from math import inf
from random import Random
from typing import NamedTuple

import numpy as np

from timeweave.protocol.fabric import penalty
from timeweave.protocol.send.interfaces import Allowed, NumberedPaths
from timeweave.protocol.slices import Path
from timeweave.protocol.world import World

SILENCE_S = 2.5  # of a peer, by when other ports have had their tries
LEAST_DRAWS, DRAWS = 4, 32  # of detours, for one try
LINK_BLAME = (
    0.01  # beside 1 for a leg that has failed alone: of equals, the shortest is tried first
)
TEST_GAP_S = 2.0  # between handshakes on a leg that was given up
UNTESTED_S = 120.0  # for which one is left that this host cannot dial

Ends = tuple[int, int]  # a leg's first and last links


class Bypass(NamedTuple):
    number: int
    instead_of: Path  # the first that failed
    since_s: float


class Bypasses:
    """Paths are named by their numbers."""

    def __init__(self, paths: NumberedPaths) -> None:
        self._paths, self._random = paths, Random(paths.me)
        self.changes = 0
        self._blame: dict[Ends, float] = {}  # of legs
        self._of_host: dict[int, Bypass] = {}
        self._tested_s = -inf

    def give_up(self, number: int, choices: Allowed, now: float) -> None:
        """A silent peer's frames were lost on this path."""
        paths, path = self._paths, self._paths.paths[number]
        host = paths.fabric.table.head[path[-1]]
        if paths.fabric.knows_routes or not (legs := self._hashed(path)):
            return
        for ends in legs:
            self._blame[ends] = self._blame.get(ends, 0) + 1 / len(legs) ** 2
        self.changes += 1
        known = self._of_host.get(host)
        if known and self._hashed(paths.paths[known.number]) != legs:
            return
        barred = {*choices.part.summary.no_relay, *paths.silent_hosts}
        draws = takewhile(
            lambda n: n < LEAST_DRAWS or not paths.fabric.effort.used_up, range(DRAWS)
        )
        drawn = (paths.fabric.detour(paths.me, host, self._random, barred) for _ in draws)
        if allowed := [each for each in drawn if each and not penalty(each, choices.forbidden)]:
            best = min(allowed, key=lambda each: self._blame_of(each) + LINK_BLAME * len(each))
            self._of_host[host] = Bypass(
                paths.number(best), known.instead_of if known else path, now
            )

    def to(self, host: int) -> Path | None:
        return self._paths.paths[self._of_host[host].number] if host in self._of_host else None

    def instead(self, number: int) -> int:
        path = self._paths.paths[number]
        bypass = self._of_host.get(self._paths.fabric.table.head[path[-1]])
        return bypass.number if bypass and self._blame_of(path) else number

    def apply(self, numbers: np.ndarray) -> np.ndarray:
        """The same for many, of which some may be -1 for none."""
        if not self._of_host:
            return numbers
        distinct, which = np.unique(numbers.ravel(), return_inverse=True)
        taken = [self.instead(number) if number >= 0 else -1 for number in distinct.tolist()]
        return np.array(taken, numbers.dtype)[which].reshape(numbers.shape)

    def test(self, world: World) -> None:
        """Go back to the paths that work again."""
        if not self._of_host or (now := world.now()) < self._tested_s + TEST_GAP_S:
            return
        self._tested_s, fabric = now, self._paths.fabric
        for host, (_, path, since_s) in list(self._of_host.items()):
            first = fabric.legs(path)[0]
            if self._hashed(first) == self._hashed(path):
                routes = fabric.table.routes(self._paths.me, fabric.table.head[first[-1]])
                alike = [each for each in routes if (each[0], each[-1]) == (first[0], first[-1])]
                lane = fabric.describe(self._random.choice(alike or [first])).way
                world.accepts(lane, partial(self._restore, host))
            elif now > since_s + UNTESTED_S:
                self._restore(host)

    def _restore(self, host: int) -> None:
        if bypass := self._of_host.pop(host, None):
            for ends in self._hashed(bypass.instead_of):
                self._blame.pop(ends, None)
            if not self._of_host:
                self._blame.clear()
            self.changes += 1

    def _hashed(self, path: Path) -> list[Ends]:
        return [(leg[0], leg[-1]) for leg in self._paths.fabric.legs(path) if len(leg) > 2]

    def _blame_of(self, path: Path) -> float:
        return sum(self._blame.get(ends, 0) for ends in self._hashed(path))
