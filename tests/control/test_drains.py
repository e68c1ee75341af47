"""What a drain does to relays, and whether the leader knows which drains leave a job a schedule."""

import random
from dataclasses import replace
from itertools import combinations, permutations

import numpy as np
import pytest

from tests.control.test_operator import SIZE, apply, drain, settled
from timeweave.control.planning import reach
from timeweave.errors import InputError
from timeweave.model.experts import Experts
from timeweave.model.routes import RouteTable
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.plan import api
from timeweave.remote.connection import Refused
from timeweave.remote.messages import LinkReport, PlanKey

HOSTS = tuple(Host(f"h{n}") for n in range(3))
LINE = Topology(HOSTS, (Link("h0", "h2", 100), Link("h1", "h2", 100)))
TRIANGLE = Topology(HOSTS, (*LINE.links, Link("h0", "h1", 10)))


def relays(service, version):
    """The hosts that both get and send some chunk."""
    schedule = service.schedule(version)
    topology, offsets = schedule.workload.topology, schedule.route_offsets
    senders = topology.tail[schedule.route_links[offsets[schedule.send_route]]]
    receivers = topology.head[schedule.route_links[offsets[schedule.send_route + 1] - 1]]
    sent, got = (set(zip(schedule.send_chunk, it, strict=True)) for it in (senders, receivers))
    return {topology.names[host] for _, host in sent & got}


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_a_pin_that_relays_through_a_drained_member_is_set_aside_until_the_undo(
    service, collective
):
    apply(service, TRIANGLE)
    version = service.submit("train", collective, size=3 * SIZE).version
    assert "h2" in relays(service, version)
    drain(service, "h2")
    assert "h2" not in relays(service, settled(service).version)
    assert not service.schedule(settled(service).version).workload.no_relay  # agents' absolute bar
    assert "h2, which is drained" in service.command("schedule", "rollback", version, fails=True)
    drain(service, "h2", undo=True)
    assert "h2" in relays(service, settled(service).version)
    service.command("schedule", "rollback", version)
    drain(service, "h2")
    job = settled(service)
    assert "h2" in job.pin_aside and "h2" not in relays(service, job.version)
    drain(service, "h2", undo=True)
    assert settled(service).version == version


def test_a_drained_member_is_no_gateway_for_tokens_and_agents_are_told_to_spare_it(service):
    experts = Experts(128, 8, 256, 4096)
    version = service.submit("train", size=experts.size(128), experts=experts).version
    assert 0 in service.schedule(version).workload.gateways
    drain(service, service.hosts[0])
    assert 0 not in service.schedule(settled(service).version).workload.gateways
    root = service.root("other", service.hosts, PlanKey("all-gather", SIZE))
    assert root.sync().silent_hosts == [0]


def test_a_job_that_needs_a_member_to_relay_keeps_it(service):
    apply(service, LINE)
    service.submit("train", size=3 * SIZE)
    with pytest.raises(Refused, match="disconnect"):
        drain(service, "h2")
    drain(service, "h0")
    apply(service, TRIANGLE)
    drain(service, "h2")
    apply(service, LINE)
    assert relays(service, settled(service).version) == {"h2"}


def test_an_undo_may_join_a_job_that_is_cut_off_through_its_drained_member(service):
    apply(service, TRIANGLE)
    service.submit("train", size=3 * SIZE)
    for target in "h1:h2", "h2":
        drain(service, target)
    service.call("POST", "/v1/links", LinkReport(TRIANGLE.wiring, {4: 0.0, 5: 0.0}))  # h0:h1
    drain(service, "h1:h2", undo=True)
    assert relays(service, settled(service).version) == {"h2"}


def test_among_many_leaves_a_drain_may_not_leave_only_a_route_that_is_not_offered(service):
    leaves, spines = [f"l{n}" for n in range(70)], ["s0", "s1"]
    hosts = tuple(Host(f"h{n}", relay_buffer_bytes=0) for n in range(70))
    links = [Link(host.name, leaf, 100) for host, leaf in zip(hosts, leaves, strict=True)]
    links += [Link(leaf, spine, 100) for leaf in leaves for spine in spines]
    apply(service, Topology(hosts, tuple(links), tuple(map(Switch, leaves + spines)), "ecmp"))
    service.submit("train", size=SIZE, hosts=["h0", "h1"])
    drain(service, "l0:s0")
    assert "disconnect" in service.command("drain", "l1:s1", fails=True)


