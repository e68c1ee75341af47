"""Drains, `no_relay` and relay buffers hold in a job that is planned as one flow."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace as changed

from tests.control.conftest import ScriptedService
from tests.control.test_groups import used_links
from tests.control.test_joint_jobs import SIZE, SUMS, few_are_many, start  # noqa: F401
from timeweave.control.groups import running
from timeweave.control.planning import batches, queue
from timeweave.control.planning.rooms import Rooms
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import Basis, Demand, Facts, pack_by_link, pack_sparse
from timeweave.control.workers import tasks, worker
from timeweave.control.workers.facts import facts_of
from timeweave.errors import InvalidSchedule
from timeweave.model.experts import Experts
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.topology import Link
from timeweave.remote.admin import Drain, GroupRequest
from timeweave.remote.messages import PlanKey, Registration
from timeweave.verify import verify

EXPERTS = Experts(64, 8, 256, 4096)
CALLS = {
    "reduce-scatter": {"collective": "reduce-scatter", "size": 2 * SIZE},
    "all-gather": {"collective": "all-gather", "size": 16 * SIZE},
    "dispatch": {"collective": "all-to-all", "size": SIZE, "varying": True, "experts": EXPERTS},
}


def submit(service, *calls, **limits):
    """Each group has two hosts in each of two racks, so it gains by passing bytes on."""
    pairs = [service.hosts[at : at + 2] for at in range(0, 16, 2)]
    places = [tuple(pairs[at] + pairs[(at + 3) % 8]) for at in range(8)]
    groups = tuple(GroupRequest(hosts=it, **call) for call in calls for it in places)
    service.submit("job", size=0, groups=groups, **limits)


def schedules(service):
    return [service.schedule(plan.version) for plan in service.settle()["job"].plans]


def relays(service):
    facts = (facts_of(it, verify(it), np.zeros(16)) for it in schedules(service))
    return {service.hosts[host] for it in facts for host in it.relays}


@pytest.mark.parametrize("call", CALLS)
def test_barred_and_drained_hosts_pass_nothing_on(service, call):
    barred = service.hosts[0]
    submit(service, CALLS[call], no_relay=(barred,))
    before = relays(service)
    assert barred not in before
    drained, switch = max(before), service.topology.switches[0].name
    for target in drained, switch:
        service.call("POST", "/v1/drains", Drain(target))
    assert relays(service).isdisjoint({barred, drained})
    for schedule in schedules(service):
        assert schedule.method == "joint paths"
        assert used_links(schedule).isdisjoint(service.links_of(switch))


def cramped(topology, room):
    """Its latency has many pieces of a sum on their way at once."""
    hosts = tuple(changed(it, relay_buffer_bytes=room) for it in topology.hosts)
    links = tuple(changed(it, latency_us=500) for it in topology.links)
    return replace(topology, hosts=hosts, links=links)


@pytest.mark.parametrize("room", [0, 512 << 10, 2 << 20])
def test_sums_that_run_faster_than_their_flow_still_fit_the_relay_buffers(service, room):
    service.call("PUT", "/v1/topology", cramped(service.topology, room).to_json())
    submit(service, CALLS["reduce-scatter"], CALLS["all-gather"] | {"size": 32 * SIZE})
    sums = [it for it in schedules(service) if it.workload.collective == "reduce-scatter"]
    assert {it.method for it in sums} == {"joint paths"}
    assert sum(it.workload.topology.relay_buffer for it in sums).max() <= room
    assert bool(room) <= max(verify(it).relay_peak_bytes for it in sums) <= room


@pytest.mark.parametrize(
    ("factor", "share", "room", "what"),
    [(1, 0.25, 1 << 30, "relay buffer"), (1, 1, 1 << 20, "relay buffer"), (0.25, 1, 1 << 30, "of")],
)
def test_a_draft_that_claims_more_than_its_job_has_is_refused(service, factor, share, room, what):
    submit(service, CALLS["reduce-scatter"])
    draft, links = encode_schedule(schedules(service)[0]), np.ones(len(service.topology.rate))
    basis = Basis("", pack_by_link(factor * links), pack_by_link(share * links))
    with pytest.raises(InvalidSchedule, match=f"takes more {what}"):
        worker.vet(tasks.Vet([draft], basis, [(room,) * 4], [False]))


def test_groups_that_come_one_by_one_never_have_more_than_a_buffer_together(service, monkeypatch):
    room, give, totals = 8 << 20, Rooms.give, []
    given: dict[object, dict[str, int]] = {}

    def watched(self, demand, taken):
        given[demand] = dict(zip(demand.hosts, taken or (), strict=False))
        totals.append(max(sum(it.get(host, 0) for it in given.values()) for host in demand.hosts))
        return give(self, demand, taken)

    monkeypatch.setattr(Rooms, "give", watched)
    service.call("PUT", "/v1/topology", cramped(service.topology, room).to_json())
    start(service, PlanKey("all-gather", SIZE), [service.hosts[at::4] for at in range(4)])
    pairs = [service.hosts[at : at + 2] for at in range(0, 16, 2)]
    for other, key in (2, SUMS), (4, PlanKey("all-to-all", SIZE, True, EXPERTS)), (6, SUMS):
        start(service, key, [pairs[0] + pairs[other]])
        claims = [it.workload.topology.relay_buffer for it in schedules(service)]
        assert sum(claims).max() <= room
    assert {it[0] for it in claims if it.any()} == {room // 3}
    assert max(totals) == room  # which the first had, while it was alone


@pytest.mark.parametrize("comes_first", [True, False])
def test_a_group_that_is_solved_alone_gets_only_its_part(service, monkeypatch, comes_first):
    monkeypatch.setattr(batches, "MOST_JOINT_HOSTS", 6)
    room, hosts = 8 << 20, service.hosts
    service.call("PUT", "/v1/topology", cramped(service.topology, room).to_json())
    arrivals = [
        (PlanKey("all-gather", SIZE), [hosts[at::4] for at in range(4)]),
        (PlanKey("reduce-scatter", 32 * SIZE), [hosts[:3] + hosts[8:11]]),
        (PlanKey("reduce-scatter", 32 * SIZE), [hosts[:8]]),
    ]
    for key, groups in arrivals[::-1] if comes_first else arrivals:
        start(service, key, groups)
        sums = [it for it in schedules(service) if it.workload.collective == "reduce-scatter"]
    assert len(sums) == 2 and any(verify(it).relay_peak_bytes for it in sums)
    assert sum(it.workload.topology.relay_buffer for it in sums).max() <= room


def test_a_dispatch_has_no_gateway_whose_part_of_the_buffer_is_too_small(service):
    room = EXPERTS.least_buffer_bytes * 3 // 2
    service.call("PUT", "/v1/topology", cramped(service.topology, room).to_json())
    submit(service, CALLS["dispatch"])
    assert {(it.method, *it.workload.gateways) for it in schedules(service)} == {("joint paths",)}


def test_a_group_that_got_a_little_less_than_its_part_is_replanned_once_there_is_room():
    rooms, held = (
        Rooms(),
        Facts("", b"", "", False, 1, 1, 1, packed_buffers=pack_sparse(np.ones(1))),
    )
    first, second, late = (Demand("reduce-scatter", ("shared", it), (1, 1), 2) for it in "abc")
    for demand, room in (first, 40), (second, 60), (late, 0):
        rooms.give(demand, (room, 120))
    short = changed(held, rooms=rooms.offer(late, (120, 120)).safe)
    assert short.rooms == (20, 120) and rooms.offer(late, (120, 120)).suits(short)
    rooms.give(late, short.rooms)
    rooms.give(second, (40, 120))
    assert not rooms.offer(late, (120, 120)).suits(short)


@pytest.fixture
def manned(tmp_path, monkeypatch):
    """A service whose hosts all have agents, without which none relays for others' groups."""
    monkeypatch.setattr(ClusterState, "notice_silence", lambda _: None)
    monkeypatch.setattr(running, "LIVE_FOR_S", np.inf)
    monkeypatch.setattr(queue, "CALM_S", 0.0)
    with ScriptedService(tmp_path).running() as service:
        for host in service.hosts:
            service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))
        yield service


