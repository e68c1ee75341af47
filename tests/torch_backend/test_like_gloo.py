"""Programs that Gloo runs, in real jobs."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import HERE, bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811


def test_rare_calls_and_queued_messages(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "like_gloo.py"])


# Two ranks swap blocks of other lengths. The largest are copied while their step runs.
SOME_SPLITS = """
import itertools, torch, torch.distributed as dist
dist.init_process_group("timeweave")
groups = dist.group.WORLD, dist.new_group([3, 0, 2, 1], sort_ranks=False)
pairs = (0, 1), (1, 3), (2, 3)
for group, block, (one, other) in itertools.product(groups, [0, 3, 600_000], pairs):
    rank, counts = group.rank(), torch.full((4, 4), block)
    counts[one, other], counts[other, one] = 1, block + 2
    gets, sends = counts[:, rank].tolist(), counts[rank].tolist()
    data = torch.cat([torch.arange(n) * 16 + 4 * rank + to for to, n in enumerate(sends)])
    wanted = torch.cat([torch.arange(n) * 16 + 4 * of + rank for of, n in enumerate(gets)])
    splits = (gets, sends) if rank in (one, other) else ()
    dist.all_to_all_single(out := torch.zeros_like(wanted), data, *splits, group=group)
    assert out.equal(wanted)
dist.barrier()
"""


def test_only_some_ranks_pass_split_sizes(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, "-c", SOME_SPLITS])


# Rank 1 joins the all-reduce, behind which rank 0's messages wait, only when it is told to.
MANY_QUEUED = """
import os, time, torch, torch.distributed as dist
from timeweave.client.torch.backend import probes
dist.init_process_group("timeweave")
probes.PATIENCE_S, rows, go = 0, torch.ones(600, 2), torch.ones(1)
if dist.get_rank() == 0:
    before = len(os.listdir("/proc/self/task"))
    dist.all_reduce(rows, async_op=True)
    sends = [dist.isend(row, 1, tag=tag) for tag, row in enumerate(rows[:400])]
    futures = [dist.irecv(row, 1, tag=tag).get_future() for tag, row in enumerate(rows[400:])]
    time.sleep(1)
    threads = len(os.listdir("/proc/self/task")) - before
    dist.send(go, 1, tag=1000)
    torch.futures.wait_all(futures)
    assert all(send.wait() for send in sends) and threads < 20, threads
    assert rows[400:, 0].tolist() == list(range(200))
else:
    dist.recv(go, 0, tag=1000)
    dist.all_reduce(rows)
    for tag in reversed(range(400)):
        dist.recv(row := torch.zeros(2), 0, tag=tag)
        assert row.tolist() == [2, 2]
    for tag in range(200):
        dist.send(torch.full((2,), float(tag)), 0, tag=tag)
dist.barrier()
"""


def test_queued_messages_share_a_few_threads(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, "-c", MANY_QUEUED], hosts=["b", "c"])


def test_hooks(bed, tmp_path):
    import torch

    names = ["compressed_gradients"]
    if hasattr(torch.distributed.ProcessGroup, "register_pre_hook"):
        names += "calls", "nan_check"
    run(bed, tmp_path, [sys.executable, HERE / "hooked.py", *names], hosts=["b", "c"])
