"""Reforms while no side of a split has half of the group."""

from math import inf

import pytest

from tests.client.simulation.programs import staged
from timeweave import CollectiveError


@pytest.mark.parametrize("lags_s", [(0, 0, 0, 0, 0), (0, 0, 0, 15, 15), (0, 1.5, 3, 4.5, 6)])
def test_all_stay_until_enough_of_them_reach_each_other(lags_s):
    def work(group):
        group.barrier()
        stage.sleep(5)
        while True:
            try:
                group.barrier()
                return group.size
            except CollectiveError:
                stage.sleep(lags_s[group.rank])
                group.reform()

    with staged(5) as stage:
        programs = stage.launch(work, range(5), timeout_s=30)
        stage.kernel.run(2)
        for agent in stage.cluster.agents.values():
            agent.cut_s = stage.kernel.now()
            stage.cluster.world.after(200, setattr, agent, "cut_s", inf)
        assert stage.results(programs, within_s=300) == [5] * 5
