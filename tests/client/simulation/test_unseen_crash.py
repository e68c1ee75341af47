"""An agent crashes with the leader, so only the ranks that outlive it can tell the next one."""

import pytest

from tests.client.simulation.programs import staged
from tests.client.simulation.test_programs import fails
from timeweave.client.session import channel

SOON_S = 10  # an election and the graces, and half of the wait for a host that is only silent


def kill_with_leader(stage, host):
    stage.cluster.kill_leader()
    stage.cluster.agents[host].die()


def reforms_after_an_exit(stage):
    """Rank 1 has exited, and that is the only error that the others have met."""

    def work(group):
        group.barrier()
        stage.sleep(100 * (group.rank == 1))
        fails(group.barrier)
        stage.sleep(0.5 * (group.rank != 4))
        return group.reform().members

    programs = stage.launch(work, range(5))
    stage.kernel.run(4)
    return programs


@pytest.mark.parametrize("seed", range(3))
def test_a_reform_after_an_exit_does_not_take_the_crash_for_a_pause(seed):
    with staged(5, seed) as stage:
        programs = reforms_after_an_exit(stage)
        programs.pop(1).die()
        kill_with_leader(stage, "h4")
        assert stage.results(programs[:3], SOON_S) == [(0, 2, 3)] * 3


@pytest.mark.parametrize("seed", range(3))
def test_a_subgroup_that_took_the_crash_for_a_restart_stops_waiting(seed, monkeypatch):
    def work(group):
        group.barrier()
        stage.sleep(1)
        with group.subgroup(range(3)) as part:
            if group.rank == 2:
                kill_with_leader(stage, "h2")
            fails(part.barrier)
        return group.reform().members

    monkeypatch.setattr(channel.Channel, "_is_due_to_restart", lambda it, _: it.is_new_subgroup)
    with staged(3, seed) as stage:
        assert stage.results(stage.launch(work, range(3))[:2], SOON_S) == [(0, 1)] * 2


def await_a_leader_in_a_reform(stage):
    """Rank 4 has had its error and has asked to reform, and no controller has heard that."""
    programs = reforms_after_an_exit(stage)
    stage.cluster.term.die()
    programs.pop(1).die()
    stage.kernel.run(0.3)
    return programs


@pytest.mark.parametrize("seed", range(3))
def test_a_crash_while_its_rank_waits_to_reform_is_not_taken_for_a_pause(seed):
    with staged(5, seed) as stage:
        programs = await_a_leader_in_a_reform(stage)
        stage.cluster.agents["h4"].die()
        stage.cluster.elect()
        assert stage.results(programs[:3], SOON_S) == [(0, 2, 3)] * 3


@pytest.mark.parametrize("leaderless_s", [1, 4, 9])
def test_an_orderly_restart_at_that_moment_is_not_taken_for_a_crash(leaderless_s):
    with staged(5) as stage:
        programs = await_a_leader_in_a_reform(stage)
        stage.cluster.restart_agent("h4", away_s=12)
        stage.kernel.run(leaderless_s)
        stage.cluster.elect()
        assert stage.results(programs) == [(0, 2, 3, 4)] * 4


@pytest.mark.parametrize("agent", ["restarts", "pauses"])
def test_a_paused_rank_is_awaited_though_the_new_leader_has_not_heard_its_agent(agent):
    with staged(5) as stage:
        programs, own = await_a_leader_in_a_reform(stage), stage.cluster.agents["h4"]
        programs[3].freeze()
        own.freeze() if agent == "pauses" else stage.cluster.restart_agent("h4", away_s=10)
        stage.kernel.run(3)
        stage.cluster.elect()
        stage.kernel.run(10)
        if agent == "pauses":
            own.thaw()
        programs[3].thaw()
        assert stage.results(programs) == [(0, 2, 3, 4)] * 4
