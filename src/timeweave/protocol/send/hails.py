"""Keeps trying the peers that have long acknowledged nothing, before they are taken for deaf.

Resends alone give too few tries. Each waits out a timeout, or a window that lost frames fill, and a
path that breaks by chance is soon left for one that is dead. So a silent peer also gets a steady
stream of copies of one frame, which wait for nothing. They leave in pairs: one takes the path that
is least in doubt, and the other explores. An answer to any of them clears its links.
"""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from math import inf
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Penalties
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.slices import Path
from timeweave.protocol.untried import REMEMBERED_FAILURES, untried
from timeweave.pump.tables import SPARES

SILENCE_S = 3.0  # of a peer, beyond one gap
GAP_S, OWN_GAP_S = 0.5, 0.05  # between pairs to one peer, and to any: each costs two searches
CLEARED_S = 6.0  # for which a crossing clears a link: it may have died after the peer fell silent
SHARE = 0.5  # of a path, that all of a group's copies may take
# A direct path that has the peer's frames may only be slow, and TCP would deliver them. But it
# backs off at a full queue, so after long a few copies go by other connections along that path.
STARVED_S, STARVED_GAP_S = 9.0, 2.0


@dataclass
class Hailed:
    next_s: float = -inf
    count: int = 0
    tries: Counter[int] = field(default_factory=Counter)  # for each link
    failed: deque[Path] = field(default_factory=partial(deque, maxlen=REMEMBERED_FAILURES))


class Hails:
    def __init__(self, paths: Paths) -> None:
        self._paths, self._random = paths, Random(paths.me)
        self._hailed: dict[int, Hailed] = {}  # by host
        self._next_s = -inf

    def look(
        self,
        sending: Sending,
        frames: np.ndarray,
        slow: Mapping[int, float],
        penalties: Callable[[], Penalties],
        within: Callable[[int, int, Penalties], Path | None],
        now: float,
    ) -> None:
        """Copy the smallest of these unanswered frames to each peer whose turn it is.

        `within` may have a path by the group's own hosts, which gets every other turn.
        """
        if not len(frames := frames[frames["unheard_s"] > SILENCE_S]):
            return
        paths, dealer, nodes = self._paths, sending.dealer, sending.dealer.choices.nodes
        frames = frames[np.argsort(dealer.sizes[frames["row"]], kind="stable")]
        peers, smallest = np.unique(dealer.peers[frames["row"]], return_index=True)
        waiting = [self._hailed.setdefault(nodes[peer], Hailed()) for peer in peers.tolist()]
        taken = set(frames["path"].tolist())
        self._next_s = max(self._next_s, now - GAP_S)
        for count, place in enumerate(sorted(range(len(peers)), key=lambda k: waiting[k].next_s)):
            hailed, frame = waiting[place], frames[smallest[place]]
            if now < max(hailed.next_s, self._next_s) or (count and paths.fabric.effort.used_up):
                return
            since_s = now - float(frame["unheard_s"])
            if hailed.next_s < since_s:  # it has answered in between
                hailed.tries.clear()
                hailed.failed.clear()
            since_s = max(since_s, now - CLEARED_S)
            hailed.count, row = hailed.count + 1, int(frame["row"])
            aim, doubts = (int(peers[place]), hailed.count), penalties()
            find = partial(dealer.choices.find, *aim)
            likeliest = (hailed.count % 2 and within(*aim, doubts)) or find(doubts)
            prices = self._exploring(hailed.tries, since_s)
            failed = hailed.failed if hailed.count % 2 else ()  # one may have failed by chance
            found = likeliest, untried(paths.fabric, find, prices, failed, self._random)
            both = {path or paths.paths[frame["path"]]: None for path in found}
            rate = min(paths.fabric.rate[k] * (slow.get(k) or 1) for path in both for k in path)
            turn_s = len(both) * float(dealer.sizes[row]) / rate / SHARE
            hailed.next_s = now + max(GAP_S, turn_s * len(nodes))
            self._next_s += max(OWN_GAP_S, min(turn_s, tuning.SILENT_S))
            if frame["unheard_s"] > SILENCE_S + turn_s * len(nodes):  # else it may be in a queue
                for path in both:
                    hailed.tries.update(self._suspects(path, since_s))
                    hailed.failed.append(path)
                    if paths.fabric.describe(path).relays:
                        # A break loses all that waits in a connection, so these have their own.
                        sending.run.copy(row, paths.number(path, SPARES - 1, throughout=True))
                    elif paths.number(path) not in taken:
                        sending.run.copy(row, paths.number(path))
                    elif frame["unheard_s"] > STARVED_S:
                        hailed.next_s = max(hailed.next_s, now + STARVED_GAP_S)
                        sending.run.copy(row, paths.number(path, 1 + hailed.count % (SPARES - 1)))

    def _suspects(self, path: Path, since_s: float) -> set[int]:
        """Its cables, and every way into a relay of it, unless a frame has crossed them since."""
        fabric, crossed_s = self._paths.fabric, self._paths.net.crossed_s
        parts = [[link, link ^ 1] for link in path]
        parts += [fabric.table.links_in[relay] for relay in fabric.describe(path).relays]
        return {link for part in parts if max(map(crossed_s, part)) < since_s for link in part}

    def _exploring(self, tries: Counter[int], since_s: float) -> Penalties:
        """Each try doubles a price, so what is dead soon costs more than any long way round it.

        The noise keeps two dead links from leading the search round in a circle.
        """
        crossed_s, noise = self._paths.net.crossed_s, partial(self._random.uniform, 0.25, 1)
        most = max(tries.values(), default=0)
        return {k: 2.0 ** (n - most) * noise() for k, n in tries.items() if crossed_s(k) < since_s}
