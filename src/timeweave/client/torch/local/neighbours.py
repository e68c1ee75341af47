"""A group's `start`, for ranks that are all on one host: rules 3 and 4."""

from __future__ import annotations

import contextlib
import os
import threading
import time
from collections.abc import Callable
from copy import copy
from functools import lru_cache
from queue import Empty, SimpleQueue
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.client.buffers.memory import MemoryFile
from timeweave.client.collectives.programs import sum_order
from timeweave.client.group import Group
from timeweave.client.session.pending import Pending, Receipt
from timeweave.client.torch.local import commons
from timeweave.client.torch.local.commons import Commons, Side
from timeweave.client.torch.local.meeting import Meeting
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown
from timeweave.protocol.agree.deadline.clocks import refusal
from timeweave.protocol.sums import Summation

PATIENCE_S = 0.1  # for the other ranks; then the agent waits, and sees who is late
TICK_S, IDLE_S = 0.02, 5.0  # between the watching thread's looks, and until it ends
RECEIPT = Receipt(("local",), False, -1)

Read = Callable[[Side], object]  # writes the result; it returns False if the counts do not match

_summation = lru_cache(256)(Summation)


class LocalCall:
    """In the shape of a Pending. Any thread may bring it to its end."""

    def __init__(
        self, neighbours: Neighbours, number: int, read: Read, fall_back: Callable[[], Pending]
    ) -> None:
        self._neighbours, self._number = neighbours, number
        self._work: tuple[Read, Callable[[], Pending]] | None = read, fall_back
        self.side = neighbours.sides[number % 2]
        self.meeting = Meeting(self.side.word, number, neighbours.size)
        self.closes_s = self.not_before_s = 0.0
        self.callbacks: list[Callable[[Any], object]] = []
        self.sequel: Pending | Receipt | CollectiveError | None = None  # once the meeting is over

    def done(self) -> bool:
        if self.sequel is None and time.monotonic() >= self.not_before_s:
            self.conclude(block=False)
        return self.sequel.done() if isinstance(self.sequel, Pending) else self.sequel is not None

    def join(self) -> None:
        if self.sequel is None:
            self.conclude(block=True)
        if isinstance(self.sequel, Pending):
            self.sequel.join()

    def wait(self) -> Receipt:
        if self.sequel is not RECEIPT:
            self.join()
        if isinstance(self.sequel, CollectiveError):
            raise self.sequel
        return self.sequel.wait() if isinstance(self.sequel, Pending) else RECEIPT

    def add_done_callback(self, callback: Callable[[Any], object]) -> None:
        self.callbacks.append(callback)
        if self.sequel is None:
            self._neighbours.watch(at_once=True)
        else:
            self._pass_on_callbacks()

    def conclude(self, block: bool) -> None:
        """Ctrl-C aborts the group, so that no call reaches the agent twice."""
        try:
            self._conclude(block)
        except BaseException as interruption:
            self._neighbours.group.abort(f"interrupted by {type(interruption).__name__}")
            raise

    def _conclude(self, block: bool) -> None:
        meeting = self.meeting
        meeting.wait(self.closes_s if block else 0.0)
        if meeting.committed is None and time.monotonic() < self.closes_s:
            return
        if self.not_before_s and meeting.committed:
            time.sleep(max(self.not_before_s - time.monotonic(), 0))
        with self._neighbours.lock:
            if self.sequel is None and self._work:
                meeting.close()
                self.sequel, self._work = self._carry_out(*self._work), None
        if self.callbacks:
            self._pass_on_callbacks()

    def _carry_out(
        self, read: Read, fall_back: Callable[[], Pending]
    ) -> Pending | Receipt | CollectiveError:
        side = self.side
        try:
            alike = self.meeting.committed and len(set(side.calls)) == 1
            served = alike and read(side) is not False
            side.read[self._neighbours.rank] = self._number
            return RECEIPT if served else fall_back()
        except CollectiveError as error:
            return error
        except MemoryError:
            self._neighbours.group.abort("it has no memory to complete a call")
            return OutcomeUnknown("no memory to complete a call that has ended on other ranks")

    def _pass_on_callbacks(self) -> None:
        while self.callbacks:
            try:
                callback = self.callbacks.pop()
            except IndexError:  # another thread took it
                return
            if isinstance(self.sequel, Pending):
                self.sequel.add_done_callback(callback)
            else:
                callback(self)


