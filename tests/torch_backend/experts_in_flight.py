"""Under `timeweave launch`: `async_op`, `handle`, `scales` and `expert_alignment`."""

import os
import sys
from contextlib import contextmanager
from datetime import timedelta
from functools import partial
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from torch.utils.checkpoint import checkpoint

from timeweave.client.torch import experts

EXPERTS, TOP_K, WIDTH = 8, 3, 5
MINUTE = timedelta(minutes=1)
rank = int(sys.argv[1:][int(os.environ["RANK"])])
dist.init_process_group("timeweave", rank=rank, timeout=MINUTE)
size, store = dist.get_world_size(), dist.group.WORLD.get_group_store()
OWN = torch.arange(EXPERTS).chunk(size)[rank]


def draw(seed, popular=EXPERTS):
    """The same on every rank, with another number of tokens for each."""
    torch.manual_seed(seed)
    counts = [(4 * each + seed) % 7 for each in range(size)]
    tokens, own = sum(counts), slice(sum(counts[:rank]), sum(counts[: rank + 1]))
    x, weights, pull = (torch.randn(tokens, n, dtype=float) for n in (WIDTH, TOP_K, WIDTH))
    ids = torch.randint(-1, popular, (tokens, TOP_K))
    return SimpleNamespace(x=x, weights=weights, ids=ids, pull=pull, own=own)


def alone(x, weights, ids, gains):
    return ((x[:, None] * gains[ids]).tanh() * (weights * (ids >= 0))[..., None]).sum(dim=1)


def started(call, blocks, *given, **named):
    if not blocks:
        return call(*given, **named, async_op=True)
    result = call(*given, **named)
    return SimpleNamespace(wait=lambda: result)


def overlapped(batches, gains, alignment=0, blocks=False):
    """Each micro-batch's experts run while the others' tokens travel."""
    layout = {"by_expert": True, "expert_alignment": alignment} if alignment else {}
    dispatch = partial(started, experts.dispatch, blocks, num_experts=EXPERTS, **layout)
    combines = []
    for work in [dispatch(x, ids, weights) for x, weights, ids in batches]:
        rows, ids, weights, route = work.wait()
        if alignment:
            own = gains[OWN].repeat_interleave(route.expert_counts, dim=0)
            given = (rows * own).tanh() + (ids < 0)[:, None], route, weights  # padding is ignored
        else:  # a rank that got no row has no graph for its experts
            given = alone(rows, weights, ids, gains) if len(rows) else rows.detach(), route
        combines.append(started(experts.combine, blocks, *given))
    return [work.wait() for work in combines]


def check_gradients(layer, popular=EXPERTS, trained=("x", "weights", "gains")):
    batches = [draw(seed, popular) for seed in range(3)]
    gains = torch.randn(EXPERTS, WIDTH, dtype=float, requires_grad="gains" in trained)
    leaves = [gains] * gains.requires_grad
    for name in sorted({"x", "weights"} & set(trained)):
        leaves += [getattr(each, name).requires_grad_() for each in batches]
    expected = [alone(each.x, each.weights, each.ids, gains) for each in batches]
    gradients = torch.autograd.grad(expected, leaves, [each.pull for each in batches])

    found = layer([(it.x[it.own], it.weights[it.own], it.ids[it.own]) for it in batches], gains)
    torch.testing.assert_close(found, [y[it.own] for y, it in zip(expected, batches, strict=True)])
    torch.autograd.backward(found, [each.pull[each.own] for each in batches])
    for leaf, gradient in zip(leaves, gradients, strict=True):
        dist.all_reduce(total := torch.zeros_like(leaf) if leaf.grad is None else leaf.grad)
        torch.testing.assert_close(total, gradient)


@contextmanager
def ahead_of_the_others(name):
    """They enter only once rank 0 has called what this gives. A start that waited would hang."""
    if rank:
        store.wait([name], MINUTE)
    yield lambda *_: store.set(name, "")


