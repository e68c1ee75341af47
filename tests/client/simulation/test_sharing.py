"""A program that shares its state first, and only then asks whether it has a call to apply."""

import pickle

import numpy as np
import pytest

from tests.client.simulation.programs import Program, staged
from timeweave import CollectiveError

SIZE = 3


def give_up_on_a_call(stage, group, total):
    """It counts, though it has raised here."""
    pending = group.start.all_reduce(total, np.ones(1))
    stage.sleep(1)
    assert pending.done()
    group._channel.ledger.note_raised(pending.step)  # as Ctrl-C does, if it lands as it returns


def broadcast(group, state, keeper):
    group.broadcast(state, keeper)
    group.barrier()


def send(group, state, keeper):
    for rank in map(group.members.index, group.newcomers):
        if group.rank == keeper:
            group.send(state, rank)
        elif group.rank == rank:
            group.recv(state, keeper)


def in_a_subgroup(group, state, keeper):
    with group.subgroup(range(group.size)) as everyone:
        everyone.broadcast(state, keeper)


def run(stage, raisers, go_on):
    """The last rank restarts after a step that `raisers` have yet to apply."""

    def work(group):
        state, total, outcome = np.zeros(2), np.zeros(1), None
        if group.rank in raisers and not group.newcomers:
            give_up_on_a_call(stage, group, total)
        elif not group.newcomers:
            group.all_reduce(total, np.ones(1))
            state += total[0], 1
        if not group.newcomers:
            stage.sleep(10)
            outcome = group.reform(admit=True)
        return go_on(group, state, total, outcome if group.rank in raisers else None)

    programs = stage.launch(work, range(SIZE))
    stage.kernel.run(3)
    programs[-1].die()
    programs[-1] = Program(stage.cluster, work, SIZE - 1, SIZE, SIZE - 1, 60, admit=True)
    return stage.results(programs)


@pytest.mark.parametrize("raisers", [(0,), (1,), (0, 1)], ids=str)
@pytest.mark.parametrize("share", [broadcast, send, in_a_subgroup])
@pytest.mark.parametrize("has_state", [None, True])
def test_a_program_may_share_its_state_before_it_applies_a_call(raisers, share, has_state):
    def go_on(group, state, total, outcome):
        for _ in range(3):
            try:
                if group.newcomers:
                    share(group, state, 0)
                    stage.sleep(1)
                if repr(outcome) and outcome and outcome.counted:
                    state += total[0], 1
                group.all_gather(states := np.zeros((SIZE, 2)), state)
                return states.tolist()
            except CollectiveError as error:
                assert "read `counted` only after" in str(error)
                outcome = group.reform(has_state=has_state)

    with staged(SIZE) as stage:
        states = run(stage, raisers, go_on)
    assert states[0][0] in ([0, 0], [SIZE, 1])  # the step may have to be made again
    assert states == [[states[0][0]] * SIZE] * SIZE


@pytest.mark.parametrize("first_read", ["before the sharing", "after a step"])
def test_a_program_that_applies_first_may_read_counted_at_any_time(first_read):
    def go_on(group, state, total, outcome):
        group.barrier()
        if outcome and (first_read == "after a step" or outcome.counted):
            state += total[0], 1
        broadcast(group, state, 0)
        if first_read == "after a step":
            group.all_reduce(total, np.ones(1))
        assert not outcome or (outcome.counted and pickle.loads(pickle.dumps(outcome)) == outcome)
        group.all_reduce(total, np.ones(1))
        return state.tolist(), group.reform().newcomers

    with staged(SIZE) as stage:
        assert run(stage, (0, 1), go_on) == [([SIZE, 1], ())] * SIZE


def test_a_late_read_is_noticed_though_the_sharing_has_needed_a_reform_of_its_own():
    def go_on(group, state, total, outcome):
        pending = group.start.broadcast(state)
        stage.sleep(1)
        group._channel.ledger.note_raised(pending.step)
        assert group.reform().counted
        broadcast(group, state, 0)
        assert not outcome or outcome.counted
        stage.sleep(1)
        return "read `counted` only after" in str(group.failure)

    with staged(SIZE) as stage:
        assert run(stage, (1,), go_on) == [True] * SIZE
