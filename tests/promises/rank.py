"""One rank of a job under test: it calls collectives until it is killed, and judges nothing."""

from __future__ import annotations

import operator
import os
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import xxhash

import timeweave
from tests.promises import record, workload
from tests.promises.workload import Order

CALLS_BEFORE_REFORM = 3  # of a group that has shrunk, so that it also reforms with no error
SICK_SUFFIX, SICK_PAUSE_S = ".sick", 0.6  # while a host has such a file, its ranks call late
SHORT_CALLS_A_PAUSE = 40  # on average. All ranks pause together, since a late one ends a lease


@cache
def _weights(length: int) -> np.ndarray:
    """Odd, so that a change to any one element changes a fingerprint."""
    return np.random.default_rng(0).integers(1 << 64, size=length, dtype=np.uint64) | 1


def _hash(buffer: np.ndarray) -> int:
    return xxhash.xxh3_64_intdigest(np.ascontiguousarray(buffer))


def digests(buffer: np.ndarray, counts: np.ndarray) -> list[int]:
    """A hash of each block of bytes, or a linear fingerprint of each block of integers.

    Modulo 2**64 the fingerprint of a sum is the sum of the fingerprints, so the checker can count
    a reduction's contributions without seeing them.
    """
    blocks = np.split(buffer, np.cumsum(counts))[:-1]
    if buffer.dtype == np.uint8:
        return [_hash(block) for block in blocks]
    return [_fingerprint(block) for block in blocks]


def _fingerprint(block: np.ndarray) -> int:
    if block.dtype.kind == "f":
        whole = block[::2]
        with np.errstate(invalid="ignore"):
            block = whole.astype(np.int64)
            if not np.array_equal(block, whole):
                return _hash(whole)
    return int(block.view(np.uint64) @ _weights(len(block)))


def fill_floats(buffer: np.ndarray, rank: int, random: np.random.Generator) -> None:
    """Even elements are fresh whole numbers, whose sums are exact and count the contributions.

    Odd ones are the same in every call, and their sums round, which shows the order of the sum.
    """
    buffer[::2] = random.integers(-4, 5, len(buffer[::2]))
    buffer[1::2] = np.random.default_rng(rank).standard_normal(len(buffer[1::2]))


