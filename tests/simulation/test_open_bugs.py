"""Stories that still go wrong. Each tries several courses, and ends at the first that fails."""

from tests.simulation.healing import LongCall, crawl
from tests.simulation.job import require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_contact import IgnoredPorts, unreached
from tests.simulation.test_crawling_ports import still_open
from tests.simulation.test_deadlines import drop_large_packets
from tests.simulation.test_promises import finish, star, start


@still_open("no scout finds a way round the dead spine in time")
def test_a_reform_beside_a_dead_spine_leaves_out_no_host_under_any_hash():
    for seed in range(100, 4000):
        require(not unreached(IgnoredPorts, seed), f"seed {seed} leaves out a healthy host")


@still_open("no frame is answered between them, so they seem one silence")
@with_any_luck
def test_two_pauses_of_12_s_that_are_under_a_second_apart_cost_only_time():
    job = LongCall(4, seed=5)
    job.pause(2, 3.36, 12)
    job.pause(2, 15.96, 12)
    require(not job.errors(), "the call failed")


@still_open("the news waits in that queue, and the host's own timer ends too late")
@with_any_luck
def test_a_host_behind_a_queue_of_8_s_hears_in_time_after_a_long_restart():
    job = LongCall(2, seed=21, queue_kib=160)
    job.at(0, crawl, 3)
    job.restart(2, job.began_s + 3.8, 16.8)
    require(job.errors()[-1][0] <= 30, "the error came late")


@still_open("the full packets that would show the sender's fault do not fit in the time")
@with_any_luck
def test_a_host_that_cannot_send_large_packets_is_blamed_on_a_link_of_5_kb_a_second():
    job = start(star().slowed(200), "all-to-all", 15000)
    drop_large_packets(job, 3, outgoing=True)
    assert all(finish(job))
    require(job.clients[0].blamed == ("h3",), "its peer is blamed")
