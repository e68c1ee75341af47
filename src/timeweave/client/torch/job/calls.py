"""What a `Job` does about the program's calls, on all of a worker's process groups."""

from __future__ import annotations

import threading
from datetime import timedelta

from timeweave.agent.ipc import MAX_TIMEOUT_S
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.ordering.order import open_calls
from timeweave.errors import CollectiveError, InputError

CLOSING = "the end of a Job"  # a label, so that this barrier pairs with none of the program's
AFTER_BREAK = " after leaving the Job's loop"  # so that such calls pair with none of a step's


class Calls:
    def __init__(self, world: Runner) -> None:
        self._world, self.has_left_loop = world, False
        self._known = [world]  # also those that the program has destroyed since the last save

    @property
    def has_other_groups(self) -> bool:
        return any(it is not self._world for it in self._world.kin)

    def finish(self) -> None:
        """Waits for this thread's collectives. Raises CollectiveError if any call has failed.

        A message may be meant for a later step, and another thread may be saving a checkpoint. So
        those stay open, and a save waits only for one that writes to the state.
        """
        thread, busy = threading.current_thread(), set()
        for work in open_calls().values():
            if work.thread is thread and work.places is None:
                work.join()
            else:
                busy.add(work.runner)
        self._known = list(self._world.kin)
        for runner in self._known:
            if runner not in busy:  # for the calls that the program has made on the group itself
                runner.group._finish_calls()
            elif failure := runner.group._failure_of_a_call:
                raise CollectiveError(failure)
            runner.check()

    def set_left(self, has_left: bool) -> None:
        """A loop that a call's failure has ended does not count as left."""
        runners = list(self._world.kin)
        if has_left != self.has_left_loop and not any(it.group.failure for it in runners):
            self.has_left_loop = has_left
            for runner in runners:
                runner.set_phase(AFTER_BREAK * has_left)

    def meet_at_end(self) -> None:
        """It fails a peer that has not left the loop, and waits for any other however long."""
        if (world := self._world) in world.kin:
            world.timeouts.set(timedelta(seconds=MAX_TIMEOUT_S))
            calls = world.group.awaited
            calls.label = CLOSING
            calls.barrier().wait()

    def failure_behind(self, error: BaseException) -> CollectiveError | None:
        """A library or the program may have turned a call's failure into another error, or an exit.

        A peer's own exit breaks the groups too, so an exit counts only after a failed call.
        """
        if isinstance(error, InputError) or not isinstance(error, Exception | SystemExit):
            return None
        if isinstance(error, CollectiveError):
            return error
        for runner in dict.fromkeys([*self._known, *self._world.kin]):
            group = runner.group
            is_decisive = isinstance(error, Exception) and runner in self._world.kin
            if reason := group._failure_of_a_call or (is_decisive and group.failure):
                return CollectiveError(f"{reason}; the program then raised {error!r}")
        cause = error.__context__
        while cause and not isinstance(cause, CollectiveError):
            cause = cause.__context__
        is_failure = isinstance(cause, CollectiveError) and not isinstance(cause, InputError)
        return (
            CollectiveError(f"{cause}; the program then raised {error!r}") if is_failure else None
        )
