"""Under `timeweave launch`: DeepEP's arguments are honoured or refused. Prints the faults."""

import json
import time
import traceback
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist

from timeweave import CollectiveError, deep_ep
from timeweave.client.torch import experts

TIMEOUT = timedelta(seconds=40)
dist.init_process_group("timeweave", timeout=2 * TIMEOUT)
rank, size = dist.get_rank(), dist.get_world_size()
EVERYONE = torch.arange(size).repeat(3, 1)
BACKGROUND = {"async_with_compute_stream": True}
MODES = {}, BACKGROUND, BACKGROUND | {"defer_epilogue": True}


def ended(returned):
    if isinstance(returned, deep_ep.EventOverlap):
        return returned.wait()
    returned[-1].wait()
    return returned[:-1]


def spread(buffer, x, **options):
    rows, _, _, handle, _ = buffer.dispatch(x, EVERYONE, num_experts=size, **options)
    return rows, handle


def layout_of(buffer, ids):
    by_rank, _, by_expert, in_rank, _ = buffer.get_dispatch_layout(ids, size)
    names = "num_tokens_per_rank", "num_tokens_per_expert", "is_token_in_rank"
    return dict(zip(names, (by_rank, by_expert, in_rank), strict=True))


def a_layouts_event_follows_the_previous_one(new_group):
    buffer = deep_ep.Buffer(new_group())
    layout = layout_of(buffer, EVERYONE)
    rows, *_, handle, _ = buffer.dispatch(torch.ones(3, 4), topk_idx=EVERYONE, **layout)
    for factor, is_async in (3, False), (5, True):
        time.sleep(0.3 * bool(rank))
        sums, _, event = buffer.combine(factor * rows, handle, async_finish=True)
        last = buffer.get_dispatch_layout(EVERYONE, size, event, is_async)[-1]
        if is_async:
            last.wait()
        assert (sums == factor * size).all()


def a_deferred_combine_reads_its_bias_at_the_wait(new_group):
    buffer, bias = deep_ep.ElasticBuffer(new_group()), torch.zeros(3, 4)
    event = buffer.combine(*spread(buffer, torch.ones(3, 4)), bias=bias, **MODES[2])
    spread(buffer, torch.ones(3, 4))
    bias.fill_(1)
    other = new_group()
    time.sleep(0.3 * bool(rank))
    dist.all_reduce(bias, group=other, async_op=True)
    assert (event.wait()[0] == 2 * size).all()


def biases_are_rounded_once(new_group):
    buffer = deep_ep.ElasticBuffer(new_group())
    for mode in MODES:
        for dtype, value, large in (torch.bfloat16, 1, 4096), (torch.float16, 8000, 40000):
            x = torch.full((3, 4), value, dtype=dtype)
            bias = torch.full_like(x, large), torch.full_like(x, -large)
            assert ended(buffer.combine(*spread(buffer, x), bias=bias, **mode))[0].equal(size * x)


def a_layout_that_is_not_the_ids_is_refused(new_group):
    fewer = EVERYONE.clone()
    fewer[1] = -1
    for name, odd in layout_of(deep_ep.Buffer(dist.group.WORLD), fewer).items():
        buffer = deep_ep.Buffer(new_group())
        layout = layout_of(buffer, EVERYONE) | ({name: odd} if rank == 1 else {})
        with pytest.raises(CollectiveError, match=name):
            buffer.dispatch(torch.ones(3, 4), topk_idx=EVERYONE, **layout)


def a_single_reduction_rounds_once(new_group):
    buffer = deep_ep.ElasticBuffer(new_group(), allow_multiple_reduction=False)
    x, ids = torch.ones(1, 4, dtype=torch.bfloat16), torch.arange(2 * size)[None]
    rows, _, _, handle, _ = buffer.dispatch(x, ids, num_experts=2 * size, do_expand=True)
    rows[:size] = 1024
    for mode in MODES:
        sums, _ = ended(buffer.combine(rows, handle, bias=-1024 * size * x, **mode))
        assert sums.dtype == x.dtype and (sums == size).all()


def lazy_views_keep_their_signs(new_group):
    def minus_ones(count):
        return torch.full((count, 4), 1j).conj().imag

    buffer = deep_ep.ElasticBuffer(new_group())
    for mode in MODES:
        given = minus_ones(3), EVERYONE, minus_ones(3)
        rows, ids, weights, handle = ended(buffer.dispatch(*given, num_experts=size, **mode))
        assert (rows == -1).all() and (weights[ids >= 0] == -1).all()
        given = minus_ones(len(rows)), handle, minus_ones(len(rows)), minus_ones(3)
        sums, weights = ended(buffer.combine(*given, **mode))
        assert (sums == -size - 1).all() and (weights == -1).all()


def each_weight_comes_from_its_experts_rank(new_group):
    buffer, ids = deep_ep.ElasticBuffer(new_group()), torch.tensor([[2, 0, -1], [1, 3, 2]])
    rows, _, _, handle, _ = buffer.dispatch(torch.ones(2, 4), ids, num_experts=size)
    for mode in MODES:
        weights = torch.full((len(rows), 3), rank + 1.0)
        assert ended(buffer.combine(rows, handle, weights, **mode))[1].equal(ids + 1.0)


