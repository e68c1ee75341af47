"""`timeweave.deep_ep`, in real jobs."""

import importlib.util
import json
import sys

import pytest

from tests.torch_backend.test_backend import EXAMPLES, HERE, bed, pytestmark, run  # noqa: F401


def test_both_buffers_in_every_mode(bed, tmp_path):  # noqa: F811
    run(bed, tmp_path, [sys.executable, HERE / "deep_ep_calls.py", *"0312"])


@pytest.mark.skipif(not importlib.util.find_spec("megatron"), reason="it is optional")
def test_megatrons_flex_dispatcher_learns_as_its_all_to_all_does_on_gloo(bed, tmp_path):  # noqa: F811
    command = [sys.executable, EXAMPLES / "megatron_moe.py", "--json", "--width=32", "--batch=32"]
    result = json.loads(run(bed, tmp_path, command))
    losses = result["timeweave"]["losses"]
    assert losses == pytest.approx(result["gloo"]["losses"], rel=1e-5)
    assert losses[-1] < 0.9 * losses[0]
