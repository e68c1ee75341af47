"""Connects the lanes on which switches hash, and moves them to better source ports.

A lane is *steered* once a port is known to take its route both ways, or none ever does. Until then
it is *blind*. While many are, frames leave by the `strands` of the pump's fans instead. Once few
are, lanes are *held* to their routes, and one on a dead link is as dead as on a static fabric. But
if the chosen ports of every route to a peer go unanswered, the ports may be at fault, so its lanes
take any that works.
"""

from __future__ import annotations

import asyncio
import socket
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf
from pathlib import Path

from timeweave.agent import sockets
from timeweave.agent.ecmp.book import Ends
from timeweave.agent.ecmp.leisure import Leisure
from timeweave.agent.ecmp.race import Race
from timeweave.agent.ecmp.service import Steering
from timeweave.agent.ecmp.sparing import Sparing
from timeweave.agent.ecmp.strands import Strands
from timeweave.agent.lanes import unpack_lane
from timeweave.agent.port_rules import separate_ports
from timeweave.model.topology import PS_PER_S
from timeweave.protocol.send.fans import is_strand
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.locations import SOURCE_PORTS, Locations
from timeweave.remote.obstacles import Obstacle

Outcome = socket.socket | OSError

RIVALS = 4  # in a race to replace a connection; between two links, both are in it 7 times in 8
IDLE_LOOKS = 20  # for a moment with no frame in flight, a round trip apart
LONGEST_PATIENCE_S = 2.0
FIRST_HANDSHAKE_S, LEAST_GAP_S = 0.025, 0.003
ROUND_TRIP_LINKS = 8  # through a spine
RECOUNT_S = 0.5
UNANSWERED_S = 1.0  # for which a route's chosen ports are tried, before others may be


@dataclass
class Connection:
    handle: int
    port: int
    stalls: int = 0  # in a row, each of which cost it its port
    patient_until_s: float = 0.0  # a peer that is frozen stalls every port alike


