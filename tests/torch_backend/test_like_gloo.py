"""Programs that Gloo runs, in real jobs."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import HERE, bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811


def test_rare_calls_and_queued_messages(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "like_gloo.py"])


@pytest.mark.xfail(strict=True, reason="an even all-to-all and one with counts never match")
def test_only_some_ranks_pass_split_sizes(bed, tmp_path):
    program = (
        "import torch, torch.distributed as dist\n"
        "dist.init_process_group('timeweave')\n"
        "splits = [1, 2] if dist.get_rank() else None\n"
        "data = torch.ones(2 + dist.get_rank())\n"
        "dist.all_to_all_single(torch.empty_like(data), data, splits, splits)"
    )
    run(bed, tmp_path, [sys.executable, "-c", program], hosts=["b", "c"])


# Rank 1 joins the all-reduce, behind which rank 0's messages wait, only when it is told to.
MANY_QUEUED = """
import os, time, torch, torch.distributed as dist
from timeweave.client.torch import probes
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
