"""Runs a job's processes as threads of the test, against a testbed's real agents."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import ml_dtypes
import numpy as np

import timeweave
from timeweave.model.topology import Host, Link, Switch, Topology


def star(*ranks):
    hosts = tuple(Host(f"h{index}", count) for index, count in enumerate(ranks))
    return Topology(
        hosts, tuple(Link(h.name, "switch", 100, 1) for h in hosts), (Switch("switch"),)
    )


def everywhere(work, items):
    """`work(item)` for all items at once. An error is returned like a result."""

    def attempt(item):
        try:
            return work(item)
        except timeweave.TimeweaveError as error:
            return error

    with ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(attempt, items))


def succeed(work, items):
    outcomes = everywhere(work, items)
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome
    return outcomes


class Job:
    """`ranks` gives each host's number of ranks, by name or in the order h0, h1, ..."""

    def __init__(self, bed, ranks, per_host=False, name="default", arrival_timeout_s=30.0):
        ranks = ranks if isinstance(ranks, dict) else {f"h{i}": n for i, n in enumerate(ranks)}
        self.size = sum(ranks.values())
        self.settings = {"state_dir": bed.folder, "job": name, "launch": secrets.token_hex(4)}
        self.settings |= {"size": self.size, "arrival_timeout_s": arrival_timeout_s}
        ids = iter(range(self.size))
        held = [(host, [next(ids) for _ in range(count)]) for host, count in ranks.items()]
        self.processes = held if per_host else [(h, [rank]) for h, own in held for rank in own]

    def connect(self, process):
        return timeweave.connect(host=process[0], ranks=process[1], **self.settings)

    @contextmanager
    def groups(self):
        groups = succeed(self.connect, self.processes)
        try:
            yield groups
        finally:
            for group in groups:
                group.close()


def values(rank, step, length, dtype=np.int32):
    """Data that depends on the rank, the step and the offset."""
    rng, dtype = np.random.default_rng([rank, step]), np.dtype(dtype)
    if dtype.kind == "f" or dtype == ml_dtypes.bfloat16:
        return (rng.standard_normal(length) * 10 ** rng.uniform(-1, 1, length)).astype(dtype)
    return np.frombuffer(rng.bytes(length * dtype.itemsize), dtype).copy()


def same_bits(found, expected):
    return found.dtype == expected.dtype and found.tobytes() == expected.tobytes()


def run_checked(groups, collective, step, block=5, matrix=None, empty=np.empty):
    """One step of int32 on every group, checked against the collective's definition."""
    size = groups[0].size
    counts = np.full((size, size), block) if matrix is None else matrix
    lengths = counts[:, 0] if collective == "all-gather" else counts.sum(axis=1)
    inputs = [values(rank, step, lengths[rank]) for rank in range(size)]
    if collective == "all-gather":
        expected = [np.concatenate(inputs)] * size
    elif collective == "reduce-scatter":
        expected = np.split(np.sum(inputs, axis=0, dtype=np.int32), size)
    else:
        blocks = [np.split(inputs[rank], np.cumsum(counts[rank])[:-1]) for rank in range(size)]
        expected = [np.concatenate(column) for column in zip(*blocks, strict=True)]

    def work(group):
        own = list(group.ranks)
        outs = [empty(len(expected[rank]), np.int32) for rank in own]
        datas = [empty(len(inputs[rank]), np.int32) for rank in own]
        for rank, data in zip(own, datas, strict=True):
            data[:] = inputs[rank]
        options = {} if matrix is None else {"out_counts": counts.T[own], "in_counts": counts[own]}
        receipt = getattr(group, collective.replace("-", "_"))(outs, datas, **options)
        for rank, out, data in zip(own, outs, datas, strict=True):
            assert same_bits(out, expected[rank]), f"rank {rank}'s result at step {step}"
            assert same_bits(data, inputs[rank]), f"rank {rank}'s input was changed"
        return receipt

    receipts = succeed(work, groups)
    assert len(set(receipts)) == 1
    return receipts[0]
