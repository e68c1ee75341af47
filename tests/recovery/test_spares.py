"""A sharded job with spares on real agents. It must end as a run with no fault does."""

import subprocess
import sys
import time
from unittest.mock import patch

import numpy as np
import pytest

import timeweave
from tests.recovery.scene import ROOT, star
from tests.waiting import eventually
from timeweave.client.elastic.shards import Shards

pytestmark = pytest.mark.cluster

STEPS, ELEMENTS, CHECKPOINT = 12, 20_000, 2


def shard_at(rank: int, step: int, size: int) -> np.ndarray:
    shards = np.arange(size * ELEMENTS, dtype=np.uint64).reshape(size, -1)
    for _ in range(step):
        shards = 3 * shards + shards[:, :4].sum()
    return shards[rank]


def train(rank, size, stops, has_checkpoint=False, holds_recovery=False):
    """It waits at each of the steps `stops`, and perhaps in its first recovery, until told."""

    def compute(group, state):
        if state.step in stops:
            rank.put(f"at {state.step} rank {group.rank}", group.hosts)
            rank.get(f"after {state.step}")
        group.all_reduce(total := np.zeros(4, np.uint64), state["own"][:4])
        time.sleep(0.1)
        return total.sum()

    def apply(state, total):
        state["own"] = 3 * state["own"] + total
        applied.append(state.step)

    def restore(state):
        if has_checkpoint and rank.has(f"after {stops[0]}"):
            state["own"] = shard_at(state.rank, CHECKPOINT, size)
            return CHECKPOINT
        return None

    def share(self, real=Shards.share):
        if holds_recovery and rank.has(f"after {stops[0]}"):
            rank.put("recovering")
            rank.get("struck again")
        real(self)

    state = timeweave.State(sharded={"own": shard_at(rank.id % size, 0, size)})
    applied, failures = [], []
    try:
        with patch.object(Shards, "share", share):
            options = {"restore": restore, "on_failure": failures.append, "silence_s": 3}
            timeweave.run(state, compute, apply, STEPS, **options)
        is_right = bool((state["own"] == shard_at(state.rank, STEPS, size)).all())
        rank.put(f"end{state.rank}", [is_right, applied, len(failures)])
    except timeweave.StateError as error:
        assert state.rank == -1  # since the state is lost
        rank.put(f"end{state.place}", str(error))


def stop_at(scene, step, size=4):
    """Returns the hosts, in the order of their ranks."""
    return list(dict.fromkeys(scene.each(f"at {step} rank ", range(size))[0]))


def test_spares_take_the_places_of_a_killed_a_frozen_and_a_cut_off_host(tmp_path):
    with star(tmp_path, 7) as scene:
        scene.launch(train, 4, [2, 5, 8, 11], spares=3)
        faults = {
            2: lambda: scene.fault("kill-host", host="h0"),
            5: lambda: scene.fault("pause-host", host="h4"),
            8: lambda: scene.fault("partition", hosts=("h2",)),
        }
        for step, strike in faults.items():
            stop_at(scene, step)
            strike()
            scene.put(f"after {step}")
        assert stop_at(scene, 11) == ["h5", "h1", "h6", "h3"]
        scene.put("after 11")
        assert all(is_right is True for is_right, *_ in scene.each("end", range(4)))


def test_a_waiting_spare_is_lost_and_then_two_hosts_one_during_the_recovery(tmp_path):
    with star(tmp_path, 7) as scene:
        scene.launch(train, 4, [3], False, True, spares=3)
        stop_at(scene, 3)
        scene.fault("kill-host", host="h4")
        scene.fault("kill-host", host="h0")
        scene.put("after 3")
        scene.get("recovering")
        scene.fault("kill-host", host="h1")
        scene.put("struck again")
        assert all(is_right is True for is_right, *_ in scene.each("end", range(4)))


@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_both_copies_of_a_shard_are_lost(tmp_path, has_checkpoint):
    with star(tmp_path, 6) as scene:
        scene.launch(train, 4, [5], has_checkpoint, spares=2)
        stop_at(scene, 5)
        scene.fault("kill-host", host="h0")
        scene.fault("kill-host", host="h2")
        scene.put("after 5")
        ends = scene.each("end", range(4))
    if has_checkpoint:
        assert all(is_right is True for is_right, *_ in ends)
        assert ends[1][1] == [*range(5), *range(CHECKPOINT, STEPS)]
    else:
        assert all("lack the shards of ranks 0, 2, and no rank has a" in end for end in ends)