@pytest.mark.parametrize("listed", [0, 64])
def test_spines_that_no_offered_route_crosses_join_no_hosts(monkeypatch, listed):
    monkeypatch.setattr(reach, "MOST_LISTED_LEAVES", listed)
    leaves, spines = ["l0", "l1"], [f"s{n}" for n in range(72)]
    links = [Link("h0", "l0", 100), Link("h1", "l1", 100)]
    links += [Link(leaf, spine, 100) for leaf in leaves for spine in spines]
    switches = tuple(map(Switch, leaves + spines))
    topology = Topology((Host("h0"), Host("h1")), tuple(links), switches, "ecmp")
    usable = topology.rate > 0
    for route in RouteTable(topology).routes(0, 1):
        assert reach.claim(topology, (0, 1), usable) is not None
        usable[route[2]] = False
    assert reach.claim(topology, (0, 1), usable) is None


def damaged(seed):
    """A small fabric, and a job that avoids many of its links and some relays."""
    draw = random.Random(seed)
    switches, hosts = [f"s{n}" for n in range(draw.randint(4, 7))], [f"h{n}" for n in range(5)]
    links = [Link(h, s, 100) for h in hosts for s in draw.sample(switches, draw.choice([1, 1, 2]))]
    ports = 2 * len(links)
    links += [Link(*ends, 50) for ends in combinations(switches, 2) if draw.random() < 0.6]
    routing = draw.choice(["static", "ecmp"])
    topology = Topology(
        tuple(map(Host, hosts)), tuple(links), tuple(map(Switch, switches)), routing
    )
    avoided = tuple(k for k in range(ports, 2 * len(links)) if draw.random() < 0.35)
    members, barred = (tuple(sorted(draw.sample(range(5), draw.randint(2, 4)))) for _ in range(2))
    collective, ranks = draw.choice(["all-to-all", "all-gather", "reduce-scatter"]), len(members)
    return Workload(
        topology, collective, members, (1,) * ranks, 12 << 20, avoid_links=avoided, no_relay=barred
    )


def is_joined(workload):
    table, count = RouteTable(workload.topology), len(workload.topology.hosts)
    joined = np.eye(count, dtype=bool)
    for pair in permutations(range(count), 2):
        joined[pair] = any(workload.rate[list(route)].all() for route in table.routes(*pair))
    for relay in np.flatnonzero(workload.may_relay):
        joined |= np.outer(joined[:, relay], joined[relay])
    return joined[np.ix_(workload.hosts, workload.hosts)].all()


@pytest.mark.parametrize("listed", [0, 64])
def test_a_claim_is_found_just_when_offered_routes_and_relays_join_the_hosts(monkeypatch, listed):
    monkeypatch.setattr(reach, "MOST_LISTED_LEAVES", listed)
    for seed in range(300):
        job = damaged(seed)
        links = reach.claim(job.topology, job.hosts, job.rate > 0, job.no_relay)
        assert (links is not None) == is_joined(job), seed
        if links is not None:
            avoided = tuple(np.flatnonzero(~links).tolist())
            assert is_joined(replace(job, avoid_links=avoided)), seed


@pytest.mark.parametrize("plan", [api.plan, api.plan_fallback])
def test_a_schedule_is_found_just_when_they_do(plan):
    for seed in range(40):
        if is_joined(job := damaged(seed)):
            plan(check_workload(job))
        else:
            with pytest.raises(InputError, match=r"route|reach"):
                plan(check_workload(job))


def test_a_job_that_waits_for_a_silent_relay_takes_a_better_schedule_and_then_rests(service):
    apply(service, LINE)
    script = service.script("plan", 2 * SIZE, "raise")
    assert service.submit("train", size=2 * SIZE, hosts=["h0", "h1"]).fallback
    script.unlink()
    assert not service.settle(timeout_s=30)["train"].fallback
