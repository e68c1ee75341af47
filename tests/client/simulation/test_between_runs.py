"""What a program does between two runs, and what befalls it there, is never silently lost."""

import pickle
from contextlib import suppress
from copy import deepcopy
from functools import partial

import numpy as np
import pytest

import timeweave
from tests.client.simulation import epochs
from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import Script, keywords, staged
from tests.client.simulation.refusals import OUTDATED, raise_if_refused
from tests.open_bugs import still_open
from timeweave import CollectiveError, State, StateError
from timeweave.client.shards import Shards

UNPROVEN = pytest.mark.xfail(
    strict=True, raises=StateError, reason="nothing shows that the spare's change is right"
)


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

    def freeze(self, rank):
        self.stage.cluster.agents[f"h{rank}"].freeze()
        self.scripts.pop(rank).freeze()

    def pause(self, rank, for_s):
        for each in self.scripts[rank], self.stage.cluster.agents[f"h{rank}"]:
            each.freeze()
            self.stage.cluster.world.after(for_s, each.thaw)

    def restart(self, *ranks):
        for rank in ranks:
            self.scripts[rank].die()
            self.start(rank)

    def ends(self, within_s=600):
        return self.stage.results(list(self.scripts.values()), within_s)

    def shards(self, within_s=600, refusal=OUTDATED):
        raise_if_refused(ends := self.ends(within_s), refusal)
        ends = [it for it in ends if not isinstance(it, timeweave.JobEnded)]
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


@pytest.mark.parametrize("is_killed", [False, pytest.param(True, marks=UNPROVEN)])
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


def test_a_job_whose_hosts_all_restart_between_two_runs_goes_on_or_fails():
    with staged(4) as stage:
        job = Job(stage, changing(lambda _: None), restore=lambda _: job.step or None)
        job.reach(10)
        for rank in range(4):
            job.scripts[rank].die()
            job.start(rank)
        assert not all(isinstance(end, timeweave.JobEnded) for end in job.ends())


@pytest.mark.parametrize("die_together", [False, True])
def test_none_of_them_is_told_that_it_has_finished_if_they_return_in_turn(die_together):
    def program(job, state, run):
        for steps in 10, 20:
            run(state, job.compute, job.apply, steps)
            stage.sleep(60)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(10)
        for rank in range(3 * die_together):
            job.scripts[rank].die()
        for rank in range(3):
            job.restart(rank)
            stage.kernel.run(6)
        assert all(isinstance(end, StateError) for end in job.ends()[:3])


def test_a_spare_is_not_told_of_an_end_if_every_member_dies_between_two_runs():
    with staged(4) as stage:
        (job := Job(stage, changing(nothing))).reach(10)
        job.kill(0, 1, 2)
        assert isinstance(end := job.ends()[0], CollectiveError) and "were lost" in str(end)


def test_nor_if_they_all_pause_there():
    with staged(4) as stage:
        (job := Job(stage, SETS_A_RATE)).reach(10)
        for rank in range(3):
            job.pause(rank, 14)
        job.reach(12)
        job.kill(1)
        assert job.shards() == [2010] * 3


def test_a_spare_of_lost_members_gives_up_though_the_controllers_are_lost_too():
    with staged(4) as stage:
        (job := Job(stage, changing(nothing), rejoin_timeout_s=30)).reach(10)
        job.kill(0, 1, 2)
        stage.kernel.run(12)
        stage.cluster.term.die()
        assert "were lost" in str(job.ends(within_s=60)[0])


@pytest.mark.parametrize(
    ("fault", "then"), [("restart", "connect"), ("crash", "connect"), ("restart", "run")]
)
def test_a_new_agent_does_not_keep_a_spare_from_the_programs_next_group(fault, then):
    def program(job, state, run):
        with suppress(timeweave.JobEnded):
            run(state, job.compute, job.apply, 3)
            stage.sleep(8 * (then == "connect"))
        if then == "run":
            run(State(), job.compute, nothing, 1, launch="second", spares=0)
        else:
            given = {name: value for name, value in run.keywords.items() if name != "spares"}
            with timeweave.connect(**given) as group:
                group.barrier()

    with staged(2) as stage:
        (job := Job(stage, program, 2)).reach(3)
        if fault == "restart":
            stage.cluster.restart_agent("h0", 0.5)
        else:
            stage.cluster.agents["h0"].die()
            stage.cluster.world.after(0.5, stage.cluster.start_agent, "h0")
        assert job.ends(within_s=40) == [(0, 3), (-1, 0)]


