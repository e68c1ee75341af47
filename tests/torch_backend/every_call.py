"""One rank of a job that makes and checks every torch.distributed call.

Run as: every_call.py RANK..., where the arguments renumber the launch's ranks.
"""

import os
import sys
from datetime import timedelta
from functools import reduce

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch.distributed import ReduceOp
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Partial, Replicate, Shard, distribute_tensor
from torch.nn.parallel import DistributedDataParallel


def data(rank, *shape, dtype=torch.float32, salt=0):
    """What `rank` contributes: small integers, so that any order of summing is exact."""
    generator = torch.Generator().manual_seed(1000 * salt + rank)
    return torch.randint(-3, 4, shape, generator=generator).to(dtype)


def same(got, expected):
    torch.testing.assert_close(got, expected, rtol=0, atol=0)


def single_tensors(group):
    rank, size = group.rank(), group.size()
    for salt, dtype in enumerate([torch.float32, torch.bfloat16, torch.int64, torch.float16]):
        everyone = torch.stack([data(r, size * 5, 3, dtype=dtype, salt=salt) for r in range(size)])
        own, block = everyone[rank], slice(5 * rank, 5 * rank + 5)

        out = torch.empty_like(own)
        dist.all_to_all_single(out, own, group=group)
        same(out, everyone[:, block].flatten(0, 1))
        out = torch.empty_like(everyone.flatten(0, 1))
        dist.all_gather_single(out, own, group=group)
        same(out, everyone.flatten(0, 1))
        out = torch.empty_like(own[block])
        dist.reduce_scatter_single(out, own, group=group)
        same(out, everyone.sum(0)[block])
        strided = own.clone().t()
        dist.all_reduce(strided, group=group)
        same(strided, everyone.sum(0).t())
        out = own.clone()
        dist.broadcast(out, group_src=size - 1, group=group)
        same(out, everyone[-1])
        out.untyped_storage().resize_(0)  # as FSDP does
    dist.barrier(group)


def reductions(rank, size):
    everyone = torch.stack([data(r, 7) for r in range(size)])
    flags, bits = everyone > -2, everyone.int() * 37
    for op, values, expected in [
        (ReduceOp.AVG, everyone, everyone.mean(0)),
        (ReduceOp.MIN, everyone, everyone.amin(0)),
        (ReduceOp.MAX, everyone, everyone.amax(0)),
        (ReduceOp.PRODUCT, everyone, everyone.prod(0)),
        (ReduceOp.SUM, ~flags, (~flags).any(0)),
        (ReduceOp.MIN, flags, flags.all(0)),
        (ReduceOp.SUM, everyone[:, 0], everyone[:, 0].sum()),
        (ReduceOp.SUM, everyone * 1j, everyone.sum(0) * 1j),
        (ReduceOp.PREMUL_SUM(0.5), everyone, everyone.sum(0) / 2),
        (ReduceOp.BAND, bits, reduce(torch.bitwise_and, bits)),
        (ReduceOp.BOR, bits, reduce(torch.bitwise_or, bits)),
        (ReduceOp.BXOR, bits, reduce(torch.bitwise_xor, bits)),
        (ReduceOp.BXOR, flags, reduce(torch.bitwise_xor, flags)),
    ]:
        out = values[rank].clone()
        dist.all_reduce(out, op)
        same(out, expected)
        if out.ndim:
            dist.reduce_scatter_single(out.zero_(), torch.cat([values[rank]] * size), op)
            same(out, expected)
    out = torch.nn.Parameter(everyone[rank].clone())
    dist.reduce(out, dst=1)
    same(out.data, everyone.sum(0) if rank == 1 else everyone[rank])


def sparse(rank, size):
    """Rank 0 has no entries, and the others repeat an index."""
    indices = [data(r, 1, 5 * r, dtype=torch.int64).abs() for r in range(size)]
    everyone = [
        torch.sparse_coo_tensor(index, data(r, 5 * r, 2), (4, 2), check_invariants=True)
        for r, index in enumerate(indices)
    ]
    out, later = everyone[rank].clone(), torch.ones(1)
    work = dist.all_reduce(out, async_op=True)
    dist.all_reduce(later)
    assert work.is_completed() and later.item() == size
    same(out.to_dense(), sum(tensor.to_dense() for tensor in everyone))

    torch.manual_seed(0)
    model = DistributedDataParallel(torch.nn.Embedding(size + 1, 2, sparse=True))
    model(torch.tensor([rank, size])).sum().backward()
    same(model.module.weight.grad.to_dense()[:, 0], torch.tensor([1 / size] * size + [1]))


