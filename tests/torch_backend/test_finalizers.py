"""The garbage collector runs a program's finalizers on any thread, in the middle of any call."""

import gc
import math
import threading

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.torch_backend import test_queued
from tests.torch_backend.test_in_flight import agent, direct, filled, group, other_agent  # noqa: F401
from tests.torch_backend.test_queued import other  # noqa: F401
from tests.waiting import eventually

pytestmark = test_queued.pytestmark
# ruff: noqa: F811


class Garbage:
    """It notes what its action returns or raises."""

    def __init__(self, action, outcomes):
        self.cycle, self.action, self.outcomes = self, action, outcomes

    def __del__(self):
        try:
            self.outcomes.append(self.action())
        except RuntimeError as error:
            self.outcomes.append(error)


@pytest.fixture
def in_next_start(monkeypatch):
    """`in_next_start(action)` runs it as the next call starts, on whichever thread."""
    from timeweave.client.torch.backend.collectives import Collectives

    start = Collectives.all_to_all_single

    def arm(action):
        def interrupted(*given):
            monkeypatch.setattr(Collectives, "all_to_all_single", start)
            action()
            return start(*given)

        monkeypatch.setattr(Collectives, "all_to_all_single", interrupted)

    return arm


def collect(action, outcomes):
    Garbage(action, outcomes)
    gc.collect(0)


def test_a_collection_that_falls_due_in_a_call_comes_after_it(agent, group, in_next_start):
    def fall_due():
        Garbage(lambda: direct(group, filled(0), filled(2)), outcomes)
        kept.extend([] for _ in range(thresholds[0] + 10))

    outcomes, kept, thresholds = [], [], gc.get_threshold()
    gc.collect()
    in_next_start(fall_due)
    first = direct(group, filled(0), filled(1))
    eventually(lambda: outcomes, timeout_s=10)
    for work in first, *outcomes:
        agent.commit()
        assert work.wait()
    assert gc.get_threshold() == thresholds


@pytest.mark.parametrize("ends", [False, True])
def test_a_wait_inside_a_call_never_breaks_the_group(
    agent, group, in_next_start, monkeypatch, ends
):
    from timeweave.client.torch.ordering import entering

    monkeypatch.setattr(entering, "NESTED_WAIT_S", 30 if ends else 0.1)
    monkeypatch.setattr(entering._thread, "gave_up_s", -math.inf)

    def finalize():
        if ends:
            threading.Thread(target=agent.commit).start()
        collect(first.wait, outcomes)

    outcomes, first = [], direct(group, filled(0), filled(1))
    in_next_start(finalize)
    second = direct(group, filled(0), filled(1))
    for _ in range(2 - ends):
        agent.commit()
    assert second.wait() and first.wait()
    assert outcomes == [True] if ends else "finalizer" in str(outcomes[0])


@pytest.mark.parametrize("method", ["wait", "shutdown"])
def test_the_backends_thread_never_waits_for_itself(agent, group, in_next_start, method):
    outcomes, tensor = [], filled(0)
    direct(group, tensor, filled(1))
    queued = direct(group, filled(0), tensor)
    in_next_start(lambda: collect(getattr(queued if method == "wait" else group, method), outcomes))
    agent.commit()
    try:
        agent.commit()
    finally:
        if not outcomes:  # so that the test ends
            queued.refuse(RuntimeError())
    assert queued.wait()


def test_a_programs_thread_may_begin_in_the_backend(agent, group):
    (thread := threading.Thread(target=group.shutdown)).start()
    thread.join()
    assert group.timeweave.failure


@still_open(
    "the call needs the thread that the finalizer holds up", "^the finalizer got .*holding up"
)
def test_a_finalizer_on_the_backends_thread_gets_its_result(agent, group, in_next_start):
    outcomes, tensor = [], filled(0)
    direct(group, tensor, filled(1))
    queued = direct(group, filled(0), tensor)
    in_next_start(lambda: collect(queued.wait, outcomes))
    agent.commit()
    agent.commit()
    assert queued.wait()
    require(outcomes == [True], f"the finalizer got {outcomes}")