def test_a_spare_is_told_of_the_end_if_they_exit_unannounced_after_an_agents_restart():
    with staged(4) as stage:
        (job := Job(stage, changing(nothing))).reach(10)
        stage.cluster.restart_agent("h0", 0.5)
        stage.kernel.run(4)
        for rank in range(3):
            job.scripts.pop(rank).die()  # as by `os._exit(0)`
        assert isinstance(job.ends(within_s=30)[0], timeweave.JobEnded)


@UNPROVEN
def test_a_random_story_of_short_runs_makes_every_change_once():
    refusals = []
    for seed in range(4):
        try:
            epochs.run_story(seed)
        except StateError as error:
            refusals.append(error)
    raise_if_refused(refusals)


@pytest.mark.parametrize("seed", range(4))
def test_so_does_one_that_changes_no_shard(seed):
    epochs.run_story(seed, amount=0)


@pytest.mark.parametrize("seed", range(4))
def test_so_does_one_whose_processes_all_live(seed):
    epochs.run_story(seed, faults=("freeze", "crash", "drain"))


def doubles_the_rate_and_changes_a_shard(state):
    if state.rank >= 0:
        state["rate"] *= 2
        state["own"] += 5000 * (state.rank == 1)


@UNPROVEN
@pytest.mark.parametrize("fault", ["kill", "freeze", "restart", "two kills", "the spare too"])
def test_the_process_that_takes_a_rank_there_makes_its_changes_once(fault):
    with staged(6) as stage:
        size, spares = (4, 0) if fault == "restart" else (6, 2)
        job = Job(stage, changing(doubles_the_rate_and_changes_a_shard), size, spares=spares)
        job.reach(10)
        getattr(job, fault, job.kill)(1)
        if fault == "two kills":
            job.kill(2)
        elif fault == "the spare too":
            stage.kernel.run(12)
            job.kill(4)
        is_prompt = stage.kernel.run(40, lambda: job.step > 10)
        assert job.shards() == [50, 5050, 50, 50]
        assert is_prompt


@UNPROVEN
def test_so_it_does_if_the_others_begin_the_next_run_at_once():
    def program(job, state, run):
        run(state, job.compute, job.apply, 10)
        doubles_the_rate_and_changes_a_shard(state)
        stage.sleep(8 * (state.rank == 1))
        run(state, job.compute, job.apply, 30)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(10)
        stage.kernel.run(4)
        job.kill(1)
        assert job.shards() == [50, 5050, 50]


@pytest.mark.parametrize("moment", ["compare", "share", "start_copies", "note_commit"])
def test_so_it_does_if_the_rank_is_lost_as_the_next_run_begins(moment, monkeypatch):
    def dying(keeper, real=getattr(Shards, moment)):  # noqa: B008
        if keeper.run and keeper.state.rank == 1 and 1 in job.scripts:
            stage.cluster.world.after(0, job.kill, 1)
            stage.sleep(1)
        return real(keeper)

    monkeypatch.setattr(Shards, moment, dying)
    with staged(4) as stage:
        (job := Job(stage, changing(doubles_the_rate_and_changes_a_shard))).reach(12)
        assert job.shards() == [50, 5050, 50]


@UNPROVEN
def test_so_it_does_for_a_change_in_the_handler_of_the_exception_that_ended_the_run():
    def program(job, state, run):
        try:
            run(state, job.converge, job.apply)
        except LookupError:
            doubles_the_rate_and_changes_a_shard(state)
            stage.sleep(8)
        run(state, job.compute, job.apply, 30)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        job.kill(1)
        assert job.shards() == [55, 5055, 55]


@pytest.mark.parametrize(("fault", "part"), [("kill", "own"), ("drain", "own"), ("drain", "rate")])
def test_a_change_that_a_rank_missed_during_another_states_run_is_not_dropped(fault, part):
    def program(job, state, run):
        run(state, job.compute, job.apply, 5)
        run(scores := State(), job.compute, lambda *_: None, 30)
        state[part] += 99 * (scores.rank >= 0)
        stage.sleep(8 * (scores.rank == 0))
        run(state, job.compute, job.apply, 10)

    with staged(4) as stage:
        (job := Job(stage, program)).reach(5)
        job.kill(1) if fault == "kill" else stage.cluster.drained.add("h1")
        if part == "rate":
            assert job.shards() == [505] * 3
        elif fault == "drain":
            assert job.shards() == [109] * 3
        else:
            assert OUTDATED in str(job.ends()[0])