def own_methods(rank, size):
    """The process group's short forms, and its lists of several tensors."""
    group, minute = dist.group.WORLD, timedelta(minutes=1)
    everyone = torch.stack([data(r, size) for r in range(size)])

    def result(call, *arguments, **keywords):
        out = everyone[rank].clone()
        call(out, *arguments, **keywords).wait()
        return out

    same(result(group.allreduce), everyone.sum(0))
    same(result(group.allreduce, ReduceOp.MAX, minute), everyone.amax(0))
    same(result(group.broadcast, root=2), everyone[2])
    lowest = result(group.reduce, 1, op=ReduceOp.MIN)
    same(lowest, everyone.amin(0) if rank == 1 else everyone[rank])
    same(result(group.alltoall_base, everyone[rank], [], []), everyone[:, rank])
    same(result(group.scatter, list(everyone) if rank == 3 else [], 3), everyone[rank])
    same(result(group.reduce_scatter, list(everyone)), size * everyone[rank])
    outs = torch.zeros_like(everyone)
    group.allgather(list(outs), everyone[rank]).wait()
    same(outs, everyone)
    outs.zero_()
    group.gather(list(outs) if rank == 0 else [], everyone[rank], 0).wait()
    same(outs, everyone * (rank == 0))
    group.gather_single(outs.zero_(), everyone[rank], 1).wait()
    same(outs, everyone * (rank == 1))
    group._allgather_base(outs, everyone[rank]).wait()
    same(outs, everyone)
    group.barrier(minute).wait()

    pair = [everyone[rank] * 1j, everyone[rank] * 2j]
    same(group.allreduce(pair).result(), [everyone.sum(0) * 3j] * 2)
    outs = torch.zeros(2, 2 * size, size)
    group.allgather([list(each) for each in outs], [everyone[rank], -everyone[rank]]).wait()
    same(outs, torch.stack([everyone, -everyone], 1).flatten(0, 1).expand_as(outs))


def messages(rank, size):
    right, left = (rank + 1) % size, (rank - 1) % size
    for salt, dtype in enumerate([torch.bfloat16, torch.complex64, torch.bool]):
        out = torch.empty(3, 1000, dtype=dtype).t()
        ring = [
            dist.P2POp(dist.isend, data(rank, 1000, 3, dtype=dtype, salt=salt), right),
            dist.P2POp(dist.irecv, out, left),
        ]
        for work in dist.batch_isend_irecv(ring):
            assert work.wait() and work.receipts[0].version
        same(out, data(left, 1000, 3, dtype=dtype, salt=salt))

    sends = [dist.isend(data(rank, 5, salt=tag), right, tag=tag) for tag in range(3)]
    dist.barrier()  # open messages hold up no collective
    for tag in reversed(range(3)):
        dist.recv(out := torch.empty(5), left, tag=tag)
        same(out, data(left, 5, salt=tag))
    assert all(work.wait() for work in sends)

    if rank == 1:
        got = {dist.recv(out := torch.empty(2), tag=9): out for _ in range(size - 1)}
        same(got, {source: data(source, 2) for source in range(size) if source != 1})
    else:
        dist.send(data(rank, 2), 1, tag=9)


def splits(rank, size):
    for salt in range(3):
        rows = data(0, size, size, dtype=torch.int64, salt=salt).clamp(min=0) * salt
        blocks = [[data(s, int(rows[s, d]), 4, salt=d) for d in range(size)] for s in range(size)]
        expected = [blocks[source][rank] for source in range(size)]
        out = torch.empty_like(torch.cat(expected))
        sent = torch.cat(blocks[rank])
        dist.all_to_all_single(out, sent, rows[:, rank].tolist(), rows[rank].tolist())
        same(out, torch.cat(expected))
        outs = [torch.empty_like(block) for block in expected]
        dist.all_to_all(outs, blocks[rank])
        same(outs, expected)
    tokens = [data(r, size, 8).to(torch.float8_e4m3fn) for r in range(size)]
    out = torch.empty_like(tokens[0])
    dist.all_to_all_single(out, tokens[rank])
    same(out.float(), torch.stack([block.float()[rank] for block in tokens]))


def lists(rank, size):
    uneven = [data(r, r + 1, 2) for r in range(size)]
    outs = [torch.empty_like(tensor) for tensor in uneven]
    dist.all_gather(outs, uneven[rank])
    same(outs, uneven)
    out = torch.empty_like(uneven[rank])
    dist.reduce_scatter(out, [tensor * (rank + 1) for tensor in uneven])
    same(out, uneven[rank] * sum(range(size + 1)))

    even = [data(r, 3) for r in range(size)]
    outs = [torch.empty(3) for _ in even] if rank == 2 else None
    dist.gather(even[rank], outs, dst=2)
    same(outs, even if rank == 2 else None)
    out = torch.empty(3)
    dist.scatter(out, even if rank == 1 else None, src=1)
    same(out, even[rank])

    objects = [None] * size
    dist.all_gather_object(objects, {"rank": "x" * rank})
    assert objects == [{"rank": "x" * r} for r in range(size)]


