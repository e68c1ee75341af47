"""Which of a step's frames leave a bad link, and by what paths."""

from __future__ import annotations

from collections import defaultdict
from random import Random

from timeweave.protocol.calls import Roster
from timeweave.protocol.fabric import Fabric, Penalties, penalty
from timeweave.protocol.flows import RESEND_S
from timeweave.protocol.slices import Edge, Path, Slice

SHED_BELOW = 0.9  # a link that can take this share of its planned bytes keeps them all
FORBIDDEN = 1000.0  # the penalty of a link that the operator ruled out
KEEP_ABOVE = 0.2  # a slower link has enough to do with the frames that cannot leave it
EQUAL = 0.05  # penalties this close count as the same
RELAYED_CHOICES = 4
TOO_LONG = 100.0  # the penalty of a link by which no answer would come in time
MAX_TOO_LONG = 9  # such links in one search, so that together they cost less than a forbidden one


class Detours:
    """A bad link keeps what it can carry in the planned time. The rest is spread evenly."""

    def __init__(
        self, fabric: Fabric, part: Slice, roster: Roster, factors: dict[int, float]
    ) -> None:
        self._fabric, self._roster, self._no_relay = fabric, roster, part.summary.no_relay
        self._factors = factors
        self._me = self._node(roster.me)
        self.keep: dict[int, float] = {}  # the share of its edges that each bad link keeps
        for link, factor in factors.items():
            able, planned = (
                factor * fabric.rate[link] * part.summary.busiest_s,
                part.link_bytes[link],
            )
            if able <= SHED_BELOW * planned:
                self.keep[link] = able / float(planned) if able and factor > KEEP_ABOVE else 0
        self._rate = fabric.rate.copy() if self.keep else fabric.rate
        for link in self.keep:
            self._rate[link] *= factors[link] or 1
        self.forbidden = dict.fromkeys(part.summary.avoid_links, FORBIDDEN)
        self.penalties = {link: 1 - factors[link] for link in self.keep} | self.forbidden
        self._choices: dict[int, list[Path]] = {}  # by peer
        self._chosen: dict[tuple[int, int, int], Path] = {}
        self._added_s: defaultdict[int, float] = defaultdict(float)  # to each link's busy time

    def find(self, peer: int, salt: int, penalties: Penalties | None = None) -> Path | None:
        penalties = self.penalties if penalties is None else penalties
        return self._fabric.find(self._me, self._node(peer), penalties, salt, self._no_relay)

    def unplanned(self, peer: int) -> Path | None:
        """For a pair that the schedule gives no path. The fewest links can take seconds."""
        path = self.find(peer, 0)
        return path and self.quicker(path, RESEND_S, peer, 0, self.penalties)

    def quicker(
        self, path: Path, limit_s: float, peer: int, salt: int, penalties: Penalties
    ) -> Path:
        """This path, unless its round trip is over the limit and another's is not.

        Links are given up one at a time: the quickest that accounts for the excess, so that a
        long link is kept where it is the only one that works.
        """
        fabric, other = self._fabric, path
        too_long: dict[int, float] = {}
        while (excess_s := fabric.describe(other).round_trip_s - limit_s) > 0:
            if len(too_long) == MAX_TOO_LONG or not too_long.keys().isdisjoint(other):
                return path
            links = sorted(other, key=fabric.latency_s.__getitem__)
            link = next((k for k in links if 2 * fabric.latency_s[k] >= excess_s), links[-1])
            too_long[link] = penalties.get(link, 0) + TOO_LONG
            other = self.find(peer, salt, {**penalties, **too_long}) or other
        return other

    def path(self, edge: Edge, offset: int, length: int) -> Path:
        """For one frame: the planned path, unless a link sheds it and a better one exists."""
        keep = self.keep
        if not keep or all(keep.get(link, 1) > edge.phase for link in edge.path):
            return edge.path
        key = edge.peer, edge.chunk, offset
        if key not in self._chosen:
            # A path that is no better can still even out the load, once the rates are known.
            known = all(self._factors.get(link, 1) for link in edge.path)
            worse = penalty(edge.path, self.penalties) + (EQUAL if known else -EQUAL)
            better = [p for p in self._paths_to(edge.peer) if penalty(p, self.penalties) < worse]
            added_s, rate = self._added_s, self._rate
            path = self._chosen[key] = min(
                better,
                key=lambda path: sum((added_s[k] + length / rate[k]) ** 2 for k in path),
                default=edge.path,
            )
            for link in path:
                added_s[link] += length / rate[link]
        return self._chosen[key]

    def _paths_to(self, peer: int) -> list[Path]:
        if peer not in self._choices:
            table, penalties, target = self._fabric.table, self.penalties, self._node(peer)
            paths = self._fabric.best_routes(self._me, target, penalties)
            ports = table.links_out[self._me]
            leaving, entering = (
                min((penalties.get(link, 0) for link in links), default=0)
                for links in (ports, table.links_in[target])
            )
            found = []
            if not paths or penalty(paths[0], penalties) > leaving + entering:
                found = [self.find(peer, peer + salt) for salt in range(RELAYED_CHOICES)]
            if leaving:  # no port is a way out, so each must take its part, even through a relay
                for port in set(ports).difference(path[0] for path in paths):
                    others = dict.fromkeys(set(ports) - {port}, FORBIDDEN)
                    found.append(self.find(peer, peer, penalties | others))
            paths = list(dict.fromkeys([*paths, *filter(None, found)]))
            Random(self._me * 65599 + peer).shuffle(paths)  # so that senders break ties differently
            self._choices[peer] = paths
        return self._choices[peer]

    def _node(self, position: int) -> int:
        return self._fabric.topology.index[self._roster.hosts[position]]
