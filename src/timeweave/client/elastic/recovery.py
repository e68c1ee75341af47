"""How a generation of `run` comes to one state, while no code of the program's uses it.

1. A newcomer whose state is of another kind than the others' is turned away.
2. All ranks compare the number and the digest of every part. The greatest number is the state's,
   and copies of a part that have that number must have one digest.
3. If that is not whole, or is outdated, every process looks for its checkpoint. A checkpoint gets
   a number only once all have looked, and only the latest, if no outdated state is later still.
4. Holders copy each part to the processes that lack it, which number it once all of it has come.
   Only here does a process give up a value that it holds, and only for a later one.
5. A process keeps the value from which a step begins, and puts it back unless the step counts.

Any call here may fail. The next generation starts again at 1, with the parts that are whole.
A sharded state has its own forms of rules 2, 4 and 5: see `shards`.
"""

from __future__ import annotations

import logging
import operator
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.agent.ipc import MAX_TIMEOUT_S
from timeweave.client.elastic.state import Part, State
from timeweave.client.group import Group
from timeweave.client.session.pending import Pending
from timeweave.errors import InputError, StateError
from timeweave.model.custody import NOT_HELD, Held, Number
from timeweave.remote.rendezvous import name_ranks

Restore = Callable[[State], int | None]
Parcel = tuple[int, np.ndarray]  # a process, and bytes

NO_CHECKPOINT = -1  # in place of a step
# The least `timeout_s` of a call that copies the state, which can be far larger than the program's
# own calls. The loss of a host is reported as soon as ever.
COPY_TIMEOUT_S = 600.0

log = logging.getLogger(__name__)


class Holdings(NamedTuple):
    """A process is named by its first rank."""

    number: Number
    processes: list[int]
    holders: list[list[int]]  # of each part, at that number


class Misfits(Exception):
    """Raised on all ranks: these processes cannot serve in the places that they were given."""

    def __init__(self, reason: str, processes: Collection[int], anywhere: bool = True) -> None:
        super().__init__(reason)
        self.processes, self.anywhere = processes, anywhere


class Unsearched(Exception):
    """Raised on all ranks: one that is missing may have a later checkpoint to start from."""


