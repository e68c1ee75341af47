"""What packing saved reaches a receipt and `why`, from real agents."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from tests.client.ranks import Job, star, succeed
from tests.report.test_why import command
from tests.waiting import eventually
from timeweave.bench import tensors
from timeweave.testbed import api

pytestmark = pytest.mark.cluster
BLOCK = 1 << 19


def test_a_call_of_tensors_is_exact_and_says_what_it_saved(tmp_path):
    blocks = tensors.values("gradients", np.dtype(bfloat16), 4 * BLOCK).reshape(2, 2, BLOCK)
    blocks.view(np.uint16)[..., : 1 << 16] = np.arange(1 << 16)  # every pattern of bits

    def step(group):
        out = np.empty_like(blocks[0])
        receipt = group.all_to_all(out, blocks[group.rank])
        assert out.tobytes() == blocks[:, group.rank].tobytes()
        assert receipt.packable_bytes == 2 * BLOCK
        assert 0.27 < receipt.saved_bytes / receipt.packable_bytes < 0.37
        assert not group.all_to_all(out[0, :64], blocks[0, 0, :64]).packable_bytes

    with api.up(star(1, 1), tmp_path, slowdown=1000, workers=1) as bed:
        with Job(bed, [1, 1], name="packed").groups() as groups:
            succeed(step, groups)
        eventually(lambda: "packing saved 3" in command(bed, "why", "--job", "packed"))
