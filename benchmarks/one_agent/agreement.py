"""The agreement, as the other hosts would speak it in a step in which nothing fails."""

from __future__ import annotations

import sys
from functools import partial
from time import monotonic
from typing import TYPE_CHECKING

from benchmarks.one_agent import mirror
from benchmarks.one_agent.addresses import VERSION
from timeweave.protocol.advice import Steering
from timeweave.protocol.agree.commit.votes import tag_of
from timeweave.protocol.agree.messages import Call, Confirmation, Orders, Status, Table, Vote
from timeweave.protocol.calls import VARYING_KEY
from timeweave.protocol.liveness.messages import Ping, Pong, Reply

if TYPE_CHECKING:
    from benchmarks.one_agent.others import Others

ANY_REVISION = 99
ROUND_TRIP_S = 0.0003
PING_S, FIRST_CALL_S = 1.0, 0.2


class _Hosts:
    def __init__(self, others: Others) -> None:
        self._others, self._scene = others, others.scene

    def on_Ping(self, _: int, ping: Ping) -> None:
        self._others.post(Pong(ping.target, monotonic(), ping.sent_s, False, None))


class Root(_Hosts):
    """Every other host has called by the time that the real one has."""

    _voted = _going = False

    def arm(self) -> None:
        self._voted = self._going = False

    def whole(self) -> None:
        others = self._others
        if others.open and self._voted and mirror.time_s("whole"):
            self._order(others.step)
            others.end()

    def on_Vote(self, _: int, vote: Vote) -> None:
        self._voted |= vote.step == self._others.step
        self.whole()

    def on_Status(self, host: int, status: Status) -> None:
        others, scene = self._others, self._scene
        if status.fault:
            sys.exit(status.fault.reason)
        steering = Steering((scene.names[scene.coordinator],))
        key = VARYING_KEY if scene.case.varying else others.call.key
        table = None if status.table_seen else Table(1, {key: VERSION}, [], [], steering)
        go_ahead = others.open and bool(status.call) and status.step == others.step
        self._order(others.step - others.open, status.serial * status.asks, go_ahead, table)
        if go_ahead and not self._going:
            self._going = True
            others.library.mirror_go_ahead()
        if status.vote:
            self.on_Vote(host, status.vote)

    def _order(
        self, committed: int, answers: int = 0, go_ahead: bool = False, table: Table | None = None
    ) -> None:
        others = self._others
        calm = {"audit": False, "verdict": None, "final": False, "certain": False}
        head = others.group, next(others.serials), answers, committed
        others.post(Orders(*head, witnessed=True, go_ahead=go_ahead, table=table, **calm))


class Members(_Hosts):
    """They all call at the real root's first byte, and all vote at its last."""

    def __init__(self, others: Others) -> None:
        super().__init__(others)
        for host in self._scene.others:
            others.at(monotonic() + PING_S * host / self._scene.hosts, partial(self._ping, host))

    def arm(self) -> None:
        others, call = self._others, self._others.call
        self._going: set[int] = set()
        self._released: set[int] = set()
        tag, waited_us = tag_of(call.signature, VERSION), round(others.own.planned_s * 1e6)
        balances = dict.fromkeys(self._scene.others, 0) | {1: -call.balance % 2**64}
        self._calls = [others.seal(self._status(*each)) for each in balances.items()]
        self._votes = [
            others.seal(Vote(others.group, host, others.step, tag, own, ANY_REVISION, waited_us, 0))
            for host, own in balances.items()
        ]
        if not others.step:
            self._call_until_begun()

    def begin(self) -> None:
        for sealed in self._calls:
            self._others.send(sealed)

    def whole(self) -> None:
        for sealed in self._votes:
            self._others.send(sealed)

    def on_Orders(self, host: int, orders: Orders) -> None:
        others, everyone = self._others, len(self._scene.others)
        if not others.open:
            return
        if orders.verdict:
            sys.exit(orders.verdict.reason)
        if orders.go_ahead and orders.committed + 1 == others.step and host not in self._going:
            self._going.add(host)
            if len(self._going) == everyone:
                others.library.mirror_go_ahead()
        elif orders.committed == others.step and not orders.witnessed:
            others.post(Confirmation(others.group, host, others.step))
        elif orders.committed == others.step:
            self._released.add(host)
            if len(self._released) == everyone:
                others.end()

    def _call_until_begun(self) -> None:
        """The root asks for a version only once hosts have called."""
        if not mirror.time_s("first") and not self._others.step:
            self.begin()
            self._others.at(monotonic() + FIRST_CALL_S, self._call_until_begun)

    def _status(self, host: int, balance: int) -> Status:
        others, own = self._others, self._others.call
        call = Call(own.signature, own.key, own.size, balance, False, others.own.planned_s)
        head = (
            others.group,
            host,
            next(others.serials),
            self._reply(host),
            False,
            False,
            others.step,
        )
        rest = None, False, False, None, None, "", False
        return Status(*head, ANY_REVISION, ANY_REVISION, 30.0, 30.0, 0.0, call, *rest)

    def _reply(self, host: int) -> Reply:
        return Reply(self._others.lanes[host], self._others.lanes[host], ROUND_TRIP_S)

    def _ping(self, host: int) -> None:
        scene, now_s = self._scene, monotonic()
        ends = ((scene.names[each], scene.incarnation) for each in (host, scene.real))
        self._others.post(Ping(*ends, self._reply(host), False, now_s, now_s, None))
        self._others.at(now_s + PING_S, partial(self._ping, host))
