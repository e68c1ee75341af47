"""A cut that ends just before the limit on silence may fail a step, which must name that host."""

from tests.simulation.job import require
from tests.simulation.test_silence import cables_of, cut, stepping


def test_a_root_that_was_cut_off_briefly_blames_no_healthy_host():
    for seed in range(12):
        job = stepping(seed, silence_s=2)
        cut(job, cables_of(0))
        job.network.run(job.network.now + 1.8)
        cut(job, cables_of(0), factor=1)
        job.network.run(job.network.now + 3)
        for error in filter(None, (client.failure for client in job.clients)):
            require(f"host {job.hosts[0].name} " in error, error)
