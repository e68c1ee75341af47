"""The root's roll of its members: how to reach each, and who is silent, absent or behind."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Set
from heapq import nsmallest
from math import inf
from statistics import median_low

import msgspec

from timeweave.model.cause import Cause
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.deadline.reasons import is_surely_silent, lost_ranks, so_far
from timeweave.protocol.agree.messages import Absence, Orders, Reminder, Status, Summons, Table
from timeweave.protocol.calls import NAMED, abridge
from timeweave.protocol.datagrams import Datagram
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.peers import Peer, Watcher
from timeweave.protocol.liveness.trouble import CUT, SILENT, SLOW, Trouble, shift, worst
from timeweave.remote.rendezvous import name_ranks

SENDERS_BLAME = 0.75  # beside that of the one host that its frames do not reach


def _is_only_late(peer: Peer, now: float) -> bool:
    """Its messages still come, too old to count. A lost host's last ones may have been late too."""
    return peer.arrived_s > max(peer.heard_s + timing.STALE_S, now - timing.TOO_OLD_S)


class Roll:
    def __init__(
        self, context: Context, trouble: Callable[[], Trouble | None], on_change: Callable[[], None]
    ) -> None:
        """`on_change` is called when a member's agent or ranks fall silent, or are heard again."""
        self._context, self._roster = context, context.roster
        members = context.roster.membership.members
        group = self._roster.id, len(members), context.survivors
        self._watcher = Watcher(*group, trouble, on_change, on_change, context.tempo)
        self._peers = {
            position: context.peers.watch((member.host, member.incarnation), self._watcher)
            for position, member in enumerate(members)
            if position
        }
        self._serials = [0] * len(members)  # of each one's newest status
        self._oldest_proofs = [(-inf, -1)]  # of life, each with its host; -1 for the ranks
        self._steps = [0] * len(members)  # that each was in, by that status
        self._entered_s = [-inf] * len(members)  # when each was surely in this generation
        self._seen, self._ready = [0] * len(members), [0] * len(members)  # revisions of the table
        self._round_trip_s, self._measured_s = 0.0, -inf
        self.gap_s = 0.0  # the least between two rounds of questions to all
        self._timeouts_s = [0.0] * len(members)
        self.absent: dict[int, Absence] = {}  # of those with ranks that have not called
        self._deaf: dict[int, Trouble | None] = {}  # these two as each last told, in this step
        self._gone: dict[int, Trouble | None] = {}
        self._roll_call: dict[int, float] | None = None  # when each first answered it
        self.wary_s = -inf  # until when a hash may have put any member's way on a dead link
        self._cut_off_s = -inf  # when it last heard fewer than half of the hosts
        self.outnumbered_s = -inf  # and when most of them last were among the silent
        self._is_new = True  # until its first commit
        self._late: set[int] = set()  # those that have answered it twice

    def note(self, status: Status, arrived_s: float, step: int) -> bool:
        """False if a newer one has come. A commit has ended the troubles of steps before `step`."""
        source = status.source
        if status.serial <= self._serials[source]:
            return False
        if not self._serials[source]:
            self._entered_s[source] = min(arrived_s, self._context.formed_s)
        self._serials[source], self._timeouts_s[source] = status.serial, status.arrival_timeout_s
        self._steps[source] = status.step
        if status.table_seen > self._seen[source] or status.table_ready > self._ready[source]:
            self.note_table(source, status.table_seen, status.table_ready)
        trouble = status.trouble if status.step >= step else None
        self._deaf[source] = trouble and shift(trouble, arrived_s, self._lag_s(source))
        self._gone.pop(source, None)
        if source:
            self._peers[source].reply = status.reply
            if status.wary:
                self.beware(source)
        return True

    def _lag_s(self, position: int) -> float:
        return self._peers[position].lag_s if position else 0.0

    def beware(self, position: int) -> None:
        """Where switches hash, a loss on one member's way puts the others' in doubt."""
        self._peers[position].beware()
        self.wary_s = self._context.now() + timing.WARY_S

    @property
    def sends_copies(self) -> bool:
        """Whether all orders go by several ways. A large group's do only when they are repeated."""
        return self._context.may_copy and self._context.now() < self.wary_s

    def round_trip_s(self) -> float:
        """The members' usual one, as they have measured it, or enough to keep to their gap."""
        if (now := self._context.now()) > self._measured_s + timing.HEARTBEAT_S:
            replies = [peer.reply for peer in self._peers.values() if peer.reply]
            times_s = [reply.round_trip_s for reply in replies]
            self._round_trip_s = median_low(times_s) if times_s else self._context.round_trip_s
            self.gap_s = median_low(reply.gap_s or 0.0 for reply in replies) if replies else 0.0
            self._measured_s = now
        return max(self._round_trip_s, self.gap_s / 2)

    def note_table(self, position: int, seen: int, ready: int) -> None:
        self._seen[position] = max(self._seen[position], seen)
        self._ready[position] = max(self._ready[position], ready)

    def note_absence(self, absence: Absence, arrived_s: float) -> None:
        source, context = absence.source, self._context
        self.absent[source], self._timeouts_s[source] = absence, absence.arrival_timeout_s
        # A rank that no process has ever held may be about to join.
        since_s = context.formed_s if absence.silent_s == inf else arrived_s - absence.silent_s
        self._gone[source] = self._lost(source, dict.fromkeys(absence.lost, since_s))
        if self._roll_call is None or absence.called:
            return
        # An agent that has just woken may answer before it has read its ranks' calls.
        if arrived_s > self._roll_call.setdefault(source, arrived_s) + limits.WATCH_S / 2:
            self._late.add(source)

    def call_roll(self, calling: bool) -> None:
        """Begin or go on asking who is late, or forget the answers."""
        if not calling:
            self._roll_call = None
            self._late.clear()
        elif self._roll_call is None:
            self._roll_call = {}

    def late(self, called: Container[int]) -> list[int]:
        """The hosts whose own agents say that a rank is late. A silent one's may have called."""
        return sorted(position for position in self._late if position not in called)

    def note_commit(self) -> None:
        """All have called, and all data has come."""
        self._is_new = False
        self.absent.clear()
        self._deaf.clear()
        self._gone.clear()
        self.call_roll(False)

    # The table

    @property
    def ready_revision(self) -> int:
        """The newest revision of the table whose slices all members hold."""
        return min(self._ready)

    def has_seen(self, position: int, table: Table) -> bool:
        return self._seen[position] >= table.revision

    def name_behind(self, table: Table) -> str:
        return self._name([i for i, ready in enumerate(self._ready) if ready < table.revision])

    # Sending

    def send(self, positions: Iterable[int], orders: Orders, table: Table | None) -> None:
        """To the other hosts among these, with the table for those that lack it."""
        revision, seen = table.revision if table else 0, self._seen
        others = [position for position in positions if position]
        if len(seen) > timing.MANY_HOSTS and self._is_new and not orders.verdict:
            # A way to each would take long to find, and each brings one as it greets the root.
            others = [position for position in others if self._serials[position]]
        if behind := [position for position in others if seen[position] < revision]:
            others = [position for position in others if seen[position] >= revision]
            self._post(behind, msgspec.structs.replace(orders, table=table))
        self._post(others, orders)

    def post(self, positions: list[int], message: Datagram) -> None:
        """To the other hosts among these, by both ways."""
        peers = [self._peers[position] for position in positions if position]
        ways = [way for peer in peers for way in (peer.way, peer.other_way()) if way]
        self._context.site.post_all(ways, message)

    def _post(self, positions: list[int], orders: Orders) -> None:
        site, now = self._context.site, self._context.now()
        peers = [self._peers[position] for position in positions]
        if orders.reminder is Reminder.COPY:
            ways = [peer.other_way() or peer.way for peer in peers]
        else:
            ways = [peer.way for peer in peers]
            is_doubled = orders.reminder or self.sends_copies
            ways += [peer.other_way() for peer in peers if is_doubled or peer.wary_s > now]
        is_repeat = orders.reminder or orders.answers
        if is_repeat and any(peer.wary_s > now for peer in peers):
            self.wary_s = now + timing.WARY_S
        # A member that asks about a step which has committed has lost a word on its way.
        is_behind = orders.answers and any(self._steps[i] <= orders.committed for i in positions)
        is_missed = (is_behind or orders.reminder is Reminder.LACKING) and self._context.may_copy
        if self.sends_copies or is_missed or (is_repeat and now < self.wary_s):
            ways += [way for peer in peers for way in peer.further_ways()]
        if ways:
            site.post_all(filter(None, ways), orders)

    @property
    def peers(self) -> list[Peer]:
        """The other hosts, in order."""
        return list(self._peers.values())

    def reassure(self) -> None:
        for peer in self._peers.values():
            peer.reassure()

    def summon(self, called: Container[int], on_own: Callable[[Summons], None]) -> None:
        context = self._context
        for position in range(len(self._roster.hosts)):
            if position not in called:
                summons = context.summons(position, b"")
                if peer := self._peers.get(position):
                    summons.way_back = peer.search.trip.way_back
                    context.site.post(peer.way, summons)
                else:
                    on_own(summons)

    # Who is to blame

    @property
    def arrival_timeout_s(self) -> float:
        return max(self._timeouts_s)

    def name_absent(self, positions: Iterable[int]) -> tuple[str, list[int]]:
        """For a person, and by their ids. All of a host's ranks, if it has yet to say which."""
        roster, names, ids = self._roster, [], list[int]()
        for i in positions:
            told = self.absent.get(i)
            whole = f"{name_ranks(roster.ranks(i))} on host {roster.hosts[i]}"
            names.append((told and told.absent) or whole)
            ids += (told and told.absent_ids) or roster.membership.members[i].ranks
        return abridge(names), ids

    def note_proofs(self, now: float) -> None:
        """Work out what `alive_s` answers, which costs a look at every host."""
        context, hosts = self._context, self._roster.hosts
        doubt_s = context.tempo.doubt_s  # an agent names a frozen rank only so much later
        ranks = (each.earliest_s for each in (*self._gone.values(), *self._frozen(now)) if each)
        proofs = [(min(now - doubt_s, min(ranks, default=now)), -1)]
        for i, peer in self._peers.items():
            is_heard = peer.heard_s > context.formed_s  # a new peer is only taken to have been
            heard_s = peer.heard_s - peer.lag_s if is_heard else context.carried.reached_s(hosts[i])
            proofs.append((max(heard_s, peer.left_s(), self._entered_s[i]) - doubt_s, i))
        self._oldest_proofs = nsmallest(2, proofs)

    def alive_s(self, asker: int | None) -> float:
        """When all ranks and all other hosts were last known to be alive."""
        return next(at_s for at_s, position in self._oldest_proofs if position != asker)

    def has_heard(self, hosts: Set[str], since_s: float) -> bool:
        """Whether these are all members that have answered throughout, with all of their ranks."""
        peers = (peer for peer in self._peers.values() if peer.has_answered_since(since_s))
        return hosts <= {peer.agent[0] for peer in peers if not peer.ranks}

    @property
    def has_thin_way(self) -> bool:
        """Whether some member's questions must be spaced out, or they would fill its way."""
        return any(it.gap_s or (it.reply and it.reply.gap_s) for it in self._peers.values())

    def paused(self, now: float) -> list[int]:
        """The hosts that may be, unless there are so many that they are more likely cut off."""
        found = [i for i, peer in self._peers.items() if now > peer.arrived_s + timing.WARN_S]
        return found if len(found) < limits.MANY_SILENT else []

    @property
    def telling_s(self) -> float:
        """How long a verdict may wait in a queue on its way."""
        queued_s = max((peer.queued_s for peer in self._peers.values()), default=0.0)
        return min(queued_s, limits.LONGEST_TELLING_S)

    def is_lost(self, position: int) -> bool:
        arrived_s = self._peers[position].arrived_s if position else -inf
        return self._context.now() > arrived_s + min(
            limits.LONGER_THAN_A_PAUSE_S, self._context.silence_s
        )

    def is_sure(self, loss: Trouble, now: float) -> bool:
        """Whether no slow link explains it, though it has yet to last for the limit on silence."""
        peers = [peer for peer in self._peers.values() if peer.agent[0] in loss.blamed]
        return loss.cause.kind == "slow" or all(
            is_surely_silent(now, p, p.arrived_s) for p in peers
        )

    def loss(self, now: float, links_are_slow: bool) -> Trouble | None:
        """Of a host or a rank, unless it has only paused."""
        silence = self._silence(now, links_are_slow)
        losses = [each for each in (silence, *self._gone.values(), *self._frozen(now)) if each]
        if (loss := worst(losses)) and loss.cause.ranks:  # a reform should wait for none of them
            ids = sorted({rank for each in losses for rank in each.cause.ranks})
            return msgspec.structs.replace(loss, cause=Cause.of_ranks("silent", ids))
        return loss

    def _frozen(self, now: float) -> Iterator[Trouble | None]:
        context, since_s = self._context, now - self._context.tempo.warn_s
        for position, member in enumerate(self._roster.membership.members):
            if doubts := self._peers[position].ranks if position else context.processes.doubts:
                alive_s = {i: doubts.get((context.launch, i), now) for i in member.ranks}
                yield self._lost(position, {i: s for i, s in alive_s.items() if s < since_s})

    def _lost(self, position: int, alive_s: dict[int, float]) -> Trouble | None:
        if not alive_s:
            return None
        context = self._context
        since_s = max(min(alive_s.values()), context.earliest_s)
        limit_s = context.silence_s + context.clock.stood_still_s(since_s)
        if position:
            limit_s = self._peers[position].patience_s(context.silence_s, since_s)
        is_admitted = context.generation is None or self._roster.membership.generation
        if is_admitted and since_s <= context.formed_s:
            limit_s += limits.ENTERING_S
        lost = lost_ranks(
            self._roster,
            position,
            [*alive_s],
            since_s,
            min(limit_s, limits.SILENCE_S),
            context.now(),
        )
        return shift(lost, 0, self._lag_s(position))

    def deafness(self) -> Trouble | None:
        troubles = [trouble for trouble in self._deaf.values() if trouble]
        troubles = [trouble for trouble in troubles if trouble.cause == CUT] or troubles
        found = worst(troubles)
        if found and found.blamed:
            found = msgspec.structs.replace(found, blamed=(self._likeliest(troubles),))
        return found

    def _likeliest(self, troubles: Iterable[Trouble]) -> str:
        """Either end of a pair may be at fault, and hosts that wait for it seem deaf later."""
        now, counted, deaf_s = self._context.now(), set(troubles), defaultdict[str, float](float)
        for position, trouble in self._deaf.items():
            if trouble and trouble in counted:
                shares = {self._roster.hosts[position]: SENDERS_BLAME}
                for host, share in (shares | dict.fromkeys(trouble.blamed, 1.0)).items():
                    deaf_s[host] += share * (now - trouble.since_s)
        return max(deaf_s, key=deaf_s.__getitem__)

    def _silence(self, now: float, links_are_slow: bool) -> Trouble | None:
        peers, earliest_s = self._peers, self._context.earliest_s
        since_s = max(min((peer.heard_s for peer in peers.values()), default=now), earliest_s)
        warn_s, silence_s = self._context.tempo.warn_s, self._context.silence_s
        if since_s > now - warn_s:
            return None
        # Hosts that are lost together were last heard a heartbeat or so apart.
        before_s = min(since_s + warn_s, now - warn_s)
        silent = [position for position, peer in peers.items() if peer.heard_s <= before_s]
        unheard_s = now - min(timing.WARN_S, silence_s)  # a busy root hears everybody late
        if 2 * sum(p.heard_s < unheard_s for p in peers.values()) > len(peers) + 1:
            self._cut_off_s = now
        names, for_s = self._name(silent), peers[silent[0]].patience_s(silence_s, since_s)
        lasted = so_far(since_s, now, silence_s)
        reason = f"{names} gave no sign of life for {lasted}: dead, frozen or cut off"
        if not self._context.fabric.knows_routes:  # where UDP leaves from many ports
            reason += ", as by a firewall that drops UDP"
        lag_s, cause = max(map(self._lag_s, silent)), SILENT
        if 2 * len(silent) > len(self._roster.hosts):  # which is far likelier to be its own fault
            self.outnumbered_s, cause = now, Cause("silent", (), (self._roster.hosts[0],))
            reason = (
                f"{self._roster.name(0)} was cut off from most of the group for {lasted}: "
                f"it heard nothing from {names}"
            )
        elif self._cut_off_s > since_s:  # so it could not have heard them then
            for_s = min(for_s + self._cut_off_s - since_s, limits.ROOT_GIVES_UP_S - lag_s)
        elif self.outnumbered_s > since_s:  # after a briefer cut, they are heard one by one
            for_s = max(for_s, self.outnumbered_s + 2 * warn_s - since_s)
        way = abridge(peers[silent[0]].search.describe())
        if self._context.clock.woke_s > since_s:
            # What came while this agent stood still proves little, but is worth waiting for.
            later_s = min(peers[i].arrived_s for i in silent) - since_s
            for_s = min(for_s + max(later_s, 0), limits.ROOT_GIVES_UP_S - lag_s)
        elif all(_is_only_late(peers[i], now) for i in silent):
            lasted, cause = so_far(since_s, now, round(for_s)), SLOW
            reason = f"too slow: {names} took over {lasted} to answer, over {way}"
        elif links_are_slow:  # from behind a long enough queue, nothing arrives in time
            reason += f", or too slow to be heard over {way}"
        excused_s = min(peer.excused_s for peer in peers.values() if peer.heard_s <= now - warn_s)
        for_s = max(for_s, min(excused_s - since_s, limits.ROOT_GIVES_UP_S - lag_s))
        blamed = tuple(self._roster.hosts[i] for i in silent)
        return Trouble(since_s, for_s, reason, blamed, lag_s, cause)

    def _name(self, positions: list[int]) -> str:
        return abridge([self._roster.name(i) for i in positions[:NAMED]], count=len(positions))

    def relax(self) -> None:
        for peer in self._peers.values():
            peer.relax(self._watcher)

    def release(self, position: int) -> None:
        """It has stopped its heartbeats, and pinging it instead would cost a search for a way."""
        if (peer := self._peers.get(position)) and self._watcher in peer.watchers:
            self._context.peers.unwatch(peer, self._watcher)

    def close(self) -> None:
        self._watcher.close()
        for position in self._peers:
            self.release(position)
