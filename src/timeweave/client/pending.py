"""What a call gives back."""

from __future__ import annotations

import threading
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass

from timeweave.errors import CollectiveError, TimeweaveError


@dataclass(frozen=True, slots=True)
class Receipt:
    versions: tuple[str, ...]  # the schedule that each of the call's steps ran
    fallback: bool  # whether any of them was a fallback
    step: int  # the number of its last step in the group

    @property
    def version(self) -> str:
        """The schedule that ran; in an all-reduce, the one that fixed the order of the sums."""
        return self.versions[0]


def when_done(future: Future, action: Callable[[], object]) -> None:
    """A future keeps its callbacks, and with them a call's buffers, until a garbage collection."""
    once = [action]
    future.add_done_callback(lambda _: once.pop()())


class Pending:
    """A call in flight. Until it is done, leave its buffers alone."""

    def __init__(self, abort: Callable[[str], None], thread: threading.Thread) -> None:
        self._abort = abort
        self._thread = thread
        self._future: Future[Receipt | CollectiveError] = Future()

    def done(self) -> bool:
        return self._future.done()

    @property
    def error(self) -> CollectiveError | None:
        """Why the call failed; None if it succeeded or is still running."""
        outcome = self._future.result() if self.done() else None
        return outcome if isinstance(outcome, CollectiveError) else None

    def add_done_callback(self, callback: Callable[[Pending], object]) -> None:
        """Run `callback` on the group's own thread when the call ends, or here if it has ended.

        It must not block. What it raises on that thread is logged.
        """

        def run() -> None:
            try:
                callback(self)
            except BaseException as error:
                if isinstance(error, Exception) or threading.current_thread() is not self._thread:
                    raise
                # A future lets SystemExit through, and later calls would wait for ever.
                raise TimeweaveError("a callback cannot end the group's thread") from error

        when_done(self._future, run)

    def wait(self) -> Receipt:
        """Block until the call ends. Raises CollectiveError; Ctrl-C aborts the group."""
        self.join()
        outcome = self._future.result()
        if isinstance(outcome, CollectiveError):
            raise outcome
        return outcome

    def join(self) -> None:
        """Block until the call ends, well or badly."""
        if threading.current_thread() is self._thread and not self.done():
            raise TimeweaveError("a callback cannot wait for a later call of the same group")
        try:
            self._future.result()
        except BaseException as interruption:
            self._abort(f"was interrupted by {type(interruption).__name__}")
            raise

    def finish(self, outcome: Receipt | CollectiveError) -> None:
        """For the group's own use."""
        self._future.set_result(outcome)
