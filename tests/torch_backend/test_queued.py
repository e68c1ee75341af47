"""Calls that wait in line, against scripted agents: what is fixed, and what they hear of."""

import os
import signal
import subprocess
import sys
import threading
import time
from datetime import timedelta

import numpy as np
import pytest

from tests.torch_backend.test_in_flight import (  # noqa: F401
    MINUTE,
    agent,
    direct,
    filled,
    group,
    listed,
    other_agent,
    process_group,
)
from tests.waiting import eventually
from timeweave.agent import ipc

torch = pytest.importorskip("torch")
dist = torch.distributed

pytestmark = [pytest.mark.any_torch, pytest.mark.timeout(120)]
# ruff: noqa: F811

MOMENT = timedelta(milliseconds=100)


@pytest.fixture
def other(other_agent):
    return process_group(other_agent)


def sent_by(scripted):
    return scripted.view(scripted.receive().buffers[0].data).tolist()


def functional(group, data):
    """As `_functional_collectives` makes one."""
    from torch.distributed._functional_collectives import AsyncCollectiveTensor

    torch._C._distributed_c10d._register_work(out := filled(0), direct(group, out, data))
    return AsyncCollectiveTensor(out)


def test_a_queued_call_keeps_its_op(agent, group):
    tensor, options = torch.ones(2), dist.AllreduceOptions()
    direct(group, tensor.view(torch.uint8), filled(1))
    options.reduceOp = dist.ReduceOp.MIN
    group.allreduce([tensor], options)
    options.reduceOp = dist.ReduceOp.MAX
    agent.commit(0)
    call = agent.receive()
    agent.view(call.buffers[0].out).view(np.float32)[:] = 1, 4, 3, 2
    agent.send(ipc.Held(1, "v", False))
    agent.send(ipc.Committed(1))
    eventually(lambda: tensor.tolist() == [1, 2], timeout_s=10)


def test_a_queued_call_keeps_its_memory_and_its_splits(agent, group):
    data, splits = filled(0), torch.tensor([4, 4])
    direct(group, data, filled(1))
    group.all_to_all_single(filled(0), data, splits, splits)
    data.data, splits[0] = filled(9), 0
    agent.commit()
    assert sent_by(agent) == [7] * 8


def test_narrow_split_sizes_do_not_overflow(agent, group):
    splits = np.array([100, 100], np.int8)
    group.all_to_all_single(torch.empty(200, 2), torch.ones(200, 2), splits, splits)
    assert isinstance(agent.receive(), ipc.Call)


def test_views_that_share_no_byte_do_not_wait(agent, group, other_agent, other):
    grid = torch.zeros(8, 2, dtype=torch.uint8)
    direct(group, grid[:, 0], filled(1))
    work = direct(other, filled(0), grid[:, 1])
    other_agent.commit()
    assert work.wait()


def test_calls_on_a_functional_result_are_ordered(agent, group):
    result = functional(group, filled(1))
    agent.commit(3)
    result.trigger_wait()
    direct(group, result, filled(1))
    direct(group, filled(0), result)
    agent.commit()
    assert sent_by(agent) == [7] * 8


def test_another_groups_call_waits_for_a_functional_result(agent, group, other_agent, other):
    registered = torch._C._distributed_c10d._get_work_registry_size
    before, result = registered(), functional(group, filled(1))
    threading.Timer(0.3, agent.commit).start()
    direct(other, filled(0), result)
    assert (result + 0).tolist() == sent_by(other_agent) == [7] * 8
    assert registered() == before


def test_a_queued_call_leaves_a_functional_results_wait_alone(agent, group):
    registered = torch._C._distributed_c10d._get_work_registry_size
    torch.ops._c10d_functional.wait_tensor(filled(0))  # its first use is slow
    before, ahead = registered(), direct(group, first := filled(0), filled(1))
    result = functional(group, filled(1))
    direct(group, first, result)  # which does not block
    agent.commit()
    ahead.wait()
    time.sleep(0.2)  # for the queue's thread to get there first
    assert registered() == before + 1
    threading.Timer(0.3, agent.commit).start()
    assert (result + 0).tolist() == sent_by(agent) == [7] * 8
    assert registered() == before


def test_a_functional_result_that_is_only_passed_on_is_let_go(agent, group):
    registered = torch._C._distributed_c10d._get_work_registry_size
    before = registered()
    work = direct(group, filled(0), functional(group, filled(1)))
    agent.commit()
    assert agent.view(agent.commit().buffers[0].data).tolist() == [7] * 8
    assert work.wait() and registered() == before


