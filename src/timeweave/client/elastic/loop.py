"""The loop of a job that outlives its ranks. The library owns the order of a step.

1. The arrays that a program passes in count only in a run's first generation. With `restore`, they
   count only once every rank has said that it has no checkpoint, or if an earlier launch made them.
2. Each generation begins by coming to one state: see `recovery`.
3. A step is `compute`, then one commit of the whole launch, then `apply`. A reform settles that
   commit and nothing else: the step is applied if the commit counts, and otherwise repeated.
4. Any failure ends the generation, with its subgroups and messages.
5. A process tells each reform what it holds, and keeps that if it is left out.
6. A run ends only once it has seen that all ranks' digests agree.
7. A launch with spares or a sharded state makes steps only while it has all of its ranks. Without
   shards, `min_size` lifts that.
8. A generation begins in the same way on all ranks, whatever each has been through before.
9. `state.rank` names a rank only while the process is known to hold that rank's current state.
"""

from __future__ import annotations

import dataclasses
import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from typing import Any, TypeVar, cast

import numpy as np
from msgspec.structs import replace

from timeweave.agent.ipc import MAX_TIMEOUT_S
from timeweave.client.elastic.idle_spare import Deserted, Idle, find_launch
from timeweave.client.elastic.newcomers import Lookout
from timeweave.client.elastic.recovery import (
    Keeper,
    Misfits,
    Replicas,
    Restore,
    Unsearched,
    share_flag,
)
from timeweave.client.elastic.shards import Shards
from timeweave.client.elastic.state import State
from timeweave.client.group import Group, connect
from timeweave.client.reformed import Reformed
from timeweave.client.session.agent_socket import Revoked
from timeweave.client.session.environment import (
    Identity,
    count_spares,
    read_replace_sick,
    this_process,
)
from timeweave.client.session.joining import Admission, Joiner
from timeweave.client.session.pending import owed_callbacks
from timeweave.client.session.rejoining import Rejoining
from timeweave.errors import (
    CollectiveError,
    InputError,
    JobEnded,
    OutcomeUnknown,
    SpareUnused,
    StateError,
)
from timeweave.model.cause import Cause, Kind
from timeweave.model.custody import NOT_HELD, Custody, Number
from timeweave.model.membership import SILENCE_S
from timeweave.remote.rendezvous import POLL_S, RUN, Answer, Join, Referral, family_of, name_ranks

T = TypeVar("T")
Update = TypeVar("Update")

MAX_FAILURES = 20  # in a row with no step between, which no passing fault explains
RETRY_S = 0.1  # before asking again to join, or whether a missing rank has come
CALLBACK_S = 1e-4  # between looks at whether other threads have run a step's callbacks
LEAVING_S = 20.0  # for the open calls of a rank that has raised, whose peers may be waiting for it
ANNOUNCE_S = 10.0  # for telling the controllers of the end, which may need a new leader
IN_TOUCH_S = 3 * POLL_S  # for which the controllers' word stands that a rank is up to date
AWAITING = (
    "the job lacks %s, and waits up to %.0f s for a spare, "
    "or for a replacement with TIMEWEAVE_LAUNCH_ID=%s"
)
NO_SHRINKING = "a launch with spares goes on with fewer ranks only if run() is given min_size"
ONE_RUN = (
    "a launch makes one run(), and this process has made it. Put all arrays in one State, call "
    "run() once, with the last step or `until`, and let compute() and apply() choose each phase "
    "by state.step. Move any change between two runs into apply(). "
    "A separate job needs another `launch` name. See docs/elastic.md#phases"
)

launches_run: set[tuple[object, ...]] = set()

log = logging.getLogger(__name__)


class _Referred(Exception):
    """The controllers have said which launch this process belongs to."""


def make_step(
    loop: Loop, compute: Callable[[Group, State], Update], apply: Callable[[State, Update], object]
) -> None:
    try:
        loop.state.lock()
        try:
            update = compute(loop.group, loop.state)
            loop.finish_calls()
        finally:
            loop.state.unlock()
    except CollectiveError as error:
        loop.fail(error)
    except Exception:
        _let_collectives_end(loop.group, time.monotonic() + LEAVING_S)
        raise
    else:
        if loop.commit():
            try:
                loop.state.is_applying = True
                apply(loop.state, update)
            finally:
                loop.state.is_applying = False


