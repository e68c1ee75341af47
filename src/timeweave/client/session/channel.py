"""A group between two reforms, as one process sees it: who reads its agent, and how it ends.

One thread at a time reads. A caller that waits does so itself, which saves two wake-ups; otherwise
the group's own thread does, so calls progress while the caller computes. A packet stays in the
inbox until it has been acted on, so Ctrl-C loses none. Callers act only on good news. Only the
group's thread changes the phase, by the table in `NEXT_PHASES`; others leave it a wish.

A client that gives up hangs up first and reads what is left afterwards. An agent tells nobody of
a result before it has sent Held, so a step that is not held by then can never commit. After a
verdict the connection stays open, so that the agent can say that this process is alive.
"""

from __future__ import annotations

import contextlib
import dataclasses
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from enum import Enum
from queue import Empty, SimpleQueue
from typing import TypeVar

from msgspec.structs import replace

from timeweave.agent import ipc
from timeweave.client.buffers.hazards import Hazards
from timeweave.client.buffers.memory import expect_calls
from timeweave.client.collectives.operations import Operation, Programs
from timeweave.client.session.agent_socket import SILENCE_S, AgentSocket, NoAgent, decode
from timeweave.client.session.bell import Bell
from timeweave.client.session.deadline import NO_VERDICT, Deadline
from timeweave.client.session.deadlocks import Waits
from timeweave.client.session.joining import GREETING_S, Admission, Seat
from timeweave.client.session.ledger import Ledger, OpenCall
from timeweave.client.session.nesting import is_nested
from timeweave.client.session.pending import Pending, Receipt
from timeweave.client.session.resuming import RESUME_S, Resumption
from timeweave.client.session.turns import Turns
from timeweave.client.subgroups.family import Family
from timeweave.client.subgroups.offspring import Child
from timeweave.errors import CollectiveError, TimeweaveError
from timeweave.model.cause import Cause, Kind
from timeweave.model.membership import Departure
from timeweave.protocol.agree.deadline.clocks import refusal
from timeweave.remote.rendezvous import (
    Awaited,
    family_of,
    name_ranks,
    sendable,
    shorten,
    without_numbers,
)
from timeweave.signals import ignoring_system_errors

T = TypeVar("T")

TICK_S = 0.5  # how often the group's thread looks at an idle connection
ABORT_ANSWER_S = 0.2
IDLE_MEMORY_S = 30
READY_S = 5.0  # for an agent to prepare a submitted job, which it gives up sooner
SIGN_DELAY_S = 0.1
OWN_AGENT_S = 1.5  # beyond a short limit on silence, since other hosts can give a better verdict
DOUBT_S = 4.0  # after a resumption, for which a failure may be another restart in disguise
JUST_STEPPED_S = 5.0
PARENT_READ_S = 0.1  # for a parent group's thread to read what has come
OWN_VERDICT_S = 2.0  # for which a subgroup goes on after its step of `run` has failed
TO_REFORM_S = 5.0  # for a program to get from an error to a reform that has been waiting for it
ANY_CALL = 0  # the key of a step that no rank ever calls
QUICK_COPY_BYTES = 2 << 20  # a thread that waits for such a call copies its own block, unaided
MAX_OPEN_CALLS = 64  # a further one waits, which bounds the scratch memory and the agent's queue
FORKED = "a group cannot be used in a process forked from its own"


class Phase(Enum):
    RUNNING = "calls go to the agent"
    RESUMING = "calls wait here for the next generation, unseen by the program"
    FAILING = "open calls are being ended"
    BROKEN = "every call has ended; until it is closed, a reform waits for this process"


RUNNING, RESUMING, FAILING, BROKEN = Phase
NEXT_PHASES = {
    RUNNING: {RESUMING: "an agent restarts", FAILING: "any other verdict, or a lost agent"},
    RESUMING: {RUNNING: "all members are back", FAILING: "one is lost, late or has given up"},
    FAILING: {BROKEN: "the callbacks have run"},
    BROKEN: {},
}


class _Wishes:
    """What other threads ask of the group's own. Each is set once, and needs no lock."""

    reason: str | None = None  # why this process is breaking the group
    departure = Departure.NONE  # if that is only since it is going
    kind: Kind = "other"
    cause: Cause | None = None  # of the failure that it passes on
    aborted_s = math.inf
    hurry = False  # no call need wait for the link inside its host
    hung_up = False  # so the agent may not have let go of the buffers
    closed = False
    subgroups = False  # it has been asked for one
    readiness = False  # a thread waits for Ready; this one alone is cleared again


class _Clocks:
    doubt_until_s = 0.0
    failed_s = math.inf
    no_reform_s = 0.0  # when it was last known that no rank had gone to one
    link_free_s = 0.0  # of the link inside the host


class _Kin:
    """What the groups of one `connect()` share."""

    def __init__(self) -> None:
        self.turns = Turns()
        self.agent_lost = -math.inf, ""  # when one of them last ended for that, and in what words


