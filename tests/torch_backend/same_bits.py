"""Under `timeweave launch`: with deterministic algorithms, every sum is in PyTorch's rank order.

No schedule and no placement can change a result that equals this reference, bit for bit.
"""

import os
import sys
from functools import reduce

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch.distributed import ReduceOp

from timeweave.client.torch import experts
from timeweave.client.torch.backend import host_sums
from timeweave.client.torch.local import commons

TOP_K, WIDTH = 6, 9
OPS = {
    ReduceOp.SUM: torch.add,
    ReduceOp.AVG: torch.add,
    ReduceOp.PRODUCT: torch.mul,
    ReduceOp.MAX: torch.maximum,
}

torch.use_deterministic_algorithms(True)
dist.init_process_group("timeweave", rank=int(sys.argv[1:][int(os.environ["RANK"])]))
rank, size = dist.get_rank(), dist.get_world_size()


def draw(seed, *shape, dtype=torch.float32):
    """Of many magnitudes, so that even 16-bit floats lose bits in a sum of 32."""
    rng = torch.Generator().manual_seed(seed)
    scales = 2.0 ** torch.randint(-14, 3, shape, generator=rng)
    return (torch.randn(shape, generator=rng, dtype=torch.float64) * scales).to(dtype)


def in_order(terms, op=ReduceOp.SUM):
    dtype = terms[0].dtype
    total = reduce(OPS[op], [term.to(torch.promote_types(dtype, torch.float32)) for term in terms])
    return (total / len(terms) if op == ReduceOp.AVG else total).to(dtype)


def by_teams(teams):
    def summed(terms, op):
        wide = terms.to(torch.promote_types(terms.dtype, torch.float32))
        total = reduce(OPS[op], [reduce(OPS[op], wide[team]) for team in teams])
        return (total / len(terms) if op == ReduceOp.AVG else total).to(terms.dtype)

    return summed


def check(found, expected):
    assert found.dtype == expected.dtype and torch.equal(found, expected)


def check_reductions(group, block, dtype, op=ReduceOp.SUM, summed=in_order):
    me, count = group.rank(), group.size()
    inputs = draw(block, count, count * block, dtype=dtype)
    own, whole = inputs[me], summed(inputs, op)
    shard, options = whole.chunk(count)[me], {"op": op, "group": group}

    dist.all_reduce(found := own.clone(), **options)
    check(found, whole)
    dist.all_reduce(found := own.clone(), **options, async_op=True).wait()
    check(found, whole)
    dist.reduce(found := own.clone(), group_dst=1, **options)
    check(found, whole if me == 1 else own)
    dist.reduce_scatter_single(found := torch.empty_like(shard), own, **options)
    check(found, shard)
    dist.reduce_scatter(found := torch.empty_like(shard), list(own.chunk(count)), **options)
    check(found, shard)

    with dist._coalescing_manager(group):
        for part in (found := own.clone()).split([1, len(own) - 1]):
            dist.all_reduce(part, **options)
    check(found, whole)
    with dist._coalescing_manager(group):
        for part in (found := torch.empty(2, block, dtype=dtype)):
            dist.reduce_scatter_single(part, own, **options)
    check(found, shard.expand(2, -1))


def check_a_jobs_sums():
    """Their order follows the hosts that a `Job` began on, wherever the ranks are now."""
    torch.use_deterministic_algorithms(True, warn_only=True)
    host_sums.first_hosts = [7, 2, 7, 2, 2]
    summed, backward = by_teams([[0, 2], [1, 3, 4]]), dist.group.WORLD.split_group([4, 3, 2, 1, 0])
    for least_bytes in 1 << 19, 2:  # the size chooses only the route
        host_sums.LEAST_BYTES = least_bytes
        for dtype, op in (torch.float32, ReduceOp.SUM), (torch.bfloat16, ReduceOp.AVG):
            check_reductions(dist.group.WORLD, 5000, dtype, op, summed)
            check_reductions(backward, 50, dtype, op, by_teams([[0, 1, 3], [2, 4]]))
        for length in 1, 7, 1001:  # some shards are short, or empty
            dist.all_reduce(found := (inputs := draw(1, size, length))[rank].clone())
            check(found, summed(inputs, ReduceOp.SUM))
    neighbours = dist.new_group([0, 3, 4])  # on one host, though they began on two
    if rank in (0, 3, 4):
        check_reductions(neighbours, 50, torch.float32, summed=by_teams([[0], [1, 2]]))
    torch.use_deterministic_algorithms(True)  # as the program, which gets rank order
    check_reductions(dist.group.WORLD, 5000, torch.float32)
    host_sums.first_hosts = ()


