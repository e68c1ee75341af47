"""Seeded programs, compared with Gloo in a real job."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import HERE, bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811


def test_random_programs(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "random_programs.py", *range(10)])
