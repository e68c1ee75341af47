"""The evidence for and against one cable, in the middle of a step.

Frames are late on a full link, on a slow one, and to or from a host that is short of processor.
Only a slow link also delivers less than is planned for it while frames wait and its hosts run.
"""

from __future__ import annotations

from timeweave.protocol.datagrams import Deliveries

SLOW_IN_TRAFFIC = 0.3  # frames on its route can cut a healthy link's measurement to a third
KEEPS_UP = 0.7  # the share of its planned rate that a cable must deliver while frames wait
LOST_LATES = 0.6  # a cable must first have lost this much time, so a mild shortfall takes longer
THIN_LATES = 3  # for this long, overdue frames too few to be the cable's traffic prove nothing
MIN_SILENCE_S, SILENCE_LATES = 1.5, 6  # with no evidence either way for this long, it is guilty


class Trial:
    def __init__(
        self, cable: int, links: set[int], ends: set[int], now: float, late_s: float
    ) -> None:
        """`ends` are the positions of the group's hosts that the cable is plugged into."""
        self.cable, self.links, self._ends = cable, links, ends
        self._opened_s, self._late_s = now, late_s
        self._reports: dict[int, tuple[float, tuple[int, int, int]]] = {}  # each host's latest
        self._excused = False  # a stall at one end explains the frames, and the queues after it
        self.passed: set[int] = set()  # links that a probe crossed fast enough
        self.sound: set[int] = set()  # those of them that showed the rate that is believed
        self.measured: dict[int, float] = {}  # the others that one crossed, with their factors

    def hear(self, source: int, deliveries: Deliveries, now: float) -> None:
        if said := deliveries.get(self.cable):
            self._reports[source] = now, said
        elif self.cable in deliveries:
            self._excused = True

    def guilty(self, planned_bytes_per_s: float, now: float) -> bool | None:
        """None while the evidence does not tell.

        Both directions count as one, since each carries the other's acknowledgements.
        """
        late_s, open_s = self._late_s, now - self._opened_s
        fresh = {i: said for i, (at_s, said) in self._reports.items() if at_s > now - 2 * late_s}
        delivered, punctual, overdue = (sum(said[i] for said in fresh.values()) for i in range(3))
        due, planned = delivered + overdue, planned_bytes_per_s * late_s
        least = KEEPS_UP * min(due, planned)
        if delivered and (delivered >= least or punctual > delivered / 4):
            return False
        lost_s = open_s * (1 - delivered / least) if least else 0
        plenty = due > KEEPS_UP * planned or open_s > THIN_LATES * late_s
        # If one direction's probe has come, the other's is probably on its way.
        enough = plenty and lost_s > LOST_LATES * late_s * (1 + 2 * len(self.passed))
        # A stalled host looks like a dead port, so its own word is needed, or a probe's.
        slow = any(factor < SLOW_IN_TRAFFIC for factor in self.measured.values())
        if slow or (enough and self._ends <= fresh.keys() and not self._excused):
            return True
        silence_s = max(MIN_SILENCE_S, SILENCE_LATES * late_s) * (1 + self._excused)
        return True if open_s > silence_s else None
