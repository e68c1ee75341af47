"""A second `run` goes on from the first: from its state, with its members and its spares."""

import contextlib

import msgspec
import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Script, keywords, staged
from timeweave import JobEnded, State
from timeweave.agent import relay
from timeweave.client import recovery
from timeweave.remote.rendezvous import Join

STEPS, STEP_S, AMOUNTS = 16, 0.5, (10, 1000, 100_000)
TOTAL = STEPS * sum(AMOUNTS)


class Phases:
    """Each phase is a run that adds its own amount. A shard also has its rank's id."""

    def __init__(self, stage, kind, size=4, ends_by="steps", between=None, **options) -> None:
        self.stage, self.kind, self.size, self.options = stage, kind, size, options
        self.ends_by, self.between, self.step = ends_by, between, 0
        self.scripts = {}
        for rank in range(size):
            self.start(rank)

    def start(self, rank):
        self.scripts[rank] = Script(self.stage.cluster, lambda: self._main(rank))

    def _main(self, rank):
        def compute(group, state):
            if state.step == steps:
                raise StopIteration
            self.stage.sleep(STEP_S)
            group.barrier()

        def apply(state, _):
            state["n"] += amount
            self.step = state.step + 1

        is_sharded = self.kind == "sharded"
        state = State(**{self.kind: {"n": np.full(1, rank * is_sharded)}})
        given = keywords(self.stage.cluster, rank, self.size, rank) | self.options
        for phase in range(len(AMOUNTS)):
            steps, amount = STEPS * (phase + 1), AMOUNTS[phase]
            with contextlib.suppress(StopIteration):
                last = steps if self.ends_by == "steps" else None
                timeweave.run(state, compute, apply, last, **given)
            if self.between and not phase:
                self.between(state)
        return state["n"].item() - state.rank * is_sharded

    def reach(self, step):
        assert self.stage.kernel.run(200, lambda: self.step >= step)

    def kill(self, rank):
        self.stage.kill(rank, self.scripts.pop(rank))

    def results(self):
        return self.stage.results(list(self.scripts.values()))


KINDS = pytest.mark.parametrize("kind", ["replicated", "sharded"])
ENDS = pytest.mark.parametrize("ends_by", ["steps", "exception"])


@KINDS
@ENDS
def test_a_later_run_goes_on_from_the_state_and_not_from_a_checkpoint(kind, ends_by):
    with staged(4) as stage:
        job = Phases(stage, kind, ends_by=ends_by, restore=lambda _: 5 if job.step else None)
        assert job.results() == [TOTAL] * 4


def test_so_does_that_of_a_process_which_is_a_whole_launch():
    with staged(1) as stage:
        job = Phases(stage, "sharded", 1, "exception", restore=lambda _: 5 if job.step else None)
        assert job.results() == [TOTAL]


@ENDS
@pytest.mark.parametrize("step", [3, STEPS])
def test_a_later_run_goes_on_without_a_lost_rank(step, ends_by):
    with staged(4) as stage:
        job = Phases(stage, "replicated", ends_by=ends_by, between=lambda _: stage.sleep(2))
        job.reach(step)
        stage.kernel.run(1)
        job.kill(3)
        assert job.results() == [TOTAL] * 3


@KINDS
@ENDS
@pytest.mark.parametrize("step", [3, STEPS, 2 * STEPS + 3])
@pytest.mark.parametrize("spares", [0, 1])
def test_a_lost_rank_is_replaced_in_any_run_and_between_two(spares, step, ends_by, kind):
    with staged(4) as stage:
        job = Phases(stage, kind, ends_by=ends_by, between=lambda _: stage.sleep(8), spares=spares)
        job.reach(step)
        stage.kernel.run(1)
        job.kill(1)
        if not spares:
            stage.cluster.start_agent("h1")
            job.start(1)
        assert job.results() == [TOTAL] * (4 - spares)


