"""One rank of a job under test: it calls collectives until it is killed, and judges nothing.

Run as `python -m tests.promises.rank RECORD GROUP SEED numpy|torch` under `timeweave launch`.
"""

from __future__ import annotations

import itertools
import os
import sys
import time
import traceback
from pathlib import Path
from typing import get_args

import numpy as np
import xxhash

import timeweave
from tests.promises import record

BLOCK_BYTES = 8 * 2039
KINDS = get_args(record.Kind)
STEPS_BEFORE_ADMITTING = 3
# Odd, so that a change to any one element changes a fingerprint.
WEIGHTS = np.random.default_rng(0).integers(1 << 64, size=BLOCK_BYTES // 8, dtype=np.uint64) | 1


def digests(buffer: np.ndarray, counts: np.ndarray) -> list[int]:
    """A hash of each block of bytes, or a linear fingerprint of each block of integers.

    Modulo 2**64 the fingerprint of a sum is the sum of the fingerprints, so the checker can count
    a reduction's contributions without seeing them.
    """
    blocks = np.split(buffer, np.cumsum(counts)[:-1])
    if buffer.dtype == np.uint8:
        return [xxhash.xxh3_64_intdigest(block) for block in blocks]
    return [int(block.view(np.uint64) @ WEIGHTS) for block in blocks]


def counts_of(kind: str, rank: int, size: int, key: list[int]) -> tuple[np.ndarray, np.ndarray]:
    """The elements in each block of the output and of the input."""
    if kind == "varying":
        shared = np.random.default_rng(key)
        popularity = shared.uniform(0.3, 1.7, size) * (shared.random(size) > 0.1)
        matrix = (2 * BLOCK_BYTES * popularity * shared.random((size, size))).astype(int)
        matrix[shared.random(size) < 0.1] = 0
        return matrix[:, rank], matrix[rank]
    block = BLOCK_BYTES // 8 if kind == "reduce-scatter" else BLOCK_BYTES
    return (
        np.full(1 if kind == "reduce-scatter" else size, block),
        np.full(1 if kind == "all-gather" else size, block),
    )


class Rank:
    def __init__(self, folder: Path, name: str, seed: int) -> None:
        self._name, self._seed = name, seed
        self._id = int(os.environ["TIMEWEAVE_RANKS"])
        self._full_size = int(os.environ["TIMEWEAVE_SIZE"])
        self._write = record.Writer(folder, f"{name}-{self._id}-{os.getpid()}")
        self._random = np.random.default_rng([seed, self._id, os.getpid()])
        room = 4 * BLOCK_BYTES * self._full_size
        self._shared = [timeweave.Group.empty(room, np.uint8) for _ in range(2)]
        self._buffers: list[np.ndarray] = []

    def note(self, event: type[record.RankEvent], *fields: object, **more: object) -> None:
        who = {"group": self._name, "rank": self._id, "host": os.environ["TIMEWEAVE_HOST"]}
        self._write(event(*fields, **more, **who, pid=os.getpid()))

    def run(self) -> None:
        group = self._until_admitted(timeweave.connect)
        self.note(record.Joined, group.generation, list(group.members), list(group.hosts))
        while True:
            self.step_on(group)
            before = self._hashes()
            outcome = self._until_admitted(group.reform)
            self.note(
                record.Joined,
                outcome.generation,
                list(outcome.members),
                list(group.hosts),
                outcome.committed_step,
                outcome.counted,
                outcome.rejoined,
                buffers_changed=self._hashes() != before,
            )

    def step_on(self, group: timeweave.Group) -> None:
        """Until a call fails, or it is time to admit the ranks that are missing."""
        whole = group.size == self._full_size
        for index in itertools.count() if whole else range(STEPS_BEFORE_ADMITTING):
            if not self._step(group, index):
                return
            time.sleep(self._random.uniform(0, 0.05))

    def _until_admitted(self, join):
        while True:
            self.note(record.Joining)
            try:
                return join()
            except timeweave.TimeweaveError as error:
                self.note(record.Refused, str(error))
                time.sleep(0.2)

    def _hashes(self) -> list[int]:
        return [xxhash.xxh3_64_intdigest(buffer) for buffer in self._buffers]

    def _fresh(self, which: int, elements: int, dtype: type) -> np.ndarray:
        """Random contents, in an ordinary array or in one that the agent uses in place."""
        size = elements * np.dtype(dtype).itemsize
        in_place = self._random.random() < 0.5
        buffer = self._shared[which][:size] if in_place else np.empty(size, np.uint8)
        buffer[:] = np.frombuffer(self._random.bytes(size), np.uint8)
        return buffer.view(dtype)

    def _step(self, group: timeweave.Group, index: int) -> bool:
        kind = KINDS[(group.generation + index) % len(KINDS)]
        key = [self._seed, group.generation, index]
        out_counts, in_counts = counts_of(kind, group.rank, group.size, key)
        dtype = np.int64 if kind == "reduce-scatter" else np.uint8
        out, data = self._fresh(0, out_counts.sum(), dtype), self._fresh(1, in_counts.sum(), dtype)
        self._buffers = [out, data]
        original = data.copy()
        self.note(record.Called, group.generation, index, kind, digests(data, in_counts))
        try:
            if kind == "varying":
                receipt = group.all_to_all(out, data, out_counts=out_counts, in_counts=in_counts)
            else:
                receipt = getattr(group, kind.replace("-", "_"))(out, data)
        except timeweave.CollectiveError as error:
            outcome = "unknown" if isinstance(error, timeweave.OutcomeUnknown) else "failed"
            details = {"error": str(error), "retry_accepted": _accepts_a_call(group)}
        else:
            outcome = "returned"
            details = {name: getattr(receipt, name) for name in ("version", "fallback", "step")}
        self.note(
            record.Ended,
            outcome,
            digests(out, out_counts),
            input_changed=not np.array_equal(data, original),
            all_bits_set=bool((out.view(np.uint8) == 0xFF).all()),
            **details,
        )
        return outcome == "returned"


def _accepts_a_call(group: timeweave.Group) -> bool:
    try:
        group.barrier()
    except timeweave.CollectiveError:
        return False
    return True


def main(folder: str, name: str, seed: str, backend: str) -> None:
    rank = Rank(Path(folder), name, int(seed))
    try:
        if backend == "torch":
            from tests.promises.torch_group import TorchGroup

            group = TorchGroup()
            rank.note(record.Joined, 0, list(range(group.size)), os.environ["HOSTS"].split())
            rank.step_on(group)
        else:
            rank.run()
    except Exception:
        rank.note(record.Crashed, traceback.format_exc())
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
