"""Two ranks that each wait for the other, in another group."""

import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError

STILL_OPEN = pytest.mark.xfail(strict=True, raises=Violation, reason="each is only late")


@pytest.mark.parametrize("timeout_s", [20, pytest.param(60, marks=STILL_OPEN)])
def test_calls_in_opposite_orders_fail_in_30_s_whatever_the_timeout(timeout_s):
    def work(group):
        pair = [group.subgroup([0, 1], name, timeout_s) for name in "ab"]
        start_s = stage.kernel.now()
        with pytest.raises(CollectiveError):
            pair[group.rank].barrier()
        return stage.kernel.now() - start_s

    with staged(2) as stage:
        require(max(stage.results(stage.launch(work, range(2)))) <= 30, "it took the timeout")
