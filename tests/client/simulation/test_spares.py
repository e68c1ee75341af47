"""Spares and sharded state, each rule in the situation that needs it."""

import numpy as np
import pytest

import timeweave
from tests.client.simulation import sharded as stories
from tests.client.simulation.planting import nothing
from tests.client.simulation.programs import Script, keywords, staged
from tests.client.simulation.sharded import sharded, strike
from tests.simulation.job import Violation, require
from timeweave import CollectiveError, InputError, JobEnded, State, StateError
from timeweave.client.elastic import loop, shards
from timeweave.protocol.agree import limits


@pytest.mark.parametrize("per_host", [1, 2])
@pytest.mark.parametrize("victim", ["h0", "h3"])
@pytest.mark.parametrize("kind", ["kill", "freeze", "cut", "exit"])
def test_a_spare_takes_a_lost_hosts_ranks(kind, victim, per_host):
    with sharded(per_host=per_host) as job:
        before = job.present
        strike(job, kind, victim)
        job.make_steps(3)
        assert job.present == tuple("h4" if host == victim else host for host in before)


def test_the_controllers_list_the_hosts_that_wait_as_spares():
    def listed():
        return list(job.cluster.term.rendezvous.spares().values())

    with sharded(spares=2) as job:
        assert listed() == [["h4", "h5"]]
        strike(job, "kill", "h1")
        job.make_steps(3)
        assert listed() == [["h5"]]
        job.cluster.drained.add("h5")
        assert listed() == []


def lose_a_host_before_its_copy_has_arrived(**options):
    with sharded(**options) as job:
        job.at_next("copy", lambda: strike(job, "kill", "h2"))
        job.make_steps(4)
        return job.repeats


def test_all_go_back_one_step_if_the_latest_copy_has_not_arrived():
    assert lose_a_host_before_its_copy_has_arrived() == 1


def test_replicas_in_another_rack_need_no_copies_and_repeat_no_step(monkeypatch):
    monkeypatch.setattr(shards._Shelf, "start_copy", None)
    assert lose_a_host_before_its_copy_has_arrived(parts=["paired"]) == 0


def test_a_replica_that_also_keeps_a_copy_of_its_shard_serves_one_spare_at_a_time():
    with sharded(hosts=5, spares=2, parts=["near"]) as job:
        job.run(stories.STEP_S / 2)
        strike(job, "kill", "h0")
        strike(job, "kill", "h2")
        job.make_steps(3)


@pytest.mark.parametrize("rack", [("h0", "h2"), ("h1", "h3")], ids=str)
def test_a_rack_is_lost(rack):
    with sharded(spares=2) as job:
        for host in rack:
            strike(job, "kill", host)
        job.make_steps(3)


@pytest.mark.parametrize("second", ["h2", "h4"], ids=["another host", "the spare"])
@pytest.mark.parametrize("seed", range(3))
def test_a_second_host_is_lost_during_a_recovery(second, seed):
    with sharded(seed, spares=2) as job:
        job.at_next("copy", lambda: strike(job, "kill", "h0"))
        job.at_next("fetch", lambda: strike(job, "kill", second))
        job.make_steps(4)
        assert not job.triggers and "h5" in job.present


@pytest.mark.parametrize("kind", ["kill", "freeze", "cut", "exit"])
@pytest.mark.parametrize("earlier_s", [0, 10])
def test_a_spare_that_was_lost_while_it_waited_is_passed_over(kind, earlier_s):
    failures = []
    with sharded(spares=2, on_failure=failures.append) as job:
        strike(job, kind, "h4")
        job.run(earlier_s)
        assert not failures
        strike(job, "kill", "h1")
        job.make_steps(3, within_s=40)
        assert job.present == ("h0", "h5", "h2", "h3")


def lose_both_copies(job):
    job.make_steps(4)
    strike(job, "kill", "h0")
    strike(job, "kill", "h1")


def test_all_load_the_checkpoint_if_both_copies_are_lost():
    with sharded(spares=2) as job:
        job.may_load = True
        lose_both_copies(job)
        job.make_steps(3)
        assert job.loads == 4


def test_all_raise_if_both_copies_are_lost_and_there_is_no_checkpoint():
    with sharded(spares=2, restore=None) as job:
        lose_both_copies(job)
        for end in job.ends():
            assert isinstance(end, StateError) and "lack the shards of ranks 0-1" in str(end)


def test_an_outdated_copy_does_not_end_the_wait_for_a_shards_last_holders(monkeypatch):
    """The first spare is in the other rack than its replica, so their shard is no longer copied."""
    monkeypatch.setattr(limits, "SILENCE_S", 1)  # the simulated agents know no other limit
    failures = []
    options = {"restore": None, "silence_s": 1, "on_failure": failures.append}
    with sharded(spares=3, parts=["near"], **options) as job:
        strike(job, "kill", "h1")
        job.make_steps(6)
        failures.clear()
        for host in "h3", "h4":
            strike(job, "freeze", host, for_s=12)
        job.make_steps(3)
        assert failures


@pytest.mark.parametrize("hosts", [["h0"], ["h0", "h1"]], ids=["one", "both copies"])
def test_a_drain_moves_ranks_with_no_failure_and_no_step_repeated(hosts):
    failures = []
    with sharded(spares=2, per_host=2, on_failure=failures.append) as job:
        job.cluster.drained.update(hosts)
        assert job.run(20, lambda: set(hosts).isdisjoint(job.present))
        for host in hosts:
            strike(job, "kill", host)
        job.make_steps(3)
        assert not (failures or job.repeats)


