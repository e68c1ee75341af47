"""Which process ends as a rank of a replicated state that has waited during another's run."""

import numpy as np
import pytest

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.test_between_runs import Job
from timeweave import State


def trained_then_evaluated(stage, meanwhile=nothing):
    """Each process ends as a rank of the model, with its value."""

    def program(job, shown, run):
        def evaluate(state, _):
            job.step = 5 + state.step
            meanwhile(model, state.step)

        run(model := State(dict(shown)), job.compute, job.apply, 5)
        run(State({"scores": np.zeros(1)}), job.compute, evaluate, 40)
        shown.rank = model.rank

    (job := Job(stage, program)).reach(7)
    return job


def values_of_rank_0(job):
    return [end[1] for end in job.ends() if isinstance(end, tuple) and end[0] == 0]


@pytest.mark.xfail(strict=True, raises=LookupError, reason="only the running state is handed over")
def test_a_loss_in_the_last_evaluation_leaves_rank_0_with_the_model():
    with staged(4) as stage:
        (job := trained_then_evaluated(stage)).kill(0)
        values = values_of_rank_0(job)
        assert {(1, 5), (2, 5)} <= set(job.ends()) and values in ([], [5])
        if not values:
            raise LookupError


def test_a_spare_does_not_end_as_rank_0_without_what_that_rank_had_changed():
    def note_best(model, step):
        if (model.rank, step) == (0, 1):
            model["own"] = 105

    with staged(4) as stage:
        (job := trained_then_evaluated(stage, note_best)).kill(0)
        assert values_of_rank_0(job) in ([], [105])


def test_only_one_process_is_its_rank_0_after_a_host_has_paused():
    def program(job, shown, run):
        run(model := State(dict(shown)), job.compute, job.apply, 5)
        run(State(), job.compute, nothing, 40)
        ranks.append(model.rank)
        run(model, job.compute, job.apply, 10)

    ranks = []
    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        stage.kernel.run(1)
        job.pause(0, 25)
        job.ends()
        assert sorted(ranks) == [-1, 0, 1, 2]
