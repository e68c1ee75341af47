"""Leases a group to the C of `protocol.short`, and takes it back."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from math import inf

from timeweave.protocol import datagrams
from timeweave.protocol.advice import Doing
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member, Ran
from timeweave.protocol.agree.commit.root import Root
from timeweave.protocol.agree.commit.votes import tag_of
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import GroupMessage, Word
from timeweave.protocol.calls import RankCall
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness.peers import Peer
from timeweave.protocol.short import library
from timeweave.protocol.short.host import Entry
from timeweave.protocol.short.lease import Lease, Terms
from timeweave.protocol.short.shapes import Labels, Shape, Shapes
from timeweave.protocol.world import Client, Link
from timeweave.pump.tables import LANE_BYTES


class Leasing:
    def __init__(
        self,
        context: Context,
        member: Member,
        root: Root | None,
        deliver: Callable[[GroupMessage, float], None],
    ) -> None:
        self._context, self._member, self._root, self._deliver = context, member, root, deliver
        self._site, self._roster, self._host = context.site, context.roster, context.site.short
        self._shapes = Shapes()
        self._lease: Lease | None = None
        self._clients: dict[Client, Link] = {}
        self._stepped_s = 0.0
        self._tried, self._tries, self._rest_s = -1, 0, 0.0  # a step, and its leases since a rest
        self._renewal = context.timer(self._look, is_bare=True)
        self._was_wary = False

    def learn(self, ran: Ran) -> None:
        """From a step that Python has just finished."""
        member, call, record = self._member, ran.call, ran.record
        links = {client: link for client in ran.packets if (link := getattr(client, "link", None))}
        fits = (
            len(call.data) <= library.MAX_RANKS and len(ran.how.route.paths) <= limits.LEASED_SENDS
        )
        fits &= len(self._roster.hosts) <= limits.LEASED_HOSTS
        if not fits or len(links) < len(ran.packets) or ran.how.sender.holders.is_retired:
            return
        form, *_ = (link.note_call(ran.packets[client]) for client, link in links.items())
        held = next(iter(links.values())).held_form(record.version, ran.fallback)
        if sum(map(len, held)) > library.MESSAGE_BYTES // 2:
            return
        tag = tag_of(call.signature, ran.how.compiled.summary.version)
        names = record.version, call.signature, record.label
        labels = Labels(call.key, call.key in member.table.borrowed, tag, held, *names)
        self._clients, self._stepped_s = links, self._context.now()
        took_s = self._stepped_s - (record.paced_s or record.called_s)
        self._review()
        self._shapes.learn(call, form, ran.how, labels, took_s)
        self._context.on_idle = self._lend

    def _review(self) -> bool:
        return self._shapes.review(self._member.table, self._context.fabric, self._member.number)

    def _look(self) -> None:
        """Ends a lease that the C has not, unless there is nothing to count or to change."""
        context, lease = self._context, self._lease
        self._tries = 0
        if lease and context.take_back:
            c, now_s = lease.c, context.now()
            wait_s = c.renew_s + c.age_s - now_s
            if c.stage != library.WAITING:  # the C gives it back when that step ends
                wait_s = max(wait_s, c.age_s)
            elif c.number == c.first:
                is_idle = now_s > self._stepped_s + limits.LEASED_IDLE_S
                wait_s = 0 if is_idle or not self._review() else limits.LEASE_S
            if wait_s > limits.REPEAT_S:
                self._renewal.set(min(wait_s, limits.LEASE_S))
                return
        self._renew()

    def _renew(self) -> None:
        self._context.run(lambda: None)

    def _terms(self) -> Terms | None:
        """None unless all of its messages can go by ways with no relay."""
        root = self._root
        if (root and not root.may_lease) or not (terms := self._member.lease_terms()):
            return None
        if root:
            root.rest()
            ways = [peer.way or b"" for peer in root.roll.peers]
            terms = terms._replace(ways=ways, orders=root.serial, wary_s=root.roll.wary_s)
        usual = *terms.confirmations_to, *terms.ways
        return terms if all(len(way) == LANE_BYTES for way in usual) else None

    def _spares(self, peer: Peer) -> list[Way]:
        """Some ways with no relay beside its usual one. Where switches hash, each draw differs."""
        other, site = peer.other_way(), self._site
        others = [other] if other and len(other) == LANE_BYTES else []
        if peer.search.fabric.knows_routes:
            return others
        pairs = [peer.way, *others, peer.way][:2] * (2 if self._context.may_copy else 1)
        return [way for way in map(site.rehashed, pairs) if way]

    def _is_resting(self, step: int) -> bool:
        """Each message ends a lease, and a root may get one from every host."""
        if step != self._tried:
            self._tried, self._tries, self._rest_s = step, 0, limits.REPEAT_S
        if self._tries == limits.LEASE_TRIES:
            self._renewal.set(self._rest_s)
            self._tries, self._rest_s = self._tries + 1, min(4 * self._rest_s, limits.LEASE_S)
        return self._tries > limits.LEASE_TRIES

    def _lend(self) -> None:
        context, member, host = self._context, self._member, self._host
        now_s, shapes = context.now(), self._shapes.known
        if not shapes or self._is_resting(member.number):
            return
        if now_s > self._stepped_s + limits.LEASED_IDLE_S or len(host.leases) >= limits.MOST_LEASES:
            return
        if not (terms := self._terms()):
            return
        self._review()
        is_paced = any(shape.c.is_paced for shape in shapes.values())  # those report by themselves
        senders = {shape.ran.sender for shape in shapes.values()}
        if not senders or (not is_paced and any(sender.owes_sample(now_s) for sender in senders)):
            return
        self._tries += 1
        self._renewal.set(limits.LEASE_S)
        if not self._lease:
            ranks = {link: member.callers.ranks[client] for client, link in self._clients.items()}
            self._lease = Lease(host, self._roster, context.witnesses, ranks)
        with suppress(OSError):
            if self._lease.spared != terms.ways:
                peers = self._root.roll.peers if self._root else filter(None, [member.root_peer])
                self._lease.set_spares(terms, [partial(self._spares, it) for it in peers])
            self._lease.fill(terms, shapes.values())
            self._was_wary, self._lease.c.lent_s = terms.vote.wary, now_s
            if is_paced:
                self._excuse(self._lease)
            self._begin(self._lease)

    def _excuse(self, lease: Lease) -> None:
        """The ranks of a long step have often been in other groups, which its vote must tell."""
        self._host.log_waits()
        lease.c.excused_s = self._host.c.spent_s
        for caller in lease.c.callers[: lease.c.caller_count]:
            caller.away[:] = self._member.attendance.away(caller.rank_id, inf)

    def _begin(self, lease: Lease) -> None:
        context, host, root = self._context, self._host, self._root
        host.add(self._roster.id, Entry(lease.c, context.settle, self._renew, self._log_waits))
        early: list[Word] = [*self._member.early_votes]
        for word in (*root.round.announced.values(), *root.round.votes.values()) if root else early:
            data = datagrams.seal(b"", datagrams.encode(word), self._site.key)
            if not host.native.short_hear(host.address, data, len(data), context.now()):
                host.remove(self._roster.id)
                lease.let_go()
                return
        for link in lease.links:
            link.is_leased = True
        context.take_back = self._take_back
        self._member.rest()

    def _log_waits(self) -> None:
        lease, member = self._lease, self._member
        if lease and any(waits_s := lease.take_waits()):
            each = zip(map(member.callers.ranks.__getitem__, self._clients), waits_s, strict=True)
            member.attendance.waited(lease.c.number - 1, each, lease.c.returned_s)

    def _take_back(self) -> None:
        assert self._lease
        try:
            self._go_on_from(self._lease)
        finally:
            self._lease.let_go()

    def _go_on_from(self, lease: Lease) -> None:
        member = self._member
        self._host.remove(self._roster.id)
        c, begun, (vote, held_s) = lease.c, lease.begun(), lease.own_vote()
        for link in lease.links:
            link.is_leased, link.next_step = False, c.number
        # These come first. Whatever fails later, the run is then stopped, and the vote stands.
        member.take_step(c.number, begun, vote)
        if root := self._root:
            root.take_round(c.number, vote is not None, c.orders)
            root.roll.wary_s = c.wary_s
        else:
            member.note_losses(c.vote.wary and not self._was_wary, c.wary_s)
        if c.number > c.first:
            self._count(lease)
        goes = bool(begun and lease.shapes[lease.step(c.number).shape].c.is_paced)
        member.take_calls(self._calls(lease), held_s, goes and bool(lease.step(c.number).go_s))
        for word, arrived_s in lease.words():
            self._deliver(word, arrived_s)
        if c.gone >= 0:
            member.lose_client(list(self._clients)[c.gone])

    def _calls(self, lease: Lease) -> Iterator[tuple[Client, list[RankCall], float]]:
        """In the order in which they came. Each must be queued before the next is read."""
        clients, first = list(self._clients), self._roster.ranks(self._roster.me).start
        for called_s, place, index, packet in sorted(lease.packets()):
            client = clients[index]
            if not (calls := self._clients[client].replay(packet)):
                continue
            if lease.c.tables and not place:  # its client could have changed the counts since
                counts = lease.counts[[rank - first for rank in self._member.callers.ranks[client]]]
                calls = [replace(it, counts=own) for it, own in zip(calls, counts, strict=True)]
            yield client, calls, called_s

    def _count(self, lease: Lease) -> None:
        """The steps that the C has finished."""
        c, root, recent = lease.c, self._root, self._site.recent
        self._stepped_s = c.returned_s
        for shape in lease.shapes:
            if (totals := shape.c.totals).steps:
                recent.count(totals.steps, totals.sent_bytes, totals.resends)
                if totals.load_bytes:
                    recent.note_load(self._roster, totals.load_bytes, totals.steps)
                if root:
                    root.count_leased(shape.labels, totals, shape.c.planned_s)
                if shape.c.is_paced:
                    self._learn_from(shape, c.number - 1)
                shape.c.totals = library.Totals()
        if root:
            history = self._member.history
            for sample in lease.samples((history and history[-1].committed_s) or 0.0):
                root.time_leased(sample)
        for step in lease.finished():
            self._member.history.append(step.record)
            recent.keep(self._roster, step.record, step.sent)
            if root:
                root.sample_leased(step)
        self._member.note_leased(c.spent_s, bool(c.leads), c.call_began_s)

    def _learn_from(self, shape: Shape, step: int) -> None:
        """What Python would have learned and reported while these paced steps ran."""
        (compiled, sender, flow, *_), totals = shape.ran, shape.c.totals
        self._site.recent.counters.saved_bytes += totals.packed.saved_sent_bytes
        if compiled.could_pack:
            flow.packing.end(step, totals.packed, totals.took_s / totals.steps / compiled.planned_s)
        party, dealer = flow.party, compiled.dealer
        what = flow.id, len(self._roster.hosts), party.job, party.steering.weight, step
        doing = Doing(*what, inf, shape.c.speed, dealer.load, b"", dealer.dealt, 0.0)
        sender.report_past(party, doing, dealer.choices.round_trip_s)
