"""One rank of the job: a skewed all-to-all, and work in proportion to what it brings.

    python rank.py FOLDER SEED STEPS_PER_ROUTING

It checks every word that it gets. Rank 0 logs the end of each step, and all log their failures.
"""

import json
import os
import sys
import time
from functools import lru_cache
from pathlib import Path

import numpy as np

import timeweave

FOLDER, SEED, STEPS_PER_ROUTING = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
WORDS = 1 << 16  # that each rank sends
WORK_S = 0.08  # for as many received
LATE_S = 0.5  # on a host that the benchmark has marked
LOG = os.open(FOLDER / "steps.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def log(**fields: object) -> None:
    os.write(LOG, json.dumps({"at_s": time.monotonic(), **fields}).encode() + b"\n")


@lru_cache(1)
def counts(routing: int, size: int) -> np.ndarray:
    """The hottest rank gets about three times as much as the median one."""
    popularity = np.random.default_rng([SEED, routing]).permutation(np.arange(1, size + 1) ** -0.55)
    return np.tile((WORDS * popularity / popularity.sum()).astype(np.int64), (size, 1))


def block(step: int, source: int, target: int, words: int) -> np.ndarray:
    return np.random.default_rng([SEED, step, source, target]).integers(0, 2**64, words, np.uint64)


def compute(group: timeweave.Group, state: timeweave.State) -> tuple[str, ...]:
    me, step, matrix = group.rank, state.step, counts(state.step // STEPS_PER_ROUTING, group.size)
    data = np.concatenate([block(step, me, to, n) for to, n in enumerate(matrix[me])])
    out = np.zeros(matrix[:, me].sum(), np.uint64)
    group.all_to_all(out, data, out_counts=matrix[:, me], in_counts=matrix[me])
    due = [block(step, source, me, n) for source, n in enumerate(matrix[:, me])]
    if not np.array_equal(out, np.concatenate(due)):
        log(wrong=step)
    is_slow = (FOLDER / f"slow.{os.environ['TIMEWEAVE_HOST']}").exists()
    time.sleep(WORK_S * len(out) / WORDS + LATE_S * is_slow)
    return tuple(group.hosts)


def apply(state: timeweave.State, hosts: tuple[str, ...]) -> None:
    state["steps"][0] += 1
    if state.rank == 0:
        log(step=state.step, hosts=hosts)


timeweave.run(
    timeweave.State(replicated={"steps": np.zeros(1, np.int64)}),
    compute,
    apply,
    steps=10**9,
    on_failure=lambda error: log(failure=str(error)[:200]),
)