@pytest.mark.parametrize("shape", ["epochs", "tries"])
def test_a_spare_keeps_count_of_equal_calls_that_exceptions_end(shape):
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == end:
                raise LookupError

        for end in 10, 20, 30:
            with suppress(LookupError):
                run(state, compute, job.apply, 30)
                if shape == "tries":
                    break
            state["rate"] = end

    with staged(4) as stage:
        (job := Job(stage, program)).reach(11)
        job.kill(1)
        assert job.shards() == [310] * 3


def test_a_member_that_is_busy_between_two_such_calls_is_awaited():
    def program(job, _, run):
        def compute(group, state):
            sizes.add(group.size)
            job.compute(group, state)
            if state.step == end:
                raise LookupError

        state = State()
        for end in 3, 99:
            with suppress(LookupError):
                run(state, compute, nothing, 6)
            stage.sleep(60 * (state.rank == 0 and end == 3))

    with staged(3) as stage:
        sizes = set()
        Job(stage, program, 3, spares=0, arrival_timeout_s=120).ends()
        assert sizes == {3}


def with_a_new_state(job, state, run):
    run(state, job.compute, job.apply, 100)
    job.stage.sleep(8 * (state.rank == 0))
    run(State({"rate": state["rate"]}, {"own": state["own"]}), job.compute, job.apply, 10)


def test_a_drain_waits_until_a_new_state_is_held():
    with staged(4) as stage:
        (job := Job(stage, with_a_new_state)).reach(100)
        stage.cluster.drained.add("h1")
        assert job.shards() == [110] * 3


def test_a_new_state_of_ranks_that_have_changed_places_is_refused():
    with staged(4) as stage:
        job = Job(stage, with_a_new_state)
        for host in range(4):
            job.reach(1 + 20 * host)
            stage.cluster.drained.clear()
            stage.cluster.drained.add(f"h{host}")
        assert "launched as" in str(job.ends()[0])


def test_a_run_may_end_with_a_call_in_flight_that_a_slower_rank_has_yet_to_make():
    def program(job, state, run):
        def compute(group, state):
            stage.sleep(2 * (group.rank == 2))
            group.start.barrier()
            if state.step == 5:
                raise LookupError

        with suppress(LookupError):
            run(state := State({name: state[name] for name in state}), compute, job.apply)
        run(state, job.compute, job.apply, 10)

    with staged(3) as stage:
        assert Job(stage, program, 3, spares=0).shards() == [10] * 3


@still_open(
    "the step must be made again, and one rank has left its run",
    "no spare or replacement took|left a run",
    (StateError, CollectiveError),
)
def test_a_host_may_die_while_only_some_ranks_have_met_the_exception_that_ends_a_run():
    def program(job, state, run):
        def compute(group, state):
            if state.step == 5:
                raise LookupError
            job.compute(group, state)

        def apply(state, _):
            job.apply(state, _)
            stage.sleep(10 * (state.rank == 0 and state.step == 4))

        with suppress(LookupError):
            run(state, compute, apply)
        run(state, job.compute, job.apply, 10)

    with staged(4) as stage:
        (job := Job(stage, program, rejoin_timeout_s=30)).reach(5)
        job.kill(1)
        if all(isinstance(end, StateError | CollectiveError) for end in job.ends()):
            raise job.ends()[0]
        assert job.shards() == [10] * 3


class Saving(Job):
    """Its state is replicated, and it has no spare."""

    def __init__(self, stage, program):
        def restore(state):
            if self.saved:
                step, state["rate"], state["own"] = self.saved
                return step

        def replicated(job, shown, run):
            program(job, state := State({name: shown[name] for name in shown}), run)
            shown.rank = state.rank

        self.saved = None
        super().__init__(stage, replicated, 2, spares=0, restore=restore)

    def save(self, state):
        if state.rank >= 0:
            self.saved = state.step, state["rate"].item(), state["own"].item()

    def outcome(self, step):
        """If every process is lost at this step."""
        self.reach(step)
        self.restart(0, 1)
        return {"refused" if "an earlier run()" in str(end) else end[1] for end in self.ends()}


