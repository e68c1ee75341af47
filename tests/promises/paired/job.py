"""The job, its log, and a model of it that makes no call.

Each step is an all-to-all of new random data, with new and uneven counts. The data are drawn from
the sender's whole state, and every byte that arrives changes the receiver's shard. So each rank has
one right state at each step.
"""

from __future__ import annotations

import json
import logging
import os
import time
from collections import Counter
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import numpy as np
from xxhash import xxh3_64_intdigest

import timeweave
from tests.recovery.scene import Rank
from timeweave.client.elastic import loop

SHARD_WORDS, SENT_WORDS, CHECKPOINT_EVERY = 1 << 12, 1 << 14, 50

Event = dict


class Log:
    """Each process writes a file of its own."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._read_bytes = folder, Counter[Path]()

    def note(self, what: str, **fields: object) -> None:
        with (self._folder / f"{os.getpid()}.jsonl").open("a") as file:
            print(json.dumps({"what": what, "at": time.monotonic(), **fields}), file=file)

    def read(self) -> list[Event]:
        """The events that it has not returned before, in order."""
        lines = []
        for path in self._folder.glob("*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._read_bytes[path])
                data = file.read()
            self._read_bytes[path] += (whole := data.rfind(b"\n") + 1)
            lines += data[:whole].splitlines()
        return sorted(map(json.loads, lines), key=lambda event: event["at"])


def noise(seed: int, words: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(1 << 64, size=words, dtype=np.uint64)


def digest(shard: np.ndarray, common: np.ndarray) -> int:
    return xxh3_64_intdigest(shard.tobytes() + common.tobytes())


def counts_at(step: int, size: int) -> np.ndarray:
    """Words, by sender and receiver. Some receivers are popular, and some pairs have nothing."""
    draw = np.random.default_rng(step)
    weights = draw.lognormal(0, 0.7, size) * draw.gamma(4, size=(size, size))
    weights *= draw.random((size, size)) > 0.1
    return (weights / weights.sum() * size * SENT_WORDS).astype(np.int64)


def undisturbed(size: int) -> Iterator[list[int]]:
    """Each rank's digest, at each step."""
    shards, common = [noise(rank, SHARD_WORDS) for rank in range(size)], np.zeros(1, np.uint64)
    for step in count():
        yield (digests := [digest(shard, common) for shard in shards])
        rows = zip(digests, counts_at(step, size), strict=True)
        sent = [np.split(noise(seed, row.sum()), row.cumsum()[:-1]) for seed, row in rows]
        got = [xxh3_64_intdigest(np.concatenate(blocks)) for blocks in zip(*sent, strict=True)]
        for shard, seed in zip(shards, got, strict=True):
            shard += noise(seed, SHARD_WORDS)
        common += np.array(got, np.uint64).sum()


def train(rank: Rank, silence_s: float) -> None:
    """Until all ranks have seen the word to stop."""
    log = Log(rank.folder)

    def show(what: str, generation: int = -1) -> int:
        own, host = digest(state["shard"], state["common"]), os.environ["TIMEWEAVE_HOST"]
        place = {"host": host, "rank": state.rank, "generation": generation}
        log.note(what, step=state.step, digest=own, **place)
        return own

    def compute(group: timeweave.Group, state: timeweave.State) -> tuple[int, np.ndarray]:
        seed, is_saved = show("computes", group.generation), state.step % CHECKPOINT_EVERY == 0
        if is_saved:
            arrays = {name: array.tolist() for name, array in state.items()}
            rank.put(f"state {state.rank} at {state.step}", arrays)
        counts = counts_at(state.step, group.size)
        to_each, from_each = counts[group.rank], counts[:, group.rank]
        out = np.empty(from_each.sum(), np.uint64)
        group.all_to_all(out, noise(seed, to_each.sum()), from_each, to_each)
        got = xxh3_64_intdigest(out)
        sums = np.empty(2, np.uint64)
        group.all_reduce(sums, np.array([got, rank.has("stop")], np.uint64))
        if is_saved and group.rank == 0:
            rank.put("checkpoint", state.step)
        return got, sums

    def apply(state: timeweave.State, update: tuple[int, np.ndarray]) -> None:
        state["shard"] += noise(update[0], SHARD_WORDS)
        state["common"] += update[1][0]
        state["stop"] = update[1][1]

    def restore(state: timeweave.State) -> int | None:
        if not rank.has("checkpoint"):
            return None
        step = rank.get("checkpoint")
        for name, values in rank.get(f"state {state.rank} at {step}").items():
            state[name] = np.array(values, np.uint64)
        log.note("loaded", step=step)
        return step

    def note_failure(error: timeweave.CollectiveError) -> None:
        log.note("failure", host=os.environ["TIMEWEAVE_HOST"], error=str(error))

    def note_warning(warning: logging.LogRecord) -> bool:
        log.note("warning", text=warning.getMessage())
        return True

    logging.getLogger(loop.__name__).addFilter(note_warning)
    replicated = {name: np.zeros(1, np.uint64) for name in ("common", "stop")}
    state = timeweave.State(replicated, {"shard": noise(rank.id, SHARD_WORDS)})
    options = {"restore": restore, "on_failure": note_failure, "silence_s": silence_s}
    try:
        timeweave.run(state, compute, apply, until=lambda it: it["stop"][0], **options)
        show("finished")
    except timeweave.JobEnded as error:
        log.note("told" if rank.has("stop") else "raised", error=repr(error))
    except Exception as error:
        log.note("raised", host=os.environ["TIMEWEAVE_HOST"], error=repr(error))
        raise
