"""How soon the survivors go on, if a second fault falls between their error and their reform."""

import pytest

from tests.client.simulation.programs import staged
from tests.client.simulation.test_programs import fails
from tests.client.simulation.test_unseen_crash import SOON_S
from tests.open_bugs import still_open
from tests.simulation.job import require


def cut(stage, _):
    stage.cluster.agents["h2"].cut_s = stage.kernel.now()


def freeze(stage, program):
    stage.cluster.agents["h2"].freeze()
    program.freeze()


def kill_agent(stage, _):
    stage.cluster.agents["h2"].die()


def kill_host(stage, program):
    stage.kill(2, program)


def survivors_go_on_soon(first, second, with_leader):
    """Rank 4 is lost. The second fault hits rank 2 after its error, and before its `reform()`."""
    told = set()

    def work(group):
        group.barrier()
        stage.sleep(100 * (group.rank == 4))
        fails(group.barrier)
        told.add(group.rank)
        stage.sleep(1.5 * (group.rank == 2))
        group.reform()
        group.barrier()
        return group.members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        stage.kernel.run(9)
        stage.kill(4, programs.pop()) if first == "host" else programs.pop().die()
        assert stage.kernel.run(3, lambda: len(told) == 4)
        stage.kernel.run(0.5)
        if with_leader:
            stage.cluster.kill_leader()
        second(stage, programs.pop(2))
        results, is_prompt = stage.timed_results(programs, SOON_S)
        assert results == [(0, 1, 3)] * 3
        require(is_prompt, "they went on late")


@pytest.mark.parametrize("with_leader", [False, True])
@pytest.mark.parametrize("second", [cut, freeze, kill_agent, kill_host])
def test_a_second_fault_after_a_hosts_death_has_no_20_s_of_its_own(second, with_leader):
    survivors_go_on_soon("host", second, with_leader)


@pytest.mark.parametrize(
    ("second", "with_leader"), [(cut, False), (cut, True), (kill_agent, False), (kill_host, False)]
)
def test_nor_has_a_cut_or_a_crash_after_a_ranks_exit(second, with_leader):
    survivors_go_on_soon("rank", second, with_leader)


@still_open(
    "no leader saw its connection close, and the other agents are not asked to knock",
    "^they went on late",
)
@pytest.mark.parametrize("second", [kill_agent, kill_host])
def test_a_crash_during_an_election_is_not_taken_for_a_pause(second):
    survivors_go_on_soon("rank", second, with_leader=True)


@pytest.mark.parametrize(("after_s", "away_s"), [(-8, 2), (-1, 12), (0.3, 12)])
@pytest.mark.parametrize("frozen", ["agent", "host"])
def test_a_freeze_beside_a_restart_is_waited_for_only_once(frozen, after_s, away_s):
    """Host 1's agent restarts, and `after_s` later host 2 or its agent freezes for good."""
    told = set()

    def work(group):
        def step():
            while True:
                group.barrier()
                stage.sleep(0.5)

        fails(step)
        told.add(group.rank)
        group.reform()
        group.barrier()
        return group.members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        victim, cluster = programs.pop(2), stage.cluster
        cluster.world.after(12, lambda: cluster.restart_agent("h1", away_s=away_s))
        stage.kernel.run(12 + after_s)
        cluster.agents["h2"].freeze()
        if frozen == "host":
            victim.freeze()
        assert stage.kernel.run(30, lambda: told >= {0, 1, 3, 4})
        results, is_prompt = stage.timed_results(programs, SOON_S)
        assert results == [(0, 1, 3, 4)] * 4
        require(is_prompt, "they went on late")
