"""A host's one table of the links that may be at fault, and the prices that keep paths off them.

Frames, their copies, pings and reports all tell it what they lose, and all choose paths by it. Each
loss doubles the price of the links that nothing has cleared. What is really dead lies on every path
that fails, so it soon costs more than any way round it, however long.

| Evidence                | Counts for     | Is cleared by                       |
|-------------------------|----------------|-------------------------------------|
| Frames that timed out   | Every peer     | A frame that crosses the link       |
| Copies that were lost   | Their own peer | The same                            |
| Datagrams that were     | Their own peer | Any answer that comes over the link |
| A leg that lost a scout | Every peer     | The same                            |

A peer that is gone loses tries on all links alike, so those count only in the search for that peer.
And some links lose only large packets, so no datagram's answer clears what frames have found.
"""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from math import inf
from random import Random
from typing import NamedTuple

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric, Penalties, both_ways
from timeweave.protocol.slices import Path
from timeweave.protocol.untried import REMEMBERED_FAILURES

SUSPENDED_S = 0.6  # the repairs of frames to a host, unless a group asks again at its next look

Slow = Mapping[int, float]  # the share left of some links


@dataclass(slots=True)
class Strikes:
    """A link's, by frames that timed out."""

    first_s: float
    last_s: float = -inf
    count: int = 0
    shared: frozenset[int] = frozenset()  # the nodes that all of their paths passed
    targets: set[int] = field(default_factory=set)  # the hosts that they were for


@dataclass(slots=True)
class Losses:
    """The tries of one kind that one peer has left unanswered."""

    by_link: Counter[int] = field(default_factory=Counter)
    paths: deque[Path] = field(default_factory=partial(deque, maxlen=REMEMBERED_FAILURES))
    last_s: float = -inf
    by_outsiders: int = 0  # of them, those that hosts outside its group were to relay
    group: Collection[str] = ()


class Search(NamedTuple):
    target: int
    with_frames: bool  # or else with datagrams


def add_prices(one: Penalties, other: Penalties) -> dict[int, float]:
    return {**one, **{link: price + one.get(link, 0) for link, price in other.items()}}


def avoiding(links: Iterable[int]) -> dict[int, float]:
    """The prices of cables that are believed to be bad."""
    return dict.fromkeys(both_ways([links]), tuning.KNOWN_BAD)


