"""No state is lost that living processes hold, and a step that does not count leaves no trace."""

import contextlib

import numpy as np
import pytest

import timeweave
from tests.client.simulation import paired
from tests.client.simulation.kernel import OWNER
from tests.client.simulation.programs import Script, keywords, staged
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_run import Launch, add_up, between_parts, parts
from tests.client.simulation.test_spares import ends_of
from timeweave import CollectiveError, State, StateError
from timeweave.client.elastic.shards import choose_wards
from timeweave.client.elastic.state import Part

# In these jobs h0 and h1 keep each other's copies, and so do h2 and h3.


@pytest.mark.parametrize("seed", range(8))
def test_a_random_story_of_paired_faults_never_loses_the_state(seed):
    paired.run_story(seed)


@pytest.mark.parametrize("spares", [0, 2])
@pytest.mark.parametrize("first", ["kill", "crash"])
@pytest.mark.parametrize(
    ("second", "for_s"), [("freeze", 10), ("freeze", 200), ("crash", 60), ("unplug", 60)]
)
def test_a_reform_waits_for_the_last_holder(first, second, for_s, spares):
    with sharded(spares=spares) as job:
        strike(job, second, "h3", for_s)
        strike(job, first, "h2", 8)
        job.make_steps(3)


@pytest.mark.parametrize("busy_s", [0, 50])
def test_so_it_does_for_one_whose_agent_dies_just_after_the_failure(busy_s):
    def on_failure(_):
        if OWNER.get().host == "h3":
            strike(job, "crash", "h3", 70)
            job.kernel.block(busy_s)

    with sharded(spares=2, on_failure=on_failure) as job:
        strike(job, "kill", "h2")
        job.make_steps(3)


def test_a_holder_that_never_returns_is_given_up_for_the_checkpoint():
    with sharded(spares=2, rejoin_timeout_s=60) as job:
        strike(job, "freeze", "h3")
        strike(job, "kill", "h2")
        job.run(55)
        job.may_load = True
        job.make_steps(3, within_s=20)


@pytest.mark.parametrize("other", ["h0", "h1", "h2"])
def test_a_former_members_old_images_do_not_end_the_wait(other):
    with sharded(spares=1) as job:
        strike(job, "freeze", "h3", 30)
        job.run(35)
        for host in other, "h4":
            strike(job, "freeze", host, 40)
        job.make_steps(3)


def test_a_drained_host_is_listed_and_taken_back_until_its_shard_has_been_copied():
    def kill_the_other_holder():
        listed.extend(*job.cluster.term.rendezvous.spares().values())
        strike(job, "kill", "h3")

    listed = []
    with sharded(spares=2) as job:
        job.at_next("fetch", kill_the_other_holder)
        strike(job, "drain", "h2")
        job.make_steps(40)
        assert "h2" in listed and sorted(job.present) == ["h0", "h1", "h4", "h5"]
        job.run(3)
        assert not job.cluster.term.rendezvous.spares()


def test_a_holder_that_is_busy_past_the_arrival_timeout_is_waited_for():
    def compute(group, state):
        stage.sleep(50 if state.step == 3 and group.rank % 2 and not group.generation else 0.1)
        if state.step == 3 and state.rank == 0 and not group.generation:
            group.abort()
        group.barrier()

    def main(rank):
        own = State(sharded={"own": np.full(1, rank)})
        given = keywords(stage.cluster, rank, 4, rank)
        timeweave.run(own, compute, lambda state, _: state["own"].__iadd__(10), 5, **given)
        return own["own"].item()

    with staged(4) as stage:
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(4)]
        assert stage.results(scripts) == [50, 51, 52, 53]


def test_of_two_equal_sides_the_one_with_the_state_goes_on():
    def cut(_):
        stage.cluster.agents["h0"].cut_s = stage.kernel.now()

    with staged(2) as stage, between_parts(cut):
        launch = Launch(stage, size=2)
        launch.arrays = parts
        launch.start().replace(0)
        assert launch.one_state(1)["sums"][-1] == 1


