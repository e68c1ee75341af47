"""What a process knows of its subgroups' last steps, so that a parent's reform can settle a call.

Only some ranks may be in doubt, and those that have returned cannot know which. So every rank tells
of its latest subgroups, closed ones too. No I/O.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple, Protocol

from xxhash import xxh3_64_intdigest

from timeweave.client.messages.transfer import Unreceived
from timeweave.client.session.errors_met import Book
from timeweave.client.session.ledger import Ledger
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import Message, Question, SubgroupProgress

MAX_ENDED = 32  # generations that are remembered after their end
MAX_REPORTED = 128


class Messages(Book, Protocol):
    """What a reform needs of a group's `Pairs`."""

    @property
    def has_unreceived(self) -> bool: ...
    def unseen(self) -> list[float]: ...
    def doubts(self) -> tuple[Message, ...]: ...
    def questions(self) -> tuple[Question, ...]: ...
    def settle_by(self, steps: Mapping[int, int]) -> tuple[Unreceived, ...]: ...


class Descendant(NamedTuple):
    """A subgroup, from one of its reforms to the next."""

    first: Membership
    own_ranks: int
    ledger: Ledger

    @property
    def key(self) -> int:
        return xxh3_64_intdigest(f"{self.first.group} {self.first.generation}".encode()) >> 2

    def report(self) -> SubgroupProgress:
        ended = self.ledger.has_ended  # first, so that it is not said of an earlier progress
        return SubgroupProgress(self.key, self.ledger.progress, ended, self.own_ranks)

    def question(self, message: Message | None = None) -> Question:
        return Question(self.report(), self.ledger.resumed_in or self.first, message)


class Descendants:
    """One for all of a launch's groups."""

    def __init__(self) -> None:
        self._known: dict[Descendant, set[str]] = {}  # oldest first, with the parents that asked
        self._tidy_at = 2 * MAX_ENDED
        self._closed: dict[Messages, str] = {}  # with the names of their groups

    def bequeath(self, group: str, pairs: Messages) -> None:
        """A closed subgroup cannot reform, so a parent must settle and hand over its messages."""
        if pairs.has_unreceived or pairs.doubts():
            self._closed[pairs] = group
        if pairs.doubts():
            self.forget([e for e in self._closed.copy() if not e.has_unreceived][:-MAX_ENDED])

    def closed_below(self, group: str) -> list[Messages]:
        return [each for each, name in self._closed.copy().items() if name.startswith(f"{group}/")]

    def forget(self, settled: Iterable[Messages]) -> None:
        for each in settled:
            self._closed.pop(each, None)

    def add(self, descendant: Descendant) -> None:
        self._known[descendant] = set()
        if len(self._known) > self._tidy_at:
            ended = [each for each in self._known.copy() if each.ledger.has_ended]
            for each in ended[:-MAX_ENDED]:
                self._known.pop(each, None)
            self._tidy_at = 2 * len(self._known) + MAX_ENDED

    def _below(self, group: str) -> Iterator[Descendant]:
        known = self._known.copy()
        return (each for each in known if each.first.group.startswith(f"{group}/"))

    def doubted(self, group: str, in_question: Collection[Book]) -> list[Descendant]:
        """Those that `counted` is about, and any other with an OutcomeUnknown, but only once."""
        return [
            each
            for each in self._below(group)
            if each.ledger in in_question
            or (each.ledger.has_doubts and group not in self._known.get(each, ()))
        ][-MAX_REPORTED:]

    def reports(self, group: str) -> tuple[SubgroupProgress, ...]:
        """Those that have ended, as after a fault, are the last to be left out."""
        reports = [
            each.report()
            for each in self._below(group)
            if each.ledger.has_ended or each.ledger.numbered > each.first.committed_step
        ]
        return tuple(sorted(reports, key=lambda each: each.ended)[-MAX_REPORTED:])

    def settle(self, group: str, steps: Mapping[int, int], doubted: Iterable[Descendant]) -> None:
        for each in doubted:
            self._known.get(each, set()).add(group)
            if each.key in steps:
                each.ledger.settle(steps[each.key])
