"""A pin or a rollback outlasts a new wiring, and goes to the job that it is meant for."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from tests.control.test_operator import HOSTS, SIZE, apply, cables, fabric, settled
from tests.waiting import eventually
from timeweave.cli.jobs import jobs_table
from timeweave.control import leader
from timeweave.control.planning import versions
from timeweave.control.state.cluster import ClusterState
from timeweave.control.workers.moving import link_numbers, moved
from timeweave.control.workers.rerouting import on_offered_routes
from timeweave.errors import InvalidSchedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.remote.admin import Drain
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.messages import PlanKey
from timeweave.verify import verify

RACKS, COUNT = 16, 32


def uneven(spare=0):
    """Two slow uplinks, which make detours through other racks worth while."""
    hosts = tuple(Host(f"h{n}") for n in range(COUNT + spare))
    links = [Link(host.name, f"l{n // 2 % RACKS}", 100, 2) for n, host in enumerate(hosts)]
    links += [Link(f"l{r}", f"s{s}", 5 if r == s else 25, 2) for r in range(RACKS) for s in (0, 1)]
    names = [*(f"l{rack}" for rack in range(RACKS)), "s0", "s1"]
    return Topology(hosts, tuple(links), tuple(map(Switch, names)))


def test_sends_whose_detours_have_gone_take_others():
    workload = Workload(uneven(), "all-to-all", tuple(range(COUNT)), (1,) * COUNT, RACKS << 24)
    schedule, rerouted = plan(workload)[0], 0
    for spare in range(1, 5):
        carried = moved(schedule, uneven(spare), link_numbers(uneven(), uneven(spare)))
        again = on_offered_routes(carried)
        verify(again)
        assert np.array_equal(again.send_chunk, schedule.send_chunk)
        busiest = [(it.link_bytes / it.workload.topology.rate).max() for it in (again, schedule)]
        assert busiest[0] < 1.5 * busiest[1]
        if again is not carried:
            rerouted += 1
            with pytest.raises(InvalidSchedule, match="fabric offers"):
                verify(carried)
    assert rerouted


def test_a_pin_with_detours_outlasts_one_more_host(service):
    apply(service, uneven())
    version = service.submit("train", size=RACKS << 24).version
    service.command("schedule", "rollback", version)
    for spare in range(1, 5):
        apply(service, uneven(spare))
        assert (job := settled(service)).pinned, job.pin_aside


def test_a_job_returns_to_its_version_from_before_a_new_wiring(service):
    apply(service, fabric(spines=2))
    first = service.submit("train", size=SIZE, hosts=HOSTS)
    version = first.version
    apply(service, fabric(racks=3))
    assert "--to" in service.command("schedule", "rollback", "train", fails=True)
    assert cables(service, settled(service).version) != cables(service, version)
    for _ in range(2):
        job = service.command("schedule", "rollback", "train", "--to", first.revision)
        assert job["pinned"] and cables(service, job["version"]) == cables(service, version)
    later = service.submit("train", size=2 * SIZE, hosts=HOSTS).version
    apply(service, fabric(spines=2))
    assert "lacks" in service.command("schedule", "rollback", later, fails=True)


def test_a_version_goes_back_to_the_job_that_has_had_it(service):
    service.submit("monday", size=SIZE)
    service.command("job", "remove", "monday")
    good = service.submit("train", size=SIZE).version
    service.submit("train", size=2 * SIZE)
    assert service.command("schedule", "rollback", good)["name"] == "train"
    assert [job.name for job in service.status().jobs] == ["train"]
    service.command("schedule", "rollback", good, "--job", "other")
    assert "other or train" in service.command("schedule", "rollback", good, fails=True)


def test_a_version_for_links_that_proved_faster_than_the_file_can_be_pinned(service, monkeypatch):
    monkeypatch.setattr(ClusterState, "factors_for", faster)
    apply(service, fabric())
    version = service.submit("train", size=SIZE, hosts=HOSTS).version
    assert service.schedule(version).workload.topology.rate.max() > fabric().rate.max()
    assert service.command("schedule", "rollback", version)["pinned"]
    apply(service, fabric(racks=3))
    assert settled(service).pinned


def faster(cluster, *arguments, factors_for=ClusterState.factors_for):
    """The service is slowed a thousand times, more than any report could make up for."""
    return 1200 * factors_for(cluster, *arguments)


def test_a_rollback_during_a_submit_goes_back_only_to_before_that(service):
    service.submit("train", size=SIZE)
    present = service.submit("train", size=2 * SIZE).version
    for function in ("plan", "plan_fallback"):
        service.script(function, 3 * SIZE, "hang")
    assert service.submit("train", size=3 * SIZE, wait=False).pending
    for _ in range(2):
        job = service.command("schedule", "rollback", "train")
        assert (job["version"], job["pending"]) == (present, False)


@pytest.mark.parametrize("overlaps", [False, True])
def test_a_rollback_undoes_the_submit_after_a_drain_and_a_topology_that_changed_nothing(
    service, overlaps
):
    apply(service, topology := fabric(racks=3))
    good, bad = (service.submit("train", size=n * SIZE, hosts=HOSTS).version for n in (1, 2))
    holds = [service.script(it, 2 * SIZE, "hang") for it in ("plan", "plan_fallback") * overlaps]
    faster = msgspec.json.decode(topology.to_json())
    next(link for link in faster["links"] if link["from"] not in ("spare", *HOSTS))["gbps"] *= 2
    service.call("POST", "/v1/drains", Drain("s0"))
    drained = None if overlaps else settled(service).version
    service.call("PUT", "/v1/topology", faster)
    for hold in holds:
        hold.unlink()
    assert bad != (now := settled(service).version) and (overlaps or now == drained)
    words, to = ("schedule", "rollback", "train"), str(settled(service).revision - 1)
    assert f"undo it with `--to {to}`" in service.command(*words, fails=True)
    service.call("POST", "/v1/drains", Drain("s0", undo=True))
    assert service.command(*words, "--to", to)["version"] == good


def test_a_topology_that_leaves_a_job_its_schedule_does_not_stop_a_plain_rollback(service):
    apply(service, topology := fabric(racks=3))
    good, bad = (service.submit("train", size=n * SIZE, hosts=HOSTS).version for n in (1, 2))
    faster = msgspec.json.decode(topology.to_json())
    next(link for link in faster["links"] if link["from"] not in ("spare", *HOSTS))["gbps"] *= 2
    service.call("PUT", "/v1/topology", faster)
    assert settled(service).version == bad
    assert service.command("schedule", "rollback", "train")["version"] == good


def test_a_rollback_that_a_submit_of_the_same_workload_overtakes_is_told_so(service):
    apply(service, fabric())
    first = service.submit("train", size=5 * SIZE, hosts=HOSTS)
    service.submit("train", size=2 * SIZE, hosts=HOSTS)
    holds = [service.script(it, 5 * SIZE, "hang") for it in ("plan", "plan_fallback")]
    service.call("POST", "/v1/drains", Drain("s0"))
    request = "POST", "/v1/schedules/rollback", {"job": "train", "to": first.revision}
    with ThreadPoolExecutor() as threads:
        rollback = threads.submit(Controllers(service.state).call, *request, timeout_s=120)
        eventually(lambda: service.call("GET", "/v1/jobs/train")["pending"], timeout_s=60)
        service.submit("train", size=5 * SIZE, hosts=HOSTS, weight=3, wait=False)
        for hold in holds:
            hold.unlink()
        with pytest.raises(Refused, match="a later request"):
            rollback.result()
    assert settled(service).weight == 3
    service.call("POST", "/v1/drains", Drain("s0", undo=True))


def test_a_removed_jobs_version_does_not_reshape_another_on_its_hosts(service):
    version = service.submit("probe", size=SIZE).version
    kept = service.submit("train", size=2 * SIZE).version
    service.command("job", "remove", "probe")
    assert service.command("schedule", "rollback", version)["name"] == "probe"
    assert kept in service.settle()["train"].history[-1:]


def test_a_rollback_is_refused_if_the_previous_version_has_been_collected(service):
    good = service.submit("train", size=SIZE).version
    service.submit("train", size=2 * SIZE)
    previous = service.submit("train", size=3 * SIZE).version
    service.submit("train", size=4 * SIZE)
    service.command("schedule", "collect", previous)
    assert "collected" in service.command("schedule", "rollback", "train", fails=True)
    assert service.command("schedule", "rollback", "train", good)["pinned"]


def test_the_leader_collects_replans_but_no_revisions_version(service, monkeypatch):
    apply(service, fabric())
    first = service.submit("train", size=SIZE, hosts=HOSTS)
    made = []
    for racks in 3, 4:
        apply(service, fabric(racks=racks))
        made.append(settled(service).version)
    monkeypatch.setattr(versions, "KEPT_REPLANS", (0, 0))
    monkeypatch.setattr(leader, "TRIM_EVERY_S", 1.0)
    eventually(lambda: made[0] not in str(service.call("GET", "/v1/schedules")), timeout_s=60)
    assert first.version not in service.command("schedule", "collect")["collected"]
    job = service.command("schedule", "rollback", "train", "--to", first.revision)
    assert job["pinned"] and job["version"] != made[1]


def test_at_its_limit_the_leader_refuses_new_work_and_deletes_nothing(service, monkeypatch):
    def is_refused():
        try:
            service.submit("train", size=4 * SIZE)
        except Refused as error:
            return "schedule collect" in str(error)

    made = [service.submit("train", size=count * SIZE).version for count in (1, 2, 3, 4)]
    monkeypatch.setattr(versions, "MOST_ACKNOWLEDGED", (2, 1 << 30))
    monkeypatch.setattr(leader, "TRIM_EVERY_S", 1.0)
    eventually(is_refused, timeout_s=60)
    for version in made:
        assert service.command("schedule", "rollback", "train", version)["version"] == version
    service.command("schedule", "collect", "--keep", 1)
    assert not is_refused()


def test_only_the_pinned_one_of_a_jobs_schedules_is_listed_as_pinned(service):
    service.command("schedule", "rollback", service.submit("train", size=SIZE).version)
    service.root("train", service.hosts[:2], PlanKey("all-gather", SIZE)).next_version()
    rows = jobs_table(service.status().jobs).splitlines()[1:]
    assert sorted("pinned" in row for row in rows) == [False, True]


def test_making_room_spares_each_jobs_previous_version(service):
    previous = service.submit("train", size=SIZE).version
    service.submit("train", size=2 * SIZE)
    made = [service.submit("probe", size=count * SIZE).version for count in (4, 8, 16)]
    service.settle()
    collected = service.command("schedule", "collect", "--keep", 1)["collected"]
    assert made[0] in collected and previous not in collected
    assert service.command("schedule", "rollback", "train")["version"] == previous
