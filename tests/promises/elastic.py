"""A rank under `timeweave.run`. It writes down its state at every step, and judges nothing.

A step makes the workload's calls, and then gathers fresh random bytes, which are its update. So no
two attempts at a step have the same update, and a state shows exactly which ones made it.
"""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xxhash

import timeweave
from tests.promises import record
from tests.promises.rank import Rank
from tests.promises.workload import BRIEF_BLOCK_BYTES, Order

PARTS = {"weights": 4096, "moments": 2048, "counts": 2}  # the last: updates applied, and steps due
DUE_FILE = "due"  # the steps that the driver would like done by now, so that they last the run
HOLD_FILE = "hold"  # while it exists, a process that has restarted does not call `run`
STEPS_TO_DOUBLE = 4  # a job that is this much further ahead makes twice the calls in a step


@dataclass(frozen=True)
class Update:
    generation: int
    value: int
    due: int


def _new_state(seed: int) -> timeweave.State:
    random = np.random.default_rng(seed)
    parts = {name: random.integers(1 << 64, size=n, dtype=np.uint64) for name, n in PARTS.items()}
    parts["counts"][:] = seed
    if not os.environ.get("SHARDED"):
        return timeweave.State(replicated=parts)
    shard = parts["weights"] * _factor(int(os.environ["TIMEWEAVE_RANKS"]))
    return timeweave.State(replicated=parts, sharded={"shard": shard})


def _factor(rank: int) -> np.uint64:
    """A rank's shard has its own updates, which keep it at this many times the weights."""
    return np.uint64(2 * rank + 3)


def _seen(state: timeweave.State) -> record.Seen:
    digest = xxhash.xxh3_64_intdigest(b"".join(state[name].tobytes() for name in PARTS))
    ranks = range(int(os.environ["TIMEWEAVE_SIZE"]) if os.environ.get("SHARDED") else 0)
    owners = (rank for rank in ranks if (state["shard"] == state["weights"] * _factor(rank)).all())
    return record.Seen(state.step, int(state["counts"][0]), digest, next(owners, None))


class Trainer:
    def __init__(self, rank: Rank, folder: Path) -> None:
        self._rank, self._due_file = rank, folder / DUE_FILE
        self._generation: int | None = None
        self._batches: Iterator[None] = iter(())
        self._subgroups: dict[int, timeweave.Group] = {}  # by the number of them
        self._steps = 0

    def run(self, steps: int) -> None:
        """A process that has restarted passes in arrays of its own, which must not count."""
        state = _new_state(os.getpid() if os.environ.get("TIMEWEAVE_RESTARTED") else 0)
        self._steps = steps
        while self._due_file.with_name(HOLD_FILE).exists():
            time.sleep(0.05)
        self._rank.note(record.Joining)
        try:
            timeweave.run(state, self._compute, self._apply, steps, on_failure=self._note_failure)
        except timeweave.JobEnded as error:
            self._rank.note(record.TooLate, str(error))
        else:
            self._rank.note(record.Finished, _seen(state))
        signal.pause()  # a launch starts no rank again once all have exited

    def _note_failure(self, error: timeweave.CollectiveError) -> None:
        self._rank.note(record.Joining, str(error))

    def _compute(self, group: timeweave.Group, state: timeweave.State) -> Update:
        rank, due = self._rank, int(state["counts"][1])
        if group.generation != self._generation:
            self._generation, self._batches = group.generation, rank.batches(group)
            self._subgroups.clear()
            rank.note_joined(group)
        rank.note(record.Began, group.generation, _seen(state))
        if os.environ.get("SUBGROUPS"):
            self._gather_in_subgroup(group, state.step)
        if due < self._steps:
            for _ in range(1 << max(state.step - due, 0) // STEPS_TO_DOUBLE):
                next(self._batches)
        update = self._gather_update(group)
        rank.note(record.Computed, group.generation, state.step, update.value)
        return update

    def _gather_in_subgroup(self, group: timeweave.Group, step: int) -> None:
        """The record has no place for a subgroup's calls, so a wrong one is a crash."""
        parts = 2 + step % 2
        ranks = range(group.rank % parts, group.size, parts)
        if step % 3 == 0 and parts in self._subgroups:
            self._subgroups.pop(parts).close()
        if parts not in self._subgroups:
            self._subgroups[parts] = group.subgroup(ranks)
        due = np.array([(group.generation, step, group.members[rank]) for rank in ranks])
        out = np.zeros_like(due)
        self._subgroups[parts].all_gather(out, due[ranks.index(group.rank)])
        assert (out == due).all(), f"a subgroup gathered {out.tolist()}, not {due.tolist()}"

    def _gather_update(self, group: timeweave.Group) -> Update:
        due = int(self._due_file.read_text()) if self._due_file.exists() else self._steps - 1
        order = Order(0, "all-gather", BRIEF_BLOCK_BYTES, 0, head=np.int64(due).tobytes())
        (flight,) = self._rank.run_batch(group, [order])
        blocks = np.ascontiguousarray(flight.out).view(np.int64).reshape(group.size, -1)
        return Update(group.generation, xxhash.xxh3_64_intdigest(blocks), int(blocks[:, 0].max()))

    def _apply(self, state: timeweave.State, update: Update) -> None:
        before = _seen(state)
        state["weights"][:] = 31 * state["weights"] + np.uint64(update.value)
        if os.environ.get("SHARDED"):
            state["shard"][:] = 31 * state["shard"] + np.multiply(
                np.uint64(update.value), _factor(state.rank)
            )
        state["moments"][:] += state["weights"][::2]
        state["counts"][:] = before.updates + 1, update.due
        self._rank.note(
            record.Applied, update.generation, update.value, before, _seen(state).digest
        )


def intrude(rank: Rank) -> None:
    """It has the name and size of a running launch, and this host's place in it, but not its id."""
    hosts, own = os.environ["RIVAL_HOSTS"].split(), os.environ["TIMEWEAVE_HOST"]
    place = {"ranks": [hosts.index(own)], "size": len(hosts), "launch": os.environ["RIVAL"]}
    if not os.environ.get("TIMEWEAVE_RESTARTED"):  # some show an id of their own, and some none
        os.environ.pop("TIMEWEAVE_LAUNCH_ID", None)

    def enter(*_: object) -> None:
        rank.note(record.Intruded, True)
        signal.pause()

    while True:
        rank.note(record.Intruded, False)
        try:
            timeweave.run(
                _new_state(0),
                enter,
                enter,
                steps=1 << 40,
                state_dir=os.environ["RIVAL_DIR"],
                **place,
            )
        except timeweave.TimeweaveError:
            time.sleep(0.5)