class Keeper(ABC):
    """Looks after one process's share of the state, through a launch's generations."""

    lost = "the whole state"  # what the last comparison did not find
    group: Group

    def __init__(self, state: State) -> None:
        self.state = state
        self.floor = NOT_HELD  # as in `Custody`
        self.is_proven = False  # its state is of the job's kind
        self._is_founder = False  # it began the run, and its arrays are as they were given
        self._found: int | None = None  # what `restore` said, while the arrays are as it left them
        self._shapes = state.shapes()  # as last kept

    @abstractmethod
    def kind(self) -> tuple[str, str]:
        """What all processes' states have in common: in words, and exactly."""

    @abstractmethod
    def compare(self) -> Number:
        """Rule 2. Returns the greatest number at which the state is whole, or NOT_HELD."""

    @abstractmethod
    def share(self) -> None:
        """Rule 4, at that number."""

    @abstractmethod
    def held(self, numbers: Collection[Number]) -> tuple[Held, ...]:
        """All that this process holds, if its own arrays stand for these numbers."""

    @abstractmethod
    def keep(self) -> None:
        """Copy the arrays, if they have a number."""

    @abstractmethod
    def put_back(self) -> None:
        """Fill the arrays from that copy, and number them."""

    @abstractmethod
    def fallback(self) -> Number:
        """Of an outdated state that this process knows to be whole."""

    @abstractmethod
    def revive(self, number: Number) -> bool:
        """Whether it has filled the arrays with that state. All processes call."""

    def start_copies(self) -> None:  # noqa: B027
        """Before a step: begin to send whatever would be lost with this process."""

    def follow_timeout(self) -> None:  # noqa: B027
        """Let the copies wait for a late rank as long as the group does."""

    def note_copies(self) -> None:  # noqa: B027
        """Number the copies that have arrived. All calls must have ended, well or badly."""

    def end_generation(self) -> None:  # noqa: B027
        """Before each reform: stop whatever else uses this generation."""

    def note_commit(self) -> None:
        """The step that began at the state's number counts."""
        self.floor = max(self.floor, self.state.number)

    def found(self, generation: int, has_restore: bool) -> None:
        """It begins a run with the arrays that it was given, unless they are torn or outdated."""
        state, self._is_founder, self.is_proven = self.state, True, True
        state.is_torn, state.is_behind = state.is_torn or state.is_behind, False
        counts = not state.is_torn and (state.number != NOT_HELD or not has_restore)
        state.mark(Number(generation, state.step) if counts else NOT_HELD)

    def take_rank(self, rank: int) -> None:
        if rank != self.state.place:
            self._is_founder, self._found = False, None
        self.state.place = rank

    def begin_step(self) -> None:
        self._shapes = self.state.shapes()
        self.keep()

    def undo(self) -> None:
        """Rule 5."""
        self.state.is_torn = True
        self.require_shapes("a step that does not count cannot be undone")
        self.put_back()

    def require_shapes(self, or_else: str) -> None:
        for part, now, then in zip(
            self.state.parts, self.state.shapes(), self._shapes, strict=True
        ):
            if now != then:
                raise StateError(
                    f"state[{part.name!r}] has changed from {then[1]} {then[0]} to {now[1]} "
                    f"{now[0]}, so {or_else}: give it its full size before run()"
                )

    def recover(self, restore: Restore | None, steps: int) -> None:
        """Returns once this process holds the whole state. All must stop at the same `steps`."""
        self._introduce(bool(restore), steps)
        if not self._is_current(number := self._compare_patiently()):
            self._search(restore)
            if (number := self._compare_patiently()) == NOT_HELD:
                raise self._loss("the States that they were given are not of one step")
        self._settle_at(number)

    def stand_by(self, restore: Restore | None, steps: int) -> None:
        """In place of `recover`, in a generation that lacks ranks and makes no step."""
        self._introduce(bool(restore), steps)

    def _is_current(self, number: Number) -> bool:
        return number != NOT_HELD and number >= self.floor

    def _settle_at(self, number: Number) -> None:
        self._is_founder, self._found = False, None
        with copying(self.group):
            self.share()
        self.state.mark(number)
        self.state.is_behind = False

    def _compare_patiently(self) -> Number:
        """All have just been heard from, and none is late for having more to hash."""
        timeout_s, self.group.arrival_timeout_s = self.group.arrival_timeout_s, MAX_TIMEOUT_S
        try:
            return self.compare()
        finally:
            self.group.arrival_timeout_s = timeout_s

    def _introduce(self, has_restore: bool, steps: int) -> None:
        """Rule 1."""
        group, (what, kind) = self.group, self.kind()
        self.floor = group._channel.seat.admission.floor
        own = [self.is_proven, self._is_founder, has_restore, steps, digest_of(kind.encode())]
        table = gather(group, np.array(own, np.int64))
        are_proven, are_founders, restores, lasts, kinds = table.T
        proven = np.flatnonzero(are_proven).tolist() or list(range(group.size))
        if are_founders.all() and restores.any() != restores.all():
            raise StateError("only some ranks have passed `restore` to run(): all must, or none")
        if odd := odd_ones(group, proven, kinds[proven]):
            raise StateError(f"{what} of the state differ {odd}: here {self.state}")
        differ = (kinds != kinds[proven[0]]) | (lasts != lasts[proven[0]])
        if misfits := set(np.flatnonzero(differ).tolist()).difference(proven):
            reason = (
                f"{what} of the state, or the `steps`, differ from the job's: here {self.state}"
            )
            raise Misfits(reason, misfits)
        if self.state.sections and list(group.members) != sorted(group.members):
            reason = "a sharded state needs each host's ranks to be consecutive"
            newcomers = set(range(group.size)).difference(proven)
            raise Misfits(reason, newcomers) if newcomers else StateError(reason)
        self.is_proven = True

    def _search(self, restore: Restore | None) -> None:
        """Rule 3. Numbers the arrays of those who hold what is to be gone on from."""
        group, state = self.group, self.state
        if any(share_flag(group, self._found is None)):  # all or none, since it may make calls
            self._found = None
            self.keep()
            self._found = load(state, restore)
        own = [self._found, self._is_founder, not state.is_torn, bool(restore)]
        table = gather(group, np.array([*own, *self.fallback()], np.int64))
        found, are_founders, are_untorn, restores = table.T[:4]
        fallback = max(Number(*row) for row in table[:, 4:].tolist())
        are_enough = np.all if state.sections else np.any
        step = int(found.max()) if are_enough(found == found.max()) else NO_CHECKPOINT
        is_start = self.floor.step < 0
        is_full = group.size == group._identity.size
        if fallback.step > step and restores.any():
            step, self._found = fallback.step, None
            with copying(group):
                holds = self.revive(fallback)
        elif step != NO_CHECKPOINT:
            if is_start and not is_full:
                raise Unsearched
            holds = self._found == step
        elif found.max() != NO_CHECKPOINT:
            raise self._loss("not every rank has a checkpoint of the same step")
        elif are_founders.all() and are_enough(are_untorn) and (is_full or not is_start):
            step, holds = state.step, not state.is_torn
        elif are_founders.all() and not (are_enough(are_untorn) or restore):
            raise self._loss(
                "the State that run() was given may be half written or outdated, as after a copy "
                "in apply(), an error in restore(), or a spare's taking its rank: use a new State"
            )
        else:
            raise self._loss(
                "no rank has a checkpoint" if restore else "run() was given no restore function"
            )
        state.mark(Number(group.generation, step) if holds else NOT_HELD)
        if group.rank == 0 and not are_founders.any():
            log.warning("the state was lost: going on from step %d", step)

    def _loss(self, why: str) -> StateError:
        self._found = None
        return StateError(f"the ranks that are left lack {self.lost}, and {why}")