def coalesced(rank, size):
    kinds = [(3, torch.float32), (2, torch.int64), (5, torch.float32)]
    everyone = [torch.stack([data(r, size * n, dtype=t) for r in range(size)]) for n, t in kinds]
    own = [stack[rank] for stack in everyone]
    world = dist.group.WORLD
    dist.all_reduce(twice := functional.all_reduce(own[0], "sum", world))
    same(twice + 0, size * everyone[0].sum(0))
    same(functional.all_reduce_coalesced(own, "sum", world), [s.sum(0) for s in everyone])
    same(functional.all_gather_single_coalesced(own, world), [s.flatten() for s in everyone])
    ops, out = torch.ops._c10d_functional, torch.empty(everyone[0].numel())
    ops.wait_tensor(ops.all_gather_into_tensor_out(own[0], size, world.group_name, out=out))
    same(out, everyone[0].flatten())
    outs = [torch.empty(n, dtype=dtype) for n, dtype in kinds]
    with dist._coalescing_manager():
        for out, tensor in zip(outs, own, strict=True):
            dist.reduce_scatter_single(out, tensor)
    same(outs, [stack.sum(0).chunk(size)[rank] for stack in everyone])


def in_flight(rank, size):
    tensors = [data(rank, 1000, salt=salt) for salt in range(4)]
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    same(works[-1].get_future().wait(), tensors[-1:])
    for salt, work in reversed(list(enumerate(works))):
        assert work.wait() and work.is_completed() and work.receipts[0].version
        same(tensors[salt], sum(data(r, 1000, salt=salt) for r in range(size)))


def never_blocking(rank, size):
    """Rank 0 starts many calls on one tensor before any other rank has started one."""
    total, go = torch.zeros(1), torch.zeros(1)
    if rank:
        dist.recv(go, 0)
    total += rank == 0
    works = [dist.all_reduce(total, ReduceOp.SUM, async_op=True) for _ in range(3)]
    works += [dist.all_reduce(torch.ones(1), async_op=True) for _ in range(80)]
    for other in range(1, size) if rank == 0 else ():
        dist.send(go, other)
    works[-1].wait()
    assert total.item() == size**2