class Suspects:
    def __init__(self, fabric: Fabric, crossed_s: Callable[[int], float]) -> None:
        """`crossed_s` says when one of this host's frames last crossed a link."""
        self._fabric, self._crossed_s = fabric, crossed_s
        self._struck: dict[int, Strikes] = {}
        self._losses: dict[Search, Losses] = {}
        self._mute_s: dict[int, float] = {}  # when each link lost a scout
        self._suspended_s: dict[int, float] = {}  # by host: when a group last asked for that
        self._now_s = -inf

    # What frames have met

    def strike(self, path: Path, since_s: float, now: float) -> None:
        """Frames timed out on a path. The links that one has crossed `since_s` are innocent."""
        nodes = frozenset(self._fabric.table.head[link] for link in path)
        for link in [link for link in path if self._crossed_s(link) < since_s] or path:
            strikes = self._struck.setdefault(link, Strikes(now, shared=nodes))
            strikes.shared &= nodes
            strikes.targets.add(self._fabric.table.head[path[-1]])
            strikes.count, strikes.last_s = strikes.count + 1, now

    def explain(self, dead_switches: Collection[int]) -> None:
        """Strikes that these caused say nothing of other links, nor of theirs once back."""
        for link, strikes in list(self._struck.items()) if dead_switches else ():
            if not strikes.shared.isdisjoint(dead_switches):
                del self._struck[link]

    def pardon(self, links: Collection[int]) -> None:
        """The coordinator had these for dead too, and has seen them come back."""
        for link in links:
            self._struck.pop(link, None)

    def suspend_repairs(self, hosts: Collection[int], now: float) -> None:
        """Frames to these go unanswered on any path, which says nothing of its links."""
        self._struck = {
            link: its for link, its in self._struck.items() if not its.targets.issubset(hosts)
        }
        self._suspended_s |= dict.fromkeys(hosts, now)

    def suspended(self, now: float) -> Collection[int]:
        if self._suspended_s:
            self._suspended_s = {
                host: s for host, s in self._suspended_s.items() if now < s + SUSPENDED_S
            }
        return self._suspended_s.keys()

    def strikes(self, link: int) -> int:
        return self._struck[link].count if link in self._struck else 0

    def are_convicted(self, links: Iterable[int]) -> bool:
        """Whether any of them has been struck too often for chance."""
        return any(self.strikes(link) >= tuning.CONVINCING for link in links)

    @property
    def struck(self) -> Collection[int]:
        return self._struck.keys()

    @property
    def dead(self) -> list[int]:
        """The links that even frames which have yet to leave should avoid."""
        since_s, before_s = self._now_s - tuning.FORGET_S, self._now_s - tuning.SUSPECT_S
        return [
            link
            for link, its in self._struck.items()
            if its.count >= tuning.CONVINCING and its.last_s > since_s and its.first_s < before_s
        ]

    def review(self, now: float) -> None:
        """Clear the links that frames have crossed, and forget what is old."""
        self._now_s = now
        for link, strikes in list(self._struck.items()):
            if self._crossed_s(link) > strikes.last_s or now > strikes.last_s + tuning.PARDON_S:
                del self._struck[link]
        for search, losses in list(self._losses.items()):
            if now > losses.last_s + tuning.PARDON_S:
                del self._losses[search]

    # What tries to one peer have met

    def lose(
        self,
        search: Search,
        path: Path,
        links: Iterable[int],
        now: float,
        group: Collection[str] = (),
    ) -> None:
        """A try by this path has had no answer, and these links may be why.

        Relays that are outside the `group` may all have been lost together.
        """
        losses = self._losses.get(search)
        if not losses or now > losses.last_s + tuning.PARDON_S:
            losses = self._losses[search] = Losses()
        losses.by_link.update(links)
        losses.paths.append(path)
        losses.last_s, names = now, self._fabric.topology.names
        if group and any(names[node] not in group for node in self._fabric.describe(path).relays):
            losses.by_outsiders, losses.group = losses.by_outsiders + 1, group

    def implicated(self, links: Path, target: int, since_s: float = inf) -> set[int]:
        """Their cables, and every way into their relays, less what frames have since crossed."""
        table, me = self._fabric.table, self._fabric.table.tail[links[0]] if links else -1
        relays = {table.head[link] for link in links} - {me, target}
        parts = [[link, link ^ 1] for link in links]
        parts += [table.links_in[node] for node in relays if node < table.host_count]
        if since_s < inf:
            parts = [part for part in parts if max(map(self._crossed_s, part)) < since_s]
        return {link for part in parts for link in part}

    def failed_paths(self, search: Search) -> Collection[Path]:
        return self._losses[search].paths if search in self._losses else ()

    def end(self, search: Search) -> None:
        """Its peer has answered."""
        self._losses.pop(search, None)

    def answered(self, target: int, links: Path) -> None:
        """A datagram has gone to this host and back, over these links."""
        losses = self._losses.get(Search(target, False))
        for link in links if losses or self._mute_s else ():
            self._mute_s.pop(link, None)
            if losses and self._fabric.knows_routes:
                losses.by_link.pop(link, None)

    def mute(self, leg: Path, now: float) -> None:
        """A scout came back from the start of this leg, and not from its end."""
        self._mute_s |= dict.fromkeys(leg, now)

    # Prices

    def exploring(self, search: Search, random: Random, since_s: float = inf) -> dict[int, float]:
        """By one search's own evidence alone, less what frames have crossed `since_s`."""
        losses, table = self._losses.get(search) or Losses(), self._fabric.table
        counts: Mapping[int, int] = losses.by_link
        if losses.by_outsiders:
            inside = set(map(self._fabric.topology.index.get, losses.group))
            ways_in = (table.links_in[n] for n in range(table.host_count) if n not in inside)
            shared = dict.fromkeys(chain.from_iterable(ways_in), losses.by_outsiders)
            counts = shared | {link: n + shared.get(link, 0) for link, n in counts.items()}
        if since_s < inf:
            most = max(counts.values(), default=0)
            counts = {link: n for link, n in counts.items() if self._crossed_s(link) < since_s}
            return self.doubling(counts, random, most)
        return self.doubling(counts, random)

    def doubling(
        self, counts: Mapping[int, int], random: Random, most: int = 0
    ) -> dict[int, float]:
        """The noise keeps two dead links from leading a search round in a circle."""
        self._fabric.effort.spend(4 * tuning.PRICED_LINK_US * len(counts))
        most = most or max(counts.values(), default=0)
        return {link: 2.0 ** (n - most) * random.uniform(0.25, 1) for link, n in counts.items()}

    def scouted(self, now: float) -> dict[int, float]:
        """The legs that lost scouts. The host at the end of one is probably lost altogether."""
        table, since_s = self._fabric.table, now - tuning.MUTE_S
        self._mute_s = {
            link: at_s
            for link, at_s in self._mute_s.items()
            if at_s > since_s and self._crossed_s(link) < at_s
        }
        hosts = {table.head[k] for k in self._mute_s if table.head[k] < table.host_count}
        onward = (link for host in hosts for link in table.links_out[host])
        return dict.fromkeys(onward, tuning.KNOWN_BAD / 2) | avoiding(self._mute_s)

    def prices(self, slow: Slow, now: float, doubting: bool) -> dict[int, float]:
        """For frames, by all that is known. A belief can be wrong, so a caller that is `doubting`
        gets the strikes alone once they are many.

        A cable fails both ways, and its way back carries the acknowledgements. One that has lately
        been crossed is more likely lossy or slow than dead.
        """

        def doubt(link: int) -> float:
            return min(0.1 + (now - self._crossed_s(link)) / tuning.FORGET_S, 1.0)

        self._fabric.effort.spend(16 * tuning.PRICED_LINK_US * (len(self._struck) + len(slow)))
        most = max((strikes.count for strikes in self._struck.values()), default=0)
        struck = {link: 2.0 ** (s.count - most) * doubt(link) for link, s in self._struck.items()}
        struck = add_prices(struck, self._lost_nodes(struck))
        known = {}
        if not doubting or most <= tuning.CONVINCING:
            known = {k: tuning.KNOWN_BAD * (1 - left) ** 4 * doubt(k) for k, left in slow.items()}
            known = add_prices(known, self.scouted(now))
        back = {link ^ 1: price for link, price in struck.items()}
        return add_prices(add_prices(struck, known), back)

    def _lost_nodes(self, struck: Penalties) -> dict[int, float]:
        """A relay or a switch that two ways in have failed to reach is one cause of both.

        It is probably lost by its other ways too, unless a frame has reached it since.
        """
        table, ways_in = self._fabric.table, defaultdict(list)
        for link in struck:
            if struck[link]:
                ways_in[table.head[link]].append(link)
        prices: dict[int, float] = {}
        for node, links in ways_in.items():
            if len(links) < 2:
                continue
            self._fabric.effort.spend(8 * tuning.PRICED_LINK_US * len(table.links_in[node]))
            since_s = min(self._struck[link].first_s for link in links)
            if all(self._crossed_s(link) < since_s for link in table.links_in[node]):
                prices |= dict.fromkeys(table.links_out[node], max(struck[k] for k in links) / 2)
        return prices
