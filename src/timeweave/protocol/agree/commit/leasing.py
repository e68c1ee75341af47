"""Leases a group to the C of `protocol.short`, and takes it back."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace

from timeweave.protocol import datagrams
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member, Ran
from timeweave.protocol.agree.commit.root import Root
from timeweave.protocol.agree.commit.votes import tag_of
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import GroupMessage
from timeweave.protocol.calls import RankCall
from timeweave.protocol.short import library
from timeweave.protocol.short.host import Entry
from timeweave.protocol.short.lease import Lease
from timeweave.protocol.short.shapes import Labels, Shapes
from timeweave.protocol.world import Client, Link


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
        self._tries: Counter[int] = Counter()  # of leases, by the step with which they began
        self._renewal = context.timer(self._tries.clear)  # any action ends one, and begins the next

    def learn(self, ran: Ran) -> None:
        """From a step that Python has just finished."""
        member, call, record = self._member, ran.call, ran.record
        links = {client: link for client in ran.packets if (link := getattr(client, "link", None))}
        fits = len(call.data) <= library.MAX_RANKS and len(ran.how.route.paths) <= library.MAX_SENDS
        if not fits or len(links) < len(ran.packets):
            return
        form, *_ = (link.note_call(ran.packets[client]) for client, link in links.items())
        held = next(iter(links.values())).held_form(record.version, ran.fallback)
        if sum(map(len, held)) > library.MESSAGE_BYTES // 2:
            return
        tag = tag_of(call.signature, ran.how.compiled.summary.version)
        names = record.version, call.signature, record.label
        labels = Labels(call.key, call.key in member.table.borrowed, tag, held, *names)
        self._shapes.review(member.table.active, member.table.borrowed, self._site.steer)
        self._shapes.learn(call, form, ran.how, labels)
        self._clients, self._stepped_s = links, self._context.now()
        self._context.on_idle = self._lend

    def _lend(self) -> None:
        context, member, root, host = self._context, self._member, self._root, self._host
        now_s, shapes = context.now(), self._shapes
        if not shapes.known or self._tries[member.number] >= limits.LEASE_TRIES:
            return
        if (root and not root.may_lease) or not (terms := member.lease_terms()):
            return
        if now_s > self._stepped_s + limits.LEASED_IDLE_S or len(host.leases) >= limits.MOST_LEASES:
            return
        shapes.review(member.table.active, member.table.borrowed, self._site.steer)
        senders = {shape.ran.sender for shape in shapes.known.values()}
        if not senders or any(sender.owes_sample(now_s) for sender in senders):
            return
        self._tries[member.number] += 1
        self._renewal.ensure(limits.LEASE_S)
        if not self._lease:
            ranks = {link: member.callers.ranks[client] for client, link in self._clients.items()}
            self._lease = Lease(host, self._roster, context.witnesses, ranks)
        with suppress(OSError):
            self._lease.fill(terms, shapes.known.values())
            self._begin(self._lease)

    def _begin(self, lease: Lease) -> None:
        context, host, root = self._context, self._host, self._root
        host.add(self._roster.id, Entry(lease.c, context.settle, self._log_waits))
        for vote in root.round.votes.values() if root else self._member.early_votes:
            data = datagrams.seal(b"", datagrams.encode(vote), self._site.key)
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
        lease, member, me = self._lease, self._member, self._roster.me
        assert lease
        self._host.remove(self._roster.id)
        c, begun, votes = lease.c, lease.begun(), lease.votes(lease.c.number)
        vote, held_s = votes.pop(me, (None, 0.0))
        for link in lease.links:
            link.is_leased, link.next_step = False, c.number
        # These come first. Whatever fails later, the run is then stopped, and the vote stands.
        member.take_step(c.number, begun, vote)
        if self._root:
            self._root.take_round(c.number, is_shared=vote is not None)
        if c.number > lease.first:
            self._count(lease)
        member.take_calls(self._calls(lease), held_s)
        for word, arrived_s in (*votes.values(), *lease.votes(c.number + 1).values()):
            self._deliver(word, arrived_s)
        for confirmation in lease.confirmations():
            if confirmation.source != me:
                self._deliver(confirmation, self._context.now())
        if c.gone >= 0:
            member.lose_client(list(self._clients)[c.gone])
        lease.let_go()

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
