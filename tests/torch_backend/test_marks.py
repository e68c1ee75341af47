"""Nothing is written to a tensor, and its memory does not move, once that is the wrong time."""

import pickle
import threading
import time

import pytest

from tests.torch_backend import test_queued
from tests.torch_backend.test_in_flight import (  # noqa: F401
    KINDS,
    agent,
    direct,
    filled,
    group,
    listed,
    other_agent,
)
from tests.torch_backend.test_queued import other  # noqa: F401
from tests.waiting import eventually
from timeweave.agent import ipc

torch = pytest.importorskip("torch")

pytestmark = test_queued.pytestmark
# ruff: noqa: F811

LENGTH = 1 << 18  # of a tensor in shared memory


def shared(value):
    from timeweave.client.torch import empty

    return empty(LENGTH, dtype=torch.uint8).fill_(value)


@pytest.fixture
def slow_marks(monkeypatch):
    """On any thread but the program's."""
    from timeweave.client.torch.ordering.work import Work

    def mark(work, stock=Work._mark):
        time.sleep(0.1 * (threading.current_thread() is not threading.main_thread()))
        stock(work)

    monkeypatch.setattr(Work, "_mark", mark)


@pytest.mark.parametrize("way", ["wait", "future", "refusal", "abort", "destroy"])
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("is_queued", [False, True])
def test_no_mark_follows_the_error(agent, group, slow_marks, way, kind, is_queued):
    first, outs = direct(group, middle := filled(0), filled(1)), [filled(0), filled(0)]
    works = [kind(group, out, middle if is_queued else filled(1)) for out in outs]
    future = first.get_future() if way == "future" else None
    agent.send(ipc.Failed("host b is dead"))
    if way in ("abort", "destroy"):
        group.abort() if way == "abort" else group.shutdown()
    else:
        with pytest.raises(RuntimeError, match="host b is dead"):
            (group.barrier() if way == "refusal" else future or first).wait()
    assert all(out.tolist() == [255] * 8 for out in outs)
    for out in outs:
        out.fill_(3)
    assert all(work.exception() for work in works)
    group.shutdown()
    assert all(out.tolist() == [3] * 8 for out in outs)


def test_destroying_a_group_marks_nothing_again(agent, group):
    direct(group, out := filled(0), filled(1))
    agent.send(ipc.Failed("host b is dead"))
    eventually(lambda: out.tolist() == [255] * 8, timeout_s=10)
    out.fill_(3)
    group.shutdown()
    assert out.tolist() == [3] * 8


@pytest.mark.parametrize("first", KINDS)
@pytest.mark.parametrize("second", KINDS)
def test_a_failure_keeps_another_groups_result_until_its_wait(
    agent, group, other_agent, other, first, second
):
    work = first(group, out := filled(0), filled(1))
    agent.commit()
    eventually(work.poll, timeout_s=10)
    later = second(other, out, filled(2))
    other_agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        later.wait()
    assert work.wait() and out.tolist() == [7] * 8


def test_a_blocking_call_holds_its_memory(agent, group):
    out, options = filled(0), torch.distributed.AllToAllOptions()
    options.asyncOp = False

    def meddle():
        eventually(lambda: agent.group._channel.ledger.open, timeout_s=10)
        threading.Timer(0.2, agent.commit).start()
        out.share_memory_()

    (thread := threading.Thread(target=meddle)).start()
    group.all_to_all_single(out, filled(1), [], [], options).wait()
    thread.join()
    assert out.tolist() == [7] * 8


def test_a_call_holds_the_memory_of_a_subclass(agent, group):
    class Tagged(torch.Tensor):
        pass

    work = direct(group, out := filled(0).as_subclass(Tagged), filled(1))
    threading.Timer(0.2, agent.commit).start()
    out.untyped_storage().resize_(16)
    assert work.has_ended and out.tolist() == [7] * 8


def test_a_numpy_view_pins_shared_memory():
    view = (tensor := shared(3)).numpy()
    with pytest.raises(RuntimeError, match="not resizable"):
        tensor.untyped_storage().resize_(0)
    del tensor
    assert shared(4).eq(4).all() and (view == 3).all()


