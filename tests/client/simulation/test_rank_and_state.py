"""`state.rank` names a rank only in the process that holds that rank's whole, current state."""

import pickle

import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Script, keywords, staged
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_run import Launch
from timeweave import CollectiveError, State, StateError
from timeweave.model.custody import NOT_HELD, Number


def writers(job) -> list[tuple[int, int]]:
    """The rank and step of each process that would save its state once `run` has raised."""
    assert all(isinstance(end, CollectiveError) for end in job.ends())
    states = (it.state for it in job.ranks if it.end and it.state.rank >= 0)
    return sorted((state.rank, int(state["common"][0])) for state in states)


def test_a_spare_that_waits_with_the_rest_has_the_state_to_save():
    with sharded(parts=(), rejoin_timeout_s=20) as job:
        for host in "h0", "h1":
            strike(job, "kill", host)
        assert writers(job) == [(rank, job.ranks[2].state.step) for rank in (0, 2, 3)]


def test_a_spare_that_has_no_shard_yet_has_no_rank():
    with sharded(rejoin_timeout_s=20) as job:
        for host in "h0", "h2":
            strike(job, "kill", host)
        assert [rank for rank, _ in writers(job)] == [1, 3]


def test_a_host_whose_rank_has_moved_has_none():
    with sharded(parts=(), rejoin_timeout_s=20) as job:
        strike(job, "drain", "h0")
        job.make_steps(20)
        strike(job, "kill", "h1")
        assert writers(job) == [(rank, job.ranks[2].state.step) for rank in (0, 2, 3)]


def test_nor_has_one_that_cannot_hear_whether_the_job_has_gone_on_without_it():
    with sharded(parts=(), rejoin_timeout_s=20) as job:
        strike(job, "cut", "h0")
        job.freeze([job.ranks[0]], 40)
        job.run(35)
        job.cluster.term.cut_off = True
        assert job.run(700, lambda: job.ranks[0].end)
        assert (job.ranks[0].state.rank, job.ranks[4].state.rank) == (-1, 0)


def test_but_one_for_which_the_job_has_only_waited_has():
    with sharded(hosts=2, parts=(), rejoin_timeout_s=20) as job:
        strike(job, "kill", "h2")
        job.run(10.1)
        strike(job, "freeze", "h1", 35)
        job.run(33)
        strike(job, "kill", "h0")
        assert job.run(700, lambda: job.ranks[1].end)
        assert writers(job) == [(1, job.ranks[0].state.step)]


@pytest.mark.parametrize("is_copied", [False, True])
def test_a_state_that_was_only_doubted_begins_the_next_launch(is_copied):
    def main(rank):
        given = keywords(stage.cluster, rank, 2, rank) | {"rejoin_timeout_s": 5}
        with pytest.raises(CollectiveError):
            timeweave.run(own := State(), lambda *_: stage.sleep(1), lambda *_: None, **given)
        step, given = own.step, given | {"launch": "next", "launch_id": "next", "size": 1}
        assert own.rank == -1
        own = pickle.loads(pickle.dumps(own)) if is_copied else own
        stage.cluster.world.after(0, stage.cluster.elect)
        timeweave.run(own, lambda *_: None, lambda *_: None, step + 1, **given)
        return step, own.rank

    with staged(2) as stage:
        stays, dies = (Script(stage.cluster, lambda r=r: main(r)) for r in range(2))
        stage.kernel.run(3.9)
        stage.cluster.term.die()
        stage.kill(1, dies)
        assert stage.results([stays]) == [(3, 0)]


def test_a_state_that_is_half_copied_has_neither_a_rank_nor_a_number():
    state = State({"a": np.zeros(1), "b": np.zeros(1)})
    state.place = 0
    state.mark(Number(0, 3))
    assert state.rank == 0
    state.spoil(state.parts[0])
    state.parts[0].number = Number(1, 9)
    assert (state.rank, state.number) == (-1, NOT_HELD)


def two_runs(stage, rank, restore):
    """Returns the first step of the second run."""

    def main():
        given, steps = keywords(stage.cluster, rank, 4, rank) | {"spares": 2}, []
        for name, last in ("first", 60), ("second", 62):
            steps.clear()
            try:
                timeweave.run(
                    *(own, lambda *_: stage.sleep(0.5), lambda it, _: steps.append(it.step), last),
                    restore=restore if name == "second" else None,
                    **given | {"launch": name, "launch_id": name},
                )
            except timeweave.JobEnded:
                continue
        return steps[:1]

    own = State({"w": np.zeros(1)})
    return Script(stage.cluster, main)