@pytest.mark.parametrize(("saved", "outcome"), [("before", "refused"), ("after", 2010)])
def test_a_checkpoint_from_between_two_runs_counts_if_it_has_the_change(saved, outcome):
    def change(state):
        job.save(state)
        state["rate"] = 100
        if saved == "after":
            job.save(state)

    with staged(2) as stage:
        job = Saving(stage, changing(change))
        assert job.outcome(12) == {outcome}


def test_replacements_know_which_checkpoints_are_too_old():
    def program(job, state, run):
        run(state, job.compute, lambda *_: job.save(state), 5)
        for steps in 60, 90:
            run(state, job.compute, job.apply, steps)

    with staged(2) as stage:
        job = Saving(stage, program)
        for rank in 0, 1:
            job.reach(6 + 25 * rank)
            job.restart(rank)
        assert job.outcome(62) == {"refused"}


@pytest.mark.parametrize(("amounts", "outcome"), [((7, 7), 280), ((7, 8), "refused")])
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_functions_are_judged_by_their_source_and_variables(is_made_anew, amounts, outcome):
    def program(job, state, run):
        def apply(state, _):
            if state.step == 3:
                job.save(state)
            state["own"] += amount
            job.step = state.step

        for epoch, amount in enumerate(amounts, 1):  # noqa: B007
            run(state, job.compute, partial(apply) if is_made_anew else apply, 20 * epoch)

    with staged(2) as stage:
        assert Saving(stage, program).outcome(22) == {outcome}


def test_a_change_inside_an_object_is_not_skipped_by_an_earlier_runs_checkpoint():
    def program(job, state, run):
        def apply(state, _):
            if state.step == 3:
                job.save(state)
            state["own"] += settings["amount"]
            job.step = state.step

        settings = {}
        for settings["amount"], steps in (7, 10), (8, 30):
            run(state, job.compute, apply, steps)

    with staged(2) as stage:
        assert Saving(stage, program).outcome(12) == {"refused"}


@pytest.mark.parametrize("ranks", [(0,), (0, 1)], ids=str)
def test_another_try_of_the_same_call_keeps_its_checkpoints(ranks):
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == 3:
                job.save(state)
            if state.step == 5 and state.rank in failing:
                failing.remove(state.rank)
                raise OSError

        while True:
            with suppress(OSError):
                return run(state, compute, job.apply, 30)

    with staged(2) as stage:
        failing = set(ranks)
        assert Saving(stage, program).outcome(12) == {30}


def test_a_change_after_an_error_of_the_librarys_outdates_a_checkpoint_too():
    def program(job, state, run):
        def compute(group, state):
            job.compute(group, state)
            if state.step == 3:
                job.save(state)
            if state.step == 5 and state["rate"] == 1 and job.step == 5:
                raise timeweave.InputError("a bad batch")

        with suppress(timeweave.InputError):
            return run(state, compute, job.apply, 30)
        state["rate"] = 100
        run(state, compute, job.apply, 30)

    with staged(2) as stage:
        assert Saving(stage, program).outcome(12) == {"refused"}


def test_a_state_that_apply_left_goes_on_once_every_array_has_been_assigned():
    def program(job, state, run):
        with suppress(LookupError):
            run(state, job.compute, lambda *given: (job.apply(*given), [][0]))
        state["rate"], state["own"] = 100, 0
        run(state, job.compute, job.apply, 5)

    with staged(4) as stage:
        assert Job(stage, program, spares=0).shards() == [500] * 4


@pytest.mark.parametrize(("last_rate", "outcome"), [(100, 2505), (7, "refused")])
def test_a_checkpoint_from_after_a_change_counts_until_the_next_change(last_rate, outcome):
    def program(job, state, run):
        run(state, job.compute, job.apply, 5)
        state["rate"] = 100
        job.save(state)
        run(state, job.compute, job.apply, 10)
        state["rate"] = last_rate
        run(state, job.compute, job.apply, 30)

    with staged(2) as stage:
        assert Saving(stage, program).outcome(12) == {outcome}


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
        run(states[-1], job.compute, job.apply, 5)

    with staged(2) as stage:
        for end in Job(stage, program, 2, spares=0).ends():
            assert isinstance(end, StateError) and "may be half written" in str(end)
