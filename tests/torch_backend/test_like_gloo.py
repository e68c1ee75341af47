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
