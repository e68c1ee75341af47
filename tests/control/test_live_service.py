"""The commands, from outside a testbed, against a job that keeps stepping."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from benchmarks.clusters import leaf_spine, whole_cluster, write
from timeweave.model.topology_file import save_topology

pytestmark = pytest.mark.cluster

RANK = """
import sys
from pathlib import Path
import numpy as np
import timeweave

folder = Path(sys.argv[1])
with timeweave.connect() as group, open(folder / f"versions-{group.rank}", "w", 1) as log:
    ranks, block = np.arange(group.size)[:, None], np.arange(1024)
    out, stop = np.empty((group.size, 1024), np.int64), np.zeros(1, np.int64)
    for step in range(10**9):
        receipt = group.all_to_all(out, step + (group.rank * 99 + ranks) * 4096 + block)
        assert (out == step + (ranks * 99 + group.rank) * 4096 + block).all()
        print(receipt.version, file=log)
        group.all_reduce(stop, np.array([(folder / "stop").exists()], np.int64))
        if stop[0]:
            break
"""


def test_a_running_job_follows_submit_rollback_drain_and_apply_and_needs_no_controller(
    tmp_path: Path,
):
    topology, state = leaf_spine(2, 2, 2, ranks=1), tmp_path / "state"

    def words(*arguments):
        return [sys.executable, "-m", "timeweave", *map(str, arguments)]

    def command(*arguments):
        printed = subprocess.check_output(words(*arguments, "--dir", state, "--json"))
        return json.loads(printed)

    def submit(size):
        folder = write(whole_cluster(topology, "all-to-all", size), tmp_path / str(size))
        return command("job", "submit", "train", folder)["version"]

    def versions_run():
        log = tmp_path / "versions-0"
        return log.read_text().split() if log.exists() else []

    def await_running(wanted):
        deadline = time.monotonic() + 60
        while not ((ran := versions_run()) and wanted(ran[-1])):
            assert job.poll() is None and time.monotonic() < deadline
            time.sleep(0.05)
        return ran[-1]

    save_topology(topology, tmp_path / "before.json")
    save_topology(leaf_spine(3, 2, 2, ranks=1), tmp_path / "after.json")
    subprocess.check_call(words("up", tmp_path / "before.json", "--dir", state, "--slowdown", 100))
    try:
        first = submit(32 << 10)
        launch = words("launch", "--dir", state, "--", sys.executable, "-c", RANK, tmp_path)
        job = subprocess.Popen(launch)
        await_running(first.__eq__)
        await_running(submit(48 << 10).__eq__)
        command("schedule", "rollback", first)
        await_running(first.__eq__)
        command("drain", "spine0")
        drained = await_running(first.__ne__)
        command("topology", "apply", tmp_path / "after.json")
        await_running(drained.__ne__)
        kill = json.dumps({"kind": "kill-controller", "controller": "leader"})
        subprocess.check_call(words("fault", kill, "--dir", state))
        without_controller = len(versions_run()) + 20
        await_running(lambda _: len(versions_run()) > without_controller)
        subprocess.check_call(words("fault", "heal", "--dir", state))
        (tmp_path / "stop").touch()
        assert job.wait(60) == 0
        assert len(command("status")["hosts"]) == 6
    finally:
        subprocess.check_call(words("down", "--dir", state))
    assert len({(tmp_path / f"versions-{rank}").read_text() for rank in range(4)}) == 1
