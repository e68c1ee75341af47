"""Ordinary trainers end with the bits of a run with no Job, though a worker and a host are lost."""

import importlib.util

import pytest

from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch

pytestmark = MARKS

FAULTS = "job:crash=7:lose=11"
REPLICATED = (
    "ddp",
    "ddp_with_unused_layers",
    "batch_norm_without_sync",
    "bucket_views",
    "bucket_views_that_are_never_rebuilt",
    "bucket_views_of_a_static_graph",
    "compresses_gradients",
    "zero",
    "compiled",
)
SHARDED = "fsdp", "fsdp_that_reduces_late", "hsdp", "pipeline", "mixture_that_saves_seldom"


def compare(bed, folder, cases, ranks=4):
    """Returns a check for each case."""
    names = [f"{case}:{way}" for case in cases for way in ("plain", FAULTS)]
    outputs = launch(bed, folder, names, ranks, spares=1)

    def check(case):
        struck = outputs[f"{case}:{FAULTS}"]
        assert_same_bits(struck, outputs[f"{case}:plain"])
        assert struck.codes == [-9] + [0] * ranks, struck

    return check


@pytest.fixture(scope="module")
def check_replicated(bed, tmp_path_factory):
    """On three ranks, since a division by two or four hides how it was rounded."""
    cases = [f"models:{it}" for it in REPLICATED]
    return compare(bed, tmp_path_factory.mktemp("models"), cases, ranks=3)


@pytest.mark.any_torch
@pytest.mark.parametrize("model", REPLICATED)
def test_a_replicated_model_ends_with_the_same_bits(check_replicated, model):
    check_replicated(f"models:{model}")


@pytest.fixture(scope="module")
def check_sharded(bed, tmp_path_factory):
    return compare(bed, tmp_path_factory.mktemp("models"), [f"models:{it}" for it in SHARDED])


@pytest.mark.any_torch
@pytest.mark.parametrize("model", SHARDED)
def test_a_sharded_model_ends_with_the_same_bits(check_sharded, model):
    check_sharded(f"models:{model}")


@pytest.mark.skipif(not importlib.util.find_spec("transformers"), reason="it is optional")
def test_so_does_qwen_with_dynamic_rope(bed, tmp_path):
    compare(bed, tmp_path, ["qwen:dynamic_rope"])("qwen:dynamic_rope")


@pytest.mark.skipif(not importlib.util.find_spec("megatron"), reason="it is optional")
def test_so_does_megatron_with_its_own_optimizers(bed, tmp_path):
    cases = [
        "megatrons:distributed_optimizer",
        "megatrons:plain_optimizer",
        "megatrons:accumulates",
    ]
    check = compare(bed, tmp_path, cases)
    for case in cases:
        check(case)


@pytest.mark.skipif(not importlib.util.find_spec("torchdata"), reason="it is optional")
def test_torchdatas_loader_gives_the_batches_of_a_run_with_no_job(bed, tmp_path):
    cases = "loading:shuffles_with_its_own_generator", "loading:sets_its_epoch_after_the_load"
    ways = "plain", "job:crash=1:crash=5:crash=7:crash=10"
    outputs = launch(bed, tmp_path, [f"{case}:{way}" for case in cases for way in ways], ranks=1)
    for case in cases:
        assert_same_bits(outputs[f"{case}:{ways[1]}"], outputs[f"{case}:plain"])