class Dialer:
    def __init__(
        self,
        pump: Pump,
        attach: Callable[[Lane, socket.socket], int],
        host: str,
        key: bytes,
        file: Path,
    ) -> None:
        """`attach` hands a socket to the pump, and `file` keeps the port book."""
        self._pump, self._attach, self._host, self._key, self._file = pump, attach, host, key, file
        self._loop = asyncio.get_running_loop()
        self.is_paused: Callable[[], bool] = lambda: False  # while a survey probes
        self._steering: Steering | None = None
        self._sparing: Sparing | None = None
        self._locations: Locations | None = None
        self._shares_a_port, self._strands = False, Strands()
        self._told_to_hold: bool | None = None  # until a coordinator says
        self._connections: dict[Lane, Connection] = {}
        self._ends: dict[Lane, Ends | None] = {}
        self._lanes: dict[tuple[Ends, int], set[Lane]] = defaultdict(set)  # by ends and path
        self._races: dict[Lane, Race] = {}
        self._unanswered: dict[Ends, set[int]] = defaultdict(set)  # paths, from their chosen ports
        self._shut: set[Ends] = set()  # where only other ports work
        self._handshake_s, self._leisure = FIRST_HANDSHAKE_S, Leisure()
        self._must_steer = False
        self._wanted: dict[Lane, bool] = {}  # by the protocol, and whether switches hash on each
        self._blind_share, self._counted_s = 1.0, -inf

    def use(self, locations: Locations) -> None:
        """Steer on this wiring from now on."""
        topology, before, self._locations = locations.topology, self._locations, locations
        if not before or before.topology.address != topology.address:
            self.check_ports()
        self._wanted.clear()
        self._ends = {lane: ends for lane, ends in self._ends.items() if ends}
        if self._steering and self._steering.wiring == topology.wiring:
            self._steering.relocate(locations)
            return
        self.close()
        if topology.routing == "ecmp" and self._host in topology.index:
            self._steering = Steering(locations, topology.index[self._host], self._key, self._file)
            # Rivals that enter before any answer could have come only cost both ends their time.
            longest_s = int(topology.latency_ps.max(initial=0)) / PS_PER_S
            self._handshake_s = max(FIRST_HANDSHAKE_S, ROUND_TRIP_LINKS * longest_s)
            self._steering.on_change = self._on_change
            self._steering.tracer.is_paused = self.is_paused
            self._sparing = Sparing(self._steering, self._strands, self._pump, self._attach)

    def check_ports(self) -> bool:
        """Whether Linux uses one interface for several ports, after this agent did what it may."""
        if (known := self._locations) and self._host in known.topology.index:
            host = known.topology.index[self._host]
            self._shares_a_port = not separate_ports(known.topology, known.table, host)
        return self._shares_a_port

    def close(self) -> None:
        if self._steering:
            self._steering.close()
        if self._sparing:
            self._sparing.close()
        self._steering = self._sparing = self._told_to_hold = None
        self._ends.clear()
        self._lanes.clear()
        self._unanswered.clear()
        self._shut.clear()

    def obstacles(self) -> list[Obstacle]:
        shared = [Obstacle("shared-port", self._host)] * self._shares_a_port
        if not (steering := self._steering):
            return shared
        shut = (Obstacle("shut-ports", steering.host_at(ends)) for ends in self._shut)
        return sorted({*steering.obstacles(), *shut, *shared})

    def on_datagram(self, data: bytes) -> None:
        if self._steering:
            self._steering.on_datagram(data)

    def takes(self, lane: Lane) -> bool:
        return self._steering is not None and self._steering.may_hash(*unpack_lane(lane)[:2])

    def dial(self, lane: Lane) -> None:
        def done(outcome: Outcome) -> None:
            self._connected(lane, outcome)
            if lane in self._connections and self._holds(lane):  # it may have set out before that
                self._correct(lane)

        if not is_strand(lane):
            self._race(lane, done)
            return
        try:
            self._strands.handles[lane] = self._attach(lane, self._strands.dial(lane))
        except OSError as error:  # not at once, or a sender short of descriptors would spin
            self._loop.call_later(FIRST_HANDSHAKE_S, self._pump.reset, lane, error.errno or 0)

    def broken(self, lane: Lane, handle: int, cause: int) -> None:
        self._strands.broken(lane, handle, cause)
        connection = self._connections.get(lane)
        if connection is None or connection.handle == handle:
            self._connections.pop(lane, None)
            if race := self._races.pop(lane, None):
                race.cancel()

    def blind_share(self, lanes: Sequence[Lane], spared: frozenset[int]) -> float:
        self._must_steer = bool(spared)
        if spared and self._sparing:
            self._sparing.spare(spared)
        if not (steering := self._steering) or not self._steers:
            return 1.0
        for lane in [lane for lane in lanes if lane not in self._wanted]:
            self._wanted[lane] = self.takes(lane)
            self._known_ports(lane)  # so that the search takes it up
        if self._loop.time() > self._counted_s + RECOUNT_S:
            self._counted_s = self._loop.time()
            if hashed := [lane for lane in lanes if self._wanted[lane]]:
                self._blind_share = 1 - sum(map(self._is_steered, hashed)) / len(hashed)
            else:
                sought, _, mirrored = steering.progress()
                self._blind_share = 1 - mirrored / max(sought, 1)
        return self._blind_share

    @property
    def _steers(self) -> bool:
        return self._must_steer or bool(self._steering and self._steering.learns_all)

    def hold_routes(self, holds: bool) -> None:
        if holds != self._told_to_hold:
            self._told_to_hold = holds
            for lane in list(self._connections if holds else ()):
                self._correct(lane)

    def redial(self, lane: Lane) -> None:
        """A lane has stalled. Try other ports, if it may leave its route or they take it too."""
        connection, now_s = self._connections.get(lane), self._loop.time()
        if not connection or lane in self._races or now_s < connection.patient_until_s:
            return
        if self._leisure.is_short:  # which may be all that has held its frames up
            return
        if not self._holds(lane) or self._known_ports(lane) == []:
            self._replace(lane, stalled=True, anywhere=True)
        elif self._doubt(lane, connection.port):
            self._replace(lane, stalled=True, anywhere=False)

    def ignores_ports(self, lane: Lane) -> bool:
        ends = self._ends_of(lane)
        return bool(ends and self._steering and self._steering.ignores_ports(ends))

    def test(self, lane: Lane, works: Callable[[], None]) -> None:
        """Connect a lane afresh, and call back if that succeeds on its own route."""

        def done(outcome: Outcome) -> None:
            self._connected(lane, outcome)
            connection = self._connections.get(lane)
            if connection and (
                not self._holds(lane) or connection.port in (self._known_ports(lane) or ())
            ):
                works()
            elif connection:  # which also shows whether its chosen ports are shut
                self._correct(lane)

        if self.takes(lane):
            self._pump.reset(lane)
            self._loop.call_later(LEAST_GAP_S, self._race, lane, done)  # once its port is free

    def _on_change(self, ends: Ends, path: int) -> None:
        for lane in self._lanes.get((ends, path), set()) & self._connections.keys():
            is_optional = self._told_to_hold is False and self._leisure.is_short
            if self._holds(lane) or not (self._connections[lane].stalls or is_optional):
                self._correct(lane)

    def _correct(self, lane: Lane) -> None:
        known = self._known_ports(lane)
        if known is None:
            self._pump.reset(lane)
        elif known and self._connections[lane].port not in known:
            self._replace(lane, stalled=False, anywhere=False)

    def _replace(self, lane: Lane, stalled: bool, anywhere: bool) -> None:
        """Swap when no frame is in flight, or when a stalled lane has stayed silent meanwhile."""
        old, began_s = self._connections[lane], self._loop.time()

        def swap(outcome: Outcome, looks: int = IDLE_LOOKS) -> None:
            if isinstance(outcome, OSError):
                if anywhere or not self._holds(lane):
                    return
                if (ends := self._unreached(lane)) and not stalled:
                    self._shut.add(ends)
                else:  # its own route may be dead, and must seem so
                    self._connected(lane, outcome)
                return
            silent_s, now_s = self._pump.silent_s(lane), self._loop.time()
            is_free = silent_s > now_s - began_s if stalled else silent_s == inf
            if self._connections.get(lane) is not old or (anywhere and not is_free and not looks):
                outcome.close()
            elif looks and not is_free:
                self._loop.call_later(self._handshake_s, swap, outcome, looks - 1)
            else:
                self._connected(lane, outcome)
                if stalled and (new := self._connections.get(lane)):
                    in_a_row = began_s < old.patient_until_s + LONGEST_PATIENCE_S
                    new.stalls = min(1 + old.stalls * in_a_row, 16)
                    wait_s = min(self._handshake_s * 2**new.stalls, LONGEST_PATIENCE_S)
                    new.patient_until_s = now_s + wait_s

        self._race(lane, swap, anywhere)

    def _race(self, lane: Lane, done: Callable[[Outcome], None], anywhere: bool = False) -> None:
        def ports(again: bool) -> list[int]:
            known = [] if anywhere else self._known_ports(lane)
            if known is None:
                return []
            if known and self._holds(lane):
                if again:
                    self._doubt(lane, known[0])
                ends = self._ends_of(lane)
                if ends and self._loop.time() > self._races[lane].began_s + UNANSWERED_S:
                    self._unanswered[ends].add(unpack_lane(lane).route_class)
                is_last_hope = again and lane not in self._connections and self._unreached(lane)
                return known + [0] * RIVALS if is_last_hope else known
            rivals = 1 if self._leisure.is_short else RIVALS
            return [0] * rivals if again or anywhere else known or [0]

        def start(port: int) -> socket.socket:
            ends = self._ends_of(lane) if port else None
            return sockets.dial(lane, (ends[0], port) if ends else None)

        def finish(outcome: Outcome) -> None:
            taken_s = self._loop.time() - self._races.pop(lane).began_s
            self._handshake_s += (min(taken_s, 2 * self._handshake_s) - self._handshake_s) / 8
            done(outcome)

        if race := self._races.get(lane):
            race.cancel()
        self._races[lane] = Race(start, ports, 2 * self._handshake_s + LEAST_GAP_S, finish)

    def _connected(self, lane: Lane, outcome: Outcome) -> None:
        if isinstance(outcome, OSError):
            self._connections.pop(lane, None)
            self._pump.reset(lane, outcome.errno or 0)
        else:
            port = outcome.getsockname()[1]
            self._connections[lane] = Connection(self._attach(lane, outcome), port)
            if port in SOURCE_PORTS and (ends := self._ends_of(lane)):
                self._unanswered.pop(ends, None)
                self._shut.discard(ends)

    def _unreached(self, lane: Lane) -> Ends | None:
        """Its ends, if no route between them has been answered from its chosen ports."""
        ends = self._ends_of(lane)
        if not (ends and self._steering and ends in self._unanswered):
            return None
        return ends if self._unanswered[ends].issuperset(self._steering.paths_of(ends)) else None

    def _ends_of(self, lane: Lane) -> Ends | None:
        if lane not in self._ends and self._steering:
            parts = unpack_lane(lane)
            ends = self._ends[lane] = self._steering.resolve(*parts[:2])
            if ends:
                self._lanes[ends, parts.route_class].add(lane)
        return self._ends.get(lane)

    def _holds(self, lane: Lane) -> bool:
        return self._is_steered(lane) if self._told_to_hold is None else self._told_to_hold

    def _is_steered(self, lane: Lane) -> bool:
        ends, path = self._ends_of(lane), unpack_lane(lane).route_class
        if not ends or not self._steering or ends in self._shut:
            return False
        return self._steering.is_settled(ends, path)

    def _doubt(self, lane: Lane, port: int) -> bool:
        ends, path = self._ends_of(lane), unpack_lane(lane).route_class
        return bool(ends and self._steering and self._steering.doubt(ends, path, port))

    def _known_ports(self, lane: Lane) -> list[int] | None:
        """None if it is held to a route that no port takes."""
        if not (self._steering and self._steers and (ends := self._ends_of(lane))):
            return []
        ports = self._steering.ports(ends, *unpack_lane(lane)[3:])
        return ports if self._holds(lane) else ports or []
