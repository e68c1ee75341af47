"""Calls behind ports that crawl."""

import numpy as np

from tests.open_bugs import still_open
from tests.simulation.crawling import run_crawling
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.healing import LongCall
from tests.simulation.job import Job, ample_s, require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_deadlines import drop_large_packets, slow_down
from tests.simulation.test_promises import finish, star, start


@with_any_luck
def test_a_long_call_behind_a_crawling_port_fails_in_time():
    assert run_crawling(1081, is_ample=False) == "failed in time"


def test_a_call_whose_connection_starves_behind_one_finishes():
    assert run_crawling(1079) == "completed"


@still_open("so long a queue wastes much of the port", "^a step failed inside its limit")
@with_any_luck
def test_a_call_that_keeps_to_its_limit_behind_one_finishes():
    run_crawling(1083)


@also_at_the_default
def test_a_harmless_slowing_hides_no_later_cut():
    job = LongCall(6, is_ample=True)
    job.at(0, slow_down, 2, 0.08)
    job.at(30, drop_large_packets, 3)
    require(job.errors()[-1][0] < 60, "the cut was reported late")


@also_at_the_default
def test_calls_whose_common_host_only_receives_have_its_time_between_them():
    network, jobs = start(star(25), "all-to-all", 1 << 10, steps=0).network, []
    for sender in range(1, 25):
        counts = np.zeros((25, 25), np.int64)
        counts[sender, 0] = 1_600_000
        jobs.append(Job(network, 1, lambda _, counts=counts: counts, group=f"world/0.{sender}"))
    jobs = [job.allow(ample_s(1.6 * len(jobs))) for job in jobs]
    errors = [error for job in jobs for error in finish(job) if error]
    assert all("too slow" in error for error in errors)
    require(not errors, "a healthy call failed")
