"""`run`: the loop of a job that outlives its ranks. The library owns the order of a step.

1. The arrays that a program passes in count only in its launch's first generation. With
   `restore`, they count only once every rank has said there that it has no checkpoint.
2. Each generation begins by coming to one state: see `recovery`.
3. A step is `compute`, then one commit of the whole launch, then `apply`. A reform settles that
   commit and nothing else: the step is applied if the commit counts, and otherwise repeated.
4. Any failure ends the generation, with its subgroups and messages.
5. A process that was not in the generation before holds nothing.
6. `run` returns only once it has seen that all ranks' digests agree.
"""

from __future__ import annotations

import logging
import os
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from functools import cache, partial
from math import inf
from typing import Any, Generic, TypeVar

import numpy as np
from msgspec.structs import replace

from timeweave.client.environment import Identity
from timeweave.client.group import Group, connect
from timeweave.client.joining import Joiner
from timeweave.client.lookout import Lookout
from timeweave.client.recovery import Restore, compare, recover
from timeweave.client.reformed import Reformed
from timeweave.client.state import NOT_HELD, Number, State
from timeweave.errors import CollectiveError, InputError, JobEnded, OutcomeUnknown, StateError
from timeweave.remote.rendezvous import Answer, Join

T = TypeVar("T")
Update = TypeVar("Update")

MAX_FAILURES = 20  # in a row with no step between, which no passing fault explains
RETRY_S = 0.1  # before asking to join again
ANNOUNCE_S = 10.0  # for telling the controllers of the end, which may need a new leader

log = logging.getLogger(__name__)


@cache
def own_endings() -> Counter[tuple[str, tuple[int, ...]]]:
    """How many runs this process has seen end, by launch and ranks. Each has a group's name."""
    return Counter()


os.register_at_fork(after_in_child=own_endings.cache_clear)


def run(
    state: State,
    compute: Callable[[Group, State], Update],
    apply: Callable[[State, Update], object],
    steps: int | None = None,
    *,
    restore: Restore | None = None,
    on_failure: Callable[[CollectiveError], object] | None = None,
    min_size: int = 0,
    rejoin_timeout_s: float = 300.0,
    **keywords: Any,
) -> None:
    """Connect, with `connect`'s keywords, and make steps until `state.step` is `steps`.

    `compute(group, state)` makes any calls and returns an update. It may be repeated, and cannot
    write the state. `apply(state, update)` makes no calls, and runs once for each step that counts.
    The job goes on without ranks that are lost, and they get the state when they come back.

    - `restore(state)` fills the arrays from a checkpoint and returns its step, or returns None.
      It is called as the launch starts, and whenever no rank holds the state.
    - `on_failure(error)` is told of each failure that ends a generation.
    - `min_size` is as in `Group.reform`.
    - `rejoin_timeout_s` is how long a rank tries to rejoin a launch that shows no sign of life.

    Raises StateError if the ranks' states differ or are lost, JobEnded on a rank that comes back
    after the end, and CollectiveError if the job cannot go on. Other exceptions pass through.
    """
    if not isinstance(state, State):
        raise InputError(f"state must be a timeweave.State, not {type(state).__name__}")
    if steps is not None and not (isinstance(steps, int | np.integer) and steps >= 0):
        raise InputError(f"steps is {steps!r}, not a whole number of at least 0")
    if not rejoin_timeout_s >= 0:
        raise InputError(f"rejoin_timeout_s is {rejoin_timeout_s}, not a number of at least 0")
    if not keywords.get("can_reform", True):
        raise InputError("run() reforms after a failure, so it cannot take can_reform=False")

    key: tuple[str, tuple[int, ...]] = "", ()

    def join(identity: Identity, request: Join) -> Group:
        nonlocal key
        key, joiner = (stem := request.group.rpartition(":")[0], request.ranks), Joiner(identity)
        request = replace(request, group=f"{stem}:run{own_endings()[key]}")
        ask = partial(joiner.join, replace(request, admit=True))
        return Group(identity, request, _persist(joiner, ask, rejoin_timeout_s, has_launch=False))

    try:
        with connect(_join=join, **keywords) as group:
            loop = _Loop(group, state, compute, apply, restore, min_size, rejoin_timeout_s)
            loop.run(inf if steps is None else steps, on_failure or (lambda _: None))
    except JobEnded:
        own_endings()[key] += 1
        raise
    own_endings()[key] += 1


