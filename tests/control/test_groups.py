"""What running groups are given as links, hosts and jobs change."""

import time
from copy import copy
from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import replace as changed

from timeweave.control.groups import running as groups
from timeweave.control.planning import loop as planning
from timeweave.control.state import cluster
from timeweave.control.workers import tasks, worker
from timeweave.model.topology import Host, Link
from timeweave.protocol.cutter import SliceCutter
from timeweave.remote.admin import Collect
from timeweave.remote.connection import Refused, decompressed
from timeweave.remote.messages import PlanKey, Registration
from timeweave.verify import verify

SIZE = 1 << 20
KEY = PlanKey("all-to-all", SIZE)


def used_links(schedule):
    offsets, links = schedule.route_offsets, schedule.route_links
    return {link for r in set(schedule.send_route) for link in links[offsets[r] : offsets[r + 1]]}


def uplink(service):
    trunk = next(link for link in service.topology.links if link.tail not in service.hosts)
    return trunk, service.links_of(trunk.tail, trunk.head)


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_a_group_is_planned_on_first_use_and_served_its_slices(service, collective):
    hosts = service.hosts[9:2:-1]
    version = service.root("default", hosts, PlanKey(collective, 100_003)).next_version()
    schedule = service.schedule(version)
    workload = schedule.workload
    assert verify(schedule).ratio >= 1 and workload.collective == collective
    assert [service.hosts[host] for host in workload.hosts] == hosts
    assert 100_003 <= workload.size < 100_003 + 56
    assert workload.topology.rate.max() == service.topology.rate.max() / 1000
    for index, host in enumerate(service.hosts):
        data = service.call("GET", f"/v1/schedules/{version}/slices/{host}", into=bytes)
        assert data == SliceCutter(schedule, version).cut(index)


def test_the_summary_is_compressed_once_and_every_slice_still_has_it(service):
    version = service.root("default", service.hosts, KEY).next_version()
    data = service.call("GET", f"/v1/schedules/{version}", into=bytes)
    frames, cutter = (
        worker.perform(tasks.Cut(data, version)),
        SliceCutter(service.schedule(version), version),
    )
    for index, host in enumerate(service.hosts):
        assert decompressed(frames[tasks.SHARED] + frames[host]) == cutter.cut(index)


def test_link_reports_replan_from_the_last_prices_and_reuse_old_versions(service):
    root, (_, links) = service.root("default", service.hosts, KEY), uplink(service)
    healthy = root.next_version()
    service.report(links, 0.25)
    slow = root.next_version()
    assert root.sync().link_factors == dict.fromkeys(links, 0.25)
    rates = [service.schedule(version).workload.rate[links] for version in (slow, healthy)]
    assert np.allclose(rates[0] / rates[1], 0.25)
    port = service.links_of(service.hosts[-1])[:2]
    service.report(port, 0.0)
    assert used_links(service.schedule(root.next_version())).isdisjoint(port)
    assert service.solves() == [f"plan-{SIZE}", *[f"plan-{SIZE} warm"] * 2]

    service.report(links, 0.252)
    service.report(port, 1.0)
    assert root.next_version() == slow
    service.report(links, 1.0)
    assert root.next_version() == healthy
    assert len(service.solves()) == 3


def test_a_rough_repair_gets_one_second_look_and_stays_unless_that_is_faster(service, monkeypatch):
    monkeypatch.setattr(planning, "ROUGH_RATIO", 0.0)
    root = service.root("default", service.hosts, KEY)
    root.next_version()
    service.report(service.links_of(service.hosts[0])[:2], 0.5)
    rough = root.next_version()
    (plan,) = service.settle()["default"].plans
    assert plan.current and len(service.solves()) == 3
    assert plan.version == rough or plan.finish_s < 0.99 * verify(service.schedule(rough)).finish_s


@pytest.mark.parametrize("factor", [0.5, 3.0])
def test_rates_that_all_change_alike_cause_no_replan(service, factor):
    root, links = service.root("default", service.hosts, KEY), len(service.topology.rate)
    root.next_version()
    before, solves = service.settle()["default"].plans, service.solves()
    service.report(range(links), factor)
    assert service.settle()["default"].plans == before and service.solves() == solves
    assert root.sync().link_factors == dict.fromkeys(range(links), factor)