def _let_collectives_end(group: Group, due_s: float) -> None:
    """An abort would fail a slower rank's step before it had met the same exception."""
    for call in group._channel.ledger.open.copy():
        with suppress(CollectiveError):
            call.pending.let_end(max(due_s - time.monotonic(), 0))
    for subgroup in group._subgroups:
        if not (subgroup._closed or family_of(subgroup._request.group)):
            _let_collectives_end(subgroup, due_s)


def read_steps(steps: int | None) -> float:
    if steps is not None and not (isinstance(steps, int | np.integer) and steps >= 0):
        raise InputError(f"steps is {steps!r}, not a whole number of at least 0")
    return inf if steps is None else steps


def first_request(identity: Identity, request: Join, spares: int | None) -> Join:
    """To enter the launch's run, given what `connect` would ask."""
    spares, stem = count_spares(spares, identity), request.group.rpartition(":")[0]
    request = replace(request, group=stem + RUN, admit=True, launched_as=request.ranks)
    return replace(request, spares=spares, launch_size=identity.size - spares)


def check_options(rejoin_timeout_s: float, keywords: dict[str, Any]) -> None:
    if not rejoin_timeout_s >= 0:
        raise InputError(f"rejoin_timeout_s is {rejoin_timeout_s}, not a number of at least 0")
    if not keywords.get("can_reform", True):
        raise InputError("run() reforms after a failure, so it cannot take can_reform=False")


@contextmanager
def joined(
    spares: int | None,
    replace_sick: bool | None,
    rejoin_timeout_s: float,
    keywords: dict[str, Any],
    state: State | None = None,
) -> Iterator[Group]:
    """Yields the group of the launch's run, once that has admitted this process.

    A spare waits here. Raises InputError if this process has been in that run before, and JobEnded
    if the run is over.
    """
    check_options(rejoin_timeout_s, keywords)
    keeps_sick = not read_replace_sick(replace_sick)
    is_spare = False  # whatever the controllers remember of its launch

    def join(identity: Identity, request: Join) -> Group:
        nonlocal is_spare
        request = replace(first_request(identity, request, spares), keeps_sick=keeps_sick)
        key = this_process(), identity.state.path, request.group, identity.launch_id, request.ranks
        if key in launches_run:
            raise InputError(ONE_RUN)
        if identity.is_added:
            place = find_launch(identity, request, rejoin_timeout_s)
            identity, request = _referred(identity, request, place)
        is_spare = request.is_spare
        group = _enter(identity, request, rejoin_timeout_s, state)
        is_spare = bool(request.spares)
        launches_run.add(key)
        return group

    try:
        with connect(_join=join, **keywords) as group:
            try:
                yield group
            finally:  # or the loop's copies of the state would wait for a collection of cycles
                group._joiner.on_answer = None
    except JobEnded as error:
        raise SpareUnused(str(error)) if is_spare else error from None


def _referred(identity: Identity, request: Join, to: Referral) -> tuple[Identity, Join]:
    request = replace(request, **to._asdict(), launched_as=to.ranks)
    return dataclasses.replace(identity, job=to.job), request


def _enter(identity: Identity, request: Join, timeout_s: float, state: State | None) -> Group:
    identity = dataclasses.replace(identity, size=request.launch_size, ranks=request.ranks)
    joiner, since_s = Joiner(identity), time.monotonic()
    idle = Idle(request, timeout_s)

    def hear(answer: Answer) -> None:
        if answer.referral:
            raise _Referred(answer.referral)
        if state is not None and (answer.may_admit or answer.ended is not None):
            state.adopt()
            state.is_behind = True  # its launch has begun without it
        idle.hear(answer)

    def ask() -> Admission:
        return joiner.join(replace(request, custody=custody_of(None, since_s, timeout_s)))

    try:
        joiner.on_answer = hear
        admission = _persist(joiner, ask, timeout_s, was_member=False)
    except _Referred as referred:
        return _enter(*_referred(identity, request, referred.args[0]), timeout_s, state)
    finally:
        joiner.close()
    group = Group(identity, request, admission)
    group._joiner.on_answer = idle.hear
    return group