@pytest.mark.parametrize("watcher", ["future", "thread"])
def test_only_the_callers_own_look_at_a_failure_frees_the_tensor(agent, group, other, watcher):
    work = direct(group, tensor := filled(0), filled(1))
    future = work.get_future()
    agent.send(ipc.Failed("host b is dead"))
    eventually(future.done, timeout_s=10)
    if watcher == "thread":
        (thread := threading.Thread(target=work.exception)).start()
        thread.join()
    with pytest.raises(RuntimeError, match=r"earlier call on the same tensor .* host b is dead"):
        direct(other, filled(0), tensor).wait(timedelta(seconds=10))


@pytest.mark.parametrize("reader", ["running", "queued", "of a part"])
def test_a_call_never_begins_on_what_another_groups_call_has_yet_to_read(
    agent, group, other_agent, other, reader
):
    """If it began and failed, the same bytes would have to be both marked and kept."""
    whole, out = filled(1).repeat(2), filled(0)
    if reader == "queued":
        direct(other, out, filled(2))
    reading = direct(other, out, whole[:8])
    written = whole if reader == "of a part" else whole[:8]
    with pytest.raises(RuntimeError, match=r"another group's call .* wait\(\) for that call first"):
        direct(group, written, torch.zeros_like(written))
    assert isinstance(agent.receive(), ipc.Abort)
    if reader == "queued":
        other_agent.commit()
    assert other_agent.view(other_agent.commit().buffers[0].data).tolist() == [1] * 8
    assert reading.wait() and whole.tolist() == [1] * 16


def test_a_failed_calls_output_is_marked_though_another_reads_it(agent, group, other_agent, other):
    """The call is refused while the other one reads. So this is the only way in which it fails."""
    reading = direct(other, filled(0), shared := filled(1))
    other_agent.commit()
    reading.wait()
    failing = direct(group, shared, filled(2))
    agent.send(ipc.Failed("host b is dead"))
    eventually(failing.is_completed, timeout_s=10)
    assert shared.tolist() == [255] * 8


def test_a_chained_error_keeps_its_global_ranks(agent, group, other_agent):
    from timeweave.client.torch.backend.process_group import TimeweaveProcessGroup
    from timeweave.client.torch.backend.runner import Runner

    other = TimeweaveProcessGroup(Runner(other_agent.group, [0, 1], [0, 2], MINUTE), None)
    work = direct(group, tensor := filled(0), filled(1))
    agent.send(ipc.Failed("rank 1 on host b has left"))
    eventually(work.is_completed, timeout_s=10)
    with pytest.raises(RuntimeError, match="failed: rank 1 on host b has left"):
        direct(other, filled(0), tensor)


def two_dtypes():
    return [torch.ones(2), torch.ones(2, dtype=torch.int64)]


def test_calls_of_several_parts_never_block(group):
    assert not any(group.allreduce_coalesced(two_dtypes()).is_completed() for _ in range(70))


def test_a_call_whose_second_part_fails_keeps_its_inputs(agent, group):
    work = group.allreduce_coalesced(tensors := two_dtypes())
    agent.commit()
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        work.wait()
    assert [each.tolist() for each in tensors] == [[1, 1]] * 2


def test_a_calls_event_ends_before_the_profiler_frees_it(agent, group):
    with torch.profiler.profile():
        work = direct(group, filled(0), filled(1))
    assert work.entry.span.done()
    agent.commit()
    assert work.wait()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("tracer", ["jit", "make_fx"])
def test_a_tracer_that_would_drop_a_call_is_refused(group, tracer):
    from torch.fx.experimental.proxy_tensor import make_fx

    def summed(x):
        group.allreduce(x)
        return x + 1

    with pytest.raises(RuntimeError, match="cannot be traced"):
        torch.jit.trace(summed, filled(1)) if tracer == "jit" else make_fx(summed)(filled(1))


@pytest.mark.parametrize(
    "call",
    [
        lambda group, out: group.all_gather_single(out, torch.ones(1)),
        lambda group, out: listed(group, out, torch.ones(2)),
        lambda group, out: group.allreduce_coalesced([out]),
    ],
)
def test_autograd_notices_a_write_into_a_saved_tensor_as_on_gloo(agent, group, call):
    loss = (torch.ones(2, requires_grad=True) * (out := torch.ones(2))).sum()
    call(group, out)
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


def own_timeout(group, out, data):
    return group.all_to_all_single(out, data, [], [], MOMENT)


@pytest.mark.parametrize("trouble", ["death", "group's timeout", "call's timeout"])
def test_a_call_behind_another_groups_functional_result_hears(
    agent, group, other_agent, other, trouble
):
    result = functional(group, filled(1))
    if trouble == "group's timeout":
        other.set_timeout(MOMENT)
    if trouble == "death":
        threading.Timer(0.2, other_agent.send, [ipc.Failed("host b is dead")]).start()
    with pytest.raises(RuntimeError, match=r"host b is dead|0\.1 s"):
        (own_timeout if trouble == "call's timeout" else direct)(other, filled(0), result)
    agent.commit()
    assert (result + 0).tolist() == [7] * 8


