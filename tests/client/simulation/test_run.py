"""Each rule of `timeweave.run`, in the situation that needs it."""

import contextlib

import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Script, keywords, staged
from timeweave import CollectiveError, InputError, JobEnded, State, StateError
from timeweave.agent import clients
from timeweave.client.elastic import loop, recovery, state

STEP_S = 0.5


def add_up(group, _):
    totals = [np.ones(1, np.int64) for _ in group.ranks]
    group.all_reduce(totals, totals)
    return int(totals[0][0])


def record(state, update):
    state["sums"][state.step] += update


class Launch:
    """Each process's result is its state. `sums[step]` is the size of the group at that step."""

    def __init__(self, stage, size=3, steps=20, compute=add_up, apply=record, **options) -> None:
        self.stage, self.size, self.steps, self.options = stage, size, steps, options
        self.compute, self.apply, self.applied = compute, apply, []
        self.arrays = lambda rank: {"sums": np.zeros(steps, np.int64)}
        self.scripts = {}

    def start(self, *ranks, **options):
        for rank in ranks or range(self.size):
            host = rank[0] if isinstance(rank, tuple) else rank
            given = keywords(self.stage.cluster, rank, self.size, host) | self.options | options
            main = lambda host=host, given=given: self._main(host, given)  # noqa: E731
            self.scripts[host] = Script(self.stage.cluster, main)
        return self

    def _main(self, rank, given) -> State:
        def compute(group, state):
            self.stage.sleep(STEP_S)
            return self.compute(group, state)

        def apply(state, update):
            self.applied.append((rank, state.step, update))
            self.apply(state, update)

        timeweave.run(own := State(self.arrays(rank)), compute, apply, self.steps, **given)
        return own

    def replace(self, *ranks, after_s=2.0) -> None:
        self.stage.kernel.run(after_s)
        for rank in ranks:
            self.scripts[rank].die()
        self.start(*ranks)

    def results(self, *ranks, within_s=200) -> list:
        return self.stage.results([self.scripts[it] for it in ranks or self.scripts], within_s)

    def one_state(self, *ranks) -> dict:
        ends = self.results(*ranks)
        assert all(isinstance(each, State) and each.step == self.steps for each in ends), ends
        first, *others = ({name: it.tolist() for name, it in each.items()} for each in ends)
        assert all(each == first for each in others)
        assert len({(rank, step) for rank, step, _ in self.applied}) == len(self.applied)
        return first


@contextlib.contextmanager
def commit_heard_only_by(stage, hosts, is_due):
    """Once, the first step that is decided while `is_due()`. The others are left in doubt."""

    def decided(client, step, real=clients.Connection.decided):
        if not doubted and is_due():
            doubted.append((client._member, step))
            stage.cluster.world.after(0.2, client._member._end, "a link is dead", ())
        if (client._member, step) not in doubted:
            return real(client, step)
        if client._node.site.host in hosts:
            real(client, step)
        return False

    doubted = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clients.Connection, "decided", decided)
        yield doubted
    assert doubted


def step_in_doubt(launch, step, heard_by):
    """Its `compute` makes no call, so the next step that is decided is its commit."""

    def compute(group, state):
        computed.add(state.step)
        return group.size

    computed, launch.compute = set(), compute
    return commit_heard_only_by(launch.stage, heard_by, lambda: step in computed)


@pytest.mark.parametrize("step", [3, 19], ids=["in the middle", "the last"])
@pytest.mark.parametrize("heard_by", [["h0"], ["h1"], ["h0", "h1"]], ids=str)
def test_a_step_that_raised_and_counts_is_applied_before_a_replacement_gets_the_state(
    step, heard_by
):
    with staged(3) as stage:
        launch = Launch(stage)
        with step_in_doubt(launch, step, heard_by) as doubted:
            launch.start()
            stage.kernel.run(60, lambda: doubted)
            launch.replace(2, after_s=0.1)
            sums = launch.one_state()["sums"]
    assert sums[step] == 3 and set(sums) <= {2, 3}
    assert [rank for rank, its, _ in sorted(launch.applied) if its == step] == [0, 1]


def test_no_error_tells_the_program_to_reform():
    def compute(group, state):
        computed.add(state.step)
        try:
            return add_up(group, state)
        except CollectiveError as error:
            errors.append(error)
            with pytest.raises(CollectiveError) as later:
                group.send(np.ones(1), (group.rank + 1) % 3)
            errors.append(later.value)
            return add_up(group, state)

    computed, errors = set(), []
    with staged(3) as stage, commit_heard_only_by(stage, [], lambda: 3 in computed):
        Launch(stage, steps=5, compute=compute, on_failure=errors.append).start().one_state()
    assert any(isinstance(error, timeweave.OutcomeUnknown) for error in errors)
    assert any(str(error).endswith("(the group is broken)") for error in errors)
    assert [error for error in errors if "reform" in str(error)] == []