@pytest.mark.parametrize(("ceiling", "planned"), [(None, 2.5), (1.5, 1.5)])
def test_links_that_are_faster_than_the_file_says_are_planned_for(service, ceiling, planned):
    slowest = service.topology.links[-1]
    thin = [i for i, link in enumerate(service.topology.links) if link.gbps == slowest.gbps]
    capped = changed(slowest, max_gbps=ceiling and ceiling * slowest.gbps)
    topology = replace(service.topology, links=(*service.topology.links[:-1], capped))
    service.call("PUT", "/v1/topology", topology.to_json())
    root = service.root("default", service.hosts, KEY)
    before = service.schedule(root.next_version())
    service.report([2 * entry + back for entry in thin for back in (0, 1)], 2.5)
    after = service.schedule(root.next_version())
    assert after.workload.rate[-1] / before.workload.rate[-1] == pytest.approx(planned)
    assert verify(after).finish_s < 0.6 * verify(before).finish_s


def test_a_fault_elsewhere_causes_no_replan(service):
    version = service.root("default", service.hosts[12:], KEY).next_version()
    service.report(uplink(service)[1], 0.1)
    assert service.settle()["default"].plans[0].version == version
    assert len(service.solves()) == 1


def test_a_disconnected_group_keeps_its_version_and_a_new_one_still_gets_one(service):
    root = service.root("default", service.hosts, KEY)
    version = root.next_version()
    service.report(service.links_of(service.hosts[3]), 0.0)
    service.settle()
    assert root.sync().assignments[0].version == version
    assert service.root("default", service.hosts[:4], KEY).next_version()


def test_a_restarted_hosts_dead_ports_are_forgiven(service):
    host = service.hosts[3]
    service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))
    service.report(service.links_of(host), 0.0)
    service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))
    assert service.status().slow_links
    service.call("POST", "/v1/agents", Registration(host, 2, "127.0.0.1", 1))
    assert not service.status().slow_links


def test_relays_must_be_live_and_not_drained(service, monkeypatch):
    """Two hosts are joined by a thin cable, and by a fast way through a third."""
    monkeypatch.setattr(cluster, "SILENT_AFTER_S", 1000.0)
    links = (Link("a", "b", 1), Link("a", "relay", 100), Link("relay", "b", 100))
    triangle = replace(service.topology, hosts=(Host("a"), Host("b"), Host("relay", 0)))
    triangle = replace(triangle, links=links, switches=())
    service.call("PUT", "/v1/topology", triangle.to_json())
    service.submit("job", size=SIZE)

    def relayed():
        return max(used_links(service.schedule(service.settle()["job"].version))) > 1

    assert not relayed()
    service.call("POST", "/v1/agents", Registration("relay", 1, "127.0.0.1", 1))
    assert relayed()
    service.command("drain", "relay")
    assert not relayed()
    service.command("drain", "relay", "--undo")
    assert relayed()
    monkeypatch.setattr(cluster, "SILENT_AFTER_S", 0.0)
    assert not relayed()


def diamond(service):
    """Hosts a and b are joined through either of two live relays, of which `fast` is better."""
    speeds = {"fast": 100, "slow": 1}
    links = tuple(Link(end, relay, gbps) for relay, gbps in speeds.items() for end in "ab")
    hosts = tuple(map(Host, ["a", "b", *speeds]))
    topology = replace(service.topology, hosts=hosts, links=links, switches=())
    service.call("PUT", "/v1/topology", topology.to_json())
    for host in hosts:
        service.call("POST", "/v1/agents", Registration(host.name, 1, "127.0.0.1", 1))
    return topology


def test_a_reformed_group_counts_on_no_host_that_it_lost_even_if_links_seem_dead(
    service, monkeypatch
):
    monkeypatch.setattr(cluster, "SILENT_AFTER_S", 1000.0)
    monkeypatch.setattr(groups, "GRACE_S", 0.0)
    monkeypatch.setattr(service, "topology", diamond(service))
    before = service.root("job", ["a", "b", "fast"], KEY)
    before.next_version()
    service.report(service.links_of("slow"), 0.0)
    after = service.root("job", ["a", "b"], KEY)
    after._membership = changed(after._membership, group=before._membership.group, generation=1)
    assert used_links(service.schedule(after.next_version())) <= {*service.links_of("slow")}
    assert (after.sync().silent_hosts, after.sync().link_factors) == ([2], {})
    service.report(service.links_of("slow"), 0.0)
    service.settle()
    assert after.sync().assignments[0].version == after.version


