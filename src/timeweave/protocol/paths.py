"""One step's flows: each path's window and way back, and a stand-in for one that fails."""

from __future__ import annotations

from collections import defaultdict, deque
from functools import partial
from math import inf
from random import Random

from timeweave.protocol.calls import Roster
from timeweave.protocol.detours import Detours
from timeweave.protocol.fabric import Fabric, Penalties, both_ways
from timeweave.protocol.flows import FAILING, FEW_FRAMES, Flow
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path, Slice
from timeweave.protocol.world import LANE_BYTES

WINDOW_S = 0.3  # of the path's slowest link, on top of its round trip
MAX_WINDOW_BYTES, WINDOW_FRAMES = 8 << 20, 8  # whichever is more
WARY_S = 10.0  # for this long after a lane was clogged, later steps too start it slowly


class Paths:
    def __init__(self, site: Site, fabric: Fabric, part: Slice, roster: Roster) -> None:
        self._site, self._fabric, self._me = site, fabric, roster.me
        self._most_bytes = max(MAX_WINDOW_BYTES, WINDOW_FRAMES * part.summary.frame_bytes)
        self.detours = Detours(fabric, part, roster, {})
        self.flows: dict[Path, Flow] = {}
        self._stand_ins: dict[Flow, Flow] = {}  # for flows that give no answer
        self._paths_back: dict[Path, deque[Path]] = defaultdict(partial(deque, maxlen=3))

    def flow(self, path: Path, planned: bool = False) -> Flow:
        if path in self.flows:
            return self.flows[path]
        way, round_trip_s, rate, relays = self._fabric.describe(path)
        window = min(rate * (round_trip_s + WINDOW_S * (1 + len(relays))), self._most_bytes)
        if relays and planned:
            window = self._most_bytes  # frames also wait at relays, whose credit is the limit
        back = self.way_back(path, 0) if relays else b""
        lane, *onward = (way[at : at + LANE_BYTES] for at in range(0, len(way), LANE_BYTES))
        flow = self.flows[path] = Flow(path, lane, onward, back, relays, round_trip_s, rate, window)
        if self._site.world.now() < self._site.clogged_s.get(lane, -WARY_S) + WARY_S:
            flow.most_frames = FEW_FRAMES
        return flow

    def way_back(self, path: Path, salt: int) -> bytes:
        """Each call for a path prefers the links that the latest ways back did not take."""
        tried = self._paths_back[path]
        penalties = defaultdict(float, {} if tried else self.detours.penalties)
        for earlier in tried:
            for link in earlier:
                penalties[link] += 1 / len(earlier)
        back = self._fabric.retrace(path, penalties, self._me + salt) or ()
        tried.append(back)
        return self._fabric.describe(back).way

    def stand_in(self, failing: Flow, peer: int) -> Flow:
        """The path whose links have had the fewest setbacks, which may be the same one."""
        other = self._stand_ins.get(failing)
        if other is None or other.setbacks >= FAILING:
            path = self.detours.find(peer, *self._salt_and_penalties()) or failing.path
            other = self._stand_ins[failing] = self._wary_flow(path)
        return other

    def within(self, left_s: float, flow: Flow, peer: int) -> Flow:
        """This flow, unless only another could bring an answer in the time that is left."""
        if flow.round_trip_s <= left_s:
            return flow
        path = self.detours.quicker(flow.path, left_s, peer, *self._salt_and_penalties())
        return flow if path == flow.path else self._wary_flow(path)

    def _salt_and_penalties(self) -> tuple[int, Penalties]:
        detours, setbacks = self.detours, sum(flow.setbacks for flow in self.flows.values())
        # Suspicions can be wrong, so half of the tries go by these setbacks alone.
        known = detours.forbidden if Random(setbacks).random() < 0.5 else detours.penalties
        penalties = defaultdict(float, known)
        for flow in self.flows.values():
            if flow.setbacks >= FAILING:
                # One that has answered in this step is more likely slow than dead.
                weight = flow.setbacks / FAILING if flow.heard_s > -inf else flow.setbacks
                for link in both_ways([flow.path]):
                    penalties[link] += weight / len(flow.path)
        return self._me + setbacks, penalties

    def _wary_flow(self, path: Path) -> Flow:
        flow = self.flow(path)
        if not flow.sent:
            flow.most_frames = FEW_FRAMES
        return flow
