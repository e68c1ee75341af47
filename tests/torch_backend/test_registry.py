"""PyTorch's registry of the calls on each storage, which `wait_tensor` empties and waits for."""

import gc
import threading
import weakref

import pytest

from tests.torch_backend import test_queued
from tests.torch_backend.test_in_flight import agent, direct, filled, group, other_agent  # noqa: F401
from tests.torch_backend.test_queued import functional, other, sent_by  # noqa: F401
from tests.waiting import eventually
from timeweave import CollectiveError
from timeweave.agent import ipc

torch = pytest.importorskip("torch")

pytestmark = test_queued.pytestmark
# ruff: noqa: F811


@pytest.fixture
def in_flight():
    from torch.distributed import _functional_collectives as collectives

    with collectives.allow_inflight_collective_as_graph_input_ctx():
        yield


def wait_tensor(tensor):
    return torch.ops._c10d_functional.wait_tensor(tensor)


def registered():
    return torch._C._distributed_c10d._get_work_registry_size()


def test_a_call_writes_a_result_in_flight(agent, group, in_flight):
    before, result = registered(), functional(group, filled(1))
    work = direct(group, result, filled(1))
    agent.commit(3)
    agent.commit(5)
    assert work.wait() and (result + 0).tolist() == [5] * 8 and registered() == before


def test_calls_on_parts_of_a_result_do_not_wait(agent, group, other_agent, other, in_flight):
    result = functional(group, filled(1))
    agent.commit(3)
    result.trigger_wait()
    first, second = (
        direct(group, result[:4], filled(1)[:4]),
        direct(other, result[4:], filled(1)[:4]),
    )
    other_agent.commit(5)
    assert second.wait() and not first.is_completed()
    threading.Timer(0.1, agent.commit).start()
    assert (result[:] + 0).tolist() == [7] * 4 + [5] * 4


def test_a_call_on_none_of_a_results_bytes_does_not_wait(agent, group, other_agent, other):
    result = functional(group, filled(1))
    for each in group, other:
        work = direct(each, filled(0)[:0], result[:0])
    other_agent.commit()
    assert work.wait()
    threading.Timer(0.1, agent.commit).start()
    assert (result + 0).tolist() == [7] * 8
    agent.commit()


def test_a_wait_is_for_its_own_call_alone(agent, group, other_agent, other, in_flight):
    """The other is registered by PyTorch, as an in-place functional collective is."""
    whole = torch.zeros(16, dtype=torch.uint8)
    torch._C._distributed_c10d._set_allow_inflight_collective_as_graph_input(False)
    torch._C._distributed_c10d._register_work(whole, slow := direct(other, whole[8:], filled(1)))
    torch._C._distributed_c10d._set_allow_inflight_collective_as_graph_input(True)
    work = direct(group, whole[:8], filled(1))
    agent.commit()
    (late := threading.Timer(3, other_agent.commit)).start()
    assert work.wait() and not slow.is_completed()
    late.cancel()
    threading.Timer(0.1, other_agent.commit).start()
    assert wait_tensor(whole).tolist() == [7] * 16


def test_a_call_that_is_repeated_in_another_group_succeeds(
    agent, group, other_agent, other, in_flight
):
    failing = direct(group, tensor := filled(0), filled(1))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        failing.wait()
    work = direct(other, tensor, filled(1))
    other_agent.commit()
    assert work.wait() and tensor.tolist() == [7] * 8
    assert wait_tensor(tensor).tolist() == [7] * 8


def test_a_reduce_is_waited_for_where_it_only_reads(agent, group, in_flight):
    work = group.reduce(tensor := torch.ones(2), root=1)
    (late := threading.Timer(0.3, agent.commit)).start()
    wait_tensor(tensor)
    has_ended = work.is_completed()
    late.join()
    assert has_ended


