"""Programs of several runs that still go wrong."""

from contextlib import suppress
from io import StringIO

import numpy as np
import pytest
from msgspec.structs import replace

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.refusals import raise_if_refused
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_between_runs import Job, Saving, changing
from timeweave import CollectiveError, JobEnded, State, StateError
from timeweave.client import loop
from timeweave.client.idle import Deserted


def still_open(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@still_open("neither is looked into")
@pytest.mark.parametrize("where", ["a file", "a library's object"])
def test_a_hidden_change_is_not_skipped_by_an_earlier_runs_checkpoint(where, tmp_path):
    def program(job, state, run):
        def apply(state, _):
            if state.step == 3:
                job.save(state)
            state["own"] += int(path.read_text() if where == "a file" else text.getvalue()[-1])
            job.step = state.step

        path, text = tmp_path / str(id(state)), StringIO()
        for amount, steps in ("7", 10), ("8", 30):
            path.write_text(amount) if where == "a file" else text.write(amount)
            run(state, job.compute, apply, steps)

    with staged(2) as stage:
        assert Saving(stage, program).outcome(12) in ({"refused"}, {230})


@still_open("a kill looks like `os._exit`, with which a program may end well")
def test_a_spare_is_not_told_of_an_end_if_every_member_is_killed_between_two_runs():
    with staged(4) as stage:
        (job := Job(stage, changing(nothing))).reach(10)
        for rank in range(3):
            job.scripts.pop(rank).die()
        assert not isinstance(job.ends()[0], JobEnded)


class Converged(Exception):
    def __init__(self, loss):
        self.loss = loss


@still_open("a spare learns only the exception's class", AttributeError)
def test_a_spare_outlives_a_handler_that_reads_the_exceptions_argument():
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == 5:
                raise Converged(0.5)

        try:
            run(state, compute, job.apply, 30)
        except Converged as error:
            readable.append(hasattr(error, "loss"))
            stage.sleep(8)
        run(state, job.compute, job.apply, 20)

    with staged(4) as stage:
        readable = []
        (job := Job(stage, program)).reach(5)
        stage.kernel.run(3)
        job.kill(1)
        assert job.shards() == [20] * 3
        if not all(readable):
            raise AttributeError("loss")


@still_open("the others stop waiting for that call", StateError)
def test_a_run_may_end_with_a_call_in_flight_that_a_rank_makes_25_s_late():
    def program(job, state, run):
        def compute(group, state):
            stage.sleep(25 * (state.step == 5 and group.rank == 2))
            group.start.barrier()
            if state.step == 5:
                raise LookupError

        with suppress(LookupError):
            run(state, compute, job.apply)
        run(state, job.compute, job.apply, 10)

    with staged(3) as stage:
        job = Job(stage, program, 3, spares=0, arrival_timeout_s=600)
        is_prompt = stage.kernel.run(90, lambda: all(it.ended for it in job.scripts.values()))
        if all(isinstance(end, StateError | CollectiveError) for end in job.ends()):
            raise job.ends()[0]
        assert job.shards() == [10] * 3 and is_prompt


@still_open("it cannot tell whether its call repeats that run", StateError)
def test_a_host_that_was_left_out_may_have_ended_its_run_with_another_exception():
    def program(job, shown, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == end:
                raise KeyError if state.rank == 1 else IndexError

        state = State({name: shown[name] for name in shown})
        for end in 5, None:  # noqa: B007
            with suppress(LookupError):
                run(state, compute, job.apply, 100)
            stage.sleep(8)

    with staged(3) as stage:
        (job := Job(stage, program, 3, spares=0)).reach(5)
        job.pause(1, 40)
        if job.ends()[::2] == [(-1, 100)] * 2:
            raise_if_refused([job.ends()[1]], "exceptions of different classes")
        assert job.shards() == [100] * 3


@still_open("a change to one waiting state outdates the copies of all", StateError)
def test_a_loss_after_a_change_to_one_of_two_sharded_states_costs_only_time():
    def program(job, state, run):
        other = State({"rate": np.ones(1, int)}, {"own": np.zeros(1, int)})
        run(state, job.compute, job.apply, 3)
        run(other, job.compute, job.apply, 5)
        other["own"] += 1000
        run(State(), job.compute, nothing, 2)
        run(other, job.compute, job.apply, 30)
        run(state, job.compute, job.apply, 40)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(15)
        job.kill(1)
        assert job.shards() == [40] * 3


@pytest.mark.parametrize(
    ("clears", "count"),
    [
        (False, 10),
        pytest.param(True, 10, marks=still_open("the steps may read that list", StateError)),
        pytest.param(
            False, 100_000, marks=still_open("what is too large counts as changed", StateError)
        ),
    ],
)
def test_an_earlier_runs_checkpoint_counts_if_its_steps_would_be_the_same(clears, count):
    def program(job, state, run):
        def apply(state, _):
            if state.step == 3:
                job.save(state)
            state["own"] += samples[0][1]
            losses.append(state.step)
            job.step = state.step

        losses = []
        for steps in 10, 30:
            run(state, job.compute, apply, steps)
            if clears:
                losses.clear()

    samples = [(index, 7) for index in range(count)]
    with staged(2) as stage:
        outcome = (job := Saving(stage, program)).outcome(12)
        raise_if_refused(job.ends(), "an earlier run()")
        assert outcome == {210}


class Unmoved(AssertionError):
    """The job is right, but is still on its drained host."""


@still_open("the program may yet save that state, which a spare would not get", Unmoved)
def test_a_drain_moves_a_job_that_has_kept_the_state_of_its_warm_up():
    def program(job, state, run):
        def compute(group, state):
            hosts.append(group.hosts)
            job.compute(group, state)

        warm = State({"rate": state["rate"]})
        run(warm, job.compute, nothing, 2)
        run(state, compute, job.apply, 30)

    with staged(4) as stage:
        hosts = []
        (job := Job(stage, program)).reach(3)
        stage.cluster.drained.add("h0")
        assert job.shards() == [30] * 3
        if "h0" in hosts[-1]:
            raise Unmoved


@still_open("its spare cannot join under other ranks first", Unmoved)
def test_a_drain_moves_a_job_of_one_host_whose_processes_keep_their_ranks(monkeypatch):
    """As those of a PyTorch `Job` do."""
    real = loop.first_request
    monkeypatch.setattr(loop, "first_request", lambda *it: replace(real(*it), keeps_ranks=True))
    with sharded(hosts=1) as job:
        strike(job, "drain", "h0")
        if not job.run(30, lambda: job.present == ("h1",)):
            raise Unmoved


@still_open("the first run is offered a checkpoint that is past its end", StateError)
def test_a_new_launch_of_several_runs_resumes_from_a_later_runs_checkpoint():
    def restore(state):
        state["own"] = 112
        return 12

    def program(job, state, run):
        for steps in 5, 10, 15:
            run(state, job.compute, job.apply, steps, restore=restore)

    with staged(2) as stage:
        job = Job(stage, program, 2, spares=0)
        assert job.shards(refusal="at step 12, but this rank stops at 5") == [115] * 2


@still_open("a StateError does not end the run, so the new State is a newcomer's", StateError)
def test_a_new_state_may_be_run_after_a_state_error_on_every_rank():
    def program(job, state, run):
        with pytest.raises(StateError, match="differs"):
            run(State({"rate": np.array([next(rates)])}), job.compute, nothing, 5)
        run(state, job.compute, job.apply, 5)

    with staged(2) as stage:
        rates, job = iter([1, 2]), Job(stage, program, 2, spares=0)
        assert job.shards(refusal="the ranks that are left lack") == [5] * 2


@still_open("the members do not tell that their programs went on to end well", Deserted)
def test_a_spare_ends_well_if_the_members_catch_the_exception_of_their_last_run():
    def program(job, state, run):
        with suppress(LookupError):
            run(state, job.converge, job.apply)

    with staged(3) as stage:
        *members, spare = Job(stage, program, 3).ends()
        assert members == [(0, 5), (1, 5)]
        if isinstance(spare, Deserted):
            raise spare
        assert isinstance(spare, JobEnded | tuple)
