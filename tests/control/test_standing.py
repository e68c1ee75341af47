"""A job's time over the links' own bound, and the label on schedules that lacked solver time."""

from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import fabrics
from tests.control.test_joint_jobs import SIZE, across, few_are_many, racks, start  # noqa: F401
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave.cli import main
from timeweave.control.planning import loop
from timeweave.control.state.records import Basis, Demand, pack_by_link
from timeweave.control.workers import tasks, worker
from timeweave.model.schedule_file import decode_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.plan.forest import tuning
from timeweave.remote.admin import GroupRequest, JobInfo
from timeweave.remote.messages import LinkReport, PlanKey

SLOWDOWN = 1000


def shown(service):
    service.settle()
    return service.call("GET", "/v1/jobs/job/bounds", into=JobInfo)


def fullest_s(service, job, rate, copies=None):
    counts = copies or [plan.copies for plan in job.plans]
    plans = zip(job.plans, counts, strict=True)
    load = sum(service.schedule(plan.version).link_bytes * count for plan, count in plans)
    return (load / rate).max() * SLOWDOWN


@pytest.mark.parametrize("count", [1, 2, 4], ids=["one call", "solved alone", "one flow"])
def test_a_job_shows_its_fullest_link_beside_the_bound_of_the_whole_links(service, count):
    groups = [GroupRequest("all-to-all", tuple(it), size=64 * SIZE) for it in across(service)]
    service.submit("job", size=0, groups=tuple(groups[:count]))
    job, topology = shown(service), service.topology
    assert job.links_s == pytest.approx(fullest_s(service, job, topology.rate), rel=0.002)
    # Each group has one host in each rack, so all of that host's bytes leave the rack.
    ports = sum(link.gbps for link in topology.links if link.tail == service.hosts[0])
    tops = ({k.head for k in topology.links if k.tail == host} for host in across(service)[0])
    uplinks = min(sum(k.gbps for k in topology.links if k.tail in leaves) for leaves in tops)
    sent = service.schedule(job.plans[0].version).workload.traffic[0].sum() * 8e-9 * SLOWDOWN
    assert job.links_bound_s == pytest.approx(max(sent / ports, count * sent / uplinks))
    assert job.links_bound_s <= job.links_s * 1.002


def test_status_and_job_show_print_it_and_it_follows_the_links(service):
    groups = (GroupRequest("all-to-all", tuple(it), size=64 * SIZE) for it in across(service))
    service.submit("job", size=0, groups=tuple(groups))
    healthy = shown(service)
    line = f"{healthy.links_s / healthy.links_bound_s:.3f} times the links' bound"
    for command in ["status"], ["job", "show", "job"]:
        arguments = [*command, "--dir", str(service.state.path)]
        assert line in CliRunner().invoke(main, arguments).stdout
    service.report(range(len(service.topology.rate)), 0.5)
    assert shown(service).links_bound_s == pytest.approx(2 * healthy.links_bound_s)


