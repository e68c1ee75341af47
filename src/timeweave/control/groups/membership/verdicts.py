"""Which of the messages, and of the subgroups' steps, that were in doubt count. No I/O.

The first reform that admits either end of a route settles it, for both ends: its messages count up
to the last that those who came saw commit. An end that was left out, and comes later, is told the
same. Nothing that has returned is lost so, since both ends see a commit before either returns.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from timeweave.model.membership import QUORUM, Membership
from timeweave.remote.rendezvous import Join, Message, SubgroupProgress


class Owed(NamedTuple):
    """A route's verdict, kept for one of its ends until that has entered a later generation."""

    rank: int  # a rank id
    last: Message  # that counts


class Witness(NamedTuple):
    host: str
    report: SubgroupProgress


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


def with_routes_settled(joins: Sequence[Join], steps: Mapping[int, int]) -> list[Join]:
    """Where a route's own record has the verdict, that replaces what its ends have seen."""
    asked = (each for join in joins for each in join.questions if each.own.key in steps)
    lasts = [each.message._replace(number=steps[each.own.key]) for each in asked if each.message]
    by_route = {each.route: each for each in lasts}
    return [
        replace(join, messages=tuple(by_route.get(each.route, each) for each in join.messages))
        for join in joins
    ]


def sure_step(subgroup: Membership, witnesses: Sequence[Witness]) -> int | None:
    """The last step that counts. None if they are too few to be sure that none returned more."""
    step = max(subgroup.committed_step, *(each.progress.committed for _, each in witnesses))
    final = [(host, each) for host, each in witnesses if each.ended]
    share = subgroup.share(len(dict(final)), sum(each.own_ranks for _, each in final))
    ruled_out = any(each.progress.held <= step or each.progress.failed for _, each in final)
    return step if share >= QUORUM or ruled_out else None
