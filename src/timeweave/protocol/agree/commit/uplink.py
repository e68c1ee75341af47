"""A member's line to its root: repeats its status for as long as it waits for something."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from math import inf
from typing import Any

from cachetools import FIFOCache

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import Founding, Orders, RootGone, Status
from timeweave.protocol.datagrams import Datagram
from timeweave.protocol.fabric import Way, both_ways
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.messages import Reply
from timeweave.protocol.liveness.peers import Watcher

QUESTIONS = 32  # whose answers may yet come


class Uplink:
    def __init__(
        self,
        context: Context,
        to_own_root: Callable[[Any], None],
        status: Callable[[], Status],
        waiting: Callable[[], bool],
    ) -> None:
        self._context, self._to_own_root = context, to_own_root
        self._status, self._waiting = status, waiting
        self.answered = False  # the root has the group
        self.awaited = False  # the root lacks only a few hosts' next word, so this one's goes twice
        self.posted_s = -inf  # when it last sent anything
        self._owed = 0  # the serial of a status that must be answered
        self._asked_s = inf  # since when no question has been
        self._ordered_s = self.copies_s = -inf  # the second is until when the root wants those
        self.gap_s = timing.HEARTBEAT_S  # the longest between two questions, on a quick way
        self.questions: FIFOCache[int, float] = FIFOCache(QUESTIONS)  # when each was asked
        self._retry = context.timer(self._repeat)
        self._retry_s = timing.HEARTBEAT_S
        self.watcher = Watcher(context.roster.id, len(context.roster.hosts), context.survivors)
        self.watcher.on_back, self.watcher.tempo = partial(context.run, self.insist), context.tempo
        root = context.roster.membership.members[0]
        agent = root.host, root.incarnation
        self.root = context.peers.watch(agent, self.watcher) if context.roster.me else None

    @property
    def reply(self) -> Reply:
        return self.root.own_reply if self.root else Reply(b"", b"", 0.0)

    @property
    def wary(self) -> bool:
        return self.root is not None and self.root.wary_s > self._context.now()

    def beware(self) -> None:
        if self.root:
            self.root.beware()

    @property
    def heard_s(self) -> float:
        """The latest time at which the root's agent was known to be alive."""
        context = self._context
        return max(self.root.heard_s, context.earliest_s) if self.root else context.now()

    @property
    def arrived_s(self) -> float:
        """When anything last came from the root, however old it was."""
        return max(self.root.arrived_s, self._ordered_s) if self.root else self._context.now()

    def ways(self) -> list[Way]:
        """Those that a message takes to the root; none on its own host."""
        if not (root := self.root):
            return []
        ways = [root.way]
        if self.awaited or self.wary or self._context.now() < self.copies_s:
            ways.append(root.other_way())
            ways += root.further_ways() if self._context.may_copy or self.awaited else ()
        return [way for way in ways if way]

    def post(self, message: Datagram, also: Sequence[Way] = ()) -> None:
        """Send to the root, and along other ways too."""
        if self.root:
            also, self.awaited, self.posted_s = [*self.ways(), *also], False, self._context.now()
        else:
            self._to_own_root(message)
        if also:
            self._context.site.post_all(also, message)

    def summon(self) -> None:
        """Ask the root's agent about its ranks."""
        self.post(self._context.summons(0, self.reply.way))

    def found(self) -> None:
        self.post(Founding(self._context.roster.membership))

    def spread(self, loss: RootGone) -> None:
        """A member whose own way to the root is cut or slow could learn of its loss too late. So
        each passes that on to a few others, near and far, by two ways each."""
        site, roster = self._context.site, self._context.roster
        count = len(roster.hosts)
        steps = (sign << power for power in range(count.bit_length()) for sign in (1, -1))
        hosts = {roster.hosts[(roster.me + step) % count] for step in steps}
        for host in sorted(hosts - {roster.hosts[0], site.host}):
            fabric = site.fabric_with([host])
            find = partial(site.path, fabric, site.host, host, salt=next(site.serials))
            first = find({}) or ()
            for path in filter(None, {first, find(both_ways([first]))}):
                site.post(fabric.way(path, next(site.serials)), loss)

    def tell(self) -> None:
        """Send the status once."""
        self.post(self._status())

    def insist(self) -> None:
        """Send the status until it is answered."""
        self._owed = self._ask()
        self.expect()

    def expect(self, after_s: float = 0.0) -> None:
        """Ask the root, unless the wait ends soon after this long."""
        round_trip_s = self.root.round_trip_s if self.root else 0.0
        self._retry_s = wait_s = self._context.patience_s + 2 * round_trip_s
        if (wait_s := wait_s + after_s) > timing.HEARTBEAT_S:
            wait_s = max(timing.HEARTBEAT_S, round_trip_s)
        self._ask_in(wait_s)

    def expect_soon(self) -> None:
        """Other members' word is due, and the root cannot see whether it comes."""
        self.expect()
        self._ask_in(limits.REMINDER_S + 2 * (self.root.round_trip_s if self.root else 0.0))

    def relax(self) -> None:
        """Nothing is expected soon."""
        if not self._owed:
            self._retry_s = timing.HEARTBEAT_S
            self._ask_in(timing.HEARTBEAT_S)

    def rest(self) -> None:
        """Its member waits for nothing."""
        if not self._owed:
            self._retry.cancel()
            self._asked_s = inf

    def heard(self, orders: Orders) -> None:
        self.answered, self._ordered_s = True, self._context.now()
        if orders.wants_copies:
            self.copies_s = self._ordered_s + timing.WARY_S
        if orders.answers:
            self._asked_s = inf
        if orders.final or orders.answers >= self._owed:
            self._owed = 0

    def close(self) -> None:
        self.watcher.close()
        if self.root:
            self._context.peers.unwatch(self.root, self.watcher)

    def _ask_in(self, wait_s: float) -> None:
        """Steps that keep coming must not put off a status that is owed an answer."""
        wait_s = max(wait_s, 2 * self.root.gap_s) if self.root else wait_s
        if self.gap_s >= timing.HEARTBEAT_S:  # or else a short timeout needs the answers
            wait_s = self._context.clock.chores.wait_s(wait_s)
        if not self._owed or self._context.now() + wait_s < self._retry.due_s:
            self._retry.set(wait_s)

    def _ask(self) -> int:
        status = self._status()
        status.asks, self._asked_s = True, min(self._asked_s, self._context.now())
        self.questions[status.serial] = self._context.now()
        self.post(status)
        return status.serial

    def _repeat(self) -> None:
        if not (self._owed and self.answered) and not self._waiting():
            self._asked_s = inf
            return
        chores = self._context.clock.chores
        chores.count()
        root, round_trip_s = self.root, self.root.round_trip_s if self.root else 0.0
        wait_s = timing.URGENT_PING_WAIT_S + 2 * round_trip_s
        is_unanswered = self._asked_s < inf and not self._context.fabric.knows_routes
        is_early = self._retry_s < self.gap_s and not chores.wait_s(0)  # so it may be a loss
        self.awaited |= is_unanswered or (is_early and self._context.may_copy)
        self._ask()
        if root and self._context.now() > max(self._asked_s, root.answered_s) + wait_s:
            root.doubt()
        self._retry_s = min(2 * self._retry_s, max(self.gap_s, round_trip_s))
        self._ask_in(max(self._retry_s, root.retry_gap_s if root else 0.0))
