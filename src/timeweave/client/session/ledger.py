"""A group's open calls, what is known of their steps, and how each one ends. No I/O.

A call ends in one of three ways:

- its last step committed: success;
- its last step is held, and the agent did not rule out a commit: OutcomeUnknown, with the result;
- otherwise: CollectiveError, with the output marked.

A call that an exception interrupts ends in one of these ways too, if it has been added. So whether
it counts is a matter of its step, and never of where the exception landed.

A call gets a *number* as it starts. That is its last step, plus the places that dispatches in
flight have kept before it and have not needed.

Ctrl-C may interrupt any method that takes a message, so each can be given the same one again.
"""

from __future__ import annotations

import contextlib
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from math import inf
from typing import Any

import numpy as np
from msgspec.structs import replace

from timeweave.agent import ipc
from timeweave.client.buffers.marks import mark, put_back
from timeweave.client.buffers.memory import take_back
from timeweave.client.collectives.operations import Operation
from timeweave.client.collectives.programs import Arguments, Program
from timeweave.client.session.doubt import Doubt, last_unwritten
from timeweave.client.session.errors_met import ErrorsMet, Way
from timeweave.client.session.pending import Pending, Receipt
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.model.cause import Cause
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import Progress

# Low estimates, for a failed call's outputs: those in shared memory are first copied.
MARKED_BYTES_PER_S, TAKEN_BACK_BYTES_PER_S = 2e9, 0.7e9
NOTHING = Operation(Program(), None, Arguments([], [], [], [], False))


class OpenCall:
    buckets: Sequence[dict[Any, None]] = ()  # where `Hazards` has listed it

    def __init__(self, operation: Operation, pending: Pending, first_step: int) -> None:
        self.operation, self.pending = operation, pending
        self.first_step, self.last_step = first_step, first_step + len(operation.program.steps) - 1
        self.not_before_s = 0.0
        self.is_sequel = False  # the program sees it and the call before as one
        self.sent = 0  # of its steps
        self.held: list[ipc.Held] = []
        self.packable_bytes = self.saved_bytes = 0
        self.delivered = False

    @property
    def outs(self) -> list[np.ndarray]:
        return self.operation.outs

    @property
    def datas(self) -> list[np.ndarray]:
        return self.operation.datas

    @property
    def cleaning_s(self) -> float:
        """How long `Ledger.fail` may take over it."""
        marked_s = sum(each.nbytes for each in self.outs) / MARKED_BYTES_PER_S
        lent_bytes = sum(region.length for region in self.operation.lent_outs)
        return marked_s + lent_bytes / TAKEN_BACK_BYTES_PER_S

    @property
    def keeps_a_place(self) -> bool:
        """Whether `Channel.fill` has yet to give it its step."""
        return any(not step.packet for step in self.operation.program.steps)

    def goes_on_after(self, step: int) -> bool:
        return step < self.last_step or self.operation.program.preliminary

    def release(self) -> None:
        """It has failed, and its buffers are the program's alone."""
        self.operation = NOTHING

    def deliver(self) -> None:
        if not self.delivered:
            self.operation.deliver()
            self.delivered = True

    def hold_result(self, keeps_result: bool) -> None:
        """It may not count, so this writes only the outputs that overwrite no input."""
        apart = []
        if self.operation.overwrites_input and not self.delivered:
            apart = self.operation.deliver_apart()
        else:
            self.deliver()
        if keeps_result:
            self.pending.held = self.operation.result(apart)

    def receipt(self) -> Receipt:
        first, last = self.held[0], self.held[-1]  # a call has one step or two
        versions = (first.version,) if first is last else (first.version, last.version)
        fallback = first.fallback or last.fallback
        return Receipt(versions, fallback, self.last_step, self.packable_bytes, self.saved_bytes)