def check_that_both_passes_return_at_once():
    batch = draw(1)
    x, ids, weights = (each[batch.own] for each in (batch.x, batch.ids, batch.weights))
    with ahead_of_the_others("forward") as release:
        dispatch = partial(experts.dispatch, x.requires_grad_(), ids, weights, num_experts=EXPERTS)
        works = [dispatch(async_op=True) for _ in range(40)]  # more than a group keeps open
        total = dist.all_reduce(count := torch.ones(1), async_op=True)
        assert rank or not works[0].is_completed()
        release()
    assert total.wait() and count == size and works[-1].is_completed()
    rows, _, _, route = works[0].wait()
    assert all(work.wait()[0].equal(rows) for work in works) and works[0].wait()[0] is rows

    work = experts.combine(rows, route, async_op=True)
    meanwhile = torch.ones(1, requires_grad=True) * 2
    loss = work.wait().sum() + meanwhile.sum()
    with ahead_of_the_others("backward") as release:
        meanwhile.register_hook(release)
        loss.backward()
    copies = [len({expert * size // EXPERTS for expert in each} - {-1}) for each in ids.tolist()]
    assert x.grad[:, 0].tolist() == copies


def check_scales_and_alignment(async_op):
    batch = draw(2)
    x, scales = batch.x.to(torch.float8_e4m3fn), batch.pull[:, :2].float()
    layout = {"num_experts": EXPERTS, "by_expert": True, "expert_alignment": 4}
    given = x[batch.own], batch.ids[batch.own]
    torch.use_deterministic_algorithms(True)  # so that rows come in the order of the tokens
    got = started(experts.dispatch, not async_op, *given, scales=scales[batch.own], **layout)
    torch.use_deterministic_algorithms(False)
    (rows, row_scales), ids, weights, route = got.wait()
    assert weights is None and rows.dtype == x.dtype
    parts = (each.split(route.expert_counts.tolist()) for each in (rows.float(), row_scales, ids))
    for expert, *own in zip(OWN, *parts, strict=True):
        tokens = (batch.ids == expert).nonzero()[:, 0]
        padding = -len(tokens) % 4
        for found, whole in zip(own, (x.float(), scales), strict=False):
            assert found.equal(torch.nn.functional.pad(whole[tokens], (0, 0, 0, padding)))
        assert own[2].tolist() == [expert] * len(tokens) + [-1] * padding


def check_that_gradients_reach_8_bit_rows():
    x = torch.ones(1, 4).to(torch.float8_e4m3fn).requires_grad_()
    ids, scales = torch.arange(EXPERTS)[None], torch.full((1, 1), 0.5)
    (rows, scales), *_, route = experts.dispatch(x, ids, num_experts=EXPERTS, scales=scales)
    experts.combine(rows.float() * scales, route).sum().backward()
    assert (x.grad.float() == size / 2).all()


def padded_in_one_graph(batches, gains, async_op=False):
    ys = []
    for x, weights, ids in batches:
        layout = {"by_expert": True, "expert_alignment": 4, "async_op": async_op}
        rows, ids, weights, route = experts.dispatch(x, ids, weights, num_experts=EXPERTS, **layout)
        ys.append(experts.combine((rows * gains[ids]).tanh(), route, weights))
    return ys


def along_a_handle(batches, gains, frozen_route=False):
    """The routing is made for other rows."""
    ys = []
    for x, weights, ids in batches:
        with torch.set_grad_enabled(not frozen_route):
            other = torch.ones(len(x), 1)
            *_, route = experts.dispatch(other, ids, weights.detach(), num_experts=EXPERTS)
        rows, row_ids, row_weights, route = experts.dispatch(x, None, weights, handle=route)
        results = alone(rows, row_weights, row_ids, gains) if len(rows) else rows.detach()
        ys.append(experts.combine(results, route))
    return ys


def check_that_nothing_is_recorded_if_no_rank_trains():
    batch = draw(3)
    given = [(batch.x[batch.own], batch.weights[batch.own], batch.ids[batch.own])]
    for layer in overlapped, along_a_handle:
        assert not layer(given, torch.ones(EXPERTS, WIDTH))[0].requires_grad
        with torch.inference_mode():
            assert not layer(given, torch.ones(EXPERTS, WIDTH))[0].requires_grad


def check_mistake(message, **odd):
    group, ids = dist.new_group(timeout=MINUTE), torch.arange(EXPERTS)[None]
    usual = {"x": ids.float(), "expert_ids": ids, "num_experts": EXPERTS, "group": group}
    later = torch.zeros(size)
    with pytest.raises(RuntimeError, match=message) as raised:
        work = experts.dispatch(**usual | (odd if rank == 1 else {}), async_op=True)
        dist.all_gather_single(later, torch.ones(1), group, async_op=True)
        work.wait()
    assert "rank 1" in str(raised.value)
    with pytest.raises(RuntimeError):
        dist.barrier(group)
    assert not (later == 1).any()


for options in {}, {"alignment": 1}, {"alignment": 4}, {"alignment": 2, "blocks": rank % 2}:
    for popular in EXPERTS, 2:
        check_gradients(partial(overlapped, **options), popular)
for trained in ["x"], ["weights"], ["gains"]:
    check_gradients(overlapped, 2, trained)
    check_gradients(partial(overlapped, blocks=rank % 2), 2, trained)
    check_gradients(along_a_handle, 2, trained)
check_gradients(partial(along_a_handle, frozen_route=True))
check_gradients(partial(checkpoint, overlapped, use_reentrant=False), 2)
check_gradients(partial(checkpoint, partial(overlapped, alignment=2), use_reentrant=False))
check_gradients(torch.compile(partial(overlapped, alignment=2), backend="aot_eager"))
whole = torch.compile(padded_in_one_graph, backend="aot_eager", fullgraph=True)
check_gradients(whole)
with pytest.raises(torch._dynamo.exc.Unsupported):
    check_gradients(partial(whole, async_op=True))
check_that_gradients_reach_8_bit_rows()
check_that_both_passes_return_at_once()
check_that_nothing_is_recorded_if_no_rank_trains()
for async_op in False, True:
    check_scales_and_alignment(async_op)
check_mistake("do not match", num_experts=2 * EXPERTS)
check_mistake(r"expert_ids\[0, 0\] is 99", expert_ids=torch.tensor([[99]]))
check_mistake("needs by_expert=True", expert_alignment=2)
check_mistake("expert_alignment is 0", expert_alignment=0, by_expert=True)
check_mistake("not the route of a dispatch", handle=7)
check_mistake("detach them", scales=torch.ones(1, 1, requires_grad=True))
dist.barrier()
dist.destroy_process_group()