@pytest.mark.parametrize("launched_as", ["train", "default"])
def test_submit_and_rollback_switch_a_running_group(service, launched_as):
    first = service.submit("train", size=SIZE).version
    root = service.root(launched_as, service.hosts, KEY)
    assert root.next_version() == first
    second = service.submit("train", size=2 * SIZE).version
    assert root.next_version() == second
    assert service.command("schedule", "rollback", "train")["version"] == first
    assert root.next_version() == first

    service.submit("train", size=64 * SIZE)
    assert service.schedule(root.sync().assignments[0].version).workload.size == SIZE


def test_a_reduction_never_gets_a_smaller_plan_than_its_calls(service):
    small = service.submit("train", "reduce-scatter", size=SIZE).version
    keys = [PlanKey("reduce-scatter", size) for size in (SIZE + 128, SIZE - 128)]
    root = service.root("train", service.hosts, *keys)
    assert service.schedule(root.next_version()).workload.size == SIZE + 128
    assert root.sync().assignments[1].version == small


def test_a_version_in_use_is_not_collected_even_while_its_root_is_cut_off(service, monkeypatch):
    root = service.root("default", service.hosts[::-1], KEY)
    old = root.next_version()
    root.in_use = [old]
    service.report(uplink(service)[1], 0.5)
    new = root.next_version()
    monkeypatch.setattr(groups, "LIVE_FOR_S", 0.0)
    while service.status().jobs:
        time.sleep(0.02)
    assert service.command("schedule", "collect") == {"collected": []}
    with pytest.raises(Refused, match="in use"):
        service.call("POST", "/v1/schedules/collect", Collect([old]))
    root.in_use = [new]
    root.sync()
    assert service.command("schedule", "collect") == {"collected": [old]}


def test_a_report_that_was_overtaken_changes_nothing(service):
    root = service.root("default", service.hosts, KEY)
    root.serial, root.in_use = 2, [root.next_version()]
    root.sync()
    late = copy(root)
    late.serial = 1
    with pytest.raises(Refused, match="later report"):
        late.leave()
    assert [listed["in_use"] for listed in service.command("schedule", "list")] == [True]

    late = copy(root)
    root.serial = 3
    root.leave()
    with pytest.raises(Refused, match="later report"):
        late.sync()
    assert not service.status().jobs


def test_drains_move_groups_and_never_disconnect_them(service):
    root, (trunk, links) = service.root("default", service.hosts, KEY), uplink(service)
    whole = root.next_version()
    service.command("drain", f"{trunk.head}:{trunk.tail}")
    assert used_links(service.schedule(root.next_version())).isdisjoint(links)
    assert root.sync().drained_links == links
    service.command("drain", links[0] // 2, "--undo")
    assert root.next_version() == whole

    one, other = service.links_of(service.hosts[0])[::2]
    service.command("drain", one // 2)
    assert "disconnect" in service.command("drain", other // 2, fails=True)
    assert len(service.status().drained_links) == 1
    assert service.command("drain", service.hosts[5])["jobs"] == ["default"]
    with pytest.raises(Refused, match="is drained"):
        service.submit("new", size=SIZE, hosts=service.hosts[4:6])


def test_a_drain_may_not_leave_a_group_only_a_dead_link(service):
    root = service.root("default", service.hosts, KEY)
    root.next_version()
    ports = service.links_of(service.hosts[0])
    service.report(ports[:2], 0.0)
    assert "disconnect" in service.command("drain", ports[2] // 2, fails=True)
    assert not service.status().drained_links
    service.command("drain", ports[0] // 2)


@pytest.mark.parametrize("unusable", ["one-way", "drained"])
def test_twin_jobs_do_not_replan_each_other_for_ever(service, unusable):
    """Only one of them gets the links that nobody can use, which changes neither's schedule."""
    hosts = tuple(Host(name, relay_buffer_bytes=0) for name in "ab")
    links = (Link("a", "b", 100), Link("a", "b", 100, duplex=unusable != "one-way"))
    pair = replace(service.topology, hosts=hosts, links=links, switches=())
    if unusable == "one-way":
        pair = replace(pair, hosts=(Host("a"), Host("b")))
    service.call("PUT", "/v1/topology", pair.to_json())
    if unusable == "drained":
        service.command("drain", 1)
    for name in ("one", "other"):
        service.submit(name, size=SIZE)
    assert all(job.plans[0].current for job in service.settle(timeout_s=15).values())
    assert len(service.solves()) <= 3
