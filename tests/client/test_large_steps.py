"""Hosts die and pause in the middle of steps large enough to use the agents' threads."""

import threading

import numpy as np
import pytest

from tests.client.ranks import Job, succeed
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.model.faults import Fault

pytestmark = pytest.mark.cluster

HOSTS, BLOCK, STEPS = 3, 1 << 20, 12  # 8 MiB a pair


def block(step, sender, receiver):
    return np.arange(BLOCK) * (2 * step + 1) + (sender * HOSTS + receiver << 40)


def run_steps(group, under_way):
    """Checks each result. Returns the steps done, and the error that ended them, if any."""
    data, out = (group.empty((HOSTS, BLOCK), np.int64) for _ in range(2))
    for step in range(STEPS):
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
    return STEPS, None


@pytest.mark.parametrize("victim", ["h0", "h2"])
@pytest.mark.parametrize("kind", ["pause-host", "kill-host"])
def test_a_fault_in_a_large_step_leaves_no_wrong_byte(bed, kind, victim):
    under_way = threading.Event()

    def inject():
        under_way.wait(60)
        bed.fault(Fault(kind, host=victim, duration_s=2))

    injector = threading.Thread(target=inject)
    with Job(bed, [1] * HOSTS).groups() as groups:
        injector.start()
        done, errors = zip(*succeed(lambda group: run_steps(group, under_way), groups), strict=True)
    injector.join()
    bed.heal()
    if kind == "pause-host":
        assert done == (STEPS,) * HOSTS
    else:
        assert all(victim in str(error) for error in errors), errors
        assert max(done) - min(done) <= 1
