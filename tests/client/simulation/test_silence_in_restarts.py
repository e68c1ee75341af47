"""A short limit on silence holds while an agent restarts, for all hosts but that agent's."""

from unittest.mock import patch

import pytest

from tests.client.simulation.programs import staged
from timeweave import CollectiveError

SILENCE_S = 2


def waiting_for_a_restart(stage):
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        group.barrier()

    programs = stage.launch(work, range(4), silence_s=SILENCE_S)
    stage.kernel.run(5)
    stage.cluster.restart_agent("h1", away_s=18)
    return programs


@pytest.mark.parametrize("after_s", [0.1, 3])
@pytest.mark.parametrize("frozen", ["host", "agent", "rank"])
def test_a_freeze_is_reported_before_the_restart_has_ended(frozen, after_s):
    with staged(4) as stage:
        *others, victim = waiting_for_a_restart(stage)
        stage.kernel.run(after_s)
        if frozen != "agent":
            victim.freeze()
        if frozen != "rank":
            stage.cluster.agents["h3"].freeze()
        for error in stage.results(others, within_s=SILENCE_S + 9):
            assert isinstance(error, CollectiveError)
            assert "rank 3 on host h3 gave no sign of life" in str(error)


@pytest.mark.parametrize("busy", [1, 3])
@pytest.mark.parametrize("leader", ["stays", "kill_leader", "pause_leader", "cut_off_leader"])
def test_the_restart_itself_and_a_busy_rank_cost_only_time(busy, leader):
    with staged(4) as stage:
        programs = waiting_for_a_restart(stage)
        programs[busy].stop()
        stage.kernel.run(4)
        if leader != "stays":
            getattr(stage.cluster, leader)()
        stage.kernel.run(16)
        programs[busy].go_on()
        assert stage.results(programs) == [None] * 4


@pytest.mark.parametrize("away_s", [0.5, 2, 4.5])
@pytest.mark.parametrize("with_leader", [False, True])
@pytest.mark.parametrize("lost", [1, 3], ids=["the restarting host", "another"])
def test_a_host_that_loses_power_and_is_back_without_ranks_is_reported(lost, with_leader, away_s):
    with staged(4) as stage:
        programs, cluster = waiting_for_a_restart(stage), stage.cluster
        stage.kernel.run(0.5)
        victim, agent = programs.pop(lost), cluster.agents[f"h{lost}"]
        victim.freeze()  # with no power, nothing closes their connections
        with patch.object(cluster.term.rendezvous.deaths, "note_closed", lambda *_: None):
            agent.die()
        if with_leader:
            cluster.kill_leader()
        cluster.world.after(away_s, cluster.start_agent, agent.host)
        for error in stage.results(programs, within_s=SILENCE_S + 9):
            assert f"rank {lost} on host h{lost} gave no sign of life" in str(error)
