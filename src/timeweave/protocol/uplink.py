"""A member's line to its root: repeats its status until answered, by another path if need be."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable
from functools import partial

from timeweave.protocol.calls import Roster
from timeweave.protocol.datagrams import Orders, Status
from timeweave.protocol.fabric import both_ways, penalty
from timeweave.protocol.limits import STALE_S
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path

HEARTBEAT_S = 0.5
HEARTBEATS_PER_S = 1000  # the most that a root should have to answer
FIRST_RETRY_S = 0.1
RETURN_EVERY = 5  # unanswered tries, after which the last paths that worked get another


class Uplink:
    def __init__(self, site: Site, roster: Roster, status: Callable[[], Status | None]) -> None:
        self._site, self._world, self._roster, self._status = site, site.world, roster, status
        self.heard_s = self._answered_s = self._world.now()
        self._echo_s = float("-inf")
        self._heartbeat_s = max(HEARTBEAT_S, len(roster.hosts) / HEARTBEATS_PER_S)
        self._bad: dict[int, float] = {}
        self._failed: deque[Path] = deque(maxlen=3)
        self._worked: tuple[Path | None, Path | None] | None = None  # out and back, when last heard
        self._asked = self._trusting = False
        self._tries = 0  # since it was last heard
        self._alarm_s = float("inf")
        self._retry_s = self._heartbeat_s
        self._fabric = site.fabric
        self._choose()

    def heard(self, orders: Orders, arrived_s: float) -> None:
        """Orders that waited at a paused relay do not show that the root is still there."""
        self._answered_s = max(self._answered_s, orders.echo_s)
        self._echo_s = max(self._echo_s, orders.sent_s)
        self.heard_s = min(arrived_s, self._answered_s + STALE_S)
        if orders.echo_s > float("-inf"):  # only an answer shows that the way to the root works
            self._worked, self._tries, self._asked = self._pair, 0, False

    def avoid(self, wiring: str, factors: dict[int, float]) -> None:
        if wiring == self._fabric.topology.wiring and factors.keys() != self._bad.keys():
            self._bad = dict.fromkeys(factors, 1.0)
            if penalty(self._paths, self._bad):
                self._choose()
                self.send()

    def doubt(self, blame: list[list[int]]) -> None:
        """Leave cables on which frames are late, so that the report of them gets through."""
        doubted = tuple(2 * cable for cables in blame for cable in cables)
        if penalty(self._paths, both_ways([doubted])):
            self._choose(doubted)

    def send(self, awaiting: bool = False, wants_reply: bool = False) -> None:
        """Send the status now. While `awaiting` the root's next word, repeat it sooner."""
        if (status := self._status()) is None:
            return
        status.way, status.way_back = self._way or b"", self._way_back
        status.wants_reply = wants_reply
        status.sent_s, status.echo_s = self._world.now(), self._echo_s
        self._site.post(self._way, status)
        if awaiting:
            self._retry_s = (
                (FIRST_RETRY_S + 2 * self._round_trip_s) * self._heartbeat_s / HEARTBEAT_S
            )
        self._set_alarm()

    def relax(self) -> None:
        self._retry_s = self._heartbeat_s

    def _set_alarm(self) -> None:
        due_s = self._world.now() + self._retry_s
        if due_s < self._alarm_s - self._retry_s / 2:
            self._alarm_s = due_s
            self._world.after(self._retry_s, partial(self._repeat, due_s))

    def _repeat(self, due_s: float) -> None:
        if due_s == self._alarm_s:
            self._alarm_s = float("inf")
            if self._asked or self._fabric.topology.wiring != self._site.fabric.topology.wiring:
                self._choose(self._paths)
            self._asked = True
            self._retry_s = min(2 * self._retry_s, self._heartbeat_s)
            self.send(wants_reply=True)

    def _choose(self, failed: Path = ()) -> None:
        site = self._site
        if site.fabric.topology.wiring != self._fabric.topology.wiring:
            self._bad = {}
            self._failed.clear()
            self._worked = None
        elif failed:
            self._failed.append(failed)
        fabric = self._fabric = site.fabric
        # Suspicions can be wrong, so every other try goes by this line's own evidence alone.
        self._trusting = not failed or not self._trusting
        penalties = Counter(dict.fromkeys(self._bad, 4 * self._trusting)) + both_ways(self._failed)
        ends = site.host, self._roster.hosts[0]
        salt = next(site.serials)
        out, back = (site.path(fabric, *pair, penalties, salt) for pair in (ends, ends[::-1]))
        self._tries += bool(failed)
        if failed and self._worked and not self._tries % RETURN_EVERY:
            out, back = self._worked  # it may have lost only a datagram or two
        self._pair = out, back
        self._paths = (out or ()) + (back or ())
        self._way = None if out is None else fabric.describe(out).way
        self._way_back = fabric.describe(back or ()).way
        self._round_trip_s = fabric.describe(out or ()).round_trip_s
