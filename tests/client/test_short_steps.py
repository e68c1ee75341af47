"""Real agents run repeated short calls in C, and faults in the middle of those change no result."""

import os
import signal
import threading
import time

import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, succeed
from tests.waiting import eventually
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.model.faults import Fault

pytestmark = pytest.mark.cluster

BLOCK = 24


def step_once(group, number):
    """Each kind in turn, on data that tells every rank, step and place apart."""
    size, me, kind = group.size, group.rank, number % 5
    counts = np.full((size, size), BLOCK)
    if kind == 0:
        counts = np.random.default_rng(number).integers(0, 2 * BLOCK, (size, size))
    datas = [np.arange(row.sum()) * 100_000_000 + number * 10 + i for i, row in enumerate(counts)]
    blocks = [np.split(data, row.cumsum())[me] for data, row in zip(datas, counts, strict=True)]
    call, right, *options = (
        (group.all_to_all, np.concatenate(blocks), counts[:, me].tolist(), counts[me].tolist()),
        (group.all_to_all, np.concatenate(blocks)),
        (group.all_gather, np.concatenate(datas)),
        (group.reduce_scatter, kind == 3 and sum(blocks)),
        (group.all_reduce, kind == 4 and sum(datas)),
    )[kind]
    out = np.zeros_like(right)
    try:
        assert call(out, datas[me], *options).step == number
    except OutcomeUnknown:
        assert np.array_equal(out, right)
        raise
    assert np.array_equal(out, right)


def step_while(groups, fault):
    """Steps until that has returned, and for a while longer. Gives each rank's count and error."""
    done, last = [0] * len(groups), [np.inf]

    def strike():
        eventually(lambda: min(done) > 100)
        fault()
        last[0] = max(done) + 100

    def work(group):
        while done[group.rank] < last[0]:
            step_once(group, done[group.rank])
            done[group.rank] += 1

    (striker := threading.Thread(target=strike)).start()
    errors = everywhere(work, groups)
    striker.join()
    return done, errors


def test_pauses_and_restarts_of_agents_fail_no_call(bed):
    def pause_and_restart():
        for host in ("h0", "h1", "h3") * 3:
            os.kill(pid := bed.describe().pids[host], signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.05)
        bed.fault(Fault("restart-agent", host="h1"))

    with Job(bed, [2, 1, 1, 1]).groups() as groups:
        done, errors = step_while(groups, pause_and_restart)
    assert not any(errors) and len(set(done)) == 1


@pytest.mark.parametrize("victim", [0, 2, 4], ids=["the root", "a witness", "another"])
def test_a_reform_hears_of_every_step_that_has_returned(bed, victim):
    with Job(bed, [2, 1, 1, 1]).groups() as groups:
        done, errors = step_while(groups, lambda: groups[victim].abort("a test"))
        assert all(isinstance(error, CollectiveError) for error in errors)
        (settled,) = {it.step for it in succeed(lambda group: group.reform(), groups)}
    for count, error in zip(done, errors, strict=True):
        assert count - 1 <= settled <= count - (not isinstance(error, OutcomeUnknown))