def test_a_drain_with_no_spare_changes_nothing_and_a_drained_spare_is_not_used():
    with sharded() as job:
        job.cluster.drained.update(["h1", "h4"])
        job.make_steps(20)
        assert job.present == ("h0", "h1", "h2", "h3")


@pytest.mark.parametrize("kind", ["kill", "freeze"])
def test_a_host_that_comes_back_is_the_next_spare(kind):
    with sharded() as job:
        strike(job, kind, "h1", for_s=40)
        job.run(45)
        strike(job, "kill", "h2")
        job.make_steps(3)
        assert job.present == ("h0", "h4", "h1", "h3")


def test_with_no_spare_a_sharded_job_waits_for_the_host_and_then_gives_up(caplog):
    with sharded(spares=0, rejoin_timeout_s=20) as job:
        strike(job, "kill", "h1", for_s=10)
        job.make_steps(3)
        strike(job, "kill", "h2")
        for end in job.ends():
            assert type(end) is CollectiveError and "took rank 2 within 20 s" in str(end)
    said = [words for words in caplog.messages if words.startswith("the job lacks")]
    assert [words.partition(", or for")[0] for words in said] == [
        f"the job lacks rank {rank}, and waits up to 20 s for a spare" for rank in (1, 2)
    ]


@pytest.mark.parametrize("seed", range(6))
def test_a_loss_at_the_end_leaves_one_state_and_spares_are_told(seed):
    with sharded(seed, spares=2, steps=4) as job:
        job.make_steps(2)
        job.run(0.03 * seed)
        strike(job, "kill", "h1")
        *others, unused = job.ends()
    assert isinstance(unused, JobEnded) and isinstance(unused, SystemExit) and unused.code == 0
    assert len({str(end) for end in others if not isinstance(end, JobEnded)}) == 1
    assert others[0][0] == 4


def ends_of(make_state, hosts=(0, 1, 2, 3), apply=nothing, **options):
    with staged(4) as stage:

        def main(rank):
            given = keywords(stage.cluster, rank, 4, hosts[rank]) | options
            return lambda: timeweave.run(make_state(rank), nothing, apply, 2, **given)

        return stage.results([Script(stage.cluster, main(rank)) for rank in range(4)])


def paired(rank):
    return State(sharded={"w": np.zeros(2)}, shard_of=lambda rank: rank // 2)


WRONG = {
    "at step 0": (lambda rank: State({"b": np.full(1, rank)}, {"w": np.zeros(1)}), {}),
    "at step 2": (paired, {"apply": lambda state, _: state["w"].fill(state.rank)}),
    "in shape or dtype": (lambda rank: State(None, {"w": np.zeros(rank)}, lambda _: 0), {}),
    "names or the sharding": (lambda rank: State(sharded={f"w{rank // 3}": np.zeros(1)}), {}),
    "to be consecutive": (paired, {"hosts": (0, 1, 0, 1)}),
    "must show its launch's id": (paired, {"spares": 1, "launch_id": None}),
    "from 0 to 3": (paired, {"spares": 4}),
}


@pytest.mark.parametrize("words", WRONG)
def test_a_wrong_program_is_told_why(words):
    make_state, options = WRONG[words]
    for end in ends_of(make_state, **options):
        assert isinstance(end, StateError | InputError) and words in str(end)


def test_shards_may_differ_in_size():
    assert ends_of(lambda rank: State(sharded={"w": np.zeros(rank)})) == [None] * 4


@pytest.mark.parametrize("seed", range(8))
def test_a_random_story_never_mixes_states(seed):
    stories.run_story(seed)


def a_step_that_is_made_again_has_its_old_number(self, real=loop.Loop.commit):
    counts = real(self)
    if counts:
        self._coming = self._coming._replace(origin=self.state.number.origin)
    return counts


def a_failed_copy_is_numbered(self):
    while self._arriving:
        _, image, image.label = self._arriving.pop()
        self.images.append(image)


def only_the_latest_state_is_kept(self, number, real=shards._Shelf.keep):
    real(self, number)
    copies = [image for image in self.images if image.label.shard != self.own_shard]
    self.images = [self.own_at(number), *copies]


@pytest.mark.parametrize(
    ("name", "bug"),
    [("note_arrivals", a_failed_copy_is_numbered), ("keep", only_the_latest_state_is_kept)],
)
def test_a_planted_bug_is_caught(name, bug, monkeypatch):
    monkeypatch.setattr(shards._Shelf, name, bug)
    with pytest.raises(Violation):
        test_two_hosts_are_lost_a_step_apart()


def a_host_returns_with_a_step_that_was_made_again():
    with sharded(spares=1) as job:
        job.at_next("copy", lambda: strike(job, "crash", "h2"))
        require(job.run(60, lambda: job.repeats), "it has not gone back a step")
        job.cluster.start_agent("h2")
        strike(job, "kill", "h1")
        job.make_steps(3)


def test_a_step_that_is_made_again_is_not_mixed_with_its_first_try(monkeypatch):
    a_host_returns_with_a_step_that_was_made_again()
    monkeypatch.setattr(loop.Loop, "commit", a_step_that_is_made_again_has_its_old_number)
    with pytest.raises(Violation):
        a_host_returns_with_a_step_that_was_made_again()


def test_two_hosts_are_lost_a_step_apart():
    with sharded(spares=2) as job:
        job.at_next("copy", lambda: strike(job, "kill", "h2"))
        require(job.run(60, lambda: job.repeats), "it has not gone back a step")
        job.run(stories.STEP_S / 2)
        strike(job, "kill", "h1")
        job.make_steps(3)
