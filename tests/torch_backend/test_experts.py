"""`dispatch` and `combine` under autograd, in real jobs."""

import importlib.util
import json
import sys

import pytest

from tests.torch_backend.test_backend import EXAMPLES, HERE, bed, pytestmark, run  # noqa: F401


@pytest.mark.parametrize("ranks", ["0123", "0312"], ids=["host by host", "shuffled"])
def test_gradients_are_those_of_one_process(bed, tmp_path, ranks):  # noqa: F811
    run(bed, tmp_path, [sys.executable, HERE / "expert_gradients.py", *ranks])


@pytest.mark.parametrize(
    "ranks, hosts", [("0312", None), ("01", ["a"])], ids=["shuffled", "one host"]
)
def test_calls_in_flight_and_their_other_keywords(bed, tmp_path, ranks, hosts):  # noqa: F811
    run(bed, tmp_path, [sys.executable, HERE / "experts_in_flight.py", *ranks], hosts=hosts)


def test_random_programs_give_the_plain_result(bed, tmp_path):  # noqa: F811
    command = [sys.executable, HERE / "random_experts.py", "aot_eager_decomp_partition", *range(8)]
    run(bed, tmp_path, command, hosts=["b", "c"])


@pytest.mark.skipif(not importlib.util.find_spec("transformers"), reason="it is optional")
def test_qwen_learns_as_it_does_on_gloo(bed, tmp_path):  # noqa: F811
    command = [sys.executable, EXAMPLES / "qwen_moe.py", "--json", "--width=32"]
    result = json.loads(run(bed, tmp_path, command))
    losses = result["timeweave"]["losses"]
    assert losses == pytest.approx(result["gloo"]["losses"], rel=1e-5)
    assert losses[-1] < 0.9 * losses[0]