def test_a_waits_timeout_holds_for_a_queued_call(group):
    direct(group, tensor := filled(0), filled(1))
    with pytest.raises(RuntimeError, match=r"timeout of 0\.1 s ran out"):
        direct(group, filled(0), tensor).wait(MOMENT)


def test_a_calls_own_timeout_reaches_its_future(group):
    with pytest.raises(RuntimeError, match=r"timeout of 0\.1 s ran out"):
        own_timeout(group, filled(0), filled(1)).get_future().wait()


@pytest.mark.parametrize("change", ["call's", "group's"])
def test_a_longer_timeout_survives_the_end_of_another(agent, group, monkeypatch, change):
    """It is set just as the group's thread is about to put the old one back."""
    from timeweave.client.group import Group

    stock = Group.arrival_timeout_s

    def set_late(self, seconds):
        monkeypatch.setattr(Group, "arrival_timeout_s", stock)
        if change == "group's":
            group.set_timeout(10 * MINUTE)
        else:
            group.all_to_all_single(filled(0), filled(1), [], [], 10 * MINUTE)
        stock.fset(self, seconds)

    first = group.all_to_all_single(filled(0), filled(1), [], [], 2 * MINUTE)
    assert isinstance(agent.receive(), ipc.SetTimeout)
    monkeypatch.setattr(Group, "arrival_timeout_s", stock.setter(set_late))
    ended = first.get_future()
    agent.commit()
    ended.wait()
    assert agent.group.arrival_timeout_s >= 600


@pytest.fixture
def in_handler(monkeypatch):
    """`in_handler(action)` runs it in a signal's handler, in the middle of the next call."""
    from timeweave.client.torch.backend.collectives import Collectives

    before, start = signal.getsignal(signal.SIGUSR1), Collectives.all_to_all_single

    def interrupted(*given):
        monkeypatch.setattr(Collectives, "all_to_all_single", start)
        signal.raise_signal(signal.SIGUSR1)
        return start(*given)

    def arm(action):
        signal.signal(signal.SIGUSR1, lambda *_: action())
        monkeypatch.setattr(Collectives, "all_to_all_single", interrupted)

    yield arm
    signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("method", ["shutdown", "abort", "barrier"])
def test_a_signals_handler_never_waits_for_the_call_that_it_interrupted(group, in_handler, method):
    in_handler(getattr(group, method))
    with pytest.raises(RuntimeError, match=r"signal's handler|PyTorch aborted"):
        direct(group, filled(0), filled(1)).wait()
    eventually(lambda: group.timeweave.failure, timeout_s=10)


def test_a_signals_handler_may_use_another_group(agent, group, other_agent, other, in_handler):
    def call():
        work = direct(other, out, filled(1))
        other_agent.commit(5)
        work.wait()

    in_handler(call)
    out = filled(0)
    work = direct(group, filled(0), filled(1))
    agent.commit()
    assert work.wait() and out.tolist() == [5] * 8
    in_handler(call)
    with pytest.raises(RuntimeError, match="tensor of the call that it interrupted"):
        direct(group, filled(0), out)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_is_refused_its_parents_calls(agent, group):
    work = direct(group, tensor := filled(0), filled(1))
    if not (child := os.fork()):
        try:
            signal.alarm(60)
            for use in work.wait, work.get_future, lambda: direct(group, tensor, filled(1)):
                with pytest.raises(RuntimeError, match="forked"):
                    use()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    agent.commit()
    assert work.wait()


FUTURES = """
import os, signal, sys, threading
from tests.torch_backend.test_in_flight import *

def use_a_future(name):
    signal.alarm(60)
    scripted = ScriptedAgent(StateDir.create(f"{sys.argv[1]}/{name}", ["127.0.0.1:1"]))
    future = direct(process_group(scripted), filled(0), filled(1)).get_future()
    scripted.commit()
    os.write(1, f"{name} {future.wait()[0][0]} ".encode())
    return scripted

kept = use_a_future("main")
if not os.fork():
    use_a_future("child")
    os._exit(0)
os.wait()
scripted = ScriptedAgent(StateDir.create(f"{sys.argv[1]}/late", ["127.0.0.1:1"]))
future = direct(process_group(scripted), filled(0), filled(1)).get_future()

def outlive():
    threading.main_thread().join()
    scripted.commit()
    os.write(1, f"thread {future.wait()[0][0]}".encode())

threading.Thread(target=outlive).start()
"""


def test_futures_complete_in_a_forked_child_and_after_the_main_thread(tmp_path, pytestconfig):
    command = [sys.executable, "-c", FUTURES, tmp_path]
    said = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)
    assert said == "main 7 child 7 thread 7"