def check_other_forms():
    inputs = draw(0, size, size * 4000)
    whole, world = in_order(inputs), dist.group.WORLD

    def both(own):
        shard = functional.reduce_scatter_single(own, "sum", 0, world)
        return functional.all_reduce(own, "sum", world) + 0, shard + 0

    for form in both, torch.compile(both, fullgraph=True, backend="aot_eager"):
        found, shard = form(inputs[rank])
        check(found, whole)
        check(shard, whole.chunk(size)[rank])
    dist.all_reduce(found := inputs[rank].to_sparse())
    check(found.to_dense(), whole)
    dist.all_reduce(found := torch.view_as_complex(inputs[rank].view(-1, 2).clone()))
    check(torch.view_as_real(found).flatten(), whole)


def check_experts(tokens, dtype, by_expert):
    """A rank has one expert, whose result is a row times its gain."""
    counts = [tokens * (each != 2) + each for each in range(size)]
    total, own = sum(counts), slice(sum(counts[:rank]), sum(counts[: rank + 1]))
    ids = torch.rand(total, size + TOP_K, generator=torch.Generator().manual_seed(1))
    ids = ids.topk(TOP_K).indices
    ids[ids >= size] = ids[::7] = -1
    x, pull, gains = (draw(n, total, WIDTH, dtype=dtype) for n in range(3))
    chosen = [(ids == each).any(dim=1, keepdim=True) for each in range(size)]

    leaf, weights = x[own].requires_grad_(), torch.ones(counts[rank], TOP_K, requires_grad=True)
    rows, row_ids, row_weights, route = experts.dispatch(
        leaf, ids[own], weights, num_experts=size, by_expert=by_expert
    )
    check(rows, x[chosen[rank][:, 0]])  # a gain's gradient is a sum over these, in their order
    assert by_expert or torch.equal(row_ids == rank, (ids == rank)[chosen[rank][:, 0]])
    found = experts.combine(rows * gains[rank], route)
    check(found, in_order([x * gains[each] * chosen[each] for each in range(size)])[own])
    (found * pull[own]).sum().add((row_weights * (row_ids == rank)).sum()).backward()
    check(leaf.grad, in_order([pull * gains[each] * chosen[each] for each in range(size)])[own])
    check(weights.grad, (ids[own] >= 0).float())


def check_disagreement(ranks, call):
    group = dist.new_group(ranks)
    if rank in ranks:
        for _ in range(3):  # after which ranks of one host serve each other
            dist.barrier(group)
        torch.use_deterministic_algorithms(rank != ranks[0])
        dist.all_reduce(count := torch.ones(1, dtype=torch.int64), group=group)
        assert count == len(ranks)
        with pytest.raises(RuntimeError, match=r"do not match.*use_deterministic_algorithms"):
            call(group)
        torch.use_deterministic_algorithms(True)


def round_trip(group):
    ids = torch.arange(size)[None]
    rows, *_, route = experts.dispatch(ids.float(), ids, ids.float(), num_experts=size, group=group)
    experts.combine(rows, route)


neighbours = [int(each) for each in sys.argv[1:4]]
one_host = dist.group.WORLD.split_group(sorted(neighbours, reverse=True))
host_by_host = dist.group.WORLD.split_group(dist.group.WORLD.timeweave.members)
for group in filter(None, (dist.group.WORLD, host_by_host, one_host)):
    for block in 50, 5000:  # in one step, and in two
        for dtype in torch.float32, torch.bfloat16:
            check_reductions(group, block, dtype)
        for op in ReduceOp.AVG, ReduceOp.PRODUCT, ReduceOp.MAX:
            check_reductions(group, block, torch.float64, op)
if one_host:  # an input that is too large for the memory that they share goes through the agent
    large = draw(0, 1, 1 << 10).repeat(1, commons.SLOT_BYTES // 4096 + 1)[0]
    dist.all_reduce(found := large * 3 ** one_host.rank(), group=one_host)
    check(found, in_order([large * 3**each for each in range(3)]))
check_other_forms()
check_a_jobs_sums()
for tokens in 1, 300, 300:  # the routing takes one step, then two, then one
    for dtype, by_expert in (torch.float32, False), (torch.bfloat16, True):
        check_experts(tokens, dtype, by_expert)
for ranks in list(range(size)), sorted(neighbours):
    for length in 1, 50_000:
        check_disagreement(
            ranks, lambda group, n=length: dist.all_reduce(torch.ones(n), group=group)
        )
check_disagreement(list(range(size)), round_trip)
dist.destroy_process_group()
