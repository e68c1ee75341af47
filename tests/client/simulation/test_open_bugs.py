"""Stories that still break a promise."""

from math import inf

import numpy as np
import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError
from timeweave.agent import clients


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


@pytest.mark.xfail(strict=True, raises=Violation, reason="the parent settles the step again")
def test_a_parents_reform_keeps_the_verdict_of_its_subgroups():
    """The rank on h0 alone hears that a step has committed, and is then cut off."""

    def work(group):
        replicas = group.subgroup(range(4))
        replicas.barrier()
        stage.sleep(5)
        with pytest.raises(CollectiveError) as caught:
            replicas.all_reduce(np.zeros(1), np.ones(1))
        if group.rank:
            replicas.reform()
        stage.sleep(due_s - stage.kernel.now())
        group.reform()
        return getattr(caught.value, "counted", False)

    def hear_alone(client, step, real=clients.Connection.decided):
        is_first = client._node.site.host == "h0"
        if is_first:
            stage.cluster.agents["h0"].cut_s = stage.kernel.now()
        return is_first and real(client, step)

    with staged(4) as stage, pytest.MonkeyPatch.context() as patch:
        due_s = stage.kernel.now() + 120
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(3)
        patch.setattr(clients.Connection, "decided", hear_alone)
        stage.kernel.run(100)
        stage.cluster.agents["h0"].cut_s = inf
        verdicts = stage.results(programs)
        assert all(isinstance(each, bool) for each in verdicts), verdicts
        require(len(set(verdicts)) == 1, f"two verdicts: {verdicts}")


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
