"""One of four ranks that make the rarer calls that Gloo takes, and messages that wait in line."""

import os
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from torch.distributed._functional_collectives import allow_inflight_collective_as_graph_input_ctx
from torch.testing._internal.two_tensor import TwoTensor

from timeweave.client.torch import experts
from timeweave.client.torch.backend import probes

dist.init_process_group("timeweave", timeout=timedelta(minutes=2))
rank, size = dist.get_rank(), dist.get_world_size()
right, left = (rank + 1) % size, (rank - 1) % size


def data(length=4):
    return torch.arange(float(length)) + rank


def each():
    return [data() for _ in range(size)]


def compiled_messages(group):
    def exchange(x, y):
        ops = [dist.P2POp(dist.isend, x, right, group), dist.P2POp(dist.irecv, y, left, group)]
        for work in dist.batch_isend_irecv(ops):
            work.wait()
        return y + 1

    with torch._dynamo.config.patch(enable_p2p_compilation=True):
        return torch.compile(exchange, fullgraph=True, backend="aot_eager")(data(), data())


def lazy_views(group):
    x, out = torch.complex(data(), data()).conj(), torch.zeros(1, dtype=torch.complex64)
    dist.reduce_scatter_single(out, x, group=group)
    dist.all_gather_single(gathered := torch.zeros(4 * size), x.imag, group=group)
    return out, gathered


def sparse_in_inference_mode(group):
    with torch.inference_mode():
        dist.all_reduce(x := data().to_sparse(), group=group)
        return x.to_dense()


def numbers_from_tensors(group):
    tag, out = torch.tensor(3), data()
    works = group.send([data()], torch.tensor(right), tag), group.recv([out], left, tag)
    assert all(work.wait() for work in works)
    return out


def keywords_and_futures(group):
    at_root = each() if rank == 1 else []
    calls = [
        lambda: group.allreduce(tensor=data(), op=dist.ReduceOp.MAX),
        lambda: group.broadcast(tensor=data(), root=1),
        lambda: group.allgather(output_tensors=each(), input_tensor=data()),
        lambda: group.gather(output_tensors=at_root, input_tensor=data(), root=1),
        lambda: group.scatter(output_tensor=data(), input_tensors=at_root, root=1),
        lambda: group.allreduce_coalesced(tensors=each()),
        lambda: group.alltoall_base(data(), data(), output_split_sizes=[], input_split_sizes=[]),
        lambda: group.barrier(),
    ]
    values = [call().get_future().wait() or [] for call in calls]
    (reduced,) = group.reduce(tensor=data(), root=1).get_future().wait()
    group.reduce_scatter(output=(first := data()), input=each()).wait()
    group._reduce_scatter_base(outputTensor=(second := data(1)), inputTensor=data()).wait()
    return values, reduced if rank == 1 else reduced.shape, first, second


def wrapped_tensors(group):
    def summed(tensor):
        dist.all_reduce(tensor := tensor.detach().clone(), group=group)
        dist.broadcast(tensor, 1, group)
        return tensor

    if group is not gloo:  # whose own result for the second of the two varies
        pair, total = summed(TwoTensor(data(), 2 * data())), 4 * torch.arange(4.0) + 6
        assert pair.a.equal(total) and pair.b.equal(2 * total)
    gradient = torch.func.grad(lambda x: (x * summed(x)).sum())(data())
    shape = summed(data().to("meta")).shape
    return gradient, torch.func.functionalize(summed)(data()), shape


def eager_calls_as_a_graphs_inputs(group):
    with allow_inflight_collective_as_graph_input_ctx():
        time.sleep(0.1 * rank)
        dist.all_reduce(total := data(), group=group, async_op=True)
        doubled = 2 * torch.ops._c10d_functional.wait_tensor(total)
        dist.all_reduce(total, group=group, async_op=True).wait()
    return doubled, torch._C._distributed_c10d._get_work_registry_size()


def a_split_group_outlives_its_parent():
    parent = dist.new_group()
    child = parent.split_group(list(range(size)), group_name="child")
    dist.barrier(parent)
    dist.destroy_process_group(parent)
    child.allreduce(total := torch.ones(1)).wait()
    assert total.item() == size
    child.shutdown()


def half_floats_are_rounded_once():
    for dtype, terms in (torch.bfloat16, [256, 1, 1, 2]), (torch.float16, [6e4, 6e4, -6e4, -6e4]):
        dist.all_reduce(sparse := torch.tensor([terms[rank]], dtype=dtype).to_sparse())
        listed = [torch.tensor([term * (rank == 0)], dtype=dtype) for term in terms]
        dist.group.WORLD.allreduce(listed).wait()
        assert sparse.dtype == dtype and sparse.to_dense().item() == listed[1].item() == sum(terms)


def a_call_that_says_it_is_awaited_goes_on_by_itself():
    """Rank 0 is late for a meeting inside its host, and then waits for something else."""
    pair, options = dist.new_group([0, 1]), dist.AllreduceOptions()
    options.asyncOp = False
    if rank < 2:
        for _ in range(3):
            dist.barrier(pair)
        time.sleep(0.3 * (rank == 0))
        work = pair.allreduce([data()], options)
        if rank == 0:
            dist.recv(data(), 1)
        work.wait()
        if rank == 1:
            dist.send(data(), 0)


def lazy_views_are_written():
    x = torch.complex(data(), data())
    dist.group.WORLD.allreduce(x.conj())
    dist.broadcast(x.conj().imag, 0)
    total = size * torch.arange(4.0) + sum(range(size))
    assert x.equal(torch.complex(total, total))


