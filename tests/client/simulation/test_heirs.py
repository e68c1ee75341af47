"""A shard that a spare has brought from one run to the next counts only on evidence."""

import pytest

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.test_between_runs import OUTDATED, Job
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import State


def by_rank(state, seen):
    state["own"] += (1 + seen) * (1 + state.rank)


def by_rank_1_alone(state, seen):
    if seen and state.rank == 1:
        state["own"] += seen


def with_a_variable(change, slow=(0, 1, 2)):
    """`change` is given the number of steps that this process has made."""

    def program(job, state, run):
        losses = []
        run(state, job.compute, lambda *it: (job.apply(*it), losses.append(1)), 10)
        if state.rank >= 0:
            change(state, len(losses))
            job.stage.sleep(8 if state.rank in slow else 0.5 * state.rank)
        run(state, job.compute, job.apply, 14)

    return program


def is_refused(job):
    return all(OUTDATED in str(end) for end in job.ends(within_s=60))


@pytest.mark.parametrize("fault", ["kill", "restart"])
def test_a_change_that_none_can_check_is_refused(fault):
    with staged(4) as stage:
        (job := Job(stage, with_a_variable(by_rank), spares=int(fault == "kill"))).reach(10)
        getattr(job, fault)(1)
        assert is_refused(job)


@pytest.mark.parametrize("for_s", [30, 90])
def test_the_job_then_waits_for_a_holder_that_may_live(for_s):
    with staged(4) as stage:
        (job := Job(stage, with_a_variable(by_rank))).reach(10)
        job.pause(1, for_s)
        assert job.shards() == [25, 36, 47]


def test_so_it_does_for_one_that_has_only_lost_its_agent():
    def change(state, seen):
        stage.sleep(40 * (state.rank == 1 and seen > 0))
        by_rank(state, seen)

    with staged(4) as stage:
        (job := Job(stage, with_a_variable(change))).reach(10)
        stage.cluster.agents["h1"].die()
        stage.cluster.world.after(5, stage.cluster.start_agent, "h1")
        assert job.shards() == [25, 36, 47]


def test_a_rank_that_had_called_the_next_run_vouches_for_the_same_change():
    with staged(4) as stage:
        (job := Job(stage, with_a_variable(lambda it, _: by_rank(it, 10), slow=[2]))).reach(10)
        job.kill(1)
        assert job.shards() == [25, 36, 47]


def test_and_tells_of_one_that_the_spare_leaves_out():
    with staged(4) as stage:
        (job := Job(stage, with_a_variable(by_rank_1_alone, slow=[2]))).reach(10)
        job.kill(1)
        assert is_refused(job)


def test_a_replica_corrects_the_spare():
    def program(job, shown, run):
        state = State({"rate": shown["rate"]}, {"own": shown["own"]}, lambda rank: rank % 2)
        change = with_a_variable(lambda it, seen: it["own"].__iadd__(seen * (it.rank % 2)))
        change(job, state, run)
        shown.rank = state.rank

    with staged(5) as stage:
        (job := Job(stage, program, 5)).reach(10)
        job.kill(1)
        assert job.shards() == [14, 24, 14, 24]


@still_open("those who live see a program that changes nothing", "^its change was dropped")
@pytest.mark.parametrize("depends_on", ["a variable", "another state"])
def test_a_change_that_only_the_lost_rank_knew_of_is_not_dropped(depends_on):
    def program(job, state, run):
        run(state, job.compute, job.apply, 10)
        run(scores := State(), job.compute, nothing, 1)
        if scores.rank == 1:
            state["own"] += 10
            stage.sleep(8)
        run(state, job.compute, job.apply, 14)

    with staged(4) as stage:
        job = Job(stage, program if "state" in depends_on else with_a_variable(by_rank_1_alone))
        job.reach(10)
        job.kill(1)
        ends = job.ends()
        assert {it for it in ends if type(it) is tuple} <= {(0, 14), (1, 14), (1, 24), (2, 14)}
        require((1, 14) not in ends, "its change was dropped")
