"""PyTorch's handle on a call in flight."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import timedelta
from functools import partial
from typing import Any, NoReturn, Protocol, cast

import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.buffers.arguments import overlap
from timeweave.client.buffers.marks import Copies, Marks, mark, put_back
from timeweave.client.group import Group
from timeweave.client.messages.transfer import Transfer
from timeweave.client.session.bell import Bell
from timeweave.client.session.pending import Receipt
from timeweave.client.torch.backend import storages
from timeweave.client.torch.backend.collectives import Collectives, Part
from timeweave.client.torch.backend.durations import Duration, as_timedelta
from timeweave.client.torch.backend.probes import Lookouts
from timeweave.client.torch.interop import through_cpp
from timeweave.client.torch.interop.compiling import never_compiled
from timeweave.client.torch.interop.recorder import Entry, Log
from timeweave.client.torch.local.neighbours import Neighbours
from timeweave.client.torch.ordering import entering, registry
from timeweave.client.torch.ordering.entering import enters, may_enter
from timeweave.client.torch.ordering.operands import Footprint, Operands
from timeweave.client.torch.ordering.waiting_thread import POLL_S, Usher, Wake
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.model.cause import Cause, Kind
from timeweave.signals import raise_if_handlers

FUTURE_THREAD = "timeweave-future"

Obstacles = list["Work"]  # earlier calls on its memory, which must succeed first


class _Order(Protocol):
    messages: Usher
    marks: Marks
    unended_collectives: dict[Work, None]
    unended_messages: dict[Work, None]

    def settle_before(self, work: Work) -> None: ...
    def forget(self, work: Work, failed: bool) -> None: ...


class Owner(Protocol):
    """What a call needs of its process group's `Runner`."""

    pid: int
    group: Group
    log: Log
    calls: Collectives
    lookouts: Lookouts
    names: list[int]
    _local: Neighbours | None

    @property
    def order(self) -> _Order: ...
    @property
    def alarms(self) -> object: ...
    @property
    def timeout(self) -> timedelta: ...
    def in_global_ranks(self, ids: Iterable[int]) -> tuple[int, ...]: ...
    def in_ids(self, loss: Cause | None) -> Cause | None: ...
    def explain(self, error: Exception) -> CollectiveError: ...
    def shown(self, error: Exception) -> Exception: ...
    def on_seen(self, error: Exception) -> Callable[[], None]: ...
    def tell_others(self, error: Exception) -> None: ...
    def let_failed_calls_end(self) -> None: ...
    def excuse(self, own_calls: int) -> None: ...
    def refuse_entry(self) -> NoReturn: ...
    def break_for(self, reason: str, loss: Cause | None) -> NoReturn: ...
    def break_after(self, error: Exception) -> NoReturn: ...
    def break_behind(self, other: Owner, timeout_s: float) -> NoReturn: ...


