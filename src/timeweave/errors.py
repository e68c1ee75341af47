"""The errors that users see. The command line prints any of them as one line, with no traceback."""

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

    @property
    def result(self) -> Any:
        """After `reform()`: the failed call's output, or None if the call does not count."""
        return None

    def with_fields(self, cause: Any) -> Self:
        """Takes its fields from a `Cause` or another error, unless it already has a kind."""
        if self.kind == "other":
            self.kind, self.ranks = cause.kind, cause.ranks
            self.hosts, self.links = cause.hosts, cause.links
        return self


class OutcomeUnknown(CollectiveError):
    """This rank holds its result but could not learn whether the step committed."""

    __slots__ = ("_doubt", "_held", "_is_early")  # so that they are not pickled

    @property
    def result(self) -> Any:
        """After `reform()`: the call's output, or None if the call does not count.

        For an in-place call it is a new array. Raises OutcomeUnknown until a reform has settled
        the call, except that a dispatch or combine gives what it holds before the first reform.
        """
        if not hasattr(self, "_doubt"):
            raise OutcomeUnknown("this error is not that of a call which a reform can settle")
        return self._doubt.result(self._held, self._is_early)

    @property
    def counted(self) -> bool | None:
        """Whether its call counts, once a reform has settled that. May raise UnwrittenResult."""
        return self._doubt.counted(self._held) if hasattr(self, "_doubt") else None

    def hold(self, doubt: Any, result: Any, is_early: bool = False) -> None:
        """For the group's own use. `doubt` is the call's `client.session.doubt.Doubt`."""
        self._doubt, self._held, self._is_early = doubt, result, is_early


class UnwrittenResult(InputError):
    """The program has asked whether a call counts whose result is not in its buffer.

    It is no CollectiveError, so that no loop takes it for a reason to reform again.
    """

    def __init__(self, asked: str = "this", result: Any = None) -> None:
        super().__init__(asked)
        self.result = result

    def __str__(self) -> str:
        return (
            f"{self.args[0]} would hide that an in-place call counts while its buffer still holds "
            "its input. Since 0.7, reform() writes into no buffer: after it, repeat the call if "
            "`error.result is None`, and otherwise do `buffer[...] = error.result`"
        )


class JobEnded(CollectiveError):
    """This rank came back after the others had finished the job. Nothing is left for it to do."""


class SpareUnused(JobEnded, SystemExit):
    """The job has ended while this process was a spare. If nothing catches it, it exits with 0."""

    code = 0


class StateError(TimeweaveError, RuntimeError):
    """The ranks' states differ, or part of the state is lost and there is no checkpoint."""


class Unavailable(TimeweaveError):
    """The controllers cannot answer now. A change may or may not have taken effect."""
