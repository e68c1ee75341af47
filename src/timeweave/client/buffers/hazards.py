"""Which calls and messages of a process may use the same bytes.

Two calls *share* a buffer if they use the same bytes, and one of them writes there.

1. In one group, the later call uses the buffer only once the earlier one has succeeded.
2. One group owns a buffer at a time: a call that shares one with another group's open call is
   refused. So no call that can succeed uses the output that a failed call must mark.
3. A call that has failed keeps its buffers until it has ended, and the program knows of that. A
   later call that shares one fails too, in any group.
"""

from __future__ import annotations

import os
import weakref
from collections.abc import Iterator
from functools import cache
from operator import attrgetter
from typing import cast

import numpy as np

from timeweave.client.buffers.arguments import RefusedCall, overlap
from timeweave.client.buffers.closed_buffers import Remains
from timeweave.client.buffers.marks import Copies, Marks, Unseen
from timeweave.client.buffers.spans import Spans
from timeweave.client.messages.transfer import Transfer, Use
from timeweave.client.session.ledger import OpenCall
from timeweave.client.session.pending import Pending
from timeweave.errors import CollectiveError
from timeweave.model.cause import Cause, Kind
from timeweave.remote.rendezvous import without_numbers

MAX_REMAINS = 1024
MAX_UNLISTED = 16  # so few calls are quicker to compare one by one
EARLIER_FAILED = "an earlier call on the same buffer failed, and keeps it until its wait() raises"
OWNED = (
    "another group's call is still using its buffer. Since 0.7, one group owns a buffer at a time: "
    "wait() for that call first"
)


class Uses:
    """A process's calls and messages, open or failed, each with its group."""

    def __init__(self) -> None:
        self.calls: dict[OpenCall, object] = {}
        self.unlisted: dict[OpenCall, None] = {}  # the calls that are not in the `Spans`
        self.has_listed = False
        self.transfers: dict[Transfer, tuple[object, dict[Use, None]]] = {}  # and its bucket
        self.read: Spans[Use] = Spans()
        self.written: Spans[Use] = Spans()
        self.remains: dict[Remains, None] = {}  # of closed groups
        self.unseen: Unseen[Pending | Transfer] = Unseen()
        self.running_callbacks: set[object] = set()


def cause_of(error: object) -> Cause | None:
    """The fields to pass on, if it has any."""
    if isinstance(error, CollectiveError) and error.kind != "other":
        return Cause(cast(Kind, error.kind), error.ranks, error.hosts, error.links)
    return None


def _earlier_failed(failure: str, cause: Cause | None) -> CollectiveError:
    return CollectiveError(f"{EARLIER_FAILED}: {failure}").with_fields(cause or Cause())


def _conflicts(earlier: Use | Remains, outs: list[np.ndarray], datas: list[np.ndarray]) -> bool:
    return overlap(earlier.outs, outs + datas) or overlap(earlier.datas, outs)


def _without_implied(near: list[Use], awaited: list[Use]) -> Iterator[Use]:
    """Skips each open receive that an awaited one is behind. The caller adds to `awaited`."""
    implied: set[Use] = set()
    for each in sorted(near, key=attrgetter("pending.number"), reverse=True):
        if isinstance(each, OpenCall) or each.outcome or not each.incoming:
            yield each
        elif each in implied:
            implied.update(each.behind)
        else:
            yield each
            implied.update(each.behind if each in awaited[-1:] else ())


