"""Which of the messages, and of the subgroups' steps, that were in doubt count. No I/O.

The first reform that admits either end of a route settles it, for both ends: its messages count up
to the last that those who came saw commit. An end that was left out, and comes later, is told the
same. Nothing that has returned is lost so, since both ends see a commit before either returns.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from timeweave.model.membership import QUORUM
from timeweave.remote.rendezvous import Join, Message, SubgroupProgress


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


def settle_subgroups(members: Sequence[Join]) -> dict[int, int]:
    """The last step that counts of each subgroup that is asked about, as its own reform would say.

    None is given if those who know of it are too few to be sure that no rank returned from more.
    """
    shapes = {each.key: each.shape for join in members for each in join.subgroups if each.shape}
    told: dict[int, list[tuple[str, SubgroupProgress]]] = {key: [] for key in shapes}
    for join in members if shapes else ():
        for each in join.subgroups:
            told.get(each.key, []).append((join.host, each))
    steps = {}
    for key, (hosts, ranks) in shapes.items():
        step = max(each.progress.committed for _, each in told[key])
        final = [(host, each) for host, each in told[key] if each.ended]
        if (
            len({host for host, _ in final}) >= QUORUM * hosts
            or sum(each.own_ranks for _, each in final) >= QUORUM * ranks
            or any(each.progress.held <= step or each.progress.failed for _, each in final)
        ):
            steps[key] = step
    return steps
