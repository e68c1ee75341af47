"""`dispatch` and `combine` as calls that return at once.

A dispatch's later steps depend on its routing, which is not known yet. So it starts its first step,
and keeps a place in the group's order for each of the other two. As a step ends, the group's thread
fills the next place, or skips it. Every step thus has its number from the start, and fails, resumes
and is settled like any other. The size of the first depends on the dispatch before, so that step
too only keeps a place if that dispatch has yet to be routed.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Sequence
from functools import partial, wraps
from math import inf
from typing import Any, Concatenate, ParamSpec, Self

import numpy as np

from timeweave.client.buffers.arguments import Arrays
from timeweave.client.collectives.calls import Calls
from timeweave.client.collectives.programs import Compiler
from timeweave.client.experts.calls import (
    Outcome,
    Steps,
    TokenCalls,
    advance,
    guarded,
    start_step,
)
from timeweave.client.experts.handle import Handle
from timeweave.client.session.channel import Channel
from timeweave.client.session.entry import tries_from_entry
from timeweave.client.session.pending import Pending, Receipt
from timeweave.errors import CollectiveError, InputError
from timeweave.signals import is_handlers

STEPS_IN_FLIGHT = 3  # the most that one call takes

P = ParamSpec("P")
Plan = tuple[Callable[..., Steps], tuple[Any, ...]]  # a method of `TokenCalls`, and its arguments


class PendingTokens:
    """Like a `Pending`, but `wait` gives what the blocking call returns."""

    def __init__(self, channel: Channel, last: Pending, outcome: Outcome) -> None:
        self._channel = channel
        self.last, self.outcome = last, outcome  # for the group's own use

    def done(self) -> bool:
        return self.last.done()

    @property
    def error(self) -> CollectiveError | None:
        self.outcome.add_to(error := self.last.error)
        return error

    def add_done_callback(self, callback: Callable[[Self], object]) -> None:
        self.last.add_done_callback(lambda _: callback(self))

    @tries_from_entry
    def wait(self) -> Any:
        try:
            # Under a profiler, `tries_from_entry` works only for a function with a closure.
            return (lambda: self._result(self.last.wait()))()
        except BaseException as error:
            self._on_exception(error)
            raise

    @tries_from_entry
    def join(self, timeout_s: float | None = None) -> bool:
        try:
            return (lambda: self.last.join(timeout_s))()
        except BaseException as error:
            self._on_exception(error)
            raise

    def _result(self, receipt: Receipt) -> Any:
        self._channel.ledger.unreturned.pop(self.last.number, None)  # of an interrupted wait
        return self.outcome.result(receipt)

    def _on_exception(self, error: BaseException) -> None:
        if not isinstance(error, CollectiveError):  # it may have landed outside `last`'s own wait
            self.last._on_exception(error)
            self.last._note_raised(error)
        self.outcome.add_to(error)
        if self.last.outcome is not None:
            _offer_result(self._channel, self.last.number, self.outcome)


def _noted(
    method: Callable[Concatenate[Starts, P], Plan],
) -> Callable[Concatenate[Starts, P], PendingTokens]:
    """Start what `method` plans. Wherever an exception lands, `reform()` knows the call."""

    @wraps(method)
    @tries_from_entry
    def noted(
        self: Starts, /, *arguments: Any, _before: Any = inf, _outcome: Any = None, **keywords: Any
    ) -> PendingTokens:
        try:
            _before, _outcome = self._channel.ledger.whole_step, Outcome(in_flight=True)
            pending = self.launch(*method(self, *arguments, **keywords), outcome=_outcome)
            self._channel.ledger.unreturned = {}  # the program has gone on from any earlier error
            return pending
        except BaseException as error:
            channel = self._channel
            channel.ledger.note_raised(step := channel.ledger.step_since(_before), is_start=True)
            if step < inf:
                _offer_result(channel, step, _outcome)
            if not channel.failure:
                channel.abort(f"was interrupted by {type(error).__name__}")
            raise

    return noted


class Starts(Calls):
    """`group.start`."""

    tokens: TokenCalls  # the present generation's

    @_noted
    def dispatch(
        self,
        x: Arrays,
        expert_ids: Arrays | None = None,
        weights: Arrays | None = None,
        num_experts: int | None = None,
        *,
        placement: Any = None,
        scales: Arrays | None = None,
        by_expert: bool = False,
        handle: Handle | None = None,
    ) -> Plan:
        options = num_experts, placement, scales, by_expert, handle
        return TokenCalls.dispatch, (x, expert_ids, weights, *options)

    @_noted
    def combine(
        self,
        results: Arrays,
        handle: Handle,
        weights: Arrays | None = None,
        *,
        wide: bool = False,
        reproducible: bool = False,
    ) -> Plan:
        return TokenCalls.combine, (results, handle, weights, wide, reproducible)

    def launch(
        self, method: Callable[..., Steps], arguments: Sequence[Any], outcome: Outcome
    ) -> PendingTokens:
        """For the group's own use, and for a layer above."""
        steps = method(self.tokens, outcome, *arguments)
        return guarded(self, method.__name__, arguments, partial(self._begin, steps, outcome))

    def _begin(self, steps: Steps, outcome: Outcome) -> PendingTokens:
        try:
            request, is_last = advance(steps)
            if is_last:
                return PendingTokens(self._channel, start_step(self, request), outcome)
            nothing = [np.empty(0, each.dtype) for each in outcome.inputs]
            if (earlier := self.tokens.routing) and not earlier.outcome:
                first = self._start(Compiler.keep_place, nothing, nothing, True)
                earlier.add_done_callback(partial(_fill, self._channel, steps, first))
            else:
                first = start_step(self, advance(steps).request)
            second = self.tokens.routing = self._start(Compiler.keep_place, nothing, nothing, True)
            last = self._start(Compiler.keep_place, nothing, outcome.inputs, False)
            second.add_done_callback(partial(_fill, self._channel, steps, last))
        except BaseException:
            _drop(steps)
            raise
        first.add_done_callback(partial(_fill, self._channel, steps, second))
        return PendingTokens(self._channel, last, outcome)


def _fill(channel: Channel, steps: Steps, place: Pending, ended: Pending) -> None:
    """It asks for no `error`, which would count as the program's look at a failure."""
    if not isinstance(ended.outcome, Receipt):
        _drop(steps)
        return
    try:
        if request := advance(steps, ended.outcome).request:
            channel.fill(place, channel.programs.apply(*request[:4]))
        else:
            channel.skip(place, ended.outcome)
    except BaseException as error:
        cause = str(error) if isinstance(error, InputError) else repr(error)
        channel.abort(f"could not call dispatch: {cause}")
        if not isinstance(error, Exception) or is_handlers(error):
            raise


def _drop(steps: Steps) -> None:
    """Else an error would keep a failed call's buffers until a garbage collection."""
    with contextlib.suppress(ValueError):  # another thread is running them, or dropping them
        steps.close()


def _offer_result(channel: Channel, step: float, outcome: Outcome) -> None:
    """For `reform()`, if this is the first call that raised."""
    if channel.seat.identity.can_reform and not channel.ledger.unreturned:
        channel.ledger.unreturned[step] = outcome.held