def test_a_drain_moves_a_hosts_ranks_with_no_failure_and_no_lost_step(tmp_path):
    with star(tmp_path, 3, ranks=2) as scene:
        scene.launch(train, 4, [1, 11], spares=1)
        stop_at(scene, 1)
        command = [sys.executable, "-m", "timeweave", "drain", "h0", "--dir", scene.bed.folder]
        subprocess.run(command, check=True)
        time.sleep(3)  # in which rank 0 asks the controllers again
        scene.put("after 1")
        assert stop_at(scene, 11) == ["h2", "h1"]
        scene.fault("kill-host", host="h0")
        scene.put("after 11")
        ends = scene.each("end", range(4))
    assert ends[0][::2] == ends[1][::2] == [True, 0]
    assert ends[2] == ends[3] == [True, list(range(STEPS)), 0]


def test_a_program_that_knows_nothing_of_spares_exits_with_0_on_them(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene, (tmp_path / "out").open("w") as out:
        command = [sys.executable, str(ROOT / "examples/elastic.py")]
        assert scene.bed.launch(command, spares=1, stdout=out).wait(120) == {0: 0, 1: 0, 2: 0}
    assert (tmp_path / "out").read_text().count("[3. 1.]") == 2


def passes_the_shard_of_its_first_rank(rank):
    state = timeweave.State(sharded={"own": np.array([rank.id])})
    timeweave.run(state, lambda group, _: group.barrier(), lambda *_: None, 2)
    rank.say("end", [state.rank, state["own"].item()])


def test_a_process_with_several_ranks_holds_the_shard_of_its_first(tmp_path):
    with star(tmp_path, 2, ranks=2, shaped=False) as scene:
        scene.launch(passes_the_shard_of_its_first_rank, per_host=True)
        assert scene.each("end", [0, 2]) == [[0, 0], [2, 2]]


def stops_on_rank_1_alone(rank):
    def until(state):
        return state.rank == 1 and state.step == 2

    try:
        timeweave.run(timeweave.State(), lambda *_: None, lambda *_: None, 4, until=until)
        rank.say("end", "it returned")
    except timeweave.TimeweaveError as error:
        rank.say("end", str(error))


def test_an_until_that_differs_between_ranks_is_named(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(stops_on_rank_1_alone)
        assert all("`until` must agree" in end for end in scene.each("end", range(3)))


def counts_its_ranks(rank, place):
    def compute(group, state):
        rank.put("hosts", group.hosts)
        group.all_reduce(sums := np.zeros(2, int), np.array([1, rank.has("stop")]))
        time.sleep(0.05)
        return sums

    def apply(state, sums):
        state["tally"] += sums

    state = timeweave.State({"tally": np.zeros(2, int)})
    where = {"state_dir": rank.folder / "state", "launch": "train", "launch_id": "one"} | place
    timeweave.run(state, compute, apply, until=lambda it: it["tally"][1], **where)
    rank.put(f"end{state.rank}", [state.step, int(state["tally"][0])])


def test_spares_that_join_later_take_over_from_a_drained_and_a_killed_host(tmp_path):
    with star(tmp_path, 4, shaped=False) as scene:
        scene.launch(counts_its_ranks, {}, hosts="h[0-1]")
        scene.get("hosts")
        scene.launch(counts_its_ranks, {"ranks": [2], "size": 3, "spares": 1}, hosts="h2")
        command = [sys.executable, "-m", "timeweave", "drain", "h1", "--dir", scene.bed.folder]
        subprocess.run(command, check=True)
        eventually(lambda: scene.get("hosts") == ["h0", "h2"], 60)
        scene.fault("kill-host", host="h1")
        scene.fault("kill-host", host="h0")
        scene.launch(counts_its_ranks, {"ranks": [3], "size": 4, "spares": 2}, hosts="h3")
        eventually(lambda: scene.get("hosts") == ["h3", "h2"], 60)
        scene.put("stop")
        (steps, total), other = scene.each("end", range(2))
    assert total == 2 * steps and other == [steps, total]


def has_a_large_shard(rank):
    """A copy of it takes over 2 s, and no call of the program's may be planned for so long."""

    def compute(group, state):
        rank.put(f"at {state.step}")
        if state.step:
            rank.get("killed")
        return group.timeout_s

    def noise(seed):
        return np.random.default_rng(seed).integers(1 << 62, size=360_000)

    state, limits_s = timeweave.State(sharded={"own": noise(rank.id)}), set()
    timeweave.run(state, compute, lambda _, limit_s: limits_s.add(limit_s), 2, timeout_s=4)
    rank.put(f"end{state.rank}", [bool((state["own"] == noise(state.rank)).all()), *limits_s])


def test_a_copy_of_the_state_may_take_longer_than_the_programs_calls(tmp_path):
    with star(tmp_path, 3, slowdown=10_000) as scene:
        scene.launch(has_a_large_shard, spares=1)
        scene.get("at 1")
        scene.fault("kill-host", host="h1")
        scene.put("killed")
        assert scene.each("end", range(2)) == [[True, 4]] * 2
