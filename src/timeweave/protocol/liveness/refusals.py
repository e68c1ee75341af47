"""Tells an agent that has stopped from a port that rejects connections, as a firewall may.

After a refusal, scouts go to that host by each port. The agent is dead only if none returns.
A paused agent returns none, but its kernel accepts connections, and that counts as much.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from math import inf

from timeweave.protocol.fabric import Fabric, both_ways
from timeweave.protocol.liveness.messages import Dial
from timeweave.protocol.liveness.timers import Clock
from timeweave.protocol.scouts import Scouts
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path

MOST_PORTS = 8
TRIES, WAIT_S = 3, 0.08  # of scouts; and for each, beyond two round trips
REJECTING_S = 30.0  # after a host has answered though it refused, only its silence can tell


class Refusals:
    def __init__(self, site: Site, clock: Clock, on_stopped: Callable[[str, float], None]) -> None:
        """`on_stopped` is given the host, and the time of its refusal."""
        self._site, self._clock, self._on_stopped = site, clock, on_stopped
        self._refused_s: dict[str, float] = {}  # of the hosts that are being asked
        self._answered_s: dict[str, float] = {}

    def note(self, host: str, trip_s: float) -> None:
        """`trip_s` is the refusal's own round trip. Scouts will wait in the same queues."""
        site, now = self._site, self._clock.now()
        if host in self._refused_s:
            return
        if not (paths := self._by_each_port(host)):
            self._on_stopped(host, now)
            return
        self._refused_s[host], fabric = now, site.fabric_with([host])
        scouts = site.steer.sender(fabric.topology.wiring).scouts

        def send_scouts() -> None:
            for path in paths:
                scouts.send(path)

        for turn in range(1, TRIES):
            self._clock.after(turn * WAIT_S, send_scouts)
        for path in paths:
            self._dial(fabric, scouts, path)
        trip_s = max(trip_s, *(fabric.describe(path).round_trip_s for path in paths))
        conclude = partial(self._conclude, host, scouts, fabric.topology.index[host])
        self._clock.after(TRIES * WAIT_S + 2 * trip_s, conclude)

    def _dial(self, fabric: Fabric, scouts: Scouts, path: Path) -> None:
        last = fabric.legs(path)[-1]
        lead = path[: -len(last)]
        back = fabric.retrace(lead, {}, 0)
        if (scout := scouts.send(path)) and back is not None:
            dial = Dial(fabric.describe(last).way, fabric.way(back, 0), scout)
            self._site.post(fabric.way(lead, 0), dial)

    def _by_each_port(self, host: str) -> list[Path]:
        site, fabric = self._site, self._site.fabric_with([host])
        index = fabric.topology.index
        ends = [index[name] for name in (site.host, host) if name in index]
        ports = max((len(fabric.table.links_out[end]) for end in ends), default=0)
        paths: list[Path] = []
        for salt in range(min(ports, MOST_PORTS)):
            used = both_ways((path[0], path[-1]) for path in paths)
            if (path := site.path(fabric, site.host, host, used, salt)) and path not in paths:
                paths.append(path)
        return paths

    def _conclude(self, host: str, scouts: Scouts, node: int) -> None:
        refused_s = self._refused_s.pop(host)
        if scouts.proof(node, refused_s):
            self._answered_s[host] = refused_s
        elif refused_s > self._answered_s.get(host, -inf) + REJECTING_S:
            self._on_stopped(host, refused_s)
