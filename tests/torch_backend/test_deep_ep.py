"""`timeweave.deep_ep`, in real jobs."""

import importlib.util
import json
import sys

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.torch_backend.test_backend import EXAMPLES, HERE, bed, pytestmark, run  # noqa: F401


def test_both_buffers_in_every_mode(bed, tmp_path):  # noqa: F811
    run(bed, tmp_path, [sys.executable, HERE / "deep_ep_calls.py", *"0312"])


@pytest.fixture(scope="module")
def faults(bed, tmp_path_factory):  # noqa: F811
    command = [sys.executable, HERE / "deep_ep_arguments.py"]
    return json.loads(run(bed, tmp_path_factory.mktemp("arguments"), command))


@pytest.mark.parametrize(
    "check",
    [
        "a_layouts_event_follows_the_previous_one",
        "a_deferred_combine_reads_its_bias_at_the_wait",
        "biases_are_rounded_once",
        "a_layout_that_is_not_the_ids_is_refused",
        "a_single_reduction_rounds_once",
        "lazy_views_keep_their_signs",
        "each_weight_comes_from_its_experts_rank",
        "a_handle_counts_no_token_again",
        "a_layout_that_is_not_the_handles_is_refused",
        "a_handle_keeps_its_own_ids",
        "weights_on_some_ranks_fail_all",
        "what_is_missing_is_refused_by_name",
        "padding_reaches_no_gradient",
        "a_route_outlives_its_backward_pass",
    ],
)
def test_an_argument_is_honoured_or_refused(faults, check):
    assert not faults[check], faults[check][0]


@still_open("the second use hangs on the first one's graph", "^the second pass raised")
def test_two_uses_of_a_route_go_backward_in_turn(faults):
    found = faults["two_uses_of_a_route_go_backward_in_turn"]
    assert all("backward through the graph a second time" in each for each in found), found
    require(not found, "the second pass raised")


@pytest.mark.skipif(not importlib.util.find_spec("megatron"), reason="it is optional")
def test_megatrons_flex_dispatcher_learns_as_its_all_to_all_does_on_gloo(bed, tmp_path):  # noqa: F811
    command = [sys.executable, EXAMPLES / "megatron_moe.py", "--json", "--width=32", "--batch=32"]
    result = json.loads(run(bed, tmp_path, command))
    losses = result["timeweave"]["losses"]
    assert losses == pytest.approx(result["gloo"]["losses"], rel=1e-5)
    assert losses[-1] < 0.9 * losses[0]
