"""Where everything is meant to be installed, a test that would skip fails."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CASES = {
    "inside a test": "def test_it():\n    pytest.skip('no etcd')",
    "by a mark": "@pytest.mark.skipif(True, reason='no etcd')\ndef test_it():\n    pass",
    "in a module": "pytest.importorskip('no_etcd', reason='no etcd')",
}


def run(folder, text, strict):
    (folder / "conftest.py").write_text(Path(__file__).with_name("conftest.py").read_text())
    (folder / "test_it.py").write_text(f"import pytest\n{text}\n")
    (folder / "test_other.py").write_text("def test_other():\n    pass\n")
    command, environment = [sys.executable, "-m", "pytest"], {"TIMEWEAVE_NO_SKIPS": "1" * strict}
    return subprocess.run(command, cwd=folder, env=os.environ | environment, capture_output=True)


@pytest.mark.parametrize("case", CASES)
def test_a_skip_fails_only_where_none_is_allowed(tmp_path, case):
    assert run(tmp_path, CASES[case], strict=False).returncode == 0
    done = run(tmp_path, CASES[case], strict=True)
    assert done.returncode and b"no etcd" in done.stdout


def test_an_expected_failure_is_no_skip(tmp_path):
    text = "@pytest.mark.xfail\ndef test_it():\n    assert False"
    assert run(tmp_path, text, strict=True).returncode == 0


def test_a_file_that_imports_from_a_skipped_one_is_skipped_too(tmp_path):
    (tmp_path / "pytest.ini").write_text("[pytest]\npythonpath=.\naddopts=--import-mode=importlib")
    (tmp_path / "test_later.py").write_text("from test_it import helper\n")
    done = run(tmp_path, CASES["in a module"] + "\nhelper = 1", strict=False)
    assert done.returncode == 0 and b"1 passed, 2 skipped" in done.stdout