def mostly_floats(size: int, random: np.random.Generator) -> bytes:
    """Stretches of bfloat16, float16, float32, zeros and noise, with stray bytes that make NaNs."""
    data = bytearray()
    while len(data) < size:
        values = random.standard_normal(4 * random.integers(1, 2 + min(size // 8, 20_000)), "f4")
        high, low = values.view(np.uint16)[1::2], values.view(np.uint16)[::2]
        kinds = high, high, values.astype(np.float16), values, np.zeros_like(high), low
        stretch = kinds[random.integers(len(kinds))].copy().view(np.uint8)
        stretch[random.integers(len(stretch), size=len(stretch) // 1000)] = 255
        data += stretch.tobytes()
    return bytes(data[:size])


@dataclass
class Flight:
    """A call, from before it starts until the next batch."""

    out: np.ndarray
    data: np.ndarray
    out_counts: np.ndarray
    original: np.ndarray
    pending: timeweave.Pending | None = None
    error: timeweave.CollectiveError | None = None
    ended_as: list[int] | None = None
    data_reused: bool = False  # as the next call's output
    done_at: float | None = None

    def note_done(self, _: object) -> None:
        self.done_at = self.done_at or time.time()

    def hashes(self) -> list[int]:
        return [_hash(self.out), _hash(self.data) if self.keeps_data else 0]

    @property
    def keeps_data(self) -> bool:
        return bool(self.error) or not self.data_reused

    def got(self) -> list[int]:
        return digests(self.out, self.out_counts)


class Blocking:
    """Stands for `group.start`. Waiting for one of its calls makes the group's blocking call."""

    def __init__(self, group: timeweave.Group) -> None:
        self._group = group

    def __getattr__(self, name: str) -> Callable:
        method = getattr(self._group, name)
        return lambda *given, **more: SimpleNamespace(wait=partial(method, *given, **more))


class Rank:
    def __init__(self, folder: Path, name: str, seed: int, torch: bool) -> None:
        self._name, self._seed, self._torch = name, seed, torch
        self._sick_file = folder / f"{os.environ['TIMEWEAVE_HOST']}{SICK_SUFFIX}"
        self._id = int(os.environ["TIMEWEAVE_RANKS"])
        self._full_size = int(os.environ["TIMEWEAVE_SIZE"])
        self._write = record.Writer(folder, f"{name}-{self._id}-{os.getpid()}")
        self._random = np.random.default_rng([seed, self._id, os.getpid()])
        room = 8 * workload.BLOCK_BYTES * self._full_size + 4 * workload.HEAVY_BYTES
        self._shared = self._unused = timeweave.Group.empty(room, np.uint8)
        self._flights: list[Flight] = []
        self._calls, self._message_raised = 0, False  # in this generation
        self._before: list[list[int]] = []  # the hashes of the last calls' buffers, as they ended

    def note(self, event: type[record.RankEvent], *fields: object, **more: object) -> None:
        who = {"group": self._name, "rank": self._id, "host": os.environ["TIMEWEAVE_HOST"]}
        self._write(event(*fields, **more, **who, pid=os.getpid()))

    def run_and_shrink(self) -> None:
        priority = int(os.environ.get("PRIORITY", 0))
        group = self._until_in(lambda: timeweave.connect(priority=priority))
        self.note_joined(group)
        while True:
            self.step_on(group, None if group.size == self._full_size else CALLS_BEFORE_REFORM)
            outcome = self._until_in(group.reform)
            try:
                counted = bool(outcome.counted)
            except timeweave.UnwrittenResult:
                counted = True
            except timeweave.OutcomeUnknown:
                counted = self._own_verdict()
            self.note_joined(
                group,
                committed_step=operator.index(outcome.step),
                counted=counted,
                unreceived=[xxhash.xxh3_64_intdigest(each.data) for each in outcome.unreceived],
            )

    def _own_verdict(self) -> bool | None:
        """The first error's, where the manual says that `counted` may not know which is meant."""
        raised = [flight for flight in self._flights if flight.error]
        if not raised or not (self._message_raised or any(not each.pending for each in raised)):
            return None
        with suppress(timeweave.OutcomeUnknown):
            return raised[0].error.result is not None
        return None

    def note_joined(self, group: timeweave.Group, **settled: object) -> None:
        in_place, self._calls, self._message_raised = self._raised_in_place(), 0, False
        buffers_changed = self._hashes() != self._before
        with suppress(timeweave.CollectiveError):  # its call is not settled, or `run` repeats it
            if in_place and in_place.error.result is not None:
                in_place.out[:] = in_place.error.result
                self._before = self._hashes()
        self.note(
            record.Joined,
            group.generation,
            _ids(group),
            list(group.hosts),
            buffers_changed=buffers_changed,
            in_place=in_place and in_place.got(),
            **settled,
        )

    def run_on_torch(self) -> None:
        from tests.promises.torch_group import TorchGroup

        group = TorchGroup()
        self.note(record.Joined, 0, list(range(group.size)), os.environ["HOSTS"].split())
        self.step_on(group)

    def run_in_late_subgroup(self) -> None:
        """Every launch of the job has the same name, and its first rank is late."""
        name = self._name.partition(".")[0]
        world = timeweave.connect(120, launch=name)
        self.note(record.Relaunched, name, world.barrier().step)
        time.sleep(float(os.environ["LATE_S"]) * (world.rank == 0))
        self.note_joined(subgroup := world.subgroup(range(world.size)))
        self.step_on(subgroup)

    def run_as_under_torchrun(self) -> None:
        """On one node, with the default port. The rank that is late differs between launches."""
        for name in "TIMEWEAVE_LAUNCH", "TIMEWEAVE_LAUNCH_ID", "TIMEWEAVE_JOB":
            os.environ.pop(name, None)
        os.environ.update(TORCHELASTIC_RUN_ID="none", MASTER_ADDR="127.0.0.1", MASTER_PORT="29500")
        time.sleep(2 * self._name.startswith(f"twin{self._id}"))
        self.note_joined(group := timeweave.connect())
        self.step_on(group)

    def step_on(self, group: timeweave.Group, calls: int | None = None) -> None:
        """Until a call fails, or it has made so many."""
        with suppress(timeweave.CollectiveError):
            for _ in self.batches(group, calls):
                pass

    def batches(self, group: timeweave.Group, calls: int | None = None) -> Iterator[None]:
        """Makes a batch of the generation's calls each time that it is advanced."""
        key = [self._seed, zlib.crc32(self._name.encode()), group.generation]
        for batch in workload.batches(key):
            if not (orders := [order for order in batch if not calls or order.index < calls]):
                return
            self.run_batch(group, orders)
            yield

    def run_batch(self, group: timeweave.Group, orders: list[Order]) -> list[Flight]:
        """Raises the first error, once every call has ended."""
        self._fly(group, orders)
        errors = [flight.error for flight in self._flights if flight.error]
        if not errors and not orders[0].head:
            time.sleep(self.pause_s(orders[0].seed))
        if any(flight.hashes() != flight.ended_as for flight in self._flights):
            self.note(record.Overwritten)
        self._before = self._hashes()
        if errors:
            raise errors[0]
        return self._flights

    def pause_s(self, shared_seed: int) -> float:
        if self._sick_file.exists():
            return SICK_PAUSE_S
        if workload.SHORT:
            return 0.15 * (shared_seed % SHORT_CALLS_A_PAUSE == 0)
        return self._random.uniform(0, 0.05)

    def _until_in(self, join: Callable):
        """A rank that was left out asks for ever, and must never get in."""
        while True:
            self.note(record.Joining)
            try:
                return join()
            except timeweave.TimeweaveError as error:
                self.note(record.Refused, str(error))
                time.sleep(0.2)

    def _raised_in_place(self) -> Flight | None:
        raised = next((flight for flight in self._flights if flight.error), None)
        return raised if raised and raised.out is raised.data else None

    def _hashes(self) -> list[list[int]]:
        return [flight.hashes() for flight in self._flights]

    def _note_call(self, group: timeweave.Group, *fields: object, **more: object) -> None:
        self.note(record.Called, group.generation, self._calls, *fields, **more)
        self._calls += 1

    def _fresh(self, elements: int, dtype: type) -> np.ndarray:
        """Random contents, in an array that the agent uses in place, a plain or a strided one."""
        size, draw = elements * np.dtype(dtype).itemsize, self._random.random()
        if draw < 0.45 and size <= len(self._unused):
            buffer, self._unused = self._unused[:size].view(dtype), self._unused[size + -size % 8 :]
        elif draw < 0.9 or self._torch:
            buffer = np.empty(elements, dtype)
        else:
            buffer = np.empty(2 * elements, dtype)[::2]
        packs = workload.PACKS and size >= workload.BLOCK_BYTES
        contents = mostly_floats(size, self._random) if packs else self._random.bytes(size)
        buffer[:] = np.frombuffer(contents, dtype)
        return buffer

    def _fly(self, group: timeweave.Group, orders: list[Order]) -> None:
        self._flights, self._unused = [], self._shared
        for order in orders:
            if self._name.startswith("local") and self._random.random() < 0.02:
                time.sleep(self._random.uniform(0.095, 0.105))  # as the others give up on it
            self._flights.append(self._start(group, order))
            if self._flights[-1].error:
                break
        if os.environ["MESSAGES"] and orders[0].index and group.size > 1:
            for flight in self._flights:  # a receive can outlast them
                if flight.pending:
                    flight.pending.add_done_callback(flight.note_done)
            try:
                self._pass_messages(group, orders[0])
            except timeweave.CollectiveError:  # it breaks the group, so a call will raise
                self._message_raised = True
        for flight in self._flights:
            self._finish(group, flight)

    def _pass_messages(self, group: timeweave.Group, order: Order) -> None:
        """Round the ring while the calls are in flight. The last to be sent is asked for first."""
        to, source = (group.rank + 1) % group.size, (group.rank - 1) % group.size
        messages = list(zip((0, 0, 1), order.message_bytes(), strict=True))
        sends = []
        for tag, size in messages:
            data = np.frombuffer(self._random.bytes(size), np.uint8)
            self.note(record.Sent, group.generation, _ids(group)[to], tag, _hash(data))
            sends.append(group.isend(data, to, tag))
            sends[-1].add_done_callback(self._note_send)
        for tag, size in messages[-1:] + messages[:-1]:
            out = np.zeros(size, np.uint8)
            receive = group.irecv(out, source, tag)
            try:
                receive.wait()
            finally:
                unknown = isinstance(receive.error, timeweave.OutcomeUnknown)
                digest = None if receive.error and not unknown else _hash(out)
                which = group.generation, _ids(group)[source], tag
                self.note(record.Received, *which, digest, bool((out == 255).all()), unknown)
        for send in sends:
            send.wait()

    def _note_send(self, send) -> None:
        if not send.error:
            self.note(record.Delivered, _hash(send.array))
        elif not isinstance(send.error, timeweave.OutcomeUnknown):
            self.note(record.Unsent, _hash(send.array))

    def _is_in_place(self, group: timeweave.Group, order: Order) -> bool:
        if order.kind == "broadcast":
            return True
        if self._torch:
            return order.kind == "all-reduce"
        return order.kind in ("all-reduce", "all-to-all") and self._random.random() < 0.25

    def _earlier_input(self, elements: int, dtype: type) -> np.ndarray | None:
        """Now and then, as much of the input of the call in flight before this one."""
        size, earlier = elements * np.dtype(dtype).itemsize, self._flights[-1:]
        for flight in earlier if self._random.random() < 0.3 else ():
            data = flight.data
            if data is not flight.out and data.flags.c_contiguous and 0 < size <= data.nbytes:
                flight.data_reused = True
                return data.view(np.uint8)[:size].view(dtype)
        return None

    def _start(self, group: timeweave.Group, order: Order) -> Flight:
        out_counts, in_counts = order.counts(group.rank, group.size)
        data = self._fresh(in_counts.sum(), order.dtype)
        if order.floats:
            fill_floats(data, group.rank, self._random)
        data[: len(order.head)] = list(order.head)
        out, chained = data, False
        if not self._is_in_place(group, order):
            out = self._earlier_input(out_counts.sum(), order.dtype)
            if not (chained := out is not None):
                out = self._fresh(out_counts.sum(), order.dtype)
        flight = Flight(out, data, out_counts, data.copy())
        sent, floats = digests(data, in_counts), f"{len(data)} {data.dtype}" * order.floats
        details = order.root(group.size), max(out.nbytes, data.nbytes), chained, bool(order.head)
        self._note_call(group, order.kind, sent, out is data, floats, *details)
        for earlier in self._flights if chained else ():  # its start waits for them
            earlier.pending.add_done_callback(earlier.note_done)
        blocks = workload.SHORT and not (self._torch or os.environ["MESSAGES"])
        start = Blocking(group) if blocks else group.start
        try:
            match order.kind:
                case "varying":
                    counts = {"out_counts": out_counts, "in_counts": in_counts}
                    flight.pending = start.all_to_all(out, data, **counts)
                case "broadcast":
                    flight.pending = start.broadcast(out, order.root(group.size))
                case "barrier":
                    flight.pending = start.barrier()
                case kind:
                    flight.pending = getattr(start, kind.replace("-", "_"))(out, data)
        except timeweave.CollectiveError as error:
            flight.error = error
        return flight

    def _finish(self, group: timeweave.Group, flight: Flight) -> None:
        try:
            receipt = flight.pending and flight.pending.wait()
        except timeweave.CollectiveError as error:
            flight.error = error
        flight.ended_as = flight.hashes()
        if flight.error:
            outcome = "unknown" if isinstance(flight.error, timeweave.OutcomeUnknown) else "failed"
            details = {"error": str(flight.error), "retry_accepted": _accepts_a_call(group)}
        else:
            outcome = "returned"
            details = {name: getattr(receipt, name) for name in ("versions", "fallback", "step")}
            details["saved_bytes"] = 0 if self._torch else receipt.saved_bytes
        self.note(
            record.Ended,
            outcome,
            flight.got(),
            input_changed=flight.keeps_data and not np.array_equal(flight.data, flight.original),
            all_bits_set=bool((np.ascontiguousarray(flight.out).view(np.uint8) == 255).all()),
            rounded=_hash(flight.out[1::2]) if flight.out.dtype.kind == "f" else None,
            done_at=flight.done_at,
            **details,
        )


def _ids(group: timeweave.Group) -> list[int]:
    """A spare takes a lost rank's id, but in the record it keeps its own."""
    if os.environ.get("SHARDED"):
        return [os.environ["HOSTS"].split().index(host) for host in group.hosts]
    return list(group.members)


def _accepts_a_call(group: timeweave.Group) -> bool:
    try:
        group.start.barrier().wait()
    except timeweave.CollectiveError:
        return False
    return True