def test_a_minority_applies_a_step_that_only_lost_ranks_can_have_heard_of():
    with staged(3) as stage:
        launch = Launch(stage, min_size=1)
        with step_in_doubt(launch, 3, {"h1", "h2"}) as met:
            launch.start()
            stage.kernel.run(60, lambda: met)
            for rank in 1, 2:
                stage.kill(rank, launch.scripts[rank])
            assert launch.one_state(0)["sums"] == [3] * 4 + [1] * 16


def parts(rank):
    values = np.arange(60).reshape(3, 20) * (rank < 3)
    return {
        "sums": np.zeros(20, np.int64),
        "first": values.copy(),
        "second": values.T[::2].copy().T,
    }


@contextlib.contextmanager
def between_parts(action):
    """It runs once, on rank 0, when one part has been copied and the next has not."""

    def copy(group, part, *arguments, real=recovery._copy):
        if part.name == "second" and not group.rank and not done:
            done.append(part)
            action(group)
        real(group, part, *arguments)

    done = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(recovery, "_copy", copy)
        yield
    assert done


def test_a_failure_between_two_parts_of_the_state_leaves_no_rank_with_half_of_it():
    with staged(3) as stage, between_parts(lambda group: group.abort()):
        launch = Launch(stage)
        launch.arrays = parts
        launch.start()
        stage.kernel.run(1)
        launch.arrays = lambda _: parts(3)
        launch.replace(2)
        assert launch.one_state()["second"] == parts(0)["second"].tolist()


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_half_of_a_state_is_not_gone_on_with_when_its_holders_are_lost(has_checkpoint):
    def lose_the_holder(_):
        stage.cluster.world.after(0, stage.kill, 0, launch.scripts[0])
        stage.sleep(1)

    def restore(state):
        if has_checkpoint and launch.applied:
            state["sums"], state["first"], state["second"] = 0, 7, 8
            launch.applied.clear()
            return 1

    with staged(2) as stage, between_parts(lose_the_holder):
        launch = Launch(stage, size=2, restore=restore)
        launch.arrays = parts
        launch.start().replace(1)
        if has_checkpoint:
            end = launch.one_state(1)
            assert end["sums"] == [0] + [1] * 19 and np.unique(end["first"]).tolist() == [7]
        else:
            (error,) = launch.results(1)
            assert isinstance(error, StateError) and "no rank has a checkpoint" in str(error)


def test_the_arrays_do_not_count_when_every_process_is_a_replacement():
    with staged(3) as stage:
        launch = Launch(stage).start()
        launch.replace(0, 1, 2)
        for error in launch.results():
            assert isinstance(error, StateError) and "no restore function" in str(error)


def test_the_latest_checkpoint_is_the_one_that_all_go_on_from():
    def restore(step, state):
        state["sums"][: step or 0] = step or 0
        return step

    with staged(3) as stage:
        launch = Launch(stage)
        for rank, step in enumerate([None, 7, 5]):
            launch.start(rank, restore=lambda state, step=step: restore(step, state))
        assert launch.one_state()["sums"] == [7] * 7 + [3] * 13


@pytest.mark.parametrize(
    ("odd", "words"),
    [
        ({"sums": np.ones(20, np.int64)}, "state['sums'] differs between rank 1 and ranks 0, 2"),
        ({"sums": np.zeros(20, np.float64)}, "shapes or dtypes of the state differ between rank 1"),
        ({}, "shapes or dtypes of the state differ between rank 1"),
    ],
)
def test_the_arrays_must_agree_at_the_start(odd, words):
    with staged(3) as stage:
        launch = Launch(stage)
        launch.arrays = lambda rank, usual=launch.arrays: odd if rank == 1 else usual(rank)
        for error in launch.start().results():
            assert isinstance(error, StateError) and words in str(error)
    assert not launch.applied


def test_no_rank_returns_if_the_last_step_has_made_the_states_differ():
    def apply(state, rank):
        state["sums"][0] = rank == 2 and state.step == 2

    with staged(3) as stage:
        for error in Launch(stage, 3, 3, lambda group, _: group.rank, apply).start().results():
            assert isinstance(error, StateError) and "rank 2 and ranks 0-1, at step 3" in str(error)


def test_the_state_is_read_only_in_compute():
    def compute(group, state):
        for array in arrays["sums"], state["sums"]:
            with pytest.raises(ValueError, match="read-only"):
                array[0] = 1
        group.all_gather(np.zeros(20, np.int64), state["sums"])
        return 1

    with staged(1) as stage:
        launch, arrays = Launch(stage, 1, compute=compute), {"sums": np.zeros(20, np.int64)}
        launch.arrays = lambda _: arrays
        assert launch.start().one_state()["sums"] == [1] * 20
    assert arrays["sums"].flags.writeable


