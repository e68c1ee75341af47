"""New rates, hosts and addresses fail no call, and leave no net behind."""

from __future__ import annotations

from collections import Counter
from functools import partial
from random import Random

import numpy as np
import pytest

from tests.simulation.changing import ChangingNetwork, racks
from tests.simulation.leases import PacketJob
from timeweave.errors import TimeweaveError
from timeweave.protocol import tuning
from timeweave.protocol.agree import limits
from timeweave.protocol.exchange import tree
from timeweave.protocol.slices import is_tree

MEMBERS, IDLE = 4, 2
ROUTINGS = ["static", "ecmp"]
FOR_EVER = 10**9


@pytest.fixture
def small_trees(monkeypatch):
    monkeypatch.setattr(limits, "CHEAP_PLAN_HOSTS", 3)
    monkeypatch.setattr(tuning, "TREE_FANOUT", 2)
    tree.tree_of.cache_clear()
    yield
    tree.tree_of.cache_clear()


def start(topology, collective="all-to-all", shape=lambda _: 64, seed=1, skew_s=0.004):
    network = ChangingNetwork(topology, seed, collective, MEMBERS)
    job = PacketJob(network, FOR_EVER, shape, skew_s=skew_s)
    go_on(job, 8)
    return network, job


def go_on(job, steps=2):
    """Every result is checked as its step commits."""
    network, goal = job.network, max(job.steps, default=0) + steps
    network.run(network.now + 40, lambda: goal in job.steps)
    assert not any(client.failure for client in job.clients) and goal in job.steps


def open_nets(job):
    """Once every sweep that is due has run."""
    job.skew_s, end_s = 0.2, job.network.now + 12
    while job.network.now < end_s:
        go_on(job)
    return [len(host.pump.nets) for host in job.hosts]


def some_counts(step):
    return np.random.default_rng(step).integers(100, 250, (MEMBERS, MEMBERS))


@pytest.mark.parametrize(
    ("routing", "calls"), [("ecmp", "even"), ("static", "counts"), ("ecmp", "tree")]
)
def test_a_thousand_changes_fail_no_call_and_leave_one_net(routing, calls, request):
    if calls == "tree":
        request.getfixturevalue("small_trees")
    collective = "all-gather" if calls == "tree" else "all-to-all"
    shape = some_counts if calls == "counts" else lambda _: 64
    network, job = start(racks(MEMBERS, IDLE, routing), collective, shape)
    network.controller.is_down = calls == "tree"  # or the calls would get a plan of their own
    random, idle, gbps, adopted = Random(7), IDLE, 0.2, Counter()

    def learn(host):
        leases = host.node.site.short.leases.values()
        adopted[any(entry.lease.run for entry in leases)] += 1
        host.refresh()

    for number in range(1000):
        kind = random.choice(["rates", "hosts", "port"])
        if kind == "port":
            random.choice(network.hosts[MEMBERS:]).restart_on(7001 + number)
        else:
            gbps = random.choice([0.1, 0.15, 0.2]) if kind == "rates" else gbps
            idle = (idle + random.choice([1, 2])) % (IDLE + 1) if kind == "hosts" else idle
            network.apply(racks(MEMBERS, idle, routing, gbps))
        for host in job.hosts:
            host.after(random.uniform(0, 0.04), partial(learn, host))
        if not number % 250:  # a step that the others begin stays open through their sweeps
            late = random.choice(job.hosts)
            network.at(network.now + (pause_s := random.uniform(0, 0.04)), late.pause)
            network.at(network.now + pause_s + 6, late.resume)
        go_on(job, random.choice([1, 1, 1, 8]))
    assert adopted[True] > 50, "too few changes met a step that ran in C"
    assert is_tree(job.steps[max(job.steps) - 1].version) == (calls == "tree")
    assert open_nets(job) == [1] * MEMBERS


def until_c_has_begun(job, host):
    """The others' ranks call 6 s late. Returns the net of that host's step."""
    short = host.node.site.short
    job.network.run(job.network.now + 5, lambda: any(it.lease.run for it in short.leases.values()))
    for other in job.hosts:
        if other is not host:
            other.pause()
            job.network.at(job.network.now + 6, other.resume)
    (net,) = host.pump.nets
    return net


@pytest.mark.parametrize("routing", ROUTINGS)
def test_a_step_that_the_c_began_ends_on_its_own_net(routing):
    network, job = start(racks(MEMBERS, IDLE, routing))
    net = until_c_has_begun(job, host := job.hosts[1])
    with pytest.raises(TimeweaveError, match="while a run has it"):
        net.close()
    network.stated = racks(MEMBERS, IDLE, routing, gbps=0.1)
    host.after(0, host.refresh)
    network.run(network.now + 5.9)
    assert [run.net for run in host.pump.runs.values()] == [net] and not net.closed
    go_on(job)
    assert net.closed


def test_a_tree_in_c_moves_to_a_new_wiring(small_trees):
    network, job = start(racks(MEMBERS, IDLE, "static"), "all-gather")
    network.stated = racks(MEMBERS, 1, "static")
    for host in job.hosts:
        host.after(0, host.refresh)
    assert open_nets(job) == [1] * MEMBERS
    assert all([*host.node.site.fabrics] == [network.stated.wiring] for host in job.hosts)


@pytest.mark.parametrize("routing", ROUTINGS)
def test_an_open_step_follows_its_only_relay_to_a_new_port(routing):
    network, job = start(racks(MEMBERS, 1, routing, trunk=False))
    for port in 7001, 7002:
        network.hosts[MEMBERS].restart_on(port)
        network.run(network.now + 3)  # until the next heartbeat
        for host in job.hosts:
            host.after(0, host.refresh)
        go_on(job, 3)
    assert open_nets(job) == [1] * MEMBERS


@pytest.mark.parametrize("lost", [0, 3], ids=["its root", "a member"])
@pytest.mark.parametrize("collective", ["all-to-all", "all-gather"])
def test_a_group_goes_on_though_the_topology_has_lost_a_host(lost, collective, small_trees):
    """As after a restore of a backup from before that host was added."""
    network, job = start(whole := racks(MEMBERS, IDLE, "ecmp"), collective, skew_s=0.5)
    hosts = tuple(host for host in whole.hosts if host.name != f"h{lost}")
    links = tuple(link for link in whole.links if link.tail != f"h{lost}")
    network.stated = type(whole)(hosts, links, whole.switches, routing="ecmp")
    for host in job.hosts:
        host.after(0, host.refresh)
    go_on(job, 70)  # for longer than any silence may last
    job.hosts[lost].kill()
    network.run(network.now + 30)
    assert all(f"h{lost}" in it.failure for it in job.clients if it.host is not job.hosts[lost])
