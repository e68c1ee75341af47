"""What else may happen while a group waits to resume."""

from math import inf

import numpy as np
import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import require
from timeweave import CollectiveError


@pytest.mark.parametrize("host", ["h0", "h1", "h2", "h3"])
def test_a_cut_is_reported_while_a_resumption_waits_for_a_busy_rank(host):
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        with pytest.raises(CollectiveError, match=f"host {host} gave no sign of life"):
            group.barrier()

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(5)
        programs[3].stop()
        stage.cluster.restart_agent("h1", away_s=0.2)
        stage.kernel.run(9)
        stage.cluster.agents[host].cut_s = stage.kernel.now()
        stage.cluster.world.after(12, stage.cluster.kill_leader)
        assert stage.results(programs[:3], within_s=30) == [None] * 3


@pytest.mark.parametrize("host", ["h0", "h2", "h3"])
@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_short_faults_cost_no_error_while_a_resumption_waits(host, fault):
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        group.barrier()

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(5)
        programs[3].stop()
        stage.cluster.restart_agent("h1", away_s=0.2)
        agent = stage.cluster.agents[host]
        for _ in range(3):
            stage.kernel.run(5)
            agent.freeze() if fault == "pause" else setattr(agent, "cut_s", stage.kernel.now())
            stage.kernel.run(14.5)
            agent.thaw() if fault == "pause" else setattr(agent, "cut_s", inf)
        programs[3].go_on()
        assert stage.results(programs) == [None] * 4


@pytest.mark.parametrize("restarts", [False, True])
def test_a_receive_from_any_rank_dates_an_exit_from_the_silence_before_it(restarts):
    def work(group):
        group.barrier()
        if group.rank == 1:
            group.send(np.zeros(1), 0)
        if group.rank:
            stage.sleep(1000)
        group.recv(np.zeros(1))
        group.recv(np.zeros(1))

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        programs[1].freeze()
        if restarts:
            stage.cluster.restart_agent("h1", away_s=1)
        stage.cluster.world.after(16, programs[1].die)
        (error,) = stage.results(programs[:1], within_s=30)
        assert "rank 1" in str(error)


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
