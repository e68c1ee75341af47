"""The scripted hosts of `benchmarks.one_agent` still speak as real ones do."""

import subprocess
import sys
from pathlib import Path

import pytest


def run(launcher, cases):
    flags = "--racks", "2", "--size", "16MiB", "--steps", "2"
    command = *launcher, *cases, *flags
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0 and not done.stderr, done.stderr
    assert [line.partition(": p50")[0] for line in done.stdout.splitlines()] == cases


@pytest.mark.cluster
def test_every_role_steps_exactly():
    run([sys.executable, "-m", "benchmarks.one_agent"], ["root", "coordinator", "plain", "varying"])


@pytest.mark.cluster
def test_the_scripted_hosts_pass_on_what_goes_round_them_while_they_stall():
    run(["unshare", "-rn", sys.executable, "-m", "tests.bench.stalled_others"], ["root", "plain"])
