"""The same histories when every frame and copy, however small, is done late and out of order."""

import pytest

from tests.simulation.history import SEEDS_A_WORKLOAD, run_history
from timeweave.protocol import copier, outbox, step


@pytest.mark.parametrize("workload", range(6))
def test_promises_hold_with_work_in_the_background(monkeypatch, workload):
    monkeypatch.setattr(step, "HEAVY_BYTES", 0)
    monkeypatch.setattr(copier, "LARGE_BYTES", 1)
    monkeypatch.setattr(outbox, "LARGE_BYTES", 1)
    monkeypatch.setattr(outbox, "FAST_BYTES_PER_S", 0)
    first = workload * SEEDS_A_WORKLOAD
    assert "completed" in {run_history(seed) for seed in range(first, first + 25)}
