"""Hosts outside a job copy and sum as its schedule says, and losing one costs only time."""

from __future__ import annotations

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tests.plan.test_joint import call
from tests.plan.test_service_flows import bridged
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.gateways import gateway_workload
from tests.simulation.history import OUTLASTED, SEEDS_A_WORKLOAD, run_history, run_workload
from tests.simulation.job import Controller, Job, Version, Violation, ample_s
from tests.simulation.network import Network
from tests.simulation.test_histories import WRONG_BYTES, rebuild_pump
from tests.simulation.test_promises import GBPS, finish
from tests.simulation.test_trees import over_plan, planned
from timeweave.model.topology import Host, Link, Topology
from timeweave.plan.api import plan
from timeweave.plan.forest.groups import GroupCall, plan_groups
from timeweave.plan.options import Options
from timeweave.pump.limits import LIMITS

TREES = pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])


def two_tiers(gbps=100 * GBPS):
    """Four racks of three. Hosts stand where the switches would."""
    members = [(f"h{rack}{slot}", f"g{rack}") for rack in range(4) for slot in range(3)]
    gates = [(f"g{rack}", "hub") for rack in range(4)]
    hosts = [Host(name) for name, _ in members] + [Host(name, 0) for name, _ in gates]
    links = tuple(Link(*ends, gbps, 100) for ends in members + gates)
    return Topology((*hosts, Host("hub", 0)), links)


@TREES
def test_a_step_keeps_to_a_plan_that_copies_or_sums_outside_the_job(collective):
    """If each copy crossed by itself, an uplink would carry three times as much."""
    assert max(over_plan(two_tiers(10 * GBPS), collective, 1 << 16, steps=3)) < 1.25


def test_terms_wait_for_a_host_that_calls_late_and_none_is_sent_twice():
    job = planned(two_tiers(), "reduce-scatter", 1 << 14, steps=2)[0]
    job.skew_s, resends, held = 8.0, 0, 0

    def watch():
        nonlocal resends, held
        host = job.network.acted
        held = max(held, host.pump.relay_room() if host else 0)
        for group in host.node.groups.values() if host else ():
            if group.member and group.member.step:
                resends = max(resends, group.member.step._run.progress().resends)

    assert not any(finish(job, watch))
    assert held and not resends


@also_at_the_default
def test_a_long_step_whose_terms_first_gather_at_relays_does_not_trickle():
    topology = two_tiers(GBPS / 20)
    job, planned_s = planned(topology, "reduce-scatter", 1 << 16, steps=1)
    assert planned_s > 50 and not any(finish(job.allow(ample_s(planned_s))))


def test_a_relay_gives_back_the_terms_of_a_step_that_failed():
    job = planned(two_tiers(), "reduce-scatter", 1 << 14, steps=1)[0]
    network = job.network
    network.run(60, lambda: any(host.pump.relay_room() > 1 << 15 for host in network.hosts[12:]))
    for host in job.hosts:
        host.kill()
    network.run(10)
    assert any(host.pump.relay_room() for host in network.hosts[12:])
    network.run(10 + 2 * LIMITS.held_s)
    assert not any(host.pump.relay_room() for host in network.hosts[12:])


@pytest.mark.parametrize("how", ["kill", "pause", "restart"])
@pytest.mark.parametrize("seed", [0, 1], ids=["reduce-scatter", "all-gather"])
def test_a_gateway_may_be_lost_at_any_moment_of_a_step(seed, how):
    workload = gateway_workload(seed, 1 << 15)
    workload = replace(workload, topology=workload.topology.slowed(1e4))
    schedule, verdict = plan(workload)
    version, members = Version(schedule, "planned"), len(workload.hosts)
    assert any(part.sends.knots["after"].any() for part in version.slices.values())
    for tenth in range(10):
        network = Network(workload.topology, tenth, Controller(version))
        job = Job(network, 2, lambda _: 1 << 13)
        network.run(60, lambda job=job: job.clients[0].number > 0)
        gate = network.hosts[members + tenth % (len(network.hosts) - members)]
        at_s = network.now + verdict.finish_s * tenth / 10
        network.at(at_s, gate.pause if how == "pause" else gate.kill)
        if how == "restart":
            network.at(at_s + 0.01, gate.start)
        assert not any(finish(job))
        assert job.steps[1].duration_s < 15


@pytest.mark.parametrize("workload", range(4))
def test_no_history_with_gateways_breaks_a_promise(workload):
    tally = run_workload(workload, partial(run_history, gateways=True))
    assert tally["violations"] == tally[OUTLASTED] == 0
    assert tally["completed"] > 25


@pytest.mark.parametrize(
    ("right", "wrong"),
    [
        ("left->first == left->name.first && left->end == right->first", "left != right"),
        ("buffer_give(pump, task->kept);", "if (task->kept && !sum) continue;"),
        ("(passing && !is_added_here(convoy))", "passing"),
    ],
    ids=["adds-in-any-order", "counts-a-term-twice", "adds-damaged-terms"],
)
def test_a_planted_bug_in_relays_sums_is_caught(right, wrong, monkeypatch):
    rebuild_pump(monkeypatch, right, wrong, "convoys.c")
    for number in range(0, 20, 2):
        for seed in range(number * SEEDS_A_WORKLOAD, (number + 1) * SEEDS_A_WORKLOAD):
            try:
                run_history(seed, gateways=True)
            except Violation as violation:
                if str(violation) == WRONG_BYTES:
                    return
    pytest.fail("no history showed the bug")


@pytest.mark.parametrize("fault", ["none", "kill", "pause"])
def test_sums_are_exact_though_a_guest_of_the_services_flow_fails(fault):
    """Its schedule repeats, and guests add up its terms."""
    workloads = [
        call(bridged().slowed(100), "reduce-scatter", hosts, 1 << 19)
        for hosts in ([0, 1, 4, 5], [2, 3, 6, 7])
    ]
    calls = [GroupCall(it, 0, np.full(4, 64 << 20)) for it in workloads]
    schedule = plan_groups(calls, {}, Options(streamed=True)).schedules[0]
    version = Version(schedule, "joint")
    assert schedule.repeats > 1 and any(len(it.sends.knots) for it in version.slices.values())
    network = Network(bridged().slowed(100), 1, Controller(version))
    job = Job(network, 3, lambda _: (1 << 17) // sum(workloads[0].ranks))
    guests = network.hosts[8:]
    network.run(30, lambda: any(it.pump.relay_room() for it in guests))
    guest = next(it for it in guests if it.pump.relay_room())
    {"none": lambda: None, "kill": guest.kill, "pause": partial(guest.pause, for_good=True)}[
        fault
    ]()
    assert not any(finish(job))
