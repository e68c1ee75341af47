"""Many short rows are added inside numpy, with the bits that adding them one by one gives."""

import ml_dtypes
import numpy as np
import pytest

from timeweave.protocol.sums import OPS, Summation


@pytest.mark.parametrize("op", OPS)
@pytest.mark.parametrize("dtype", ["int8", "uint64", "float16", ml_dtypes.bfloat16, "float32"])
@pytest.mark.parametrize("width", [1, 5])
def test_they_keep_to_the_order(op, dtype, width):
    random = np.random.default_rng(0)
    rows = (random.lognormal(0, 0.3 if op == "prod" else 1.5, (300, width)) % 120).astype(dtype)
    sums, found = Summation(dtype, op, len(rows)), np.empty(width, dtype)
    for order in (), tuple(random.permutation(len(rows)).tolist()):
        sums.reduce(found, rows, order)
        expected = sums.finish(sums.start(rows[i] for i in order or range(len(rows))))
        assert found.tobytes() == expected.tobytes()
