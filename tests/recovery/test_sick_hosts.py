"""Real agents and controllers find a sick host, and say what holds a job up."""

import os
import re
import time

import numpy as np
import pytest

import timeweave
from tests.recovery.scene import star
from tests.report.test_why import command
from tests.waiting import eventually

pytestmark = pytest.mark.cluster


def is_late_on_h0(rank, late_s, options):
    def compute(group, state):
        rank.put("hosts", group.hosts)
        time.sleep(0.002 + late_s * (os.environ["TIMEWEAVE_HOST"] == "h0"))
        group.all_reduce(sums := np.zeros(2, int), np.array([1, rank.has("stop")]))
        return sums

    def apply(state, sums):
        state["tally"] += sums

    state, failures = timeweave.State({"tally": np.zeros(2, int)}), []
    options |= {"until": lambda it: it["tally"][1], "on_failure": failures.append}
    timeweave.run(state, compute, apply, **options)
    rank.put(f"end{state.rank}", [int(state["tally"][0]) / state.step, len(failures)])


def metrics(scene):
    with scene.bed.controllers() as controllers:
        return controllers.call("GET", "/metrics", into=bytes).decode()


def test_a_root_that_is_always_last_is_replaced_and_the_next_leader_knows(tmp_path):
    with star(tmp_path, 4, shaped=False, controllers=3) as scene:
        scene.launch(is_late_on_h0, 0.6, {}, spares=1)
        eventually(lambda: scene.get("hosts") == ["h3", "h1", "h2"], 90)
        scene.fault("kill-controller", controller="leader")
        told = "rank 0 of default from h0 to h3: its rank keeps calling last"
        eventually(lambda: told in command(scene.bed, "status"), 60)
        scene.put("stop")
        assert scene.each("end", range(3)) == [[3, 0]] * 3


def test_a_job_that_opts_out_keeps_its_sick_host_and_the_operator_is_told(tmp_path):
    """Its steps are so short that they commit in C."""
    with star(tmp_path, 4, shaped=False) as scene:
        scene.launch(is_late_on_h0, 0.01, {"replace_sick": False}, spares=1)
        eventually(lambda: "the job has replace_sick=False" in command(scene.bed, "status"), 90)
        sick, _, costliest, *_ = command(scene.bed, "why", "--since", "1m").splitlines()
        assert sick.startswith("sick now: h0") and "rank 0 on h0 called last (still)" in costliest
        told = metrics(scene)
        assert 'timeweave_sick_host_lost_share{host="h0",name="default",symptom="late"}' in told
        assert "timeweave_port_damaged_frames_total{" in told
        assert "not a time such as" in command(scene.bed, "why", "--since", "soon")
        assert scene.get("hosts") == ["h0", "h1", "h2"]


def loses_rank_2(rank):
    def compute(group, state):
        if (state.step, state.rank) == (3, 2):
            os._exit(1)
        group.barrier()

    timeweave.run(timeweave.State(sharded={"own": np.zeros(8)}), compute, lambda *_: None, 9)


def test_a_job_that_stands_still_for_a_lost_rank_says_so(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(loses_rank_2)
        eventually(lambda: "It lacks rank 2" in command(scene.bed, "status"), 90)
        assert 'timeweave_job_waiting_seconds{name="default"}' in metrics(scene)
        now, _, costliest, *_ = command(scene.bed, "why").splitlines()
        assert "It lacks rank 2" in now and "or the job waited for lost ranks (still)" in costliest


def goes_on_without_rank_2(rank):
    def compute(group, state):
        if (state.step, state.rank) == (3, 2):
            os._exit(1)
        rank.put("size", group.size)
        time.sleep(0.02)
        group.barrier()

    timeweave.run(timeweave.State({"all": np.zeros(8)}), compute, lambda *_: None)


def test_a_job_that_goes_on_without_a_rank_says_so_and_its_metrics_name_its_calls(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(goes_on_without_rank_2)
        eventually(lambda: scene.get("size") == 2, 90)
        eventually(lambda: "goes on without rank 2" in command(scene.bed, "why"), 30)
        calls = re.findall(r'job_step_seconds_count\{call="([^"]*)"', metrics(scene))
        assert "commit" in calls and "the" not in calls
