"""What keeps a generation's ranks in agreement on subgroups that only some of them have made.

Each rank derives a subgroup on its own, at its own time, and all must name the same agents. So each
tells a resumption which of its subgroups have yet to step. Those keep the agents that they began
with, and resume like any group. All others begin with the new agents, and need no controller.

A reform is told the same, so that nobody waits in a subgroup for a rank that will never call in it.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable
from typing import Protocol

from xxhash import xxh3_64_intdigest

from timeweave.client.session.ledger import Ledger
from timeweave.model.cause import Cause
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import MAX_UNUSED, family_of


class _Place(Protocol):
    first: Membership

    @property
    def members(self) -> tuple[int, ...]: ...


class Child(Protocol):
    """What a parent group sees of a subgroup's channel."""

    ledger: Ledger
    failure: str | None

    @property
    def seat(self) -> _Place: ...
    @property
    def is_new_subgroup(self) -> bool: ...
    @property
    def all_have_called(self) -> bool: ...
    @property
    def called_s(self) -> float: ...
    def abort(self, what_it_did: str, *, cause: Cause | None) -> None: ...
    def abort_for_reform(self, ids: Iterable[int], failure: str, cause: Cause | None) -> None: ...


def key_of(name: str) -> int:
    return xxh3_64_intdigest(name.encode()) >> 2


class Offspring:
    def __init__(self, first: Membership) -> None:
        self._base = first
        self._begun: dict[int, Membership] = {}  # by key: the base that some rank has used
        self._unused: dict[int, Child | None] = {}  # None before it opens, and once it has ended
        self._too_many, self._tidy_at = False, 1

    def reserve(self, name: str) -> int:
        """Returns its key."""
        if len(self._unused) >= self._tidy_at:
            self._tidy()
        key = key_of(name)
        if not self._too_many:
            self._unused[key] = None
        return key

    def base_of(self, key: int) -> Membership:
        """The parent's generation, whose agents the subgroup begins with."""
        base = self._base  # first, since `advance` sets it last
        return self._begun.get(key, base)

    def is_stranded(self, name: str, hosts: Collection[str]) -> bool:
        """Whether some rank has begun it with an agent of these hosts that has since restarted."""
        if not (old := self._begun.get(key_of(name))):
            return False
        agents = zip(old.members, self._base.members, strict=True)
        return any(then != now for then, now in agents if now.host in hosts)

    def add(self, key: int, channel: Child) -> None:
        if key in self._unused:
            self._unused[key] = channel

    def unused(self) -> tuple[int, ...] | None:
        """The keys of those with no step yet. None if there have been too many to list."""
        self._tidy()
        return None if self._too_many else tuple(self._unused.copy())

    def usable(self) -> tuple[int, ...] | None:
        """Those of them in which this process may yet call."""
        unused = self.unused()
        return unused and tuple(key for key in unused if self._unused.get(key))

    def _tidy(self) -> None:
        for key, channel in self._unused.copy().items():
            if channel and not channel.is_new_subgroup:
                self._unused.pop(key, None)
            elif channel and channel.failure:
                self._unused[key] = None
        self._too_many |= len(self._unused) > MAX_UNUSED
        self._tidy_at = 2 * len(self._unused) + 1

    def advance(self, resumed: Membership, begun: Iterable[int] | None) -> None:
        """`begun` is from all ranks. If that is not known, all go on with the old agents."""
        if begun is not None:
            self._begun = dict.fromkeys(begun, self._base) | self._begun
            self._base = resumed

    def waiting(self) -> dict[int, Child]:
        """Those with a first call open. Routes hear from the agents that the other end has gone."""
        return {
            key: channel
            for key, channel in self._unused.copy().items()
            if channel and channel.ledger.open and channel.is_new_subgroup
            if not (channel.all_have_called or family_of(channel.seat.first.group))
        }