class Hazards:
    """One connection's view, which its subgroups share."""

    def __init__(self, uses: Uses) -> None:
        self._uses, self.calls, self.unseen = uses, uses.calls, uses.unseen
        self.running_callbacks = uses.running_callbacks
        # A program that connects again after a failure repeats what failed, as after a reform.
        self._bygone: weakref.WeakSet[Use | Remains] = weakref.WeakSet(uses.remains.copy())
        self._bygone.update(each for each in uses.calls.copy() if each.pending.outcome)
        self._bygone.update(each for each in uses.transfers.copy() if each.outcome)
        self._marks = Marks()
        self._causes = weakref.WeakKeyDictionary[Remains, Cause | None]()  # of its own

    def rivals(self, outs: list[np.ndarray], datas: list[np.ndarray]) -> list[Use]:
        """The calls that share a buffer with one that is being made, and some others."""
        uses = self._uses
        if len(uses.unlisted) > MAX_UNLISTED:
            self._list_calls()
        near = list[Use](uses.unlisted.copy())  # first, since a call moves from there to the spans
        if uses.transfers or (uses.has_listed and uses.calls):
            near += (each for array in outs + datas for each in uses.written.near(array))
            near += (each for array in outs for each in uses.read.near(array))
        return near

    def add_call(self, call: OpenCall, group: object) -> None:
        self._uses.unlisted[call], self.calls[call] = None, group

    def remove_call(self, call: OpenCall) -> None:
        self.calls.pop(call, None)
        self._uses.unlisted.pop(call, None)
        for bucket in call.buckets:
            bucket.pop(call, None)

    def _list_calls(self) -> None:
        uses = self._uses
        uses.has_listed = True
        for call in uses.unlisted.copy():
            if call.keeps_a_place:  # its buffers are not known yet
                continue
            sides = (uses.written, call.outs), (uses.read, call.datas)
            call.buckets = [spans.bucket(it) for spans, arrays in sides for it in arrays if it.size]
            for bucket in call.buckets:
                bucket[call] = None
            uses.unlisted.pop(call, None)
            if call not in self.calls:  # it has ended meanwhile
                self.remove_call(call)

    def enter(
        self,
        group: object,
        outs: list[np.ndarray],
        datas: list[np.ndarray],
        rivals: list[Use],
        waits: bool = True,
    ) -> list[Use]:
        """Let the group's calls end if they share a buffer with a new one.

        Unless it `waits`, it returns open ones, and the new call must wait for their success.
        Raises RefusedCall by rule 2, and CollectiveError by rule 3.
        """
        uses, earlier = self._uses, list[Use]()
        if not (rivals or uses.remains):
            return []
        for remains in uses.remains.copy():
            if remains not in self._bygone and _conflicts(remains, outs, datas):
                uses.remains.pop(remains, None)
                self._marks.keep(remains.outs + remains.datas)
                raise _earlier_failed(without_numbers(remains.failure), self._causes.get(remains))
        for each in rivals if waits else _without_implied(rivals, earlier):
            pending = each.pending
            if not (pending.has_raised or each in self._bygone) and _conflicts(each, outs, datas):
                if pending._channel is not group and pending.outcome is None:
                    raise RefusedCall(OWNED)
                if waits:
                    pending.let_end()
                if isinstance(outcome := pending.outcome, CollectiveError):
                    raise self.error_behind(each, group)
                earlier += [] if outcome else [each]
        return earlier

    def copy_unseen(self, group: object, outs: list[np.ndarray]) -> Copies:
        """For a call that is about to begin, by rule 4 of `marks`."""
        results = self._unseen_results(group) if self.unseen.references else []
        return [(out, out.copy()) for out in outs if overlap([out], results)] if results else ()

    def _unseen_results(self, group: object) -> list[np.ndarray]:
        ended = (each for each in self.unseen if each._channel is not group)
        return [out for each in ended for out in each.outs]

    def error_behind(self, failed: Use, group: object) -> CollectiveError:
        """For a call on its buffer, in a group that may number the ranks differently."""
        text = str(failed.pending.outcome)
        text = text if failed.pending._channel is group else without_numbers(text)
        return _earlier_failed(text, self._cause_behind(failed))

    def _cause_behind(self, failed: Use) -> Cause | None:
        """Another connection's ids may be those of other ranks here, but its hosts are the same."""
        cause = cause_of(failed.pending.outcome)
        if cause and failed.pending._channel.hazards is not self:
            return Cause(cause.kind, (), cause.hosts, cause.links)
        return cause

    def add(self, transfer: Transfer, group: object) -> None:
        if transfer.array.size:
            spans = self._uses.written if transfer.incoming else self._uses.read
            self._uses.transfers[transfer] = group, (bucket := spans.bucket(transfer.array))
            bucket[transfer] = None

    def remove(self, transfer: Transfer) -> None:
        if listed := self._uses.transfers.get(transfer):
            listed[1].pop(transfer, None)
            self._uses.transfers.pop(transfer, None)

    def mark_refused(
        self, group: object, outs: list[np.ndarray], datas: list[np.ndarray], rivals: list[Use]
    ) -> None:
        """For a call that did not begin. `rivals` are from when it was made."""
        in_use = self._unseen_results(group)
        for remains in self._uses.remains.copy():
            in_use += [] if remains in self._bygone else remains.outs + remains.datas
        for each in rivals:
            is_marked = isinstance(each.pending.outcome, CollectiveError) and not each.delivered
            in_use += each.datas if is_marked else each.datas + each.outs
        self._marks.refuse(outs, datas, in_use, group)

    def forget(self, group: object, keeps_remains: bool = False) -> None:
        """The program repeats what has failed in it. A call that has yet to end may still write."""
        self._marks.forget(group)
        calls = [each for each, owner in self.calls.copy().items() if owner is group]
        for each in list[Use]([*calls, *self._transfers_of(group)]):
            if not (keeps_remains or each.pending.outcome):
                continue
            if isinstance(each, OpenCall):
                self.remove_call(each)
            else:
                self.remove(each)
            if keeps_remains and not each.pending.has_raised:
                failure = str(each.pending.outcome or "its group was closed")
                remains = Remains(each.outs, each.datas, failure)
                self._causes[remains] = self._cause_behind(each)
                self._uses.remains[remains] = None
            if each.pending.outcome:
                each.release()

    def forget_transfers(self, group: object) -> None:
        for transfer in self._transfers_of(group):
            self.remove(transfer)

    def _transfers_of(self, group: object) -> list[Transfer]:
        return [each for each, its in self._uses.transfers.copy().items() if its[0] is group]

    def forget_closed(self) -> None:
        self._uses.remains.clear()
        self._marks.forget()

    def close(self, group: object) -> None:
        """Closing raises nothing, so a failure that has not raised is kept until it has once."""
        remains = self._uses.remains
        self.forget(group, keeps_remains=True)
        for count, its in enumerate(reversed(remains.copy())):
            if count >= MAX_REMAINS or not (its.outs or its.datas):
                remains.pop(its, None)


@cache
def own_calls() -> Uses:
    return Uses()


os.register_at_fork(after_in_child=own_calls.cache_clear)
