"""`run`, and how each call of it goes on from the one before.

1. All of a launch's runs are generations of one group. So the next run has the last one's members,
   with the ranks that they then held, and its spares. The controllers number the runs.
2. A run that is given an earlier run's `State` goes on from what is held of it, copies included.
3. A process that the job has left behind in an earlier run returns from that run with no state,
   since only the program's later call has the code for the present one.
4. After an exception, the next call begins a new run only if it does so on every member, and is not
   just another try to enter, or at a step whose calls or `apply` failed. Otherwise the process goes
   back into the run that it left, if it has that run's code. If that run has since ended in another
   way, a repeated call falls under rule 3.
5. Until a further run of a sharded state has made a step, an idle process waits for a place from
   within the run before: it is *behind*. If it gets one, that run returns with the lost rank's
   state, so that the program can do to it what it does between the two. The others wait meanwhile.
6. If an exception ended the run, such a process raises one of that class. So does one with no state
   if the members repeated their call, since a return might end its program's loop of tries.
"""

from __future__ import annotations

import logging
import os
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cache
from math import inf
from typing import Any

from msgspec.structs import replace

from timeweave.client import loop as loops
from timeweave.client.bystanders import Bystanders
from timeweave.client.environment import Identity
from timeweave.client.group import Group, connect
from timeweave.client.idle import Deserted, Idle, Overtaken, longest_rest_s
from timeweave.client.joining import Joiner
from timeweave.client.loop import Loop, Update
from timeweave.client.recovery import Keeper, Restore, digest_of
from timeweave.client.resting import Rest
from timeweave.client.state import State
from timeweave.errors import (
    CollectiveError,
    InputError,
    JobEnded,
    SpareUnused,
    StateError,
    TimeweaveError,
)
from timeweave.model.custody import NOT_HELD, Stop
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import POLL_S, Answer, Join

ASK_EVERY_S = 0.5
UNSEEN_S = 3.0  # in which an agent tells the controllers of a rank that rests
UNANSWERED_S = 30.0  # after which no controller is taken to mean no further run
BEHIND = "the job is in a later run(), so %d earlier call(s) here may return with no state"
DOUBTFUL = (
    "this process and the job left run() at step {}, by exceptions of different classes, so it "
    "cannot tell whether this call repeats that run or begins the next: start it again"
)
FAILED = "the job has ended in an error: a rank's program failed after run() had returned"
LOST = "the job's ranks were lost after a run(), and nothing shows whether it had finished"
RESTARTED = (
    "every rank has gone since an earlier run() ended, so the job's state is lost, "
    "and nothing shows whether it had finished: if not, start it with a new launch id"
)