def new_keeper(
    group: Group, state: State, launched_as: int, is_founder: bool, has_restore: bool
) -> Keeper:
    """Rule 1, for a state that is new to this launch."""
    state.adopt()
    holds_anothers = state.number != NOT_HELD and state.place != launched_as
    if state.sections and holds_anothers and is_founder and launched_as < group._identity.size:
        raise StateError(
            f"an earlier launch has left the shards of rank {state.place} in this State, but this "
            f"process is rank {launched_as}: use a new State, and load a checkpoint in restore()"
        )
    keeper = Shards(state) if state.sections else Replicas(state)
    state.place = launched_as if state.sections else group.members[group.rank]
    if is_founder and state.place < group._identity.size:
        keeper.found(group.generation, has_restore)
    else:
        state.mark(NOT_HELD)
    return keeper


def custody_of(
    keeper: Keeper | None,
    since_s: float,
    timeout_s: float,
    coming: Number = NOT_HELD,
    unfit: tuple[int, ...] = (),
) -> Custody:
    """For a reform that began at `since_s`. It will hold `coming` if its last commit counts."""
    limit_s = min(max(timeout_s, SILENCE_S), MAX_TIMEOUT_S)
    wait_s = max(since_s + limit_s - time.monotonic(), 0)
    if not keeper:
        return Custody(wait_s=wait_s)
    held = keeper.held(sorted({keeper.state.number, coming} - {NOT_HELD}))
    return Custody(held, keeper.floor, wait_s, unfit, bool(keeper.state.sections))


