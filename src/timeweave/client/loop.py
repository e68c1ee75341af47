"""`run`: the loop of a job that outlives its ranks. The library owns the order of a step.

1. The arrays that a program passes in count only in its launch's first generation. With
   `restore`, they count only once every rank has said there that it has no checkpoint.
2. Each generation begins by coming to one state: see `recovery`.
3. A step is `compute`, then one commit of the whole launch, then `apply`. A reform settles that
   commit and nothing else: the step is applied if the commit counts, and otherwise repeated.
4. Any failure ends the generation, with its subgroups and messages.
5. A process that was not in the generation before holds nothing.
6. `run` returns only once it has seen that all ranks' digests agree.
7. A sharded state makes steps only while the launch has all of its ranks.
"""

from __future__ import annotations

import dataclasses
import logging
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import cache, partial
from math import inf
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from timeweave.client.environment import Identity, count_spares
from timeweave.client.group import Group, connect
from timeweave.client.idle import Deserted, Idle
from timeweave.client.joining import Joiner
from timeweave.client.lookout import Lookout
from timeweave.client.parting import compare_replicas
from timeweave.client.recovery import Keeper, Replicas, Restore, share_flag
from timeweave.client.reformed import Reformed
from timeweave.client.shards import Shards
from timeweave.client.state import Number, State
from timeweave.errors import (
    CollectiveError,
    InputError,
    JobEnded,
    OutcomeUnknown,
    SpareUnused,
    StateError,
)
from timeweave.remote.rendezvous import Answer, Join, name_ranks

T = TypeVar("T")
Update = TypeVar("Update")