class Neighbours:
    """It recognises the calls that it can serve. The agent gets the rest, and any mistakes.

    A call blocks until the one before it has ended.
    """

    def __init__(self, group: Group) -> None:
        self.group, self.size, self.rank = group, group.size, group.rank
        self.label, self.lock = "", threading.RLock()
        self.sides: list[Side] = []
        self._agent, self._bytes_per_s = copy(group.start), group._identity.rank_bytes_per_s
        self._offers: np.ndarray | None = None  # every rank's, in the group's first step
        self._file: MemoryFile | None = None  # until every rank has found it
        self._commons: Commons | None = None
        self._pid = os.getpid()
        self._number = 0  # of the latest call
        self._latest: LocalCall | Pending | None = None
        self._is_whole = False
        self._large = [0, 0]  # the latest meetings that left much in this rank's slots
        self._nudges: SimpleQueue[None] | None = None  # while a thread watches

    def all_to_all(
        self, out: np.ndarray, data: np.ndarray, out_counts: Any = None, in_counts: Any = None
    ) -> LocalCall | Pending:
        rank, size = self.rank, self.size
        sent = in_counts or [data.size // size] * size
        expected = out_counts or [out.size // size] * size

        def write(side: Side) -> None:
            side.sent[rank], side.expected[rank] = sent, expected

        def read(side: Side) -> bool:
            if side.sent.tobytes() != side.expected.T.tobytes():
                return False
            rows = side.inputs(commons.SLOT_BYTES // data.itemsize, data.dtype)
            blocks = zip(rows, side.sent[:, :rank].sum(axis=1).tolist(), expected, strict=True)
            np.concatenate([row[at : at + count] for row, at, count in blocks], out=out.ravel())
            return True

        fits = len(sent) == len(expected) == size and min(*sent, *expected) >= 0
        fits = fits and sum(sent) == data.size and sum(expected) == out.size
        given = out, data, out_counts, in_counts
        return self._start("all_to_all", given, None, fits, read, write)

    def all_gather(self, out: np.ndarray, data: np.ndarray) -> LocalCall | Pending:
        def read(side: Side) -> None:
            out.reshape(self.size, data.size)[...] = side.inputs(data.size, data.dtype)

        fits = out.size == data.size * self.size
        return self._start("all_gather", (out, data), data.size, fits, read)

    def reduce_scatter(
        self, out: np.ndarray, data: np.ndarray, op: str, reproducible: Any = False
    ) -> LocalCall | Pending:
        fits = out.size * self.size == data.size
        return self._reduce(
            "reduce_scatter", out, data, op, reproducible, self.rank * out.size, fits
        )

    def all_reduce(
        self, out: np.ndarray, data: np.ndarray, op: str, reproducible: Any = False
    ) -> LocalCall | Pending:
        return self._reduce("all_reduce", out, data, op, reproducible, 0, out.size == data.size)

    def broadcast(self, buffer: np.ndarray, root: int) -> LocalCall | Pending:
        def read(side: Side) -> None:
            if self.rank != root:
                buffer.ravel()[...] = side.inputs(buffer.size, buffer.dtype)[root]

        fits, data = buffer.nbytes <= commons.SLOT_BYTES, buffer if self.rank == root else None
        given, form = (buffer, root), (root, buffer.size)
        return self._start("broadcast", given, form, fits, read, arrays=(buffer, data))

    def barrier(self) -> LocalCall | Pending:
        return self._start("barrier", (), None, True, lambda _: None, arrays=(_NOTHING, None))

    def watch(self, at_once: bool = False) -> None:
        """Have a thread end the latest call, since another rank may close its meeting."""
        with self.lock:
            if self._nudges is None:
                self._nudges = SimpleQueue()
                threading.Thread(target=self._watch, name="timeweave-local", daemon=True).start()
            if at_once:
                self._nudges.put(None)

    def close(self) -> None:
        """Let go of the shared memory, once no call is open."""
        with self.lock:
            self._latest = self._commons = self._file = None
            self.sides = []

    def _reduce(
        self,
        kind: str,
        out: np.ndarray,
        data: np.ndarray,
        op: str,
        reproducible: Any,
        first: int,
        fits: bool,
    ) -> LocalCall | Pending:
        def read(side: Side) -> None:
            rows = side.inputs(first + out.size, data.dtype)[:, first:]
            summation.reduce_by_teams(out.ravel(), rows, sum_order(reproducible))

        try:
            summation = _summation(data.dtype, op, self.size)
        except InputError:
            fits = False
        return self._start(kind, (out, data, op, reproducible), (op, data.size), fits, read)

    def _start(
        self,
        kind: str,
        given: tuple[Any, ...],
        form: object,
        fits: bool,
        read: Read,
        write: Callable[[Side], None] | None = None,
        arrays: tuple[np.ndarray, np.ndarray | None] | None = None,
    ) -> LocalCall | Pending:
        """`given` is for the agent. All ranks must have the same `form`."""
        label, (out, data) = self.label, arrays or given[:2]

        def fall_back() -> Pending:
            self._agent.label = label
            return getattr(self._agent, kind)(*given)

        if os.getpid() != self._pid:
            return fall_back()  # which refuses a forked child
        self.group._family.check_call()
        if self._number and not _succeeds(self._latest):
            return fall_back()  # which refuses a broken group
        self._latest = None
        self._number += 1
        if not self._is_whole and not self._look_for_commons():
            self._latest = fall_back()
            return self._latest
        call = LocalCall(self, self._number, read, fall_back)
        if data is not None:
            fits = fits and data.dtype == out.dtype and data.nbytes <= commons.SLOT_BYTES
        duration_s = 0.0
        if self._bytes_per_s:
            moved_bytes = max(out.nbytes, 0 if data is None else data.nbytes)
            moved_bytes *= 2 if kind == "all_reduce" else 1  # a scatter, and a gather
            duration_s = moved_bytes / self._bytes_per_s
            fits = fits and not refusal(duration_s, self.group.timeout_s)
        with self.lock:
            # Where a rank cannot find the memory, the second call is the only one to wait for it.
            if fits and out.flags.c_contiguous and (self._is_whole or self._number == 2):
                if write:
                    write(call.side)
                if data is not None:
                    self._load(call.side, data)
                call.side.calls[self.rank] = _hash(kind, label, out.dtype, form)
                call.closes_s = (now_s := time.monotonic()) + PATIENCE_S
                call.not_before_s = duration_s and now_s + duration_s
                call.meeting.arrive()
            else:
                call.meeting.close()
                call.conclude(block=False)
            self._latest = call
        return call

    def _load(self, side: Side, data: np.ndarray) -> None:
        if self._commons and data.nbytes > commons.KEPT_BYTES:
            self._commons.prepare(side, data.nbytes)
            self._large[self._number % 2] = self._number
            self.watch()
        side.inputs(data.size, data.dtype)[self.rank].reshape(data.shape)[...] = data

    def _look_for_commons(self) -> bool:
        """The first rank's offer travels ahead of the first call. False if this one has none."""
        if self._offers is None:
            self._file, own = commons.offer(self.size) if not self.rank else (None, [0] * 4)
            self._offers = np.zeros((self.size, len(own)), np.int64)
            self._agent.label = "the group's first call"
            self._agent.all_gather(self._offers, np.array(own))
        elif self._number == 2:
            self._commons = commons.find(self._offers[0].tolist(), self.size, self.rank)
            self.sides = self._commons.sides if self._commons else []
        else:
            self._file = None
            self._is_whole = bool(self._commons and self._commons.is_whole)
        return bool(self._commons)

    def _watch(self) -> None:
        nudges, number, busy_s = self._nudges, 0, 0.0
        assert nudges
        while True:
            with contextlib.suppress(Empty):
                nudges.get(timeout=TICK_S)
            call = self._latest
            if isinstance(call, LocalCall) and call.sequel is None:
                call.conclude(block=bool(call.callbacks))
            with self.lock:
                if number != self._number or (isinstance(call, LocalCall) and not call.sequel):
                    number, busy_s = self._number, time.monotonic()
                elif time.monotonic() > busy_s + IDLE_S and (
                    not self._commons or self._commons.trim(self._large) or self.group.failure
                ):
                    self._nudges = None
                    return
            del call


_NOTHING = np.empty(0, np.uint8)


def _succeeds(call: LocalCall | Pending | None) -> bool:
    """Only that shows that every rank is done with the meeting before it: rule 4."""
    if call is None:  # it could not start
        return False
    try:
        call.wait()
    except CollectiveError:
        return False
    return True


@lru_cache(4096)
def _hash(*call: object) -> int:
    return xxh3_64_intdigest(repr(call).encode()) >> 1
