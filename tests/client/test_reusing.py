"""Seeded programs that reuse their buffers at once after errors. Every result must be exact."""

import sys
from pathlib import Path

import pytest

from tests.client.ranks import star
from timeweave.testbed import api

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("client", ["plain", "torch"])
def test_buffers_can_be_reused_at_once_after_an_error(tmp_path, client):
    if client == "torch":
        pytest.importorskip("torch")
    program = [sys.executable, str(Path(__file__).with_name("reusing.py")), client]
    with api.up(star(2, 1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        codes = bed.launch([*program, *map(str, range(60))]).wait(400)
    assert set(codes.values()) == {0}