def a_handle_counts_no_token_again(new_group):
    buffer, totals = deep_ep.ElasticBuffer(new_group()), torch.zeros(1, dtype=torch.int32)
    _, handle = spread(buffer, torch.ones(3, 4), cumulative_local_expert_recv_stats=totals)
    buffer.dispatch(torch.ones(3, 4), handle=handle, cumulative_local_expert_recv_stats=totals)
    assert totals == 3 * size


def a_layout_that_is_not_the_handles_is_refused(new_group):
    for odd in {"do_expand": False}, {"expert_alignment": 2}, {"num_experts": 2 * size}:
        buffer = deep_ep.ElasticBuffer(new_group())
        _, handle = spread(buffer, torch.ones(3, 4), do_expand=True)
        with pytest.raises(CollectiveError, match=next(iter(odd))):
            buffer.dispatch(torch.ones(3, 4), handle=handle, **{"do_expand": True} | odd)
    route = experts.dispatch(torch.ones(3, 4), EVERYONE, num_experts=size, group=new_group())[3]
    with pytest.raises(CollectiveError, match="num_experts"):
        experts.dispatch(torch.ones(3, 4), handle=route, num_experts=2 * size)


def a_handle_keeps_its_own_ids(new_group):
    buffer, ids = deep_ep.ElasticBuffer(new_group()), EVERYONE.clone()
    handle = buffer.dispatch(torch.ones(3, 4), ids, num_experts=size, do_handle_copy=True)[3]
    ids.fill_(-1)
    assert handle.topk_idx.equal(EVERYONE)


def weights_on_some_ranks_fail_all(new_group):
    buffer = deep_ep.ElasticBuffer(new_group())
    rows, handle = spread(buffer, torch.ones(3, 4))
    with pytest.raises(CollectiveError, match="do not match"):
        buffer.combine(rows, handle, torch.ones(len(rows), size) if rank else None)


def what_is_missing_is_refused_by_name(new_group):
    buffer = deep_ep.ElasticBuffer(group := new_group())
    rows, handle = spread(buffer, torch.ones(3, 4))
    uses = {
        "use_fp32_output": lambda: buffer.combine(rows, handle, use_fp32_output=True),
        "previous_event": lambda: buffer.combine(rows, handle, None, None, 0, 0, None, False),
        "resize": lambda: buffer.resize(1, 0),
        "recv_src_metadata": lambda: handle.recv_src_metadata,
        "is_sm90_compiled": lambda: deep_ep.Buffer.is_sm90_compiled(),
        "__version__": lambda: deep_ep.__version__,
        "enable_shrink": lambda: deep_ep.Buffer(group, enable_shrink=True),
        "drop_tokens": lambda: deep_ep.ElasticBuffer(group, drop_tokens=True),
    }
    for name, use in uses.items():
        with pytest.raises(NotImplementedError, match=name):
            use()
    assert not hasattr(buffer, "resize")


def a_route_outlives_its_backward_pass(new_group):
    x, weights = torch.ones(3, 4, requires_grad=True), torch.ones(3, size)
    for first_weights in weights, None:  # an operator, and a call in flight
        where = {"num_experts": size, "group": new_group()}
        rows, _, _, first = experts.dispatch(x.exp(), EVERYONE, first_weights, **where)
        experts.combine(rows, first).sum().backward()
        for _ in range(2):
            x.grad, results = None, torch.ones_like(rows, requires_grad=True)
            again, _, _, route = experts.dispatch(x, handle=first)
            experts.combine(3 * again, route).sum().backward()
            experts.combine(results, first).sum().backward()
            experts.combine(results, first, async_op=True).wait().sum().backward()
            assert (x.grad == 3 * size).all() and (results.grad == 2).all()


def padding_reaches_no_gradient(new_group):
    where = {"num_experts": size, "group": new_group(), "by_expert": True, "expert_alignment": 16}
    rows, ids, weights, route = experts.dispatch(
        torch.ones(3, 4), EVERYONE, torch.ones(3, size), **where
    )
    rows[ids < 0] = weights[ids < 0] = torch.nan
    experts.combine(rows.requires_grad_(), route, weights.requires_grad_()).sum().backward()
    assert weights.grad.equal(4.0 * (ids >= 0)) and rows.grad[:, 0].equal(1.0 * (ids >= 0))


def two_uses_of_a_route_go_backward_in_turn(new_group):
    x = torch.ones(3, 4, requires_grad=True)
    first = experts.dispatch(x.exp(), EVERYONE, num_experts=size, group=new_group())
    uses = first, experts.dispatch(x.exp(), handle=first[3])
    for loss in [experts.combine(rows, route).sum() for rows, _, _, route in uses]:
        loss.backward()
    assert x.grad.allclose(2 * size * x.exp())


faults = {}
for name, check in list(globals().items()):
    if getattr(check, "__module__", "") == __name__ and "new_group" in check.__code__.co_varnames:
        try:
            faults[name] = check(lambda: dist.new_group(timeout=TIMEOUT))
        except (Exception, pytest.fail.Exception):
            faults[name] = traceback.format_exc()
        dist.barrier()
dist.all_gather_object(everyones := [None] * size, faults)
if rank == 0:
    print(json.dumps({name: [each[name] for each in everyones if each[name]] for name in faults}))
dist.destroy_process_group()