class _Ended(Exception):
    """The packet at the head of the inbox is the generation's last."""

    def __init__(self, verdict: ipc.Failed | None) -> None:
        self.verdict = verdict


def _is_route(channel: Child) -> bool:
    return bool(family_of(channel.seat.first.group))


class Channel:
    def __init__(
        self,
        agent: AgentSocket,
        seat: Seat,
        hazards: Hazards,
        family: Family,
        parent: Channel | None = None,
    ) -> None:
        self.agent, self.seat, self.hazards, self._parent = agent, seat, hazards, parent
        self.ledger, self._family = Ledger(seat.membership.committed_step), family
        self.programs = Programs(seat.membership.size, seat.ranks)
        self.phase = RUNNING
        self.failure: str | None = None  # from FAILING on
        self.unreachable: tuple[str, ...] = ()
        self.departure = Departure.NONE
        self.fault_s = math.inf  # from FAILING on: when the trouble that led to it began
        self.failed_calls, self._has_marked = 0, False
        self.alarms: dict[Cause, tuple[float, float]] = {}  # when last heard, and when it happened
        self.has_step_to_commit = False  # under `run`, which its failure then ends in subgroups too
        self.on_failure: Callable[[], object] | None = None  # it must not block
        self.on_resumed: Callable[[], object] | None = None  # nor must this
        self._attempt: Resumption | None = None  # while it is RESUMING
        self._kin: _Kin = parent._kin if parent else _Kin()
        self._waits: Waits = parent._waits if parent else family.waits  # not a route's own family's
        self._all_called = -1  # the last step of which the agent has said so
        self._wishes, self._clocks = _Wishes(), _Clocks()
        self._deadline = Deadline(time.monotonic, seat.identity.timeout_s)
        self._parts: dict[int, bool] = {}  # threads in `as_one_call`, and whether each has called
        self._lock = threading.RLock()  # guards the ledger's queues, and sending
        self._reading = threading.RLock()  # only its holder can release an RLock
        self._reader = 0  # the caller's thread that holds it
        self._nudges: SimpleQueue[None] = SimpleQueue()
        self._bell = Bell()  # for a call's end, a wish and the last phase
        self._pid = os.getpid()
        self._thread = threading.Thread(target=self._run, name="timeweave", daemon=True)
        with ignoring_system_errors():  # the thread finds out what happened
            agent.attach(seat.attachment())
            if self._is_outdated():
                agent.send(ipc.Abort("its hosts' agents have restarted", resumable=True))
        self._waits.add(self)
        self._thread.start()

    def get_ready(self) -> None:
        """Wait until the agent has prepared the first step. A failure is left for calls."""
        wishes = self._wishes
        with self._lock, ignoring_system_errors():
            if self.phase is RUNNING:
                wishes.readiness = True
                self.agent.send(ipc.GetReady())
        self._nudges.put(None)
        try:
            self._bell.until(lambda: not wishes.readiness or self.phase is not RUNNING, READY_S)
        finally:
            wishes.readiness = False

    def check(self) -> None:
        if reason := self.failure or self._wishes.reason:
            raise self._family.broken(reason)
        if self._pid != os.getpid():
            raise CollectiveError(FORKED)

    def check_process(self) -> None:
        """A forked child has no thread that could end a call."""
        if self._pid != os.getpid():
            raise CollectiveError(FORKED)

    @property
    def has_failed(self) -> bool:
        """Whether every open call has ended, or is about to."""
        return bool(self.failure or self._wishes.reason)

    @property
    def failure_of_messages(self) -> str | None:
        """A rank's exit breaks the group, but is no fault here until a call runs into it."""
        if self._wishes.hurry:
            return self.failure or self._wishes.reason
        return None if self.departure and not self.failed_calls else self.failure

    @property
    def cause(self) -> Cause | None:
        """Of its failure, or of one that it is about to pass on."""
        return self.ledger.cause if self.failure else self._wishes.cause

    @property
    def has_left_a_resumption(self) -> bool:
        """Then that may have been decided without this process hearing of it."""
        return self._attempt is not None

    @property
    def all_have_called(self) -> bool:
        """Whether it is known that the first open call waits for no rank."""
        calls = self.ledger.open.copy()
        return bool(calls) and self.phase is RUNNING and self._all_called >= calls[0].first_step

    @property
    def called_s(self) -> float:
        """When the first open call was made."""
        return self._deadline.called_s

    def would_know_of_a_call(self, by_s: float) -> bool:
        """Whether `all_have_called` would say so by now, had they by then."""
        return not self.ledger.open or self._deadline.would_know_of_a_call(by_s)

    def go_on(self) -> None:
        """The program sees the next call and the last as one, so they share a timer."""
        self._deadline.go_on()

    def as_one_call(self, make: Callable[[], T]) -> T:
        """Returns what `make` does. The calls that it makes in this group share one deadline."""
        self._parts[thread := threading.get_ident()] = False
        try:
            return make()
        finally:
            self._parts.pop(thread, None)

    def reserve_subgroup(self, name: str) -> int:
        """Returns its key, once a resumption that is under way has heard of it or has ended."""
        key, self._wishes.subgroups = self.seat.offspring.reserve(name), True

        def is_known() -> bool:
            attempt = self._attempt
            noted = attempt.joiner.noted if attempt else ()
            return self.phase is not RESUMING or noted is None or key in noted

        while not (is_known() or self._bell.until(is_known, SIGN_DELAY_S)):
            pass
        return key

    def reach_agent(self, failure: Callable[[], str | None]) -> AgentSocket:
        """For a subgroup. Waiting must not put off an error, so `failure` can end it."""
        own, start_s = self.seat.identity, time.monotonic()

        def check() -> None:
            lost_s, words = self._kin.agent_lost
            if reason := failure() or (lost_s > start_s and words):
                raise CollectiveError(reason)

        timeout_s: float = SILENCE_S
        while True:
            try:
                return AgentSocket(own.state, own.host, timeout_s, check)
            except NoAgent as absence:
                if self.phase is not RESUMING or time.monotonic() > start_s + RESUME_S:
                    state = "is frozen" if absence.silent else "has stopped"
                    reason = f"the agent of host {own.host} {state}: {SILENCE_S} s silent"
                    error = CollectiveError(reason)
                    cause = Cause("silent" if absence.silent else "dead", own.ranks, (own.host,))
                    raise error.with_fields(cause) from None
                timeout_s = start_s + RESUME_S + TICK_S - time.monotonic()

    def wait_for_room(self) -> None:
        calls = self.ledger.open
        if len(calls) >= MAX_OPEN_CALLS and not self._is_reading:
            with contextlib.suppress(IndexError):
                calls[-MAX_OPEN_CALLS].pending.let_end()

    def submit(self, operation: Operation, awaited: bool) -> Pending:
        """`awaited` says that this thread is about to wait for it."""
        pending = Pending(self)
        if not awaited:
            pending.outs = operation.outs
        with self._lock:
            self.check()
            is_sequel = False
            if self._parts and (thread := threading.get_ident()) in self._parts:
                is_sequel, self._parts[thread] = self._parts[thread], True
            if not self.ledger.open:
                if is_sequel:
                    self._deadline.go_on()
                self._deadline.note_call()
            call = self.ledger.add(operation, pending)
            call.is_sequel = is_sequel
            self.hazards.add_call(call, self)
            self._release(call)
        if operation.own_blocks:
            is_quick = awaited and operation.program.moved_bytes <= QUICK_COPY_BYTES
            (operation.own_blocks.finish if is_quick else operation.own_blocks.start)()
        if not awaited:
            self._nudges.put(None)
        return pending

    def fill(self, pending: Pending, operation: Operation) -> None:
        """Give its step to a call that has only kept its place, unless the group has failed."""
        with self._lock:
            for call in [each for each in self.ledger.unsent if each.pending is pending]:
                call.operation = operation
                self._release(call)

    def skip(self, pending: Pending, receipt: Receipt) -> None:
        """End the first open call with no step, if it has only kept its place."""
        with self._lock:
            if self.failure:
                return
            place = self.ledger.unsent[0]
            assert place.pending is pending
            self.hazards.remove_call(place)
            pending.outcome = receipt  # first, since Ctrl-C must leave no call without one
            self.ledger.skip(place)
        self._bell.ring()
        pending.run_callbacks(on_own_thread=threading.get_ident() == self._thread.ident)

    def _release(self, call: OpenCall) -> None:
        """With the lock held."""
        if rate := self.seat.identity.rank_bytes_per_s:
            start_s = max(self._clocks.link_free_s, time.monotonic())
            duration_s = call.operation.program.moved_bytes / rate
            if reason := refusal(duration_s, self._deadline.timeout_s):
                self.begin_abort(f"refused a call inside its host: {reason}", cause=Cause("slow"))
                return
            call.not_before_s = self._clocks.link_free_s = start_s + duration_s
        self._send_ready_steps()

    def set_timeouts(self, arrival_timeout_s: float, timeout_s: float) -> None:
        with self._lock, ignoring_system_errors():
            self.seat.arrival_timeout_s, self._deadline.timeout_s = arrival_timeout_s, timeout_s
            self.seat.identity = dataclasses.replace(self.seat.identity, timeout_s=timeout_s)
            if self.phase is RUNNING:
                self.agent.send(ipc.SetTimeout(arrival_timeout_s, timeout_s))

    def wait_for(self, pending: Pending, timeout_s: float | None) -> None:
        """Ctrl-C, or whatever else a signal's handler raises, aborts the group."""
        self.check_process()
        if (thread := threading.get_ident()) in (self._reader, self._thread.ident):
            raise TimeweaveError("a callback cannot wait for a later call of the same group")
        try:
            now_s, for_s = time.monotonic(), math.inf if timeout_s is None else timeout_s
            self._family.standstill.note([(weakref.ref(self), pending.step)], now_s, for_s)
            if timeout_s is None:
                self._waits.latest = weakref.ref(pending), thread, now_s
                self._read_for(pending)
            if pending.outcome is None:
                self._bell.until(lambda: pending.outcome is not None, timeout_s)
        except BaseException as interruption:
            self._stop_reading()
            self.abort(f"was interrupted by {type(interruption).__name__}")
            raise

    def abort(
        self,
        what_it_did: str,
        unreachable: tuple[str, ...] = (),
        departure: Departure = Departure.NONE,
        cause: Cause | None = None,
    ) -> None:
        """Break the group. Returns once every open call has ended, even if the agent is frozen.

        From a callback or a signal's handler it returns at once, and they end soon afterwards.
        """
        reason = self.begin_abort(what_it_did, unreachable, departure, cause)
        left_s = max(self._wishes.aborted_s + ABORT_ANSWER_S - time.monotonic(), 0)
        if not self._may_wait or not self._bell.until(self._is_broken, left_s):
            self._hang_up(reason)
        self._wait_for_end()

    def begin_abort(
        self,
        what_it_did: str,
        unreachable: tuple[str, ...] = (),
        departure: Departure = Departure.NONE,
        cause: Cause | None = None,
    ) -> str:
        """For each of many groups before any `abort`, so that all wait for their agent at once.

        With a `cause`, errors name that in place of this rank.
        """
        what_it_did = sendable(what_it_did)
        reason = f"{self.seat.who} {what_it_did}"
        self._wishes.aborted_s = min(self._wishes.aborted_s, time.monotonic())
        if self.failure is None and self._wishes.reason is None:
            self._wishes.kind = "left" if departure else "aborted"
            self._wishes.cause = cause if cause and cause.kind != "other" else None
            self._wishes.departure, self._wishes.reason = departure, reason
            # The agent names the rank.
            words = f"it {what_it_did}"[: ipc.MAX_REASON_LENGTH]
            told = cause and cause.to_pass_on()
            self.agent.offer(ipc.Abort(words, False, unreachable, departure, told))
        self._wishes.hurry = True
        if on_failure := self.on_failure:
            on_failure()
        self._bell.ring()
        self._nudges.put(None)
        return reason

    def close(self) -> None:
        """Let open calls end, then leave. Steps that have committed stand."""
        for call in self.ledger.open.copy() if self._thread.is_alive() and not is_nested() else ():
            call.pending.let_end()
        self._wishes.closed = True
        if not self._wishes.reason:
            self._wishes.departure = Departure.EXITED
            why, cause = self.ledger.met.why_leaving
            parent = self._parent if family_of(self.seat.first.group) else None
            if not why and parent and (failure := parent.failure_of_messages):
                why = f", after this error: {without_numbers(failure)}"  # which has missed it
                cause = parent.cause and parent.cause.to_pass_on()
            if why and not self.failure:
                self._wishes.cause, words = cause, shorten(f"it has left{why}")
                self.agent.offer(ipc.Abort(words, False, (), Departure.EXITED, cause))
        self._bell.ring()
        self._hang_up(f"{self.seat.who} has left the group{self.ledger.met.why_leaving[0]}")
        self._wait_for_end()
        if self.phase is BROKEN:
            self.agent.close()

    def let_failed_calls_end(self) -> None:
        """Once it has a `failure`, wait for their marks, but not for their callbacks."""
        self._bell.until(lambda: self._has_marked)

    def _is_broken(self) -> bool:
        return self.phase is BROKEN

    @property
    def _is_reading(self) -> bool:
        """Whether this is a callback or a signal's handler, for which the reader is waiting."""
        return threading.get_ident() in (self._reader, self._thread.ident)

    @property
    def _may_wait(self) -> bool:
        """For the group's thread, which this one may be holding up."""
        return not self._is_reading and not is_nested()

    def _wait_for_end(self) -> None:
        if self._thread.is_alive() and self._may_wait:
            self._bell.until(self._is_broken)

    def _hang_up(self, reason: str) -> None:
        self._wishes.reason = self._wishes.reason or reason
        self._wishes.hung_up = True
        self.agent.hang_up()
        self._nudges.put(None)

    def _send_ready_steps(self) -> None:
        """With the lock held. A second step waits only for local work on the first's result."""
        unsent, agent = self.ledger.unsent, self.agent
        try:
            while unsent and self.phase is RUNNING:
                steps = (call := unsent[0]).operation.program.steps
                if steps[0].then and call.sent > len(call.held):
                    return
                if not steps[0].packet:  # it waits for `fill`, and later calls wait behind it
                    return
                if call.sent and (then := steps[0].then):
                    then()
                agent.share(call.operation.program.scratch + call.operation.lent)
                call.operation.start_feeds()
                call.sent += 1
                if call.sent == len(steps):
                    unsent.popleft()
                agent.send_packet(steps[call.sent - 1].packet)
        except ConnectionError:
            pass  # the reader is about to find out why
        except TimeoutError:  # a signal's handler's, since a send that times out raises another
            raise
        except OSError as error:
            self._hang_up(f"the agent of host {agent.host} takes no more messages ({error})")

    def _read_for(self, pending: Pending) -> None:
        """Read on this thread, unless another is reading, or callbacks may be due."""
        calls = self.ledger.open
        if (
            pending.callbacks
            or (len(calls) > 1 and any(call.pending.callbacks for call in calls.copy()))
            or not self._reading.acquire(blocking=False)
        ):
            self._nudges.put(None)
            return
        self._reader = threading.get_ident()
        try:
            while pending.outcome is None:
                self._read(TICK_S, spin=True)
        except (_Ended, MemoryError):
            pass  # the group's thread meets the same, and deals with it
        self._stop_reading()

    def _stop_reading(self) -> None:
        if self._reader == threading.get_ident():
            self._reader = 0
        try:  # noqa: SIM105, as this is on every call's path
            self._reading.release()
        except RuntimeError:
            pass
        if self.ledger.open or self.agent.inbox:
            self._nudges.put(None)

    def _read(self, timeout_s: float, spin: bool = False) -> bool:
        """Act on one packet. False if none came. Raises _Ended."""
        inbox, deadline = self.agent.inbox, self._deadline
        if not inbox and not self.agent.fetch(timeout_s, spin):
            self._note_cleaning()
            if timeout_s and deadline.note_silence(timeout_s, self._patience_s):
                self._give_up(deadline.agents_part)
            return False
        message = decode(inbox[0]) if inbox[0] else None
        if type(message) is ipc.Held:
            self._on_held(message)
        elif type(message) is ipc.Committed:
            if message.packable_bytes:
                self.ledger.note_saving(message)
            self.ledger.committed = step = message.step
            self._note_commit(step)
            self._return_up_to(step)
        elif type(message) is ipc.Decided:
            self.ledger.committed = message.step
        elif type(message) is ipc.Ready:
            expect_calls(message.call_bytes, len(self.seat.ranks))
            self._wishes.readiness = False
            self._bell.ring()
        elif type(message) is ipc.AllCalled:
            self._all_called = message.step
        elif type(message) is ipc.Alarm:
            self.alarms[message.cause] = (now_s := time.monotonic()), now_s - message.age_s
        elif type(message) is ipc.Beat:
            self.agent.last_words = message.last_words or self.agent.last_words
            self._note_cleaning()
            if deadline.note_beat(message) and self.ledger.open:
                self._give_up(NO_VERDICT)
            elif launch := self._failed_launch(OWN_VERDICT_S):
                self.begin_abort(
                    f"aborted: {launch.failure}", launch.unreachable, cause=launch.cause
                )
            else:
                self._waits.look(self)
        elif message is None or type(message) is ipc.Failed:
            raise _Ended(message)
        deadline.silent_s = 0.0
        inbox.popleft()
        return True

    def _note_cleaning(self) -> None:
        self._deadline.cleaning_s = sum(call.cleaning_s for call in self.ledger.open.copy())

    @property
    def _patience_s(self) -> float:
        """With a silent agent. It owes no word until it has made the group and has had the call."""
        calls, its = self.ledger.open, self.seat.membership
        is_owed = calls and calls[0].sent and self.ledger.committed > its.committed_step
        return min(its.silence_s + OWN_AGENT_S, SILENCE_S) if is_owed else SILENCE_S

    def _give_up(self, what_it_does: str) -> None:
        trouble, cause = self._deadline.trouble, self._deadline.cause
        reason = f"the agent of host {self.agent.host} {what_it_does}"
        if not self._wishes.reason:
            self._wishes.kind = "silent"
            self._wishes.cause = cause if trouble or self._deadline.is_overrun else None
        if self._deadline.is_overrun:  # which need not be this agent's fault
            reason = self._deadline.reason
            words = f"it gave up: {trouble}; and {reason}" if trouble else f"it gave up: {reason}"
            self.agent.offer(ipc.Abort(words[: ipc.MAX_REASON_LENGTH], cause=cause))
        else:
            if trouble:  # or the others would take this rank for the cause
                self.agent.offer(ipc.LastWords(shorten(f"gave up: {trouble}"), cause))
            self._kin.agent_lost = time.monotonic(), reason
        self._hang_up(f"{trouble}; and {reason}" if trouble else reason)

    def _on_held(self, message: ipc.Held) -> None:
        """Do the local work now, while the hosts agree on the commit."""
        call = self.ledger.note_held(message)
        if message.step < call.last_step:
            with self._lock:
                self._send_ready_steps()
        elif not call.operation.overwrites_input:
            call.deliver()

    def _note_commit(self, step: int) -> None:
        calls = self.ledger.open
        has_sequel = len(calls) > 1 and calls[1].is_sequel
        self._deadline.note_commit(bool(calls) and (has_sequel or calls[0].goes_on_after(step)))

    def _return_up_to(self, step: int) -> None:
        calls = self.ledger.open
        while calls and (call := calls[0]).last_step <= step:
            if not call.delivered:
                call.deliver()
            if call.not_before_s and (early_s := call.not_before_s - time.monotonic()) > 0:
                self._pause(early_s)
            if call.pending.outs:
                self.hazards.unseen.add(call.pending)
            self.hazards.remove_call(call)
            self.ledger.returned = call.last_step
            call.pending.outcome = call.receipt()
            calls.popleft()
            self.programs.give_back(call.operation)
            if self._bell.waiters:
                self._bell.ring()
            if call.pending.callbacks:
                call.pending.run_callbacks(on_own_thread=not self._reader)

    def _pause(self, for_s: float) -> None:
        self._bell.until(lambda: self._wishes.hurry, for_s)

    def _enter(self, phase: Phase) -> None:
        with self._lock:
            assert phase in NEXT_PHASES[self.phase], (self.phase, phase)
            self.phase = phase

    def _run(self) -> None:
        wishes, verdict, agent_let_go, has_agent = self._wishes, None, False, True
        try:
            while (verdict := self._serve()) and self._is_due_to_restart(verdict):
                attempt = self._try_to_resume(verdict)
                if self.phase is RESUMING:
                    has_agent = attempt.joiner.has_agent
                    break
                self._reading.release()
            last_words = self.agent.last_words  # of one that restarts, so the others may resume
            if not verdict and (last_words or (self.is_new_subgroup and self._is_outdated())):
                self._new_attempt().give_up(last_words or wishes.reason or "its agent has died")
            # An agent that drops a client goes on with a held step until the root's verdict.
            holds = self.ledger.held > self.ledger.committed
            agent_let_go = verdict is not None or not (wishes.hung_up or holds)
        except Exception as error:
            verdict = None
            wishes.reason = f"{self.seat.who} failed inside its client: {error!r}"
            self.agent.offer(ipc.Abort(wishes.reason[: ipc.MAX_REASON_LENGTH]))
        if not verdict:
            self.agent.hang_up()
            self._read_last_facts()
        is_orphan = not (verdict or wishes.reason)
        if is_orphan and not self.agent.last_words:
            for each in self, *self._ancestors():  # which may reform before they have noticed
                each.seat.note_crash(self.agent.incarnation)
        self._end(verdict, agent_let_go)
        if verdict and has_agent:  # else nobody should wait for this rank
            while not self._bell.until(lambda: wishes.closed, SIGN_DELAY_S):
                if not self._show_life():
                    break
        elif is_orphan and self.seat.identity.can_reform and not self._parent:
            time.sleep(SIGN_DELAY_S)  # in which the rest of a host that is being killed ends too
            self.seat.outlive(self.agent.incarnation)

    def _show_life(self) -> bool:
        """Also ends the subgroups that wait for a rank which has gone to the reform."""
        seat, standstill = self.seat, self._family.standstill
        waiting = seat.offspring.waiting() | standstill.below(seat.first.group)
        awaited = tuple(Awaited(key, each.seat.members) for key, each in waiting.items())
        if is_listening := any(map(_is_route, standstill.below(seat.first.group).values())):
            awaited += (Awaited(ANY_CALL, seat.members),)  # to hear who has gone to a reform
        is_in_time, absent = seat.show_life(self.failure, self.unreachable, self.departure, awaited)
        waiting, blocked = seat.offspring.waiting(), standstill.below(seat.first.group)
        if blocked.keys() <= {key for key, _ in absent}:
            waiting |= blocked
        for key, ids in absent:
            if channel := waiting.get(key):
                channel.abort_for_reform(ids, str(self.failure), self.cause)
        if is_listening:
            self._end_listening(dict(absent).get(ANY_CALL, ()), blocked.values())
        return is_in_time

    def _end_listening(self, reformers: Iterable[int], blocked: Iterable[Child]) -> None:
        """Other ranks may still answer a message, so it fails only as a reform's patience ends."""
        clocks, now_s = self._clocks, time.monotonic()
        if not (ranks := [self.seat.members.index(each) for each in reformers]):
            clocks.no_reform_s = now_s
            return
        since_s = max(clocks.failed_s, clocks.no_reform_s)
        if now_s > since_s + self.seat.arrival_timeout_s - TO_REFORM_S:
            words = (
                f"it waited for a message until reform() on {name_ranks(ranks)} could wait no more"
            )
            for route in filter(_is_route, blocked):
                route.abort(f"aborted: {words}", cause=self.cause)

    def abort_for_reform(self, ids: Iterable[int], failure: str, cause: Cause | None) -> None:
        """This subgroup waits for ranks that have gone to the reform of a parent that failed."""
        is_route = family_of(self.seat.first.group)  # whose numbers nobody sees
        members = (self._ancestors()[0] if is_route else self).seat.members
        what = f"waited for {name_ranks(map(members.index, ids))}, which reformed"
        what += f" the parent group instead, since that had failed: {failure}"
        self.abort(f"aborted: it {what}" if is_route else what, cause=cause)

    def _serve(self) -> ipc.Failed | None:
        """Read whenever no caller does. Returns the verdict, if any, still holding `_reading`."""
        idle_s, idle_at_step = 0.0, self.ledger.committed
        while True:
            if self._reading.acquire(blocking=False):
                try:
                    while self._read(TICK_S if self._expects_news else 0) or self._expects_news:
                        pass
                except _Ended as ended:
                    return ended.verdict
                self._reading.release()
            try:
                self._nudges.get(timeout=TICK_S)
            except Empty:
                idle_s = idle_s + TICK_S if idle_at_step == self.ledger.committed else 0.0
                idle_at_step = self.ledger.committed
                if idle_s == IDLE_MEMORY_S:
                    self.programs.clear()
                with self._lock, contextlib.suppress(OSError):
                    self.agent.share([])
            while not self._nudges.empty():
                self._nudges.get()

    @property
    def _expects_news(self) -> bool:
        return bool(self.ledger.open or self._wishes.reason or self._wishes.readiness)

    @property
    def is_new_subgroup(self) -> bool:
        """Then some of its ranks may have yet to make it, and hear of no restart through it."""
        unused = self.ledger.committed < 0 and not self.seat.membership.generation
        return unused and self._parent is not None

    def _ancestors(self) -> list[Channel]:
        return [self._parent, *self._parent._ancestors()] if self._parent else []

    def _failed_launch(self, for_s: float) -> Channel | None:
        """For a subgroup: the launch's own group, if that has failed in a step of `run`.

        That step is lost, and this subgroup might hear of the fault late or never.
        """
        if not self._parent:
            return None
        launch = self._ancestors()[-1]
        is_due = launch.has_step_to_commit and time.monotonic() >= launch._clocks.failed_s + for_s
        return launch if is_due else None

    def _is_outdated(self) -> bool:
        return any(each.seat.outdates(self.seat.membership) for each in self._ancestors())

    def _is_due_to_restart(self, verdict: ipc.Failed) -> bool:
        """A host that enters a generation after an agent has left it finds that agent dead.

        That happens in a new subgroup, and when the next agent restarts as the group resumes.
        """
        clocks = self._clocks
        doubt_until_s, clocks.doubt_until_s = clocks.doubt_until_s, math.inf
        if verdict.resumable:
            return True
        if not (verdict.unreachable or self._has_lost_an_agent(verdict)):
            return False  # a rank has left, aborted or been late, which no restart explains
        unused = self.ledger.committed == self.seat.membership.committed_step
        if unused and time.monotonic() < doubt_until_s:
            clocks.doubt_until_s = 0.0  # once is enough
            return True
        # The word of a restart does not reach a host that is cut off meanwhile.
        is_pressed = self.ledger.open and self._deadline.is_due(2 * GREETING_S)
        may_ask = not (self._wishes.reason or is_pressed)
        if verdict.agent_gone and may_ask and self.seat.has_missed_a_restart(verdict.cause):
            return True
        if not self.is_new_subgroup:
            return False
        ancestors = self._ancestors()
        for ancestor in ancestors:
            ancestor._nudges.put(None)
        self._pause(PARENT_READ_S)
        if any(each.phase is RESUMING for each in ancestors):  # first, as it leads to the others
            return True
        # A parent that has ended resumes no more, so it knows nothing of restarts since.
        has_failed = any(each.failure for each in ancestors)  # under `run`, that ends it too
        if self._has_a_new_agent and has_failed and not self._family.is_under_run:
            return True
        has_departure = any(each.departure for each in ancestors)
        return self._is_outdated() or (has_departure and self._has_lost_an_agent(verdict))

    def _has_lost_an_agent(self, verdict: ipc.Failed) -> bool:
        return verdict.agent_gone or self._has_a_new_agent

    @property
    def _has_a_new_agent(self) -> bool:
        agents = (member.incarnation for member in self.seat.membership.members)
        return self.agent.incarnation not in agents

    def _new_attempt(self) -> Resumption:
        return Resumption(self.seat, self.ledger.progress_to_resume, lambda: self._nudges.put(None))

    def _try_to_resume(self, verdict: ipc.Failed) -> Resumption:
        """Rejoin the same members. If the phase is still RESUMING, `verdict` says why not."""
        wishes = self._wishes
        attempt = self._attempt = self._new_attempt()
        self._enter(RESUMING)
        moving = self._all_called > self.ledger.committed
        deadline, is_due = self._deadline, False
        deadline.interrupt(moving)
        if self._parent:
            self._wait_for_turn()
        if not wishes.reason:
            attempt.start()
        problem, name, since_s = "", self.seat.first.group, time.monotonic()
        while not (wishes.reason or attempt.ended or problem):
            self._kin.turns.note_wait(name, since_s, bool(self.ledger.open))
            with contextlib.suppress(Empty):
                self._nudges.get(timeout=TICK_S)
            self._note_cleaning()
            is_due = bool(self.ledger.open) and deadline.note_resuming(TICK_S, *attempt.proofs_s)
            problem = attempt.overdue(deadline.called_s if self.ledger.open else None, is_due)
            if self.is_new_subgroup and any(each.seat.is_left_out for each in self._ancestors()):
                problem = "its parent group has gone on without it"  # and may never make it
        self._kin.turns.leave(name)
        if attempt.admission and not wishes.reason:
            self._resume(attempt.admission, attempt.joiner.contact_s)
        else:
            verdict.reason += f", and the group could not resume: {problem or attempt.problem}"
            if is_due:
                verdict.reason = f"{deadline.trouble or deadline.reason}; then {verdict.reason}"
            verdict.unreachable = attempt.unreachable or verdict.unreachable
            verdict.cause = attempt.cause or verdict.cause
            self.seat.cause = self._cause(verdict)
            verdict.departure = (
                wishes.departure if wishes.reason else attempt.joiner.answer.departure
            )
            attempt.give_up(wishes.reason or verdict.reason, verdict.departure)
        return attempt

    def _wait_for_turn(self) -> None:
        turns, name = self._kin.turns, self.seat.first.group
        has_just_stepped = time.monotonic() < self._deadline.called_s + JUST_STEPPED_S
        turns.queue(name, lambda: self._nudges.put(None), has_just_stepped)
        while not (turns.is_due(name) or self._expects_news or self._wishes.subgroups):
            with contextlib.suppress(Empty):
                self._nudges.get(timeout=TICK_S)

    def _resume(self, admission: Admission, contact_s: float | None) -> None:
        """Issue the open calls again, from the settled step on."""
        (agent, answer), clocks = admission, self._clocks
        with self._lock, contextlib.closing(self.agent):
            all_called = self._all_called
            self.agent, self._all_called, self._attempt = agent, -1, None
            agents = {member.incarnation for member in self.seat.membership.members}
            self.seat.resume_in(answer)
            settled_step, ledger = self.seat.membership.committed_step, self.ledger
            if settled_step > ledger.committed:
                self._note_commit(settled_step)
            ledger.rewind(settled_step, answer.fallback)
            ledger.resumed_in = self.seat.membership
            self._enter(RUNNING)
            members, moving = self.seat.membership.members, all_called > settled_step
            restarted = tuple(each.host for each in members if each.incarnation not in agents)
            carried = self._deadline.resume(bool(ledger.unsent), moving, contact_s, restarted)
            clocks.doubt_until_s = min(clocks.doubt_until_s, time.monotonic() + DOUBT_S)
            with contextlib.suppress(OSError):
                agent.attach(replace(self.seat.attachment(), clocks=carried))
            if reason := self._wishes.reason:  # it came too late to be heard by the old agent
                self._hang_up(reason)
            self._send_ready_steps()
        self._return_up_to(self.ledger.committed)
        if on_resumed := self.on_resumed:
            on_resumed()

    def _read_last_facts(self) -> None:
        """The agent counted on this process for each of these that it sent, read or not."""
        with contextlib.suppress(Exception):  # its end, or an error that must not leave calls open
            while message := self.agent.receive(0):
                if isinstance(message, ipc.Held):
                    self.ledger.note_held(message)
                elif isinstance(message, ipc.Decided | ipc.Committed):
                    self.ledger.committed = message.step

    def _cause(self, verdict: ipc.Failed | None) -> Cause:
        own, kind = self.seat.identity, self._wishes.kind
        if verdict and not self._wishes.reason:
            return verdict.cause or Cause()
        if self._wishes.cause:
            return self._wishes.cause
        return Cause(kind if self._wishes.reason else "dead", own.ranks, (own.host,))

    def _end(self, verdict: ipc.Failed | None, agent_let_go: bool) -> None:
        reason = verdict.reason if verdict else self.agent.last_words
        reason = reason or f"the agent of host {self.agent.host} died"
        with self._lock:
            calls = list(self.ledger.open)
            self.fault_s = min(time.monotonic(), self._deadline.trouble_s)
            if self._attempt:
                self.fault_s = min(self.fault_s, self._attempt.silent_since_s)
            self.failed_calls += len(calls)
            self.unreachable = self.ledger.unreachable = verdict.unreachable if verdict else ()
            self.ledger.cause = self._cause(verdict)
            if self.ledger.cause.kind == "aborted" and (launch := self._failed_launch(0)):
                self.ledger.cause = launch.ledger.cause
            self.seat.cause = self.ledger.met.cause = self.ledger.cause
            if verdict and not self._wishes.reason:
                self.departure = verdict.departure
            self.failure = self.ledger.met.failure = reason = self._wishes.reason or reason
            self._clocks.failed_s = time.monotonic()
            self._enter(FAILING)
            self.ledger.open.clear()
            self.ledger.unsent.clear()
        self.programs.clear()
        try:
            self._waits.withdraw(self)
            if on_failure := self.on_failure:
                on_failure()
            # `run` repeats whole steps, and has no use for one call's result.
            keeps_results = self.seat.identity.can_reform and not self._family.is_under_run
            self.ledger.fail(calls, bool(verdict and verdict.certain), agent_let_go, keeps_results)
        finally:
            errors = self.ledger.errors(calls, reason, self._family.in_doubt)
            for call, error in zip(calls, errors, strict=True):
                call.pending.outcome, call.pending.outs = error, ()
            self._has_marked = True
            self._bell.ring()
            for call in calls:
                call.pending.run_callbacks(on_own_thread=True)
            self._enter(BROKEN)
            self._bell.ring()
