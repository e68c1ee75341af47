"""Under `timeweave launch`: tensors in shared memory behave as any others, and FSDP2 gets them."""

import copy
import io
import os
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader

from timeweave.client.buffers.memory import locate
from timeweave.client.torch import empty, experts
from timeweave.client.torch.backend.tensors import view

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


def check_freed_in_flight():
    """A call keeps its input's memory, which the next tensor would otherwise get."""
    data, out = empty(LENGTH).copy_(shard(rank)), torch.empty(size, LENGTH)
    time.sleep(0.2 * rank)
    work = dist.all_gather_single(out.view(-1), data, async_op=True)
    data.untyped_storage().resize_(0)
    empty(LENGTH).fill_(-1)
    work.wait()
    assert out.equal(torch.stack([shard(each) for each in range(size)]))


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
check_freed_in_flight()
gather_in_place(torch.empty(size, LENGTH), 0)
check_experts()
check_fsdp()
check_forks()
dist.destroy_process_group()
