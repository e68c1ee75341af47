"""A call that one port has slowed harmlessly, and then another all but stops."""

import pytest

from tests.simulation.healing import LongCall
from tests.simulation.test_deadlines import slow_down


@pytest.mark.parametrize(("queue_kib", "at_s"), [(256, 10), (1024, 12)])
def test_it_fails_within_thirty_seconds_of_the_second(queue_kib, at_s):
    job = LongCall(4, queue_kib=queue_kib)
    job.at(0, slow_down, 2, 0.12)
    job.at(at_s, slow_down, 3, 0.01)
    errors = job.errors()
    assert errors and errors[-1][0] < at_s + 30
