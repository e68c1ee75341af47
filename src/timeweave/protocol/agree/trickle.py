"""Tells a step that has slowed down and will finish from one that only trickles.

A step trickles since time t if, at its mean rate since t, it would end after its limit. It fails
once that has been so for TRICKLE_S, which is at most that long after it slowed. A step that gets
past that moment must be left to finish, so its limit then doubles: a rate that wavers round the
limit cannot fail it late, and only slowing further can.
"""

from __future__ import annotations

from collections import deque
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.liveness.peers import Peer

# Of the least limit, since a step that would keep to it must not fail for a bad forecast. A longer
# one has none: a step that crawls for so long can starve a connection, and would then fail late.
MARGIN = 1.2
SPARED_RATIO = 8  # a first step may have been spared for its last eighth, and the second is whole
SETTLED_S = 5.0  # a rate that is near the limit for this long is no longer on its way down


def step_limit_s(planned_s: float) -> float:
    return max(limits.STEP_LIMIT_S, limits.STEP_LIMIT_RATIO * planned_s)


def is_out_of_time(now: float, last_look_s: float, peer: Peer, arrived_s: float) -> bool:
    """A slowed step that is set to finish has no trouble, but its 30 s are running too. So as they
    end, a short silence is enough. `arrived_s` is when anything last came from that peer.
    """
    if not 0 < now - last_look_s < limits.LAST_LOOKS_END_S - limits.LAST_LOOK_S:
        return False
    silence_s = limits.LAST_SILENCE_S + 2 * (peer.gap_s + peer.round_trip_s)
    return now > arrived_s + min(silence_s, limits.LONGEST_LAST_SILENCE_S)


class Trickle:
    def __init__(self, began_s: float) -> None:
        self._began_s = began_s
        self._samples = deque([(began_s, 1.0)])  # times and shares left; one is TRICKLE_S old
        self._is_due = False
        self._near_s = inf  # since when a whole window has pointed past half of the limit

    def since_s(self, now: float, left: float, planned_s: float, spared: bool) -> float | None:
        """Note the share of the step that is `left`. Returns since when it trickles, if it does.

        `spared` says that it follows a slow step of the same call, whose 30 s are over.
        """
        samples = self._samples
        # A verdict may be put off, and the date must hold meanwhile.
        while len(samples) > 1 and samples[1][0] <= now - limits.TRICKLE_S and not self._is_due:
            samples.popleft()
        limit_s = max(MARGIN * limits.STEP_LIMIT_S, step_limit_s(planned_s))
        if now > self._near_s + SETTLED_S:
            limit_s *= 2
        if spared:
            limit_s *= SPARED_RATIO

        def passes(sample: tuple[float, float], total_s: float) -> bool:
            at_s, was_left = sample
            return left * (now - at_s) > (was_left - left) * (self._began_s + total_s - now)

        if samples[0][0] <= now - limits.TRICKLE_S and passes(samples[0], limit_s / 2):
            self._near_s = min(self._near_s, now)
        since_s = next((sample[0] for sample in samples if passes(sample, limit_s)), None)
        self._is_due = since_s is not None and since_s <= now - limits.TRICKLE_S
        samples.append((now, left))
        return since_s