@pytest.mark.parametrize("counts", [(3, 1, 1), (8, 4), (1, 8), (2, 2), (1, 5, 2)], ids=str)
@pytest.mark.parametrize("racks", [1, 2])
def test_every_copy_leaves_its_host(counts, racks):
    hosts = [(host % racks, f"h{host}") for host, count in enumerate(counts) for _ in range(count)]
    rounds = choose_wards(list(range(len(hosts))), dict(enumerate(hosts)))
    pairs = [pair for wards in rounds for pair in wards.items()]
    assert sorted(ward for _, ward in pairs) == list(range(len(hosts)))
    assert all(hosts[keeper] != hosts[ward] for keeper, ward in pairs)


@pytest.mark.parametrize("fate", ["is slow", "is replaced", "is lost"])
def test_the_job_does_not_start_without_the_latest_checkpoint(fate):
    def latest(_):
        stage.sleep(100 if fate == "is slow" else 3)
        return 10

    with staged(3) as stage:
        launch = Launch(stage, rejoin_timeout_s=120)
        launch.start(0, restore=latest).start(1, 2, restore=lambda _: 5)
        if fate != "is slow":
            stage.kernel.run(2)
            launch.scripts[0].die()
            stage.kernel.run(10)
        if fate == "is replaced":
            launch.start(0, restore=latest)
        if fate == "is lost":
            assert all("later checkpoint" in str(error) for error in launch.results(1, 2))
        else:
            launch.one_state()
    assert all(step >= 10 for _, step, _ in launch.applied)


def test_a_new_job_starts_though_one_rank_is_slow_to_find_no_checkpoint():
    with staged(3) as stage:
        launch = Launch(stage, restore=lambda _: None).start(1, 2)
        launch.start(0, restore=lambda _: (stage.sleep(100), None)[1])
        assert launch.one_state()["sums"] == [3] * 20


@pytest.mark.parametrize(("checkpoint", "is_used"), [(1, False), (15, True)])
def test_the_later_of_a_checkpoint_and_an_outdated_state_is_gone_on_from(checkpoint, is_used):
    def lose_the_holder(_):
        launch.applied.clear()
        stage.cluster.world.after(0, stage.kill, 0, launch.scripts[0])
        saved.append(checkpoint)
        stage.sleep(1)

    saved = [None]
    with staged(2) as stage, between_parts(lose_the_holder):
        launch = Launch(stage, 2, 100, restore=lambda _: saved[-1])
        launch.arrays = lambda rank: parts(rank) | {"sums": np.zeros(100, np.int64)}
        launch.start()
        stage.kernel.run(3)
        launch.scripts[1].freeze()
        stage.cluster.world.after(40, launch.scripts[1].thaw)
        launch.results(1)
    assert launch.applied[0][1] in ([15] if is_used else range(4, 7))


@pytest.mark.parametrize("kind", ["replicated", "sharded"])
def test_what_compute_writes_is_put_back_unless_its_step_counts(kind):
    def main(rank):
        def compute(group, state):
            view[0] += 1
            if state.step == 2 and not group.generation:
                group.abort()
            group.barrier()
            if state.step == 4:
                raise StopIteration

        view = (array := np.zeros(1, int))[:]
        own = State(**{kind: {"n": array}}, shard_of=(lambda _: 0) if kind == "sharded" else None)
        with contextlib.suppress(StopIteration):
            timeweave.run(own, compute, print, **keywords(stage.cluster, rank, 2, rank))
        return own.step, array.item()

    with staged(2) as stage:
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(2)]
        assert stage.results(scripts) == [(4, 4)] * 2


def test_a_shard_that_changes_its_shape_is_refused():
    def grow(state, _):
        state["w"].resize(5, refcheck=False)

    for end in ends_of(lambda _: State(sharded={"w": np.zeros(1)}), apply=grow):
        assert isinstance(end, StateError) and "state['w'] has changed" in str(end)