def test_a_numpy_view_that_is_taken_during_a_call_pins_its_memory(agent, group):
    work = direct(group, filled(0), data := filled(1))
    view = data.numpy()
    agent.commit()
    work.wait()
    with pytest.raises(RuntimeError, match="not resizable"):
        data.untyped_storage().resize_(0)
    assert view.tolist() == [1] * 8


def test_compiled_code_frees_a_shared_tensor_and_views_another():
    @torch.compile(backend="eager", fullgraph=True)
    def use_and_free(tensor, small):
        doubled = 2 * tensor
        tensor.untyped_storage().resize_(0)
        return doubled, small.numpy() + 1

    doubled, array = use_and_free(tensor := shared(3), filled(1))
    assert doubled.eq(6).all() and array.tolist() == [2] * 8
    assert not tensor.untyped_storage().nbytes()


def test_a_read_outside_any_call_waits_for_another_backends_result():
    from torch.distributed._functional_collectives import AsyncCollectiveTensor

    from timeweave.client.torch.deep_ep.exchange import values_of

    class OtherBackends(torch.distributed.Work):
        def wait(self, timeout=None):
            return bool(out.fill_(7).any())

    torch._C._distributed_c10d._register_work(out := filled(0), work := OtherBackends())
    assert values_of(AsyncCollectiveTensor(out)).tolist() == [7] * 8 and work


def test_a_long_queue_fails_without_comparing_every_pair(agent, group, monkeypatch):
    from timeweave.client.torch.ordering import order
    from timeweave.client.torch.ordering.unfinished import Unfinished

    stock, walks = Unfinished.__iter__, []
    monkeypatch.setattr(order, "MARKING_S", 60)
    works = [direct(group, filled(0), filled(1)) for _ in range(1500)]
    monkeypatch.setattr(Unfinished, "__iter__", lambda it: walks.append(0) or stock(it))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        works[0].wait()
    assert all(work.has_ended for work in works) and len(walks) < 10
    assert all(work.outs[0].tolist() == [255] * 8 for work in works)


def test_a_new_calls_wait_does_not_raise_an_old_calls_error(agent, group, other_agent, other):
    """As in Inductor's code, which sums in place and stops at the first wait that raises."""
    register, wait = (
        torch._C._distributed_c10d._register_work,
        torch.ops._c10d_functional.wait_tensor,
    )
    outs = filled(0), filled(0), filled(0)
    for out in outs:
        register(out, direct(group, out, filled(1)))
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        wait(outs[0])
    register(outs[1], direct(other, outs[1], filled(1)))
    other_agent.commit()
    assert wait(outs[1]).tolist() == [7] * 8
    with pytest.raises(RuntimeError, match="host b is dead"):
        wait(outs[2])


def test_a_slow_queue_neither_marks_late_nor_holds_up_the_error(agent, group, monkeypatch):
    from timeweave.client.buffers import marks
    from timeweave.client.torch.ordering import order

    stock, marked = marks.mark, []
    monkeypatch.setattr(marks, "mark", lambda *it: (time.sleep(0.05), stock(*it), marked.append(0)))
    monkeypatch.setattr(order, "MARKING_S", 0.1)
    works = [direct(group, filled(0), filled(1)) for _ in range(500)]
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(RuntimeError, match="host b is dead"):
        works[0].wait()
    assert all(work.has_ended for work in works) and len(marked) < 400


def test_the_wrapper_of_numpy_changes_no_program():
    class Halved(torch.Tensor):
        @classmethod
        def __torch_function__(cls, function, types, args=(), kwargs=None):
            return {torch._C.TensorBase.numpy: "its own"}[function]

    tensor = shared(3)
    assert tensor.as_subclass(Halved).numpy() == "its own"
    assert pickle.loads(pickle.dumps(torch.Tensor.numpy))(tensor)[0] == 3
    twice = torch.compile(lambda it: 2 * torch.Tensor.numpy(it), backend="eager", fullgraph=True)
    assert twice(filled(2)).tolist() == [4] * 8
