"""Stories that still go wrong. Each tries several courses, and ends at the first that fails."""

import pytest

from tests.open_bugs import still_open
from tests.simulation.crawling import slow_port
from tests.simulation.default_timeout import also_at_the_default, require_a_timely_error
from tests.simulation.healing import LongCall, crawl
from tests.simulation.history import run_history
from tests.simulation.job import require
from tests.simulation.luck import with_any_luck
from tests.simulation.network import Network
from tests.simulation.test_contact import IgnoredPorts, unreached
from tests.simulation.test_deadlines import drop_large_packets, slow_down
from tests.simulation.test_promises import finish, star, start


@still_open("no scout finds a way round the dead spine in time", "leaves out a healthy host")
def test_a_reform_beside_a_dead_spine_leaves_out_no_host_under_any_hash():
    for seed in range(100, 4000):
        require(not unreached(IgnoredPorts, seed), f"seed {seed} leaves out a healthy host")


@with_any_luck
@also_at_the_default
def test_two_pauses_of_12_s_that_are_under_a_second_apart_cost_only_time():
    job = LongCall(4, seed=5, is_ample=True)
    job.pause(2, 3.36, 12)
    job.pause(2, 15.96, 12)
    require(not job.errors(), "the call failed")


@pytest.mark.parametrize("is_ample", [True, False])
def test_a_pause_just_after_a_long_restart_fails_a_call_in_time(is_ample):
    """No moment between the two shows every host to be alive."""
    job = LongCall(4, seed=34, is_ample=is_ample)
    job.slow(4, 0, 8, 0.02)
    job.restart(0, job.began_s + 4, 7)
    job.network.run(job.began_s + 60, lambda: job.membership.generation)
    job.stall(1, job.network.now + 0.5, 12)
    require_a_timely_error(job, job.began_s + 4 + 30)


@with_any_luck
def test_a_host_behind_a_queue_of_8_s_hears_in_time_after_a_long_restart():
    job = LongCall(2, seed=21, queue_kib=160)
    job.at(0, crawl, 3)
    job.restart(2, job.began_s + 3.8, 16.8)
    require(job.errors()[-1][0] <= 30, "the error came late")


@still_open(
    "the full packets that would show the sender's fault do not fit in the time",
    "^its peer is blamed",
)
@with_any_luck
def test_a_host_that_cannot_send_large_packets_is_blamed_on_a_link_of_5_kb_a_second():
    job = start(star().slowed(200), "all-to-all", 15000)
    drop_large_packets(job, 3, outgoing=True)
    assert all(finish(job))
    require(job.clients[0].blamed == ("h3",), "its peer is blamed")


@still_open("only a third agent could show which end is at fault", "^its peer is blamed")
@with_any_luck
def test_a_host_that_cannot_send_large_packets_is_blamed_with_no_third_agent():
    job = start(star(2).slowed(10), "all-to-all", 15000)
    drop_large_packets(job, 1, outgoing=True)
    assert all(finish(job))
    require(job.clients[0].blamed == ("h1",), "its peer is blamed")


@with_any_luck
def test_a_step_behind_a_slow_port_with_a_short_queue_fails_neither_late_nor_inside_its_limit():
    def errors(planned_s, host, factor, is_ample):
        job = LongCall(planned_s, seed=15, queue_kib=16, is_ample=is_ample)
        job.at(0.8, slow_down, host, factor)
        return job.errors()

    require(all(at_s <= 30.8 for at_s, _ in errors(2, 0, 0.045, False)), "the error came late")
    require(not errors(4, 3, 0.07, True), "it failed inside its limit")


@with_any_luck
@also_at_the_default
def test_a_dip_of_one_sender_fails_no_long_call_before_22_s():
    job = LongCall(12, queue_kib=32, is_ample=True)
    job.at(9, slow_port, 2, (0,), 0.015)
    job.at(9 + 21, slow_port, 2, (0,), 1)
    require(not job.errors(), "it failed while the dip lasted")


@still_open("on a few courses, no frame reaches some peer for 24 s", "^a harmless fault failed")
def test_damage_to_a_tenth_of_all_writes_beside_a_dead_relay_costs_only_time(monkeypatch):
    """To be short, it begins with a course that is known to fail."""
    for extra_bytes in range(34, 240):
        monkeypatch.setattr(Network, "datagram_extra_bytes", extra_bytes)
        run_history(1096, gateways=True)
