"""With a short limit on silence, real hosts are lost sooner, and a false alarm costs only time."""

import os
import signal
import time

import pytest

import timeweave
from tests.recovery.counting import add_up, assert_one_state, train
from tests.recovery.scene import star
from tests.waiting import eventually

SOON_S = 15  # before which the usual limit would lose nobody


def says_its_sizes(rank):
    def compute(group, state):
        update = add_up(group, state)
        rank.say(
            "smaller" if group.size < 3 else "again" if rank.has("resumed") else "up", os.getpid()
        )
        return update

    train(rank, compute, silence_s=1)


@pytest.mark.cluster
@pytest.mark.parametrize(("victim", "is_whole_host"), [(0, True), (2, False)])
def test_the_rest_go_on_through_a_pause_and_then_take_its_rank_back(
    tmp_path, victim, is_whole_host
):
    with star(tmp_path, 3) as scene:
        scene.launch(says_its_sizes)
        pids = [scene.each("up", range(3))[victim], *[scene.agent(f"h{victim}")] * is_whole_host]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        scene.each("smaller", {0, 1, 2} - {victim}, SOON_S)
        scene.put("resumed")
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        scene.each("again", range(3))
        assert_one_state(scene, range(3))


@pytest.mark.parametrize("given", [0, -1, 21, float("nan"), "soon"])
def test_a_limit_that_cannot_be_kept_is_refused(given, monkeypatch):
    with pytest.raises(timeweave.InputError, match=f"silence_s is {given!r}, not a positive"):
        timeweave.connect(silence_s=given)
    monkeypatch.setenv("TIMEWEAVE_SILENCE_S", str(given))
    with pytest.raises(timeweave.InputError, match="TIMEWEAVE_SILENCE_S is"):
        timeweave.connect()


def steps_with_no_reform(rank):
    with timeweave.connect(silence_s=2) as group:
        while True:
            group.barrier()
            rank.say("again" if rank.has("restarted") else "up")
            time.sleep(0.05)


@pytest.mark.cluster
def test_an_orderly_restart_may_take_longer_than_the_limit(tmp_path):
    with star(tmp_path, 3) as scene:
        scene.launch(steps_with_no_reform)
        scene.each("up", range(3))
        old = scene.agent("h0")
        scene.fault("partition", controllers=("leader",), plane="control", duration_s=6)
        scene.fault("restart-agent", host="h0")  # whose next agent must wait for a controller
        eventually(lambda: scene.agent("h0") not in (old, None))
        scene.put("restarted")
        assert scene.each("again", range(3)) == [True] * 3
