"""A second fault meets a rank that is coming back under `run`, and all still have one state."""

import os
import signal
import time

import numpy as np
import pytest

from tests.recovery.counting import add_up, assert_one_state, train
from tests.recovery.scene import star
from tests.waiting import eventually

pytestmark = pytest.mark.cluster


def is_whole_again(group):
    return group.generation > 0 and group.size == int(os.environ["TIMEWEAVE_SIZE"])


def waits_for_a_failure_after_a_barrier(rank):
    def compute(group, state):
        if is_whole_again(group):
            group.barrier()
            rank.say("admitted")
            eventually(lambda: group.failure, 120)
        return add_up(group, state)

    train(rank, compute, lambda _: rank.say("up"))


def test_a_host_dies_when_the_new_rank_has_made_only_a_barrier(tmp_path):
    with star(tmp_path, 3) as scene:
        scene.launch(waits_for_a_failure_after_a_barrier, rejoin=True)
        scene.each("up", range(3))
        scene.fault("kill-host", host="h2", duration_s=1)
        scene.each("admitted", range(3))
        scene.fault("kill-host", host="h1")
        assert_one_state(scene, [0, 2])


def dies_in_a_subgroups_broadcast(rank):
    def compute(group, state):
        if is_whole_again(group):
            step = np.array([state.step])
            group.all_reduce(step, step, "max")
            shard = group.subgroup([n for n in range(4) if n // 3 == rank.id // 3])
            if rank.id == 2:
                time.sleep(1)
                rank.put("dying")
                os.kill(os.getpid(), signal.SIGKILL)
            shard.broadcast(state["weights"].copy())
            group.barrier()
        return add_up(group, state)

    train(rank, compute, lambda _: rank.say("up"))


def test_a_rank_dies_in_the_new_ranks_first_broadcast_in_a_subgroup(tmp_path):
    with star(tmp_path, 4) as scene:
        scene.launch(dies_in_a_subgroups_broadcast, rejoin=True)
        scene.each("up", range(4))
        scene.fault("kill-host", host="h1", duration_s=1)
        scene.get("dying")
        assert_one_state(scene, [0, 1, 3])


def dies_before_it_makes_a_subgroup(rank, dying, call):
    def compute(group, state):
        if not group.generation:
            if rank.id == dying:
                rank.each("calling", [n for n in range(3) if n != dying])
                os.kill(os.getpid(), signal.SIGKILL)
            if call == "barrier":
                pending = group.subgroup(range(3)).start.barrier()
            else:  # the first message between two ranks makes a subgroup too
                pending = getattr(group, call)(np.zeros(100_000), dying)
            rank.say("calling")
            pending.wait()
        return add_up(group, state)

    train(rank, compute, on_failure=lambda error: rank.say("error", [error.kind, *error.ranks]))


@pytest.mark.parametrize(
    ("dying", "call"), [(0, "barrier"), (2, "barrier"), (0, "irecv"), (2, "isend")]
)
def test_a_new_subgroup_does_not_wait_out_the_silence_of_a_rank_that_has_left(
    tmp_path, dying, call
):
    with star(tmp_path, 3) as scene:
        scene.launch(dies_before_it_makes_a_subgroup, dying, call)
        others = [n for n in range(3) if n != dying]
        assert scene.each("error", others) == [["left", dying]] * 2
        assert_one_state(scene, others)


def has_a_state_of(rank, elements):
    word = "back" if rank.has_restarted else "up"
    train(rank, applied=lambda _: rank.say(word), elements=elements, is_noisy=True)


@pytest.mark.parametrize(
    ("hosts", "restarted", "killed", "elements", "share"),
    [(4, 0, 3, 100_000, 0.3), (3, 2, 1, 1_000_000, 0.85)],
    ids=["early in the copy to the root", "late in a long copy"],
)
def test_a_host_dies_while_the_state_is_copied(tmp_path, hosts, restarted, killed, elements, share):
    with star(tmp_path, hosts, slowdown=5000) as scene:
        scene.launch(has_a_state_of, elements, rejoin=True)
        scene.each("up", range(hosts))
        scene.reboot(host := f"h{restarted}")
        due_bytes = scene.received_bytes(host) + share * 8 * elements
        eventually(lambda: scene.received_bytes(host) > due_bytes, 120)
        assert not (tmp_path / f"back{restarted}").exists(), "the copy has ended already"
        scene.fault("kill-host", host=f"h{killed}")
        scene.get(f"back{restarted}")
        assert_one_state(scene, [n for n in range(hosts) if n != killed])


def crashes_the_agent_of_the_new_rank(rank):
    is_back = False

    def compute(group, state):
        nonlocal is_back
        is_back = is_whole_again(group)
        return add_up(group, state)

    def applied(state):
        rank.say("up")
        if rank.id == 0 and is_back and not rank.has("killed"):
            os.kill(rank.get("agent"), signal.SIGKILL)
            rank.put("killed", state.step)
        elif rank.id == 4 and rank.has("killed") and state.step > rank.get("killed") + 1:
            rank.put("stepped")

    train(rank, compute, applied)


def test_a_new_ranks_agent_crashes_as_its_first_step_commits(tmp_path):
    """It is 0.3 s from the others, so it has yet to hear of the commit."""
    with star(tmp_path, 5, {4: 300}) as scene:
        scene.launch(crashes_the_agent_of_the_new_rank, rejoin=True)
        scene.each("up", range(5))
        scene.put("agent", scene.reboot("h4"))
        scene.get("killed")
        scene.fault("restart-agent", host="h4")
        scene.get("stepped")
        assert_one_state(scene, range(5))


def goes_on_without_the_last_rank(rank, generations):
    """The first rank kills the last one's agent as soon as the fourth step has committed."""
    size, aborted_at = int(os.environ["TIMEWEAVE_SIZE"]), 0

    def compute(group, state):
        nonlocal aborted_at  # one step in ten generations counts, or `run` would give up
        if group.size < size and state.step >= 8:
            if group.generation > generations:
                rank.put("went on")
            elif rank.id == 0 and state.step > aborted_at:
                aborted_at = state.step if group.generation % 10 == 0 else aborted_at
                group.abort("to make another generation")
        elif is_whole_again(group):
            rank.say("whole")
        return add_up(group, state)

    def applied(state):
        if rank.id == 0 and state.step == 3:
            os.kill(rank.get("agent"), signal.SIGKILL)

    train(rank, compute, applied)


def leave_out_and_take_back(scene, hosts, generations, limit_s):
    scene.put("agent", scene.agent(last := f"h{hosts - 1}"))
    scene.launch(goes_on_without_the_last_rank, generations)
    scene.get("went on", limit_s)
    scene.fault("restart-agent", host=last)
    scene.each("whole", range(hosts), 60)
    assert_one_state(scene, range(hosts), 60)


def test_a_rank_that_was_left_out_does_not_apply_its_old_update(tmp_path):
    with star(tmp_path, 5, {4: 300}) as scene:
        leave_out_and_take_back(scene, 5, generations=0, limit_s=120)
