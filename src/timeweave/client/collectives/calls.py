"""The collectives as calls that return at once: `group.start`."""

from __future__ import annotations

from collections.abc import Callable
from functools import wraps
from math import inf
from typing import Any, NoReturn, TypeVar, cast

import numpy as np

from timeweave.client.buffers.arguments import (
    Arrays,
    RefusedCall,
    per_rank,
    read_rank,
    views_of,
)
from timeweave.client.buffers.hazards import cause_of
from timeweave.client.collectives.programs import Compiler
from timeweave.client.messages.transfer import Use
from timeweave.client.session.channel import Channel
from timeweave.client.session.entry import tries_from_entry
from timeweave.client.session.pending import Pending
from timeweave.client.subgroups.family import Family
from timeweave.errors import CollectiveError, InputError, UnwrittenResult

F = TypeVar("F", bound=Callable[..., Pending])


def _noted(method: F) -> F:
    """For an exception that lands before `_start` can catch it."""

    @wraps(method)
    @tries_from_entry
    def noted(self: Calls, /, *arguments: Any, _before: Any = inf, **keywords: Any) -> Pending:
        try:
            _before = self._channel.ledger.whole_step
            return method(self, *arguments, **keywords)
        except BaseException as error:
            channel = self._channel
            channel.ledger.note_raised(channel.ledger.step_since(_before), not self._awaited)
            if not channel.failure:
                channel.abort(f"was interrupted by {type(error).__name__}")
            raise

    return cast(F, noted)


class Calls:
    """Each method is `Group`'s of the same name, but returns a Pending. Calls run in order."""

    def __init__(self, channel: Channel, family: Family, awaited: bool = False) -> None:
        """`awaited` promises a wait for each call at once, so no other thread is woken for it."""
        self._family, self._awaited = family, awaited
        self.label = ""  # for a layer above: its own words for the call, which must match too
        self.follow(channel)

    def follow(self, channel: Channel) -> None:
        """For the group's own use. A program may keep this object, or a method, across reforms."""
        self._channel = channel
        self._size, self._ranks = channel.seat.membership.size, channel.seat.ranks

    @_noted
    def all_to_all(
        self, out: Arrays, data: Arrays, out_counts: Any = None, in_counts: Any = None
    ) -> Pending:
        return self._start(Compiler.all_to_all, out, data, out_counts, in_counts)

    @_noted
    def all_gather(self, out: Arrays, data: Arrays) -> Pending:
        return self._start(Compiler.all_gather, out, data)

    @_noted
    def reduce_scatter(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Pending:
        return self._start(Compiler.reduce_scatter, out, data, _plain(op), reproducible)

    @_noted
    def all_reduce(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Pending:
        return self._start(Compiler.all_reduce, out, data, _plain(op), reproducible)

    @_noted
    def broadcast(self, buffer: Arrays, root: int = 0) -> Pending:
        return self._start(Compiler.broadcast, (), buffer, root)

    @_noted
    def barrier(self) -> Pending:
        return self._start(Compiler.barrier, (), ())

    def _start(
        self, kind: Callable[..., None], out: Arrays, data: Arrays, *options: Any
    ) -> Pending:
        """Whatever stops this rank from making the call breaks the group, so peers hear at once."""
        channel, count = self._channel, len(self._ranks)
        before = channel.ledger.whole_step
        outs: list[np.ndarray] = []
        datas: list[np.ndarray] = []
        rivals: list[Use] | None = None
        try:
            if self._family.is_applying or self._family.unwritten:
                self._family.check_call()
            if kind is Compiler.broadcast:
                options = (read_rank("root", options[0], self._size),)
                datas = per_rank("buffer", data, count)
                held = zip(self._ranks, datas, strict=True)
                outs = [array for rank, array in held if rank != options[0]]
            elif kind is not Compiler.barrier:
                outs = per_rank("out", out, count)
                datas = per_rank("data", data, count)
            rivals = channel.hazards.rivals(outs, datas)
            channel.check()
            channel.hazards.enter(channel, outs, datas, rivals)
            replaced = channel.hazards.copy_unseen(channel, outs)
            if channel.ledger.open:
                channel.wait_for_room()
            operation = channel.programs.apply(kind, outs, datas, options, self.label)
            operation.replaced = replaced
            pending = channel.submit(operation, self._awaited)
            self._family.has_aborted = False
            channel.ledger.met.note_start()
            return pending
        except BaseException as error:
            channel.ledger.note_raised(step := channel.ledger.step_since(before), not self._awaited)
            outs = outs if step == inf else []
            self.refuse(kind.__name__, error, outs, datas or views_of(data), rivals)

    def refuse(
        self,
        name: str,
        error: BaseException,
        outs: list[np.ndarray],
        datas: list[np.ndarray],
        rivals: list[Use] | None = None,
    ) -> NoReturn:
        """For the group's own use: break it over a call that could not start."""
        channel = self._channel
        if rivals is None:  # now, since they may end while the abort waits
            rivals = channel.hazards.rivals(outs, [])
        refused = isinstance(error, InputError) and not isinstance(error, UnwrittenResult)
        why = str(error) if isinstance(error, InputError | CollectiveError) else repr(error)
        channel.abort(f"could not call {name}: {why}", cause=cause_of(error))
        channel.failed_calls += 1
        channel.hazards.mark_refused(channel, outs, datas, rivals)
        if refused:
            refusal = RefusedCall(f"{name} on rank {self._ranks[0]}: {error}")
            raise refusal.with_fields(channel.ledger.cause) from None
        if isinstance(error, OSError | MemoryError) and not isinstance(error, TimeoutError):
            words = f"no shared memory: {channel.seat.who} could not call {name}: {why}"
            raise CollectiveError(words).with_fields(channel.ledger.cause) from error
        if isinstance(error, CollectiveError):
            error.with_fields(channel.ledger.cause)
        try:
            raise error
        finally:  # or its traceback would keep it, and the buffers, until a garbage collection
            del error


def _plain(op: Any) -> Any:
    """A subclass of str, such as an enumeration's, may print as something other than its value."""
    return str.__str__(op) if type(op) is not str and isinstance(op, str) else op
