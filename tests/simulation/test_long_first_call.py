"""A long call outlasts a restart and a pause that the default timeout has no time for."""

from math import inf

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.healing import BLOCK_S
from tests.simulation.job import ample_s
from tests.simulation.timed import TimedJob


@also_at_the_default
def test_a_long_call_that_is_first_made_during_a_restart_outlasts_a_pause_too():
    job = TimedJob(block=int(6 * BLOCK_S)).allow(ample_s(6))
    job.step_count = 2
    job.restart(3, 0, 20)
    job.network.run(10, lambda: job.clients[1].resume_by_s < inf)
    stopped_s = job.network.now
    job.contact_s = stopped_s + 18
    job.stall(1, stopped_s + 19.5, 14.5)
    assert not job.run(120) and not job.running
