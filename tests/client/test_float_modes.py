"""Sums are the same whatever floating-point mode their thread is in."""

import ml_dtypes
import numpy as np
import pytest

from tests.pump.rig import Rig
from timeweave.client.experts.rows import contribute
from timeweave.protocol.sums import Summation
from timeweave.pump.program import Builder
from timeweave.pump.tables import FOLD

torch = pytest.importorskip("torch")

TERMS = np.array([[1.5e-38, 3e-39], [-1.2e-38, 2e-39]], np.float32)
SUMS, HALVES = TERMS.sum(axis=0), TERMS / 2


@pytest.fixture
def flushing():
    """`flushing()` makes this thread take subnormal numbers for zero."""
    yield lambda: torch.set_flush_denormal(True) or pytest.skip("this processor has no such mode")
    torch.set_flush_denormal(False)


@pytest.mark.parametrize("dtype", [np.float32, ml_dtypes.bfloat16])
@pytest.mark.parametrize("op", ["sum", "avg", "min"])
def test_a_ranks_own_sums(flushing, dtype, op):
    rows, (expected, found) = TERMS.astype(dtype), np.zeros((2, 2), dtype)
    Summation(dtype, op, 2).reduce(expected, rows)
    flushing()
    Summation(dtype, op, 2).reduce(found, rows)
    assert found.tobytes() == expected.tobytes()
    assert not TERMS.sum(axis=0).view(np.int32).any()  # the program keeps its own mode


def test_the_terms_of_a_combine(flushing):
    flushing()
    contribute(found := np.zeros_like(TERMS), TERMS, np.full(2, 0.5), None)
    assert found.tobytes() == HALVES.tobytes()


def test_the_pumps_sums(flushing):
    builder, found = Builder(2, "float32", "sum", 2), np.zeros(2, np.float32)
    builder.segments([0, 1], 0, [TERMS.nbytes, found.nbytes])
    builder.rows(FOLD, [found.nbytes], count=2, stride=found.nbytes, target=TERMS.nbytes)
    flushing()
    with Rig(1, 0) as rig:
        run = rig.hosts[0].start(builder, [TERMS.ravel(), found], [])
        rig.until(lambda: run.whole)
    assert found.tobytes() == SUMS.tobytes()
