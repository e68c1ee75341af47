"""Large ordinary arrays, which are copied while their step runs."""

import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, run_checked, succeed, values
from timeweave import CollectiveError
from timeweave.client.buffers import feeding
from timeweave.client.collectives import operations
from timeweave.model.faults import Fault

pytestmark = pytest.mark.cluster

BLOCK = 1 << 17  # elements


@pytest.fixture(autouse=True)
def finished(monkeypatch):
    """Lowers the threshold, and lists whether each feed copied all that it stood for."""
    outcomes, finish = [], feeding.Feeder.finish
    monkeypatch.setattr(feeding, "LEAST_FED_BYTES", 4 * BLOCK)

    def noted(feeder):
        outcomes.append(finish(feeder))
        return outcomes[-1]

    monkeypatch.setattr(feeding.Feeder, "finish", noted)
    return outcomes


@pytest.mark.parametrize("per_host", [False, True])
def test_every_collective_is_exact_and_copied_by_its_feeds(bed, finished, per_host):
    skewed = np.random.default_rng(1).integers(BLOCK // 4, 2 * BLOCK, (4, 4))
    with Job(bed, [2, 1, 1], per_host).groups() as groups:
        for step in range(3):  # the third is replayed
            for collective in "all-to-all", "all-gather", "reduce-scatter":
                run_checked(groups, collective, step, BLOCK + 1)
            run_checked(groups, "all-to-all", step, matrix=skewed)
    assert finished == [True] * (3 * 4 * 4 * 2)


def test_lists_that_overflow_only_cost_time(bed, finished, monkeypatch):
    monkeypatch.setattr(feeding, "BYTES_A_PIECE", 1 << 30)
    with Job(bed, [1, 1, 1]).groups() as groups:
        run_checked(groups, "all-to-all", 0, BLOCK)
    assert finished == [False] * 6


@pytest.mark.parametrize("in_place", [False, True])
def test_calls_of_two_steps_with_padding(bed, in_place):
    length = 3 * BLOCK + 1

    def work(group):
        data = values(group.rank, 0, length)
        out = data if in_place else np.empty_like(data)
        group.all_reduce(out, data)
        spread = values(group.rank, 1, length)
        group.broadcast(spread, root=1)
        return out, spread

    with Job(bed, [1, 1, 1]).groups() as groups:
        for out, spread in succeed(work, groups):
            assert np.array_equal(out, sum(values(rank, 0, length) for rank in range(3)))
            assert np.array_equal(spread, values(1, 1, length))


def test_no_byte_is_read_before_it_has_been_copied(bed, monkeypatch):
    start = operations.Operation.start_feeds
    with Job(bed, [1, 1, 1]).groups() as groups:
        for step in range(2):
            run_checked(groups, "all-to-all", step, BLOCK)
        late = lambda operation: threading.Timer(0.2, start, [operation]).start()  # noqa: E731
        monkeypatch.setattr(operations.Operation, "start_feeds", late)
        run_checked(groups, "all-to-all", 2, BLOCK)
        run_checked(groups, "reduce-scatter", 3, BLOCK)


def test_open_calls_are_exact_across_a_restart(bed):
    def start(group):
        outs = np.zeros((3, 3 * BLOCK), np.int32)
        datas = [values(group.rank, step, 3 * BLOCK) for step in range(3)]
        return outs, [group.start.all_to_all(*pair) for pair in zip(outs, datas, strict=True)]

    with Job(bed, [1, 1, 1]).groups() as groups:
        run_checked(groups, "all-to-all", 9, BLOCK)
        started = [start(group) for group in groups[:2]]
        bed.fault(Fault("restart-agent", host="h1"))
        for rank, (outs, calls) in enumerate([*started, start(groups[2])]):
            for step, call in enumerate(calls):
                call.wait()
                blocks = [values(r, step, 3 * BLOCK).reshape(3, -1)[rank] for r in range(3)]
                assert np.array_equal(outs[step], np.concatenate(blocks))


def test_a_failure_poisons_what_had_been_copied_and_nothing_follows(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        run_checked(groups, "all-to-all", 0, BLOCK)
        outs, data = np.zeros((2, 3 * BLOCK), np.int32), np.full(3 * BLOCK, 7, np.int32)
        calls = [groups[rank].start.all_to_all(outs[rank], data) for rank in range(2)]
        time.sleep(0.1)
        groups[2].abort()
        for error in everywhere(lambda call: call.wait(), calls):
            assert type(error) is CollectiveError
        time.sleep(10 * feeding.NAP_S)
        assert (outs == -1).all() and (data == 7).all()


FREEZES = """
import os, signal, sys, numpy as np, timeweave
from timeweave.client.collectives.operations import Operation
Operation.start_feeds = lambda operation: None
group = timeweave.connect(**eval(sys.argv[1]))
group.start.all_to_all(*np.zeros((2, 2 << 20), np.int32))
os.kill(os.getpid(), signal.SIGSTOP)
"""


def test_a_rank_that_freezes_before_it_has_copied_is_named_in_time(bed):
    job = Job(bed, [1, 1])
    settings = job.settings | {"state_dir": str(bed.folder), "host": "h1", "ranks": [1]}
    with subprocess.Popen([sys.executable, "-c", FREEZES, repr(settings)]) as frozen:
        try:
            with job.connect(job.processes[0]) as group:
                os.waitid(os.P_PID, frozen.pid, os.WSTOPPED)
                start_s = time.monotonic()
                with pytest.raises(CollectiveError, match="rank 1"):
                    group.all_to_all(*np.zeros((2, 2 << 20), np.int32))
                assert time.monotonic() < start_s + 30
        finally:
            frozen.send_signal(signal.SIGKILL)
