"""Another hash for a late path, where switches hash addresses and no ports.

All frames from one port to one address then take one route, and no new connection changes it. But
the other hosts on the receiver's switch have other addresses, and no hash lies between them and it.
So a path's frames are shared among a few of those addresses, by weights that follow their delays.
"""

from __future__ import annotations

from collections.abc import Mapping

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.interfaces import Allowed, NumberedPaths

WAYS = 4  # of a path: its own, and by neighbours
GAIN = 2.5  # of weight in a step, for frames that are later by a whole step
RELAY_FRAMES = 1  # by which a neighbour must be sooner, since it adds a leg
MEMORY_STEPS = 3  # after which a late address that has had no frames is tried again


class Neighbours:
    """Paths are named by their numbers, and addresses by the links that lead to them."""

    def __init__(self, paths: NumberedPaths) -> None:
        self._paths = paths
        self.changes = 0
        self._addresses: dict[tuple[int, int], int] = {}  # places, by port and address
        self._delays_s = np.zeros(0)  # of each of those
        self._silent: set[int] = set()  # those with a frame overdue, and none answered since
        self._rows: dict[int, int] = {}  # of direct paths, in the tables below
        self._ways = np.zeros((0, WAYS), np.int32)  # the first is the path itself
        self._via = np.zeros((0, WAYS), np.int32)  # the places of their addresses
        self._weights = np.zeros((0, WAYS))

    def learn(
        self,
        delays_s: Mapping[int, float],
        overdue_s: Mapping[int, float],
        steps: float,
        span_s: float,
        choices: Allowed,
        slow: Mapping[int, float],
    ) -> None:
        """Take the delays on these paths' first legs, over so many steps of this length."""
        paths = self._paths
        arrived, delays_s = delays_s, {**overdue_s, **delays_s}
        for number in delays_s.keys() - self._rows.keys():
            if not paths.fabric.effort.used_up:
                self._add(number, choices, slow)
        places = np.array([self._place(number) for number in delays_s], int)
        self._silent.update(places.tolist())
        self._silent.difference_update(map(self._place, arrived))
        known = np.pad(self._delays_s, (0, len(self._addresses) - len(self._delays_s)))
        counts = np.bincount(places, minlength=len(known))
        sums = np.bincount(places, list(delays_s.values()), len(known))
        faded = known * np.exp(-steps / MEMORY_STEPS)
        self._delays_s = np.where(counts > 0, sums / counts.clip(1), faded)
        frame_s = choices.part.summary.frame_bytes / choices.rate[choices.part.links["link"]].min()
        costs = self._delays_s[self._via] + RELAY_FRAMES * frame_s * (np.arange(WAYS) > 0)
        later = (costs - (costs * self._weights).sum(axis=1, keepdims=True)) / span_s
        # Without an answer, an address that was very late may be dead, and so stays very late.
        dead = [
            place for place in self._silent if max(known[place], self._delays_s[place]) > span_s / 2
        ]
        self._delays_s[dead] = np.maximum(known, self._delays_s)[dead]
        is_dead = np.isin(self._via, dead)  # a path that is dead itself is left to `bypasses`
        is_way = (self._ways != self._ways[:, :1]) & ~is_dead.any(axis=1, keepdims=True)
        weights = (self._weights - GAIN * steps * later).clip(0)
        weights[:, 1:] *= is_way[:, 1:]
        weights[:, 0] += ~weights.any(axis=1)
        weights /= weights.sum(axis=1, keepdims=True)
        self.changes += not np.array_equal(weights, self._weights)
        self._weights = weights

    def restore(self) -> None:
        """All frames take their own paths again."""
        self.changes += bool(self._weights[:, 1:].any())
        self._weights[:] = np.arange(WAYS) == 0

    def apply(self, numbers: np.ndarray, choices: Allowed, slow: Mapping[int, float]) -> np.ndarray:
        """Each frame's path, by the detours that this group may take."""
        row_of = np.full(len(self._paths.paths), -1)
        row_of[self._ways[:, 0]] = np.arange(len(self._ways))
        frames = np.flatnonzero(row_of[numbers] >= 0)
        rows = row_of[numbers[frames]]
        turns = np.argsort(np.argsort(rows, kind="stable")) + self._paths.me * len(rows)
        draws = turns * tuning.GOLDEN % 1
        ways = (draws[:, None] < self._weights.cumsum(axis=1)[rows]).argmax(axis=1)
        allowed = np.array([_may_relay(entry, choices, slow) for _, entry in self._addresses])
        taken = numbers.copy()
        taken[frames] = self._ways[rows, ways * allowed[self._via[rows, ways]]]
        return taken

    def _add(self, number: int, choices: Allowed, slow: Mapping[int, float]) -> None:
        paths, table = self._paths, self._paths.fabric.table
        path = paths.paths[number]
        if len(path) <= 2 or paths.fabric.describe(path).relays:
            return
        entry = path[-1]
        others = [k for k in table.links_out[table.tail[entry]] if k != entry]
        if not (others := [k for k in others if _may_relay(k, choices, slow)]):
            return
        others = np.roll(others, number + paths.me)[: WAYS - 1].tolist()  # to share the work
        detours = [paths.number((*path[:-1], k, k ^ 1, entry)) for k in others]
        ways = [number, *detours, *[number] * WAYS][:WAYS]
        self._rows[number] = len(self._ways)
        self._ways = np.vstack([self._ways, ways])
        self._via = np.vstack([self._via, list(map(self._place, ways))])
        self._weights = np.vstack([self._weights, np.arange(WAYS) == 0])

    def _place(self, number: int) -> int:
        leg = self._paths.fabric.legs(self._paths.paths[number])[0]
        return self._addresses.setdefault((leg[0], leg[-1]), len(self._addresses))


def _may_relay(entry: int, choices: Allowed, slow: Mapping[int, float]) -> bool:
    """Whether a link leads to a host of the group whose port has room for others' frames."""
    host, links = choices.fabric.table.head[entry], (entry, entry ^ 1)
    return (
        not choices.notable_links[entry]
        and host in choices.nodes
        and host not in choices.part.summary.no_relay
        and host not in choices.paths.silent_hosts
        and choices.fabric.topology.relay_buffer[host]
        >= len(choices.nodes) * tuning.MAX_FRAME_BYTES
        and all(choices.rate[k] and k not in slow and k not in choices.forbidden for k in links)
    )
