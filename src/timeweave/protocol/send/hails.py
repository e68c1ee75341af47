"""Keeps trying the peers that have long acknowledged nothing, before they are taken for deaf.

Resends alone give too few tries. Each waits out a timeout, or a window that lost frames fill, and a
path that breaks by chance is soon left for one that is dead. So a silent peer also gets a steady
stream of copies of one frame, which wait for nothing. They leave in pairs: one takes the path that
is least in doubt, and the other explores. An answer to any of them clears its links.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from math import inf
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Penalties
from timeweave.protocol.scouts import Find, Scouts
from timeweave.protocol.send.choices import Choices
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Search
from timeweave.protocol.untried import untried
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


class Hails:
    def __init__(self, paths: Paths, scouts: Scouts) -> None:
        self._paths, self._scouts, self._random = paths, scouts, Random(paths.me)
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
        taken, suspects = set(frames["path"].tolist()), paths.suspects
        self._next_s = max(self._next_s, now - GAP_S)
        for count, place in enumerate(sorted(range(len(peers)), key=lambda k: waiting[k].next_s)):
            hailed, frame = waiting[place], frames[smallest[place]]
            if now < max(hailed.next_s, self._next_s) or (count and paths.fabric.effort.used_up):
                return
            since_s = now - float(frame["unheard_s"])
            search = Search(nodes[peers[place]], True)
            if hailed.next_s < since_s:  # it has answered in between
                suspects.end(search)
            since_s = max(since_s, now - CLEARED_S)
            hailed.count, row = hailed.count + 1, int(frame["row"])
            aim, doubts = (int(peers[place]), hailed.count), penalties()
            find = partial(dealer.choices.find, *aim)
            likeliest = (hailed.count % 2 and within(*aim, doubts)) or find(doubts)
            if likeliest and paths.fabric.knows_routes:
                proof = self._scouts.proof(search.target, now - SILENCE_S)
                if proof or paths.fabric.describe(likeliest).relays:
                    likeliest = self._scouted(search, dealer.choices, find, now) or likeliest
            prices = suspects.exploring(search, self._random, since_s)
            # One may have failed by chance.
            failed = suspects.failed_paths(search) if hailed.count % 2 else ()
            found = likeliest, untried(paths.fabric, find, prices, failed, self._random)
            both = {path or paths.paths[frame["path"]]: None for path in found}
            rate = min(paths.fabric.rate[k] * (slow.get(k) or 1) for path in both for k in path)
            turn_s = len(both) * float(dealer.sizes[row]) / rate / SHARE
            hailed.next_s = now + max(GAP_S, turn_s * len(nodes))
            self._next_s += max(OWN_GAP_S, min(turn_s, tuning.SILENT_S))
            if frame["unheard_s"] > SILENCE_S + turn_s * len(nodes):  # else it may be in a queue
                for path in both:
                    links = suspects.implicated(path, search.target, since_s)
                    suspects.lose(search, path, links, now)
                    if paths.fabric.describe(path).relays:
                        # A break loses all that waits in a connection, so these have their own.
                        sending.run.copy(row, paths.number(path, SPARES - 1, throughout=True))
                    elif paths.number(path) not in taken:
                        sending.run.copy(row, paths.number(path))
                    elif frame["unheard_s"] > STARVED_S:
                        hailed.next_s = max(hailed.next_s, now + STARVED_GAP_S)
                        other = paths.number(path, 1 + hailed.count % (SPARES - 1))
                        if other not in taken:  # the answer to its last copy may be backed off too
                            paths.net.pump.reset(paths.lanes[other])
                        sending.run.copy(row, other)

    def _scouted(self, search: Search, choices: Choices, find: Find, now: float) -> Path | None:
        """A way that a scout has just gone, if no copy has yet been lost on it."""
        proof = self._scouts.proof(search.target, now - SILENCE_S)
        if not proof:
            self._scouts.trace(search.target, find)
        elif proof.out not in self._paths.suspects.failed_paths(search):
            return proof.out if choices.allows(proof.out) else None
        return None
