"""Where a copy of the store stands in history, and which of several copies is in force.

A revision alone says little: a restore uses numbers again, and every cluster counts from 1. So
whoever starts writing from a copy first adds a random *era* to the store's own list of eras. Two
copies are then on one line of history, or provably not.
"""

from __future__ import annotations

import secrets
from collections import Counter
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from timeweave.errors import Unavailable

LINEAGE_KEY = "lineage"
FOUNDED_KEY = "founded"  # the latest era that several controllers began, and its date
KEPT_ERAS = 128  # a disk that has missed more is taken for a stranger's
_RESTORE = "r"  # in an era's token, which earlier releases pass on unchanged


class Era(msgspec.Struct, frozen=True, array_like=True):
    token: str
    after: int  # the last revision of the era before it that it took over
    cluster: str  # the `identity` of the secret under which it began

    @property
    def is_restore(self) -> bool:
        return self.token.endswith(_RESTORE)


Lineage = tuple[Era, ...]  # oldest first. What releases up to 0.3 wrote comes before them all


class Position(msgspec.Struct, frozen=True):
    lineage: Lineage = ()
    revision: int = 0

    @classmethod
    def of(cls, lineage: bytes | None, revision: int) -> Position:
        return cls(msgspec.msgpack.decode(lineage, type=Lineage) if lineage else (), revision)

    @property
    def token(self) -> str:
        return self.lineage[-1].token if self.lineage else ""

    def continued(self, cluster: str, is_restore: bool = False) -> Lineage:
        """With a new era, which begins here."""
        token = secrets.token_hex(8) + _RESTORE * is_restore
        return (*self.lineage[1 - KEPT_ERAS :], Era(token, self.revision, cluster))

    def includes(self, token: str, revision: int) -> bool:
        """Whether it has seen that era's commits up to this one."""
        tokens = ["", *(era.token for era in self.lineage)]
        ends = [*(era.after for era in self.lineage), self.revision]
        return revision <= dict(zip(tokens, ends, strict=True)).get(token, -1)

    def leads_to(self, other: Position) -> bool:
        """Whether the other has seen every commit that this one has."""
        return other.includes(self.token, self.revision)

    def in_line_with(self, other: Position) -> bool:
        return self.leads_to(other) or other.leads_to(self)


class Copy(msgspec.Struct, frozen=True):
    """What one disk holds."""

    position: Position
    promise: Lineage = ()  # of the era that was about to begin, if the disk has yet to join it
    digest: int = 0  # of its records
    damaged: bool = False  # its records failed their checks, so it counts as empty
    has_files: bool = False
    rows: frozenset[tuple[int, int]] = frozenset()  # if it has no lineage: revisions and hashes
    revoked: dict[str, int] = {}  # as noted in its controller's folder, which outlives a restore
    is_original: bool = False  # see `origin`
    founded_at: float = 0.0  # the Unix time at which its era began, if it knows
    now: float = 0.0  # on its controller's clock
    is_replaced: bool = False  # see `origin`

    @property
    def view(self) -> Position:
        """The latest history that it knows of."""
        return Position(self.promise) if self.promise else self.position

    @property
    def was_used(self) -> bool:
        return self.damaged or self.has_files or any(era.after for era in self.promise)


def _apart(position: Position) -> Position:
    """That of an earlier release's copy, on a line of its own."""
    if position.lineage or not position.revision:
        return position
    return replace(position, lineage=(Era("earlier", 0, ""),))


