"""Ranks with little to spare: few descriptors, no network of their own, or a frozen process."""

import shutil
import signal
import subprocess
import sys
import time

import pytest

from tests.client.ranks import Job, succeed
from timeweave import CollectiveError

pytestmark = pytest.mark.cluster

CONNECT = """
import resource, sys, time, numpy as np, timeweave
world = timeweave.connect(**eval(sys.argv[1]))
"""
BUSY_GROUPS = """
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
for group in [world.subgroup([0]) for _ in range(30)]:
    outs = [np.zeros(256) for _ in range(20)]
    for call in [group.start.all_gather(out, np.ones(256)) for out in outs]:
        call.wait()
    assert all(out.all() for out in outs)
"""
STEP_AND_REFORM = """
world.barrier()
world.reform()
world.barrier()
"""
HOG = """
world.barrier()
sys.setswitchinterval(1000)
print(flush=True)
end = time.monotonic() + 26
while time.monotonic() < end:
    pass
world.barrier()
"""
HOG_ONCE_ADMITTED = """
import ctypes, timeweave
from tests.client.entering import join_launch
from timeweave.client.group import Group
timeweave.connect = lambda **given: join_launch(admit=True, **given)  # as `run` does
def enter(*arguments, real=Group._enter):
    ctypes.PyDLL(None).sleep(24)  # which keeps Python's lock
    real(*arguments)
Group._enter = enter
"""


def command(job, index, program, first=""):
    host, ranks = job.processes[index]
    settings = job.settings | {"state_dir": str(job.settings["state_dir"])}
    return [
        sys.executable,
        "-c",
        first + CONNECT + program,
        repr(settings | {"host": host, "ranks": ranks}),
    ]


def test_calls_in_flight_hold_no_descriptors(bed):
    subprocess.run(command(Job(bed, [1]), 0, BUSY_GROUPS), check=True)


def test_a_rank_needs_no_network_of_its_own(bed):
    isolated = ["unshare", "--map-root-user", "--net"]
    if not shutil.which("unshare") or subprocess.run([*isolated, "true"]).returncode:
        pytest.skip("this machine lets no user make a network namespace")
    job = Job(bed, [1, 1])
    with (
        subprocess.Popen(isolated + command(job, 1, STEP_AND_REFORM)) as process,
        job.connect(job.processes[0]) as group,
    ):
        group.barrier()
        assert group.reform().members == (0, 1)
        group.barrier()
    assert process.returncode == 0


def test_a_rank_that_hogs_its_interpreter_is_late_and_a_frozen_one_is_lost(bed):
    def wait_for_rank(frozen):
        job = Job(bed, [1, 1], arrival_timeout_s=600)
        with (
            subprocess.Popen(command(job, 1, HOG), stdout=subprocess.PIPE) as process,
            job.connect(job.processes[0]) as group,
        ):
            group.barrier()
            process.stdout.readline()
            if not frozen:
                return group.barrier()
            process.send_signal(signal.SIGSTOP)
            start_s = time.monotonic()
            try:
                with pytest.raises(CollectiveError, match="rank 1"):
                    group.barrier()
                assert time.monotonic() - start_s < 30
            finally:
                process.kill()

    succeed(wait_for_rank, [False, True])


def test_a_replacement_that_hogs_its_interpreter_once_admitted_is_late(bed):
    job = Job(bed, [1, 1, 1], arrival_timeout_s=600)

    def admit(group):
        while group.size < 3:
            time.sleep(0.2)
            group._reform(admit=True)
        group.barrier()

    with subprocess.Popen(command(job, 2, "")):
        groups = succeed(job.connect, job.processes[:2])
    assert succeed(lambda group: group.reform(), groups)[0].members == (0, 1)
    job.settings["launch_id"] = groups[0].launch_id
    with subprocess.Popen(command(job, 2, "world.barrier()", HOG_ONCE_ADMITTED)) as process:
        try:
            succeed(admit, groups)
        except BaseException:
            process.kill()
            raise
        finally:
            for group in groups:
                group.close()
    assert process.returncode == 0