def subgroups(rank, size):
    for ranks in ([0, 2, 3], [1], [3, 0], [1, 3, 0, 2]):
        group = dist.new_group(ranks, sort_ranks=False)
        if rank in ranks:
            assert group.rank() == ranks.index(rank)
            single_tensors(group)
            dist.destroy_process_group(group)
    mesh = init_device_mesh("cpu", (2, size // 2))
    whole = data(0, 6, 4)
    sharded = distribute_tensor(whole, mesh, [Shard(0), Shard(1)])
    same(sharded.full_tensor(), whole)
    partial = sharded.from_local(whole, mesh, [Partial(), Replicate()])
    same(partial.redistribute(mesh, [Shard(0), Replicate()]).full_tensor(), 2 * whole)


def one_tensor_in_two_groups(rank, size):
    first, second = dist.new_group(), dist.new_group()
    total = torch.ones(4000)
    for group in first, second:
        works = [dist.all_reduce(total, group=group, async_op=True) for _ in range(2)]
        works[-1].wait()  # which frees the tensor of the calls before it too
    parts = [torch.zeros(4000) for _ in range(size)]
    works.append(dist.all_gather(parts, total, group=first, async_op=True))
    works.append(dist.all_reduce(parts[0], group=first, async_op=True))
    works.append(dist.isend(parts[0], (rank + 1) % size, first))
    works.append(dist.irecv(passed := torch.zeros(4000), (rank - 1) % size, first))
    dist.all_reduce(passed, group=first)
    assert all(work.wait() for work in works)
    same(passed, torch.full((4000,), float(size**6)))

    sending = dist.isend(passed, 1) if rank == 0 else None
    dist.broadcast(passed, 0)  # whose root only reads it, and so waits for no send
    assert sending.wait() if sending else rank != 1 or dist.recv(passed, 0) == 0


def split_and_merged(rank, size):
    ranks = [rank % 2 + 2, rank % 2]
    half = dist.group.WORLD.split_group(ranks, group_name="half")
    half._allgather_base(out := torch.empty(2), torch.tensor([float(rank)])).wait()
    assert (out.tolist(), half.rank(), half.group_name) == (ranks, ranks.index(rank), "half")
    assert dist.group.WORLD.split_group([(rank + 1) % size]) is None
    merged = half.merge_remote_group(dist.PrefixStore("m", dist.group.WORLD.get_group_store()), 4)
    merged.allreduce(total := torch.tensor([merged.rank()])).wait()
    assert total.item() == 6
    half.shutdown(), merged.shutdown()


def disagreements(rank, size):
    """What translating a call would hide is compared all the same."""
    odd, fp8 = rank == 1, (torch.float8_e4m3fn, torch.float8_e5m2)
    ones = torch.ones(4, dtype=torch.int32)
    lengths = [4, 2 if odd else 4, 4, 4]
    pair = [torch.ones(1 + odd), torch.ones(2 - odd)]
    for call in (
        lambda group: dist.all_reduce(ones.clone(), (ReduceOp.BAND, ReduceOp.BOR)[odd], group),
        lambda group: dist.all_reduce(ones[odd:].clone(), ReduceOp.BOR, group),
        lambda group: dist.all_reduce(ones.bool() if odd else ones.byte(), ReduceOp.MAX, group),
        lambda group: group.allreduce(ones[:2] * 1j if odd else ones.float()).wait(),
        lambda group: dist.broadcast(ones.to(fp8[odd]), 0, group),
        lambda group: dist.reduce(ones.clone(), int(odd), group=group),
        lambda group: dist.all_gather([*map(torch.ones, lengths)], torch.ones(4 - 2 * odd), group),
        lambda group: dist.reduce_scatter(
            torch.ones(4 - 2 * odd), [*map(torch.ones, lengths)], group=group
        ),
        lambda group: group.allreduce_coalesced(pair).wait(),
    ):
        with pytest.raises(RuntimeError, match="calls do not match: rank 1 called"):
            call(dist.new_group())
    group = dist.new_group([1, 0, 2, 3] if odd else [0, 1, 2, 3], sort_ranks=False)
    with pytest.raises(RuntimeError, match=r"among \[1, 0, 2, 3\]"):
        dist.all_gather_single(torch.empty(4), torch.ones(1), group)


def after_the_search(state, bucket):
    """DDP's search for unused parameters has an all-reduce, which follows the hook's first.

    On any backend it races with the hook's second. So the first waits in line behind a call that
    needs a message from every rank, and each sends its own once its search has begun.
    """
    rank, size, token = dist.get_rank(), dist.get_world_size(), torch.zeros(1)
    dist.irecv(token, (rank - 1) % size)
    dist.all_reduce(token, async_op=True)
    engine = torch.autograd.Variable._execution_engine
    engine.queue_callback(lambda: dist.send(torch.ones(1), (rank + 1) % size))
    return powerSGD_hook.powerSGD_hook(state, bucket)


def hook_that_waits_in_its_callback(rank, size):
    for searches, hook in (False, powerSGD_hook.powerSGD_hook), (True, after_the_search):
        model = DistributedDataParallel(torch.nn.Linear(64, 64), find_unused_parameters=searches)
        model.register_comm_hook(powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2), hook)
        for step in range(3):
            model(data(rank, 4, 64, salt=step)).square().sum().backward()
        gradients = [torch.empty(64, 64) for _ in range(size)]
        dist.all_gather(gradients, model.module.weight.grad)
        same(gradients, gradients[:1] * size)


def mistakes(rank, size):
    """One rank's mistake fails every rank at once, and leaves other groups working."""
    tensor = torch.ones(4)
    with pytest.raises(RuntimeError, match=r"rank 1 .*BXOR"):
        dist.all_reduce(tensor, ReduceOp.BXOR if rank == 1 else ReduceOp.SUM, dist.new_group())
    same(tensor, torch.ones(4))
    outs = [torch.zeros(2 + (rank == 3)) for _ in range(size)]
    with pytest.raises(RuntimeError, match="rank 3"):
        dist.all_gather(outs, torch.ones_like(outs[0]), dist.new_group())
    assert all(out.isnan().all() for out in outs)
    group = dist.new_group([3, 1, 2], sort_ranks=False)
    if rank:
        with pytest.raises(RuntimeError, match=r"rank 3 called .* ranks 1-2 called"):
            dist.all_reduce(torch.ones(1 + (rank == 3)), group=group)
    dist.barrier()


if __name__ == "__main__":
    torch.set_num_threads(1)
    dist.init_process_group("timeweave", rank=int(sys.argv[1:][int(os.environ["RANK"])]))
    single_tensors(dist.group.WORLD)
    for check in (
        *(reductions, sparse, own_methods, messages, splits, lists, coalesced),
        *(in_flight, never_blocking, subgroups, hook_that_waits_in_its_callback, mistakes),
        *(one_tensor_in_two_groups, split_and_merged, disagreements),
    ):
        check(dist.get_rank(), dist.get_world_size())
    dist.destroy_process_group()
    assert "numba" not in sys.modules
