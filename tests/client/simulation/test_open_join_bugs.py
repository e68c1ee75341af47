"""Processes that still fail to enter a further run. Each has a case that passes, to compare."""

from contextlib import suppress

import pytest

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.test_between_runs import Job
from tests.open_bugs import still_open
from timeweave import CollectiveError, State, StateError
from timeweave.client.agent_socket import NoAgent
from timeweave.client.joining import Joiner

UNREPEATED = still_open("it counts as a further run", "left a run.. by an exception", StateError)


def two_runs(job, state, run):
    run(state, job.compute, job.apply, 8)
    run(state, job.compute, job.apply, 140)


@pytest.mark.parametrize("step", [8, 40])
def test_a_spare_outlasts_45_s_without_its_agent(step):
    with staged(4) as stage:
        (job := Job(stage, two_runs, arrival_timeout_s=30)).reach(step)
        stage.cluster.agents["h3"].die()
        stage.kernel.run(45)
        if isinstance(error := job.scripts[3].result, NoAgent):
            assert job.ends()[:3] == [(0, 140), (1, 140), (2, 140)]
            raise error
        stage.cluster.start_agent("h3")
        stage.kernel.run(5)
        job.kill(1)
        assert job.shards() == [140] * 3


@pytest.mark.parametrize("is_another", [False, pytest.param(True, marks=UNREPEATED)])
def test_a_run_of_another_state_may_be_repeated_after_a_signal(is_another, monkeypatch):
    def interrupted(joiner, request, timeout_s, real=Joiner._ask):
        if request.run == 1 and request.custody and request.ranks == (1,) and signals:
            raise signals.pop()
        return real(joiner, request, timeout_s)

    def program(job, state, run):
        run(state, job.compute, job.apply, 3)
        second = State() if is_another else state
        while second.step < 5:
            with suppress(LookupError):
                run(second, job.compute, nothing, 5)
        run(state, job.compute, job.apply, 10)

    signals = [LookupError("from a signal's handler")]
    monkeypatch.setattr(Joiner, "_ask", interrupted)
    with staged(3) as stage:
        first, struck, last = Job(stage, program, 3, spares=0, rejoin_timeout_s=30).ends()
        assert not signals
        if isinstance(struck, StateError):
            assert isinstance(first, CollectiveError) and isinstance(last, CollectiveError)
            raise struck
        assert [first, struck, last] == [(rank, 10 if is_another else 8) for rank in range(3)]