def _persist(joiner: Joiner, ask: Callable[[], T], timeout_s: float, has_launch: bool) -> T:
    """Ask until it is refused for good, or its launch has shown no life for `timeout_s`."""
    due_s = time.monotonic() + timeout_s if has_launch else -inf
    while True:
        joiner.answer = Answer()
        try:
            return ask()
        except CollectiveError as error:
            if joiner.answer.ended is not None:
                raise JobEnded(str(error)) from None
            if joiner.answer.running or (joiner.answer.may_admit and due_s == -inf):
                due_s = time.monotonic() + timeout_s
            if joiner.answer.final or time.monotonic() > due_s:
                raise
        time.sleep(RETRY_S)


class _Loop(Generic[Update]):
    def __init__(
        self,
        group: Group,
        state: State,
        compute: Callable[[Group, State], Update],
        apply: Callable[[State, Update], object],
        restore: Restore | None,
        min_size: int,
        rejoin_timeout_s: float,
    ) -> None:
        self._group, self._state, self._restore = group, state, restore
        self._compute, self._apply = compute, apply
        self._min_size, self._rejoin_timeout_s = min_size, rejoin_timeout_s
        self._uncommitted: tuple[float, Update] | None = None  # with the step of its commit
        self._failures = 0  # since the last step

    def run(self, steps: float, on_failure: Callable[[CollectiveError], object]) -> None:
        group, state = self._group, self._state
        group._family.is_under_run = True
        if group._is_first and group.rank == 0:
            log.info("a replacement for a rank needs TIMEWEAVE_LAUNCH_ID=%s", group.launch_id)
        state.mark(NOT_HELD)
        is_first = group._is_first
        if is_first and not self._restore:
            state.count_as_given(group.generation)
        while True:
            failure = None
            try:
                recover(group, state, self._restore, is_first)
                if self._run_generation(steps):
                    return
            except CollectiveError as error:
                self._failures += 1
                if isinstance(error, InputError) or group._family.is_applying or group._closed:
                    raise
                if self._failures >= MAX_FAILURES:
                    raise CollectiveError(
                        f"step {state.step} failed {MAX_FAILURES} times in a row: {error}"
                    ) from error
                group.abort(str(error))
                on_failure(failure := error)
            is_first = False
            try:
                self._next_generation(failure)
            except JobEnded:
                # Others have seen this rank's digest agree with theirs, and have left.
                ended = group._joiner.answer.ended
                if ended is not None and ended <= group.generation and state.number.step == steps:
                    return
                raise

    def _run_generation(self, steps: float) -> bool:
        """Returns whether the job has ended. If not, a rank waits to be admitted."""
        group, state = self._group, self._state
        if state.step > steps:
            raise StateError(f"the state is at step {state.step}, but this rank stops at {steps}")
        with closing(Lookout(group)) as lookout:
            while state.step < steps:
                if lookout.somebody_waits:
                    return False
                self._step(lookout)
        compare(group, state)
        if group.hosts.index(group._identity.host) == group.rank:
            group._channel.seat.announce_end(group.generation, ANNOUNCE_S)
        return True

    def _step(self, lookout: Lookout) -> None:
        group, state = self._group, self._state
        state.lock()
        try:
            update = self._compute(group, state)
            group._finish_calls()
        finally:
            state.unlock()
        commit = lookout.start_commit()
        self._uncommitted = commit.step, update
        commit.wait()
        self._advance(update)

    def _advance(self, update: Update) -> None:
        state, family = self._state, self._group._family
        origin, step = state.number
        self._uncommitted, self._failures, family.is_applying = None, 0, True
        state.is_torn = True
        self._apply(state, update)
        state.mark(Number(origin, step + 1))
        family.is_applying = False

    def _next_generation(self, failure: CollectiveError | None) -> None:
        group, generation = self._group, self._group.generation
        group._close_subgroups(str(failure or "its generation has ended"))
        is_unknowable = False

        def reform() -> Reformed:
            """A minority may never learn whether a commit counts that lost ranks have applied.

            Each of its ranks then holds the update, so they apply it too.
            """
            nonlocal is_unknowable
            if not is_unknowable:
                try:
                    return group._reform(self._min_size, admit=True)
                except OutcomeUnknown:
                    is_unknowable = True
            return group._reform(self._min_size, admit=True, discard=True)

        outcome = _persist(group._joiner, reform, self._rejoin_timeout_s, has_launch=True)
        uncommitted, self._uncommitted = self._uncommitted, None
        if outcome.generation != generation + 1:
            self._state.mark(NOT_HELD)
        elif uncommitted and uncommitted[0] <= outcome.committed_step + is_unknowable:
            self._advance(uncommitted[1])
