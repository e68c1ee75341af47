"""Hosts die and pause in the middle of steps large enough to use the agents' threads."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.client.ranks import Job, succeed
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.model.faults import Fault

pytestmark = pytest.mark.cluster

HOSTS, BLOCK, STEPS = 3, 1 << 20, 12  # 8 MiB a pair


def block(step, sender, receiver):
    return np.arange(BLOCK) * (2 * step + 1) + (sender * HOSTS + receiver << 40)


def run_steps(group, under_way, is_last):
    """Checks each result. Returns the steps done, and the error that ended them, if any."""
    data, out = (group.empty((HOSTS, BLOCK), np.int64) for _ in range(2))
    for step in itertools.count():
        last = is_last(step)
        data[:] = [block(step, group.rank, other) for other in range(HOSTS)]
        expected = np.array([block(step, other, group.rank) for other in range(HOSTS)])
        try:
            pending = group.start.all_to_all(out, data)  # raises if the group broke between steps
            if step == 3:
                under_way.set()
            pending.wait()
        except CollectiveError as error:
            assert np.array_equal(out, expected) == isinstance(error, OutcomeUnknown)
            assert isinstance(error, OutcomeUnknown) or (out == -1).all()
            return step, error
        assert np.array_equal(out, expected)
        if last:
            return step + 1, None


@pytest.mark.parametrize("victim", ["h0", "h2"])
@pytest.mark.parametrize("kind", ["pause-host", "kill-host"])
def test_a_fault_in_a_large_step_leaves_no_wrong_byte(bed, kind, victim):
    under_way, struck, last = threading.Event(), threading.Event(), {}

    def is_last(step):
        """However late the fault comes, a whole step follows it. The first rank to ask decides."""
        return last.setdefault(step, step + 1 >= STEPS and struck.is_set())

    def inject():
        under_way.wait(60)
        try:
            bed.fault(Fault(kind, host=victim, duration_s=2))
        finally:
            struck.set()

    with Job(bed, [1] * HOSTS).groups() as groups, ThreadPoolExecutor(1) as thread:
        injection = thread.submit(inject)
        outcomes = succeed(lambda group: run_steps(group, under_way, is_last), groups)
    injection.result()
    bed.heal()
    done, errors = zip(*outcomes, strict=True)
    if kind == "pause-host":
        assert errors == (None,) * HOSTS and min(done) == max(done) >= STEPS
    else:
        assert all(victim in str(error) for error in errors), errors
        assert max(done) - min(done) <= 1
