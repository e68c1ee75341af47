"""PyTorch jobs that go on after a failure."""

import importlib.util
import sys

import pytest

from tests.torch_backend.test_backend import HERE, pytestmark, run
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = [*pytestmark, pytest.mark.any_torch]

TOPOLOGY = Topology(
    tuple(Host(name, ranks=2) for name in "ab"),
    tuple(Link(host, "switch", 100, 1) for host in "ab"),
    (Switch("switch"),),
)


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(TOPOLOGY, tmp_path_factory.mktemp("state"), shaped=False, workers=1) as bed:
        yield bed


def launch(bed, program) -> None:
    run(bed, bed.folder, [sys.executable, HERE / "outliving.py", program], hosts=list("ab"))


def test_groups_take_their_priorities_from_any_options(bed):
    launch(bed, "priorities")


def test_groups_take_their_timeouts_from_their_options_or_their_parent(bed):
    launch(bed, "timeouts")


def test_a_group_shrinks_by_the_ranks_that_an_error_names(bed):
    launch(bed, "shrink")


def test_a_group_is_reconfigured_if_pytorch_can(bed):
    if hasattr(importlib.import_module("torch.distributed"), "_reconfigure"):
        launch(bed, "reconfigure")


@pytest.mark.skipif(not importlib.util.find_spec("torchft"), reason="torchft is optional")
def test_torchfts_group_is_configured_again_after_a_loss(bed):
    launch(bed, "torchft")
