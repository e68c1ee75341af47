"""How a group's limit on silence sets the pace of its signs of life.

The times in `timing` suit any limit from HEARTBEATS seconds up. Below that they shrink with it.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from timeweave.model.membership import SILENCE_S
from timeweave.protocol.liveness import timing


class Tempo(NamedTuple):
    heartbeat_s: float
    ping_wait_s: float
    pulse_s: float
    doubt_s: float
    warn_s: float

    @classmethod
    def of(cls, silence_s: float) -> Tempo:
        share = min(silence_s / (timing.HEARTBEATS * timing.HEARTBEAT_S), 1.0)
        usual_s = timing.HEARTBEAT_S, timing.PING_WAIT_S, timing.PULSE_S, timing.DOUBT_S
        return cls(*(share * each_s for each_s in (*usual_s, timing.WARN_S)))


USUAL = Tempo.of(SILENCE_S)


class Tempos:
    """Those of the groups that share a peer or a process, which is asked at the briskest."""

    def __init__(self) -> None:
        self._counts: Counter[Tempo] = Counter()
        self.briskest = USUAL

    def __iter__(self) -> Iterator[Tempo]:
        return iter(self._counts)

    def add(self, tempo: Tempo) -> bool:
        """True if it is brisker than any before."""
        self._counts[tempo] += 1
        before, self.briskest = self.briskest, min(self._counts)
        return self.briskest < before

    def remove(self, tempo: Tempo) -> None:
        self._counts -= Counter([tempo])
        self.briskest = min(self._counts, default=USUAL)