def in_a_line(service, room=2 << 20):
    line = tuple(Link(one, other, 100) for one, other in pairwise(service.hosts))
    topology = cramped(replace(service.topology, links=line, switches=()), room)
    service.call("PUT", "/v1/topology", topology.to_json())
    return room


def most_claimed(schedules):
    claims = np.zeros(16)
    for it in schedules:
        holders = facts_of(it, verify(it), np.zeros(16)).relays
        claims[holders] += it.workload.topology.relay_buffer[holders]
    return claims.max()


@pytest.mark.parametrize(
    "groups",
    [
        [(0, 1, 2, 3), (0, 1, 2), (1, 2, 3, 4, 5)],
        [(0, 5), (1, 6, 7), (2, 3, 4, 8)],
        [(9, 10), (11, 12), (0, 5), (1, 6, 7), (2, 3, 4, 8)],
    ],
    ids=["members", "outsiders", "in a joint job"],
)
def test_groups_that_are_solved_alone_divide_every_buffer_that_they_use(manned, groups):
    service = manned
    room, names = in_a_line(service), service.hosts
    for group in groups:
        start(service, PlanKey("reduce-scatter", 60 << 16), [[names[at] for at in group]])
        assert (most := most_claimed(schedules(service))) <= room
    assert most > room / 2


