"""What a launch's group shares with its subgroups, in one process."""

from __future__ import annotations

import sys
import threading
from typing import Any

from timeweave.client.session.deadlocks import Waits
from timeweave.client.session.doubt import Doubt
from timeweave.client.session.errors_met import Errors
from timeweave.client.subgroups.descendants import Descendants
from timeweave.client.subgroups.standstill import Standstill
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown, UnwrittenResult


class Family:
    def __init__(self) -> None:
        self.errors: Errors = {}  # that the program has seen
        self.descendants, self.standstill = Descendants(), Standstill()
        self.waits = Waits()
        self.apart: set[Any] = set()  # the open `Group`s that no parent lists
        self.handled_at_connect = sys.exception()  # which is therefore no reason for a reform
        self.has_aborted = False  # some group, and has begun no call since
        self.is_under_run = False  # so the program may not reform
        self.is_applying = False  # `run` has called `apply`
        self.unwritten: list[Doubt] = []  # the latest in-place calls that failed, and count
        self.closed_after: str | None = None  # the failure of a call in a group that is now closed

    def broken(self, reason: str) -> CollectiveError:
        """For a call on a group that has already failed."""
        until = "" if self.is_under_run else " until reform()"
        return CollectiveError(f"{reason} (the group is broken{until})")

    def in_doubt(self, reason: str, advice: str) -> OutcomeUnknown:
        """`run` settles the doubt itself, so its program is given no advice."""
        return OutcomeUnknown(reason if self.is_under_run else f"{reason}; {advice}")

    def check_call(self) -> None:
        if self.is_applying:
            raise InputError("apply() must be local: make this call in compute()")
        self.check_results()

    def check_results(self) -> None:
        """Raises UnwrittenResult, once, if this thread seems to take an input for a result."""
        untaken = [each for each in self.unwritten if not each.is_offered]
        is_mistaken = any(each.implied_to == threading.get_ident() for each in untaken)
        self.unwritten = [] if is_mistaken else untaken
        if is_mistaken:
            raise UnwrittenResult("going on by outcome.step, without reading error.result,")
