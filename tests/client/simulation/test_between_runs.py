"""What a program does between two runs, and what befalls it there, is never silently lost."""

from contextlib import suppress
from functools import partial

import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Script, keywords, staged
from timeweave import State, StateError


class Job:
    """Each process calls `program(job, state, run)`. A step adds the rate to the shard."""

    def __init__(self, stage, program, size=4, **options) -> None:
        self.stage, self.program, self.size, self.step = stage, program, size, 0
        self.options, self.scripts = {"spares": 1} | options, {}
        for rank in range(size):
            self.start(rank)

    def start(self, rank):
        def main():
            state = State({"rate": np.ones(1, int)}, {"own": np.zeros(1, int)})
            given = keywords(self.stage.cluster, rank, self.size, rank) | self.options
            self.program(self, state, partial(timeweave.run, **given))
            return state.rank, state["own"].item()

        self.scripts[rank] = Script(self.stage.cluster, main)

    def compute(self, group, _):
        self.stage.sleep(0.5)
        group.barrier()

    def converge(self, group, state):
        self.compute(group, state)
        if state.step == 5:
            raise LookupError

    def apply(self, state, _):
        state["own"] += state["rate"]
        self.step = state.step + 1

    def reach(self, step):
        assert self.stage.kernel.run(100, lambda: self.step >= step)
        self.stage.kernel.run(2)

    def kill(self, *ranks):
        for rank in ranks:
            self.stage.kill(rank, self.scripts.pop(rank))

    def ends(self, within_s=600):
        return self.stage.results(list(self.scripts.values()), within_s)

    def shards(self, within_s=600):
        ends = [it for it in self.ends(within_s) if not isinstance(it, timeweave.JobEnded)]
        assert all(isinstance(end, tuple) for end in ends), ends
        return [value for _, value in sorted(ends)]


def changing(change):
    def program(job, state, run):
        run(state, job.compute, job.apply, 10)
        change(state)
        job.stage.sleep(8 * (state.rank >= 0))
        run(state, job.compute, job.apply, 30)

    return program


SETS_A_RATE = changing(lambda state: state["rate"].fill(100))
CHANGES_ONE_SHARD = changing(lambda state: state["own"].__iadd__(5000 * (state.rank == 1)))


@pytest.mark.parametrize("fault", ["drain", "kill", "exit"])
def test_a_rate_that_is_set_between_two_runs_outlasts_a_fault_there(fault):
    with staged(4) as stage:
        (job := Job(stage, SETS_A_RATE, arrival_timeout_s=600, rejoin_timeout_s=200)).reach(10)
        if fault == "drain":
            stage.cluster.drained.add("h1")
        else:
            job.kill(1) if fault == "kill" else job.scripts.pop(1).die()
        assert stage.kernel.run(30, lambda: job.step > 10)
        assert job.shards() == [2010] * 3


@pytest.mark.parametrize(
    "is_killed",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="nobody saw it"))],
)
def test_so_does_a_change_to_one_ranks_shard(is_killed):
    with staged(4) as stage:
        (job := Job(stage, CHANGES_ONE_SHARD)).reach(10)
        job.kill(1) if is_killed else stage.cluster.drained.add("h1")
        assert job.shards() == [30, 5030, 30]


@pytest.mark.parametrize("lost", [(1, 3), (0, 1, 2, 3)], ids=["a shard", "every process"])
def test_a_checkpoint_from_before_such_a_change_is_refused(lost):
    with staged(4) as stage:
        job = Job(stage, SETS_A_RATE, spares=0, restore=lambda _: 5 if job.step else None)
        job.reach(12)
        for rank in lost:
            job.scripts[rank].die()
            job.start(rank)
        assert all("an earlier run()" in str(end) for end in job.ends())


@pytest.mark.parametrize("first", [30, None])
def test_a_spare_follows_a_run_that_an_exception_has_ended(first):
    def program(job, state, run):
        with suppress(LookupError):
            run(state, job.converge, lambda *_: None, first)
        run(state, job.compute, job.apply, state.step + 25)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(12)
        job.kill(1)
        assert job.shards() == [25] * 3


@pytest.mark.parametrize("step", [2, 10], ids=["in training", "in an evaluation"])
def test_two_states_take_turns(step):
    def program(job, state, run):
        for steps in 10, 20, 30:
            run(state, job.compute, job.apply, steps)
            run(State({"score": np.zeros(1)}), job.compute, lambda *_: None, 10)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(step)
        job.kill(1)
        assert job.shards() == [30] * 3


def test_a_state_that_apply_left_and_the_program_then_changed_is_refused():
    def program(job, state, run):
        with suppress(LookupError):
            run(state, job.compute, lambda *_: [][0])
        state["rate"] = 100
        run(state, job.compute, job.apply, 5)

    with staged(4) as stage:
        assert all("half applied" in str(end) for end in Job(stage, program, spares=0).ends())


def test_a_rank_that_alone_goes_on_to_other_code_makes_no_step_with_the_rest():
    def program(job, state, run):
        def compute(group, state):
            (job.converge if state.rank == 1 else job.compute)(group, state)

        with suppress(LookupError):
            run(state, compute, lambda *_: None, 10)
        run(state, job.compute, job.apply, 20)

    with staged(4) as stage:
        job = Job(stage, program, spares=0, rejoin_timeout_s=20)
        assert isinstance(job.ends()[1], StateError) and not job.step


def test_a_new_state_does_not_wait_for_a_rank_that_an_earlier_run_left_out():
    def program(job, _, run):
        for _ in range(2):
            run(State({"rate": np.ones(1), "own": np.zeros(1)}), job.compute, job.apply, 10)

    with staged(4) as stage:
        (job := Job(stage, program, spares=0)).reach(2)
        job.scripts.pop(3).freeze()
        assert len(job.shards(within_s=60)) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job seems to have finished")
def test_a_job_whose_hosts_all_restart_between_two_runs_goes_on_or_fails():
    with staged(4) as stage:
        job = Job(stage, changing(lambda _: None), restore=lambda _: job.step or None)
        job.reach(10)
        for rank in range(4):
            job.scripts[rank].die()
            job.start(rank)
        assert not all(isinstance(end, timeweave.JobEnded) for end in job.ends())
