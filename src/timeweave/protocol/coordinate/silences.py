"""Whether a bundle's silence means that it is dead.

A few stuck frames say nothing of a bundle, since one dead link in it would do that. But no queue
stops all of its links at once, so one that swallows many frames needs no long wait for proof.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.evidence import Evidence

WITNESSES = 3  # paths with overdue frames, in one round
SWALLOWED_FRAMES, SILENT_ROUNDS = 12, 2


class Silences:
    def __init__(self, is_bundle: np.ndarray) -> None:
        self._is_bundle = is_bundle
        self._sent_bytes, self._rounds = np.zeros((2, len(is_bundle)))  # since a frame last crossed

    def learn(
        self, frames: np.ndarray, frame_bytes: np.ndarray, seen: Evidence
    ) -> tuple[np.ndarray, np.ndarray]:
        """Returns whether each link may be dead, and whether it surely is."""
        samples, rows, count = seen.samples, seen.counts.rows, len(frames)
        overdue = np.bincount(samples.links, ~samples.arrived[samples.owners], count)
        is_silent, is_witnessed = (frames == 0) & seen.counts.whole, overdue >= WITNESSES
        self._rounds = (self._rounds + is_witnessed * frames.any()) * is_silent
        is_sure = (self._rounds >= SILENT_ROUNDS) & (self._rounds * seen.took_s > tuning.STALL_S)
        is_sure &= self._sent_bytes >= SWALLOWED_FRAMES * frame_bytes
        self._sent_bytes += np.bincount(rows["link"], rows["sent_bytes"], count)
        self._sent_bytes *= is_silent
        return is_witnessed | ~self._is_bundle, is_sure & is_witnessed & self._is_bundle
