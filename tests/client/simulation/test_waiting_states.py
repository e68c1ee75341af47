"""A spare that takes a rank also gets the replicated states that the program may yet save."""

import numpy as np
import pytest

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.test_between_runs import Job
from timeweave import State
from timeweave.client import waiting


def trained_then_evaluated(stage, change=nothing, meanwhile=nothing, size=4, shares=False):
    """Each process ends as a rank of the model, with its value."""

    def program(job, shown, run):
        def evaluate(state, _):
            job.step = 5 + state.step
            meanwhile(model)

        model = State({"rate": shown["rate"], "own": shown["own"], "turned": np.zeros((2, 3)).T})
        run(model, job.compute, job.apply, 5)
        if model.rank >= 0:
            model["turned"] = np.arange(6).reshape(3, 2)
            change(model)
        run(State({"own": model["own"]} if shares else {}), job.compute, evaluate, 40)
        assert model.rank < 0 or model["turned"].ravel().tolist() == list(range(6))
        shown.rank = model.rank

    (job := Job(stage, program, size, spares=size - 3)).reach(7)
    return job


def ranks_and_values(job):
    return sorted(end for end in job.ends() if isinstance(end, tuple))


WHOLE = [(0, 5), (1, 5), (2, 5)]


@pytest.mark.parametrize("shares", [False, True])
@pytest.mark.parametrize("fault", ["kill", "restart"])
def test_a_loss_in_the_last_evaluation_leaves_rank_0_with_the_model(fault, shares):
    with staged(4) as stage:
        job = trained_then_evaluated(stage, size=3 + (fault == "kill"), shares=shares)
        getattr(job, fault)(0)
        assert ranks_and_values(job) == WHOLE


def test_spares_hand_it_on_in_turn():
    with staged(6) as stage:
        job = trained_then_evaluated(stage, size=6)
        for rank in range(3):
            job.kill(rank)
            job.reach(job.step + 3)
        assert ranks_and_values(job) == WHOLE


def test_a_host_that_returns_as_another_rank_holds_it_as_that_rank():
    with staged(4) as stage:
        (job := trained_then_evaluated(stage)).pause(0, 25)
        stage.kernel.run(27)
        job.kill(1)
        assert ranks_and_values(job) == WHOLE


def test_a_holder_may_be_lost_while_it_is_copied(monkeypatch):
    def start_transfer(group, sent, received, real=waiting.start_transfer):
        if received and 1 in job.scripts and (pieces.append(1) or len(pieces) == 2):
            stage.cluster.world.after(0, job.kill, 1)
        return real(group, sent, received)

    monkeypatch.setattr(waiting, "start_transfer", start_transfer)
    with staged(5) as stage:
        pieces = []
        (job := trained_then_evaluated(stage, size=5)).kill(0)
        assert stage.kernel.run(30, lambda: 1 not in job.scripts)
        assert ranks_and_values(job) == WHOLE


def adds_on_rank_0(model):
    model["own"] += 100 * (model.rank == 0)


def adds_everywhere(model):
    model["own"] += 1


UNSURE = {"one rank's": {"change": adds_on_rank_0}, "in the run": {"meanwhile": adds_everywhere}}


@pytest.mark.parametrize("change", UNSURE)
def test_a_spare_gets_no_values_that_the_lost_rank_may_not_have_had(change):
    with staged(4) as stage:
        (job := trained_then_evaluated(stage, **UNSURE[change])).kill(0)
        assert [rank for rank, _ in ranks_and_values(job)] == [-1, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost rank had those values")
def test_some_process_ends_as_rank_0_of_a_state_that_only_rank_0_had_changed():
    with staged(4) as stage:
        (job := trained_then_evaluated(stage, adds_on_rank_0)).kill(0)
        assert (0, 105) in job.ends()


def test_the_values_do_not_overwrite_a_shard_in_the_same_memory():
    def program(job, state, run):
        run(first := State({"own": state["own"]}), job.compute, nothing, 1)
        run(state, job.compute, lambda *it: job.apply(*it) if state.rank == 0 else None, 20)
        del first

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        job.kill(0)
        assert job.shards() == [20, 0, 0]


def test_a_further_run_does_not_trust_what_a_spare_has_done_to_them():
    def program(job, shown, run):
        model, losses = State(dict(shown)), []
        run(model, job.compute, lambda *it: (job.apply(*it), losses.append(1)), 5)
        run(State(), job.compute, nothing, 20)
        if model.rank >= 0:
            model["own"] += len(losses)
        run(model, job.compute, job.apply, 8)
        shown.rank = model.rank

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        job.kill(0)
        assert job.shards() == [13] * 3
