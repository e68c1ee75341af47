"""A job of many groups, which the service plans as one flow."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tests.control.conftest import ScriptedService
from tests.control.test_groups import used_links
from tests.plan.test_service_flows import bridged
from timeweave.control.groups import running
from timeweave.control.planning import batches, loop
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.demands import request_for
from timeweave.errors import InputError
from timeweave.model.experts import Experts
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload_file import load_calls
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.slices import Slice
from timeweave.remote.admin import GroupRequest, JobInfo
from timeweave.remote.connection import Refused
from timeweave.remote.messages import PlanKey, Registration
from timeweave.verify import verify

SIZE = 1 << 20
TOKENS, SUMS = PlanKey("all-to-all", SIZE, varying=True), PlanKey("reduce-scatter", 2 * SIZE)
GROUPS = [
    {"collective": "all-to-all", "size": SIZE, "hosts_per_group": 4, "skew": 0.5},
    {"collective": "reduce-scatter", "size": 2 * SIZE, "hosts_per_group": 4, "stride": 4},
]


@pytest.fixture(autouse=True)
def few_are_many(monkeypatch):
    monkeypatch.setattr(batches, "JOINT_FROM_GROUPS", 4)


def start(service, key, groups, job="job"):
    roots = [service.root(job, hosts, key) for hosts in groups]
    for root in roots:
        root.sync()
    return roots


def racks(service):
    return [service.hosts[first : first + 4] for first in range(0, 16, 4)]


def across(service):
    return [service.hosts[first::4] for first in range(4)]


def versions(service, roots):
    service.settle()
    return [root.sync().assignments[0].version for root in roots]


def routes_of(schedule):
    return set(map(tuple, np.split(schedule.route_links, schedule.route_offsets[1:-1])))


def folder_of(tmp_path, **more):
    groups = [entry | {"name": f"kind{number}"} for number, entry in enumerate(GROUPS)]
    (tmp_path / "workload.json").write_text(json.dumps({"groups": groups} | more))
    return tmp_path


@pytest.mark.parametrize(
    "key",
    [
        TOKENS,
        SUMS,
        PlanKey("all-gather", 16 * SIZE),
        PlanKey("all-to-all", SIZE, True, Experts(64, 8, 256, 4096)),
    ],
    ids=["all-to-all", "reduce-scatter", "all-gather", "dispatch"],
)
def test_groups_that_come_one_by_one_end_with_shares_that_fit_the_links(service, key):
    pairs = [service.hosts[at : at + 2] for at in range(0, 16, 2)]
    groups = [pairs[at] + pairs[(at + 3) % 8] for at in range(8)]
    roots = start(service, key, groups[:5])
    service.settle()
    roots += start(service, key, groups[5:])
    given = versions(service, roots)
    schedules = list(map(service.schedule, given))
    for version, schedule, hosts in zip(given, schedules, groups, strict=True):
        assert schedule.method == "joint paths" and not schedule.fallback
        assert verify(schedule).ratio >= 1 and schedule.workload.experts == key.experts
        assert [service.hosts[host] for host in schedule.workload.hosts] == hosts
        data = service.call("GET", f"/v1/schedules/{version}/slices/{hosts[0]}", into=bytes)
        assert data == SliceCutter(schedule, version).cut(schedule.workload.hosts[0])
    paces = sum(it.link_bytes / verify(it).finish_s for it in schedules)
    assert 0.7 < (paces / (service.topology.rate / 1000)).max() <= 1.05
    if key.experts:  # a token crosses the thin spine once for both hosts of a rack
        assert schedules[0].workload.rule.domains == (0, 0, 2, 2)


def test_a_dead_switch_moves_only_the_routes_that_crossed_it(service):
    roots = start(service, TOKENS, racks(service)) + start(service, SUMS, across(service))
    healthy = versions(service, roots)
    dead = service.links_of(service.topology.switches[0].name)
    assert not set(dead) & {link for host in service.hosts for link in service.links_of(host)}
    service.report(dead, 0.0)
    repaired = versions(service, roots)
    assert repaired[:4] == healthy[:4]
    before, after = (list(map(service.schedule, it[4:])) for it in (healthy, repaired))
    assert any(used_links(it) & set(dead) for it in before)
    assert not any(used_links(it) & set(dead) for it in after)
    spared = {route for it in before for route in routes_of(it) if not set(route) & set(dead)}
    assert len(spared & set().union(*map(routes_of, after))) >= 0.8 * len(spared)
    service.report(dead, 1.0)
    assert versions(service, roots) == healthy


def test_shares_fit_the_links_after_a_drain_and_after_its_end(service):
    def fullest():
        plans = service.settle()["job"].plans
        rates = sum(service.schedule(it.version).workload.rate for it in plans)
        return (rates / (service.topology.rate / 1000)).max()

    pairs = [(one, other) for one in service.hosts[:8] for other in service.hosts[8:]]
    groups = tuple(GroupRequest("all-to-all", it, size=SIZE) for it in pairs)
    service.submit("job", size=0, groups=groups)
    trunks = [f"{k.tail}:{k.head}" for k in service.topology.links if k.tail not in service.hosts]
    for trunk, *undo in (0,), (-1,), (0, "--undo"), (-1, "--undo"):
        service.command("drain", trunks[trunk], *undo)
        assert fullest() <= 1.05


def test_a_slow_link_gets_less_of_the_flow(service):
    roots = start(service, SUMS, across(service))
    before = sum(service.schedule(it).link_bytes for it in versions(service, roots))
    link = int((before / service.topology.rate).argmax())
    service.report([link], 0.25)
    after = sum(service.schedule(it).link_bytes for it in versions(service, roots))
    assert after[link] < 0.4 * before[link]


def test_idle_hosts_relay_for_a_flow_except_while_they_are_drained(tmp_path, monkeypatch):
    def senders():
        return {
            host for it in versions(service, roots) for host in service.schedule(it).send_source
        }

    monkeypatch.setattr(ClusterState, "notice_silence", lambda _: None)
    monkeypatch.setattr(running, "LIVE_FOR_S", np.inf)
    with ScriptedService(tmp_path, bridged()).running() as service:
        for host in service.hosts:
            service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))
        roots = start(service, TOKENS, [service.hosts[first:8:2] for first in range(2)])
        roots += start(service, SUMS, [service.hosts[first:8:4] for first in range(4)])
        assert senders() == set(range(10))
        service.command("drain", "h8")
        assert senders() == set(range(10)) - {8}
        assert {service.schedule(it).method for it in versions(service, roots)} == {"joint paths"}
        service.command("drain", "h8", "--undo")
        assert senders() == set(range(10))


def test_a_group_that_needs_a_relay_is_solved_alone(service):
    one, other = service.hosts[:2]
    roots = start(service, TOKENS, racks(service))
    service.settle()
    leaves = [link.head for link in service.topology.links if link.tail == one]
    ports = {link for host in service.hosts for link in service.links_of(host)}
    uplinks = set(service.links_of(leaves[0])) - ports
    apart = *service.links_of(one, leaves[0]), *service.links_of(other, leaves[1])
    service.report([*uplinks, *apart], 0.0)
    first, *rest = map(service.schedule, versions(service, roots))
    assert verify(first).relayed_sends and not first.fallback
    assert {it.method for it in rest} == {"joint paths"}


def test_a_flow_with_no_time_is_labelled_and_then_improved(service, monkeypatch):
    monkeypatch.setattr(loop, "URGENT_BUDGET_S", 0.0)
    groups = tuple(GroupRequest("all-gather", tuple(it), size=SIZE) for it in across(service))
    job = service.submit("job", size=0, groups=groups)
    assert job.fallback and service.schedule(job.version).fallback
    verify(service.schedule(job.version))
    job = service.settle()["job"]
    assert len(job.plans) == 4 and not job.fallback and not any(it.fallback for it in job.plans)


def test_a_submitted_job_has_every_schedule_before_its_groups_ask(service, tmp_path):
    trunk = next(link for link in service.topology.links if link.tail not in service.hosts)
    folder = folder_of(tmp_path, avoid_links=[{"from": trunk.tail, "to": trunk.head}])
    job = service.command("job", "submit", "job", folder)
    planned = {plan["version"] for plan in job["plans"]}
    assert len(planned) == 8 and job["version"] in planned and not job["fallback"]
    roots = start(service, TOKENS, racks(service), "default")
    roots += start(service, SUMS, across(service), "default")
    assert set(versions(service, roots)) == planned
    assert service.solves() == [f"plan_groups-{SIZE}"]
    assert service.root("default", service.hosts, PlanKey("all-gather", 0)).sync().job == "job"
    avoided = service.links_of(trunk.tail, trunk.head)
    for version in planned:
        schedule = service.schedule(version)
        assert used_links(schedule).isdisjoint(avoided)
        part = Slice(SliceCutter(schedule, version).cut(schedule.workload.hosts[0]))
        assert part.summary.avoid_links == avoided
    assert len(service.submit("job", size=SIZE).history) == 2
    for root in service.roots:
        root.leave()
    assert len(service.settle()["job"].plans) == 1


@pytest.mark.parametrize(
    ("actions", "alone"), [(("die", "run"), False), (("raise", "run"), False), (("raise",), True)]
)
def test_a_flow_that_fails_is_tried_again_and_then_solved_group_by_group(service, actions, alone):
    service.script("plan_groups", SIZE, *actions)
    groups = tuple(GroupRequest("all-to-all", tuple(it), size=SIZE) for it in across(service))
    service.submit("job", size=0, groups=groups)
    for plan in service.settle()["job"].plans:
        verify(schedule := service.schedule(plan.version))
        assert not plan.fallback and (schedule.method != "joint paths") == alone


def test_a_bad_group_is_named_and_changes_nothing(service):
    good, bad = (GroupRequest("all-gather", tuple(service.hosts[:4]), size=s) for s in (SIZE, 7))
    with pytest.raises((InputError, Refused), match=r"groups\[1\].*not a multiple"):
        service.submit("job", size=0, groups=(good, bad))
    with pytest.raises((InputError, Refused), match=r"groups\[0\].*that the job has not"):
        service.submit("job", size=0, hosts=tuple(service.hosts[1:]), groups=(good,))
    assert not service.status().jobs


def test_one_group_s_version_can_be_published_again_and_outlives_a_new_host(service, tmp_path):
    job = service.command("job", "submit", "job", folder_of(tmp_path))
    version = job["plans"][-1]["version"]
    service.command("schedule", "get", version, "-o", tmp_path / "plan")
    pinned = service.command("schedule", "publish", tmp_path / "plan", "--job", "job")
    assert pinned["pin"] == version and len(pinned["plans"]) == 8
    topology = service.topology
    cable = Link("new", topology.links[0].head, 100)
    grown = replace(topology, hosts=(*topology.hosts, Host("new")), links=(*topology.links, cable))
    service.call("PUT", "/v1/topology", grown.to_json())
    job = service.settle()["job"]
    assert job.pinned and len(job.plans) == 8
    for plan in job.plans:
        verify(schedule := service.schedule(plan.version))
        assert schedule.workload.topology.wiring == grown.wiring


def test_a_submitted_job_keeps_all_its_versions_through_a_restart(tmp_path):
    service = ScriptedService(tmp_path)
    request = request_for(load_calls(folder_of(tmp_path), service.topology))
    with service.running():
        job = service.call("PUT", "/v1/jobs/job", request, into=JobInfo)
    with service.running():
        again = service.settle()["job"]
        assert {it.version for it in again.plans} == {it.version for it in job.plans}
        assert service.status().versions == 8


def test_two_jobs_with_other_rooms_for_one_schedule_do_not_replan_it_in_turns(service):
    """The schedule of `ef` holds no sums, and its hosts are in more groups of one job each."""

    def apply(gbps):
        links = [Link(host, leaf, 100) for host, leaf in zip("abcdef", "AABBCC", strict=True)]
        links += (
            Link(leaf, top, gbps if leaf + top == "AX" else 25) for leaf in "ABC" for top in "XYZ"
        )
        hosts, switches = tuple(map(Host, "abcdef")), tuple(map(Switch, "ABCXYZ"))
        service.call("PUT", "/v1/topology", Topology(hosts, tuple(links), switches).to_json())

    apply(25)
    jobs = {"one": "ef cdef df adef bcef abef", "two": "ef abde abcdef acdef bdef acde cf ab"}
    for name, places in jobs.items():
        groups = (GroupRequest("reduce-scatter", tuple(it), size=60 << 16) for it in places.split())
        service.submit(name, size=0, groups=tuple(groups))
    apply(50)
    assert all(plan.current for job in service.settle().values() for plan in job.plans)
