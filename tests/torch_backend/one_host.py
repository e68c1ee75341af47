"""One of four ranks on one host. Run as: one_host.py FOLDER [until-failure]"""

import itertools
import os
import random
import sys
import time
import weakref
from datetime import timedelta
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

from timeweave.client.torch.local import commons, neighbours

FOLDER = Path(sys.argv[1])


def is_local(work):
    work.wait()
    return work.receipts[0].version == "local"


def new_group():
    """Its first call goes through the agent, and its second finds the shared memory."""
    group = dist.new_group()
    dist.barrier(group), dist.barrier(group)
    return group


def racing(rank):
    """Meetings close just as their last rank arrives, and every rank takes the same way."""
    neighbours.PATIENCE_S, group, ways = 0.002, new_group(), []
    draws = random.Random(rank)
    for step in range(300):
        time.sleep(0.003 * draws.random() * (step % 3))
        total = torch.full((1 + step * 50,), float(step + rank))
        work = dist.all_reduce(total, group=group, async_op=True)
        if draws.random() < 0.2:
            work.get_future().wait()
        ways.append(is_local(work))
        assert (total == 4 * step + 6).all()
    neighbours.PATIENCE_S = 60
    dist.all_gather_object(everyone := [None] * 4, ways)
    assert everyone == [ways] * 4 and not all(ways)
    assert is_local(dist.all_reduce(total, group=group, async_op=True))


def closed_while_away(rank):
    """Rank 0 has arrived, and waits for a message that comes only once the call has ended."""
    group, total = new_group(), torch.ones(1)
    neighbours.PATIENCE_S = 0 if rank else 60
    time.sleep(0.3 * rank)
    work = dist.all_reduce(total, group=group, async_op=True)
    if rank == 0:
        dist.recv(torch.ones(1), 1)
    assert not is_local(work) and total.item() == 4
    if rank == 1:
        dist.send(total, 0)
    neighbours.PATIENCE_S = 60


def paused_while_reading(rank):
    """Rank 1 stops in the second meeting of a call, until rank 0's next call has failed."""
    group, failed = new_group(), FOLDER / "failed"
    carry_out, meetings = neighbours.LocalCall._carry_out, itertools.count(1)

    def slowly(*given):
        while next(meetings) >= 2 and not failed.exists():
            time.sleep(0.01)
        return carry_out(*given)

    def step(value, **options):
        tensors, opts = [torch.tensor([value]), torch.tensor([float(value)])], dist.ReduceOptions()
        opts.timeout = timedelta(**options)
        group.allreduce_coalesced(tensors, opts).wait()
        return [tensor.item() for tensor in tensors]

    neighbours.LocalCall._carry_out = slowly if rank == 1 else carry_out
    assert step(1, minutes=5) == [4, 4]
    neighbours.LocalCall._carry_out, neighbours.PATIENCE_S = carry_out, 0.1
    if rank == 0:
        while len(list(FOLDER.glob("returned*"))) < 2:
            time.sleep(0.01)
        with pytest.raises(RuntimeError, match="timeout"):
            step(100, milliseconds=300)
        failed.touch()
    (FOLDER / f"returned{rank}").touch()
    neighbours.PATIENCE_S = 60
    dist.barrier()


def mistakes(rank):
    with pytest.raises(RuntimeError, match="calls do not match: rank 2 called"):
        dist.all_reduce(total := torch.ones(4 + (rank == 2)), group=new_group())
    assert (total == 1).all()
    sent = [2, 1, 1, 0] if rank == 3 else [1] * 4
    with pytest.raises(RuntimeError, match="counts do not match: rank 3 sends"):
        dist.all_to_all_single(out := torch.zeros(4), torch.ones(4), [1] * 4, sent, new_group())
    assert out.isnan().all()


def out_of_reach(rank):
    """As from another container."""
    find, commons.find = commons.find, lambda *given: find(*given) if rank != 1 else None
    neighbours.PATIENCE_S = 0.1
    group = new_group()
    neighbours.PATIENCE_S, commons.find = 600, find
    assert not is_local(dist.all_reduce(total := torch.ones(1), group=group, async_op=True))
    assert total.item() == 4


def idle_memory(rank):
    def shared_kib():
        return int(Path("/proc/self/status").read_text().split("RssShmem:")[1].split()[0])

    neighbours.IDLE_S, group, total = 0.1, new_group(), torch.ones(8 << 20)
    before_kib, until_s = shared_kib(), time.monotonic() + 60
    assert is_local(dist.all_reduce(total, group=group, async_op=True))
    while shared_kib() > before_kib + (8 << 10):
        assert time.monotonic() < until_s
        time.sleep(0.05)
    dist.all_reduce(total, group=group)
    assert (total == 16).all()
    mapping = weakref.ref(group._runner._local._commons)
    dist.destroy_process_group(group)
    assert mapping() is None


def step_until_failure(rank):
    (FOLDER / f"pid{rank}").write_text(str(os.getpid()))
    try:
        for step in itertools.count():
            dist.all_reduce(total := torch.full((1000,), step + rank))
            assert (total == 4 * step + 6).all()
            if step % 200 == 100:
                (FOLDER / f"stepping{rank}").touch()
                time.sleep(0.2 * (rank == 0))  # so that the next call goes through the agent
    except RuntimeError as error:
        (FOLDER / f"error{rank}").write_text(f"{step} {type(error).__name__} {error}")


if __name__ == "__main__":
    torch.set_num_threads(1)
    dist.init_process_group("timeweave")
    checks = racing, closed_while_away, paused_while_reading, mistakes, out_of_reach, idle_memory
    for check in [step_until_failure] if sys.argv[2:] else checks:
        check(dist.get_rank())
    dist.destroy_process_group()
