"""A process that has missed a run, or its end, brings no wrong code or values into the next."""

from contextlib import suppress

import numpy as np
import pytest

from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import staged
from tests.client.simulation.test_between_runs import OUTDATED, Job
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import State, StateError
from timeweave.client.joining import Joiner
from timeweave.model.custody import Stop


@pytest.mark.parametrize("rest_s", [1, 15])
@pytest.mark.parametrize("has_steps", [False, True])
def test_a_repeated_call_does_not_enter_the_next_phase(has_steps, rest_s):
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == end:
                raise LookupError
            if (state.step, state.rank) == (3, 0) and faults:
                raise faults.pop()

        for apply, end in (nothing, 10), (job.apply, 90):
            for _ in range(2):
                try:
                    with suppress(LookupError):
                        run(state, compute, apply, end if has_steps else None)
                    break
                except OSError:
                    stage.sleep(rest_s)

    with staged(4) as stage:
        faults = [OSError()]
        (job := Job(stage, program)).reach(50)
        job.kill(1)
        assert job.shards() == [80] * 3


@pytest.mark.parametrize("ranks", [(1,), (0, 1, 2)], ids=str)
@pytest.mark.parametrize("fault", ["drain", "pause"])
def test_a_change_that_a_rank_may_miss_in_an_evaluation_is_not_dropped(fault, ranks):
    def program(job, shown, run):
        state = State(sharded={"rate": np.ones(1, int), "own": np.zeros(1, int)})
        run(state, job.compute, job.apply, 5)
        if len(ranks) > 1:
            state["own"] = 0
        run(scores := State(), job.compute, nothing, 30)
        if scores.rank in ranks:
            state["rate"] = 100
        stage.sleep(8 * (scores.rank == 0))
        run(state, job.compute, job.apply, 10)
        shown.rank, shown["own"] = state.rank, state["own"]

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        if fault == "drain":
            stage.cluster.drained.add("h1")
            first = 5 * (len(ranks) == 1)
            assert job.shards() == [first + (500 if it in ranks else 5) for it in range(3)]
        else:
            job.pause(1, 30)
            assert OUTDATED in str(job.ends()[0])


def killed_in_an_evaluation(stage, change):
    def program(job, state, run):
        ranks = [-1]
        run(state, job.compute, lambda *it: (job.apply(*it), ranks.append(state.rank)), 6)
        change(state, ranks[-1])
        run(State(), job.compute, nothing, 10)
        run(state, job.compute, job.apply, 30)

    (job := Job(stage, program)).reach(5)
    job.kill(1)
    return job


@pytest.mark.parametrize("do_all_look", [False, True])
def test_a_change_that_no_spare_can_make_again_ends_the_job(do_all_look):
    def change(state, rank):
        if do_all_look or rank == 1:
            state["own"] += 5000 * (state.rank == 1)

    with staged(4) as stage:
        assert all(OUTDATED in str(end) for end in killed_in_an_evaluation(stage, change).ends())


@pytest.mark.xfail(
    strict=True, raises=StateError, reason="a look at the rank may have led to a change"
)
def test_a_look_at_the_rank_before_an_evaluation_does_not_end_it():
    with staged(4) as stage:
        assert killed_in_an_evaluation(stage, lambda state, _: state.rank).shards() == [30] * 3


@pytest.mark.parametrize("size", [2, 3])
@pytest.mark.parametrize("has_its_arrays", [False, True])
def test_a_drain_in_the_last_evaluation_leaves_rank_0_with_the_model(has_its_arrays, size):
    def program(job, state, run):
        run(state, job.compute, job.apply, 5)
        run(State(dict(state) if has_its_arrays else {}), job.compute, nothing, 40)

    with staged(size) as stage:
        (job := Job(stage, program, size)).reach(5)
        stage.cluster.drained.add("h0")
        assert (0, 5) in job.ends()


@pytest.mark.parametrize("step", [1, 10, 11])
@pytest.mark.parametrize("has_two", [False, True])
def test_the_drain_of_a_job_of_one_host_loses_no_state_and_no_change(has_two, step):
    def program(job, state, run):
        scores = State({"own": np.zeros(1, int)})
        for steps in 10, 20, 30:
            run(state, job.compute, job.apply, steps)
            if has_two:
                run(scores, job.compute, lambda it, _: it["own"].__iadd__(1), steps)
            if state.rank == 0:
                state["own"] += 100 + scores["own"]
                stage.sleep(3)

    with staged(2) as stage:
        (job := Job(stage, program, 2)).reach(step)
        stage.cluster.drained.add("h0")
        assert job.shards() == [330 + 60 * has_two]


@pytest.mark.parametrize("other", ["dropped", "later"])
def test_a_drain_does_not_wait_for_every_other_state(other):
    def program(job, state, run):
        def compute(group, state):
            hosts.append(group.hosts)
            job.compute(group, state)

        if other == "later":
            run(state, job.compute, job.apply, 2)
        run(scores := State({"score": np.zeros(1)}), job.compute, nothing, 2)
        if other == "dropped":
            del scores
        run(state, compute, job.apply, 30)

    with staged(4) as stage:
        hosts = []
        (job := Job(stage, program)).reach(3)
        stage.cluster.drained.add("h0")
        assert job.shards() == [30] * 3 and "h0" not in hosts[-1]


