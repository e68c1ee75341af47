"""What a sender's paths share: each relay's credit, and the room on a bad port of its own."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Set
from itertools import pairwise

from timeweave.protocol.fabric import Fabric
from timeweave.protocol.flows import Flow, Frame
from timeweave.protocol.slices import Slice

BAD_PORT_BYTES = 256 << 10


class Gates:
    def __init__(self, fabric: Fabric, part: Slice, host_count: int) -> None:
        self._hosts, self._host_count = fabric.topology.hosts, host_count
        self._planned = part.relay_credit
        self._through: defaultdict[int, int] = defaultdict(int)  # bytes in flight, by relay
        self._port_room: dict[int, int] = {}

    def narrow(self, ports: Set[int], sent: Iterable[Frame]) -> bool:
        """Frames that cannot leave a bad port must not fill its queue, where answers wait too.

        True if these are not the ports that were narrow.
        """
        if ports == self._port_room.keys():
            return False
        room = dict.fromkeys(ports, BAD_PORT_BYTES)
        for frame in sent:
            if frame.flow and frame.flow.path[0] in room:
                room[frame.flow.path[0]] -= frame.length
        self._port_room = room
        return True

    def widen(self, port: int, length: int) -> None:
        """A punctual frame shows that its port is better than feared."""
        if port in self._port_room:
            self._port_room[port] += length

    def admits(self, frame: Frame, flow: Flow) -> bool:
        through = self._through
        return self._port_room.get(flow.path[0], 1) > 0 and all(
            not through[relay] or through[relay] + frame.length <= self._credit(relay)
            for relay in flow.relays
        )

    def charge(self, flow: Flow, length: int) -> bool:
        """Count bytes into flight, or out of it if negative. True if they pass any gate."""
        for relay in flow.relays:
            self._through[relay] += length
        if narrowed := flow.path[0] in self._port_room:
            self._port_room[flow.path[0]] -= length
        return narrowed or bool(flow.relays)

    def holds_s(self, frame: Frame, flow: Flow, stretch: float) -> list[float]:
        """How long each relay waits, so that every leg keeps to the timetable.

        A frame that is behind, off its planned path or short of credit goes on at once.
        """
        edge = frame.edge
        short = any(2 * self._through[relay] > self._credit(relay) for relay in flow.relays)
        if short or frame.attempts > 1 or flow.path != edge.path or len(edge.legs) == 1:
            return [0.0] * len(flow.relays)
        start_s, end_s = edge.legs[0]
        share = (frame.due_s - start_s) / (end_s - start_s)
        due_s = [(start + share * (end - start)) * stretch for start, end in edge.legs]
        # It spends its latency, and its own length on the slowest link, in getting to each relay.
        leg_s = flow.round_trip_s / 2 / len(due_s) + frame.length / flow.rate_bytes_per_s
        holds_s, behind_s = [], 0.0
        for earlier, later in pairwise(due_s):
            holds_s.append(max(later - earlier - leg_s - behind_s, 0.0))
            behind_s = max(behind_s + leg_s - (later - earlier), 0.0)
        return holds_s

    def _credit(self, relay: int) -> int:
        return self._planned.get(relay, self._hosts[relay].relay_buffer_bytes // self._host_count)
