"""Mixtures of experts whose ranks differ in their tokens, and so in the graphs they compile."""

import shutil
import sys

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import HERE, bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811

CASES = [
    "tokens_filled_through_a_view",
    "results_filled_through_a_view",
    "exported_without_gradients_and_trained",
    "nested_regions",
    "checkpoint_outside",
    "selective_checkpoint_outside",
    "checkpoint_outside_with_one_rank_eager",
    "branches",
    "memory_budgets",
    "memory_budget_with_sizes_from_data",
    "ddp_with_several_buckets",
    "equal_calls_and_unused_results",
    "frozen_layers_with_an_idle_rank",
    "calls_in_separate_graphs_with_an_idle_rank",
    "checkpoint_that_only_one_rank_can_compile",
    "repeated_call_never_pairs_with_a_new_one",
    "eager_once_warmed_up",
    "placements_that_are_not_plain_numbers",
    "hooks_that_are_compiled_in",
    "checkpoint_of_a_region_with_one_rank_eager",
    "rank_whose_empty_inputs_need_no_gradient",
    "compiled_autograd",
    "forward_mode_is_refused",
    "checkpoint_of_either_half",
]
DIFFERING = [
    "one_rank_checkpoints_its_dispatch",
    "one_rank_checkpoints_its_combine",
    "one_rank_compiles_its_checkpoint",
    "one_rank_compiles_a_frozen_combine_in_a_checkpoint",
    "whole_graphs_of_which_one_trains",
    "chosen_gradients_with_an_idle_rank",
]
needs_inductor = pytest.mark.skipif(not shutil.which("g++"), reason="it needs a C++ compiler")


@pytest.fixture(scope="module")
def launch(bed, tmp_path_factory):
    folder = tmp_path_factory.mktemp("compiled")
    settings = {"TORCHINDUCTOR_CACHE_DIR": str(folder), "TORCHINDUCTOR_COMPILE_THREADS": "1"}

    def launch(script, *arguments):
        command = [sys.executable, HERE / script, *arguments]
        return run(bed, folder, command, hosts=["b", "c"], env=settings)

    return launch


@pytest.fixture(scope="module")
def said(launch):
    return launch("compiled_experts.py", "aot_eager")


@pytest.mark.parametrize("case", CASES)
def test_compiled_experts_give_the_plain_result(said, case):
    assert said.count(f"right: {case}\n") == 2


@still_open("their calls do not match", "^the calls do not match")
@pytest.mark.parametrize("case", DIFFERING)
def test_ranks_may_differ_going_backward(said, case):
    require(said.count(f"mismatch: {case}\n") < 2, "the calls do not match")
    assert said.count(f"right: {case}\n") == 2


@pytest.mark.parametrize("case", DIFFERING)
def test_ranks_that_differ_going_backward_get_no_wrong_result(said, case):
    assert said.count(f"mismatch: {case}\n") == 2 or said.count(f"right: {case}\n") == 2


@needs_inductor
def test_the_default_compiler_takes_padded_tokens_and_branches(launch):
    said = launch("compiled_experts.py", "inductor", "tokens_filled_through_a_view", "branches")
    assert said.count("right: ") == 4


@needs_inductor
def test_the_default_compiler_keeps_every_call_in_its_place(launch):
    launch("uneven_experts.py", "inductor")


def test_idle_experts_and_rare_rows(launch):
    launch("uneven_experts.py")


def test_the_shapes_of_a_dispatch_depend_on_its_arguments_alone():
    """They are all that the compiler's caches know of it."""
    import torch
    from torch.fx.experimental.symbolic_shapes import ShapeEnv

    from timeweave.client.torch.experts import operators

    with torch._subclasses.FakeTensorMode(shape_env=ShapeEnv()):
        x, ids = torch.ones(3, 1), torch.zeros(3, 1, dtype=torch.int64)
        results = operators.dispatch(x, ids, x, None, 8, 2, None, True, 1, 0, "no such group", None)
    assert results[3].shape == (2,)