@pytest.mark.parametrize(
    "groups",
    [[(0, 1, 2, 3)] * 5, [(0, 5)] * 3, [(0, 1, 2, 3), (0, 1, 2), (0, 5), (0, 1, 2)]],
    ids=["on the same hosts", "through the same outsiders", "overlapping"],
)
def test_a_new_group_gets_its_schedule_only_once_the_others_have_made_room(manned, groups):
    service, roots = manned, []
    room, key = in_a_line(service), PlanKey("reduce-scatter", 60 << 16)
    for group in groups:
        roots.append(root := service.root("job", [service.hosts[at] for at in group], key))
        root.in_use = ["its direct schedule"]
        root.next_version()
        given = [service.schedule(it.sync().assignments[0].version) for it in roots]
        assert room / 4 < most_claimed(given) <= room


def test_it_waits_too_while_another_still_runs_on_its_larger_part(manned):
    in_a_line(manned)
    key = PlanKey("reduce-scatter", 60 << 16)
    first, late = (manned.root("job", manned.hosts[:4], key) for _ in range(2))
    first.in_use, late.in_use = [first.next_version()], ["its direct schedule"]
    first.sync(), late.sync()
    first.next_version()
    assert not late.sync().assignments[0].version
    first.in_use = [first.version]
    first.sync()
    assert late.next_version() == first.version


def test_and_so_does_one_that_gets_its_direct_schedule_in_the_same_orders(manned):
    in_a_line(manned)
    keys = PlanKey("reduce-scatter", 60 << 16), PlanKey("all-to-all", 960, True, direct=True)
    first, late = (manned.root("job", manned.hosts[:4], *keys) for _ in range(2))
    first.in_use = [first.next_version()]
    manned.settle()
    assert first.sync().assignments[1].version
    late.sync(), first.next_version(), manned.settle()
    assert [bool(it.version) for it in late.sync().assignments] == [False, True]
    first.in_use = [first.sync().assignments[0].version]
    first.sync()
    assert [late.next_version()] == first.in_use


def test_groups_whose_sums_could_never_fill_a_buffer_keep_one_schedule(manned):
    in_a_line(manned)
    key = PlanKey("reduce-scatter", 1 << 10)
    assert len({manned.root("job", manned.hosts[:4], key).next_version() for _ in range(4)}) == 1
    manned.settle()
    assert all(it.sync().assignments[0].version == it.version for it in manned.roots)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only a group that has a direct schedule waits for room",
)
def test_a_new_group_that_is_solved_alone_takes_only_what_the_others_have_left():
    rooms = Rooms()
    first, late = (Demand("reduce-scatter", ("shared", it), (1, 1), 2) for it in "ab")
    rooms.give(first, (120, 120))
    assert rooms.offer(late, (120, 120), is_alone=True).safe[0] == 0
