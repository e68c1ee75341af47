"""Dispatches and combines under seeded faults, and what their rule saves."""

from __future__ import annotations

from dataclasses import replace
from functools import cache
from pathlib import Path

import pytest

from tests.simulation.experts import EXPERTS, TokenJob
from tests.simulation.history import OUTLASTED, run_history
from tests.simulation.job import Controller, Version, Violation
from tests.simulation.network import Network
from timeweave.model.schedule_file import load_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan, plan_fallback
from timeweave.protocol.exchange.exchange import Exchange
from timeweave.protocol.exchange.experts import layout, tables
from timeweave.pump.program import Program
from timeweave.pump.tables import JOIN
from timeweave.verify import verify

KINDS = ["dispatch", "combine"]
RELAY = 4  # a host of the second rack


@cache
def two_racks(buffer_bytes: int) -> dict[str, Version]:
    hosts = tuple(Host(f"h{i}", 2, relay_buffer_bytes=buffer_bytes) for i in range(8))
    links = [Link(host.name, f"s{i // 4}", 0.008, 100) for i, host in enumerate(hosts)]
    topology = Topology(hosts, (*links, Link("s0", "s1", 0.002, 100)), (Switch("s0"), Switch("s1")))
    workload = Workload(topology, "all-to-all", tuple(range(8)), (2,) * 8, EXPERTS.size(16))
    workload = replace(workload, varying=True, experts=EXPERTS)
    schedules = {"relayed": plan(workload)[0], "direct": plan_fallback(workload)[0]}
    assert schedules["relayed"].workload.domains == (0,) * 4 + (4,) * 4
    return {name: Version(schedule, name) for name, schedule in schedules.items()}


def start(kind, version="relayed", buffer_bytes=EXPERTS.least_buffer_bytes):
    """By default, buffers are so small that a combine runs in laps."""
    version = two_racks(buffer_bytes)[version]
    network = Network(version.schedule.workload.topology, 1, Controller(version))
    return TokenJob(network, 2, lambda _: kind, "bfloat16")


def finish(job):
    """The ranks' errors."""
    job.network.run(200, lambda: not job.running)
    job.network.close()
    assert not job.running
    return [client.failure for client in job.clients]


def run_until_the_relay_holds_tokens(job, share):
    """It has received this share of its bytes in the second step, and has more to send."""
    relay = next(client for client in job.clients if client.host.index == RELAY)

    def holds():
        runs = relay.host.pump.runs.values()
        step = relay.number == 1 and relay.member.step
        return step and step.progress > share and any(run.progress().unsent for run in runs)

    job.network.run(60, holds)
    assert holds()
    return relay.host


@pytest.mark.parametrize("workload", range(12))
def test_no_history_breaks_a_promise(workload, monkeypatch):
    if workload % 2:  # as if the calls were so large that their tables come from another thread
        monkeypatch.setattr(tables, "QUICK_CHOICES", 0)
    outcomes = {run_history(100 * workload + seed, experts=True) for seed in range(12)}
    assert OUTLASTED not in outcomes and "completed" in outcomes


@pytest.mark.parametrize("workload", range(12, 18))
def test_no_history_breaks_a_promise_when_steps_come_in_instalments(workload, monkeypatch):
    monkeypatch.setattr(layout, "PART_TOKENS", 8)
    outcomes = {run_history(100 * workload + seed, experts=True) for seed in range(12)}
    assert OUTLASTED not in outcomes and "completed" in outcomes


@pytest.mark.parametrize("kind", KINDS)
def test_a_host_whose_later_instalments_are_slow_only_delays_the_step(kind, monkeypatch):
    monkeypatch.setattr(layout, "PART_TOKENS", 8)
    job, made = start(kind), []
    slow = next(client.host for client in job.clients if client.host.index == RELAY)
    slow.offload = lambda work, done: slow.after(2, lambda: (made.append(1), done(work())))
    assert not any(finish(job)) and len(made) == 4


@pytest.mark.parametrize("kind", KINDS)
def test_a_later_instalment_that_cannot_be_laid_out_fails_the_step_everywhere(kind, monkeypatch):
    monkeypatch.setattr(layout, "PART_TOKENS", 8)
    job = start(kind)
    poor = next(client.host for client in job.clients if client.host.index == RELAY)
    poor.offload = lambda work, done: poor.after(0.01, lambda: done(MemoryError("no memory")))
    assert all("no memory" in failure for failure in finish(job))


