"""How a generation of `run` comes to one state, while no code of the program's uses it.

1. All ranks compare the number and the digest of every part. The greatest number is the state's.
2. Copies of a part that have that number must have one digest.
3. If some part has no holder at that number, every process loads its checkpoint, and they compare
   again. So the latest checkpoint that any of them has is the one that counts.
4. Holders copy each part to the processes that lack it, which number it once all of it has come.

Any call here may fail. The next generation starts again at 1, with the parts that are whole.
A sharded state has its own forms of rules 1, 2 and 4: see `shards`.
"""

from __future__ import annotations

import logging
import operator
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.client.group import Group
from timeweave.client.pending import Pending
from timeweave.client.state import NOT_HELD, Number, Part, State
from timeweave.errors import InputError, StateError
from timeweave.remote.rendezvous import name_ranks

Restore = Callable[[State], int | None]
Parcel = tuple[int, np.ndarray]  # a process, and bytes

log = logging.getLogger(__name__)


class Holdings(NamedTuple):
    """A process is named by its first rank."""

    number: Number
    processes: list[int]
    holders: list[list[int]]  # of each part, at that number


class Keeper(ABC):
    """Looks after one process's share of the state, from one generation to the next."""

    lost = "the whole state"  # what the last comparison did not find

    def __init__(self, group: Group, state: State) -> None:
        self._group, self._state = group, state

    @abstractmethod
    def compare(self) -> Number:
        """Rules 1 and 2. Returns the number to go on from, or NOT_HELD if there is none."""

    @abstractmethod
    def share(self) -> None:
        """Rule 4, at that number."""

    @abstractmethod
    def holdings(self) -> list[bool]:
        """Whether this process holds each of the things that a generation needs one copy of."""

    def forget(self) -> None:
        self._state.mark(NOT_HELD)

    def start_copies(self) -> None:  # noqa: B027
        """Before a step: begin to send whatever would be lost with this process."""

    def note_copies(self) -> None:  # noqa: B027
        """Number the copies that have arrived. All calls must have ended, well or badly."""

    def recover(self, restore: Restore | None, is_first: bool) -> None:
        """Returns once this process holds the whole state. Raises CollectiveError or StateError.

        `is_first` says that this is the launch's first generation, which has all of its ranks.
        """
        group, state = self._group, self._state
        if is_first and len(set(share_flag(group, bool(restore)))) > 1:
            raise StateError("only some ranks have passed `restore` to run(): all must, or none")
        if is_first and restore:
            has_loaded = load(state, restore, group.generation)
            if not any(share_flag(group, has_loaded)):
                state.count_as_given(group.generation)
        if (number := self.compare()) == NOT_HELD:
            lost = self.lost
            self.forget()
            has_loaded = load(state, restore, group.generation)
            if (number := self.compare()) == NOT_HELD:
                why = (
                    "no rank has a checkpoint" if restore else "run() was given no restore function"
                )
                if state.sections and any(share_flag(group, has_loaded)):
                    why = "not every rank has a checkpoint of the same step"
                raise StateError(f"the ranks that are left lack {lost}, and {why}")
            if group.rank == 0:
                log.warning("the state was lost: going on from step %d", number.step)
        self.share()
        state.mark(number)


class Replicas(Keeper):
    """For a state of which every process holds all. It is copied in place, piece by piece."""

    def compare(self) -> Number:
        self._found = compare(self._group, self._state)
        return self._found.number if all(self._found.holders) else NOT_HELD

    def share(self) -> None:
        group, state, found = self._group, self._state, self._found
        for part, holders in zip(state.parts, found.holders, strict=True):
            lacking = sorted(set(found.processes).difference(holders))
            while lacking:  # the holders double in each round
                served, lacking = lacking[: len(holders)], lacking[len(holders) :]
                if group.rank in served:
                    state.spoil(part)
                _copy(group, part, found.number, dict(zip(served, holders, strict=False)))
                holders = holders + served

    def holdings(self) -> list[bool]:
        return [self._state.number != NOT_HELD]


def load(state: State, restore: Restore | None, generation: int) -> bool:
    """Whether there was a checkpoint. If not, the process holds nothing."""
    state.mark(NOT_HELD)
    was_torn, state.is_torn = state.is_torn, True
    if (step := restore(state) if restore else None) is None:
        state.is_torn = was_torn
        return False
    if isinstance(step, bool) or not hasattr(step, "__index__") or not 0 <= step < 1 << 62:
        raise InputError(f"restore() must return its checkpoint's step or None, not {step!r}")
    state.mark(Number(generation, operator.index(step)))
    return True


def compare(group: Group, state: State) -> Holdings:
    """Raises StateError if two copies of a part differ. One short call does if all are alike."""
    table = np.array([(*part.number, _digest(part)) for part in state.parts], np.int64)
    layout = "\n".join(part.layout for part in state.parts).encode()
    summary = [group.rank, xxh3_64_intdigest(layout) >> 1, xxh3_64_intdigest(table.data) >> 1]
    firsts, layouts, contents = gather(group, np.array(summary, np.int64)).T
    processes = np.unique(firsts).tolist()
    if odd := odd_ones(group, processes, layouts[processes]):
        raise StateError(f"the names, shapes or dtypes of the state differ {odd}: here {state}")
    if (contents == summary[2]).all() and len({part.number for part in state.parts}) == 1:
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
