"""A launch makes one `run`, with one `State`. Any further one is refused before it does a thing."""

import pickle
from contextlib import suppress
from copy import deepcopy
from functools import partial

import numpy as np
import pytest

import timeweave
from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import Script, keywords, staged
from timeweave import CollectiveError, InputError, JobEnded, State, StateError


class Job:
    """Each process calls `program(job, state, run)`. A step adds the rate to the shard."""

    def __init__(self, stage, program, size=4, **options) -> None:
        self.stage, self.program, self.size, self.step = stage, program, size, 0
        self.options, self.scripts = {"spares": 1} | options, {}
        for rank in range(size):
            self.start(rank)

    def start(self, rank):
        def main():
            state = State({"rate": np.ones(1, int)}, {"own": np.full(1, 1000 * rank)})
            given = keywords(self.stage.cluster, rank, self.size, rank) | self.options
            self.program(self, state, partial(timeweave.run, **given))
            return state.rank, state["own"].item()

        self.scripts[rank] = Script(self.stage.cluster, main)

    def compute(self, group, _):
        self.stage.sleep(0.5)
        group.barrier()

    def apply(self, state, _):
        state["own"] += state["rate"]
        self.step = state.step + 1

    def reach(self, step):
        assert self.stage.kernel.run(100, lambda: self.step >= step)

    def kill(self, rank):
        self.stage.kill(rank, self.scripts.pop(rank))

    def ends(self, within_s=600):
        return self.stage.results(list(self.scripts.values()), within_s)


def shards_at(step, size=3):
    return [(rank, 1000 * rank + step) for rank in range(size)]


def changes_a_shard(job, state, run):
    run(state, job.compute, job.apply, 10)
    state["own"] += 10 * (state.rank == 1)
    run(state, job.compute, job.apply, 14)


def evaluates(job, state, run):
    run(state, job.compute, job.apply, 10)
    run(State({"scores": np.zeros(1)}), job.compute, job.apply, 40)


def has_a_checkpoint_of_the_first_run(job, state, run):
    for steps in 10, 30:
        run(state, job.compute, job.apply, steps, restore=lambda _: 3 if job.step == 10 else None)


def tries_again(job, state, run):
    def compute(group, state):
        job.compute(group, state)
        if state.step == 10:
            raise LookupError

    with suppress(LookupError):
        run(state, compute, job.apply)
    run(state, job.compute, job.apply, 14)


@pytest.mark.parametrize("fault", ["none", "kill", "drain"])
@pytest.mark.parametrize(
    "program", [changes_a_shard, evaluates, has_a_checkpoint_of_the_first_run, tries_again]
)
def test_a_second_run_raises_with_the_upgrade_steps(program, fault):
    with staged(4) as stage:
        (job := Job(stage, program)).reach(3)
        if fault == "kill":
            job.kill(1)
        stage.cluster.drained.update(["h1"] * (fault == "drain"))
        refused = [end for end in job.ends() if isinstance(end, InputError)]
    assert len(refused) == 3 and job.step == 10
    assert all("one State" in str(it) and "by state.step" in str(it) for it in refused)


@pytest.mark.parametrize("fault", ["kill", "drain"])
@pytest.mark.parametrize("step", [9, 10, 13, 19])
def test_phases_in_one_run_leave_each_rank_with_the_model_and_the_scores(fault, step):
    def program(job, shown, run):
        def apply(state, _):
            if state.step == 10:  # a change that no other rank knows of
                state["own"] += 10 * (state.rank == 1)
            state["own" if state.step < 10 else "scores"] += 1
            job.step = state.step + 1

        state = State(sharded={"own": shown["own"], "scores": np.zeros(1, int)})
        run(state, job.compute, apply, 20)
        ends[state.rank] = state["own"].item(), state["scores"].item()

    with staged(4) as stage:
        ends, job = {}, Job(stage, program)
        job.reach(step)
        job.kill(1) if fault == "kill" else stage.cluster.drained.add("h1")
        job.ends()
    assert ends == {0: (10, 10), 1: (1020, 10), 2: (2010, 10)}


def converges(job, state, run):
    def apply(state, _):
        job.apply(state, _)
        state["rate"] = state.step < 6

    run(state, job.compute, apply, until=lambda state: state["rate"] == 0)


@pytest.mark.parametrize("lost_after_s", [None, 0, 0.01, 0.02, 0.04, 0.08])
@pytest.mark.parametrize("step", [6, 7])
def test_until_ends_the_job_and_tells_its_spares(step, lost_after_s):
    with staged(5) as stage:
        (job := Job(stage, converges, 5, spares=2)).reach(step)
        first = job.scripts[0]
        if lost_after_s is not None:
            stage.kernel.run(lost_after_s)
            job.kill(0)
        *ends, unused = job.ends(30)
    assert isinstance(unused, JobEnded) and isinstance(unused, SystemExit)
    finished = sorted(end for end in ends if not isinstance(end, JobEnded))
    assert finished == shards_at(7) or (first.dead and step == 7 and finished == shards_at(7)[1:])


