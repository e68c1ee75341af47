"""Under `timeweave launch`: tensors in shared memory behave as any others, and FSDP2 gets them."""

import contextlib
import copy
import io
import os
import time
from functools import partial
from itertools import product
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader

from timeweave.client.buffers.memory import locate
from timeweave.client.torch import empty, experts
from timeweave.client.torch.backend.tensors import view
from timeweave.errors import CollectiveError

LENGTH = 1 << 18

dist.init_process_group("timeweave")
rank, size = dist.get_rank(), dist.get_world_size()


def is_shared(tensor):
    return locate(view(tensor)) is not None


def shard(of, turn=0):
    return torch.arange(LENGTH, dtype=torch.float32) + 3 * of + turn


def gather_in_place(whole, turn):
    whole[rank] = shard(rank, turn)
    dist.all_gather_single(whole.view(-1), whole[rank])
    assert whole.equal(torch.stack([shard(each, turn) for each in range(size)]))


def check_like_any_tensor():
    tensor = empty(2, LENGTH, dtype=torch.int32).fill_(7)
    assert is_shared(tensor) and tensor._base is None and not is_shared(empty(3))
    torch.save(tensor, file := io.BytesIO())
    assert torch.load(io.BytesIO(file.getvalue())).equal(tensor)
    assert copy.deepcopy(tensor).equal(tensor)
    tensor.untyped_storage().resize_(3 * 4 * LENGTH)
    assert tensor.eq(7).all() and tensor.untyped_storage().nbytes() == 3 * 4 * LENGTH
    freed = empty(LENGTH)
    address = freed.data_ptr()
    freed.untyped_storage().resize_(0)
    assert empty(LENGTH).data_ptr() == address
    assert empty(LENGTH).fill_(2).share_memory_().eq(2).all()


def in_flight(make):
    """Calls that stay open on rank 0, each with its input, its output, and that output's value."""
    shards, data = torch.stack([shard(each) for each in range(size)]), make(LENGTH)
    yield partial(dist.all_gather_single, async_op=True), make(size * LENGTH), data, shards

    def behind_another(out, data):
        dist.all_gather_single(out, torch.zeros(LENGTH), async_op=True)
        return dist.all_gather_single(out, data, async_op=True)

    def messages(out, data):
        works = dist.isend(data, (rank + 1) % size), dist.irecv(out, (rank - 1) % size)
        return SimpleNamespace(wait=lambda: [work.wait() for work in works])

    def tokens(out, data):
        ids = torch.full((LENGTH // 256, 1), (rank + 1) % size)
        work = experts.dispatch(data.view(-1, 256), ids, num_experts=size, async_op=True)
        return SimpleNamespace(wait=lambda: out.set_(work.wait()[0]))

    yield behind_another, make(size * LENGTH), make(LENGTH), shards
    yield messages, make(LENGTH), make(LENGTH), shards[rank - 1]
    yield tokens, torch.empty(0), make(LENGTH), shards[rank - 1]


def free_input(out, data):
    data.untyped_storage().resize_(0)


def move_output(out, data):
    out.untyped_storage().resize_(2 * out.nbytes)


def share_output(out, data):
    out.share_memory_()


def point_elsewhere(out, data):
    data.set_(torch.zeros(LENGTH))


def grow_input(out, data):
    """PyTorch refuses, unless the call has ended or no longer has this memory."""
    with contextlib.suppress(RuntimeError):
        data.resize_(2 * LENGTH)


def check_moved_in_flight():
    """No call uses memory that has been freed, which the next tensors would get."""
    changes = free_input, move_output, share_output, point_elsewhere, grow_input
    for make, change in product((torch.empty, empty), changes):
        for call, out, data, expected in in_flight(make):
            data.copy_(shard(rank))
            time.sleep(0.2 * rank if make is empty and change is free_input else 0.02 * bool(rank))
            work = call(out, data)
            change(out, data)
            others = [make(n * LENGTH).fill_(-1) for n in (1, size)]
            work.wait()
            assert out.view(-1).equal(expected.view(-1)), (make, change, call)
            assert all(each.eq(-1).all() for each in others), (make, change, call)
            assert make is empty or data.untyped_storage().resizable()


def check_freed_before():
    for part, blocks in product((slice(None), slice(4, None)), (False, True)):
        group, data = dist.new_group(), torch.ones(8)[part]
        data.untyped_storage().resize_(4 * (part.start is None))
        with pytest.raises(CollectiveError, match="freed"):
            dist.all_reduce(data, group=group, async_op=not blocks)


def check_forks():
    """Neither process sees what the other writes, by itself or through a call that was open."""
    whole = empty(size, LENGTH)
    gather_in_place(whole, 1)
    (out := empty(size, LENGTH)).zero_()
    work, (reader, writer) = (
        dist.all_gather_single(out.view(-1), shard(rank), async_op=True),
        os.pipe(),
    )
    if not (child := os.fork()):
        os.read(reader, 1)
        is_kept = bool(whole[0, 0] == 1)
        whole.numpy()[...] = out.numpy()[...] = -1
        os._exit(not is_kept)
    work.wait()
    gather_in_place(whole, 2)
    os.write(writer, b"go")
    assert os.waitpid(child, 0)[1] == 0
    assert whole[0].equal(shard(0, 2)) and out[-1].equal(shard(size - 1))
    for turn, row in enumerate(DataLoader(whole, num_workers=1)):
        assert row[0].equal(shard(turn, 2))
        gather_in_place(fresh := empty(size, LENGTH), turn)
        assert is_shared(fresh)


def check_experts():
    x, ids = shard(rank).view(-1, 256), (torch.arange(LENGTH // 256) % size)[:, None]
    rows, _, _, route = experts.dispatch(x, ids, torch.ones(ids.shape), num_experts=size)
    sums = experts.combine(rows, route)
    assert is_shared(rows) and is_shared(sums)
    rows.untyped_storage().resize_(0)
    experts.dispatch(-x, ids, torch.ones(ids.shape), num_experts=size)
    assert sums.equal(x)


def check_fsdp():
    torch.manual_seed(0)
    whole = nn.Linear(512, 512 * size, bias=False)
    sharded = fully_shard(copy.deepcopy(whole))
    for turn in range(3):
        x = torch.full((1, 512), float(turn))
        for model in whole, sharded:
            model.zero_grad()
            model(x).sum().backward()
        assert sharded.weight.grad.full_tensor().equal(whole.weight.grad)
    assert is_shared(sharded.weight.grad.to_local())


check_like_any_tensor()
check_moved_in_flight()
gather_in_place(torch.empty(size, LENGTH), 0)
check_experts()
check_fsdp()
check_forks()
check_freed_before()
dist.destroy_process_group()
