"""Under `timeweave launch`: both of DeepEP's buffers, against what one process works out."""

import os
import sys
import time
from datetime import timedelta
from itertools import product
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

import timeweave.deep_ep

timeweave.deep_ep.install()

import deep_ep  # noqa: E402
from deep_ep.utils import EventHandle, EventOverlap  # noqa: E402

EXPERTS, TOP_K, WIDTH = 12, 3, 8
MINUTE = timedelta(minutes=1)
rank = int(sys.argv[1:][int(os.environ["RANK"])])
dist.init_process_group("timeweave", rank=rank, timeout=MINUTE)
world, size = dist.group.WORLD, dist.get_world_size()
LOCAL = EXPERTS // size


def draw(seed, popular=EXPERTS):
    """Small integers, so that sums are exact in any order. Some ranks have no tokens."""
    torch.manual_seed(seed)
    counts = [(4 * each + seed) % 7 * 3 for each in range(size)]
    tokens, own = sum(counts), slice(sum(counts[:rank]), sum(counts[: rank + 1]))
    x, scales = torch.randint(-8, 8, (tokens, WIDTH)).bfloat16(), torch.rand(tokens, 2)
    ids = torch.rand(tokens, EXPERTS + 3).topk(TOP_K).indices
    ids[ids >= popular] = -1
    local = torch.where(ids // LOCAL == rank, ids % LOCAL, -1)
    return SimpleNamespace(
        x=x,
        scales=scales,
        ids=ids,
        weights=torch.rand(tokens, TOP_K),
        own=own,
        local=local,
        got=(local >= 0).any(dim=1),
        counts=local[local >= 0].bincount(minlength=LOCAL),
        in_rank=(ids[own, :, None] // LOCAL == torch.arange(size)).any(dim=1),
    )


def same(found, expected):
    assert found.dtype == expected.dtype and found.float().equal(expected.float())


def check_received(b, rows, ids, weights):
    same(rows, b.x[b.got])
    same(ids, b.local[b.got])
    same(weights, (b.weights * (b.local >= 0))[b.got])


def check_sums(b, sums, weights, bias=0):
    same(sums, b.x[b.own] * b.in_rank.sum(dim=1, keepdim=True) + bias)
    same(weights, (b.weights * (b.ids >= 0))[b.own])


def check_first_version(b, is_async):
    buffer, options = deep_ep.Buffer(world, 1 << 20, 0, num_qps_per_rank=4), {}
    if is_async:
        options = {"async_finish": True, "previous_event": EventOverlap(EventHandle())}
    by_rank, by_node, by_expert, in_rank, _ = buffer.get_dispatch_layout(b.ids[b.own], EXPERTS)
    same(in_rank, b.in_rank)
    same(by_rank, b.in_rank.sum(dim=0).int())
    assert by_expert.tolist() == [(b.ids[b.own] == expert).sum() for expert in range(EXPERTS)]

    layout = by_rank, by_node, in_rank, by_expert, b.ids[b.own], b.weights[b.own], 4
    rows, ids, weights, counts, handle, event = buffer.dispatch(
        b.x[b.own], None, *layout, **options
    )
    assert counts == [-(-count // 4) * 4 for count in b.counts.tolist()]
    # With no wait between them: a group's calls are in order.
    bias = b.x[b.own], -2 * b.x[b.own]
    *sums, later = buffer.combine(
        rows, handle, weights, bias, **options | {"previous_event": event}
    )
    pair = b.x[b.own].to(torch.float8_e4m3fn), b.scales[b.own]
    (narrow, scales), *nothing, last = buffer.dispatch(pair, handle=handle, **options)
    with last:
        later.current_stream_wait()
    check_received(b, rows, ids, weights)
    check_sums(b, *sums, -b.x[b.own])
    same(narrow, b.x[b.got].to(torch.float8_e4m3fn))
    same(scales, b.scales[b.got])
    assert nothing == [None] * 4


def ended(returned):
    if isinstance(returned, EventOverlap):
        return returned.current_stream_wait()
    returned[-1].current_stream_wait()
    return returned[:-1]


def check_second_version(b, is_async, is_deferred, do_expand):
    hint = deep_ep.ElasticBuffer.get_buffer_size_hint(world, 64, WIDTH, num_topk=TOP_K)
    buffer = deep_ep.EPBuffer(world, hint, 64, WIDTH, deterministic=True, allow_hybrid_mode=False)
    options = {"async_with_compute_stream": is_async, "defer_epilogue": is_deferred, "num_sms": 8}
    totals, x = torch.ones(LOCAL, dtype=torch.int32), b.x[b.own].clone().requires_grad_()
    given = x, b.ids[b.own], b.weights[b.own], totals, EXPERTS, 64, 2
    rows, ids, weights, handle = ended(buffer.dispatch(*given, do_expand=do_expand, **options))
    aligned = (b.counts + b.counts % 2).int()
    assert handle.num_recv_tokens_per_expert_list == aligned.tolist() and handle.num_sms == 8
    assert totals.tolist() == (b.counts + 1).tolist() and not rows.requires_grad
    same(ended(buffer.dispatch(x, handle=handle, do_expand=do_expand, **options))[0], rows)
    sums, weight_sums = ended(buffer.combine(rows, handle, weights, **options))
    if not do_expand:
        same(handle.psum_num_recv_tokens_per_expert, aligned.cumsum(0).int())
        check_received(b, rows, ids, weights)
        check_sums(b, sums, weight_sums)
        return
    assert ids is None and len(rows) == aligned.sum()
    for expert, end in enumerate(handle.psum_num_recv_tokens_per_expert):
        tokens, choices = (b.local == expert).nonzero().T
        same(rows[end - len(tokens) : end], b.x[tokens])
        same(weights[end - len(tokens) : end], b.weights[tokens, choices])
    same(sums, b.x[b.own] * (b.ids[b.own] >= 0).sum(dim=1, keepdim=True))
    same(weight_sums, (b.weights * (b.ids >= 0))[b.own])


def check_that_a_deferred_dispatch_waits_for_nobody():
    b, buffer, store = draw(1), deep_ep.ElasticBuffer(world), world.get_group_store()
    options = {"num_experts": EXPERTS, "async_with_compute_stream": True, "defer_epilogue": True}
    if rank:
        store.wait(["started"], MINUTE)
    with torch.inference_mode():
        given = b.x[b.own], b.ids[b.own], b.weights[b.own]
        events = [buffer.dispatch(*given, **options) for _ in range(3)]
        store.set("started", "")
        for event in events:
            check_received(b, *event.wait()[:3])


def check_that_outputs_in_flight_are_read_only_once_they_are_written():
    """Rank 0 passes them on while the others are late."""
    b, buffer, options = draw(3), deep_ep.ElasticBuffer(world), {"async_with_compute_stream": True}
    x, ids, weights = b.x[b.own], b.ids[b.own], b.weights[b.own]
    handle = buffer.dispatch(x, ids, weights, num_experts=EXPERTS, do_expand=True)[3]
    time.sleep(0.2 * bool(rank))
    rows, _, row_weights, _, _ = buffer.dispatch(
        x, None, 3 * weights, handle=handle, do_expand=True, **options
    )
    same(ended(buffer.combine(rows, handle, row_weights, **options))[1], 3 * weights * (ids >= 0))

    handle = buffer.dispatch(x, ids, num_experts=EXPERTS)[3]
    time.sleep(0.2 * bool(rank))
    row_ids = buffer.dispatch(x, handle=handle, **options)[1]
    same(deep_ep.Buffer(world).get_dispatch_layout(row_ids, EXPERTS)[2][:LOCAL], b.counts.int())


def check_that_a_bias_is_read_only_once_another_group_has_summed_it(is_async):
    """As a shared expert's output is. Rank 2 joins that sum late, and has no bias itself."""
    b, buffer, other = draw(3), deep_ep.Buffer(world), dist.new_group(timeout=MINUTE)
    x, counts = b.x[b.own], buffer.get_dispatch_layout(b.ids[b.own], EXPERTS)[2]
    rows, *_, handle, _ = buffer.dispatch(x, num_tokens_per_expert=counts, topk_idx=b.ids[b.own])
    shared = torch.ones_like(b.x)
    if rank == 2:
        event = buffer.combine(rows, handle, async_finish=True)[2]
        time.sleep(0.3)
        dist.all_reduce(shared, group=other)
        event.current_stream_wait()
        return
    shared = functional.all_reduce(shared, "sum", other)
    sums = ended(buffer.combine(rows, handle, bias=shared[b.own], async_finish=is_async))[0]
    same(sums, x * b.in_rank.sum(dim=1, keepdim=True) + size)


def check_that_a_failed_combine_marks_its_sums():
    buffer, ids = deep_ep.ElasticBuffer(dist.new_group(timeout=MINUTE)), torch.arange(EXPERTS)[None]
    rows, _, _, handle, _ = buffer.dispatch(ids.float(), ids, num_experts=EXPERTS)
    sums, _, event = buffer.combine(rows[:, rank == 1 :], handle, async_with_compute_stream=True)
    with pytest.raises(RuntimeError, match=r"do not match.*rank 1"):
        event.current_stream_wait()
    assert sums.isnan().all()


def check_mistake(message, is_async=False, **odd):
    buffer, ids = deep_ep.ElasticBuffer(dist.new_group(timeout=MINUTE)), torch.arange(EXPERTS)[None]
    usual = {"x": ids.float(), "topk_idx": ids, "num_experts": EXPERTS}
    with pytest.raises(RuntimeError, match=message) as raised:
        given = usual | (odd if rank == 1 else {})
        ended(buffer.dispatch(**given, async_with_compute_stream=is_async))
    assert "rank 1" in str(raised.value)


def check_refusals():
    with pytest.raises(NotImplementedError, match="serving"):
        deep_ep.Buffer(world, low_latency_mode=True)
    with pytest.raises(NotImplementedError, match="serving"):
        deep_ep.Buffer(world).low_latency_dispatch(torch.ones(1, 1))
    with pytest.raises(timeweave.InputError, match="whose backend is timeweave"):
        deep_ep.Buffer(dist.new_group(backend="gloo"))
    with pytest.raises(ImportError):
        from deep_ep import HybridEPBuffer  # noqa: F401


def check_that_operators_for_cuda_are_offered_on_the_cpu():
    """As torchtitan defines its own."""
    library = torch.library.Library("deepep", "FRAGMENT")
    library.define("combine(Tensor x) -> Tensor")
    library.impl("combine", lambda x: x + 1, "CUDA")
    deep_ep.ElasticBuffer(world)
    assert torch.ops.deepep.combine(torch.ones(1)) == 2


def check_that_a_combine_reads_weights_only_after_its_previous_event():
    buffer, batch = deep_ep.ElasticBuffer(world), draw(3)
    x, ids, weights = (each[batch.own] for each in (batch.x, batch.ids, batch.weights))
    handle = buffer.dispatch(x, ids, weights, num_experts=EXPERTS, do_expand=True)[3]
    time.sleep(0.5 * (rank == 2))  # so that the others' dispatch cannot have ended
    rows, _, sent, _, event = buffer.dispatch(
        x, topk_weights=weights + 1, handle=handle, do_expand=True, async_with_compute_stream=True
    )
    _, sums, _ = buffer.combine(rows, handle, topk_weights=sent, previous_event=event)
    assert torch.equal(sums, (weights + 1) * (ids >= 0))


for batch in draw(0), draw(3), draw(5, popular=LOCAL):
    for is_async in False, True:
        check_first_version(batch, is_async)
    for mode, do_expand in product([(False, False), (True, False), (True, True)], (False, True)):
        check_second_version(batch, *mode, do_expand)
check_that_a_deferred_dispatch_waits_for_nobody()
check_that_outputs_in_flight_are_read_only_once_they_are_written()
check_that_a_failed_combine_marks_its_sums()
check_that_a_combine_reads_weights_only_after_its_previous_event()
for is_async in False, True:
    check_that_a_bias_is_read_only_once_another_group_has_summed_it(is_async)
    check_mistake(r"is 99", is_async, topk_idx=torch.tensor([[99]]))
    check_mistake("do not match", is_async, num_experts=2 * EXPERTS)
check_mistake("not what dispatch returned", topk_idx=None, handle=())
check_mistake("needs async_with_compute_stream", defer_epilogue=True)
check_refusals()
check_that_operators_for_cuda_are_offered_on_the_cpu()
dist.barrier()
dist.destroy_process_group()
