"""Starts calls in the order in which they were made, without blocking the caller.

1. A call that shares a written byte with an earlier one of its group starts only once that has
   succeeded. This holds for collectives and messages alike.
2. It fails if that one does, unless that one was *excused* beforehand: the thread that made it had
   been told that its group is broken, so what the program then does with the tensors is meant.
3. One group owns a tensor at a time. A call that shares a written byte with another group's call is
   refused while that is open, and fails by rule 2 if that has failed.
4. A failed call marks its outputs, but no byte that a call which can still succeed uses. By rule 3,
   such a call of another group keeps only a refused call from marking.

Most calls start at once. One that must wait, or that takes several stages, joins a backlog that a
thread works through, and so do all that follow it in its *lane*: its group's collectives, or its
sends to one rank with one tag. A group's lanes of messages share one thread.
"""

from __future__ import annotations

import os
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial

from torch import Tensor

from timeweave.client.buffers.arguments import overlap, poison
from timeweave.client.buffers.hazards import OWNED
from timeweave.client.torch.backend import storages
from timeweave.client.torch.backend.collectives import Part
from timeweave.client.torch.ordering import entering, registry
from timeweave.client.torch.ordering.operands import Footprint, Operands
from timeweave.client.torch.ordering.unfinished import Unfinished
from timeweave.client.torch.ordering.waiting_thread import Usher, Wake
from timeweave.client.torch.ordering.work import Obstacles, Work
from timeweave.errors import InputError

MAX_OPEN_PARTS = 48  # with those of one more call, fewer than a group takes before it blocks
MAX_FAILED_CALLS = 1024
ENDING_S = 5.0  # for the rest of a broken group's calls to end, once the program has seen one fail

Start = Callable[[], Sequence[Part]]
Backlog = deque[tuple[Work, Start, Obstacles]]

# The calls that are open, and those that failed and are not excused, oldest first.
_unfinished = Unfinished()


def _forget_calls() -> None:
    """They never end in a forked child."""
    for work in _unfinished:
        storages.release(work)
    _unfinished.clear()


os.register_at_fork(after_in_child=_forget_calls)


def admit(work: Work) -> Obstacles:
    """Note a new call. Returns those that it must follow. It takes no lock of the call's group.

    Raises InputError or CollectiveError by rule 3.
    """
    registry.clear_finished()
    operands, obstacles = work.operands, []
    storages.hold(work, {*operands.outs, *operands.datas})
    if not (_unfinished.numbers or operands.unawaited):
        _unfinished.add(work)
        return []
    makers = [maker for result in operands.unawaited for maker in registry.makers(result)]
    for each in dict.fromkeys(makers + _unfinished.near(operands)):
        if each.operands.clashes(operands) and not each.is_success():
            # Nothing excuses a failure from which the result has yet to be awaited.
            obstacles.append((each, each in makers or not each.excused))
    for each, must_succeed in obstacles:
        if each.runner is not work.runner:
            _take_over(work, each, must_succeed, is_promised=each in makers)
    _unfinished.add(work)
    return [(each, must) for each, must in obstacles if each.runner is work.runner]


def _take_over(work: Work, other: Work, must_succeed: bool, is_promised: bool) -> None:
    """Rule 3. A functional result `is_promised` to wait for its call at its first use."""
    if not entering.may_enter(other.runner):
        raise InputError("a signal's handler cannot use a tensor of the call that it interrupted")
    if is_promised:
        work.follow([(other, must_succeed)])
    elif other.excused:
        other.waits_within(ENDING_S)
    if not other.has_ended:
        raise InputError(OWNED)
    if must_succeed:
        work.follow([(other, True)])


def add_outputs(work: Work, outs: list[Tensor]) -> None:
    """New tensors, whose size the call had to find out first. No other call can have them yet.

    Raises CollectiveError if it has failed, since they would not be marked.
    """
    with work._lock:
        if not work.has_ended:
            work.outs = [*work.outs, *outs]
            _unfinished.widen(work, Operands.of_aliases(work.outs, work.operands.datas))
            storages.hold(work, outs)
    if work.error:
        work.wait()


def open_calls() -> dict[int, Work]:
    """Each by a number that no other call gets."""
    return {n: work for work, n in _unfinished.numbers.copy().items() if not work.has_ended}


def wait_until_written(tensor: Tensor) -> None:
    """Before reading it outside any call. Raises CollectiveError if a call that writes it fails."""
    operands = Operands((), [tensor])
    for each in _unfinished.near(operands):
        if each.operands.clashes(operands) and not (each.excused and each.has_ended):
            each.wait()


