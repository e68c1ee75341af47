"""Gets a host ready for the first step of a submitted job, so that this is as quick as later ones.

The root asks for the job's schedules as the group forms (`Versions`). Once a slice is here, its
paths and their spares are worked out and connected, a little in each callback.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator

import numpy as np

from timeweave.protocol.advice import Steering
from timeweave.protocol.agree.commit.member import Member
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.versions.choice import DIRECT_KEY, submitted_kinds
from timeweave.protocol.send.sender import Sender
from timeweave.protocol.slices import Slice

GAP_S = 0.005  # between looks, and between turns of work
ANSWER_S = 1.0  # for the controllers to name a schedule; one that is being planned is not awaited
LONGEST_S = 4.0  # for all of it
LANES_A_TURN = 16
MOST_SPARE_LANES = 1024  # more are connected when frames need them, unless a peer has only one


class Readiness:
    def __init__(self, context: Context, member: Member) -> None:
        self._context, self._member, self._began_s = context, member, context.now()
        self._waiting: list[Callable[[int], object]] = []
        self._work, self._timer = self._prepare(), context.timer(self._go_on)

    def when_ready(self, tell: Callable[[int], object]) -> None:
        """`tell` gets the bytes of a rank's buffer in the largest of those calls."""
        self._waiting.append(tell)
        self._timer.ensure(0)

    def _go_on(self) -> None:
        may_go_on = self._context.now() < self._began_s + LONGEST_S and not self._member.fault
        if may_go_on and next(self._work, False):
            self._timer.set(GAP_S)
            return
        kinds = submitted_kinds(self._member.table.steering, self._context.roster).values()
        while self._waiting:
            self._waiting.pop()(max((kind.size for kind in kinds), default=0))

    def _prepare(self) -> Iterator[bool]:
        context, member = self._context, self._member
        while True:
            table = member.table
            kinds = submitted_kinds(table.steering, context.roster)
            # A dispatch begins with short calls.
            keys = [*kinds, *[DIRECT_KEY] * any(kind.experts for kind in kinds.values())]
            is_whole = table.steering != Steering() and all(key in table.active for key in keys)
            if is_whole or (context.now() > self._began_s + ANSWER_S and not table.coming):
                break
            yield True
        for key in keys:
            if part := context.site.slices.get(member.table.active.get(key, "")):
                yield from self._connect(part)

    def _connect(self, part: Slice) -> Iterator[bool]:
        """It stops if the fabric is replaced."""
        sender = self._context.site.steer.sender(part.summary.wiring)
        for _ in self._open_paths(sender, part):
            yield True
            if sender.holders.is_retired:
                return
            sender.paths.fabric.effort.begin_turn()

    def _open_paths(self, sender: Sender, part: Slice) -> Iterator[bool]:
        choices, planned = sender.choices(part), np.arange(len(part.sends.paths))
        while True:
            is_numbered, spares = choices.numbered(planned).all(), choices.spares(sender.shunned)
            if is_numbered and not choices.unfinished:
                break
            yield True
        numbers = choices.numbers(planned).tolist()
        if spares is not None and (choices.is_wide or (spares >= 0).sum() <= MOST_SPARE_LANES):
            numbers += spares[spares >= 0].tolist()
        # Each host begins at another peer, or all would dial the same one at once.
        first = len(numbers) * self._context.roster.me // len(self._context.roster.hosts)
        for count, number in enumerate(dict.fromkeys(numbers[first:] + numbers[:first]), 1):
            sender.paths.open(number)
            if not count % LANES_A_TURN:
                yield True
        yield True  # for the last handshakes
        # Dealing needs these as soon as a link slows.
        peers = [] if sender.paths.sprays else np.unique(part.sends.rows["peer"]).tolist()
        while peers:
            while peers and not choices.fabric.effort.used_up:
                choices.routes(peers.pop(), 1, frozenset())
            yield True