log = logging.getLogger(__name__)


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
      It is called whenever no rank holds the state, as when the launch starts.
    - `on_failure(error)` is told of each failure that ends a generation.
    - `spares` is how many of the launch's last ranks wait to take a lost host's place.
    - `min_size` is as in `Group.reform`.
    - `rejoin_timeout_s` is how long a rank tries to rejoin a launch that shows no sign of life,
      and how long the job waits for a rank that it cannot do without.

    If the job is in a later `run` already, this one returns at once, and `state.rank` is -1.
    Raises StateError if the ranks' states differ or are lost, JobEnded on a rank that comes back
    after the end, and CollectiveError if the job cannot go on. Other exceptions pass through.
    """
    if not isinstance(state, State):
        raise InputError(f"state must be a timeweave.State, not {type(state).__name__}")
    last = loops.read_steps(steps)
    loops.check_options(rejoin_timeout_s, keywords)
    course: Course | None = None
    code, is_touched = (compute, apply), state.is_touched
    options = restore, on_failure, min_size, rejoin_timeout_s

    def join(identity: Identity, request: Join) -> Group:
        nonlocal course
        is_new_call = not course
        course = Course.of(identity, first := loops.first_request(identity, request, spares))
        if is_new_call:
            course.note_call(state, last)
        return course.enter(identity, first, state, code, last, min_size, rejoin_timeout_s)

    def take_part() -> None:
        loop, has_ended, has_failed = None, False, False
        try:
            with ExitStack() as stack:
                group = stack.enter_context(connect(_join=join, **keywords))
                assert course
                keeper = course.keeper(state, bool(restore), code)
                keeper.is_touched |= is_touched
                with closing(loop := Loop(group, state, last, *options, keeper)):
                    while loop.begin_step():
                        loops.make_step(loop, compute, apply)
                has_ended = True
                if keeper.is_behind:
                    course.keep_place()
                    stack.pop_all()
        except TimeweaveError:
            has_failed = True
            raise
        finally:
            if course:
                course.leave()
            if loop:
                loop.undo()
                keeper.rest()
            if course and not has_failed:  # first, since a look at the arrays and code can be long
                course.rest(has_ended)
            if loop:
                keeper.note_arrays(as_compared=has_ended, has_restore=bool(restore))

    def follow(course: Course) -> None:
        """Rules 3, 5 and 6."""
        stop = course.stops.get(course.run)
        state.pass_over(step := stop.step if stop else steps)
        course.finish(has_taken_part=False)
        error = _like_that_of(stop) if stop else None
        if state.sections and course.is_opening and (error is not None or not stop):
            with course.being_behind(state, last), suppress(JobEnded, Overtaken):
                take_part()
            if state.number == NOT_HELD:
                state.pass_over(step)
        if stop and error is not None and (stop.is_repeated or state.number != NOT_HELD):
            # A default in place of the members' value must not reach a rank's state.
            raise (error if state.number == NOT_HELD else _bare(error)) from None

    while True:
        try:
            take_part()
            assert course
            course.finish(has_taken_part=True)
        except JobEnded as error:
            if not course:
                raise
            if (present := course.await_next_run(rejoin_timeout_s)) is None:
                course.miss_the_end()
                raise SpareUnused(str(error)) if course.first.spares else error from None
            if present <= course.run:
                continue
            follow(course)
        except BaseException as error:
            if course and not isinstance(error, TimeweaveError):
                course.interrupt(error, last, state.step)
            raise
        finally:
            state.hand_back()
        return


def _named(kind: type) -> int:
    return digest_of(f"{kind.__module__}.{kind.__qualname__}".encode()) >> 1


def _like_that_of(stop: Stop) -> Exception | None:
    """With no arguments. None if this process has no such class."""
    kinds = [Exception]
    for kind in kinds:
        kinds += reversed(type.__subclasses__(kind))
        with suppress(TypeError):
            if _named(kind) == stop.error:
                error = kind.__new__(kind)
                with suppress(Exception):  # it may need arguments
                    error = kind()
                error.add_note(f"this ended run() on the job's members, at step {stop.step}")
                return error
    return None


def _bare(like: Exception) -> Exception:
    error = type(like).__new__(type(like))
    error.add_note(like.__notes__[-1])
    return error


def _comes_of_a_call(error: BaseException | None) -> bool:
    return error is not None and (
        isinstance(error, CollectiveError) or _comes_of_a_call(error.__context__)
    )


def _sources(functions: Any) -> list[object]:
    """The same for closures that are made anew for each try."""
    return [getattr(each, "__code__", type(each)) for each in functions]


@cache
def own_courses() -> dict[tuple[object, ...], Course]:
    return {}


os.register_at_fork(after_in_child=own_courses.cache_clear)


class Course:
    """One process's way through the runs of a launch."""

    def __init__(self, key: tuple[object, ...], identity: Identity, first: Join) -> None:
        self._key, self._identity, self.first = key, identity, first
        self._start_afresh()

    def _start_afresh(self) -> None:
        self.run = 0  # that it is in, or asks for next
        self._present = 0  # the run that the job was last heard to be in
        self._opening = -1  # that run, if it had yet to make a step with its shards
        self._is_behind = False
        self._cut_short: tuple[object, float] | None = None  # a call's state and steps, meanwhile
        self._awaited_in: Group | None = None  # where it was behind
        self._place = self.first  # its ranks, and the generation that it was last in
        self._idle: Idle | None = None  # of its last wait for a place
        self._last_joiner: Joiner | None = None  # whose ticket a reform may have admitted
        self._group: Group | None = None
        self._keeper: Callable[[], Keeper | None] = lambda: None  # of the last run
        self._keepers: weakref.WeakSet[Keeper] = weakref.WeakSet()  # of all runs
        self.stops: dict[int, Stop] = {}  # by run
        self._raised_at: float | None = None  # the `steps` of a run that an exception ended
        self._unsure: Stop | None = None  # its own, until it knows whether that ended the run
        self._bystanders = Bystanders()
        self._has_failed = False  # a call, which led to that exception
        self._resting: Rest | None = None

    @classmethod
    def of(cls, identity: Identity, first: Join) -> Course:
        """A process that is a whole launch has nobody to go on with, and needs none kept."""
        stem, courses = first.group.rpartition(":")[0], own_courses()
        key = identity.state.path, stem, first.launch_id, first.ranks, identity.size, first.spares
        for other in [it for it in list(courses.values()) if it._key != key]:
            if (other.first.host, other.first.ranks) == (first.host, first.ranks):
                other._stop_resting()
        course = cls(key, identity, first)
        return course if course._is_alone else courses.setdefault(key, course)

    @property
    def _is_alone(self) -> bool:
        return len(self.first.ranks) == self._identity.size

    @property
    def _is_late(self) -> bool:
        """Whether it was started again, and has not seen the job in its last run."""
        has_seen_it = self._place.generation >= 0 or (self._idle and self._idle.has_seen_the_run)
        return not (self.first.is_spare or has_seen_it)

    @property
    def is_opening(self) -> bool:
        return self.run == self._opening

    @contextmanager
    def being_behind(self, state: State, steps: float) -> Iterator[None]:
        self._is_behind = True
        try:
            yield
        except BaseException:
            if state.number == NOT_HELD and steps < inf:
                self._cut_short = weakref.ref(state), steps
            raise
        finally:
            self._is_behind = False

    def note_call(self, state: State, steps: float) -> None:
        if self._cut_short == (weakref.ref(state), steps):  # it repeats a call that was counted
            self.run -= 1
        self._cut_short = None
        if self._resting:
            self._resting.has_ended = False
        self._bystanders.note_call(state, self.run + (self._raised_at is not None))

    def keep_place(self) -> None:
        """Its group stays open until the program's next call."""
        self._awaited_in, self._group = self._group, None

    def enter(
        self,
        identity: Identity,
        first: Join,
        state: State,
        code: tuple[object, ...],
        steps: float,
        min_size: int,
        timeout_s: float,
    ) -> Group:
        """`first` has the keywords of this call."""
        if self.run < self._present:
            raise JobEnded("its run has ended")
        if self._awaited_in:
            self._group, self._awaited_in = self._awaited_in, None
            with suppress(CollectiveError), self._group:
                loops.meet(self._group, timeout_s)
            self.leave()
        since_s, place, keeper = time.monotonic(), self._place, self._kept(state)
        raised_at, last = self._raised_at, self._keeper()
        has_its_code = not last or _sources(last.code) == _sources(code)
        is_repeated = bool(keeper and keeper is last and has_its_code and raised_at == steps)
        is_retry = is_repeated and (self._has_failed or state.is_torn)
        may_stay = raised_at is not None and not is_retry
        if is_repeated and place.run < self.run:  # it had yet to enter, and so asks as before
            del self.stops[self.run]
            may_stay = self._unsure is not None
            self.run -= may_stay
        elif is_repeated:
            self.stops[self.run] = self.stops[self.run]._replace(is_repeated=True)
        if keeper:
            keeper.reopen(code, self.run + may_stay)
        self._unsure = self.stops.get(self.run) if may_stay else None
        self.run, self._raised_at = self.run + may_stay, None
        if keeper and self.run > place.run:  # a step of that run cannot be made again in this one
            keeper.floor = max(keeper.floor, state.number)
        request = replace(first, group=place.group, ranks=place.ranks, run=self.run)
        asked = replace(request, may_stay=may_stay, min_size=min_size, departure=Departure.EXITED)
        asked = replace(
            asked, generation=place.generation, launch=place.launch, progress=place.progress
        )
        if self._last_joiner and is_repeated:
            asked = self._last_joiner.with_open_attempt(asked)

        def ask() -> Join:
            custody = loops.custody_of(keeper, since_s, timeout_s)
            custody = replace(custody, stop=self.stops.get(self.run - 1), written=state.written)
            custody = replace(custody, is_pinned=self._bystanders.hold_up_a_drain(state))
            return replace(asked, custody=custody)

        self._stop_resting()
        try:
            idle = self._idle = Idle(request, timeout_s, is_behind=self._is_behind)
            self._group = loops.enter(identity, request, timeout_s, idle, ask, self._note_joiner)
        except loops.Forgotten:
            if self._is_behind:
                raise
            self.first = first
            self._start_afresh()
            self._group = loops.enter(identity, first, timeout_s, Idle(first, timeout_s))
        has_gone_back, self.run = self._group._request.run < self.run, self._group._request.run
        self.stops.pop(self.run, None)
        self._unsure = None
        if has_gone_back and keeper:
            keeper.go_back()
        if has_gone_back and not has_its_code:
            self._group.close()
            raise StateError(
                "this rank left a run() by an exception, but the others are still in it, with "
                "another compute or apply"
            )
        return self._group

    def _note_joiner(self, joiner: Joiner) -> None:
        self._last_joiner = joiner

    def keeper(self, state: State, has_restore: bool, code: object) -> Keeper:
        assert self._group
        group, admission = self._group, self._group._channel.seat.admission
        has_stayed = group._channel.seat.first.generation == self._place.generation + 1
        if keeper := self._kept(state):
            keeper.is_proven &= has_stayed
        else:
            is_founder = admission.is_first or (admission.begins_run and has_stayed)
            is_founder &= not self._is_behind
            if state.sections and self._place.ranks[0] != self.first.ranks[0]:
                is_founder = False  # its arrays may be those of either rank
            keeper = loops.new_keeper(group, state, self.first.ranks[0], is_founder, has_restore)
        state.keeper, self._keeper, keeper.code = keeper, weakref.ref(keeper), code
        keeper.run, keeper.is_behind = self.run - self._is_behind, self._is_behind
        keeper.bystanders = self._bystanders
        self._keepers.add(keeper)
        return keeper

    def _kept(self, state: State) -> Keeper | None:
        return state.keeper if state.keeper in self._keepers else None

    def leave(self) -> None:
        """Its group is closed."""
        if group := self._group:
            self._place = group._channel.seat.request(progress=group._channel.ledger.progress)
            self._group, self._last_joiner = None, group._joiner
            loops.note_ending(self.first)

    def finish(self, has_taken_part: bool) -> None:
        self.run += 1
        if not has_taken_part:
            for keeper in self._keepers:
                keeper.is_stale = True

    def interrupt(self, error: BaseException, steps: float, step: int) -> None:
        if self._place.generation >= 0:
            self._raised_at, self.stops[self.run] = steps, Stop(step, _named(type(error)))
            self._has_failed = _comes_of_a_call(error)

    def miss_the_end(self) -> None:
        """If the program goes on to another run, so may the job."""
        self._raised_at, self._keeper = inf, lambda: None
        self._keepers.clear()
        if self._place.generation < 0:
            loops.note_ending(self.first)

    def await_next_run(self, timeout_s: float) -> int | None:
        """The run that the job is in, or None if its ranks exit, or begin none in time."""
        if self.run < self._present:
            return self._present
        joiner, question = Joiner(self._identity), replace(self._place, asks_run=True)
        start_s = answered_s = seen_s = time.monotonic()
        told, lost_s = Answer(), -inf
        with closing(joiner):
            while True:
                answer, now_s = joiner.ask_once(question, POLL_S), time.monotonic()
                if self._unsure and answer.noted:
                    if self._unsure.is_doubtful_beside(jobs := answer.stops.get(self.run - 1)):
                        raise StateError(DOUBTFUL.format(self._unsure.step)) from None
                    if self._unsure.is_retry_beside(jobs):  # rule 4
                        self.run -= 1
                        del self.stops[self.run]
                    self._unsure = None
                if answer.running:
                    if (behind := answer.run - self.run) > 0:
                        log.warning(BEHIND, behind)
                    self._present = answer.run
                    self._opening = answer.run if answer.is_opening else -1
                    self.stops |= answer.stops
                    return answer.run
                if answer.restarted and not (answer.resting or self.first.is_spare):
                    raise StateError(RESTARTED) from None
                if answer.noted:
                    told, answered_s = answer, now_s
                if answer.resting or not (answer.noted or told.is_host_lost):
                    seen_s = now_s
                lost_s = now_s if told.is_host_lost else lost_s
                rest_s = longest_rest_s(self._place, self.run, timeout_s)
                if now_s > min(seen_s + UNSEEN_S, answered_s + UNANSWERED_S, start_s + rest_s):
                    if answer.unfinished and self._is_late:
                        raise StateError(RESTARTED) from None
                    if told.failed:
                        raise Deserted(FAILED) from None
                    if now_s > lost_s + UNSEEN_S:  # an agent may be heard before its ranks are
                        return None
                    if told.is_host_lost and now_s > seen_s + timeout_s:
                        raise Deserted(LOST) from None
                time.sleep(ASK_EVERY_S)

    def rest(self, has_ended: bool) -> None:
        if self._place.generation >= 0 and not (self._is_alone or self._is_behind or self._resting):
            self._resting = Rest(self._identity, self._place, has_ended)

    def _stop_resting(self) -> None:
        if self._resting:
            self._resting.end()
        self._resting = None