def test_a_failed_result_is_never_passed_on_or_read(agent, group, other):
    result, first = functional(group, filled(1)), direct(group, filled(0), filled(1))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        first.wait()
    for use in lambda: direct(other, filled(0), result).wait(), lambda: result + 0:
        with pytest.raises(RuntimeError, match="host b is dead"):
            use()


def test_another_backends_result_is_waited_for(agent, group, other):
    from torch.distributed._functional_collectives import AsyncCollectiveTensor

    class Foreign(torch.distributed.Work):
        def wait(self, timeout=None):
            whole[8:] = 9
            return True

    whole = torch.zeros(16, dtype=torch.uint8)
    direct(other, whole[:8], filled(1))
    torch._C._distributed_c10d._register_work(whole, foreign := Foreign())  # noqa: F841
    direct(group, filled(0), AsyncCollectiveTensor(whole[8:]))
    assert sent_by(agent) == [9] * 8


@pytest.mark.parametrize("on_thread", [False, True])
def test_a_result_that_nobody_waits_for_is_freed_by_the_next_call(agent, group, on_thread):
    def pass_on():
        result = functional(group, filled(1))
        kept.extend([weakref.ref(result.elem), direct(group, filled(0), result).get_future()])

    kept = []
    if on_thread:
        (thread := threading.Thread(target=pass_on)).start()
        thread.join()
    else:
        pass_on()
    agent.commit()
    agent.commit()
    kept.pop().wait()
    direct(group, filled(0), filled(1))
    agent.commit()
    eventually(lambda: gc.collect() >= 0 and kept[0]() is None, timeout_s=10)


@pytest.mark.parametrize("is_passed_on", [False, True])
def test_another_backends_call_is_left_to_the_program(agent, group, in_flight, is_passed_on):
    """The backend neither waits for it nor takes it out, whoever put its own call there."""
    waits, before = [], registered()
    foreign = torch._C._distributed_c10d.PythonCallbackWork(lambda _: not waits.append(1))
    if is_passed_on:
        tensor = (result := functional(group, filled(1))).elem
        works = [direct(group, filled(0), result)]
    else:
        tensor = filled(0)
        works = [direct(group, tensor, filled(1)) for _ in range(2)]
    torch._C._distributed_c10d._register_work(tensor, foreign)
    agent.commit()
    agent.commit()
    assert works[-1].wait() and not waits and registered() == before + 1
    wait_tensor(tensor)
    assert waits == [1] and registered() == before


def test_an_error_in_flight_keeps_its_type(agent, group, in_flight):
    direct(group, tensor := filled(0), filled(1))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(CollectiveError, match="host b is dead"):
        wait_tensor(tensor)


@pytest.mark.parametrize("setting", ["mode", "no dispatch", "inference", "meta"])
def test_a_call_is_registered_whatever_the_program_has_set(agent, group, in_flight, setting):
    from torch.utils._python_dispatch import TorchDispatchMode

    class Seeing(TorchDispatchMode):
        def __torch_dispatch__(self, operator, types, args=(), kwargs=None):
            seen.append(operator.namespace)
            return operator(*args, **(kwargs or {}))

    settings = {
        "mode": Seeing,
        "no dispatch": torch._C._DisableTorchDispatch,
        "inference": torch.inference_mode,
        "meta": lambda: torch.device("meta"),
    }
    seen, tensor, data = [], filled(0), filled(1)
    with settings[setting]():
        direct(group, tensor, data)
    threading.Timer(0.1, agent.commit).start()
    assert wait_tensor(tensor).tolist() == [7] * 8 and "c10d" not in seen


def test_no_deprecation_is_shown_even_if_pytorch_always_warns(agent, group, in_flight, capfd):
    torch.set_warn_always(True)
    try:
        work = direct(group, filled(0), filled(1))
        agent.commit()
        assert work.wait() and torch.is_warn_always_enabled()
    finally:
        torch.set_warn_always(False)
    assert "deprecated" not in capfd.readouterr().err