class Replicas(Keeper):
    """For a state of which every process holds all. It is copied in place, piece by piece."""

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self._kept: list[np.ndarray] = []
        self._kept_number = NOT_HELD

    def kind(self) -> tuple[str, str]:
        return "the names, shapes or dtypes", "\n".join(part.layout for part in self.state.parts)

    def stand_by(self, restore: Restore | None, steps: int) -> None:
        """Each rank gets the state, which its program may have to save if the wait is in vain."""
        super().stand_by(restore, steps)
        if self._is_current(number := self._compare_patiently()):
            self._settle_at(number)

    def compare(self) -> Number:
        self._holdings = compare(self.group, self.state)
        return self._holdings.number if all(self._holdings.holders) else NOT_HELD

    def share(self) -> None:
        group, state, found = self.group, self.state, self._holdings
        if state.number != found.number:
            self.keep()  # in case the holders are lost before all has come
        for part, holders in zip(state.parts, found.holders, strict=True):
            lacking = sorted(set(found.processes).difference(holders))
            while lacking:  # the holders double in each round
                served, lacking = lacking[: len(holders)], lacking[len(holders) :]
                if group.rank in served:
                    state.spoil(part)
                _copy(group, part, found.number, dict(zip(served, holders, strict=False)))
                holders = holders + served

    def held(self, numbers: Collection[Number]) -> tuple[Held, ...]:
        return tuple(Held(number, (0,), 1) for number in numbers)

    def keep(self) -> None:
        if self.state.number not in (NOT_HELD, self._kept_number):
            arrays, self._kept_number = [part.array for part in self.state.parts], NOT_HELD
            if [(each.shape, each.dtype) for each in self._kept] != self.state.shapes():
                self._kept = [np.empty_like(each, subok=False) for each in arrays]
            for kept, array in zip(self._kept, arrays, strict=True):
                kept[...] = array
            self._kept_number = self.state.number

    def put_back(self) -> None:
        for kept, part in zip(self._kept, self.state.parts, strict=True):
            part.array[...] = kept
        self.state.mark(self._kept_number)

    def fallback(self) -> Number:
        return self._kept_number

    def revive(self, number: Number) -> bool:
        if number == self._kept_number:
            self.put_back()
        return number == self._kept_number


@contextmanager
def copying(group: Group) -> Iterator[None]:
    """Meanwhile its calls have the time that a copy needs."""
    timeout_s, group.timeout_s = group.timeout_s, max(group.timeout_s, COPY_TIMEOUT_S)
    try:
        yield
    finally:
        group.timeout_s = timeout_s


