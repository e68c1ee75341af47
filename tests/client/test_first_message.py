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


@pytest.mark.parametrize(
    "message",
    ["second", pytest.param("first", marks=still_open("no route carries it", "^a healthy host"))],
)
def test_an_exit_passes_the_lost_host_on_to_a_rank_that_awaits_a_message(bed, tmp_path, message):
    command = [sys.executable, "-c", PROGRAM, str(told := tmp_path / "told"), message]
    with bed.launch(command, hosts=["h0", "h1", "h2"], ranks_per_host=1) as launch:
        assert launch.wait() == {0: 0, 1: 0, 2: 0}
    require(not told.read_text().startswith("('h1',)"), f"a healthy host: {told.read_text()}")
    assert told.read_text().startswith("('h2',)")