@KINDS
@ENDS
@pytest.mark.parametrize("for_s", [20, 40])
def test_a_rank_that_is_slow_between_two_runs_goes_on_with_the_rest(for_s, ends_by, kind):
    def evaluate(state):
        stage.sleep(for_s * (state.rank % 2))

    with staged(4) as stage:
        ends = Phases(
            stage, kind, ends_by=ends_by, between=evaluate, arrival_timeout_s=37
        ).results()
    assert ends == [TOTAL] * 4


@KINDS
def test_what_the_program_changes_between_two_runs_stays(kind):
    with staged(4) as stage:
        job = Phases(stage, kind, between=lambda state: state["n"].__iadd__(7))
        assert job.results() == [TOTAL + 7] * 4


def test_a_lost_state_is_not_made_again_by_another_phases_code():
    def main(rank):
        def restore(_):
            return 0 if applied else None

        state, given = State(sharded={"n": np.zeros(1)}), keywords(stage.cluster, rank, 6, rank)
        for steps in 4, 40:
            apply = lambda state, _, last=steps: applied.add(state.step % last)  # noqa: E731
            timeweave.run(state, compute, apply, steps, restore=restore, spares=2, **given)

    def compute(*_):
        stage.sleep(STEP_S)

    with staged(6) as stage:
        applied = set()
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(6)]
        stage.kernel.run(60, lambda: 20 in applied)
        for rank in 3, 1:
            stage.kill(rank, scripts.pop(rank))
        assert all("an earlier run() had another" in str(end) for end in stage.results(scripts))


def test_a_spare_stays_while_the_members_are_slow_to_look_at_their_code(monkeypatch):
    monkeypatch.setattr(recovery, "contents", lambda _: stage.sleep(9) or [1])
    with staged(4) as stage:
        job = Phases(stage, "sharded", spares=1, restore=lambda _: None)
        job.reach(STEPS + 2)
        job.kill(1)
        assert job.results() == [TOTAL] * 3


def require_to_go_on(script):
    if isinstance(script.result, JobEnded):
        raise JobEnded(str(script.result))  # a spare's is also a SystemExit
    assert not script.ended


def test_a_spare_hears_of_the_end_within_30_s_though_the_members_live_on():
    with staged(4) as stage:
        job = Phases(stage, "sharded", between=lambda _: stage.sleep(400), spares=1)
        job.reach(STEPS)
        assert stage.kernel.run(30, lambda: job.scripts[3].ended)


@pytest.mark.xfail(
    strict=True, raises=JobEnded, reason="a spare must hear of its job's end within 30 s"
)
def test_a_spare_outlasts_a_long_rest_after_the_first_run():
    with staged(4) as stage:
        job = Phases(stage, "replicated", between=lambda _: stage.sleep(40), spares=1)
        job.reach(STEPS + 2)
        require_to_go_on(job.scripts[3])


@pytest.mark.xfail(
    strict=True, raises=JobEnded, reason="a late rank must hear of its job's end within 30 s"
)
def test_a_replacement_outlasts_a_long_rest_after_the_first_run():
    with staged(4) as stage:
        job = Phases(stage, "replicated", between=lambda state: stage.sleep(40 * (state.rank >= 0)))
        job.reach(STEPS)
        stage.kernel.run(2)
        job.scripts[1].die()
        job.start(1)
        job.reach(STEPS + 2)
        require_to_go_on(job.scripts[1])


def test_a_spare_joins_the_members_in_a_plain_group_after_their_last_run():
    def main(rank):
        given = keywords(stage.cluster, rank, 3, rank)
        with contextlib.suppress(timeweave.JobEnded):
            timeweave.run(State(), lambda *_: None, lambda *_: None, 3, spares=1, **given)
            stage.sleep(25)
        with timeweave.connect(**given) as group:
            return group.size

    with staged(3) as stage:
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(3)]
        assert stage.results(scripts, within_s=40) == [3] * 3


def test_a_host_does_not_send_a_question_about_the_run_together_with_requests_to_join():
    join = Join("job", "group", "ticket", "h0", 1, (0,), 2)
    bodies = map(msgspec.json.encode, [join, msgspec.structs.replace(join, asks_run=True)])
    assert len({msgspec.json.decode(body, type=relay._Sort) for body in bodies}) == 2
