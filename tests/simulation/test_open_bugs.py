"""Stories that still go wrong. Each tries several courses, and ends at the first that fails."""

from tests.open_bugs import still_open
from tests.simulation.healing import LongCall
from tests.simulation.history import run_history
from tests.simulation.job import require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_contact import IgnoredPorts, unreached
from tests.simulation.test_deadlines import drop_large_packets, slow_down
from tests.simulation.test_promises import finish, star, start


@still_open("no scout finds a way round the dead spine in time", "leaves out a healthy host")
def test_a_reform_beside_a_dead_spine_leaves_out_no_host_under_any_hash():
    for seed in range(100, 4000):
        require(not unreached(IgnoredPorts, seed), f"seed {seed} leaves out a healthy host")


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


@still_open("so short a queue loses most of what is sent", "^it failed inside")
@with_any_luck
def test_a_step_behind_a_slow_port_with_a_short_queue_fails_neither_late_nor_inside_its_limit():
    job = LongCall(4, seed=15, queue_kib=16, is_ample=True)
    job.at(0.8, slow_down, 3, 0.07)
    require(not job.errors(), "it failed inside its limit")


@still_open("the step takes 35 s, which is past the default timeout", "^a harmless fault failed")
def test_damage_to_a_tenth_of_all_writes_beside_a_dead_relay_costs_only_time():
    require(run_history(1096, gateways=True) == "completed", "a harmless fault failed a step")
