"""A call that fits its job gets the job's schedule, and any other keeps to the job's limits."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import replace as changed

from benchmarks.service import link_bytes
from tests.control.conftest import ScriptedService
from timeweave.control.planning import reach
from timeweave.control.planning.fitting import demand_for
from timeweave.control.state import cluster
from timeweave.control.state.records import Demand
from timeweave.model.experts import Experts
from timeweave.model.membership import Member, Membership
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.advice import Steering
from timeweave.protocol.agree.messages import Table
from timeweave.protocol.agree.versions.choice import DIRECT_KEY, Versions, bequest
from timeweave.protocol.calls import VARYING_KEY, HostCall, RankCall, Roster, plan_size
from timeweave.protocol.exchange.experts.call import key_of as tokens_key
from timeweave.remote.connection import Refused
from timeweave.remote.messages import (
    GroupOrders,
    GroupReport,
    PlanKey,
    Registration,
    seats_of,
    shape_of,
)

HOSTS = ("h0", "h1", "h2")
MEMBERS = Membership("job", "world", 0, tuple(Member(h, 1, (n,)) for n, h in enumerate(HOSTS)))
ROSTER = Roster(MEMBERS, "h0")
SIZE = 3 << 20


def asked_for(key, size):
    versions = Versions(ROSTER, {})
    versions.want(key, plan_size(size, ROSTER.size))
    return versions.wanted[key]


def key_of(collective, size, dtype="uint8", op=""):
    whole, part = memoryview(bytes(size)), memoryview(bytes(size // 3))
    data, out = {"all-gather": (part, whole), "reduce-scatter": (whole, part)}.get(
        collective, (whole, whole)
    )
    call = HostCall(ROSTER, [RankCall(0, collective, dtype, op, "", data, out)])
    return asked_for(call.key, call.size)


def takes(demand, key):
    return demand_for(key, MEMBERS, [demand]) is demand


@pytest.mark.parametrize("size", [48, 3_000_000, 3 << 20, (3 << 20) + 48])
@pytest.mark.parametrize(
    ("collective", "dtype", "op"),
    [
        ("all-to-all", "uint8", ""),
        ("all-gather", "uint8", ""),
        ("reduce-scatter", "float32", "sum"),
        ("reduce-scatter", "bfloat16", "sum"),
        ("reduce-scatter", "int8", "avg"),
        ("reduce-scatter", "int64", "avg"),
    ],
)
def test_calls_within_a_factor_of_two_take_the_jobs_schedule(collective, dtype, op, size):
    demand = Demand(collective, HOSTS, (1, 1, 1), size)
    largest = size if collective == "reduce-scatter" else 2 * size
    for fitting in (size // 2, size, largest):
        assert takes(demand, key_of(collective, fitting, dtype, op))
    assert not takes(demand, key_of(collective, 2 * largest + 48, dtype, op))


@pytest.mark.parametrize("varying", [False, True])
def test_calls_with_counts_take_the_schedule_of_a_matrix(varying):
    demand = Demand("all-to-all", HOSTS, (1, 1, 1), None, "file", varying, matrix_size=SIZE)
    assert takes(demand, asked_for(VARYING_KEY, 24))
    assert takes(demand, key_of("all-to-all", SIZE))
    assert not takes(demand, key_of("all-to-all", 8 * SIZE))


def test_a_small_first_call_with_counts_does_not_keep_later_ones_from_the_jobs_schedule():
    assert takes(Demand("all-to-all", HOSTS, (1, 1, 1), SIZE), asked_for(VARYING_KEY, 24))


@pytest.mark.parametrize(
    ("tokens", "token_bytes", "classes"), [(600, 2100, (1024, 4096)), (64, 8, (64, 256))]
)
def test_a_dispatch_of_the_submitted_tokens_takes_the_jobs_schedule(tokens, token_bytes, classes):
    experts = Experts(6, 2, tokens, token_bytes)
    demand = Demand("all-to-all", HOSTS, (1, 1, 1), experts.size(3), "", True, experts=experts)
    assert takes(demand, asked_for(tokens_key(6, 2, *classes), 0))
    assert not takes(demand, asked_for(tokens_key(6, 3, *classes), 0))


def test_a_short_call_that_fits_its_job_takes_no_other_schedule_unlabelled(monkeypatch):
    monkeypatch.setattr(Versions, "_is_short", lambda *_: True)
    steering = Steering(outlines=(Demand("all-gather", HOSTS, (1, 1, 1), 48).outline,))
    versions = Versions(ROSTER, {}, bequest(Table(1, {DIRECT_KEY: "v"}, [], [], steering), ROSTER))
    versions.activate(versions.table.revision, replace=False)
    versions.want("all-gather 48", 48)
    assert "all-gather 48" in versions.wanted.keys() - versions.table.active.keys()
    versions.assign([], steering, submitted=True)
    versions.want("all-to-all 48", 48)
    assert versions.borrow("all-gather 48") and versions.borrow("all-to-all 48")
    assert versions.table.borrowed == ["all-gather 48"]


def use(service, monkeypatch, topology):
    service.call("PUT", "/v1/topology", topology.to_json())
    monkeypatch.setattr(service, "topology", topology)
    monkeypatch.setattr(cluster, "SILENT_AFTER_S", 1000.0)
    for host in topology.hosts:
        service.call("POST", "/v1/agents", Registration(host.name, 1, "127.0.0.1", 1))


def versions_of(service, root):
    root.sync()
    service.settle()
    return [each.version for each in root.sync().assignments]


@pytest.mark.parametrize("launched_as", ["train", "default"])
def test_every_schedule_of_a_launch_keeps_to_its_jobs_limits(service, monkeypatch, launched_as):
    """The cable from h0 to h1 is avoided, and h2 must not make up for it."""
    links = [Link("h0", "h1", 100), Link("h0", "h2", 100), Link("h2", "h1", 100)]
    links += [Link(host, "s", 10) for host in HOSTS]
    use(service, monkeypatch, Topology(tuple(map(Host, HOSTS)), tuple(links), (Switch("s"),)))
    keys = PlanKey("all-gather", 8 * SIZE), PlanKey("all-to-all", 3 << 16, True, direct=True)
    world, pair, later = (service.root(launched_as, HOSTS[:n], *keys) for n in (3, 2, 2))
    launch = world._membership.group
    pair._membership = changed(pair._membership, group=f"{launch}/0.pair")
    later._membership = changed(later._membership, group=launch, generation=1)
    versions_of(service, pair)
    versions_of(service, world)
    avoided = [("h0", "h1", 0), ("h1", "h0", 0)]
    service.submit("train", size=SIZE, avoid_links=avoided, no_relay=["h2"])
    for root in (world, pair, later):
        for schedule in map(service.schedule, versions_of(service, root)):
            assert not link_bytes(schedule)[:2].any() and schedule.workload.no_relay == (2,)
        assert root.sync().job == "train"


def test_a_subgroup_joins_its_launchs_job_before_the_whole_group_has_called(service):
    service.submit("train", size=SIZE, weight=9)
    service.submit("other", size=SIZE, hosts=service.hosts[:2])
    whole = service.root("default", service.hosts)._membership
    pair = service.root("default", service.hosts[:2])
    pair._membership = changed(pair._membership, group=f"{whole.group}/0.pair")
    keys, launch = [PlanKey("all-to-all", SIZE)], shape_of(*seats_of(whole))
    report = GroupReport(pair._membership, keys, [], wait_s=0, launch=launch)
    orders = service.call("POST", "/v1/groups/sync", report, into=GroupOrders)
    assert (orders.job, orders.weight) == ("train", 9)


def test_groups_are_told_how_many_divide_a_ceiling(service, monkeypatch):
    links = tuple(Link(host, "s", 100, max_gbps=10 if host == "h2" else None) for host in HOSTS)
    use(service, monkeypatch, Topology(tuple(map(Host, HOSTS)), links, (Switch("s"),)))
    pairs = ["h0", "h2"], ["h1", "h2"], ["h0", "h1"]
    roots = [service.root("job", pair, PlanKey("all-to-all", SIZE, True)) for pair in pairs]
    for root in roots:
        versions_of(service, root)
    assert [root.sync().crowd for root in roots] == [2, 2, 1]
    roots[1].leave()
    assert roots[0].sync().crowd == 1


def ring(count=6):
    hosts = tuple(Host(f"h{n}") for n in range(count))
    return Topology(hosts, tuple(Link(f"h{n}", f"h{(n + 1) % count}", 100) for n in range(count)))


def without_buffer(topology, host):
    hosts = (changed(h, relay_buffer_bytes=0) if h.name == host else h for h in topology.hosts)
    return replace(topology, hosts=tuple(hosts))


def hashed(racks=3):
    leaves = [f"l{rack}" for rack in range(racks)]
    links = [Link(f"h{n}", leaves[n // 2], 100) for n in range(2 * racks)]
    links += [Link(leaf, spine, 100) for leaf in leaves for spine in ("s0", "s1")]
    hosts = tuple(Host(f"h{n}") for n in range(2 * racks))
    return Topology(hosts, tuple(links), tuple(map(Switch, [*leaves, "s0", "s1"])), "ecmp")


@pytest.mark.parametrize("case", ["no_relay", "buffer", "drains"])
def test_a_job_that_needs_a_neighbours_hosts_as_relays_is_planned(service, monkeypatch, case):
    topologies = {"no_relay": ring(), "buffer": without_buffer(ring(), "h1"), "drains": hashed()}
    use(service, monkeypatch, topologies[case])
    service.submit("neighbour", size=SIZE, hosts=["h4", "h5"])
    for cable in ("l0:s0", "l1:s1") * (case == "drains"):
        service.command("drain", cable)
    service.submit("job", size=SIZE, hosts=HOSTS, no_relay=["h1"] * (case == "no_relay"))
    assert service.settle()["job"].plans[0].current
    assert service.command("job", "show", "job")["plans"][0]["bound_s"] > 0


@pytest.mark.parametrize("case", ["no_relay", "buffer"])
def test_a_drain_may_not_leave_only_a_host_that_cannot_relay(service, monkeypatch, case):
    use(service, monkeypatch, without_buffer(ring(3), "h2") if case == "buffer" else ring(3))
    service.submit("job", size=SIZE, no_relay=["h2"] * (case == "no_relay"))
    assert "disconnect" in service.command("drain", "h0:h1", fails=True)


def test_a_drain_may_not_leave_only_a_route_that_switches_do_not_offer(service, monkeypatch):
    use(service, monkeypatch, without_buffer(without_buffer(hashed(), "h4"), "h5"))
    service.submit("job", size=SIZE, hosts=HOSTS)
    service.command("drain", "l0:s0")
    assert "disconnect" in service.command("drain", "l1:s1", fails=True)


def test_a_job_gets_more_than_its_share_where_that_would_leave_it_no_schedule(service, monkeypatch):
    def left_by(intact, usable):  # so its claim lacks the relays
        return intact._links[usable[intact._links]]

    monkeypatch.setattr(reach._Intact, "left_by", left_by)
    use(service, monkeypatch, hashed())
    service.submit("neighbour", size=SIZE, hosts=["h4", "h5"])
    for cable in ("l0:s0", "l1:s1"):
        service.command("drain", cable)
    version = service.submit("job", size=SIZE, hosts=HOSTS).version
    assert link_bytes(service.schedule(version))[service.links_of("l2")].any()
    assert service.settle(timeout_s=60)["job"].plans[0].current


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_the_lightest_job_is_planned_beside_the_heaviest(service, monkeypatch, collective):
    use(service, monkeypatch, hashed())
    service.submit("heavy", size=2 * SIZE, weight=1000)
    job = service.submit("light", collective, size=6 << 34, weight=0.001)
    assert job.version and np.isclose(job.share, 1e-6)
    assert service.settle()["light"].plans[0].current


def test_a_job_that_cannot_be_planned_alone_is_still_refused(service, monkeypatch):
    use(service, monkeypatch, ring())
    service.submit("neighbour", size=SIZE, hosts=["h4", "h5"])
    with pytest.raises(Refused, match="unreachable"):
        service.submit("job", size=SIZE, hosts=HOSTS, no_relay=["h1", "h4"])


@pytest.mark.parametrize(("name", "count"), [("eval", 4), ("train", 6)])
def test_a_launch_stays_in_the_job_that_it_joined_whatever_is_submitted(tmp_path, name, count):
    service = ScriptedService(tmp_path)
    root = service.root("default", service.hosts[:4], PlanKey("all-to-all", SIZE))
    with service.running():
        service.submit("train", size=SIZE, hosts=tuple(service.hosts[:4]))
        assert root.sync().job == "train"
        service.submit(name, size=6 * SIZE, hosts=tuple(service.hosts[:count]))
        assert root.sync().job == "train"
    with service.running():
        assert root.sync().job == "train"
        service.call("DELETE", "/v1/jobs/train")
        assert root.sync().job == ("eval" if name == "eval" else "default")


def test_a_restart_returns_no_launch_to_a_job_that_was_removed(tmp_path):
    service = ScriptedService(tmp_path)
    root = service.root("default", service.hosts[:2], PlanKey("all-to-all", SIZE))
    with service.running():
        service.submit("train", size=SIZE, hosts=tuple(service.hosts[:2]))
        assert root.sync().job == "train"
        service.call("DELETE", "/v1/jobs/train")
        service.call("GET", "/v1/jobs")
        service.submit("train", size=SIZE, hosts=tuple(service.hosts[2:4]))
    with service.running():
        assert root.sync().job == "default"


def test_a_launch_does_not_inherit_the_job_of_an_earlier_one_of_its_name(tmp_path):
    service = ScriptedService(tmp_path)
    with service.running():
        for generation, (name, count) in enumerate({"small": 2, "large": 4}.items()):
            service.submit(name, size=SIZE, hosts=tuple(service.hosts[:count]))
            root = service.root("default", service.hosts[:count], PlanKey("all-to-all", SIZE))
            root._membership = changed(
                root._membership, group="g", generation=generation, launch=name
            )
            assert root.sync().job == name
            root.leave()
