"""An error comes soon and names the host at fault, however a rank hears of it."""

import os
import signal
import time

import numpy as np
import pytest

import timeweave
from tests.recovery.scene import star

pytestmark = pytest.mark.cluster


def waits_for_rank_0_which_dies(rank):
    group = timeweave.connect()
    group.barrier()
    try:
        if not rank.id:
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        group.recv(np.zeros(1), 0) if rank.id == 1 else group.subgroup([0, 2]).barrier()
    except timeweave.CollectiveError as error:
        rank.say("error", [error.kind, error.hosts])


def test_a_death_before_a_first_message_or_subgroup_is_not_taken_for_a_silence(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(waits_for_rank_0_which_dies)
        assert scene.each("error", [1, 2]) == [["left", ["h0"]]] * 2


def hears_of_a_freeze_through_rank_1(rank):
    def compute(group, _):
        if rank.id:
            pair = group.subgroup([1, 2])
            while pair.barrier():
                rank.say("up")
        while not group.failure:
            time.sleep(0.05)

    def note(error):
        rank.say("error", [error.kind, error.hosts])
        signal.pause()

    timeweave.run(timeweave.State(), compute, print, on_failure=note, silence_s=3)


def test_run_passes_on_the_cause_of_a_subgroups_failure(tmp_path):
    with star(tmp_path, 3) as scene:
        scene.launch(hears_of_a_freeze_through_rank_1)
        scene.each("up", [1, 2])
        scene.fault("pause-host", host="h2")
        assert scene.each("error", [0, 1]) == [["silent", ["h2"]]] * 2


def makes_barriers(rank):
    group = timeweave.connect(silence_s=3)
    try:
        while group.barrier():
            rank.say("up")
    except timeweave.CollectiveError as error:
        rank.say("error", error.hosts)


def test_a_root_that_is_cut_off_names_itself(tmp_path):
    with star(tmp_path, 4) as scene:
        scene.launch(makes_barriers)
        scene.each("up", range(4))
        scene.fault("cut-link", tail="h0", head="switch")
        assert scene.each("error", range(4)) == [["h0"]] * 4


def waits_under_run_for_rank_0_which_dies(rank):
    def compute(group, _):
        if not rank.id:
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        group.recv(np.zeros(1), 0)

    def note(error):
        rank.say("error", [error.kind, "no sign of life" in str(error)])
        signal.pause()

    timeweave.run(timeweave.State(), compute, print, on_failure=note)


def test_a_death_before_a_first_message_is_no_silence_under_run(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(waits_under_run_for_rank_0_which_dies)
        assert scene.each("error", [1, 2]) == [["left", False]] * 2


def waits_in_a_subgroup_for_a_rank_that_meets_a_death(rank):
    def compute(group, _):
        pair = group.subgroup([0, 1])
        group.barrier()
        rank.say("up")
        [group.barrier, lambda: pair.recv(np.zeros(1), 0), signal.pause][rank.id]()

    def note(error):
        rank.say("error", error.hosts)
        signal.pause()

    timeweave.run(timeweave.State(), compute, print, on_failure=note if rank.id else None)


def test_a_subgroups_message_names_the_host_whose_death_is_passed_on(tmp_path):
    with star(tmp_path, 3) as scene:
        scene.launch(waits_in_a_subgroup_for_a_rank_that_meets_a_death)
        scene.each("up", range(3))
        scene.fault("kill-host", host="h2")
        assert scene.each("error", [1]) == [["h2"]]
