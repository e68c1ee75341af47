"""A long call outlasts a restart and a pause that a short one has no time for."""

from math import inf

from tests.open_bugs import still_open
from tests.simulation.healing import BLOCK_S
from tests.simulation.job import require
from tests.simulation.timed import TimedJob


@still_open("it has a short call's timer until its plan is known", "^the call failed in time")
def test_a_long_call_that_is_first_made_during_a_restart_outlasts_a_pause_too():
    job = TimedJob(block=int(6 * BLOCK_S))
    job.step_count = 2
    job.restart(3, 0, 20)
    job.network.run(10, lambda: job.clients[1].resume_by_s < inf)
    stopped_s = job.network.now
    job.contact_s = stopped_s + 18
    job.stall(1, stopped_s + 19.5, 14.5)
    failed = job.run(120)
    assert not job.running and all(client.failed_s < 30 for client in failed)
    require(not failed, "the call failed in time")