CALLS = {
    "collective": lambda group: group.barrier(),
    "start": lambda group: group.start.barrier(),
    "message": lambda group: group.isend(np.zeros(1), 0),
    "dispatch": lambda group: group.dispatch(np.ones((1, 2)), np.zeros((1, 1), int), None, 2),
    "new subgroup": lambda group: group.subgroup([0, 1]),
    "in a subgroup": lambda group: group._subgroups[-1].barrier(),
    "reform": lambda group: group.reform(),
}


@pytest.mark.parametrize("call", CALLS)
def test_calls_are_refused_in_apply(call):
    def compute(group, _):
        group.subgroup([0, 1])
        return group

    with staged(2) as stage:
        launch = Launch(stage, 2, 3, compute, lambda _, group: CALLS[call](group))
        for error in launch.start().results():
            assert isinstance(error, InputError) and "compute()" in str(error)
    assert [step for _, step, _ in launch.applied] == [0, 0]


@pytest.mark.parametrize("how", ["caught", "closed", "not waited for", "message"])
def test_a_failure_that_compute_does_not_pass_on_still_fails_the_step(how):
    def compute(group, state):
        total, is_doomed = totals[group.rank], state.step == 2 and not group.generation
        part = group.subgroup(range(2))
        if is_doomed and group.rank:
            part.abort()
        with contextlib.suppress(CollectiveError):
            if how == "message":
                part.isend(np.array([2]), 1 - group.rank)
                part.irecv(total, 1 - group.rank)
            elif how == "not waited for":
                part.start.all_reduce(total, np.ones(1, np.int64))
            else:
                part.all_reduce(total, np.ones(1, np.int64))
        if how == "closed":
            part.close()
        return total

    with staged(2) as stage:
        failures, totals = [], np.zeros((2, 1), np.int64)
        apply = lambda state, total: record(state, total[0])  # noqa: E731
        launch = Launch(stage, 2, 4, compute, apply, on_failure=failures.append)
        assert launch.start().one_state()["sums"] == [2] * 4
    assert len(failures) == 2


def test_a_step_that_can_never_succeed_is_given_up():
    def compute(group, _):
        group.barrier() if group.rank else group.abort("this is a bug")

    with staged(2) as stage:
        for error in Launch(stage, 2, compute=compute).start().results():
            assert f"{loop.MAX_FAILURES} times in a row" in str(error) and "a bug" in str(error)


def test_a_rank_that_comes_back_after_the_end_is_told_so():
    with staged(3) as stage:
        launch = Launch(stage).start()
        stage.kernel.run(2)
        frozen = launch.scripts[1], stage.cluster.agents["h1"]
        for each in frozen:
            each.freeze()
        launch.one_state(0, 2)
        for each in frozen:
            each.thaw()
        launch.start(2)
        assert [type(each) for each in launch.results(1, 2, within_s=30)] == [JobEnded] * 2


def test_a_replacement_waits_for_a_step_of_any_length_and_then_gets_in_at_once():
    def compute(group, state):
        stage.sleep(200 * (state.step == 5))
        return add_up(group, state)

    with staged(3) as stage:
        launch = Launch(stage, steps=8, compute=compute, rejoin_timeout_s=0).start()
        stage.kernel.run(1)
        launch.scripts[2].die()
        stage.kernel.run(30)
        launch.start(2)
        stage.kernel.run(200)
        assert launch.one_state()["sums"][5:] == [2, 3, 3]


def test_a_launch_that_lacks_a_rank_does_not_reform_while_nobody_waits():
    def compute(group, state):
        generations.add(group.generation)
        return add_up(group, state)

    with staged(3) as stage:
        launch, generations = Launch(stage, steps=100, compute=compute).start(), set()
        stage.kernel.run(2)
        launch.scripts[2].die()
        launch.one_state(0, 1)
    assert generations == {0, 1}


def test_a_minority_gives_up_after_the_timeout(caplog):
    with staged(3) as stage:
        launch = Launch(stage, rejoin_timeout_s=60).start()
        stage.kernel.run(2)
        for rank in 1, 2:
            stage.kill(rank, launch.scripts[rank])
        (error,) = launch.results(0, within_s=120)
    assert type(error) is CollectiveError and "fewer than half" in str(error)
    said = [words for words in caplog.messages if words.startswith("the job cannot go on yet")]
    assert len(said) == 1 and "ranks 1-2 did not come" in said[0] and "reform(" not in said[0]


def test_a_rank_that_never_connects_is_named_after_the_arrival_timeout():
    with staged(3) as stage:
        for error in Launch(stage, arrival_timeout_s=5).start(0, 1).results(within_s=10):
            assert "rank 2 of 3 did not connect" in str(error)