@pytest.mark.parametrize("seed", range(3))
def test_the_state_has_each_step_once_though_apply_is_repeated(seed):
    def main(rank):
        def apply(state, _):
            state["tally"][state.step] += 1
            state["own"] += 10**state.step
            applied.append((state.rank, state.step))
            if applied[-1] == (1, 3) and applied.count((1, 3)) == 1:
                stage.cluster.world.after(0, stage.kill, 1, scripts[1])
                stage.sleep(1)

        own = State({"tally": np.zeros(6, int)}, {"own": np.full(1, rank * 10**6)})
        given = keywords(stage.cluster, rank, 4, rank) | {"spares": 1}
        timeweave.run(own, add_up, apply, 6, **given)
        return own.rank, own["tally"].tolist(), own["own"].item()

    with staged(4, seed) as stage:
        applied = []
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(4)]
        ends = stage.results([scripts[0], scripts[3], scripts[2]])
    assert ends == [(rank, [1] * 6, rank * 10**6 + 111_111) for rank in range(3)]
    assert applied.count((0, 3)) == 2


@pytest.mark.parametrize("wrong", ["shape", "steps"])
def test_replacements_that_do_not_fit_raise_alone(wrong):
    with staged(3) as stage:
        launch = Launch(stage, steps=80).start()
        for rank in 1, 2:
            stage.kernel.run(5)
            launch.scripts[rank].die()
        stage.kernel.run(8)
        other = Launch(stage, steps=80 + (wrong == "steps"))
        other.arrays = lambda _: {"sums": np.zeros(80 + (wrong == "shape"), np.int64)}
        for error in other.start(1, 2).results():
            assert isinstance(error, StateError) and "cannot join the job" in str(error)
        assert launch.one_state(0)["sums"][-1] == 1


def uneven(stage, rows, **options):
    """Returns what starts a process of a job whose shards have these lengths."""

    def main(rank):
        def compute(group, state):
            stage.sleep(0.5)
            return add_up(group, state)

        own = State(sharded={"rows": np.full(rows[rank], rank)})
        given = keywords(stage.cluster, rank, len(rows), rank) | options
        timeweave.run(own, compute, lambda state, _: state["rows"].__iadd__(10), 10, **given)
        return own["rows"].tolist()

    return lambda rank: Script(stage.cluster, lambda: main(rank))


def test_a_spare_whose_arrays_cannot_take_the_shard_is_passed_over():
    with staged(4) as stage:
        scripts = list(map(uneven(stage, [2, 1, 2, 1], spares=2), range(4)))
        stage.kernel.run(3)
        stage.kill(1, scripts.pop(1))
        first, unused, second = stage.results(scripts)
    assert (first, second) == ([100, 100], [101]) and isinstance(unused, timeweave.JobEnded)


def test_each_lost_rank_has_the_whole_time_to_return():
    with staged(4) as stage:
        scripts = list(map(start := uneven(stage, [1] * 4, rejoin_timeout_s=40), range(4)))
        for after_s, rank, is_back in (2, 1, False), (30, 2, False), (5, 1, True), (15, 2, True):
            stage.kernel.run(after_s)
            scripts[rank].die()
            scripts[rank] = start(rank) if is_back else scripts[rank]
        assert stage.results(scripts) == [[100], [101], [102], [103]]


def test_a_rank_whose_agent_is_frozen_for_a_minute_joins_again():
    with staged(3) as stage:
        launch = Launch(stage, steps=150).start()
        stage.kernel.run(2)
        stage.cluster.agents["h2"].freeze()
        stage.cluster.world.after(70, stage.cluster.agents["h2"].thaw)
        assert launch.one_state()["sums"][-1] == 3


def test_a_spare_with_more_ranks_takes_a_smaller_place():
    with staged(3) as stage:
        launch = Launch(stage, size=5, spares=3).start(0, 1, (2, 3, 4))
        stage.kernel.run(2)
        stage.kill(1, launch.scripts[1])
        assert launch.one_state(0, 2)["sums"] == [2] * 20


def test_former_members_do_not_start_a_failed_job_again():
    with sharded(hosts=2, spares=2) as job:
        job.cluster.drained.update(["h0", "h1"])
        assert job.run(30, lambda: job.present == ("h2", "h3"))
        job.cluster.drained.clear()
        for host in job.present:
            strike(job, "exit", host)
        assert all("has ended in an error" in str(end) for end in job.ends())


