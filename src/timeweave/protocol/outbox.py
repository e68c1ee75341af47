"""Gets one step's frames to their receivers: credit, resends, and ways round bad links.

A frame stays here until its receiver acknowledges it, which also returns its credit. Each path has
a window, and each relay a share of its buffer, so a slow one holds up only what crosses it.
"""

from __future__ import annotations

from collections import defaultdict, deque
from functools import partial
from math import inf
from random import Random

from timeweave.protocol import bundles, frames
from timeweave.protocol.calls import Roster
from timeweave.protocol.detours import Detours
from timeweave.protocol.fabric import (
    ETHERNET_BYTES,
    TCP_IP_BYTES,
    Fabric,
    Penalties,
    both_ways,
    cables,
)
from timeweave.protocol.flows import FEW_FRAMES, Flow, Frame
from timeweave.protocol.gates import Gates
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path, Slice
from timeweave.protocol.world import LANE_BYTES, LARGE_BYTES, Lane

WINDOW_S = 0.3  # of the path's slowest link, on top of its round trip
MAX_WINDOW_BYTES, WINDOW_FRAMES = 8 << 20, 8  # whichever is more
RESEND_S, MAX_RESEND_S = 1.5, 6.0
FAILING = 3  # setbacks, after which frames try other paths
UNLUCKY = 12  # attempts, after which each further loss of a frame is a setback
RETRY_S = 0.05
CLOGGED_S = 1.0  # a path whose frames are delayed this long is given fewer
WARY_S = 10.0  # for this long after, later steps too start its lane slowly
SHEDDING_PATIENCE = 3
FAST_BYTES_PER_S = 1e9  # a slower path gains nothing from more threads and connections
ATTEMPTS = frames.LOST // frames.ATTEMPT  # that acknowledgements can tell apart
OVERHEAD_BYTES = frames.HEADER_BYTES + ETHERNET_BYTES + TCP_IP_BYTES


