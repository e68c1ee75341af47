"""Recoveries that take too long for every run of the suite: `pytest tests/recovery/slow.py`."""

import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import timeweave
from tests.recovery.admitting import assert_next_members, hold_before_admission
from tests.recovery.counting import add_up, apply, assert_one_state, new_state, summary, train
from tests.recovery.scene import star
from tests.recovery.test_second_faults import is_whole_again, leave_out_and_take_back
from tests.waiting import eventually

pytestmark = pytest.mark.cluster

JOBS, TURNS = 3, 10
CUT = range(6, 11)


def test_a_host_that_wakes_from_a_pause_during_an_admission_stays(tmp_path):
    with star(tmp_path, 4, 2.0, slowdown=100) as scene:
        hold_before_admission(scene, steps=50, delays_s=[1, 1, 9])
        scene.put("reform")
        scene.fault("pause-host", host="h2", duration_s=5)
        assert_next_members(scene, range(4), 60)


def offers_admission_at_every_turn(rank, job):
    group = timeweave.connect()
    for turn in range(TURNS):
        out = np.zeros(group.size, np.uint8)
        while not out.all():
            group.all_to_all(out, np.full(group.size, rank.has(f"turn{turn}"), np.uint8))
            rank.say(f"step{job}.")
            time.sleep(0.1)
        rank.say(f"done{job}.{turn}.")
        time.sleep(9 if group.rank == 2 else 1)
        rank.say(f"members{job}.{turn}.", group._reform(admit=True).members)
    rank.get("never")


def test_so_it_does_thirty_times_over(tmp_path):
    """Its first heartbeat races its rank's. These are `run`'s reforms, with nobody to admit."""
    with star(tmp_path, 3, 2.0, slowdown=100) as scene:
        for job in range(JOBS):
            scene.launch(offers_admission_at_every_turn, job, job=f"job{job}")
        for job in range(JOBS):
            scene.each(f"step{job}.", range(3))
        for turn in range(TURNS):
            time.sleep(5)  # so that every agent has listed the present generation
            scene.put(f"turn{turn}")
            for job in range(JOBS):
                scene.each(f"done{job}.{turn}.", range(3), 30)
            scene.fault("pause-host", host="h2", duration_s=5)
            for job in range(JOBS):
                for rank in range(3):
                    assert scene.get(f"members{job}.{turn}.{rank}", 60) == [0, 1, 2]


def test_a_rank_whose_agent_restarts_during_an_admission_stays(tmp_path):
    with star(tmp_path, 9, 2.0, controllers=3, slowdown=100) as scene:
        hold_before_admission(scene, steps=20, delays_s=[2] * 8)
        scene.put("reform")
        os.kill(old := scene.agent("h3"), signal.SIGTERM)
        time.sleep(7)
        eventually(lambda: scene.agent("h3") != old)
        scene.fault("restart-agent", host="h3")
        assert_next_members(scene, range(9), 10)


def test_a_busy_rank_stays_though_the_root_has_frozen(tmp_path):
    with star(tmp_path, 9, 2.0, controllers=3, slowdown=100) as scene:
        hold_before_admission(scene, steps=20, delays_s=[8 * (n == 6) for n in range(8)])
        scene.fault("pause-host", host="h0")
        time.sleep(1)
        scene.put("reform")
        assert_next_members(scene, range(1, 9), 70)


def is_behind_in_a_step(rank):
    def compute(group, state):
        if state.step == 20 and not group.generation:
            rank.say("warm")
            rank.get("go")
            time.sleep(8 * (rank.id == 6))
        elif group.generation and not rank.has(f"next{rank.id}"):
            rank.say("next", group.members)
        return add_up(group, state)

    train(rank, compute)


def test_so_it_does_if_another_host_then_dies(tmp_path):
    survivors = [1, 2, 3, 4, 6, 7]
    with star(tmp_path, 8, 2.0, controllers=3, slowdown=100) as scene:
        scene.launch(is_behind_in_a_step)
        scene.each("warm", range(8), 90)
        time.sleep(2)
        scene.fault("pause-host", host="h0")
        time.sleep(1)
        scene.put("go")
        time.sleep(0.5)
        scene.fault("kill-host", host="h5")
        assert scene.each("next", survivors, 70) == [survivors] * 6


def test_a_rank_that_was_left_out_for_300_generations_gets_the_state(tmp_path):
    with star(tmp_path, 8, 10.0, slowdown=2000) as scene:
        leave_out_and_take_back(scene, 8, generations=300, limit_s=400)


def freezes_and_is_replaced(rank):
    def compute(group, state):
        if rank.id == 2 and not rank.has_restarted:
            again = os.environ | {"TIMEWEAVE_RESTARTED": "1"}
            rank.put("new", subprocess.Popen(sys.orig_argv, env=again, start_new_session=True).pid)
            rank.put("old", os.getpid())
            os.kill(os.getpid(), signal.SIGSTOP)
        if is_whole_again(group):
            rank.say("whole")
        return add_up(group, state)

    def note(error):
        if rank.has(f"whole{rank.id}"):
            rank.put("failure", str(error))

    train(rank, compute, on_failure=note)


def test_the_exit_of_a_process_that_was_replaced_long_ago_fails_no_restart(tmp_path):
    with star(tmp_path, 3, shaped=False) as scene:
        scene.launch(freezes_and_is_replaced)
        replacement = scene.get("new")
        try:
            scene.each("whole", range(3))
            time.sleep(35)
            os.kill(scene.get("old"), signal.SIGKILL)
            time.sleep(2)
            for _ in range(4):
                scene.fault("restart-agent", host="h2")
                time.sleep(3)
            assert not scene.has("failure"), scene.get("failure")
            assert_one_state(scene, range(3))
        finally:
            os.kill(replacement, signal.SIGKILL)


