"""Where a copy of the store stands in history, and which of several copies is in force.

A revision alone says little: a restore uses numbers again, and every cluster counts from 1. So
whoever starts writing from a copy first adds a random *era* to the store's own list of eras. Two
copies are then on one line of history, or provably not.

`timeweave restore` leaves a copy that is *pending*, in an era of its own. It outranks all others,
once: the store that is founded from it lists every era that any disk had as *overruled*.

The other disks know nothing of a pending copy until then, so they cannot tell a new one from one
that has lain on an absent or rolled-back disk. It therefore outranks their data only if

1. most disks are in an era that it knows of, or have no data. Or else they went on without it;
2. it was restored within the last hour, by its own machine's clock, and under the present secret.
"""

from __future__ import annotations

import secrets
from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import chain, takewhile, zip_longest

import msgspec
from msgspec.structs import replace

from timeweave.errors import Unavailable

LINEAGE_KEY = "lineage"
PENDING_KEY = "pending"  # the checksum of the backup that this copy is. Empty once it is in force
RESTORED_KEY = "restored"  # a `Restoration`, for as long as the copy is pending
OVERRULED_KEY = "overruled"
PENDING_FOR_S = 3600.0
KEPT_ERAS = 128  # a disk that has missed more is taken for a stranger's
KEPT_OVERRULED = 8 * KEPT_ERAS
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


class Restoration(msgspec.Struct, frozen=True):
    """What `timeweave restore` notes beside a pending copy. Release 0.7 noted nothing."""

    made_at: float = 0.0  # Unix time
    replaced: str = ""  # the token of the era that the disk was in


class Copy(msgspec.Struct, frozen=True):
    """What one disk holds."""

    position: Position
    promise: Lineage = ()  # of the era that was about to begin, if the disk has yet to join it
    digest: int = 0  # of its records
    damaged: bool = False  # its records failed their checks, so it counts as empty
    has_files: bool = False
    rows: frozenset[tuple[int, int]] = frozenset()  # if it has no lineage: revisions and hashes
    pending: bytes = b""  # these two are its records under `PENDING_KEY` and `OVERRULED_KEY`
    overruled: tuple[str, ...] = ()
    has_expired: bool = False  # it has been pending for too long
    replaced: str = ""  # as in `Restoration`

    @property
    def view(self) -> Position:
        """The latest history that it knows of."""
        return Position(self.promise) if self.promise else self.position

    def has_ended(self, token: str) -> bool:
        """Whether its history has gone past that era."""
        return token in self.overruled or any(e.token == token for e in self.position.lineage[:-1])

    @property
    def was_used(self) -> bool:
        return self.damaged or self.has_files or any(era.after for era in self.promise)


def _apart(position: Position) -> Position:
    """That of an earlier release's copy, on a line of its own."""
    if position.lineage or not position.revision:
        return position
    return replace(position, lineage=(Era("earlier", 0, ""),))


def _own(copies: Mapping[int, Copy], cluster: str) -> Mapping[int, Copy]:
    """After `rekey` no disk has this secret yet. Once one has, the others have no say."""
    named = {i: it.position.lineage[-1].cluster for i, it in copies.items() if it.position.lineage}
    return {i: copies[i] for i, its in named.items() if its == cluster} or copies


def _doubts(copies: Mapping[int, Copy], cluster: str) -> dict[int, str]:
    """For each pending copy that was never in force: why it may be an old one, or nothing."""
    own = _own(copies, cluster)

    def has_ended(copy: Copy) -> bool:
        return any(other.has_ended(copy.position.token) for other in own.values())

    at_stake = [it for it in copies.values() if it.position.revision and not it.pending]
    eras = [it.position.token for it in at_stake]
    eras += (it.replaced for it in copies.values() if it.pending and it.replaced)

    def doubt(copy: Copy) -> str:
        unknown = sum(era != copy.replaced and not copy.has_ended(era) for era in eras)
        if at_stake and 2 * unknown >= len(copies):
            return "the others have gone on without that disk"
        if at_stake and copy.position.lineage[-1].cluster != cluster:
            return "that was under another secret"
        return "that was over an hour ago" if at_stake and copy.has_expired else ""

    return {i: doubt(it) for i, it in own.items() if it.pending and not has_ended(it)}