@never_compiled
class Work(dist.Work):  # type: ignore[misc]
    """Done when all its parts are. `receipts` then says which schedules ran.

    The first thread to see the last part end *settles* the work: it writes any packed results.
    """

    parts: Sequence[Part] = ()
    holds: Sequence[storages.Hold] = ()
    timeout: timedelta | None = None  # the call's own, in place of the process group's
    entry: Entry | None = None
    has_ended = is_polled = has_future = False
    _is_written = False  # its outputs hold its result, or the group's own mark
    _is_seen = False  # the program has waited for it, or has found that it has ended
    replaced: Copies = ()  # other groups' results in its outputs, which a failure puts back
    rivals: Obstacles | None = (
        None  # the calls that were using its tensors. None if it may not mark
    )
    error: Exception | None = None
    # Only a message has this. It says why it can no longer succeed, which the group's failure
    # need not: one rank's exit leaves the others their messages.
    doom: Callable[[], object] | None = None
    places: Sequence[int] | None = None  # a message's ranks to look out for while it is queued
    waiter: int | None = None  # the id of a thread that is blocked until it ends
    _begun: Bell | None = None  # only if it waits in a backlog
    _cause: Owner | None = None  # of an earlier call, with which it failed

    def __init__(self, runner: Owner, operands: Operands, results: Sequence[Tensor]) -> None:
        super().__init__()
        self.runner, self.operands, self.outs = runner, operands, operands.outs
        self.thread = threading.current_thread()
        self.receipts: list[Receipt] = []
        self.results = results
        self._lock = threading.RLock()
        self._actions: list[Callable[[], object]] = []

    def wait(self, timeout: Duration | None = None) -> bool:
        """Raises CollectiveError. Running out of `timeout`, where given, breaks the group."""
        timeout = None if timeout is None else as_timedelta(timeout)
        if registry.is_only_looked_at(self):
            return True
        self._is_seen = True
        if not self.has_ended:
            if may_enter(self.runner) and not entering.is_backends():
                self._wait(timeout)
            else:
                self._wait_nested()
        if self.error:
            self.tell()
            raise self.error
        registry.clear_finished()
        return True

    def is_completed(self) -> bool:
        self._is_seen |= (has_ended := self._has_ended_by_now())
        return has_ended

    def is_success(self) -> bool:
        return self.is_completed() and self.error is None

    def exception(self) -> Exception | None:
        if not self.is_completed() or not self.error:
            return None
        self.tell()
        return self.error

    def result(self) -> list[Tensor]:
        self.wait()
        return list(self.results)

    def _source_rank(self) -> int:
        self.wait()
        transfer: Any = self.parts[-1].pending
        return self.runner.calls.ranks[transfer.peer]

    source_rank = _source_rank

    def _get_sequence_number(self) -> int:
        return self.entry.sequence[0] if self.entry else 0

    def get_future(self) -> torch.futures.Future:
        inner = torch.futures.Future()

        def complete() -> None:
            if self.error:
                self.runner.let_failed_calls_end()
                through_cpp.note(self.error, self.runner.on_seen(self.error))
                inner.set_exception(self.error)
            else:
                inner.set_result(list(self.results))

        # C++ takes `set_exception` for a value, and DDP crashes on it. Raising in `then` is an
        # error on both sides.
        outer = inner.then(lambda completed: completed.value())
        if self.has_ended:  # else a rank that came last would run its callbacks out of turn
            complete()
        else:
            self._complete_later(complete)
        return outer

    # The rest is for the backend's own use.
    @property
    def is_packed(self) -> bool:
        """Whether settling it has results to write."""
        return any(part.deliver for part in self.parts)

    @property
    def is_direct(self) -> bool:
        """Whether it is one call of the group, on its own tensors. Settling it writes nothing."""
        return len(self.parts) == 1 and not self.parts[0].deliver

    @property
    def is_unseen(self) -> bool:
        return not (self._is_seen or self.has_future or self.waiter)

    def has_succeeded(self) -> bool:
        return self._has_ended_by_now() and self.error is None

    def _has_ended_by_now(self) -> bool:
        return self._look() if not self.has_ended and may_enter(self.runner) else self.has_ended

    def poll(self) -> bool:
        """Whether it has ended."""
        self.is_polled = True
        if not self.has_ended and self.parts and self.parts[-1].pending.done():
            self.settle()
        return self.has_ended

    _look = enters(poll)

    def join(self) -> None:
        """Block until the call has ended, well or badly."""
        if self._begun:
            self._block(self._begun, lambda: self.parts or self.has_ended)
        if not self.has_ended:
            if self.parts:
                self.parts[-1].pending.join()
            self.settle()

    def join_as_waiter(self) -> None:
        """`join`, on a thread of the program's that will do nothing else meanwhile."""
        try:
            self.waiter = threading.get_ident()
            self.join()
        finally:
            self.waiter = None

    @enters
    def wait_until(self, bell: Bell, is_ready: Callable[[], object]) -> None:
        """For an early part of its result, which rings `bell`, or else for its end."""
        self.when_done(bell.ring)
        try:
            self.waiter = threading.get_ident()
            self._block(bell, lambda: is_ready() or self.has_ended)
        finally:
            self.waiter = None

    def ends_within(self, timeout_s: float) -> bool:
        ended, deadline_s = Bell(), time.monotonic() + timeout_s
        self.when_done(ended.ring)
        while not self.poll() and (left_s := deadline_s - time.monotonic()) > 0:
            self._block(ended, lambda: self.has_ended, min(left_s, POLL_S))
        return self.has_ended

    waits_within = enters(ends_within)

    def time_out(self, timeout: timedelta) -> None:
        self.runner.group.abort(f"its timeout of {timeout.total_seconds():g} s ran out")

    def when_done(self, action: Callable[[], object]) -> None:
        """`action` must not block."""
        with self._lock:
            waiting = not self.has_ended
            if waiting:
                self._actions.append(action)
            watch = len(self._actions) == 1 and self.parts
        if not waiting:
            action()
        elif watch:
            self._watch()

    def attend(self) -> None:
        """Have it end on time, even if nobody waits."""
        if not self._actions:
            self.when_done(lambda: None)

    def forgo_mark(self) -> None:
        """If it fails, it writes nothing that its group has not: it writes only whole results."""
        self.rivals = None

    def defer(self) -> None:
        self._begun = Bell()

    def follow(self, earlier: Obstacles) -> None:
        """Block until these calls have ended. Raises CollectiveError once this one has no hope."""
        if earlier:
            bell = Bell()
            for ahead in self.following(earlier, bell.ring):
                self._block(bell, partial(getattr, ahead, "has_ended"), POLL_S)

    def following(self, earlier: Obstacles, wake: Wake) -> Iterator[Work]:
        """`follow`, which yields the call that it waits for. For a message it never blocks."""
        if not earlier:
            return
        runner, places = self.runner, self.places

        def check() -> None:
            for work in earlier:
                if work.error:
                    self._cause = work.runner
                    runner.break_after(work.error)
            if reason := (self.doom() if self.doom else runner.group.failure) or lost():
                runner.break_for(str(reason), loss_of(reason))

        timeout_s = (self.timeout or runner.timeout).total_seconds()
        with runner.lookouts.on(range(runner.group.size) if places is None else places) as lost:
            for work in earlier:
                if work.runner is runner and not (work.doom or self.doom):
                    work.join()  # it has this one's peers and timeout
                elif not work.has_ended:
                    deadline_s = time.monotonic() + timeout_s
                    work.when_done(wake)
                    while not work.poll():
                        if time.monotonic() > deadline_s:
                            runner.break_behind(work.runner, timeout_s)
                        check()
                        yield work
            check()

    def begin(self, parts: Sequence[Part]) -> None:
        with self._lock:
            self.parts = parts
            watch = self._actions or self._begun
        if self._begun:
            self._begun.ring()
        if watch:
            self._watch()

    def refuse(self, error: Exception) -> Exception:
        """The call could not start. Returns the error that its caller must get."""
        self.runner.tell_others(error)
        explained = self.runner.explain(error)
        with self._lock:
            if not self.has_ended:
                self.error = explained
                self._end()
        if self._begun:
            self._begun.ring()
        return explained

    def settle(self, earlier_too: bool = True) -> None:
        """Its parts have ended."""
        if earlier_too:
            self.runner.order.settle_before(self)
        failure = None
        with self._lock:
            if self.has_ended:
                return
            try:
                self._deliver()
            except Exception as error:
                raise_if_handlers(error)
                failure, self.error = error, self.runner.explain(error)
            self._end()
        if failure:  # this waits for the group's thread, which may want the lock
            self.runner.tell_others(failure)

    def _deliver(self) -> None:
        """A result that is in doubt is written too, unless it would replace the input."""
        try:
            self.receipts = [part.pending.wait() for part in self.parts[::-1]][::-1]
        except OutcomeUnknown:  # and no earlier part can have fared worse
            outs, datas = (Footprint(it).arrays for it in (self.outs, self.operands.datas))
            if not (self.runner._local or (self.is_packed and overlap(outs, datas))):
                self._write_results()
            raise
        except CollectiveError:
            self._is_written = self.is_direct
            raise
        self._write_results()

    def _write_results(self) -> None:
        for part in self.parts:
            if part.deliver:
                part.deliver()
        self._is_written = True

    @enters
    def _wait(self, timeout: timedelta | None) -> None:
        if timeout and not self.ends_within(timeout.total_seconds()):
            self.time_out(timeout)
        self.join_as_waiter()

    def _wait_nested(self) -> None:
        """No other rank is left waiting if this gives up, so the group stays whole."""
        if self.runner.pid != os.getpid():
            self.runner.refuse_entry()
        if not entering.wait_briefly(lambda: self.has_ended, self.join):
            raise CollectiveError(
                "a signal's handler or a finalizer cannot wait for a call that it may be holding up"
            )

    @enters
    def _complete_later(self, complete: Callable[[], None]) -> None:
        self.has_future = True
        self.when_done(lambda: _on_own_thread(complete))
        if self.doom:
            self.runner.order.messages.add(self._attend)

    def _attend(self, wake: Wake) -> Iterator[None]:
        """A message's timeout runs only while something waits for it."""
        self.when_done(wake)
        since_s = None
        while not self.has_ended:
            if self.parts:
                transfer: Any = self.parts[-1].pending
                transfer._pairs.check(transfer, since_s := since_s or time.monotonic())
            yield

    def tell(self, own_calls: int = 0) -> None:
        """This thread is about to see the error. It is inside `own_calls`, such as this one."""
        if self.error:
            self.runner.shown(self.error)
            # After an exit, messages fail one by one. From now on all do, so that none marks later.
            pairs = self.runner.group._pairs
            if self.parts and isinstance(transfer := self.parts[-1].pending, Transfer):
                pairs.meet(transfer)
            pairs.meet_exit()
        self.runner.excuse(own_calls)
        if self._cause:
            self._cause.excuse(own_calls)

    def _mark(self) -> None:
        """By the rules in `buffers/marks.py`."""
        marks, inputs = self.runner.order.marks, self.operands.read.arrays
        rivals = self.rivals  # which another thread may take away
        outs = [] if self._is_written or rivals is None else Footprint(self.outs).arrays
        if self.parts:
            mark(outs, inputs)
            marks.keep(inputs)
        else:
            in_use = [array for each in rivals or () for array in each.operands.used.arrays]
            marks.refuse(outs, inputs, in_use)
        holds_result = isinstance(self.error, OutcomeUnknown) and self._is_written
        if not holds_result and (self.parts or rivals is not None):
            put_back(self.replaced)

    def _end(self) -> None:
        """With the lock held."""
        order = self.runner.order
        if self.error:
            self._mark()
        self.rivals, self.replaced = None, ()
        if self.holds:
            storages.release(self)
        if self.entry:
            self.entry.end(failed=self.error is not None)
        actions, self._actions, self.has_ended = self._actions, [], True
        order.forget(self, failed=self.error is not None)
        for action in actions:
            action()

    def _watch(self) -> None:
        self.parts[-1].pending.add_done_callback(lambda _: self.settle())

    def _block(self, bell: Bell, until: Callable[[], object], for_s: float | None = None) -> None:
        try:
            bell.until(until, for_s)
        except BaseException as interruption:
            self.runner.group.abort(f"interrupted by {type(interruption).__name__}")
            raise


def loss_of(error: object) -> Cause | None:
    """Its fields, if they tell of a lost rank."""
    if isinstance(error, CollectiveError) and error.kind in ("dead", "silent", "left"):
        return Cause(cast(Kind, error.kind), error.ranks, error.hosts)
    return None


def _on_own_thread(complete: Callable[[], None]) -> None:
    """A DDP hook's callback may wait for another collective, so each future needs a thread.

    A pool would not do: it takes no work once the main thread has ended, and runs none after a
    fork. The thread is no daemon, since one that is inside PyTorch at the exit aborts the process.
    """
    try:
        threading.Thread(target=complete, name=FUTURE_THREAD, daemon=False).start()
    except RuntimeError:  # there is no thread to be had
        complete()