MAX_FAILURES = 20  # in a row with no step between, which no passing fault explains
RETRY_S = 0.1  # before asking again to join, or whether a missing rank has come
ANNOUNCE_S = 10.0  # for telling the controllers of the end, which may need a new leader
AWAITING = (
    "the job lacks %s, and waits up to %.0f s for a spare, "
    "or for a replacement with TIMEWEAVE_LAUNCH_ID=%s"
)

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
    spares: int | None = None,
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
    - `spares` is how many of the launch's last ranks wait to take a lost host's place.
    - `min_size` is as in `Group.reform`.
    - `rejoin_timeout_s` is how long a rank tries to rejoin a launch that shows no sign of life.

    Raises StateError if the ranks' states differ or are lost, JobEnded on a rank that comes back
    after the end, and CollectiveError if the job cannot go on. Other exceptions pass through.
    """
    if not isinstance(state, State):
        raise InputError(f"state must be a timeweave.State, not {type(state).__name__}")
    last = read_steps(steps)
    with (
        joined(spares, rejoin_timeout_s, keywords) as group,
        closing(Loop(group, state, last, restore, on_failure, min_size, rejoin_timeout_s)) as loop,
    ):
        while loop.begin_step():
            _step(loop, compute, apply)


def _step(
    loop: Loop, compute: Callable[[Group, State], Update], apply: Callable[[State, Update], object]
) -> None:
    try:
        loop.state.lock()
        try:
            update = compute(loop.group, loop.state)
            loop.group._finish_calls()
        finally:
            loop.state.unlock()
    except CollectiveError as error:
        loop.fail(error)
    else:
        if loop.commit():
            apply(loop.state, update)


def read_steps(steps: int | None) -> float:
    if steps is not None and not (isinstance(steps, int | np.integer) and steps >= 0):
        raise InputError(f"steps is {steps!r}, not a whole number of at least 0")
    return inf if steps is None else steps


@contextmanager
def joined(
    spares: int | None,
    rejoin_timeout_s: float,
    keywords: dict[str, Any],
    keeps_ranks: bool = False,
    on_replaced: Callable[[], object] | None = None,
) -> Iterator[Group]:
    """The launch's group, once it has admitted this process. A spare waits here.

    With `keeps_ranks`, a process that has held ranks never takes others. It calls `on_replaced`
    once it hears that a spare has taken its own.
    """
    if not rejoin_timeout_s >= 0:
        raise InputError(f"rejoin_timeout_s is {rejoin_timeout_s}, not a number of at least 0")
    if not keywords.get("can_reform", True):
        raise InputError("run() reforms after a failure, so it cannot take can_reform=False")
    key: tuple[str, tuple[int, ...]] = "", ()

    def join(identity: Identity, request: Join) -> Group:
        nonlocal key, spares
        spares = count_spares(spares, identity)
        identity = dataclasses.replace(identity, size=identity.size - spares)
        key, joiner = (stem := request.group.rpartition(":")[0], request.ranks), Joiner(identity)
        request = replace(request, group=f"{stem}:run{own_endings()[key]}", spares=spares)
        request = replace(request, launch_size=identity.size, keeps_ranks=keeps_ranks)
        ask = partial(joiner.join, replace(request, admit=True))
        joiner.on_answer = Idle(on_replaced).hear
        admission = _persist(joiner, ask, rejoin_timeout_s, has_launch=False)
        group = Group(identity, request, admission)
        group._joiner.on_answer = joiner.on_answer
        return group

    try:
        with connect(_join=join, **keywords) as group:
            yield group
    except JobEnded as error:
        own_endings()[key] += 1
        raise SpareUnused(str(error)) if spares else error from None
    own_endings()[key] += 1


def _persist(joiner: Joiner, ask: Callable[[], T], timeout_s: float, has_launch: bool) -> T:
    """Ask until it is refused for good, or its launch has shown no life for `timeout_s`."""
    due_s, told = time.monotonic() + timeout_s if has_launch else -inf, ""
    while True:
        joiner.answer = Answer()
        try:
            return ask()
        except CollectiveError as error:
            if joiner.answer.ended is not None:
                raise JobEnded(str(error)) from None
            if joiner.answer.running or (joiner.answer.may_admit and due_s == -inf):
                due_s = time.monotonic() + timeout_s
            if joiner.answer.final or isinstance(error, Deserted) or time.monotonic() > due_s:
                raise
            if has_launch and not joiner.answer.left_out and str(error) != told:
                log.warning("the job cannot go on yet: %s", told := str(error))
        time.sleep(RETRY_S)


class Loop:
    """Its caller repeats `begin_step`, computes, and then calls `fail` or `commit`."""

    def __init__(
        self,
        group: Group,
        state: State,
        steps: float,
        restore: Restore | None,
        on_failure: Callable[[CollectiveError], object] | None,
        min_size: int,
        rejoin_timeout_s: float,
    ) -> None:
        self.group, self.state, self._steps = group, state, steps
        self._restore, self._on_failure = restore, on_failure
        self._min_size, self._rejoin_timeout_s = min_size, rejoin_timeout_s
        self._keeper: Keeper = Shards(group, state) if state.sections else Replicas(group, state)
        self._lookout: Lookout | None = None  # once this generation has begun
        self._is_first, self._has_ended = group._is_first, False
        self._failures = 0  # since the last step
        group._family.is_under_run = True
        if self._is_first and group.rank == 0:
            log.info("a replacement for a rank needs TIMEWEAVE_LAUNCH_ID=%s", group.launch_id)
        self._keeper.forget()
        if self._is_first and not restore:
            state.count_as_given(group.generation)

    def begin_step(self) -> bool:
        """Returns True once the state is ready for a step, and False once the job has ended."""
        if self.group._family.is_applying:
            origin, step = self.state.number
            self.state.mark(Number(origin, step + 1))
            self.group._family.is_applying = False
        while not self._has_ended:
            if self.state.sections and self._lacks_ranks:
                self.await_ranks()
                continue
            try:
                if self._prepare():
                    self.group._channel.has_step_to_commit = True
                    return True
            except CollectiveError as error:
                self.fail(error)
            else:
                if not self._has_ended:
                    self._next_generation(None)
        return False

    def commit(self) -> bool:
        """Whether the step counts. If so, the caller must apply it. Its calls must have ended."""
        assert self._lookout
        self._keeper.note_copies()
        commit = None
        try:
            commit = self._lookout.start_commit()
            commit.wait()
        except CollectiveError as error:
            if self.fail(error) < (commit.step if commit else inf):
                return False
        self._failures, self.group._channel.has_step_to_commit = 0, False
        self.state.is_torn = self.group._family.is_applying = True
        return True

    def fail(self, error: CollectiveError) -> float:
        """Go on to the next generation, or raise. Returns the group's last step that counts."""
        self._failures += 1
        if isinstance(error, InputError) or self.group._closed:
            raise error
        if self._failures >= MAX_FAILURES:
            raise CollectiveError(
                f"step {self.state.step} failed {MAX_FAILURES} times in a row: {error}"
            ).with_fields(error) from error
        self.group.abort(str(error))
        if self._on_failure:
            self._on_failure(error)
        return self._next_generation(error)

    def await_ranks(self) -> None:
        """Rule 7. Returns once the launch has all of its ranks, or has ended."""
        until_s, told = time.monotonic() + self._rejoin_timeout_s, ""
        while self._lacks_ranks and not self._has_ended:
            missing = name_ranks(set(range(self.group._identity.size)) - set(self.group.members))
            if missing != told and self.group.rank == 0:
                left_s = max(until_s - time.monotonic(), 0)
                log.warning(AWAITING, told := missing, left_s, self.group.launch_id)
            try:
                somebody_waits = self._look_out(until_s)
            except CollectiveError as error:
                self.fail(error)
                continue
            if not somebody_waits:
                raise CollectiveError(
                    f"the state is sharded, and no spare or replacement took {missing} "
                    f"within {self._rejoin_timeout_s:g} s"
                )
            self._next_generation(None)

    def end_early(self, digests: list[int] | None) -> None:
        """For a caller that has stopped making steps. Raises unless all did so, with one state."""
        if self._has_ended:
            return
        self.close()
        self.group._family.is_applying = False
        calls = self.group.awaited
        calls.label = f"the end of a loop that was left at step {self.state.step}"
        try:
            calls.barrier().wait()
            compare_replicas(self.group, self.state, digests)
        except CollectiveError as error:
            raise CollectiveError(
                f"this rank left the loop at step {self.state.step}, and not all did: {error}"
            ).with_fields(error) from error
        self._announce_end()

    def close(self) -> None:
        if self._lookout:
            self._lookout.close()
        self._lookout, self.group._channel.has_step_to_commit = None, False

    def _prepare(self) -> bool:
        """False if the job has ended, or a process waits to be admitted."""
        group, state, keeper = self.group, self.state, self._keeper
        if not self._lookout:
            state.rank = group.members[group.rank]
            keeper.recover(self._restore, self._is_first)
            if state.step > self._steps:
                raise StateError(
                    f"the state is at step {state.step}, but this rank stops at {self._steps}"
                )
            self._lookout = Lookout(group)
        keeper.start_copies()
        if state.step < self._steps and not self._lookout.somebody_waits:
            return True
        group._finish_calls()  # so that a host which now leaves takes no step with it
        keeper.note_copies()
        if state.step == self._steps:
            keeper.compare()
            self._announce_end()
        return False

    def _announce_end(self) -> None:
        group = self.group
        if group.hosts.index(group._identity.host) == group.rank:
            group._channel.seat.announce_end(group.generation, ANNOUNCE_S)
        self._has_ended = True

    @property
    def _lacks_ranks(self) -> bool:
        return self.group.size < self.group._identity.size

    def _look_out(self, until_s: float) -> bool:
        """Whether a process came to be admitted, before any rank's time was over."""
        self._lookout = lookout = Lookout(self.group)
        while not any(share_flag(self.group, time.monotonic() > until_s)):
            time.sleep(RETRY_S)
            lookout.start_commit().wait()
            if lookout.somebody_waits:
                return True
        return False

    def _next_generation(self, failure: CollectiveError | None) -> float:
        group, generation = self.group, self.group.generation
        self.close()
        group._close_subgroups(str(failure or "its generation has ended"))
        self._keeper.note_copies()
        self._is_first = is_unknowable = False
        held = self._keeper.holdings()
        holds = tuple(part for part, is_held in enumerate(held) if is_held)
        ask = partial(group._reform, self._min_size, admit=True, parts=len(held), holds=holds)

        def reform() -> Reformed:
            """A minority may never learn whether a commit counts that lost ranks have applied.

            Each of its ranks then holds the update, so they apply it too.
            """
            nonlocal is_unknowable
            if not is_unknowable:
                try:
                    return ask()
                except OutcomeUnknown:
                    is_unknowable = True
            return ask(discard=True)

        try:
            outcome = _persist(group._joiner, reform, self._rejoin_timeout_s, has_launch=True)
        except JobEnded:
            # Others may have seen this rank's digest agree with theirs, and have left.
            ended = group._joiner.answer.ended
            if ended is None or ended > generation or self.state.number.step != self._steps:
                raise
            self._has_ended = True
            return -inf
        if outcome.generation != generation + 1:
            self._keeper.forget()
            return -inf
        return outcome.committed_step + is_unknowable
