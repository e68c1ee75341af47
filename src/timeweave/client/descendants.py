"""What a process knows of its subgroups' last steps, so that a parent's reform can settle a call.

Only some ranks may be in doubt, and those that have returned cannot know which. So every rank tells
of its latest subgroups, closed ones too. No I/O.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from timeweave.client.errors_met import Book
from timeweave.client.ledger import Ledger
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import SubgroupProgress

MAX_ENDED = 32  # generations that are remembered after their end
MAX_REPORTED = 128


class _Generation(NamedTuple):
    membership: Membership
    own_ranks: int
    ledger: Ledger


class Descendants:
    """One for all of a launch's groups."""

    def __init__(self) -> None:
        self._generations: dict[int, _Generation] = {}  # by key, oldest first
        self._tidy_at = 2 * MAX_ENDED

    def add(self, first: Membership, own_ranks: int, ledger: Ledger) -> None:
        key = xxh3_64_intdigest(f"{first.group} {first.generation}".encode()) >> 2
        self._generations[key] = _Generation(first, own_ranks, ledger)
        if len(self._generations) > self._tidy_at:
            ended = [key for key, each in self._generations.copy().items() if each.ledger.has_ended]
            for key in ended[:-MAX_ENDED]:
                self._generations.pop(key, None)
            self._tidy_at = 2 * len(self._generations) + MAX_ENDED

    def _below(self, group: str) -> Iterator[tuple[int, _Generation]]:
        known = self._generations.copy().items()
        return (each for each in known if each[1].membership.group.startswith(f"{group}/"))

    def report(self, group: str, in_doubt: Iterable[Book]) -> tuple[SubgroupProgress, ...]:
        """Those in doubt come first, and then those that have ended, as after a fault."""
        doubted = set(in_doubt)
        reports = [
            SubgroupProgress(
                key,
                ledger.progress,
                ledger.has_ended,
                own_ranks,
                (len(first.members), first.size) if ledger in doubted else None,
            )
            for key, (first, own_ranks, ledger) in self._below(group)
            if ledger.has_ended or ledger.numbered > first.committed_step
        ]
        reports.sort(key=lambda each: (each.shape is not None, each.ended))
        return tuple(reports[-MAX_REPORTED:])

    def settle(self, group: str, steps: Mapping[int, int], in_doubt: Iterable[Book]) -> None:
        doubted = set(in_doubt)
        for key, (_, _, ledger) in self._below(group):
            if key in steps and ledger in doubted:
                ledger.settle(steps[key])
                ledger.committed = max(ledger.committed, steps[key])  # for its own reform
