"""Stories that still go wrong."""

import numpy as np
import pytest

from tests.client.simulation.programs import Program, staged
from tests.open_bugs import still_open
from tests.simulation.job import require


@still_open(
    "nothing makes the other end of that route, so it needs a controller until it is used",
    "^the receive failed: .*controller",
)
@pytest.mark.parametrize("why", ["several ranks", "a rank has left"])
def test_no_unused_route_needs_a_controller_long_after_a_restart(why):
    def work(group):
        if group.rank == 3:
            return group.close()
        stage.sleep([1, 90, 1000][group.rank])
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(4) as stage:
        ranks = [0, 1, (2, 3)] if why == "several ranks" else range(4)
        programs = [Program(stage.cluster, work, it, 4, i, 600) for i, it in enumerate(ranks)]
        stage.kernel.run(10)
        stage.cluster.restart_agent("h2", away_s=1)
        stage.kernel.run(15)
        stage.cluster.pause_leader(40)
        results = stage.results(programs[:2])
        require(results[0] is True, f"the receive failed: {results[0]}")
        assert results[1] is True


@still_open(
    "a kill looks like an exit with no close, after which other ranks may still answer",
    "^it heard late",
)
def test_a_receive_from_any_rank_hears_of_a_death_within_seconds():
    def work(group):
        group.barrier()
        return stage.sleep(1000) if group.rank else group.recv(np.zeros(1))

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        programs[2].die()
        is_prompt = stage.kernel.run(6, lambda: programs[0].ended)
        assert stage.results(programs[:1], 24)[0].ranks == (2,)
        require(is_prompt, "it heard late")