def test_spares_raise_if_the_members_leave_by_an_exception_that_they_catch():
    def program(job, state, run):
        with suppress(LookupError):
            run(state, lambda *_: {}["missing"], job.apply)

    with staged(3) as stage:
        *members, spare = Job(stage, program, 3).ends(60)
    assert members == shards_at(0, 2) and "has ended in an error" in str(spare)


def test_a_run_that_never_got_into_its_launch_may_be_called_again():
    def program(job, state, run):
        stage.sleep(20 * (state["own"].item() > 0))
        while state.rank < 0:
            with suppress(CollectiveError):
                tries.append(state)
                run(state, job.compute, job.apply, 5)

    with staged(2) as stage:
        tries = []
        assert Job(stage, program, 2, spares=0, arrival_timeout_s=5).ends() == shards_at(5, 2)
        assert len(tries) > 2


def in_two_launches(job, state, run):
    run(state, job.compute, job.apply, 10)
    run(state, job.compute, job.apply, 14, launch="second", spares=0)


def test_a_launch_of_another_name_goes_on_from_the_state():
    with staged(3) as stage:
        assert Job(stage, in_two_launches, 3, spares=0).ends() == shards_at(14)


def test_but_not_from_shards_that_have_changed_places():
    def program(job, state, run):
        run(state, job.compute, job.apply, 60)
        run(state, job.compute, job.apply, 64, launch="second")

    with staged(4) as stage:
        job = Job(stage, program, rejoin_timeout_s=20)
        for step, host in (2, "h0"), (15, "h1"), (30, "h3"):
            job.reach(step)
            stage.cluster.drained.clear()
            stage.cluster.drained.add(host)
        first, second, *_ = job.ends()
    assert isinstance(first, StateError) and "the shards of rank 1" in str(first)
    assert isinstance(second, StateError) and "the shards of rank 0" in str(second)
    assert job.step == 60


@pytest.mark.parametrize("way", ["deepcopy", "pickle", "restore"])
def test_a_state_that_may_be_half_written_is_refused_as_such(way):
    def program(job, state, run):
        def apply(state, _):
            job.apply(state, _)
            is_pickled = way == "pickle"
            states.append(pickle.loads(pickle.dumps(state)) if is_pickled else deepcopy(state))

        def restore(state):
            state["own"] = 7
            raise FileNotFoundError

        states = [state]
        with suppress(FileNotFoundError):
            run(state, job.compute, apply, 2, restore=restore if way == "restore" else None)
        run(states[-1], job.compute, job.apply, 5, launch="second")

    with staged(2) as stage:
        for end in Job(stage, program, 2, spares=0).ends():
            assert isinstance(end, StateError) and "may be half written" in str(end)


def trains(job, state, run):
    run(state, job.compute, job.apply, 140)


def test_a_spare_outlasts_45_s_without_its_agent():
    with staged(4) as stage:
        (job := Job(stage, trains, arrival_timeout_s=30)).reach(8)
        stage.cluster.agents["h3"].die()
        stage.kernel.run(45)
        stage.cluster.start_agent("h3")
        stage.kernel.run(5)
        job.kill(1)
        assert sorted(job.ends()) == shards_at(140)


def test_a_spare_hears_of_the_end_at_once_though_the_members_live_on():
    def program(job, state, run):
        run(state, job.compute, job.apply, 4)
        stage.sleep(400)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(4)
        assert isinstance(stage.results([job.scripts[3]], 5)[0], JobEnded)


def test_a_spare_joins_the_members_in_a_plain_group_after_their_run():
    def main(rank):
        given = keywords(stage.cluster, rank, 3, rank)
        with suppress(JobEnded):
            timeweave.run(State(), nothing, nothing, 3, spares=1, **given)
            stage.sleep(25)
        with timeweave.connect(**given) as group:
            return group.size

    with staged(3) as stage:
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(3)]
        assert stage.results(scripts, within_s=40) == [3] * 3


def test_ranks_that_raise_with_a_call_in_flight_let_a_slower_rank_raise_the_same():
    def program(job, state, run):
        def compute(group, state):
            stage.sleep(2 * (group.rank == 2))
            group.start.barrier()
            if state.step == 5:
                raise LookupError

        with suppress(LookupError):
            run(state, compute, job.apply)

    with staged(3) as stage:
        assert Job(stage, program, 3, spares=0).ends() == shards_at(5)


def test_a_rank_that_raises_with_a_call_open_does_not_hang_a_peer_that_awaits_its_message():
    def program(job, _, run):
        def compute(group, state):
            if group.size == 3 and group.rank == 1:
                group.recv(np.empty(1), 0)
            group.start.barrier()
            if state.rank == 0:
                raise OSError

        with suppress(OSError):
            run(State(), compute, lambda *_: applied.append(1), 1)

    with staged(3) as stage:
        applied = []
        Job(stage, program, 3, spares=0, arrival_timeout_s=600)
        assert stage.kernel.run(30, lambda: len(applied) == 2)