def columns_are_exchanged():
    grid = torch.full((4, 6), rank)
    works = dist.isend(grid[:, 1], right), dist.irecv(grid[:, 0], left)
    assert all(work.wait() for work in works) and grid[:, 0].tolist() == [left] * 4


def a_queued_receive_holds_up_no_other(source):
    x, works = torch.ones(4), []
    if rank == 0:
        works = dist.isend(x, 1), dist.irecv(x, 1)
        assert dist.recv(data(), source) == 2
    elif rank == 2:
        dist.send(data(), 0)
    dist.barrier()
    if rank == 1:
        dist.recv(x, 0)
        dist.send(2 * x, 0)
    assert all(work.wait() for work in works) and x[0] == 1 + (rank == 0)


def a_messages_timeout_reaches_its_future():
    group = dist.new_group(timeout=timedelta(milliseconds=1))
    if rank == 0:
        with pytest.raises(RuntimeError, match="late: the receive from rank 3"):
            dist.irecv(data(), 3, group).get_future().wait()
    dist.barrier()


def a_queued_send_hears_of_its_own_peers_exit():
    """Rank 3 leaves first, which is no fault of a message to rank 2."""
    group, x = dist.new_group(), data()
    dist.barrier(group)
    if rank == 0:
        receive, send = dist.irecv(x, 1, group), dist.isend(x, 2, group)
    if rank == 3:
        dist.destroy_process_group(group)
    while rank == 0 and not group.timeweave.failure:
        time.sleep(0.05)
    time.sleep(0.6)
    assert rank or not send.is_completed()
    dist.barrier()
    if rank == 2:
        dist.destroy_process_group(group)
    if rank == 0:
        for work in send, receive:
            with pytest.raises(RuntimeError, match="rank 2"):
                work.wait()
    dist.barrier()


def a_group_is_destroyed_with_a_send_in_line():
    group, x, probes.PATIENCE_S = dist.new_group(), data(), 0
    if rank == 0:
        receive, send = dist.irecv(x, 1, group), dist.isend(x, 2, group)
        time.sleep(0.3)
        dist.destroy_process_group(group)
        for work in send, receive:
            with pytest.raises(RuntimeError):
                work.wait()
    dist.barrier()


def diagnostics():
    pair = dist.new_group([2, 3])
    if rank == 2:
        with pytest.raises(RuntimeError, match=r"Rank 2 timed out .* Rank 3 failed"):
            dist.monitored_barrier(pair, timedelta(milliseconds=100))
    os.environ["TORCH_DIST_NAN_CHECK"] = "1"
    x, ids = torch.full((4, 1), torch.nan if rank == 1 else 0.0), torch.zeros(4, 1, dtype=int)
    for call in (
        lambda group: experts.dispatch(x, ids, ids.float(), num_experts=size, group=group),
        lambda group: dist.all_reduce(x * 1j, group=group),
        lambda group: dist.all_reduce(x.to_sparse(), group=group),
    ):
        with pytest.raises(RuntimeError, match=r"rank 1 .* NaN"):
            call(dist.new_group())


def timeouts_in_seconds():
    group = dist.new_group()
    time.sleep(0.2 * (rank == 0))
    assert dist.all_reduce(data(), group=group, async_op=True).wait(50.0)
    group.set_timeout(40.0)
    dist.distributed_c10d._set_pg_timeout(30.5, group)
    with pytest.raises(TypeError, match="a timedelta or a number of seconds"):
        group.set_timeout("1")
    assert group.options._timeout == timedelta(seconds=30.5)
    group.monitored_barrier(50.0)
    dist.monitored_barrier(group, 50.0)
    part = group.split_group(range(size), timeout=20.0)
    assert part.options._timeout == timedelta(seconds=20)
    group.merge_remote_group(group.get_group_store(), size, 50.0).barrier(50.0).wait(float("inf"))
    if rank == 0:
        with pytest.raises(RuntimeError, match=r"timeout of 0\.1 s ran out"):
            dist.all_reduce(data(), group=part, async_op=True).wait(0.1)
    dist.barrier()


def subnormal_sums():
    """Rank 0 flushes them to zero, in a group across hosts and in one inside its own."""
    terms = torch.tensor([1.5e-38, -1.2e-38, 0, 0])
    expected = terms.sum().view(torch.int32).item()
    groups = dist.group.WORLD, dist.new_group([0, 1])
    torch.set_flush_denormal(rank == 0)
    for group in groups[: 1 + (rank < 2)]:
        for length in 1, 1, 1, 1 << 16:
            dist.all_reduce(total := terms[rank].repeat(length), group=group)
            assert (total.view(torch.int32) == expected).all()
    torch.set_flush_denormal(False)


torch.set_num_threads(1)
gloo = dist.new_group(backend="gloo")
for call in (
    *(compiled_messages, lazy_views, sparse_in_inference_mode),
    *(numbers_from_tensors, keywords_and_futures, wrapped_tensors),
    eager_calls_as_a_graphs_inputs,
):
    torch.testing.assert_close(call(dist.group.WORLD), call(gloo), rtol=0, atol=0)
a_split_group_outlives_its_parent()
half_floats_are_rounded_once()
a_call_that_says_it_is_awaited_goes_on_by_itself()
lazy_views_are_written()
columns_are_exchanged()
a_queued_receive_holds_up_no_other(source=2)
a_queued_receive_holds_up_no_other(source=None)
a_messages_timeout_reaches_its_future()
a_queued_send_hears_of_its_own_peers_exit()
a_group_is_destroyed_with_a_send_in_line()
timeouts_in_seconds()
subnormal_sums()
diagnostics()
dist.barrier()
dist.destroy_process_group()
