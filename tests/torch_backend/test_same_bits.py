"""`torch.use_deterministic_algorithms(True)`."""

import sys

from tests.client.ranks import star
from tests.torch_backend.test_backend import HERE, pytestmark, run  # noqa: F401
from timeweave.testbed import api


def test_every_sum_is_in_rank_order_wherever_the_ranks_are(tmp_path):
    with api.up(star(3, 1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        run(bed, tmp_path, [sys.executable, HERE / "same_bits.py", *"30412"])
