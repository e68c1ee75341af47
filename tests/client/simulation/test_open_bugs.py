"""Stories that still break a promise."""

import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError


@pytest.mark.xfail(strict=True, raises=Violation, reason="nobody watches links in a resumption")
def test_a_cut_is_reported_while_a_resumption_waits_for_a_busy_rank():
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        with pytest.raises(CollectiveError):
            group.barrier()

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(5)
        programs[3].stop()
        stage.cluster.restart_agent("h1", away_s=0.2)
        stage.kernel.run(9)
        stage.cluster.agents["h2"].cut_s = stage.kernel.now()
        stage.results(programs[:2], within_s=30)


@pytest.mark.xfail(strict=True, raises=Violation, reason="the second is timed from the first")
def test_two_restarts_that_overlap_fail_no_call():
    def work(group):
        for _ in range(20):
            group.barrier()
            stage.sleep(0.5)

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(3)
        stage.cluster.restart_agent("h1", away_s=14)
        stage.kernel.run(12)
        stage.cluster.restart_agent("h2", away_s=15)
        errors = stage.results(programs)
        require(not any(errors), f"they ended with {errors}")


@pytest.mark.xfail(strict=True, raises=Violation, reason="a rank with no agent is waited for")
def test_an_agent_that_is_killed_during_a_restart_does_not_hold_up_the_reform():
    def work(group):
        with pytest.raises(CollectiveError):
            while True:
                group.barrier()
                stage.sleep(0.05)
        return group.reform().members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        stage.kernel.run(3)
        stage.cluster.restart_agent("h1", away_s=5)
        stage.kernel.run(2)
        stage.cluster.agents["h2"].die()
        assert stage.results(programs[:1], within_s=12) == [(0, 1, 3, 4)]