def calls_in_a_subgroup_of_a_dead_rank(rank, is_early):
    if rank.id == 3 and "LIFE" not in os.environ:  # a supervisor, which starts the rank again
        for life in {"LIFE": "1"}, {"LIFE": "2", "TIMEWEAVE_RESTARTED": "1"}:
            subprocess.run(sys.orig_argv, env=os.environ | life)
        return
    subgroup = pending = began = None

    def compute(group, state):
        nonlocal subgroup, pending, began
        if not group.generation:
            group.barrier()
            if rank.id == 3:
                rank.each("made", range(3))
                os.kill(os.getpid(), signal.SIGKILL)
            subgroup = group.subgroup(range(4))
            began, pending = time.monotonic(), subgroup.start.barrier() if is_early else None
            rank.say("made")
        elif is_whole_again(group) and subgroup and not rank.has(f"took{rank.id}"):
            began = began if is_early else time.monotonic()
            with pytest.raises(timeweave.CollectiveError):
                (pending or subgroup.start.barrier()).wait()
            rank.say("took", time.monotonic() - began)
        return add_up(group, state)

    train(rank, compute, arrival_timeout_s=60)


@pytest.mark.parametrize("is_early", [False, True])
def test_a_replacement_does_not_hide_a_dead_rank_from_an_old_subgroup(tmp_path, is_early):
    with star(tmp_path, 4, slowdown=100) as scene:
        scene.launch(calls_in_a_subgroup_of_a_dead_rank, is_early)
        assert max(scene.each("took", range(3))) <= 33
        assert_one_state(scene, range(4))


def streams_numbered_messages(rank):
    """Pairs of ranks count in the state the messages that each has sent, and has received."""
    counts = {side: np.zeros(12, np.int64) for side in ("sent", "received")}
    peer = (rank.id + 6) % 12

    def compute(group, state):
        rank.say("members", group.members)
        moved = np.zeros((2, 12), np.int64)
        if peer in group.members:
            other, number = group.members.index(peer), np.zeros(1, np.int64)
            for n in range(4):
                send = group.isend(state["sent"][[rank.id]] + n, other)
                group.recv(number, other)
                assert number[0] == state["received"][rank.id] + n, "a message is out of turn"
                send.wait()
                moved[:, rank.id] += 1
        group.all_reduce(moved, moved)
        return moved, group.generation, group.size

    def apply(state, update):
        moved, *generation_and_size = update
        state["sent"][:] += moved[0]
        state["received"][:] += moved[1]
        assert (state["sent"] == np.roll(state["received"], 6)).all()
        rank.say("stepped", generation_and_size)

    timeweave.run(timeweave.State(replicated=counts), compute, apply, 1 << 40, arrival_timeout_s=60)


def test_a_message_counts_at_both_ends_though_one_is_left_out_and_comes_back(tmp_path):
    def has_stepped(ranks, after):
        steps = scene.each("stepped", ranks)
        return all(generation > after and size == len(ranks) for generation, size in steps)

    with star(tmp_path, 12, 10.0, controllers=3, slowdown=2000) as scene:
        scene.launch(streams_numbered_messages)
        eventually(lambda: has_stepped(range(12), -1), 120)
        for trial in range(4):
            last = scene.get("stepped0")[0]
            time.sleep(0.1 * trial)
            cut = scene.fault("partition", hosts=tuple(f"h{n}" for n in CUT))
            eventually(lambda last=last: has_stepped(set(range(12)) - set(CUT), last), 70)
            scene.bed.undo(cut)
            eventually(lambda last=last: has_stepped(range(12), last), 90)
        assert not scene.has("crashed"), scene.get("crashed")


def says_its_step(rank):
    train(rank, applied=lambda state: rank.say("step", state.step))


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_ranks_that_were_left_out_do_not_go_on_after_a_restore(tmp_path, disk):
    """The store forgets that h0 and h1 went on, and only h2 and h3 can reach it."""
    with star(tmp_path, 4) as scene:
        scene.launch(says_its_step)
        scene.each("step", range(4))
        scene.bed.undo(scene.fault("kill-controller", controller="leader"))  # which backs it up
        eventually(scene.bed.controllers_ready)
        time.sleep(5)
        cut = scene.fault("partition", hosts=("h2", "h3"))
        eventually(lambda: scene.each("members", range(2)) == [[0, 1]] * 2, 60)
        left_at = scene.each("step", [2, 3])
        lost = scene.fault("kill-controller", controller="leader", disk=disk)
        scene.fault("partition", hosts=("h0", "h1"), plane="control")
        scene.bed.undo(cut)
        scene.bed.undo(lost)
        eventually(scene.bed.controllers_ready)
        time.sleep(45)
        assert scene.each("step", [2, 3]) == left_at
        assert_one_state(scene, range(2))


def ends_after_twenty_steps(rank):
    state = new_state(rank)

    def compute(group, state):
        rank.say("up")
        if state.step == 10:
            rank.get("killed")
        return add_up(group, state)

    try:
        timeweave.run(state, compute, apply, 20)
    except timeweave.JobEnded:
        rank.say("told")
    else:
        rank.say("end", summary(state))
        if rank.id:
            sys.exit()


def test_a_rank_that_comes_back_after_the_end_is_told_by_a_later_leader(tmp_path):
    with star(tmp_path, 4, controllers=3) as scene:
        scene.launch(ends_after_twenty_steps, rejoin=True)
        scene.each("up", range(4))
        kill = scene.fault("kill-host", host="h3")
        scene.put("killed")
        first, *others = scene.each("end", range(3))
        assert (first[0], others) == (20, [first] * 2)
        scene.fault("kill-controller", controller="leader")
        scene.bed.undo(kill)
        scene.get("told3", 30)
