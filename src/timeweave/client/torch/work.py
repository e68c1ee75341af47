"""PyTorch's handle on a call in flight."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass, field
from datetime import timedelta

import numpy as np
import torch
import torch.distributed as dist

from timeweave.client.arguments import poison
from timeweave.client.pending import Pending, Receipt, when_done
from timeweave.errors import CollectiveError


@dataclass(frozen=True)
class Part:
    """One Timeweave call. If it ran on a packed buffer, `deliver` copies that into `outs`."""

    pending: Pending
    deliver: Callable[[], None] | None = None
    outs: list[np.ndarray] = field(default_factory=list)
    datas: list[np.ndarray] = field(default_factory=list)


class Work(dist.Work):  # type: ignore[misc]
    """Done when all its parts are. `receipts` then says which schedules ran."""

    def __init__(
        self, parts: Sequence[Part], results: list[torch.Tensor], abort: Callable[[str], None]
    ) -> None:
        super().__init__()
        self.receipts: list[Receipt] = []
        self._results, self._abort = results, abort
        self._last = parts[-1].pending  # a group's calls end in order
        self._outcome: Future[Exception | None] = Future()
        self._last.add_done_callback(lambda _: self._finish(parts))

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Raises CollectiveError. Running out of `timeout`, where given, breaks the group."""
        if timeout and not wait([self._outcome], timeout.total_seconds()).done:
            self._abort(f"its wait timed out after {timeout.total_seconds():g} s")
        if error := self.join():
            raise error
        return True

    def join(self) -> Exception | None:
        """Block until the tensors are written. Returns what went wrong, if anything did."""
        self._last.join()
        return self._outcome.result()

    def when_done(self, action: Callable[[], object]) -> None:
        when_done(self._outcome, action)

    def is_completed(self) -> bool:
        return self._outcome.done()

    def is_success(self) -> bool:
        return self.is_completed() and self.exception() is None

    def exception(self) -> Exception | None:
        return self._outcome.result() if self.is_completed() else None

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._results

    def get_future(self) -> torch.futures.Future:
        inner = torch.futures.Future()

        def settle() -> None:
            if error := self._outcome.result():
                inner.set_exception(error)
            else:
                inner.set_result(self._results)

        # C++ takes `set_exception` for a value, and DDP crashes on it. Raising in `then` is an
        # error on both sides.
        outer = inner.then(lambda settled: settled.value())
        # A DDP hook's callback may wait for another collective, so it gets a thread of its own.
        self.when_done(lambda: threading.Thread(target=settle).start())
        return outer

    def _finish(self, parts: Sequence[Part]) -> None:
        failure: Exception | None = None
        for part in parts:
            try:
                self.receipts.append(part.pending.wait())
                if part.deliver:
                    part.deliver()
            except CollectiveError as error:
                failure = failure or error
                poison(part.outs, part.datas)
            except Exception as error:  # the waiter must hear of it, or it would wait for ever
                failure = failure or error
        self._outcome.set_result(failure)