def pending_restore(copies: Mapping[int, Copy], cluster: str) -> int | None:
    """The controller on which a backup waits to be put in force. Raises Unavailable if two do."""
    pending = {i: copies[i].pending for i, doubt in _doubts(copies, cluster).items() if not doubt}
    if len(set(pending.values())) > 1:
        raise Unavailable(
            f"different backups have been restored on controllers {sorted(pending)}: restore the "
            "same one on each of them"
        )
    return min(pending, default=None)


def eras_of(copies: Iterable[Copy]) -> tuple[str, ...]:
    """The tokens that a restore overrules, with the latest of each disk last."""
    lines = [
        (*it.overruled, "", *(e.token for e in it.position.lineage + it.promise)) for it in copies
    ]
    latest_first = chain(*zip_longest(*map(reversed, lines), fillvalue=""))
    return tuple(dict.fromkeys(latest_first))[:KEPT_OVERRULED][::-1]


def with_abandoned(chosen: Copy, copies: Iterable[Copy]) -> tuple[str, ...]:
    """The chosen copy's overruled eras, and those that were promised but are not in its history.

    Such an era has acknowledged nothing, but its founder's disk may have it, and look like a rival.
    """
    promised = (copy.promise[-1].token for copy in copies if copy.promise)
    abandoned = (token for token in promised if not chosen.position.includes(token, 0))
    return tuple(dict.fromkeys((*chosen.overruled, *abandoned)))[-KEPT_OVERRULED:]


def _without_overruled(copies: Mapping[int, Copy], cluster: str) -> dict[int, Copy]:
    overruled = {token for copy in _own(copies, cluster).values() for token in copy.overruled}
    promises = {i: it.promise * (it.view.token not in overruled) for i, it in copies.items()}
    return {
        index: Copy(Position(), promises[index], damaged=copy.damaged, has_files=copy.has_files)
        if copy.position.token in overruled
        else copy
        for index, copy in copies.items()
    }


def in_force(copies: Mapping[int, Copy], cluster: str) -> int:
    """The controller whose copy to go on from. Raises Unavailable rather than guess.

    Every controller promises itself to an era before that begins. So if only a minority of the
    disks is bad, whatever they hold, a majority is in line with the copy that has it all.
    """
    if (restored := pending_restore(copies, cluster)) is not None:
        return restored
    for index, doubt in _doubts(copies, cluster).items():
        others = sorted(i for i, it in copies.items() if it.position.revision and not it.pending)
        raise Unavailable(
            f"a backup was restored on controller {index}, but {doubt}, so it may undo later "
            f"changes. To drop the backup, stop controller {index}, empty its --data and start it. "
            f"To put the backup in force, stop all and restore it on one of controllers {others}"
        )
    copies = _without_overruled(copies, cluster)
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
            "most disks behind it: choose the right one with `timeweave restore`"
        )
    # Earlier releases kept no checksums, so their equal copies can only vouch for each other.
    alike = Counter(filled[index].digest for index in best)
    chosen = max(best, key=lambda index: alike[filled[index].digest])
    _check_not_superseded(filled[chosen].position, filled)
    return chosen


def _has_restore_since(lineage: Lineage, shared: set[Era]) -> bool:
    return any(era.is_restore for era in takewhile(lambda it: it not in shared, reversed(lineage)))


def _check_not_superseded(chosen: Position, copies: Mapping[int, Copy]) -> None:
    """A restore overrules only the disks that it meets, and the rest may have been taken away.

    So refuse if another history has had a restore since they parted, and the chosen one has not.
    """
    eras, clusters = set(chosen.lineage), {era.cluster for era in chosen.lineage[-1:]}
    later = [
        index
        for index, copy in copies.items()
        if (its := set(copy.position.lineage)) & eras
        and copy.position.lineage[-1].cluster in clusters
        and not copy.position.in_line_with(chosen)
        and _has_restore_since(copy.position.lineage, eras)
        and not _has_restore_since(chosen.lineage, its)
    ]
    if later:
        raise Unavailable(
            f"the disks of controllers {later} hold a history that began after that of most "
            "disks, as when disks from before a restore return: empty the wrong ones' --data, or "
            "choose the right one with `timeweave restore`"
        )