def load(state: State, restore: Restore | None) -> int:
    """Returns the step of the checkpoint that the arrays now hold. They have no number yet."""
    state.mark(NOT_HELD)
    was_torn, state.is_torn = state.is_torn, True
    try:
        state.is_loading = True
        step = restore(state) if restore else None
    finally:
        state.is_loading = False
    if step is None:
        state.is_torn = was_torn
        return NO_CHECKPOINT
    if isinstance(step, bool) or not hasattr(step, "__index__") or not 0 <= step < 1 << 62:
        raise InputError(f"restore() must return its checkpoint's step or None, not {step!r}")
    return operator.index(step)


def digest_of(data: bytes | memoryview) -> int:
    return xxh3_64_intdigest(data) >> 1


def compare(group: Group, state: State) -> Holdings:
    """Raises StateError if two copies of a part differ. One short call does if all are alike."""
    table = np.array([(*part.number, _digest(part)) for part in state.parts], np.int64)
    summary = [group.rank, digest_of(table.data)]
    firsts, contents = gather(group, np.array(summary, np.int64)).T
    processes = np.unique(firsts).tolist()
    if (contents == summary[1]).all() and len({part.number for part in state.parts}) == 1:
        return Holdings(state.number, processes, [processes] * len(table))

    gathered = gather(group, table)
    numbers, digests = gathered[:, :, :2], gathered[:, :, 2]
    origin = numbers[..., 0].max()
    number = Number(int(origin), int(numbers[numbers[..., 0] == origin, 1].max()))
    is_held = (numbers[processes] == number).all(axis=2)
    holders = [np.compress(column, processes).tolist() for column in is_held.T]
    for index, (part, ranks) in enumerate(zip(state.parts, holders, strict=True)):
        if odd := odd_ones(group, ranks, digests[ranks, index]):
            raise StateError(
                f"state[{part.name!r}] differs {odd}, at step {number.step}: all ranks must start "
                "with the same arrays, and apply() must change them in the same way"
            )
    return Holdings(number, processes, holders)


def _digest(part: Part) -> int:
    return -1 if part.number == NOT_HELD else part.digest()


def gather(group: Group, data: np.ndarray) -> np.ndarray:
    """Every rank's `data`."""
    outs = np.empty((len(group.ranks), group.size, *data.shape), data.dtype)
    group.all_gather(list(outs), [data] * len(outs))
    return outs[0]


def share_flag(group: Group, flag: bool) -> list[int]:
    """Every rank's."""
    return gather(group, np.array([flag], np.uint8))[:, 0].tolist()


def odd_ones(group: Group, ranks: list[int], values: np.ndarray) -> str:
    """Names, by their ids, the ranks whose value is not the commonest. Empty if none."""
    kinds, firsts, counts = np.unique(values, return_index=True, return_counts=True)
    if len(kinds) < 2:
        return ""
    is_usual = values == values[firsts[counts == counts.max()].min()]
    ids = np.array(group.members)[ranks]
    return f"between {name_ranks(ids[~is_usual].tolist())} and {name_ranks(ids[is_usual].tolist())}"


def _copy(group: Group, part: Part, number: Number, source_of: dict[int, int]) -> None:
    """All ranks call, so that none is taken for late while a large state is copied."""
    source = source_of.get(group.rank)
    target = next((target for target, its in source_of.items() if its == group.rank), None)
    for piece in part.pieces():
        sent = None if target is None else (target, part.read(piece))
        received = None if source is None else (source, part.read(piece))
        start_transfer(group, sent, received).wait()
        if received:
            part.write(piece, received[1])
    if source is not None:
        part.number = number


def start_transfer(group: Group, sent: Parcel | None, received: Parcel | None) -> Pending:
    """A call of all processes, in which each sends to at most one and hears from at most one."""
    nothing = np.empty(0, np.uint8)
    others = [nothing] * (len(group.ranks) - 1)
    (source, out), (target, data) = received or (0, nothing), sent or (0, nothing)
    out_counts, in_counts = np.zeros((2, len(group.ranks), group.size), np.int64)
    out_counts[0, source], in_counts[0, target] = len(out), len(data)
    return group.start.all_to_all([out, *others], [data, *others], out_counts, in_counts)