@pytest.mark.parametrize("kind", KINDS)
def test_the_rule_spares_the_thin_cable(kind):
    def crossing_bytes(version):
        job, sizes = start(kind, version, 1 << 20), []
        carry, cable = job.network.carry, len(job.network.factor) - 2

        def counted(links, size, *rest):
            sizes.append(size * (links[:1] == (cable,)))
            carry(links, size, *rest)

        job.network.carry = counted
        assert not any(finish(job))
        return sum(sizes)

    assert crossing_bytes("direct") > 1.4 * crossing_bytes("relayed") > 0


@pytest.mark.parametrize("share", [0.1, 0.4])
@pytest.mark.parametrize("blow", ["kill", "pause"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_relay_that_is_lost_with_tokens_in_hand_fails_the_step_everywhere(kind, blow, share):
    job = start(kind)
    relay = run_until_the_relay_holds_tokens(job, share)
    getattr(relay, blow)()
    lost_s, survivors = job.network.now, [c for c in job.clients if c.host is not relay]
    job.running.intersection_update(survivors)
    finish(job)
    assert not job.steps[1].decided
    assert all(relay.name in each.failure and each.failed_s < lost_s + 30 for each in survivors)


@pytest.mark.parametrize("kind", KINDS)
def test_a_relay_that_pauses_with_tokens_in_hand_only_delays_the_step(kind):
    job = start(kind)
    relay = run_until_the_relay_holds_tokens(job, 0.4)
    relay.pause()
    job.network.at(job.network.now + 5, relay.resume)
    assert not any(finish(job)) and job.steps[1].decided


@pytest.mark.parametrize("kind", KINDS)
def test_no_host_gets_the_go_ahead_until_the_slowest_has_its_tables(kind, monkeypatch):
    """Except in a first step, whose go-ahead comes with its schedule."""
    monkeypatch.setattr(tables, "QUICK_CHOICES", 0)
    job = start(kind)
    slow, made_s = next(c.host for c in job.clients if c.host.index == RELAY), []

    def offload(work, done):
        slow.after(6, lambda: (made_s.append(job.network.now), done(work())))

    slow.offload = offload
    members = {client.member for client in job.clients}

    def any_goes():
        return any(member.number == 1 and member.lookout.step for member in members)

    job.network.run(60, lambda: len(made_s) == 2 or any_goes())
    assert len(made_s) == 2 and not any_goes()
    assert not any(finish(job)) and job.steps[1].decided


@pytest.mark.parametrize("kind", KINDS)
def test_a_schedule_that_an_earlier_release_stored_still_runs(kind):
    schedule = load_schedule(Path(__file__).parents[1] / "fixtures" / "experts-e205f21.plan")
    verify(schedule)
    network = Network(schedule.workload.topology, 1, Controller(Version(schedule, "stored")))
    job = TokenJob(network, 2, lambda _: kind, "bfloat16")
    assert not any(finish(job)) and job.steps[1].decided


@pytest.mark.parametrize("kind", KINDS)
def test_a_new_version_is_prepared_before_its_first_step_and_runs_by_its_own_rule(
    kind, monkeypatch
):
    """The job checks each result against the rule of the version that its step names."""
    begin, unprepared, versions = Exchange.start, set(), set()

    def watched(exchange, number, call, version, on_whole):
        site = exchange._site
        versions.add(version)
        if version not in site.steer.sender(site.slices[version].summary.wiring)._choices:
            unprepared.add(version)
        return begin(exchange, number, call, version, on_whole)

    monkeypatch.setattr(Exchange, "start", watched)
    direct, relayed = map(two_racks(EXPERTS.least_buffer_bytes).get, ("direct", "relayed"))
    network = Network(direct.schedule.workload.topology, 1, controller := Controller(direct))
    job = TokenJob(network, 5, lambda _: kind, "bfloat16")
    network.run(200, lambda: all(client.number for client in job.clients))
    controller.publish(relayed)
    assert not any(finish(job))
    assert (versions, unprepared) == ({"direct", "relayed"}, {"direct"})


def test_the_checks_notice_a_ring_that_is_overwritten_too_soon(monkeypatch):
    def with_credit_at_once(rows, segments, orders, *rest):
        return Program(rows, segments, orders[rows["kind"][orders[:, 0]] != JOIN], *rest)

    monkeypatch.setattr(layout, "Program", with_credit_at_once)
    with pytest.raises(Violation, match="a receiver is wrong"):
        finish(start("combine"))
