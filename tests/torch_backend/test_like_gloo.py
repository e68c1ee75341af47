"""Programs that Gloo runs, and mixtures of experts whose ranks differ, in real jobs."""

import shutil
import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import HERE, bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811


def test_random_programs(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "random_programs.py", *range(10)])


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


def test_idle_experts_and_rare_rows(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "uneven_experts.py"], hosts=["b", "c"])


@pytest.mark.skipif(not shutil.which("g++"), reason="Inductor needs a C++ compiler")
def test_the_default_compiler_keeps_every_call_in_its_place(bed, tmp_path):
    settings = {"TORCHINDUCTOR_CACHE_DIR": str(tmp_path), "TORCHINDUCTOR_COMPILE_THREADS": "1"}
    command = [sys.executable, HERE / "uneven_experts.py", "inductor"]
    run(bed, tmp_path, command, hosts=["b", "c"], env=settings)


def test_the_shapes_of_a_dispatch_depend_on_its_arguments_alone():
    """They are all that the compiler's caches know of it."""
    import torch
    from torch.fx.experimental.symbolic_shapes import ShapeEnv

    from timeweave.client.torch.experts import operators

    with torch._subclasses.FakeTensorMode(shape_env=ShapeEnv()):
        x, ids = torch.ones(3, 1), torch.zeros(3, 1, dtype=torch.int64)
        results = operators.dispatch(x, ids, x, None, 8, 2, None, True, 0, False, "no such group")
    assert results[3].shape == (2,)
