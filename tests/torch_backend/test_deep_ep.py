"""`timeweave.deep_ep`, in real jobs."""

import sys

from tests.torch_backend.test_backend import HERE, bed, pytestmark, run  # noqa: F401


def test_both_buffers_in_every_mode(bed, tmp_path):  # noqa: F811
    run(bed, tmp_path, [sys.executable, HERE / "deep_ep_calls.py", *"0312"])
