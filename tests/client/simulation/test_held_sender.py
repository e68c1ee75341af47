"""A healthy rank is held up by faults in one group, while a peer waits for its message."""

import numpy as np
import pytest

from tests.client.simulation.programs import staged
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError

UNSEEN = still_open("its peer cannot see what it waits for", "rank 1 is called late")


@pytest.mark.parametrize("away_s", [1, pytest.param(7, marks=UNSEEN)])
def test_a_rank_that_faults_hold_up_in_another_group_is_not_called_late(away_s):
    def work(group):
        if group.rank == 2:
            group.barrier()
            return bool(group.recv(np.zeros(1), 1))
        (pair := group.subgroup([0, 1])).barrier()
        group.barrier()
        stage.sleep(12)
        pair.barrier()
        passed.append(group.rank)
        return group.rank == 0 or bool(group.send(np.zeros(1), 2))

    with staged(3) as stage:
        passed, programs = [], stage.launch(work, range(3), timeout_s=30)
        stage.kernel.run(11.5)
        for each in programs[0], stage.cluster.agents["h0"]:
            each.freeze()
            stage.cluster.world.after(14, each.thaw)
        stage.kernel.run(14.001)
        stage.cluster.restart_agent("h0", away_s)
        results = stage.results(programs)
    assert sorted(passed) == [0, 1]
    if isinstance(error := results[2], CollectiveError):
        require((error.kind, error.ranks) != ("late", (1,)), f"rank 1 is called late: {error}")
    assert results == [True] * 3
