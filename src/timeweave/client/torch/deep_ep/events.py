"""DeepEP's events. A CPU has no streams, so to wait on one is to block this thread."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, Self

from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.ordering.work import Work


class EventHandle:
    """The end of a call. One that a program makes has passed, as has all its earlier computing."""

    def __init__(self, work: Work | None = None) -> None:
        self._work = work

    def current_stream_wait(self) -> None:
        """Raises CollectiveError if the call fails."""
        if self._work:
            self._work.wait()
            self._work = None

    def precede(self, runner: Runner) -> None:
        """As the `previous_event` of a call. A group's own calls are in order anyway."""
        if self._work and self._work.runner is not runner:
            self.current_stream_wait()


class EventOverlap:
    """Leaving a `with` block waits for it."""

    def __init__(self, event: EventHandle | None = None, extra_tensors: Any = None) -> None:
        self.event, self.extra_tensors = event, extra_tensors
        self._hook: Callable[[], Any] | None = None

    def current_stream_wait(self, release_handle: bool = False) -> Any:
        """The first wait returns the results of a call that was made with `defer_epilogue`."""
        if self.event:
            self.event.current_stream_wait()
        hook, self._hook = self._hook, None
        return hook() if hook else None

    wait = current_stream_wait

    def register_hook_after_wait(self, hook_after_wait: Callable[[], Any]) -> None:
        if self._hook:
            raise ValueError("this event has a hook already")
        self._hook = hook_after_wait

    def precede(self, runner: Runner) -> None:
        if self.event:
            self.event.precede(runner)

    def __call__(self, release_handle: bool = False) -> Self:
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.current_stream_wait()
