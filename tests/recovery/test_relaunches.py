"""Launches that share a name, one after the other or at once."""

import os
import time

import numpy as np
import pytest

import timeweave
from tests.client.entering import join_launch
from tests.recovery.counting import add_up, assert_one_state, train
from tests.recovery.scene import star

pytestmark = pytest.mark.cluster


def trains_in_a_subgroup_from_a_checkpoint(rank):
    timeweave.connect().close()  # the first launch
    state, restored, generations = timeweave.State(replicated={"n": np.zeros(1, int)}), [], []

    def restore(state):
        restored.append(state.step)
        state["n"][:] = 100
        return 100

    def compute(group, state):
        if group.generation not in [generation for generation, _ in generations]:
            generations.append((group.generation, group.subgroup(range(group.size))))
        if state.step == 150 and len(generations) == 1:
            group.abort("to make another generation")
        generations[-1][1].all_reduce(np.zeros(8), np.ones(8))
        rank.say("computes", rank.get(f"computes{rank.id}") + 1)

    def apply(state, _):
        state["n"][:] += 1

    rank.say("computes", 0)
    timeweave.run(state, compute, apply, 151, restore=restore)
    rank.say("end", [int(state["n"][0]), len(restored), len(generations)])


def test_a_relaunch_does_not_go_back_to_its_checkpoint_at_a_reform(tmp_path):
    with star(tmp_path, 2, shaped=False) as scene:
        scene.launch(trains_in_a_subgroup_from_a_checkpoint)
        assert scene.each("end", range(2)) == [[151, 1, 2]] * 2
        assert max(scene.each("computes", range(2))) <= 52  # the abort may overtake one commit


def saves_a_checkpoint_and_is_killed(rank):
    os.environ |= {"TIMEWEAVE_LAUNCH": "train", "TIMEWEAVE_DIR": str(rank.folder / "state")}
    is_second = rank.has("checkpoint")

    def compute(group, state):
        number = group.barrier().step
        rank.put(*(("end", [state.step, number]) if is_second else ("checkpoint", 100)))
        time.sleep(100)

    def restore(state):
        return rank.get("checkpoint") if is_second else None

    timeweave.run(timeweave.State(), compute, print, 200, restore=restore)


def test_a_launch_of_one_process_starts_again_under_its_name(tmp_path):
    with star(tmp_path, 2, ranks=2, shaped=False) as scene:
        with scene.launch(saves_a_checkpoint_and_is_killed, hosts="h0", per_host=True):
            scene.get("checkpoint")
            time.sleep(1)
        scene.launch(saves_a_checkpoint_and_is_killed, hosts="h0", per_host=True)
        step, number = scene.get("end")
        assert step == 100
        assert number >= 10**12


def runs_under_one_name(rank, is_second):
    """The first launch offers admission ten times, ten steps apart, as `run` does."""
    options = {"state_dir": rank.folder / "state", "job": "job", "launch": "train"}
    if is_second:
        rank.say("second")
        rank.put("intruded", join_launch(60, admit=True, **options).hosts)
        return
    group, flag = join_launch(admit=True, **options), np.zeros(1, int)
    while not flag[0]:
        group.all_reduce(flag, np.array([int(rank.has("now"))]))
        rank.say("first")
        time.sleep(0.05)
    for _ in range(10):
        for _ in range(10):
            add_up(group, None)
            time.sleep(0.05 + 0.03 * rank.id)
        group._reform(admit=True)
    rank.say("hosts", group.hosts)
    rank.get("never")


def test_a_launch_that_waits_for_its_name_leaves_the_running_one_alone(tmp_path):
    with star(tmp_path, 6, shaped=False) as scene:
        scene.launch(runs_under_one_name, False, job="A", hosts="h[0-2]")
        scene.each("first", range(3))
        time.sleep(2)
        scene.launch(runs_under_one_name, True, job="B", hosts="h[3-5]")
        scene.each("second", range(3))
        time.sleep(3)
        scene.put("now")
        assert scene.each("hosts", range(3)) == [["h0", "h1", "h2"]] * 3
        assert not scene.has("intruded")


def trains_under_one_name(rank, is_second):
    options = {"state_dir": rank.folder / "state", "job": "job", "launch": "train"}
    if is_second:
        rank.put("second")
        options |= {"ranks": [(rank.id + 2) % 3], "size": 3}
        train(rank, lambda group, _: rank.put("intruded", group.hosts), **options)
    train(rank, applied=lambda _: rank.say("back" if rank.has_restarted else "up"), **options)


@pytest.mark.parametrize("hosts", ["h3", "h[3-5]"], ids=["only that rank", "all ranks"])
def test_a_second_launchs_rank_is_not_taken_for_the_replacement_of_a_lost_one(tmp_path, hosts):
    with star(tmp_path, 6, shaped=False) as scene:
        scene.launch(trains_under_one_name, False, hosts="h[0-2]", rejoin=True)
        scene.each("up", range(3))
        kill = scene.fault("kill-host", host="h2")
        scene.launch(trains_under_one_name, True, hosts=hosts)
        scene.get("second")
        time.sleep(5)  # in which the others reform, and would admit it
        scene.bed.undo(kill)
        scene.get("back2")
        assert_one_state(scene, range(3))
        assert not scene.has("intruded")
