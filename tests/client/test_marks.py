"""Which bytes a failed call marks, what that costs, and results that a failure leaves unwritten."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.client.test_channel import agent, buffers, reform, state  # noqa: F401
from tests.client.test_hazards import agents  # noqa: F401
from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.waiting import eventually
from timeweave import CollectiveError, Group, OutcomeUnknown, UnwrittenResult
from timeweave.agent import ipc
from timeweave.client.collectives.operations import Programs
from timeweave.client.collectives.programs import Compiler

# ruff: noqa: F811


def test_a_refused_call_leaves_the_result_of_one_that_ends_meanwhile(agents, monkeypatch):
    first, second = agents
    out, data = buffers()
    pending, abort = first.group.start.all_to_all(out, data), second.group._channel.abort

    def abort_slowly(*given, **named):
        if not pending.outcome:
            first.commit()
            pending.wait()
        abort(*given, **named)

    monkeypatch.setattr(second.group._channel, "abort", abort_slowly)
    with pytest.raises(ValueError, match="another group's call is still using its buffer"):
        second.group.all_to_all(out, data)
    assert out.tolist() == [7] * 8


@pytest.mark.parametrize("has_waited", [False, True])
@pytest.mark.parametrize("begins", [False, True])
def test_a_failure_keeps_another_groups_result_until_its_wait(agents, has_waited, begins):
    first, second = agents
    out, data = buffers()
    pending = first.group.start.all_to_all(out, data)
    first.commit()
    pending.wait() if has_waited else eventually(lambda: pending.outcome, timeout_s=10)
    if not begins:
        second.group.abort()
    with pytest.raises(CollectiveError):
        later = second.group.start.all_to_all(out, data)
        second.hold(9)
        second.send(ipc.Failed("host b is dead"))
        later.wait()
    assert pending.wait() and out.tolist() == [255 if has_waited else 7] * 8


def test_the_time_for_marking_counts_each_bucket_once(agent):
    flat = Group.empty(64 << 20, np.uint8)
    for bucket in np.split(flat, 32):
        agent.group.start.all_gather(bucket, bucket[: len(bucket) // 2])
    agent.group._channel._note_cleaning()
    assert 0 < agent.group._channel._deadline.cleaning_s <= 2 * flat.nbytes / 1e9


@pytest.fixture
def counted_in_place(agent, state):
    """The error of an in-place call that counts, and the outcome of the reform."""
    _, data = buffers()
    pending = agent.group.start.all_to_all(data, data)
    agent.hold()
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    return pending.error, reform(agent, state, 0)[0]


GOING_ON = {
    "call": lambda group: group.start.barrier(),
    "message": lambda group: group.isend(np.zeros(1), 0),
    "experts": lambda group: group.start.dispatch(np.ones((1, 1)), np.zeros((1, 1), int), None, 1),
    "close": lambda group: group.close(),
}


@pytest.mark.parametrize("way", GOING_ON)
def test_going_on_by_the_step_alone_raises(agent, counted_in_place, way):
    assert counted_in_place[1].step == 0
    with pytest.raises(UnwrittenResult, match=r"without reading error\.result"):
        GOING_ON[way](agent.group)


@pytest.mark.parametrize("way", GOING_ON)
def test_the_result_may_be_read_after_the_step(agent, counted_in_place, way):
    error, outcome = counted_in_place
    assert outcome.step == 0 and error.result.tolist() == [7] * 8
    with contextlib.suppress(CollectiveError):  # the new generation has no agent
        GOING_ON[way](agent.group)


@pytest.mark.parametrize("use", ["a log", "another thread's comparison"])
def test_other_uses_of_the_step_stop_nothing(agent, counted_in_place, use):
    step = counted_in_place[1].step
    assert f"{step}" == str(step) == json.dumps(step) == "0"
    if use != "a log":
        with ThreadPoolExecutor() as threads:
            assert threads.submit(lambda: step > -1).result()
    agent.group.close()


@still_open("it may yet read the result, so only its next call can raise", "^it took its input")
def test_a_program_that_goes_by_the_step_is_stopped_before_it_uses_its_buffer(agent, state):
    _, data = buffers()
    pending = agent.group.start.all_to_all(data, data)
    agent.hold()
    agent.socket.close()
    pending.join()
    with contextlib.suppress(UnwrittenResult):
        assert reform(agent, state, 0)[0].step > -1
        found = data.tolist()
        assert pending.error.result.tolist() == [7] * 8
        require(found == [7] * 8, "it took its input for the result")


def test_a_gather_around_its_inputs_is_not_in_place_with_several_ranks_either():
    outs = list(np.zeros((2, 3, 4), np.uint8))
    programs, kind = Programs(3, (1, 2)), Compiler.all_gather
    assert not programs.apply(kind, outs, [outs[0][1], outs[1][2]], ()).overwrites_input
    assert programs.apply(kind, outs, [outs[0][1], outs[1][1]], ()).overwrites_input


def test_many_open_calls_are_not_compared_one_by_one(agents):
    first, second = agents
    outs, data = np.zeros((60, 8), np.uint8), np.ones(8, np.uint8)
    for out in outs:
        first.group.start.all_to_all(out, data)
    assert len(second.group._hazards.rivals([np.zeros(8, np.uint8)], [data])) < 20
    for index in range(60):
        rivals = second.group._hazards.rivals([], [outs[index, 7:]])
        assert any(np.shares_memory(each.outs[0], outs[index]) for each in rivals)
    with pytest.raises(ValueError, match="another group's call is still using its buffer"):
        second.group.all_to_all(data, np.ones(8, np.uint8))
