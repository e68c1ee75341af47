"""What the long random runs once found, each as a scenario that holds whatever the seed."""

from __future__ import annotations

from functools import cache

import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish
from timeweave.control.groups.membership.generations import GRACE_S
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

pytestmark = pytest.mark.parametrize("seed", range(10))


def link(tail, head, bytes_per_s, latency_s, duplex=True):
    return Link(tail, head, bytes_per_s * 8e-9, latency_s * 1e6, duplex)


@cache
def version_for(links, collective, ranks, buffers):
    names = sorted({end for each in links for end in (each.tail, each.head)})
    hosts = tuple(
        Host(name, n, relay_buffer_bytes=b)
        for name, n, b in zip(names, ranks, buffers, strict=False)
    )
    topology = Topology(hosts, links, tuple(map(Switch, names[len(hosts) :])))
    ranks = tuple(filter(None, ranks))  # relays come last
    workload = Workload(topology, collective, tuple(range(len(ranks))), ranks, 4096 * sum(ranks))
    return Version(plan(workload)[0], "planned")


def three_steps(links, collective, block, seed, ranks=(1, 1), buffers=(1 << 20,) * 3):
    version = version_for(tuple(links), collective, ranks, buffers)
    network = Network(version.schedule.workload.topology, seed, Controller(version))
    return Job(network, 3, lambda _: block, skew_s=0.5)


def cut(job, cable):
    def strike():
        job.network.factor[2 * cable : 2 * cable + 2] = 0, 0

    job.network.at(job.network.random.uniform(0, 0.8), strike)


@also_at_the_default
def test_the_only_way_left_has_a_round_trip_of_ten_seconds(seed):
    links = link("h0", "h1", 21e3, 0), link("h0", "h1", 4e3, 5.3), link("h0", "h2", 20e3, 0)
    job = three_steps(links, "all-to-all", 250, seed, ranks=(1, 1, 1))
    cut(job.allow(60), 0)
    assert not any(finish(job))


def one_way_triangle(rates, latencies_s):
    ends = ("h1", "h0"), ("h0", "h1"), ("h1", "s"), ("s", "h0")
    return [link(*pair, *rest, False) for pair, *rest in zip(ends, rates, latencies_s, strict=True)]


@also_at_the_default
def test_the_way_round_a_cut_is_long_and_one_way(seed):
    links = one_way_triangle((4.9e3, 18e3, 7.7e3, 7e3), (3.1, 0, 3.1, 0.6))
    job = three_steps(links, "all-to-all", 512, seed)
    cut(job.allow(60), 0)
    assert not any(finish(job))


def test_a_tenth_of_all_frames_are_damaged_on_the_way_round_a_cut(seed):
    links = one_way_triangle((54e3, 440e3, 235e3, 51e3), (0, 0.05, 0.26, 0.1))
    job = three_steps(links, "reduce-scatter", 512, seed)
    job.network.corruption = 0.1
    cut(job, 0)
    assert not any(finish(job))


def test_connections_keep_breaking_round_a_ring_with_tiny_buffers(seed):
    rates, latencies_s = (1.2e6, 0.77e6, 2.9e6, 5.6e6, 2.9e6), (0.008, 0.008, 0, 0.004, 0.002)
    links = [link(f"h{i}", f"h{(i + 1) % 5}", rates[i], latencies_s[i]) for i in range(5)]
    ranks, buffers = (3, 2, 1, 1, 3), (11_000, 13_000, 1400, 14_000, 11_000)
    job = three_steps(links, "reduce-scatter", 512, seed, ranks, buffers)
    job.network.resets, job.network.corruption = 0.1, 0.02
    assert not any(finish(job))


def test_questions_do_not_fill_a_link_that_crawls(seed):
    """Twelve hosts' pings and statuses once took twice the root's link, and it seemed silent."""
    links = [link(f"h{i:02}", "s", 10e3, 1e-4) for i in range(12)]
    job = three_steps(links, "all-gather", 1000, seed, (1,) * 12, (1 << 20,) * 12)
    assert not any(finish(job))
    assert job.steps[2].duration_s < 3 * 4.4  # times that of its data; the first waits for slices
    assert job.hosts[0].datagrams_sent < 30 * job.network.now


def test_the_only_way_left_keeps_breaking_and_the_dead_one_is_slow_to_time_out(seed):
    links = link("h0", "h1", 45e3, 0.13), link("h0", "s", 10e3, 1.3), link("s", "h1", 10e3, 0.13)
    job = three_steps(links, "all-to-all", 250, seed, buffers=(1 << 20,) * 2)
    job.network.factor[2:4], job.network.resets = (0, 0), 0.5
    assert not any(finish(job))


def test_all_soon_learn_of_a_root_that_dies_with_the_relays_on_their_ways(seed):
    """One that learned much later than the others would miss their reform."""
    links = [link(f"h{i}", f"r{i // 2}{side}", 1e7, 1e-4) for i in range(8) for side in "ab"]
    links += [link(f"r{i}{side}", "s", 1e7, 1e-4) for i in range(4) for side in "ab"]
    job = three_steps(links, "all-gather", 64, seed, (1,) * 8 + (0,) * 8, (1 << 20,) * 16)
    job.step_count, network = 1000, job.network
    network.run(3)
    for host in (
        network.hosts[0],
        *(network.random.choice(network.hosts[i : i + 2]) for i in (8, 10, 12)),
    ):
        host.kill()
    job.running.remove(job.clients[0])
    assert all("h0 (rank 0) is dead" in error for error in finish(job)[1:])
    times_s = [client.failed_s for client in job.clients[1:]]
    assert max(times_s) - min(times_s) < GRACE_S / 2
