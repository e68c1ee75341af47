"""Calls in flight, against a scripted agent: their order, and the tensors that they hold."""

import gc
import threading
import weakref
from datetime import timedelta

import pytest

from tests.client.scripted import ScriptedAgent
from tests.waiting import eventually
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import ipc
from timeweave.remote.statedir import StateDir

torch = pytest.importorskip("torch")

MINUTE = timedelta(minutes=1)


@pytest.fixture
def agent(tmp_path):
    scripted = ScriptedAgent(StateDir.create(tmp_path, ["127.0.0.1:1"]))
    yield scripted
    scripted.socket.close()
    scripted.group.close()


@pytest.fixture
def group(agent):
    return process_group(agent)


@pytest.fixture
def other_agent(tmp_path):
    scripted = ScriptedAgent(StateDir.create(tmp_path / "other", ["127.0.0.1:1"]))
    yield scripted
    scripted.socket.close()
    scripted.group.close()


def process_group(agent):
    from timeweave.client.torch.backend.process_group import TimeweaveProcessGroup
    from timeweave.client.torch.backend.runner import Runner

    runner = Runner(agent.group, [0, 1], [0, 1], MINUTE)
    group = TimeweaveProcessGroup(runner, torch.distributed.HashStore())
    assert isinstance(agent.receive(), ipc.SetTimeout)
    return group


def filled(value):
    return torch.full((8,), value, dtype=torch.uint8)


def direct(group, out, data):
    return group.all_to_all_single(out, data, [], [])


def listed(group, out, data):
    return group.alltoall(list(out.chunk(2)), list(data.chunk(2)))


KINDS = [direct, listed]


def finish_soon(agent):
    """Fill the open call's output with 7 and commit it, once the next has had time to start."""
    call = agent.receive()

    def finish():
        agent.view(call.buffers[0].out)[:] = 7
        agent.send(ipc.Held(0, "v", False))
        agent.send(ipc.Committed(0))

    timer = threading.Timer(0.1, finish)
    timer.start()
    return timer


@pytest.mark.parametrize("first", KINDS)
@pytest.mark.parametrize("second", KINDS)
def test_a_call_sends_what_an_open_call_writes(agent, group, first, second):
    middle = filled(0)
    first(group, middle, filled(1))
    timer = finish_soon(agent)
    second(group, filled(0), middle)
    timer.join()
    assert agent.view(agent.receive().buffers[0].data).tolist() == [7] * 8


@pytest.mark.parametrize("first", KINDS)
@pytest.mark.parametrize("second", KINDS)
def test_calls_that_share_only_an_input_do_not_wait(agent, group, first, second):
    data, outs = filled(1), torch.zeros(2, 8, dtype=torch.uint8)
    works = first(group, outs[0], data), second(group, outs[1], data)
    assert all(isinstance(agent.receive(), ipc.Call) for _ in works)
    assert not any(work.is_completed() for work in works)


@pytest.mark.parametrize("first", KINDS)
@pytest.mark.parametrize("second", KINDS)
def test_a_failed_chain_of_calls_keeps_its_first_input(agent, group, first, second):
    here, there = filled(1), filled(0)
    works = first(group, there, here), second(group, here, there)
    agent.receive()
    agent.send(ipc.Failed("host b is dead"))
    for work in works:
        with pytest.raises(RuntimeError, match="host b is dead"):
            work.wait()
    assert here.tolist() == [1] * 8


@pytest.mark.parametrize("first", KINDS)
@pytest.mark.parametrize("ends_first", [False, True])
def test_no_call_sends_what_another_groups_call_has_not_written(
    agent, group, other_agent, first, ends_first
):
    other, middle = process_group(other_agent), filled(0)
    work = first(group, middle, filled(1))
    if ends_first:
        agent.send(ipc.Failed("host b is dead"))
        eventually(work.is_completed, timeout_s=10)
    failed = r"earlier call on the same tensor .* host b is dead"
    with pytest.raises(RuntimeError, match=failed if ends_first else r"wait\(\) for that call"):
        direct(other, filled(0), middle)
    assert isinstance(other_agent.receive(), ipc.Abort)


def test_a_tensor_is_free_again_once_the_program_knows_of_the_failure(agent, group, other_agent):
    tensor = filled(0)
    works = direct(group, filled(0), filled(1)), direct(group, tensor, filled(1))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError):
        works[0].wait()
    work = direct(process_group(other_agent), tensor, filled(1))
    other_agent.commit()
    assert work.wait() and tensor.tolist() == [7] * 8


@pytest.mark.parametrize("call", KINDS)
def test_a_result_that_is_in_doubt_is_exact(agent, group, call):
    work = call(group, out := filled(0), filled(1))
    agent.view(agent.receive().buffers[0].out)[:] = 7
    agent.send(ipc.Held(0, "v", False))
    agent.send(ipc.Failed("host b is dead", certain=False))
    with pytest.raises(OutcomeUnknown):
        work.wait()
    assert out.tolist() == [7] * 8


@pytest.mark.parametrize("call", KINDS)
def test_a_call_on_a_broken_group_marks_its_outputs(agent, group, call):
    group.abort()
    out, data = filled(0), filled(1)
    with pytest.raises(CollectiveError):
        call(group, out, data)
    assert (out.tolist(), data.tolist()) == ([255] * 8, [1] * 8)


@pytest.mark.parametrize("call", KINDS)
@pytest.mark.parametrize("by_future", [False, True])
def test_a_finished_call_frees_its_tensors_without_a_collection(agent, group, call, by_future):
    gc.disable()
    try:
        work = call(group, filled(0), filled(1))
        waitable = work.get_future() if by_future else work
        agent.commit()
        waitable.wait()
        out = weakref.ref(work.result()[0])
        del work, waitable
        eventually(lambda: out() is None, timeout_s=10)
    finally:
        gc.enable()
