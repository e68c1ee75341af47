"""A rank that exits because of an error passes it on to those that wait for its message."""

import sys

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require

pytestmark = pytest.mark.cluster

PROGRAM = """
import os, sys, time, numpy as np, timeweave
from pathlib import Path
group, data, told = timeweave.connect(), np.zeros(1), Path(sys.argv[1])
lost, pair = group.subgroup([1, 2]), group.subgroup([0, 1])
for each in filter(None, (lost, pair)):
    each.barrier()
if pair and sys.argv[2] == "second":
    pair.send(data, 0) if group.rank else pair.recv(data, 1)
if group.rank == 0:
    receiving = pair.irecv(data, 1)
group.barrier()
try:
    if group.rank == 2:
        os._exit(0)
    lost.barrier() if group.rank else receiving.wait()
except timeweave.CollectiveError as error:
    if group.rank:
        sys.exit(0)
    told.write_text(f"{error.hosts}: {error}")
"""


@pytest.mark.parametrize("message", ["second", "first"])
def test_an_exit_passes_the_lost_host_on_to_a_rank_that_awaits_a_message(bed, tmp_path, message):
    command = [sys.executable, "-c", PROGRAM, str(told := tmp_path / "told"), message]
    with bed.launch(command, hosts=["h0", "h1", "h2"], ranks_per_host=1) as launch:
        assert launch.wait() == {0: 0, 1: 0, 2: 0}
    require(not told.read_text().startswith("('h1',)"), f"a healthy host: {told.read_text()}")
    assert told.read_text().startswith("('h2',)")


UNMADE = """
import os, sys, time, timeweave
from pathlib import Path
group, told = timeweave.connect(), Path(sys.argv[1])
lost, alone = group.subgroup([1, 2]), group.subgroup([1])
for each in filter(None, (lost, group)):
    each.barrier()
try:
    if group.rank == 2:
        os._exit(0)
    (lost or group.subgroup([0, 1])).barrier()
except timeweave.CollectiveError as error:
    if group.rank:
        if sys.argv[2] == "has gone on":
            alone.barrier()
        elif sys.argv[2] == "closes":
            group.close()
            while not told.exists():
                time.sleep(0.1)
        sys.exit(0)
    told.write_text(f"{error.hosts}: {error}")
"""


CLOSED = still_open("only its exit shows that it will make no subgroup", r"^it names \('h1',\)")


@pytest.mark.parametrize(
    ("it", "host"),
    [("exits", "h2"), ("has gone on", "h1"), pytest.param("closes", "h2", marks=CLOSED)],
)
def test_and_to_one_that_waits_in_a_subgroup_that_it_has_not_made(bed, tmp_path, it, host):
    command = [sys.executable, "-c", UNMADE, str(told := tmp_path / "told"), it]
    with bed.launch(command, hosts=["h0", "h1", "h2"], ranks_per_host=1) as launch:
        assert launch.wait() == {0: 0, 1: 0, 2: 0}
    require(told.read_text().startswith(f"('{host}',)"), f"it names {told.read_text()}")
