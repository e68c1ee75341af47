"""Hard conditions for resending: connections that keep breaking, damaged frames, and cuts."""

from __future__ import annotations

import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.history import run_history, versions
from tests.simulation.job import Controller, Job, ample_s
from tests.simulation.network import Network
from tests.simulation.test_promises import finish, star, start
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.agree.limits import TIMEOUT_S


@pytest.mark.parametrize("storm", ["resets", "corruption"])
@pytest.mark.parametrize("workload", [4, 86])
def test_a_storm_leaves_a_step_far_from_its_limit(workload, storm):
    version = versions(workload)[0]
    network = Network(version.schedule.workload.topology, 1, Controller(version))
    setattr(network, storm, 0.1)
    job = Job(network, 3, lambda _: 509)
    network.run(200, lambda: not job.running)
    assert [client.failure for client in job.clients if client.failure] == []
    assert max(step.duration_s for step in job.steps.values()) < TIMEOUT_S / 4


@pytest.mark.parametrize("seed", [110399, 130939, 204377])
def test_a_way_round_a_cut_is_found_despite_long_trips_a_storm_or_a_tiny_relay(seed):
    assert run_history(seed) == "completed"


@pytest.mark.parametrize("seed", [557, 1298, 2805])
def test_lost_frames_in_the_windows_do_not_hold_back_a_way_round_a_dead_relay(seed):
    assert run_history(seed, gateways=True) == "completed"


@also_at_the_default
def test_nor_do_they_in_a_storm_that_makes_a_step_take_35_s():
    assert run_history(1096, gateways=True, timeout_s=60) == "completed"


def islands(relay_buffer_bytes):
    """Two switches of four hosts, joined only by the relays h8 and h9."""
    hosts = [Host(f"h{i}", int(i < 8), relay_buffer_bytes=relay_buffer_bytes) for i in range(10)]
    sides = [["ab"[i // 4]] if i < 8 else "ab" for i in range(10)]
    links = [Link(f"h{i}", side, 0.1, 200) for i in range(10) for side in sides[i]]
    return Topology(tuple(hosts), tuple(links), (Switch("a"), Switch("b")))


@pytest.mark.parametrize("relay_buffer_bytes", [16 << 10, 256 << 20])
@pytest.mark.parametrize("gap_s", [0, 0.3, 1, 3])
def test_a_relay_that_has_restarted_takes_over_from_one_that_freezes(gap_s, relay_buffer_bytes):
    job = start(islands(relay_buffer_bytes), "all-to-all", 1000, 30, hosts=tuple(range(8)))
    job.skew_s, network = 0.5, job.network
    network.at(1, network.hosts[9].kill)
    network.at(6, network.hosts[9].start)
    network.at(6 + gap_s, network.hosts[8].pause)
    assert not any(finish(job))
    assert max(step.duration_s for step in job.steps.values()) < 10


@also_at_the_default
def test_late_answers_do_not_multiply_the_questions():
    """Each late answer to a ping once set off more pings and statuses, which filled the queue."""
    job = start(star().slowed(100), "all-to-all", 1 << 15).allow(ample_s(40))
    assert not any(finish(job))
    assert all(host.datagrams_sent < 6 * job.network.now for host in job.hosts[1:])