def test_many_replacements_of_several_ranks_get_a_state_of_many_pieces(monkeypatch):
    monkeypatch.setattr(state, "PIECE_BYTES", 100)
    with staged(8) as stage:
        launch = Launch(stage, size=8, min_size=1)
        launch.arrays = lambda rank: parts(0) | {"strided": parts(0)["first"].T[::2]}
        launch.start((0, 1), (2, 3), 4, (5, 6), 7)
        stage.kernel.run(2)
        launch.arrays = lambda rank: parts(3) | {"strided": parts(3)["first"].T[::2]}
        for rank in 0, 4, 5, 7:
            launch.scripts[rank].die()
        launch.start((0, 1), 4, (5, 6), 7)
        end = launch.one_state()
    assert end["strided"] == parts(0)["first"].T[::2].tolist() and end["sums"][-1] == 8


def test_a_program_may_run_and_connect_too():
    def main(given):
        sizes = []
        timeweave.run(State(), add_up, lambda _, total: sizes.append(total), 2, **given)
        with timeweave.connect(**given) as group:
            return [*sizes, add_up(group, None)]

    with staged(2) as stage:
        every = [keywords(stage.cluster, rank, 2, rank) for rank in range(2)]
        scripts = [Script(stage.cluster, lambda given=given: main(given)) for given in every]
        assert stage.results(scripts) == [[2] * 3] * 2


REMOVED = {
    "admit": lambda group: group.reform(admit=True),
    "has_state": lambda group: group.reform(has_state=False),
    "group.newcomers": lambda group: group.newcomers,
    "outcome.newcomers": lambda group: group.reform().newcomers,
    "outcome.rejoined": lambda group: group.reform().rejoined,
}


@pytest.mark.parametrize("name", REMOVED)
def test_the_old_way_in_names_run(name):
    with staged(1) as stage:
        (error,) = stage.results(stage.launch(REMOVED[name], [0]))
    assert isinstance(error, InputError) and name in str(error) and "timeweave.run" in str(error)


@pytest.mark.parametrize("fate", ["crashes", "is slow"])
def test_the_job_does_not_start_afresh_without_the_rank_that_has_the_checkpoint(fate):
    def restore(state):
        stage.sleep(100)
        return 7

    with staged(3) as stage:
        launch = Launch(stage).start(0, restore=restore).start(1, 2, restore=lambda _: None)
        if fate == "crashes":
            stage.kernel.run(2)
            launch.scripts[0].die()
        else:
            assert launch.one_state()["sums"] == [0] * 7 + [3] * 13
            return
        for error in launch.results(1, 2):
            assert isinstance(error, StateError) and "no rank has a checkpoint" in str(error)
        assert not launch.applied


def test_all_ranks_or_none_pass_restore():
    with staged(3) as stage:
        for error in Launch(stage).start(0, restore=lambda _: 7).start(1, 2).results():
            assert isinstance(error, StateError) and "only some ranks" in str(error)


def test_a_failed_copy_of_one_of_two_tied_parts_spoils_neither_for_good():
    def tied(rank):
        weights = np.full(4, 5)
        return {"sums": np.zeros(20, np.int64), "first": weights, "second": weights}

    with staged(3) as stage, between_parts(lambda group: group.abort()):
        launch = Launch(stage)
        launch.arrays = tied
        launch.start().replace(2)
        assert launch.one_state()["first"] == [5] * 4


def test_a_state_that_an_earlier_run_left_half_written_does_not_count():
    def apply_half(state, update):
        record(state, update if state.step < 2 else -1)
        if state.step == 2:
            raise MemoryError

    def main(rank):
        own = State({"sums": np.zeros(4, np.int64)})
        if rank == 0:
            with pytest.raises(MemoryError):
                alone = keywords(stage.cluster, 0, 1, 0) | {"launch": "earlier"}
                timeweave.run(own, add_up, apply_half, 4, **alone)
        timeweave.run(own, add_up, record, 4, **keywords(stage.cluster, rank, 2, rank))
        return own["sums"].tolist()

    with staged(2) as stage:
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(2)]
        assert stage.results(scripts, 200) == [[2] * 4] * 2


def test_a_replacement_waits_for_members_that_are_frozen_for_a_minute():
    with staged(2) as stage:
        launch = Launch(stage, size=2, steps=200).start()
        stage.kernel.run(3)
        launch.scripts[1].die()
        stage.kernel.run(10)
        for each in launch.scripts[0], stage.cluster.agents["h0"]:
            each.freeze()
            stage.cluster.world.after(60, each.thaw)
        stage.kernel.run(10)
        assert launch.start(1).one_state()["sums"][-1] == 2
