"""What reforms have found out about a call that raised OutcomeUnknown. No I/O.

Nothing is written into a buffer once its call has raised. So an in-place call's result is kept in
a new array, which its error hands over. A program that asks only whether the call counts would
take its input for that result, so the answer to that question raises instead. One that
compares the reform's `step` may still ask the error afterwards, so only its next call raises.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NoReturn, cast

from timeweave.errors import CollectiveError, OutcomeUnknown, UnwrittenResult

NOBODY_KNOWS = "the controllers and the ranks that are left no longer know how its step ended"
UNSETTLED = "no reform() has settled it yet"


class Unknown:
    """In place of True or False. A loop that tests it cannot take it for either."""

    def __init__(self, reason: str) -> None:
        self.reason = reason

    def __bool__(self) -> NoReturn:
        raise _unknown(self.reason)

    def __repr__(self) -> str:
        return "Unknown"


def _unknown(reason: str) -> OutcomeUnknown:
    return OutcomeUnknown(f"it is not known whether the call that raised counts: {reason}")


@dataclass(eq=False)
class Doubt:
    """All copies of the call's error share it. It holds none of the program's arrays."""

    number: float  # of its call, among its group's collectives or messages
    step: int = -1  # a collective's last
    counts: bool | None = None
    is_unknowable: bool = False
    has_met_a_reform: bool = False
    is_unwritten: bool = False  # its result is not in its buffer
    follows_unwritten: bool = False  # whoever learns that it counts knows that such a call does
    implied_to: int | None = None  # the thread that has learnt from a `step` that it counts
    is_offered: bool = False  # the program has been given its result
    spare: Any = None  # an unwritten result, until a reform has offered it to an interrupted call

    def counted(self, held: Any) -> bool | None:
        """For `OutcomeUnknown.counted`, which passes the result that it holds."""
        if self.is_unknowable:
            return cast(bool, Unknown(NOBODY_KNOWS))
        if self.counts and (self.is_unwritten or self.follows_unwritten):
            self.is_offered = True
            raise UnwrittenResult("error.counted", held)
        return self.counts

    def result(self, held: Any, is_early: bool) -> Any:
        """For `OutcomeUnknown.result`. If it `is_early`, it may be read before any reform."""
        if self.is_unknowable:
            raise _unknown(NOBODY_KNOWS)
        if self.counts is None and (self.has_met_a_reform or not is_early):
            raise _unknown(UNSETTLED)
        self.is_offered = True
        if self.counts and held is None:
            raise CollectiveError("the call counts, but its result could not be kept in memory")
        return None if self.counts is False else held


def last_unwritten(doubts: Iterable[Doubt], step: float) -> Doubt | None:
    """The latest call up to that step whose result is not in its buffer."""
    found = [each for each in doubts if each.is_unwritten and each.step <= step]
    return found[-1] if found else None
