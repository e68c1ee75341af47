"""Rations the search for new paths to peers that have answered on none of several.

Such a *mute* peer has probably stopped, and every host that sends to it searches at once. A lost
rack would so keep all agents busy just when they must agree on the loss. All of a host's mute peers
therefore share one ration of tries. An answer to any try shows that searching helps, and lifts the
ration for a while. Once the root says that many hosts are silent, they get no tries at all.
"""

from __future__ import annotations

from collections.abc import Callable, Collection
from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.dealing import Dealer

MUTE_ATTEMPTS = 3  # of one frame. A single dead link or switch seldom takes more than two
MOST_TRIES, TRIES_PER_S = 8.0, 5.0  # together about what the timeouts allow one peer
LIFTED_S = 1.0


def without_hosts(frames: np.ndarray, dealer: Dealer, hosts: Collection[int]) -> np.ndarray:
    if not hosts:
        return frames
    is_kept = np.array([node not in hosts for node in dealer.choices.nodes])
    return frames[is_kept[dealer.peers[frames["row"]]]]


class MutePeers:
    def __init__(self, fabric: Fabric, crossed_s: Callable[[int], float]) -> None:
        """`crossed_s` says when one of this host's frames last crossed a link."""
        self._ports, self._crossed_s = fabric.table.links_in, crossed_s
        self._tried_s: dict[int, float] = {}  # by host, until it answers
        self._left, self._counted_s, self._lifted_until_s = MOST_TRIES, -inf, -inf

    def in_turn(self, frames: np.ndarray, dealer: Dealer, now: float) -> np.ndarray:
        """These late frames, less those in flight to a mute peer that must wait for its turn."""
        is_flying = frames["lost"] == 0
        is_unheard = frames["unheard_s"] > frames["age_s"] + tuning.STALL_S
        if not (is_mute := is_flying & is_unheard & (frames["attempts"] >= MUTE_ATTEMPTS)).any():
            return frames
        self._refill(now)
        peers, nodes = dealer.peers[frames["row"]], dealer.choices.nodes
        ages_s = zip(peers[is_mute].tolist(), frames["age_s"][is_mute].tolist(), strict=True)
        tried_s = {peer: self._tried_s.setdefault(nodes[peer], now - s) for peer, s in ages_s}
        if now < self._lifted_until_s:
            return frames
        must_wait = np.zeros(len(nodes), bool)
        must_wait[sorted(tried_s, key=tried_s.__getitem__)[int(self._left) :]] = True
        return frames[~(is_flying & must_wait[peers])]

    def note_try(self, host: int, now: float) -> None:
        """All the paths that one look finds for a peer are one try."""
        if self._tried_s.get(host, now) < now:
            self._tried_s[host], self._left = now, max(self._left - 1, 0)

    def _refill(self, now: float) -> None:
        self._left = min(self._left + TRIES_PER_S * (now - self._counted_s), MOST_TRIES)
        self._counted_s = now
        for host, tried_s in list(self._tried_s.items()):
            if (answered_s := max(map(self._crossed_s, self._ports[host]))) > tried_s:
                answered_s = min(answered_s, tried_s + tuning.SILENT_S)
                self._lifted_until_s = max(self._lifted_until_s, answered_s + LIFTED_S)
            if answered_s > tried_s or now > tried_s + tuning.FORGET_S:
                del self._tried_s[host]
