"""A planned reform leaves out nobody who has only paused."""

import pytest

from tests.client.simulation.programs import staged


def members_after(pause, admit, at_s=9.0, within_s=21):
    """`pause(stage, program)` strikes rank 3 just before all reform."""

    def work(group):
        stage.sleep(at_s)
        return group._reform(admit=admit).members

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600, admit=admit)
        stage.kernel.run(at_s - 0.2)
        pause(stage, programs[3])
        return stage.results(programs[:1], within_s)[0]


def freeze(stage, for_s, *processes):
    for each in processes:
        each.freeze()
        stage.cluster.world.after(for_s, each.thaw)


either_way = pytest.mark.parametrize("admit", [False, True], ids=["plain", "admitting"])


@either_way
@pytest.mark.parametrize("at_s", [1, 9], ids=["just formed", "later"])
@pytest.mark.parametrize("for_s", [4, 10, 14.9])
@pytest.mark.parametrize("whole_host", [False, True], ids=["process", "host"])
def test_a_pause_evicts_nobody(admit, at_s, for_s, whole_host):
    def pause(stage, program):
        freeze(stage, for_s, program, *[stage.cluster.agents["h3"]] * whole_host)

    assert members_after(pause, admit, at_s) == (0, 1, 2, 3)


@either_way
@pytest.mark.parametrize("whole_host", [False, True], ids=["process", "host"])
def test_nor_does_one_that_meets_a_change_of_leader(admit, whole_host):
    def pause(stage, program):
        freeze(stage, 14.9, program, *[stage.cluster.agents["h3"]] * whole_host)
        stage.cluster.kill_leader()

    assert members_after(pause, admit) == (0, 1, 2, 3)


@either_way
def test_nor_does_an_agent_that_wakes_before_it_has_felt_its_ranks_pulse(admit):
    def pause(stage, program):
        freeze(stage, 5, stage.cluster.agents["h3"])
        freeze(stage, 8.5, program)

    assert members_after(pause, admit) == (0, 1, 2, 3)


@either_way
def test_a_process_that_stays_frozen_is_left_out(admit):
    assert members_after(lambda stage, program: freeze(stage, 1000, program), admit) == (0, 1, 2)


@either_way
def test_nobody_waits_for_one_that_has_exited(admit):
    assert members_after(lambda _, program: program.die(), admit, within_s=4) == (0, 1, 2)


@pytest.mark.parametrize("whole_host", [False, True], ids=["process", "host"])
def test_no_grace_is_waited_for_the_dead(whole_host):
    """An agent's successor has 2.5 s from the death, which is 2 s before this reform."""

    def work(group):
        stage.sleep(9)
        return group.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(7)
        stage.kill(3, programs[3]) if whole_host else programs[3].die()
        stage.kernel.run(2)
        assert stage.results(programs[:3], within_s=1.5) == [(0, 1, 2)] * 3
