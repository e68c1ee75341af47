"""Starts calls in the order in which they were made, without blocking the caller.

1. A call that shares a written byte with an earlier one of its group starts only once that has
   succeeded. This holds for collectives and messages alike.
2. It fails if that one does, until that one is *excused*: it has ended, and the thread that made it
   has then been told that its group is broken. So what the program does with the tensors is meant.
3. One group owns a tensor at a time. A call that shares a written byte with another group's call is
   refused while that is open, and fails by rule 2 if that has failed.
4. A group shows no error before all the calls that fail with it have ended. Each writes its result
   or its mark as it ends, and nothing afterwards.

Most calls start at once. One that must wait, or that takes several stages, joins a backlog that a
thread works through, and so do all that follow it in its *lane*: its group's collectives, or its
sends to one rank with one tag. A group's lanes of messages share one thread.
"""

from __future__ import annotations

import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial

from torch import Tensor

from timeweave.client.buffers.arguments import overlap
from timeweave.client.buffers.hazards import OWNED
from timeweave.client.buffers.marks import Marks, Unseen
from timeweave.client.session.bell import Bell
from timeweave.client.torch.backend import storages
from timeweave.client.torch.backend.collectives import Part
from timeweave.client.torch.ordering import entering, registry
from timeweave.client.torch.ordering.operands import Footprint, Operands
from timeweave.client.torch.ordering.unfinished import Unfinished
from timeweave.client.torch.ordering.waiting_thread import Usher, Wake
from timeweave.client.torch.ordering.work import Obstacles, Work
from timeweave.errors import InputError

MAX_OPEN_PARTS = 48  # with those of one more call, fewer than a group takes before it blocks
# The error waits so long for a long queue's marks. Busy threads can make each take 50 ms.
MARKING_S, ALWAYS_MARKED = 1.0, 16
ENDING_S = 5.0  # for the next of a broken group's calls to end, before it shows an error anyway

Start = Callable[[], Sequence[Part]]
Backlog = deque[tuple[Work, Start, Obstacles]]

# The calls that are open, and those that failed and are not excused, oldest first.
_unfinished = Unfinished()
_unseen: Unseen[Work] = Unseen()  # of those that have succeeded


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
    operands = work.operands
    if not (_unfinished.numbers or operands.unawaited):
        _enter(work, [])
        return []
    makers = [maker for result in operands.unawaited for maker in registry.makers(result)]
    near = dict.fromkeys(makers + _unfinished.near(operands))
    rivals = [each for each in near if each.operands.clashes(operands) and not each.has_succeeded()]
    _enter(work, rivals)
    for each in rivals:
        if each.runner is not work.runner:
            _take_over(work, each, is_promised=each in makers)
    return [each for each in rivals if each.runner is work.runner]


def _enter(work: Work, rivals: Obstacles) -> None:
    """Every call passes here before it uses its tensors."""
    work.rivals, order = rivals, work.runner.order
    storages.hold(work, work.operands.tensors)
    (order.unended_messages if work.doom else order.unended_collectives)[work] = None
    _unfinished.add(work)
    if registry.excused and not rivals:
        registry.drop_excused(work.operands.outs, _unfinished.numbers.__contains__)
    if _unseen.references and not rivals:  # else its outputs are not yet its own
        _copy_unseen(work)


def _copy_unseen(work: Work) -> None:
    """By rule 4 of `buffers/marks.py`."""
    written = work.operands.written
    others = (each for each in _unseen if each.runner is not work.runner)
    results = [it for each in others if each.operands.written.meets(written) for it in each.outs]
    if arrays := results and Footprint(results).arrays:
        work.replaced = [(out, out.copy()) for out in written.arrays if overlap([out], arrays)]
        work.attend()


def _take_over(work: Work, other: Work, is_promised: bool) -> None:
    """Rule 3. A functional result `is_promised` to wait for its call at its first use."""
    if not entering.may_enter(other.runner):
        raise InputError("a signal's handler cannot use a tensor of the call that it interrupted")
    if not (is_promised or other.has_ended):
        raise InputError(OWNED)
    work.follow([other])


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
    for result in operands.unawaited:  # which may be another backend's
        result.trigger_wait()
    for each in _unfinished.near(operands):
        if each.operands.clashes(operands):
            each.wait()


class Order:
    """One process group's calls."""

    def __init__(self, most_open: int = MAX_OPEN_PARTS) -> None:
        self._most_open = most_open
        self._lock = threading.Lock()
        self._open: dict[Work, None] = {}  # the collectives that have started, oldest first
        self._backlogs: dict[Hashable, Backlog] = {}
        self._collectives, self.messages = Usher(), Usher()  # only the first's job may block
        self.unended_collectives: dict[Work, None] = {}
        self.unended_messages: dict[Work, None] = {}
        self._last_ended = Bell()  # of either kind
        self.marks = Marks()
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
            _enter(work, [])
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
        if not failed:
            if work.is_unseen:
                _unseen.add(work)
            _unfinished.discard(work)
        registry.note_end(work)
        unended = self.unended_messages if work.doom else self.unended_collectives
        unended.pop(work, None)
        if self._last_ended.waiters and not unended:
            self._last_ended.ring()

    def let_end(self, collectives: bool, messages: bool) -> None:
        """Rule 4, for the kinds of calls that have all failed or are about to."""

        kinds = [self.unended_collectives] * collectives + [self.unended_messages] * messages
        for work in self._open.copy() if collectives else ():
            work.attend()
        if self._last_ended.until(lambda: not any(kinds), MARKING_S):
            return
        for unended in kinds:
            for work in list(unended)[ALWAYS_MARKED:]:
                work.forgo_mark()
        left = math.inf
        while left > (left := sum(map(len, kinds))) > 0:
            self._last_ended.until(lambda: not any(kinds), ENDING_S)

    def excuse(self, any_thread: bool) -> None:
        """Rule 2."""
        thread = threading.current_thread()
        for work in _unfinished:
            is_told = work.runner.order is self and (any_thread or work.thread is thread)
            if is_told and work.has_ended:
                registry.note_excused(work)
                _unfinished.discard(work)
            elif is_told:
                work.forgo_mark()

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