def test_a_spare_that_comes_after_its_job_has_failed_raises():
    with staged(3) as stage:
        launch = Launch(stage, spares=1, arrival_timeout_s=1800).start(0, 1)
        stage.kernel.run(2)
        for script in launch.scripts.values():
            script.die()
        stage.kernel.run(8)
        (error,) = launch.start(2).results(2, within_s=40)
    assert isinstance(error, CollectiveError) and "has ended in an error" in str(error)


def test_a_spare_hears_of_an_end_that_fell_while_no_controller_answered():
    with staged(3) as stage:
        launch = Launch(stage, spares=1).start()
        stage.kernel.run(8)
        stage.cluster.term.die()
        stage.cluster.world.after(25, stage.cluster.elect)
        assert isinstance(launch.results()[2], timeweave.JobEnded)


def test_no_holder_is_late_for_hashing_its_state(monkeypatch):
    def digest(part, real=Part.digest):
        stage.sleep(100)
        return real(part)

    with staged(3) as stage:
        launch = Launch(stage, on_failure=(failures := []).append).start()
        launch.replace(2)
        monkeypatch.setattr(Part, "digest", digest)
        assert all(isinstance(end, State) for end in launch.results(within_s=600))
    assert len(failures) == 2


def test_a_spare_that_no_schedule_can_reach_is_passed_over():
    with sharded(spares=2) as job:
        job.cluster.term.rendezvous._are_joined = lambda _, *hosts: "h4" not in hosts
        strike(job, "kill", "h1")
        job.make_steps(3)
        assert job.present == ("h0", "h5", "h2", "h3")


def test_a_ranks_death_does_not_lengthen_the_wait_for_a_silent_host():
    with staged(6) as stage:
        launch = Launch(stage, size=6, silence_s=4).start()
        stage.kernel.run(2)
        for each in launch.scripts[5], stage.cluster.agents["h5"]:
            each.freeze()
        stage.kernel.run(1)
        launch.scripts[1].die()
        assert stage.kernel.run(10, lambda: launch.applied[-1][2] == 4)


def test_copies_wait_as_long_as_the_group_does():
    def main(rank):
        def compute(group, _):
            group.arrival_timeout_s = 600

        def apply(*_):
            stage.sleep(50 * rank)

        given = keywords(stage.cluster, rank, 2, rank) | {"on_failure": failures.append}
        timeweave.run(State(sharded={"own": np.zeros(1)}), compute, apply, 2, **given)

    with staged(2) as stage:
        failures = []
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(2)]
        assert stage.results(scripts) == [None] * 2 and not failures


def test_a_drained_host_keeps_its_ranks_if_the_spare_does_not_fit():
    with staged(3) as stage:
        scripts = list(map(uneven(stage, [1, 2, 1], spares=1), range(3)))
        stage.kernel.run(1)
        stage.cluster.drained.add("h1")
        assert stage.results(scripts)[:2] == [[100], [101, 101]]


def test_apply_waits_for_the_callbacks_of_its_steps_calls():
    def compute(group, _):
        stage.sleep(group.rank)
        call, update = group.subgroup(range(2)).start.barrier(), []
        call.add_done_callback(lambda _: (stage.sleep(0.2 * (1 - group.rank)), update.append(1)))
        return update

    def main(rank):
        given = keywords(stage.cluster, rank, 2, rank)
        timeweave.run(State(), compute, lambda _, update: applied.extend(update), 3, **given)

    with staged(2) as stage:
        applied = []
        stage.results([Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(2)])
        assert len(applied) == 6


def test_all_ranks_call_restore_again_if_one_is_lost_in_it():
    def main(rank):
        def restore(_):
            calls.append(rank)
            stage.sleep(10 * (rank == 1))
            return 4

        given = keywords(stage.cluster, rank, 4, rank) | {"spares": 1, "restore": restore}
        timeweave.run(State(), lambda *_: None, lambda *_: None, 6, **given)

    with staged(4) as stage:
        calls = []
        scripts = [Script(stage.cluster, lambda rank=rank: main(rank)) for rank in range(4)]
        assert stage.kernel.run(30, lambda: len(calls) == 3)
        stage.kill(1, scripts.pop(1))
        assert stage.results(scripts) == [None] * 3 and sorted(calls[3:]) == [0, 2, 3]