class Ledger:
    def __init__(self, committed_step: int) -> None:
        self.returned = self.committed = self.held = self.numbered = committed_step
        self.whole_step = committed_step  # the number of the latest call that can count
        self.seen: float = committed_step  # that of the latest whose success the program has seen
        self.awaited: float = committed_step  # that of the latest given to a `join` with a timeout
        self._skipped = 0  # places
        self.met = ErrorsMet()
        self.unreachable: tuple[str, ...] = ()
        self.cause = Cause()  # of its generation's end
        self.open: deque[OpenCall] = deque()
        self.unsent: deque[OpenCall] = deque()  # those with a step that the agent has yet to get
        self.unknown: list[Doubt] = []  # of the calls that raised OutcomeUnknown
        self.resumed_in: Membership | None = None  # its generation, if that is not its first
        self._labelled: deque[int] = deque(maxlen=2)  # the latest steps that were fallbacks
        self.unreturned: dict[float, Callable[[], Any]] = {}  # what gives such tokens' results
        self._certain = False
        self._last_possible: float = inf  # no later step counts
        self._unknowable: set[float] = set()  # steps
        self._settled = False

    @property
    def progress(self) -> Progress:
        held = self.unknown[-1].step if self.unknown else self.committed
        return Progress(self.committed, held, self._certain)

    @property
    def progress_to_resume(self) -> Progress:
        return Progress(self.committed, fallback=self.committed in self._labelled)

    @property
    def has_ended(self) -> bool:
        return self._last_possible < inf

    def add(self, operation: Operation, pending: Pending) -> OpenCall:
        call = OpenCall(operation, pending, self.numbered - self._skipped + 1)
        self.numbered = call.last_step + self._skipped
        if not operation.program.preliminary:
            self.whole_step = pending.number = self.numbered
        self.open.append(call)
        self.unsent.append(call)
        return call

    def skip(self, place: OpenCall) -> None:
        """Later calls move up. None of them has been sent, and every earlier one has returned."""
        for call in list(self.unsent)[1:]:
            call.first_step, call.last_step = call.first_step - 1, call.last_step - 1
        self._skipped += 1
        self.open.remove(place)
        self.unsent.remove(place)

    def step_of(self, number: float) -> float:
        """It may be too low for a call that has returned, and too high for one that is unsent."""
        return number - self._skipped

    def step_since(self, whole_step_before: int) -> float:
        """Of a call that began when `whole_step` was this. Infinite if it has not started."""
        return self.whole_step if self.whole_step > whole_step_before else inf

    def note_raised(self, step: float, is_start: bool = False) -> None:
        self.met.note(Way.CALL_RAISED, self, step, is_start and step == inf)

    def verdict(self, number: float) -> bool | None:
        """Whether that call counts, or None while that is not known."""
        if (step := self.step_of(number)) in self._unknowable:
            return None
        if step == inf or step > self._last_possible:
            return False
        return True if self._settled or step <= self.returned else None

    def unseen(self) -> list[float]:
        """Numbers that stand for all the calls whose ends the program has not seen."""
        numbers = [self.returned + self._skipped, *(each.number for each in self.unknown)]
        numbers.append(self.whole_step)
        return [each for each in numbers if self.seen < each <= self.whole_step]

    def result_up_to(self, settled_step: float) -> Any:
        """Of the dispatch or combine that raised, if it counts."""
        results = self.unreturned.items()
        counting = (held() for number, held in results if self.step_of(number) <= settled_step)
        return next((result for result in counting if result is not None), None)

    def has_returned(self, number: float) -> bool:
        return self.step_of(number) <= self.returned

    def note_held(self, message: ipc.Held) -> OpenCall:
        """Only the fact, which must be kept whatever becomes of the work that follows."""
        index = 0
        while (call := self.open[index]).last_step < message.step:
            index += 1
        call.held[message.step - call.first_step :] = (message,)
        self.held = message.step
        if message.fallback and message.step not in self._labelled:
            self._labelled.append(message.step)
        return call

    def note_saving(self, message: ipc.Committed) -> None:
        for call in list(self.open):
            if call.first_step <= message.step <= call.last_step:
                call.packable_bytes += message.packable_bytes
                call.saved_bytes += message.saved_bytes
                return

    def rewind(self, settled_step: int, fallback: bool = False) -> None:
        """The group goes on from this step, with another agent or generation.

        A step may be labelled as it commits, which this process may have missed.
        """
        self._labelled.clear()
        self._labelled.extend([settled_step] * fallback)
        self.committed = self.held = settled_step
        self.unsent.clear()
        for call in self.open:
            call.operation.rewind()
            del call.held[max(settled_step + 1 - call.first_step, 0) :]
            if fallback and call.held and call.held[-1].step == settled_step:
                call.held[-1] = replace(call.held[-1], fallback=True)
            call.sent = len(call.held)
            if call.last_step > settled_step:
                call.delivered = False
                self.unsent.append(call)

    def fail(
        self, calls: list[OpenCall], certain: bool, agent_let_go: bool, keeps_results: bool
    ) -> None:
        """Leave these calls' buffers as a failure must. `errors` then says how each one ends.

        `keeps_results` says whether the program can reform, and then ask for them.
        """
        self._certain = certain
        last = self.committed if certain else self.held
        unknown = [call for call in calls if call.last_step <= last]
        for call in unknown:
            call.pending.doubt = Doubt(
                call.pending.number, call.last_step, is_unwritten=keeps_results
            )
            self.unknown.append(call.pending.doubt)
        self._last_possible = unknown[-1].last_step if unknown else self.returned
        if not agent_let_go:  # it may wake and go on using them
            written = [region for call in calls for region in call.operation.lent_outs]
            take_back([region for call in calls for region in call.operation.lent], written)
        for call, doubt in zip(unknown, self.unknown, strict=True):
            with contextlib.suppress(MemoryError):  # reading its result then raises
                call.hold_result(keeps_results)
            doubt.is_unwritten &= not call.delivered
            doubt.spare = call.pending.held if doubt.is_unwritten else None
            doubt.follows_unwritten = bool(last_unwritten(self.unknown, doubt.step - 1))
        for call in calls:
            call.operation.cancel()
        for call in calls[len(unknown) :]:
            if call.operation.own_blocks:
                call.operation.own_blocks.cancel()
            mark(call.operation.outs, call.operation.datas)
            put_back(call.operation.replaced)

    def errors(
        self, calls: list[OpenCall], reason: str, in_doubt: Callable[[str, str], OutcomeUnknown]
    ) -> Iterator[CollectiveError]:
        advice = "the result is here, and reform() will say whether it counts"
        for call in calls:
            error = in_doubt(reason, advice) if call.pending.doubt else CollectiveError(reason)
            yield error.with_fields(self.cause)

    @property
    def has_doubts(self) -> bool:
        return bool(self.unknown) and not self._settled

    def settle(self, settled_step: int) -> None:
        for doubt in self.unknown:
            doubt.counts = doubt.step <= settled_step
        self._last_possible = min(settled_step, max(self.progress.held, self.returned))
        self._settled, self.unreachable = True, ()

    def leave_in_doubt(self, settled_step: int) -> None:
        """The group has gone on from this step, though lost ranks may have returned from more."""
        for doubt in self.unknown:
            if doubt.step > settled_step:
                self._unknowable.add(doubt.step)
                doubt.is_unknowable = True

    def note_reform(self) -> None:
        """A reform of this group, or of a parent, has made its outcome."""
        for doubt in self.unknown:
            doubt.has_met_a_reform = True
            if doubt.counts is not None:
                doubt.spare = None
