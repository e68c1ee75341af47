"""PyTorch jobs that go on after a failure."""

import importlib.util
import sys

import pytest

from tests.torch_backend.test_backend import EXAMPLES, HERE, pytestmark, run
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = [*pytestmark, pytest.mark.any_torch]

TOPOLOGY = Topology(
    tuple(Host(name, ranks=2) for name in "abc"),
    tuple(Link(host, "switch", 100, 1) for host in "abc"),
    (Switch("switch"),),
)


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(TOPOLOGY, tmp_path_factory.mktemp("state"), shaped=False, workers=1) as bed:
        yield bed


def lines(bed, *words, spares=0) -> set[str]:
    command = [sys.executable, HERE / "outliving.py", *words]
    return set(
        run(bed, bed.folder, command, hosts=list("abc"[: 2 + spares]), spares=spares).splitlines()
    )


@pytest.fixture(scope="module")
def calm(bed):
    found = lines(bed, "calm")
    assert len(found) == 3 * 24 * 4
    return found


def test_a_step_that_fails_at_any_call_is_repeated_exactly(bed, calm):
    assert lines(bed, "every_call_fails_once") == calm


@pytest.mark.parametrize("way", ["fsdp", "hsdp", "ddp"])
def test_a_spare_goes_on_exactly(bed, calm, way):
    assert lines(bed, "a_rank_dies", way, spares=1) == {it for it in calm if it.startswith(way)}


def test_the_example_goes_on_exactly_from_its_checkpoint(bed, tmp_path):
    command = [sys.executable, EXAMPLES / "elastic_moe.py", "--steps", 7, "--width", 16]
    command += ["--checkpoints", tmp_path, "--every", 4]
    whole, rest = (run(bed, tmp_path, command, ranks_per_host=1, spares=1) for _ in range(2))
    assert rest.startswith("step 4 ") and whole.endswith(rest.replace(" (state loaded)", ""))


def test_a_jobs_mistakes_are_named(bed):
    lines(bed, "mistakes")


def test_a_group_shrinks_by_the_ranks_that_an_error_names(bed):
    lines(bed, "shrink")


def test_a_group_is_reconfigured_if_pytorch_can(bed):
    if hasattr(importlib.import_module("torch.distributed"), "_reconfigure"):
        lines(bed, "reconfigure")


@pytest.mark.skipif(not importlib.util.find_spec("torchft"), reason="torchft is optional")
def test_torchfts_group_is_configured_again_after_a_loss(bed):
    lines(bed, "torchft")