NOT_HANDED_OVER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the running state is handed over"
)


@pytest.mark.parametrize("kind", ["sharded", pytest.param("replicated", marks=NOT_HANDED_OVER)])
def test_a_drain_in_the_last_training_leaves_rank_0_with_the_scores(kind):
    def program(job, shown, run):
        scores = shown if kind == "sharded" else State(dict(shown))
        run(state := State(), job.compute, nothing, 2)
        run(scores, job.compute, job.apply, 2)
        run(state, job.compute, nothing, 30)
        shown.rank = scores.rank

    with staged(3) as stage:
        (job := Job(stage, program, 3)).reach(2)
        stage.cluster.drained.add("h0")
        assert (0, 2) in job.ends()


@pytest.mark.parametrize("scores_are", ["cleared", "made anew"])
def test_a_drain_in_training_does_not_end_a_job_with_sharded_scores(scores_are):
    def program(job, state, run):
        scores = State(sharded={"hits": np.zeros(1)})
        for steps in 4, 24:
            run(state, job.compute, job.apply, steps)
            if scores_are == "cleared":
                scores["hits"] = 0
            else:
                scores = State(sharded={"hits": np.zeros(1)})
            run(scores, job.compute, nothing, scores.step + 2)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        stage.cluster.drained.add("h0")
        assert job.shards() == [24] * 3


@pytest.mark.xfail(strict=True, raises=StateError, reason="its arrays may be those of either rank")
def test_nor_one_that_makes_its_sharded_scores_only_after_the_drain():
    def program(job, state, run):
        run(state, job.compute, job.apply, 24)
        run(State(sharded={"hits": np.zeros(1)}), job.compute, nothing, 2)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        stage.cluster.drained.add("h0")
        assert job.shards(refusal="a new sharded State needs every rank") == [24] * 3


def killed_after_a_change_by_a_variable(stage, what):
    def program(job, state, run):
        losses = []
        run(state, job.compute, lambda *it: (job.apply(*it), losses.append(1)), 10)
        if state.rank >= 0:
            state["rate"] += len(losses) * ("rate" in what)
            state["own"] += len(losses) * ("own" in what) * (1 + state.rank * ("rank" in what))
            stage.sleep(8)
        run(state, job.compute, job.apply, 20)

    (job := Job(stage, program)).reach(10)
    job.kill(1)
    return job


@pytest.mark.parametrize("what", ["rate", "own", "rate, own by rank", "own by rank"])
def test_a_spare_does_not_make_a_change_again_with_another_value(what):
    with staged(4) as stage:
        for end in killed_after_a_change_by_a_variable(stage, what).ends():
            assert isinstance(end, StateError)
            assert f"the shards of rank 1, which the program {OUTDATED}" in str(end)


@pytest.mark.xfail(
    strict=True, raises=StateError, reason="its program may have gone wrong in its shard too"
)
def test_a_spare_whose_rate_alone_is_wrong_takes_that_of_the_rest():
    with staged(4) as stage:
        assert killed_after_a_change_by_a_variable(stage, "rate").shards() == [120] * 3


def interrupt_admissions(ranks, monkeypatch, cause):
    def interrupted(joiner, *given, real=Joiner._ask):
        answer, rank = real(joiner, *given), joiner._identity.ranks[0]
        if answer.membership and answer.membership.generation and rank in signals:
            signals.remove(rank)
            raise LookupError
        return answer

    def program(job, state, run):
        def compute(group, state):
            if state.step == 2 and not group.generation:
                cause(group)
            job.compute(group, state)

        while state.step < 6:
            with suppress(LookupError):
                run(state, compute, job.apply, 6, on_failure=lambda it: kinds.append(it.kind))

    monkeypatch.setattr(Joiner, "_ask", interrupted)
    with staged(3) as stage:
        signals, kinds = list(ranks), []
        assert Job(stage, program, 3, spares=0).shards(refusal="lack the shards") == [6] * 3
        assert not signals and "silent" not in kinds


@pytest.mark.parametrize("ranks", [(1,), (0, 1, 2), (0, 1, 2) * 2], ids=str)
def test_ranks_that_are_interrupted_as_a_reform_admits_them_go_on_in_it(ranks, monkeypatch):
    interrupt_admissions(ranks, monkeypatch, lambda group: group.abort())


def test_so_do_those_that_are_interrupted_as_a_further_run_admits_them(monkeypatch):
    interrupt_admissions((0, 1, 2), monkeypatch, lambda _: [][0])