class Order:
    """One process group's calls."""

    def __init__(self, most_open: int = MAX_OPEN_PARTS) -> None:
        self._most_open = most_open
        self._lock = threading.Lock()
        self._open: dict[Work, None] = {}  # the collectives that have started, oldest first
        self._backlogs: dict[Hashable, Backlog] = {}
        self._collectives, self.messages = Usher(), Usher()  # only the first's job may block
        self._failed_inputs: deque[Footprint] = deque(maxlen=MAX_FAILED_CALLS)
        self.progress_s = 0.0  # when a collective last ended

    def submit(
        self, work: Work, start: Start, earlier: Obstacles, blocks: bool, lane: Hashable = None
    ) -> None:
        """`lane` is None for a collective. Raises what `start` raises, if it is called here."""
        with self._lock:
            crowded = lane is None and self._open and self._in_the_way()
            if not (blocks or earlier or crowded or lane in self._backlogs):
                self._begin(work, start, lane)
                return
            work.defer()
            if lane in self._backlogs:
                self._backlogs[lane].append((work, start, earlier))
                return
            backlog = deque([(work, start, earlier)])
            usher = self._collectives if lane is None else self.messages
            usher.add(partial(self._drain, lane, backlog))
            self._backlogs[lane] = backlog

    def start_alone(self, work: Work, start: Start) -> bool:
        """`admit` and `submit` at once. False, with nothing done, if any call is unfinished."""
        with self._lock:
            if _unfinished.numbers or self._backlogs:
                return False
            _unfinished.add(work)
            self._begin(work, start, None)
        return True

    def join(self) -> None:
        """Block until every collective has ended."""
        with self._lock:
            queued = [work for work, _, _ in self._backlogs.get(None, ())]
        for work in [*self._open.copy(), *queued]:
            work.join()

    def settle_before(self, work: Work) -> None:
        """Calls end in order, so whoever sees one end may rely on the results of earlier ones."""
        for earlier in self._open.copy() if len(self._open) > 1 and work in self._open else ():
            if earlier is work:
                break
            earlier.settle(earlier_too=False)

    def drop_finished(self) -> None:
        """Nobody need ever wait for them."""
        for work in self._open.copy() if self._open else ():
            if not work.poll():
                return

    def forget(self, work: Work, failed: bool) -> None:
        if self._open.pop(work, True) is None:
            self.progress_s = time.monotonic()
        if not failed or work.excused:
            _unfinished.discard(work)
        registry.note_end(work)

    def excuse(self, any_thread: bool) -> None:
        """Rule 2, for the calls that this group has had so far."""
        thread = threading.current_thread()
        for work in _unfinished:
            if work.runner.order is self and (any_thread or work.thread is thread):
                work.excused = True
                if work.has_ended:
                    _unfinished.discard(work)

    def mark_failed(self, work: Work, holds_result: bool) -> None:
        """Rule 4. It also spares what failed calls were to read, so that they can be repeated."""
        inputs, spared, busy, is_later = work.operands.read, list(self._failed_inputs), [], False
        for other in _unfinished:
            if other is work:
                if not work.excused:
                    break  # later calls on its bytes fail with it
                is_later = True
            elif other.runner is work.runner and (is_later or other.error):
                continue  # it fails with the group, or has been counted above
            elif other.error:
                spared.append(other.operands.read)
            else:
                busy += other.operands.used.arrays
        self._failed_inputs.append(inputs)
        kept = [array for each in spared for array in each.arrays]
        for out in () if holds_result else Footprint(work.outs).arrays:
            # Inputs inside an output are overwritten, and then put back whole.
            inner = [data for data in inputs.arrays if overlap([data], [out])]
            is_input = any(each.__array_interface__ == out.__array_interface__ for each in inner)
            if not (is_input or overlap([out], kept) or overlap([out, *inner], busy)):
                poison([out], inner)

    def _in_the_way(self) -> Work | None:
        """The oldest open collective, if there is no room for another."""
        started = list(self._open)
        parts = sum(part.places for work in started for part in work.parts)
        return started[0] if parts >= self._most_open else None

    def _begin(self, work: Work, start: Start, lane: Hashable) -> None:
        parts = start()
        if lane is None:
            self._open[work] = None
        work.begin(parts)

    def _drain(self, lane: Hashable, backlog: Backlog, wake: Wake) -> Iterator[object]:
        while True:
            work, start, earlier = backlog[0]
            try:
                while lane is None and (oldest := self._in_the_way()):
                    oldest.join()
                yield from work.following(earlier, wake)
                self._begin(work, start, lane)
            except Exception as error:
                work.refuse(error)
            with self._lock:
                backlog.popleft()
                if not backlog:
                    self._backlogs.pop(lane, None)
                    return
