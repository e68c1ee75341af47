"""What one sender's acknowledgements say about the links, in one step."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Collection, Iterable
from math import inf

from timeweave.protocol.datagrams import Deliveries
from timeweave.protocol.fabric import cables
from timeweave.protocol.flows import RESEND_S, RETRY_S, Flow, Frame
from timeweave.protocol.site import Site
from timeweave.protocol.world import Lane

SHEDDING_PATIENCE = 3
MIN_LAG_S = 0.05
LAG_DRIFT = 0.05  # how fast a delay may become the usual one; a slow port's grows far faster

Delay = tuple[Frame, Flow, float]  # a frame in flight, its flow, and how overdue it is


class Lateness:
    def __init__(self, site: Site) -> None:
        self._site = site
        self.late_s = RESEND_S
        self.stretch = 1.0
        self.wariness = 1  # SHEDDING_PATIENCE while frames are leaving a bad link
        self._cleared_s: dict[int, float] = {}  # cable -> when its last punctual frame left
        self._proven_s: dict[int, float] = {}  # port -> when its last acknowledged frame left
        self.lagging: set[int] = set()  # ports
        self.lagging_s = -inf  # since when any has
        self.lagging_lanes: set[Lane] = set()  # those that have shown it since
        self._lag_s = inf  # the delay from which a port lags
        self._looked_s = self._stalled_s = -inf
        self._stall_s = 0.0  # how long the latest lasted
        self._acknowledged: deque[tuple[float, float, int, Flow]] = deque()  # in the last `late_s`

    @property
    def stalled(self) -> bool:
        """Whether this host has lately been kept from running, and has since sent in a burst."""
        return self._looked_s < self._stalled_s + self._stall_s + 2 * self.late_s

    def late_after_s(self) -> float:
        """Frames that leave a suspect queue up on its neighbours, which must not be blamed too."""
        return max(self.late_s, self.late_s / 2 + 2 * self._site.usual_delay_s) * self.wariness

    def delay_s(self, frame: Frame, flow: Flow, now: float) -> float:
        """How much longer than planned a frame has been in flight; a little less for each relay."""
        edge = frame.edge
        relaying_s = (edge.end_s - edge.legs[0][1]) * self.stretch if flow.path == edge.path else 0
        # On links too slow for even the smallest frames, each waits for a few others at every link.
        queuing_s = 3 * len(flow.path) * max(frame.length / flow.rate_bytes_per_s - RETRY_S, 0)
        planned_s = flow.round_trip_s + relaying_s + queuing_s
        return (now - frame.sent_s - planned_s) / (1 + len(flow.relays) / 3)

    def acknowledged(self, frame: Frame, flow: Flow, delay_s: float, now: float) -> None:
        self._acknowledged.append((now, delay_s, frame.length, flow))
        usual_s, port = self._site.usual_delay_s, flow.path[0]
        self._site.usual_delay_s = usual_s * 1.1 + 1e-3 if delay_s > usual_s else usual_s / 1.1
        if frame.sent_s > self._proven_s.get(port, -inf):
            self._proven_s[port] = frame.sent_s
        if self.lagging and delay_s < self._lag_s:
            self.lagging.discard(port)
        if delay_s < self.late_after_s() * 0.75:
            for link in flow.path:
                self._cleared_s[link >> 1] = frame.sent_s

    def unclear(self, frame: Frame, flow: Flow) -> list[int]:
        """The cables under a late frame that no later, punctual one has crossed."""
        cleared = self._cleared_s
        return sorted(c for c in cables(flow.path) if cleared.get(c, -inf) < frame.sent_s)

    def look(self, delays: Collection[Delay], now: float) -> None:
        """Find the ports that lag: several frames are overdue, and none sent after them is in.

        A port is a queue, so one acknowledgement shows that all before it have left. Trouble
        further on therefore makes no port lag.
        """
        if now - self._looked_s > self.late_s * 0.6 and self._looked_s > -inf:
            self._stalled_s, self._stall_s = now, min(now - self._looked_s, RESEND_S)
        usual_s = max(self.late_s / 3, MIN_LAG_S) + self._site.usual_delay_s
        self._lag_s = min(usual_s, self._lag_s + LAG_DRIFT * (now - self._looked_s))
        self._looked_s = now
        while self._acknowledged and self._acknowledged[0][0] < now - self.late_s:
            self._acknowledged.popleft()
        overdue: dict[int, list[Lane]] = defaultdict(list)
        self.lagging &= {flow.path[0] for _, flow, _ in delays}
        if not self.lagging:
            self.lagging_s, self.lagging_lanes = now, set()
        lag_s = self._lag_s + self._stall_s * self.stalled
        for frame, flow, delay_s in delays:
            unproven = frame.sent_s > self._proven_s.get(flow.path[0], -inf)
            if delay_s > lag_s and unproven and not flow.relays:  # a relay may be holding it
                overdue[flow.path[0]].append(flow.lane)
        for port, lanes in overdue.items():
            if len(lanes) > 1:
                self.lagging.add(port)
                self.lagging_lanes.update(lanes)

    def deliveries(
        self, asked: Collection[int], ports: Iterable[int], delays: Iterable[Delay]
    ) -> Deliveries:
        """What crossed the `asked` cables in the last `late_s`, and what is overdue on them.

        A host that has just stalled would show its own fault. It tells only of punctual frames.
        """
        now, own, stalled = self._looked_s, cables(ports), self.stalled
        found = {cable: [0, 0, 0] for cable in own.intersection(asked)}

        def count(flow: Flow, column: int, length: int) -> None:
            for cable in cables(flow.path).intersection(asked):
                found.setdefault(cable, [0, 0, 0])[column] += length

        for acked_s, delay_s, length, flow in self._acknowledged:
            punctual = delay_s < self.late_s / 2
            if punctual or not stalled:
                count(flow, 0, length)
                count(flow, 1, length * (punctual and acked_s > now - self.late_s / 2))
        for frame, flow, delay_s in delays:
            if delay_s > self.late_s / 2 and not stalled:
                count(flow, 2, frame.length)
        return {
            cable: None if stalled and cable in own else (delivered, punctual, overdue)
            for cable, (delivered, punctual, overdue) in found.items()
        }