def interrupted_as_they_ask(stage, ranks, monkeypatch, handle=nothing):
    def interrupted(joiner, request, timeout_s, real=Joiner._ask):
        if request.run and request.custody and (rank := request.ranks[0]) in signals:
            signals.remove(rank)
            raise LookupError
        return real(joiner, request, timeout_s)

    def program(job, state, run):
        for steps in 3, 20:
            while state.step < steps:
                try:
                    run(state, job.compute, job.apply, steps)
                except LookupError:
                    handle(state)

    signals = list(ranks)
    monkeypatch.setattr(Joiner, "_ask", interrupted)
    return Job(stage, program)


@pytest.mark.parametrize("ranks", [(1,), (0, 1, 2), (0, 1, 2) * 2], ids=str)
def test_so_do_those_that_are_interrupted_as_they_ask_for_a_further_run(ranks, monkeypatch):
    with staged(4) as stage:
        (job := interrupted_as_they_ask(stage, ranks, monkeypatch)).reach(5)
        job.kill(1)
        assert job.shards() == [20] * 3


def test_a_change_after_such_an_interruption_is_not_dropped_with_a_lost_rank(monkeypatch):
    def handle(state):
        state["own"] += 100
        stage.sleep(8)

    with staged(4) as stage:
        (job := interrupted_as_they_ask(stage, (0, 1, 2), monkeypatch, handle)).reach(3)
        job.kill(1)
        assert all(OUTDATED in str(end) for end in job.ends())


@pytest.mark.parametrize("repeats", [True, False])
def test_a_spare_that_is_interrupted_behind_a_further_run_keeps_count(repeats, monkeypatch):
    def interrupted(joiner, request, timeout_s, real=Joiner._ask):
        if request.is_spare and request.run == 1 and request.custody and signals:
            raise signals.pop()
        return real(joiner, request, timeout_s)

    def program(job, state, run):
        for steps in 3, 6, 30:
            for _ in range(1 + repeats):
                with suppress(LookupError):
                    run(state, job.compute, job.apply, steps)
                    break
            stage.sleep(4 * (state.rank == 1))

    signals = [LookupError()]
    monkeypatch.setattr(Joiner, "_ask", interrupted)
    with staged(4) as stage:
        (job := Job(stage, program)).reach(10)
        job.kill(1)
        assert job.shards() == [30] * 3 and not signals


def spare_stays_through_a_pause(agent_s):
    def program(job, state, run):
        for steps in 2, 4, 6:
            run(state, job.compute, job.apply, steps)
            stage.sleep(16 * (steps == 4 and state.rank >= 0))

    with staged(2) as stage:
        (job := Job(stage, program, 2)).reach(4)
        for each, for_s in (stage.cluster.agents["h0"], agent_s), (job.scripts[0], 13):
            each.freeze()
            stage.cluster.world.after(for_s, each.thaw)
        assert stage.kernel.run(30, lambda: job.step == 5)
        return not job.scripts[1].ended


def test_a_spare_stays_as_the_only_member_wakes_from_a_pause_between_runs():
    assert spare_stays_through_a_pause(agent_s=12)


@still_open("its agent lists no frozen process", "^the spare has left")
def test_a_spare_stays_while_only_the_members_process_is_paused_between_runs():
    require(spare_stays_through_a_pause(agent_s=0), "the spare has left")


class EndOfEpoch(Exception):
    def __init__(self, loss=None):
        self.loss = loss


def test_a_spares_exception_has_its_defaults():
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == end:
                raise EndOfEpoch(1)

        for end in 5, 99:  # noqa: B007
            try:
                run(state, compute, job.apply, 30)
            except EndOfEpoch as error:
                losses.append(error.loss)

    with staged(4) as stage:
        losses = []
        Job(stage, program).ends()
        assert losses == [1, 1, 1, None]


def test_but_not_if_it_has_taken_a_rank_whose_shard_they_could_reach():
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == 10:
                raise EndOfEpoch(1)

        try:
            run(state, compute, job.apply, 30)
        except EndOfEpoch as error:
            losses.append(getattr(error, "loss", "unknown"))
            stage.sleep(8)
        run(state, job.compute, job.apply, 20)

    with staged(4) as stage:
        losses = []
        (job := Job(stage, program)).reach(10)
        stage.kernel.run(3)
        job.kill(1)
        job.ends()
        assert losses == [1, 1, 1, "unknown"]


def test_an_exception_of_another_class_at_the_same_step_is_taken_for_neither():
    own = Stop(5, error=1, is_repeated=True)
    assert own.is_doubtful_beside(Stop(5, error=2))
    assert not any(map(own.is_doubtful_beside, (Stop(5, error=1), Stop(6, error=2), None)))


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


@pytest.mark.xfail(strict=True, raises=StateError, reason="nothing shows that its change is right")
def test_a_spare_may_rightly_make_another_change_than_the_rest():
    def program(job, state, run):
        run(state, job.compute, job.apply, 10)
        if state.rank >= 0:
            state["own"] += (100, 7, 100)[state.rank]
            stage.sleep(8)
        run(state, job.compute, job.apply, 20)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(10)
        job.kill(1)
        assert job.shards() == [120, 27, 120]
