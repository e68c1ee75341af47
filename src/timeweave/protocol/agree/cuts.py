"""Tells a peer that is cut off from one whose connection only starves at a full queue.

Neither acknowledges a frame. But TCP backs off for many seconds, while datagrams that keep coming
soon find room in the queue. So a host whose slow step has been spared sends itself probes, out and
back along the paths of its unanswered frames. A peer is cut off for as long as none returns.

One that returns late shows the queue. Resends and copies would keep that full, and each dropped
connection would lose what it had sent of a frame, so the peer's frames are then left to TCP.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import Probe
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.liveness import timing


class Cuts:
    """Peers are named by their positions."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._reached_s: dict[int, float] = {}  # when the latest probe that returned was sent
        self._unanswered: Counter[int] = Counter()
        self._queued_s: dict[int, float] = {}  # when it returned, if it had met a long queue
        self._next_s = -inf

    def on_probe(self, probe: Probe, arrived_s: float) -> None:
        self._reached_s[probe.peer] = max(self._reached_s.get(probe.peer, -inf), probe.sent_s)
        is_queued = arrived_s > probe.sent_s + limits.QUEUED_S
        self._queued_s[probe.peer] = arrived_s if is_queued else -inf
        del self._unanswered[probe.peer]

    def among(self, step: AnyStep, deaf_s: Mapping[int, float], now: float) -> dict[int, float]:
        """For how long each of these deaf peers has been cut off, if that is known."""
        unproven_s = {
            peer: min(for_s, now - self._reached_s.get(peer, -inf))
            for peer, for_s in deaf_s.items()
        }
        doubted = [peer for peer, for_s in unproven_s.items() if for_s > timing.WARN_S]
        self._unanswered = Counter({peer: self._unanswered[peer] for peer in doubted})
        if now >= self._next_s:
            self._next_s = now
            for peer in sorted(doubted, key=unproven_s.__getitem__)[-limits.PROBED_PEERS :]:
                self._probe(step, peer, now)
            self._next_s = max(self._next_s, now + 1.5 * limits.WATCH_S)  # every other look
        queued = (p for p in deaf_s if now < self._queued_s.get(p, -inf) + timing.TOO_OLD_S)
        self._context.site.steer.suspend_repairs(
            [self._context.roster.hosts[peer] for peer in queued]
        )
        return {p: unproven_s[p] for p in doubted if self._unanswered[p] >= limits.LOST_PROBES}

    def _probe(self, step: AnyStep, peer: int, now: float) -> None:
        site, roster = self._context.site, self._context.roster
        fabric, salt = site.fabrics[step.summary.wiring], next(site.serials)
        if not (paths := step.unanswered_paths(peer)):
            return
        out = paths[self._unanswered[peer] % len(paths)]
        if back := fabric.retrace(out, {}, salt):
            site.post(fabric.way(out, salt) + fabric.way(back, salt), Probe(roster.id, peer, now))
            self._unanswered[peer] += 1
            rate = timing.QUESTIONS_SHARE * fabric.describe(out).rate_bytes_per_s
            self._next_s += len(roster.hosts) * timing.QUESTION_BYTES / rate
