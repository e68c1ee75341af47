"""Keeps back the frames that a host has refused, until its ranks have called.

A host has little room for frames that come before their call, and would refuse them again and
again. The go-ahead says that all have called, but a brief step gets none. So one frame goes to each
such host now and then, and the pump sends the others as soon as that one is taken.
"""

from __future__ import annotations

from weakref import WeakKeyDictionary

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sending import Sending
from timeweave.pump.tables import Loss


class Refusals:
    def __init__(self, paths: Paths) -> None:
        self._paths = paths
        # By step and peer: when it first refused a frame, and when it was last asked.
        self._times_s: WeakKeyDictionary[Sending, dict[int, tuple[float, float]]]
        self._times_s = WeakKeyDictionary()

    def without_waiting(self, sending: Sending, frames: np.ndarray, now: float) -> np.ndarray:
        """Those of a step's unanswered frames that may be sent again now."""
        waits = frames["lost"] == Loss.NO_ROOM
        if (sending.confirmed and not sending.brief) or not waits.any():
            return frames
        peers, times_s = sending.dealer.peers[frames["row"]], self._times_s.setdefault(sending, {})
        for peer in np.unique(peers[waits]).tolist():
            places = np.flatnonzero(waits & (peers == peer))
            place = places[frames["attempts"][places].argmin()]
            first_s, asked_s = times_s.get(peer, (now, now))
            if now >= asked_s + self._gap_s(sending, frames[place], now - first_s):
                times_s[peer], waits[place] = (first_s, now), False
        return frames[~waits]

    def _gap_s(self, sending: Sending, frame: np.void, waited_s: float) -> float:
        path = self._paths.fabric.describe(self._paths.paths[frame["path"]])
        frame_s = float(sending.dealer.sizes[frame["row"]]) / path.rate_bytes_per_s
        light_s = min(len(self._times_s) * frame_s / tuning.ASKING_LOAD, tuning.SLOWEST_ASKING_S)
        return min(tuning.ASKING_SHARE * waited_s, max(tuning.MOST_ASKING_S, light_s))