def _persist(joiner: Joiner, ask: Callable[[], T], timeout_s: float, was_member: bool) -> T:
    """Ask until it is refused for good, or its launch has shown no life for `timeout_s`."""
    rejoining, told = Rejoining(timeout_s, has_launch=was_member), ""
    while True:
        joiner.answer, joiner.rejoining = Answer(), rejoining
        try:
            return ask()
        except CollectiveError as error:
            if joiner.answer.ended is not None:
                raise (SpareUnused if joiner.answer.has_spares else JobEnded)(str(error)) from None
            rejoining.end_try()
            if joiner.answer.final or isinstance(error, Deserted | Revoked) or rejoining.is_over:
                raise
            if was_member and not joiner.answer.left_out and str(error) != told:
                log.warning("the job cannot go on yet: %s", told := str(error))
        finally:
            joiner.rejoining = None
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
        keeper: Keeper | None = None,
        until: Callable[[State], object] | None = None,
    ) -> None:
        self.group, self.state, self._steps, self._until = group, state, steps, until
        self._restore, self._on_failure = restore, on_failure
        self._min_size, self._rejoin_timeout_s = min_size, rejoin_timeout_s
        self._keeper = keeper or new_keeper(
            group, state, group._identity.ranks[0], group._is_first, bool(restore)
        )
        self._keeper.group = group
        self._lookout: Lookout | None = None  # once this generation has begun
        self._coming = NOT_HELD  # the number that the step being committed leads to
        self._has_ended = self._is_computing = False
        self._failures, self._failing_s = 0, inf  # since the last step, and when the first was
        self._unfit: tuple[int, ...] = ()  # as in `Custody`
        self._missing_s: dict[int, float] = {}  # since when it has waited for each rank
        self._member_s = -inf  # when it last knew that the job had not gone on without it
        self._hear_as_spare, group._joiner.on_answer = group._joiner.on_answer, self._hear
        group._family.is_under_run = True
        self._callbacks = owed_callbacks.setdefault(group._family, {})
        if group._is_first and group.rank == 0:
            log.info("a replacement for a rank needs TIMEWEAVE_LAUNCH_ID=%s", group.launch_id)

    def begin_step(self) -> bool:
        """Returns True once the state is ready for a step, and False once the job has ended."""
        if self.group._family.is_applying:
            if self.state.sections:
                self._keeper.require_shapes("no other rank could take it over")
            self.state.mark(self._coming)
            self.group._family.is_applying, self._coming = False, NOT_HELD
        elif not self.state.sections:  # shards are loaded in every generation
            self.undo()
        while not self._has_ended:
            why = self._why_it_waits
            try:
                if why:
                    self._keeper.take_rank(self.group.members[self.group.rank])
                    self._keeper.stand_by(self._restore, self._last_step)
                elif self._prepare():
                    self._keeper.begin_step()
                    self.group._channel.has_step_to_commit = self._is_computing = True
                    self._missing_s = {}
                    return True
            except CollectiveError as error:
                self.fail(error)
            except Misfits as misfits:
                self._turn_away(misfits)
            except Unsearched:
                self._await_ranks("a lost rank may have a later checkpoint")
            else:
                if why:
                    self._await_ranks(why)
                elif not self._has_ended:
                    self._next_generation(None)
        return False

    def undo(self) -> None:
        """Put back whatever a step that does not count has written. No call may be open."""
        if self._is_computing and self.state.number != NOT_HELD:
            self._is_computing = False
            self._keeper.undo()

    def finish_calls(self) -> None:
        self._keeper.follow_timeout()
        self.group._finish_calls()
        due_s = time.monotonic() + (timeout_s := self.group.arrival_timeout_s)
        while any(call.outcome for call in self._callbacks.copy().values()):
            if time.monotonic() > due_s:
                self._callbacks.clear()
                raise CollectiveError(f"a call's callback has not returned within {timeout_s:g} s")
            time.sleep(CALLBACK_S)

    def commit(self, next_step: int | None = None) -> bool:
        """Whether the step counts. If so, the caller must apply it. Its calls must have ended.

        `next_step` is the step that the state will then be at, if it is not the one after this.
        """
        assert self._lookout
        self._keeper.note_copies()
        step = self.state.step + 1 if next_step is None else next_step
        commit, self._coming = None, Number(self.group.generation, step)
        try:
            commit = self._lookout.start_commit()
            commit.wait()
            self.group._channel.seat.has_stepped = True
        except CollectiveError as error:
            if self.fail(error) < (commit.step if commit else inf):
                self._coming = NOT_HELD
                return False
        self._keeper.note_commit()
        self._failures, self.group._channel.has_step_to_commit = 0, False
        self.state.is_torn = self.group._family.is_applying = True
        self._is_computing = False
        return True

    def fail(self, error: CollectiveError) -> float:
        """Go on to the next generation, or raise. Returns the group's last step that counts."""
        self._failures, now_s = self._failures + 1, time.monotonic()
        if isinstance(error, InputError) or self.group._closed:
            raise error
        self._failing_s = now_s if self._failures == 1 else self._failing_s
        # With a short limit on silence, one cut that splits the group fails many steps.
        may_heal = error.kind == "silent" and now_s < self._failing_s + self._rejoin_timeout_s
        if self._failures >= MAX_FAILURES and not may_heal:
            raise CollectiveError(
                f"step {self.state.step} failed {self._failures} times in a row: {error}"
            ).with_fields(error) from error
        cause = Cause(cast(Kind, error.kind), error.ranks, error.hosts)
        self.group._abort(str(error), cause)
        if self._on_failure:
            self._on_failure(error)
        return self._next_generation(error)

    def _await_ranks(self, why: str) -> None:
        """Rule 7. Returns in the next generation, or raises once a rank's time is over."""
        ranks = set(range(self.group._identity.size)) - set(self.group.members)
        now_s, is_news = time.monotonic(), ranks != self._missing_s.keys()
        self._missing_s = {rank: self._missing_s.get(rank, now_s) for rank in ranks}
        missing, since_s = name_ranks(ranks), min(self._missing_s.values())
        until_s = since_s + self._rejoin_timeout_s
        self.group._channel.seat.lacking = tuple(sorted(ranks)), since_s
        if is_news and self.group.rank == 0:
            log.warning(AWAITING, missing, max(until_s - now_s, 0), self.group.launch_id)
        try:
            somebody_waits = self._look_out(until_s)
        except CollectiveError as error:
            self.fail(error)
            return
        if not somebody_waits:
            raise CollectiveError(
                f"{why}, and no spare or replacement took {missing} "
                f"within {self._rejoin_timeout_s:g} s"
            )
        self._next_generation(None)

    def end(self) -> None:
        """Tell the spares that the job is over. All ranks call it, after their last commit."""
        self.close()
        group = self.group
        if group.hosts.index(group._identity.host) == group.rank:
            # Those who wait would take an end that went unheard for a failure.
            may_wait = group._channel.seat.has_spares or self._lacks_ranks
            timeout_s = min(self._rejoin_timeout_s, MAX_TIMEOUT_S) if may_wait else 0
            group._channel.seat.announce_end(group.generation, max(timeout_s, ANNOUNCE_S))
        self._has_ended = True

    def close(self) -> None:
        if self._lookout:
            self._lookout.close()
        self._lookout, self.group._channel.has_step_to_commit = None, False

    def _prepare(self) -> bool:
        """False if the job has ended, or a process waits to be admitted."""
        group, state, keeper = self.group, self.state, self._keeper
        if not self._lookout:
            keeper.take_rank(group.members[group.rank])
            keeper.recover(self._restore, self._last_step)
            self._is_computing = False
            if state.step > self._steps:
                raise StateError(
                    f"the state is at step {state.step}, but this rank stops at {self._steps}"
                )
            self._lookout = Lookout(group)
        keeper.start_copies()
        if not (is_final := self._is_final()) and not self._lookout.somebody_waits:
            return True
        group._finish_calls()  # so that a host which now leaves takes no step with it
        keeper.note_copies()
        if is_final:
            self._lookout.agree_to_end()
            keeper.compare()
            self.end()
        return False

    def _is_final(self) -> bool:
        """Whether this process holds the state with which the job ends."""
        if self.state.number == NOT_HELD:
            return False
        if self.state.step == self._steps or not self._until:
            return self.state.step == self._steps
        self.state.lock()
        try:
            return bool(self._until(self.state))
        finally:
            self.state.unlock()

    def _turn_away(self, misfits: Misfits) -> None:
        """They come to the reform that leaves them out, so that the rest are never too few."""
        group, hear = self.group, self.group._joiner.on_answer

        def give_up(answer: Answer) -> None:
            if answer.left_out or answer.membership:
                raise StateError(f"this process cannot join the job, since {misfits}") from None
            if hear:
                hear(answer)

        if group.rank in misfits.processes:
            log.warning("this process cannot take rank %d, since %s", self.state.place, misfits)
            has_spares = group._channel.seat.has_spares
            if misfits.anywhere or not has_spares or self.state.place in self._unfit:
                group._joiner.on_answer = give_up
            self._unfit += group._identity.ranks
        self._next_generation(None)

    def _hear(self, answer: Answer) -> None:
        """Rule 9, for each answer in a reform."""
        if answer.left_out:
            # A job that only waits for this rank is no further than the step after its floor.
            is_latest = answer.is_awaited and self.state.number > answer.floor
            self.state.is_behind = bool(self.state.sections) or not is_latest
        if answer.noted:
            self._member_s = time.monotonic()
        if self._hear_as_spare:
            self._hear_as_spare(answer)

    @property
    def _last_step(self) -> int:
        return int(min(self._steps, 1 << 62))

    @property
    def _lacks_ranks(self) -> bool:
        return self.group.size < self.group._identity.size

    @property
    def _why_it_waits(self) -> str:
        """Rule 7. Empty if this generation may make steps."""
        if not self._lacks_ranks:
            return ""
        if self.state.sections:
            return "the state is sharded"
        return NO_SHRINKING * self.group._channel.seat.admission.needs_all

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
        self._keeper.end_generation()
        self.close()
        group._close_subgroups(str(failure or "its generation has ended"))
        self._keeper.note_copies()
        since_s, is_unknowable = time.monotonic(), False
        self._member_s = since_s
        ask = partial(group._reform, self._min_size, admit=True)

        def reform() -> Reformed:
            """A minority may never learn whether a commit counts that lost ranks have applied.

            Each of its ranks then holds the update, so they apply it too.
            """
            nonlocal is_unknowable
            group._channel.seat.custody = custody_of(
                self._keeper, since_s, self._rejoin_timeout_s, self._coming, self._unfit
            )
            if not is_unknowable:
                try:
                    return ask()
                except OutcomeUnknown:
                    is_unknowable = True
            return ask(discard=True)

        try:
            outcome = _persist(group._joiner, reform, self._rejoin_timeout_s, was_member=True)
        except JobEnded:
            # Others may have seen this rank's digest agree with theirs, and have left.
            ended = group._joiner.answer.ended
            self._has_ended = ended is not None and ended <= generation and self._is_final()
            self.state.is_behind = not self._has_ended
            if not self._has_ended:
                raise
            return -inf
        except BaseException:
            # A process that is cut off cannot know how far the others have gone without it.
            self.state.is_doubted = time.monotonic() > self._member_s + IN_TOUCH_S
            raise
        self._missing_s = {r: s for r, s in self._missing_s.items() if r not in group.members}
        if outcome.generation != generation + 1:
            self.state.is_behind, self._missing_s = True, {}
            # Its step is worth applying only if the job has not left the result behind.
            self._keeper.is_proven, admission = False, group._channel.seat.admission
            settled = admission.settled_step if self._coming >= admission.floor else None
            return -inf if settled is None else settled
        return int(outcome.committed_step) + is_unknowable
