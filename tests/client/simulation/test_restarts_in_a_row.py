"""Agents' restarts that overlap make one long resumption, and a call keeps its deadline in it."""

import pytest

from tests.client.simulation.programs import staged
from timeweave import CollectiveError


@pytest.mark.parametrize("timeout_s", [30, 120])
def test_a_call_that_all_make_during_them_keeps_its_timeout(timeout_s):
    def work(group):
        group.timeout_s = timeout_s
        group.barrier()
        stage.sleep(began_s + 6 - stage.kernel.now())
        try:
            group.barrier()
        except CollectiveError as error:
            return stage.kernel.now() - began_s - 6, error.hosts
        return stage.kernel.now() - began_s - 6, "returned"

    with staged(4) as stage:
        began_s = stage.kernel.now()
        for turn in range(4):
            stage.cluster.world.after(5 + 4 * turn, stage.cluster.restart_agent, f"h{turn}", 19)
        for open_s, outcome in stage.results(stage.launch(work, range(4))):
            assert 26 < open_s < timeout_s
            assert outcome == (("h2", "h3") if timeout_s == 30 else "returned")  # still away