class Outbox:
    def __init__(
        self, site: Site, fabric: Fabric, part: Slice, roster: Roster, step: int, tag: int
    ) -> None:
        self._site, self._world, self._fabric, self._part = site, site.world, fabric, part
        self._roster, self._step, self._tag = roster, step, tag
        self._flows: dict[Path, Flow] = {}
        self._unacked: dict[int, Frame] = {}
        self._starved: dict[Flow, None] = {}  # waiting at a gate, oldest first
        self._gates = Gates(fabric, part, len(roster.hosts))
        self.detours = Detours(fabric, part, roster, {})
        self._stand_ins: dict[Flow, Flow] = {}  # for flows that give no answer
        self._paths_back: dict[Path, deque[Path]] = defaultdict(partial(deque, maxlen=3))
        self._owed_s: dict[int, float] = {}  # peer -> since when it has owed an acknowledgement
        self._cleared_s: dict[int, float] = {}  # cable -> when its last punctual frame left
        self._port_delay_s: dict[int, float] = {}  # of the latest frame; its flows share a queue
        self._closed = False
        self.late_s = RESEND_S
        self.stretch = 1.0
        self.heavy = False  # whether the step is large enough to pay for waking other threads
        self.resends = 0
        self.log: list[tuple[float, float, int, Path]] = []  # sent, acknowledged, bytes, path

    def submit(self, frame: Frame) -> None:
        if self._closed or self._arrived(frame):
            return
        path = self.path_for(frame)
        flow = self._flow(path, planned=path is frame.edge.path)
        if flow.setbacks >= FAILING:
            flow = self._stand_in(flow, frame.edge.peer)
        (flow.queue.appendleft if frame.attempts else flow.queue.append)(frame)
        if frame.length > bundles.SMALL_BYTES or not (flow.frames or frame.attempts):
            self._drain(flow)
        elif not flow.gathering:
            flow.gathering = True
            self._world.after(0, partial(self._gathered, flow))

    def path_for(self, frame: Frame) -> Path:
        return self.detours.path(frame.edge, frame.offset, frame.length)

    def shed(self, factors: dict[int, float]) -> None:
        """Move frames off bad links, those in flight too."""
        self.detours = Detours(self._fabric, self._part, self._roster, factors)
        keep = self.detours.keep
        ports = self._fabric.table.links_out[self._fabric.topology.index[self._site.host]]
        # A host's only port is narrowed only once measured: a false alarm would stall the host.
        bad = [port for port in ports if keep.get(port) == 0 and (len(ports) > 1 or factors[port])]
        self._gates.narrow(bad, self._in_flight())
        self._feed_starved()
        for flow in list(self._flows.values()):
            if any(link in keep for link in flow.path):
                self._resubmit(flow)
        for frame in self._in_flight():
            taken = frame.flow
            # Suspicions come and go, and moving a frame at each would flood the links left.
            stuck = taken and frame.attempts == 1 and any(factors.get(k) == 0 for k in taken.path)
            if taken and stuck and self.path_for(frame) != taken.path:
                self._abandon(frame, taken)
                self._resend(frame)

    def on_ack(self, answer: int, repeated: bool) -> None:
        """If `repeated`, the first answer was lost, so the time taken means nothing."""
        lost, serial = divmod(answer, frames.LOST)
        attempt, serial = divmod(serial, frames.ATTEMPT)
        frame, now = self._unacked[serial], self._world.now()
        latest = attempt == (frame.attempts - 1) % ATTEMPTS
        if lost:
            if latest:
                self._on_lost(frame)
            return
        del self._unacked[serial], self._site.awaiting_ack[serial]
        self._owed_s.pop(frame.edge.peer, None)
        if attempt < len(frame.given_up) < ATTEMPTS:
            self._heard(*frame.given_up[attempt], now, repeated)  # slow, then, and not dead
        if flow := frame.flow:
            if latest:
                self._heard(flow, frame.sent_s, now, repeated)
                flow.acked, flow.most_frames = max(flow.acked, frame.place), flow.most_frames + 1
                again = frame.attempts > 1 and frame.given_up[-1][0] is flow
                flow.lossy |= again and bool(flow.relays)
                self.log.append((frame.sent_s, now, frame.length, flow.path))
            if latest and not repeated:
                self._observe(frame, flow, now)
            self._land(frame, flow)
        if frame.on_ack:
            frame.on_ack(frame)

    def lane_failed(self, lane: Lane) -> list[list[int]]:
        """Send again what was on a broken connection. Returns blame for a relay that refuses."""
        blame = []
        lost = [(f, f.flow) for f in self._in_flight() if f.flow and f.flow.lane == lane]
        for flow in dict.fromkeys(flow for _, flow in lost):
            self._set_back(flow, 1)
            if flow.setbacks >= FAILING and flow.relays:
                blame.append([self._fabric.legs(flow.path)[0][-1] >> 1])
        for frame, flow in lost:
            self._resend(frame, RETRY_S * (flow.setbacks - 1))
        return blame

    def check(self) -> list[list[int]]:
        """Resend what is overdue. Returns, for each late frame, the cables that may be to blame."""
        now, blame = self._world.now(), []
        late_s = self._late_after_s()
        for frame in self._in_flight():
            if not (flow := frame.flow):
                continue
            delay_s = self._delay_s(frame, flow, now)
            if delay_s > late_s * (1 + frame.reports / 2) and frame.reports < 2:
                frame.reports += 1
                cleared = self._cleared_s
                unclear = [c for c in cables(flow.path) if cleared.get(c, -1e18) < frame.sent_s]
                if unclear:
                    blame.append(sorted(unclear))
            # TCP repairs losses on one lane, but nothing tells of a frame that a relay lost.
            patience_s = 2 * late_s / self._wariness if flow.relays else max(RESEND_S, 3 * late_s)
            queued_s = max(flow.slow_s - flow.round_trip_s, self._port_delay_s.get(flow.path[0], 0))
            patience_s = max(patience_s, 1.5 * queued_s)
            patience_s = min(patience_s * (1 + flow.setbacks / FAILING / 2), MAX_RESEND_S)
            if (delay_s > late_s or flow.lossy) and flow.acked > frame.place:
                flow.lossy = True
                self._resend(frame)  # overtaken on an ordered path, so it was dropped
            elif min(delay_s, now - flow.heard_s) > patience_s:
                # Frames that left together time out one by one, but are one piece of evidence.
                if frame.place > flow.doubted or flow.setbacks < FAILING:
                    self._set_back(flow, FAILING)
                self._abandon(frame, flow)
                self._resend(frame)
            elif flow.lossy and frame.place > flow.doubted:
                quiet_s = (now - max(frame.sent_s, flow.heard_s)) / (1 + flow.setbacks**2)
                if quiet_s > RETRY_S + 2 * max(flow.slow_s, flow.round_trip_s):
                    self._set_back(flow, 1)  # its answer shows what became of those before it
                    self._resend(frame)
        return blame

    def deaf_peer(self, for_s: float) -> int | None:
        """A peer that has acknowledged nothing for this long, by any path."""
        since_s = self._world.now() - for_s
        return next((peer for peer, owed_s in self._owed_s.items() if owed_s < since_s), None)

    def close(self) -> None:
        self._closed = True
        now = self._world.now()  # a commit may overtake the last acknowledgements
        self.log += [(f.sent_s, now, f.length, f.edge.path) for f in self._unacked.values()]
        for serial in self._unacked:
            del self._site.awaiting_ack[serial]
        self._unacked.clear()
        self._flows.clear()
        self._starved.clear()
        self._world.release_buffers(self)

    def _heard(self, flow: Flow, sent_s: float, now: float, repeated: bool) -> None:
        flow.heard_s, flow.setbacks = now, 0
        flow.lossy |= repeated
        if not repeated:
            flow.slow_s = max(now - sent_s, 0.8 * flow.slow_s)
            self._port_delay_s[flow.path[0]] = now - sent_s - flow.round_trip_s

    def _on_lost(self, frame: Frame) -> None:
        """Its receiver got it damaged, or a relay's connection broke under it."""
        if flow := frame.flow:
            flow.lossy, flow.heard_s = True, self._world.now()
            flow.most_frames = min(flow.most_frames, max(flow.few_frames, 4))
            if frame.attempts >= UNLUCKY and frame.place > flow.doubted:
                self._set_back(flow, 1)
            self._resend(frame, RETRY_S * max(flow.setbacks - 1, 0))

    def _in_flight(self) -> list[Frame]:
        return [frame for frame in self._unacked.values() if frame.flow]

    def _flow(self, path: Path, planned: bool = False) -> Flow:
        if path in self._flows:
            return self._flows[path]
        way, round_trip_s, rate, relays = self._fabric.describe(path)
        most = max(MAX_WINDOW_BYTES, WINDOW_FRAMES * self._part.summary.frame_bytes)
        window = min(rate * (round_trip_s + WINDOW_S * (1 + len(relays))), most)
        if relays and planned:
            window = most  # frames also wait at relays, whose credit is the limit
        back = self._way_back(path, self.detours.penalties) if relays else b""
        lane, *onward = (way[at : at + LANE_BYTES] for at in range(0, len(way), LANE_BYTES))
        flow = Flow(path, lane, onward, back, relays, round_trip_s, rate, window)
        if self._world.now() < self._site.clogged_s.get(lane, -WARY_S) + WARY_S:
            flow.most_frames = FEW_FRAMES
        self._flows[path] = flow
        return flow

    def _way_back(self, path: Path, penalties: Penalties) -> bytes:
        """Each call for a path prefers the links that the latest ways back did not take."""
        tried = self._paths_back[path]
        penalties = defaultdict(float, {} if tried else penalties)
        for earlier in tried:
            for link in earlier:
                penalties[link] += 1 / len(earlier)
        back = self._fabric.retrace(path, penalties, self._roster.me + self.resends) or ()
        tried.append(back)
        return self._fabric.describe(back).way

    def _stand_in(self, failing: Flow, peer: int) -> Flow:
        """The path whose links have had the fewest setbacks, which may be the same one."""
        other = self._stand_ins.get(failing)
        if other is None or other.setbacks >= FAILING:
            setbacks = sum(flow.setbacks for flow in self._flows.values())
            # Suspicions can be wrong, so half of the tries go by these setbacks alone.
            known = (
                self.detours.forbidden
                if Random(setbacks).random() < 0.5
                else self.detours.penalties
            )
            penalties = defaultdict(float, known)
            for flow in self._flows.values():
                if flow.setbacks >= FAILING:
                    # One that has answered in this step is more likely slow than dead.
                    weight = flow.setbacks / FAILING if flow.heard_s > -inf else flow.setbacks
                    for link in both_ways([flow.path]):
                        penalties[link] += weight / len(flow.path)
            path = self.detours.find(peer, self._roster.me + setbacks, penalties) or failing.path
            other = self._stand_ins[failing] = self._flow(path)
            if not other.sent:
                other.most_frames = FEW_FRAMES
        return other

    def _resubmit(self, flow: Flow) -> None:
        waiting, flow.queue = flow.queue, deque()
        for frame in waiting:
            self.submit(frame)

    def _set_back(self, flow: Flow, setbacks: int) -> None:
        """Send fewer at once, so that a lane that keeps breaking still gets some across."""
        if flow.lossy:
            flow.slow_s /= 2  # it loses frames, so one long delay in the past says little
        flow.setbacks, flow.doubted = flow.setbacks + setbacks, flow.sent
        flow.most_frames = max(flow.few_frames >> flow.setbacks - 1, 1)
        if flow.setbacks >= FAILING:
            self._site.clogged_s[flow.lane] = self._world.now()
            self._world.after(0, partial(self._resubmit, flow))
        # A break takes the acknowledgements on the connection with it, so ask for datagrams too.
        broke = setbacks < FAILING and self._world.now() > flow.reset_s + RESEND_S
        if (broke and not flow.back) or (flow.back and setbacks >= FAILING):
            flow.back = self._way_back(flow.path, self.detours.penalties)

    def _arrived(self, frame: Frame) -> bool:
        """Whether an earlier copy of a waiting frame has been acknowledged."""
        return bool(frame.attempts) and frame.serial not in self._unacked

    def _gathered(self, flow: Flow) -> None:
        flow.gathering = False
        if not self._closed:
            self._drain(flow)

    def _bundle(self, queue: deque[Frame]) -> None:
        """Join the first frames of a queue, as many as fit in one."""
        room = min(self._part.summary.frame_bytes, bundles.MAX_BUNDLE_BYTES)
        members = []
        # A bundle is never bundled again, so that a late answer to it always counts.
        while queue and queue[0].kind != frames.BUNDLE:
            if (room := room - queue[0].length - bundles.ENTRY_BYTES) < 0:
                break
            if not self._arrived(frame := queue.popleft()):
                members.append(frame)
        if len(members) > 1:
            for frame in members:
                if frame.attempts:
                    del self._unacked[frame.serial], self._site.awaiting_ack[frame.serial]
            members = [bundles.bundle(members)]
        queue.extendleft(members)

    def _drain(self, flow: Flow) -> None:
        while flow.queue and flow.credit_bytes > 0 and flow.frames < flow.most_frames:
            if self._arrived(flow.queue[0]):
                flow.queue.popleft()
                continue
            if len(flow.queue) > 1:
                self._bundle(flow.queue)
            if self._gates.admits(flow.queue[0], flow):
                self._transmit(flow.queue.popleft(), flow)
            else:
                self._starved[flow] = None
                return

    def _transmit(self, frame: Frame, flow: Flow) -> None:
        site = self._site
        if not frame.attempts:
            frame.serial = next(site.serials)
            self._unacked[frame.serial] = frame
            site.awaiting_ack[frame.serial] = self.on_ack
        frame.attempts += 1
        frame.flow, frame.sent_s, frame.reports = flow, self._world.now(), 0
        flow.credit_bytes -= frame.length + OVERHEAD_BYTES
        flow.frames, flow.frame_bytes = flow.frames + 1, frame.length
        self._owed_s.setdefault(frame.edge.peer, frame.sent_s)
        flow.sent = frame.place = flow.sent + 1
        self._gates.charge(flow, frame.length)
        parts, hops = frame.read(frame), b""
        if flow.relays:
            holds_s = self._gates.holds_s(frame, flow, self.stretch)
            hops = b"".join(map(frames.HOP.pack, holds_s, flow.onward))
        header = frames.Header(
            frame.length,
            len(flow.relays),
            len(flow.back) // LANE_BYTES,
            0,
            frame.serial + (frame.attempts - 1) % ATTEMPTS * frames.ATTEMPT,
            self._roster.id,
            self._step,
            self._tag,
            frame.offset,
            frame.edge.chunk,
            self._roster.me,
            frame.kind,
            not flow.relays,
            flow.lossy,
        )
        make = partial(frames.pack_frame, header, hops + flow.back, parts, site.seed)
        large = self.heavy and frame.length >= LARGE_BYTES and not flow.relays
        if large and flow.rate_bytes_per_s >= FAST_BYTES_PER_S:
            self._world.send_large(flow.lane, self, make)
        else:
            self._world.send(flow.lane, make())

    def _land(self, frame: Frame, flow: Flow) -> None:
        """Take a frame out of flight and spend the credit that it frees."""
        frame.flow = None
        flow.credit_bytes += frame.length + OVERHEAD_BYTES
        flow.frames -= 1
        if self._gates.charge(flow, -frame.length) and self._starved:
            self._feed_starved()
        self._drain(flow)

    def _feed_starved(self) -> None:
        starved, self._starved = self._starved, {}
        for flow in starved:
            self._drain(flow)

    def _abandon(self, frame: Frame, flow: Flow) -> None:
        """TCP backs off for minutes on a dead link, so a later use must start a new connection."""
        now = self._world.now()
        overdue = self._delay_s(frame, flow, now) > self.late_s / 2
        if overdue and not flow.relays and frame.sent_s >= flow.reset_s:
            flow.reset_s = now
            others = (f for f in self._flows.values() if f.lane == flow.lane and f is not flow)
            if all(other.heard_s < now - RESEND_S for other in others):
                self._world.reset(flow.lane)

    def _resend(self, frame: Frame, delay_s: float = 0) -> None:
        assert frame.flow
        self.resends += 1
        frame.given_up += ((frame.flow, frame.sent_s),)
        self._land(frame, frame.flow)
        self._world.after(min(delay_s, RESEND_S), partial(self.submit, frame))

    def _late_after_s(self) -> float:
        """Frames that leave a suspect queue up on its neighbours, which must not be blamed too."""
        late_s = max(self.late_s, self.late_s / 2 + 2 * self._site.usual_delay_s)
        return late_s * self._wariness

    @property
    def _wariness(self) -> int:
        return SHEDDING_PATIENCE if self.detours.keep else 1

    def _delay_s(self, frame: Frame, flow: Flow, now: float) -> float:
        """How much longer than planned a frame has been in flight; a little less for each relay."""
        edge = frame.edge
        relaying_s = (edge.end_s - edge.legs[0][1]) * self.stretch if flow.path == edge.path else 0
        # On links too slow for even the smallest frames, each waits for a few others at every link.
        queuing_s = 3 * len(flow.path) * max(frame.length / flow.rate_bytes_per_s - RETRY_S, 0)
        planned_s = flow.round_trip_s + relaying_s + queuing_s
        return (now - frame.sent_s - planned_s) / (1 + len(flow.relays) / 3)

    def _observe(self, frame: Frame, flow: Flow, now: float) -> None:
        delay_s, usual_s = self._delay_s(frame, flow, now), self._site.usual_delay_s
        if delay_s > CLOGGED_S:
            flow.most_frames = max(min(flow.most_frames - 2, flow.frames), 2)
            self._site.clogged_s[flow.lane] = now
        self._site.usual_delay_s = usual_s * 1.1 + 1e-3 if delay_s > usual_s else usual_s / 1.1
        if delay_s < self.late_s / 2:
            self._gates.widen(flow.path[0], frame.length)
        if delay_s < self._late_after_s() * 0.75:
            for link in flow.path:
                self._cleared_s[link >> 1] = frame.sent_s
