"""A short limit on silence holds while an agent restarts, for all hosts but that agent's."""

from unittest.mock import patch

import pytest

from tests.client.simulation.programs import staged
from tests.client.simulation.test_open_bugs import still_open
from tests.promises.liveness import ROOT_SILENCE_SHARE, SHORT_PAUSE_SHARE, SILENCE_STRETCH_S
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


def frozen_before_a_restart(stage, frozen, silence_s, phase_s, before_s):
    def work(group):
        group.barrier()
        stage.sleep(40 * (group.rank == 3))
        group.barrier()

    programs = stage.launch(work, range(4), silence_s=silence_s)
    stage.kernel.run(5 + phase_s)
    victims = [programs[3], stage.cluster.agents["h3"]][: 1 + (frozen == "host")]
    for each in victims:
        each.freeze()
    stage.kernel.run(before_s)
    stage.cluster.restart_agent("h1", away_s=10)
    return programs, victims


@pytest.mark.parametrize("phase_s", [0.9, 1.1], ids=["before a heartbeat", "after one"])
@pytest.mark.parametrize("share", [0.1, 0.6, 0.95])
@pytest.mark.parametrize("silence_s", [4, 8, 19])
@pytest.mark.parametrize("frozen", ["host", "rank"])
def test_a_silence_from_before_the_restart_counts(frozen, silence_s, share, phase_s):
    with staged(4) as stage:
        programs, _ = frozen_before_a_restart(stage, frozen, silence_s, phase_s, share * silence_s)
        left_s = (ROOT_SILENCE_SHARE - share) * silence_s + SILENCE_STRETCH_S
        assert [error.ranks for error in stage.results(programs[:3], left_s)] == [(3,)] * 3


@pytest.mark.parametrize("phase_s", [0.9, 1.1], ids=["before a heartbeat", "after one"])
@pytest.mark.parametrize("share", [0.01, 0.7])
@pytest.mark.parametrize("silence_s", [4, 8, 19])
@pytest.mark.parametrize("frozen", ["host", "rank"])
def test_a_short_pause_from_before_the_restart_costs_only_time(frozen, silence_s, share, phase_s):
    with staged(4) as stage:
        before_s = share * silence_s
        programs, victims = frozen_before_a_restart(stage, frozen, silence_s, phase_s, before_s)
        stage.kernel.run(SHORT_PAUSE_SHARE * silence_s - before_s)
        for each in victims:
            each.thaw()
        assert stage.results(programs) == [None] * 4


@still_open("a new leader cannot tell a host that it has never heard from one that restarts")
def test_the_limit_holds_though_the_leader_changes_too():
    with staged(4) as stage:
        programs, _ = frozen_before_a_restart(stage, "host", SILENCE_S, 0, 0.5)
        stage.cluster.kill_leader()
        assert [error.ranks for error in stage.results(programs[:3], SILENCE_S + 9)] == [(3,)] * 3
