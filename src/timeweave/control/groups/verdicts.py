"""Which of the messages that were in doubt count. No I/O.

The first reform that admits either end of a route settles it, for both ends: its messages count up
to the last that those who came saw commit. An end that was left out, and comes later, is told the
same. Nothing that has returned is lost so, since both ends see a commit before either returns.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from timeweave.remote.rendezvous import Join, Message


class Owed(NamedTuple):
    """A route's verdict, kept for one of its ends until that has entered a later generation."""

    rank: int  # a launch id
    last: Message  # that counts


def settle_messages(
    owed: Iterable[Owed], admitted: Sequence[Join], entered: Collection[int]
) -> tuple[tuple[Message, ...], tuple[Owed, ...]]:
    """Those of these processes' doubts that count, and the verdicts that are then owed.

    `entered` are the ranks that come from the present generation, and so ask about no earlier one.
    """
    kept = [each for each in owed if each.rank not in entered]
    settled = {each.last.route: each.last for each in kept}
    seen = sorted(each for join in admitted for each in join.messages)
    fresh = {each.route: each for each in seen if each.route not in settled}
    kept += (Owed(end, each) for each in fresh.values() for end in (each.source, each.target))
    last = fresh | settled
    doubts = sorted({doubt for join in admitted for doubt in join.doubts})
    return tuple(each for each in doubts if last.get(each.route, ()) >= each), tuple(kept)
