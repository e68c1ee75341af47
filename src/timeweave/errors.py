"""The errors that users see. The command line prints any of them as one line, with no traceback."""

from collections.abc import Callable
from typing import Any, Self


class TimeweaveError(Exception):
    """The base of every error whose message is meant for a person."""


class InputError(TimeweaveError, ValueError):
    """A file, flag or argument is wrong. The message names the entry and the cause."""


class InvalidSchedule(TimeweaveError):
    """A schedule breaks the rule that the message names."""


class CollectiveError(TimeweaveError, RuntimeError):
    """A collective failed. The group stays broken until `reform()`."""

    kind = "other"  # one of `model.cause.Kind`
    # Those that are to blame, as far as this rank knows:
    ranks: tuple[int, ...] = ()  # by their ids, which under PyTorch are the global ranks
    hosts: tuple[str, ...] = ()
    links: tuple[str, ...] = ()

    def with_fields(self, cause: Any) -> Self:
        """Takes its fields from a `Cause` or another error, unless it already has a kind."""
        if self.kind == "other":
            self.kind, self.ranks = cause.kind, cause.ranks
            self.hosts, self.links = cause.hosts, cause.links
        return self


class OutcomeUnknown(CollectiveError):
    """This rank holds its result but could not learn whether the step committed."""

    __slots__ = ("_claim",)  # so that it is not pickled

    result: object = None  # of a call that returns its result: a dispatch or a combine
    _counts: bool | None = None

    @property
    def counted(self) -> bool | None:
        """Whether its call counts, once a reform has settled that."""
        claim = getattr(self, "_claim", None)
        return claim() if claim else self._counts

    def settle(self, counts: bool | None, claim: Callable[[], bool | None] | None = None) -> None:
        """For the group's own use. `claim` answers in its place, if the answer can change."""
        self._claim, self._counts = claim, counts


class JobEnded(CollectiveError):
    """This rank came back after the others had finished the job. Nothing is left for it to do."""


class SpareUnused(JobEnded, SystemExit):
    """The job has ended while this process was a spare. If nothing catches it, it exits with 0."""

    code = 0


class StateError(TimeweaveError, RuntimeError):
    """The ranks' states differ, or part of the state is lost and there is no checkpoint."""


class Unavailable(TimeweaveError):
    """The controllers cannot answer now. A change may or may not have taken effect."""
