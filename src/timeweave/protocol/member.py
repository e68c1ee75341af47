"""One host's part in one generation of a group: its clients' calls, and the root's orders."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import asdict

from timeweave.errors import InputError, TimeweaveError
from timeweave.protocol import limits
from timeweave.protocol.callers import Callers
from timeweave.protocol.calls import HostCall, RankCall, Roster, abridge
from timeweave.protocol.datagrams import Counts, Deliveries, Orders, Pace, Status, Table
from timeweave.protocol.early import EarlyFrames
from timeweave.protocol.frames import Header
from timeweave.protocol.knocks import Knocker
from timeweave.protocol.recent import Record
from timeweave.protocol.site import Site
from timeweave.protocol.starter import Starter
from timeweave.protocol.step import Step
from timeweave.protocol.uplink import Uplink
from timeweave.protocol.vigil import Vigil
from timeweave.protocol.world import Client

MAX_BLAME = 32  # late frames in one status
# When every host is late, their reports must not swamp the root. Each may send a burst at once.
LATE_REPORTS_PER_S, LATE_BURST = 250, 8
HISTORY = 32


class Member:
    def __init__(self, site: Site, roster: Roster, busy_in: Callable[[Client], str]) -> None:
        self._site, self._world, self.roster, self._busy_in = site, site.world, roster, busy_in
        self.callers = Callers(roster)
        self.number = roster.membership.committed_step + 1  # of the first step not yet returned
        self._seen = self.number - 1  # the last step that the clients know to be committed
        self.step: Step | None = None
        self.table = Table()
        self.history: deque[Record] = deque(maxlen=HISTORY)
        self.ended_s: float | None = None  # when the group broke here
        self._arrival_timeout_s = 0.0
        self._call: HostCall | None = None
        self._first_call_s: float | None = None
        self._held = False
        self._orders: Orders | None = None
        self._table_ready = 0
        self._starter = Starter(site, roster, self._check_held, self.on_late)
        self._doubted_step = -1  # the latest in which a link was on trial, or slow
        self._early = EarlyFrames()
        self._late: list[list[int]] = []
        self._deliveries: Deliveries = {}
        self._late_until_s = float("-inf")  # its allowance of reports is spent up to this time
        self._fault = ""  # found here; the root must hear of it
        self._failure = ""  # what the clients were told
        self._audited_s = float("-inf")
        self._vigil = Vigil(self._world.now(), 2 * limits.TICK_S)
        self._knocker = Knocker(site, roster.id)
        self._uplink = Uplink(site, roster, self._status)
        self._uplink.send(awaiting=True, wants_reply=True)
        self._world.after(limits.TICK_S, self._tick)

    def attach(self, client: Client, launch_ids: tuple[int, ...], arrival_timeout_s: float) -> None:
        if self._failure:
            client.failed(self._failure, True, ())
        else:
            self.callers.attach(client, launch_ids)
            self._arrival_timeout_s = max(self._arrival_timeout_s, arrival_timeout_s)

    def call(self, client: Client, calls: list[RankCall]) -> None:
        if client not in self.callers.ranks:
            return
        if problem := self.callers.queue(client, calls, self.number):
            self.leave(client, problem)
        else:
            self._take_calls()
            self._run_ahead()

    def leave(self, client: Client, reason: str) -> None:
        if client in self.callers.ranks:
            self.fault(f"{self.callers.name(client)} {reason}")

    def fault(self, reason: str) -> None:
        """Break the group. If this host holds the step, only the root can say what became of it."""
        if not self._fault and self.ended_s is None:
            self._fault = reason
            self._uplink.send(awaiting=True, wants_reply=True)
            if not self._held:
                self._fail(reason, certain=True)

    def host_gone(self, host: str) -> None:
        if host not in self.roster.hosts:
            return
        position = self.roster.hosts.index(host)
        reason = f"{self.roster.name(position)} is dead: its agent has stopped"
        if position:
            self.fault(reason)
        else:
            self._fail(reason, certain=False)

    def on_orders(self, orders: Orders, arrived_s: float) -> None:
        self._uplink.heard(orders, arrived_s)
        if self._orders and orders.serial < self._orders.serial:
            return
        self._orders = orders
        if self.ended_s is not None:
            return
        if orders.committed == self.number and self._held:
            if orders.witnessed:
                self._commit()
            elif self._seen < self.number:
                self._witness()
        if orders.failure or self._fault:
            if orders.failure or not self._held:
                self._fail(orders.failure or self._fault, orders.witnessed, orders.unreachable)
            return
        if orders.table and orders.table.revision > self.table.revision:
            self.table = orders.table
            self.load_slices()
        if orders.factors or orders.on_trial:
            self._doubted_step = self.number
            self._starter.drop_ahead()
        self._uplink.avoid(orders.wiring, orders.factors)
        self._take_calls()
        self._begin()
        self._obey()

    def load_slices(self) -> None:
        if self.ended_s is not None or self._table_ready == self.table.revision:
            return
        absent = {*self.table.active.values(), *self.table.coming} - self._site.slices.keys()
        for version in sorted(absent):
            self._world.fetch_slice(version)
        if not absent:
            self._table_ready = self.table.revision
            self._uplink.send()

    def on_frame(self, header: Header, payload: memoryview) -> bool:
        """False if the frame is needed but there is no room for it yet."""
        if self.ended_s is not None or header.step < self.number:
            return True
        if self.step and header.step == self.number:
            self.step.receive(header, payload)
            return True
        return self._early.keep(header, payload)

    def on_counts(self, counts: Counts) -> None:
        call = self._call
        if not call or call.counts is None or counts.step != self.number:
            return
        if problem := call.disagreement(counts.source, counts.counts):
            self.fault(problem)

    def on_late(self, blame: list[list[int]], deliveries: Deliveries | None = None) -> None:
        now, gap_s = self._world.now(), len(self.roster.hosts) / LATE_REPORTS_PER_S
        if self._late_until_s > now + LATE_BURST * gap_s:
            return
        self._late_until_s = max(self._late_until_s, now) + gap_s
        self._late, self._deliveries = blame[:MAX_BLAME], deliveries or {}
        self._uplink.doubt(blame)
        self._uplink.send(wants_reply=bool(blame))
        self._late, self._deliveries = [], {}

    def _take_calls(self) -> None:
        """Make the host's call, once each of its ranks has made its own."""
        if self._call or self.ended_s is not None:
            return
        if self.callers.waiting and self._first_call_s is None:
            self._first_call_s = self._world.now()
        if calls := self.callers.complete_call(0):
            ahead = self._starter.ahead
            try:
                self._call = ahead.call if ahead else HostCall(self.roster, calls)
            except InputError as error:
                self.fault(str(error))
                return
            self.history.append(Record(self.number, self._call.signature, self._world.now()))
            self._begin(announce=False)
            self._uplink.send(awaiting=True)
            self._obey()

    def _begin(self, announce: bool = True) -> None:
        call = self._call
        if self.step or not call or not (version := self.table.active.get(call.key)):
            return
        try:
            self.step = self._starter.begin(self.number, call, version)
        except TimeweaveError as error:
            self.fault(f"host {self._site.host}: {error}")
            return
        self.history[-1].version = version
        self._shed()
        if announce and self.step.reports_load:
            self._uplink.send(awaiting=True)
        for header, payload in self._early.take():
            self.on_frame(header, memoryview(payload))

    def _shed(self) -> bool:
        orders, step = self._orders, self.step
        if not orders or not step or orders.wiring != step.summary.wiring:
            return False
        step.outbox.on_trial = orders.on_trial
        return step.shed(orders.factors)

    def _obey(self) -> None:
        orders, step, call = self._orders, self.step, self._call
        if orders and orders.audit and call:
            self._audit(call)
        if not orders or not step or not call or self._seen == self.number:
            return
        if self._shed():
            self._uplink.send()
        if pace := self._pace:
            if self.history[-1].paced_s is None:
                self.history[-1].paced_s = self._world.now()
                self._uplink.relax()
                self._starter.remember(step, pace)
            step.set_pace(pace, checked=True)
            self._check_held()
        else:
            self._starter.start_unchecked(step)

    def _run_ahead(self) -> None:
        """Not while links are in doubt: the root measures them between steps."""
        may = self._held and not self._fault and self.number > self._doubted_step
        if may and self.step and (calls := self.callers.complete_call(1)):
            self._starter.run_ahead(self.step, self.number + 1, calls, self.table)

    @property
    def open_steps(self) -> list[Step]:
        return [step for step in (self.step, self._starter.ahead) if step]

    @property
    def _pace(self) -> Pace | None:
        orders = self._orders
        return orders.pace if orders and orders.committed + 1 == self.number else None

    def _audit(self, call: HostCall) -> None:
        site = self._site
        if self._world.now() > self._audited_s + 1:
            self._audited_s = self._world.now()
            for position, host in enumerate(self.roster.hosts):
                counts = Counts(
                    self.roster.id, self.number, self.roster.me, call.counts_for(position)
                )
                site.post(site.way(site.fabric, site.host, host, {}, next(site.serials)), counts)

    def _check_held(self) -> None:
        step, call = self.step, self._call
        if self._held or not step or not call or not step.whole:
            return
        # Data from every host proves that their calls match, unless counts can leave some out.
        if self._pace or (call.size and call.counts is None):
            self.history[-1].held_s = self._world.now()
            version, fallback = step.summary.version, step.summary.fallback
            if self._tell_clients(lambda client: client.held(self.number, version, fallback)):
                self._held = True
                self._uplink.send(awaiting=True)
                self._run_ahead()

    def _witness(self) -> None:
        """The clients must know first: they take the word to a reform even if this agent dies."""
        if self._tell_clients(lambda client: client.decided(self.number)):
            self._seen = self.number
            self._uplink.send(awaiting=True)

    def _tell_clients(self, word: Callable[[Client], bool]) -> bool:
        """False if one has gone, which breaks the group."""
        gone = self.callers.tell(word)
        if gone is not None:
            self.leave(gone, "has left")
        return gone is None

    def _commit(self) -> None:
        step, record = self.step, self.history[-1]
        assert step
        self._close_step()
        record.committed_s = self._world.now()
        self.callers.commit(self.number)
        self._seen, self.number = self.number, self.number + 1
        self._uplink.relax()
        self._site.recent.committed(self.roster, record, step.outbox.log, step.fabric.topology)

    def _close_step(self) -> None:
        if self.step:
            self.history[-1].resends = self.step.outbox.resends
            self.step.close()
        self.step = self._call = self._first_call_s = None
        self._held = False

    def _fail(self, reason: str, certain: bool, unreachable: tuple[str, ...] = ()) -> None:
        if self.ended_s is not None:
            return
        self.ended_s, self._failure = self._world.now(), reason
        if self._first_call_s is not None:  # a group that ends between steps has not failed
            recent = [asdict(record) for record in self.history]
            group = self.roster.membership.group
            self._world.log("failed", group=group, reason=reason, recent=recent)
            self._site.recent.counters.failures += 1
        certain = certain or not self._held
        self._close_step()
        self._starter.drop_ahead()
        self._early = EarlyFrames()
        self.callers.fail(reason, certain, unreachable)

    def _status(self) -> Status | None:
        """None once the root needs to hear no more."""
        now = self._world.now()
        if self.ended_s is not None:
            told = self._orders and self._orders.failure
            if told or now > self.ended_s + limits.ROOT_SILENCE_S:
                return None
        status = Status(
            self.roster.id,
            self.roster.me,
            next(self._site.serials),
            self.number,
            self._seen,
            self.table.revision,
            self._table_ready,
            self._arrival_timeout_s,
            self._fault or self._failure,
            -1.0 if self._first_call_s is None else now - self._first_call_s,
        )
        if call := self._call:
            status.signature, status.key = call.signature, call.key
            status.size, status.balance = call.size, call.balance
        else:
            status.absent = self.callers.name_absent(self._busy_in)
        if step := self.step:
            status.version, status.held = step.summary.version, self._held
            status.load, status.late, status.deliveries = step.load, self._late, self._deliveries
        return status

    def _bad_links(self) -> str:
        orders = self._orders
        if not orders or not (fabric := self._site.fabrics.get(orders.wiring)):
            return ""
        return abridge([fabric.topology.link_name(link) for link in sorted(orders.factors)])

    def _tick(self) -> None:
        if self.ended_s is not None:
            return
        now = self._world.now()
        attentive = self._vigil.tick(now)
        self._world.after(self._vigil.tick_s, self._tick)
        for client in self.callers.waiting:
            client.beat()
        silent_s = now - self._uplink.heard_s
        if silent_s > limits.ROOT_SILENCE_S and attentive:
            self._fail(
                f"host {self._site.host} heard nothing from {self.roster.name(0)} for "
                f"{limits.ROOT_SILENCE_S:.0f} s: one of them is dead, frozen or cut off, "
                f"or the way is too slow ({abridge(self._uplink.describe()) or 'there is none'})",
                False,
                (self.roster.hosts[0],),
            )
        elif silent_s > limits.KNOCK_AFTER_S:
            self._knocker.knock(self.roster.membership.members[0])
        deaf = self.step.outbox.deaf_peer(limits.DEAF_S) if self.step else None
        if deaf is not None and attentive:
            self.fault(
                f"too slow: host {self._site.host} got no data through to {self.roster.name(deaf)} "
                f"for {limits.DEAF_S:.0f} s; slow or cut links: {self._bad_links() or 'none found'}"
            )
