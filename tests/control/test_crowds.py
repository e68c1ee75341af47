"""Small versions of the benchmarks of a large cluster's start."""

import subprocess
import sys

import msgspec
import pytest

from benchmarks import crowd

pytestmark = pytest.mark.cluster


def test_every_rank_connects_and_goes_on_without_calling_a_controller():
    """In a process of its own, since it forks."""
    command = [sys.executable, "-m", "benchmarks.launching", "--hosts=4", "--ranks=8"]
    outcome = msgspec.json.decode(subprocess.check_output(command))
    assert outcome["messages"] and not outcome["lone_requests"]


def test_a_crowd_connects_reforms_and_finds_the_next_leader_while_a_job_keeps_stepping(tmp_path):
    assert crowd.run(tmp_path, agents=128, job_hosts=64, idle_s=0.1).steps