@pytest.mark.parametrize("restore", [lambda _: 60, None], ids=["restore", "no restore"])
@pytest.mark.parametrize("how", ["moved", "restarted"])
def test_a_second_run_never_goes_on_from_states_that_the_first_left_behind(how, restore):
    with staged(4) as stage:
        scripts = [two_runs(stage, rank, restore) for rank in range(4)]
        for rank in 0, 1:
            stage.kernel.run(5)
            stage.cluster.drained.add(f"h{rank}")
            stage.kernel.run(4)
            if how == "restarted":
                scripts[rank].die()
                scripts[rank] = two_runs(stage, rank, restore)
        assert stage.kernel.run(60, lambda: not stage.cluster.term.rendezvous.spares())
        stage.kernel.run(12)
        stage.cluster.drained.clear()
        for end in stage.results(scripts[:2]):
            assert (
                end == [60] if restore else isinstance(end, StateError) and "outdated" in str(end)
            )


def shard_sum(stage, ranks, host):
    """Each process has a shard. Returns their sum at the last step."""

    def compute(group, state):
        stage.sleep(0.5)
        terms = [state["own"] * (index == 0) for index, _ in enumerate(group.ranks)]
        group.all_reduce(terms, terms)
        return terms[0]

    def main():
        own = State({"sum": np.zeros(1, int)}, {"own": np.array([10 ** ranks[0]])})
        given = keywords(stage.cluster, ranks, 10, host) | {"spares": 4}
        timeweave.run(own, compute, lambda it, total: it.__setitem__("sum", total), 30, **given)
        return own["sum"].item()

    return Script(stage.cluster, main)


@pytest.mark.parametrize(("size", "other_size", "total"), [(1, 2, 111111), (2, 1, 10101)])
def test_a_spare_with_other_processes_changes_no_shard(size, other_size, total):
    def start(host, size):
        firsts = range(2 * host, 2 * host + 2, size)
        return [shard_sum(stage, tuple(range(it, it + size)), host) for it in firsts]

    with staged(5) as stage:
        hosts = [start(host, other_size if host == 3 else size) for host in range(5)]
        stage.kernel.run(4)
        for script in hosts[1]:
            stage.kill(1, script)
        assert set(stage.results(hosts[0] + hosts[2] + hosts[4])) == {total}
        assert all(isinstance(it, timeweave.JobEnded) for it in stage.results(hosts[3]))


def test_shards_of_two_steps_are_refused():
    def main(rank):
        own = State(sharded={"own": np.zeros(1)})
        own.mark(Number(0, 3 + rank))
        own, given = pickle.loads(pickle.dumps(own)), keywords(stage.cluster, rank, 2, rank)
        timeweave.run(own, print, print, 9, **given)

    with staged(2) as stage:
        for end in stage.results([Script(stage.cluster, lambda r=r: main(r)) for r in range(2)]):
            assert isinstance(end, StateError) and "not of one step" in str(end)


def test_a_job_that_has_waited_goes_on_once_it_has_its_min_size_again():
    with staged(5) as stage:
        launch = Launch(stage, 5, 100, spares=1, min_size=3).start()
        for host in 1, 2, 3:
            stage.kernel.run(8)
            stage.kill(host, launch.scripts.pop(host))
        stage.kernel.run(8)
        stage.cluster.start_agent("h3")
        assert launch.start(3).one_state()["sums"][-1] == 3


def test_the_first_of_two_replacements_waits_with_the_rest_for_the_second():
    with staged(4) as stage:
        launch = Launch(stage, 4, restore=lambda _: (stage.sleep(3), 5)[1]).start()
        stage.kernel.run(2)
        for rank in 2, 3:
            launch.scripts[rank].die()
        for rank in 2, 3:
            stage.kernel.run(15)
            launch.start(rank)
        assert launch.one_state()["sums"][5:] == [4] * 15


def test_a_replacement_of_another_kind_raises_alone_while_a_sharded_job_waits():
    with sharded(spares=0, parts=("own",)) as job:
        for host in "h0", "h2":
            strike(job, "exit", host, 30)
        job.run(8)
        given = keywords(job.cluster, 0, 4, 0) | {"job": "job", "launch_id": "id"}
        other = Script(job.cluster, lambda: timeweave.run(State(), print, print, **given))
        job.make_steps(3)
        assert isinstance(other.result, StateError)


def test_a_rank_that_comes_back_does_not_bring_its_old_wait_along():
    with sharded(spares=0, parts=("own",), rejoin_timeout_s=60) as job:
        strike(job, "kill", "h1", 40)
        job.run(5)
        strike(job, "freeze", "h2", 62)
        job.run(45)
        strike(job, "kill", "h1", 30)
        job.make_steps(3, within_s=60)