def in_force(copies: Mapping[int, Copy], cluster: str) -> int:
    """The controller whose copy to go on from. Raises Unavailable rather than guess.

    Every controller promises itself to an era before that begins. So if only a minority of the
    disks is bad, whatever they hold, a majority is in line with the copy that has it all.
    """
    damaged = [index for index, copy in copies.items() if copy.damaged]
    if 2 * len(damaged) > len(copies):
        raise Unavailable(
            f"the stores of controllers {damaged} are damaged: restore a backup, or empty their "
            "--data to go on from the others, which may lack the latest changes"
        )
    filled = {index: copy for index, copy in copies.items() if copy.position.revision}
    if not filled:
        if used := [index for index, copy in copies.items() if copy.was_used]:
            raise Unavailable(
                f"no controller has a sound store, though controllers {used} once had data: "
                "restore a backup, or empty every --data to start afresh"
            )
        return min(copies)

    # After `rekey` no disk has this secret yet. Once one has, the others have no say.
    views = [copy.view for copy in copies.values()]
    if own := [view for view in views if view.lineage and view.lineage[-1].cluster == cluster]:
        views = own
    else:  # nothing then shows that a lineage began from this cluster's earlier release
        views = list(map(_apart, views))
        filled = {i: replace(copy, position=_apart(copy.position)) for i, copy in filled.items()}
    support = {i: sum(map(copy.position.in_line_with, views)) for i, copy in filled.items()}
    positions = {copy.position for index, copy in filled.items() if support[index]}
    ends = {
        index: copy.position
        for index, copy in filled.items()
        if support[index] and not any(map(copy.position.leads_to, positions - {copy.position}))
    }
    best = {i: end for i, end in ends.items() if support[i] == max(support[j] for j in ends)}
    # An era ends for good when the next begins, even for a disk that was left out and is further.
    ended = {
        token
        for end in best.values()
        if end.lineage
        for token in ("", *(era.token for era in end.lineage[:-1]))
    }
    best = {index: end for index, end in best.items() if end.token not in ended}
    if len(set(best.values())) != 1:
        raise Unavailable(
            f"the disks of controllers {sorted(filled)} hold different histories, and none has "
            "most disks behind it: keep the right one's --data, and empty the others"
        )
    # Earlier releases kept no checksums, so their equal copies can only vouch for each other.
    alike = Counter(filled[index].digest for index in best)
    chosen = max(best, key=lambda index: alike[filled[index].digest])
    _check_not_superseded(filled[chosen], filled)
    return chosen


def _check_not_superseded(chosen: Copy, copies: Mapping[int, Copy]) -> None:
    """Most disks may be from before a restore. That bars their copy, but chooses no other."""
    clusters = {era.cluster for era in chosen.position.lineage[-1:]}
    backers = (copy for copy in copies.values() if copy.position.leads_to(chosen.position))
    chosen = replace(chosen, is_original=any(copy.is_original for copy in backers))
    later = [
        index
        for index, copy in copies.items()
        if copy.founded_at
        and copy.position.lineage[-1].cluster in clusters
        and not copy.position.in_line_with(chosen.position)
        and not chosen.position.includes(copy.position.token, 0)
        and _may_be_later(copy, chosen)
    ]
    if later:
        raise Unavailable(
            f"the disks of controllers {later} hold a history that began after that of most "
            "disks, or may have, as when disks from before a restore return: keep the right one's "
            "--data, and empty the others"
        )


def _may_be_later(copy: Copy, other: Copy) -> bool:
    """A history forks by a restore, so a branch that has had none since is the one that was undone.

    If both or neither have, it is the one whose disks are noted as replaced. Failing that, either
    of two restores may be the later. Other forks go by their dates.
    """
    its, others = set(copy.position.lineage), set(other.position.lineage)
    restored = [any(era.is_restore for era in eras) for eras in (its - others, others - its)]
    if its & others and restored[0] != restored[1]:
        return restored[0]
    if copy.is_replaced and other.is_original:
        return False
    return (
        all(restored) or copy.is_original > other.is_original or copy.founded_at > other.founded_at
    )


def founding_date(founded: bytes | None, position: Position) -> float:
    """An earlier release leaves the date of the era before."""
    token, date = msgspec.msgpack.decode(founded, type=tuple[str, float]) if founded else ("", 0.0)
    return date if token == position.token else 0.0
