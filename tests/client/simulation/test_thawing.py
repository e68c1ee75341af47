"""A rank freezes just before a short call, and another host is lost while that call waits."""

import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import require
from timeweave import CollectiveError

FROZEN_S = 5.0


@pytest.mark.parametrize(("for_s", "since_s"), [(17, 15), (60, 0)])
def test_the_thaw_of_a_rank_does_not_put_off_the_error_of_a_later_loss(for_s, since_s):
    """The 30 s run from the first stop that lasts."""

    def work(group):
        group.barrier()
        stage.sleep(at_s + 0.1 - stage.kernel.now())
        with pytest.raises(CollectiveError, match="h3" if since_s else "h2"):
            group.barrier()
        return stage.kernel.now() - at_s

    with staged(4) as stage:
        *others, frozen, lost = stage.launch(work, range(4))
        after, at_s = stage.cluster.world.after, stage.kernel.now() + FROZEN_S
        after(FROZEN_S, frozen.freeze)
        after(FROZEN_S + for_s, frozen.thaw)
        for each in lost, stage.cluster.agents["h3"]:
            after(FROZEN_S + 15, each.freeze)
        require(max(stage.results(others)) < since_s + 30, "the error came late")