def test_the_direct_schedule_is_no_further_call_of_its_group(service):
    hosts, call = service.hosts[:4], PlanKey("all-to-all", SIZE)
    service.root("job", hosts, call, PlanKey("all-to-all", SIZE // 2, True, direct=True)).sync()
    job = shown(service)
    assert len(job.plans) == 2
    assert job.links_bound_s <= 1.002 * next(it.finish_s for it in job.plans if it.size == SIZE)


def test_a_job_whose_schedule_crosses_a_dead_link_has_no_such_figures(service):
    """Its only other way is through a drained host."""
    links = [Link(host, leaf, 100) for host, leaf in zip("abgg", "LRLR", strict=True)]
    topology = Topology(
        tuple(map(Host, "abg")), (*links, Link("L", "R", 50)), tuple(map(Switch, "LR"))
    )
    service.call("PUT", "/v1/topology", topology.to_json())
    service.command("drain", "g")
    service.submit("job", hosts=("a", "b"), size=SIZE)
    assert shown(service).links_s
    service.call("POST", "/v1/links", LinkReport(topology.wiring, {8: 0.0, 9: 0.0}))
    assert not shown(service).links_s


def test_twins_weigh_as_many_as_they_are_whether_submitted_or_running(service, monkeypatch):
    """Two pairs of hosts share two cables. The pair with three twins needs more than one."""
    links = [Link(host, leaf, 400) for host, leaf in zip("abcdefgh", "LRLRLLRR", strict=True)]
    links += Link("L", "R", 10), Link("L", "R", 10)
    hosts = tuple(Host(name, ranks=4) for name in "abcdefgh")
    topology = Topology(hosts, tuple(links), (Switch("L"), Switch("R")))
    service.call("PUT", "/v1/topology", topology.to_json())
    places = ["ab", "ab", "ab", "cd", "ef", "gh"]
    groups = (GroupRequest("all-gather", tuple(it), (1, 1), size=64 * SIZE) for it in places)
    service.submit("job", size=0, groups=tuple(groups))
    both_s = 4 * 32 * SIZE / 2.5e9 * SLOWDOWN
    assert (job := shown(service)).links_bound_s == pytest.approx(both_s)
    assert job.links_s < 1.02 * both_s
    service.call("DELETE", "/v1/jobs/job")
    with monkeypatch.context() as patch:  # each of the groups has one of its hosts' four ranks
        patch.setattr(service, "topology", replace(topology, hosts=tuple(map(Host, "abcdefgh"))))
        for place in places:
            service.root("job", list(place), PlanKey("all-gather", 64 * SIZE)).sync()
    assert (job := shown(service)).links_bound_s == pytest.approx(both_s)
    assert job.links_s < 1.02 * both_s


def drafted(budget_s):
    """All-gathers whose best trees no cut round a rack or a pod shows."""
    topology = fabrics.dragonfly(8, 4, 4)
    names, whole = topology.names, pack_by_link(np.ones(len(topology.rate)))
    places = [tuple(names[first : first + 32 : 2]) for first in (0, 1, 32, 33, 64, 65, 96, 97)]
    calls = [
        tasks.Call(Demand("all-gather", it, (1,) * 16, 64 * SIZE), b"", 0, b"", ()) for it in places
    ]
    task = tasks.Together(
        topology.to_json(), 1.0, Basis("", whole, whole), calls, {}, budget_s, False
    )
    schedules = list(map(decode_schedule, worker.perform(task).schedules))
    time_s = (sum(it.link_bytes for it in schedules) / topology.rate).max()
    return time_s, {it.fallback for it in schedules}


def test_a_flow_that_is_cut_short_far_from_its_bound_is_labelled(monkeypatch):
    monkeypatch.setattr(tuning, "HURRIED_WORK", 0)
    (hasty_s, hasty), (full_s, full) = drafted(1e-9), drafted(600)
    assert hasty_s > 1.5 * full_s and hasty == {True} and full == {False}


@pytest.mark.parametrize(("budget_s", "is_labelled"), [(1e-9, True), (600, False)])
def test_so_is_a_schedule_that_is_solved_alone(budget_s, is_labelled):
    topology = fabrics.dragonfly(4, 4, 2)
    whole, hosts = pack_by_link(np.ones(len(topology.rate))), tuple(topology.names[:16])
    demand = Demand("all-to-all", hosts, (1,) * 16, 256 * SIZE)
    problem = tasks.Problem(topology.to_json(), 1.0, Basis("", whole, whole), demand, b"")
    found = worker.perform(tasks.Solve(problem, False, True, budget_s))
    assert found.facts.fallback == decode_schedule(found.schedule).fallback == is_labelled
    assert found.facts.ratio > 1.1 or not is_labelled


@still_open("only a search that ran out of time is labelled", "times as long, with no label")
def test_so_is_one_that_a_busy_planner_solves_by_its_quickest_method_alone():
    hosts = tuple(Host(f"h{n}") for n in range(16))
    links = [Link(host.name, f"leaf{n // 8}", 100, 2) for n, host in enumerate(hosts)]
    links += (Link(f"leaf{n}", f"spine{k}", 25, 2) for n in (0, 1) for k in (0, 1))
    switches = tuple(map(Switch, ["leaf0", "leaf1", "spine0", "spine1"]))
    topology = Topology(hosts, tuple(links), switches)
    whole = pack_by_link(np.ones(len(topology.rate)))
    demand = Demand("all-gather", tuple(topology.names[:16]), (1,) * 16, SIZE)
    problem = tasks.Problem(topology.to_json(), 1.0, Basis("", whole, whole), demand, b"")
    busy, calm = (
        worker.perform(tasks.Solve(problem, False, it, 600)).facts for it in (True, False)
    )
    ratio = busy.finish_s / calm.finish_s
    require(busy.fallback or ratio < 1.1, f"it takes {ratio:.2f} times as long, with no label")


def test_a_flow_s_fallbacks_are_all_replaced_by_one_solve(service, monkeypatch):
    monkeypatch.setattr(loop, "URGENT_BUDGET_S", 0.0)
    monkeypatch.setattr(loop, "VETTED_AT_ONCE", 1)
    places = across(service) + racks(service)
    groups = tuple(GroupRequest("all-gather", tuple(it), size=SIZE) for it in places)
    assert service.submit("job", size=0, groups=groups).fallback
    job = shown(service)
    assert not any(plan.fallback for plan in job.plans) and len(service.solves()) == 2
