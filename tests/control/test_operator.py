"""Pins and drains last until the operator ends them, whatever else is commanded meanwhile."""

import random
import time
from dataclasses import replace
from ipaddress import IPv4Address

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace as changed

from benchmarks.service import link_bytes
from timeweave.control.groups import running
from timeweave.control.state import drains
from timeweave.control.state.address_space import addresses_for, first_base
from timeweave.control.state.records import ClusterSettings, Wiring
from timeweave.errors import InputError
from timeweave.model.names import named_links
from timeweave.model.recabling import InDoubt, Recabling
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.remote.admin import Drain, Rollback
from timeweave.remote.connection import Refused
from timeweave.remote.messages import PlanKey, Registration
from timeweave.remote.telemetry import Counters, Heartbeat

SIZE = 4 << 20
HOSTS = ["h0", "h1", "h2", "h3"]  # of the first two racks
SPINES = ["s0", "s1", "s2"]


def fabric(racks=2, spines=3, spare_ranks=1):
    """Two hosts to a rack, and a spare one in the first. It is listed first, to shift the rest."""
    hosts = [Host(f"h{n}") for n in reversed(range(2 * racks))]
    links = [Link(host.name, f"l{int(host.name[1:]) // 2}", 100) for host in hosts]
    links += [Link(f"l{rack}", spine, 25) for rack in range(racks) for spine in SPINES[:spines]]
    switches = [*(f"l{rack}" for rack in range(racks)), *SPINES[:spines]]
    return Topology(
        (Host("spare", spare_ranks), *hosts),
        (Link("spare", "l0", 100), *links),
        tuple(map(Switch, switches)),
    )


def apply(service, topology):
    service.call("PUT", "/v1/topology", topology.to_json())


def drain(service, target, undo=False):
    return service.call("POST", "/v1/drains", Drain(target, undo))


def settled(service, name="train"):
    """The job, once its schedules are current and its pin has been checked on this topology."""
    deadline = time.monotonic() + 120
    while True:
        job, wiring = service.settle()[name], service.status().wiring
        moved = service.schedule(job.version).workload.topology.wiring == wiring
        if moved and "being verified" not in job.pin_aside:
            return job
        assert time.monotonic() < deadline, job
        time.sleep(0.02)


def cables(service, version):
    """The bytes on each cable that a version uses, by the cable's ends."""
    schedule = service.schedule(version)
    sizes = link_bytes(schedule).reshape(-1, 2).sum(axis=1).tolist()
    links = schedule.workload.topology.links
    return {(k.tail, k.head): size for k, size in zip(links, sizes, strict=True) if size}


class Model:
    """What the operator has said."""

    def __init__(self):
        self.topology, self.drained, self.pin, self.pinned_cables = fabric(), set(), "", {}

    def open_cables(self, topology=None, drained=None):
        drained = self.drained if drained is None else drained
        ends = ((k.tail, k.head) for k in (topology or self.topology).links)
        return {pair for pair in ends if drained.isdisjoint({*pair, ":".join(pair)})}

    def connects(self, topology=None, drained=None):
        usable = self.open_cables(topology, drained)
        return any({("l0", spine), ("l1", spine)} <= usable for spine in SPINES)


@pytest.mark.parametrize("seed", range(6))
def test_random_commands_leave_what_the_operator_said(service, seed):
    draw, model = random.Random(seed), Model()
    targets = ["spare", *SPINES, *(f"l{rack}:{spine}" for rack in (0, 1) for spine in SPINES)]
    apply(service, model.topology)
    job = service.submit("train", size=SIZE, hosts=HOSTS)
    for _ in range(30):
        action = draw.choice(["drain", "undo", "undo", "apply", "apply", "pin", "other", "submit"])
        target, names = draw.choice(targets), set(model.topology.names)
        if action == "drain" and names.issuperset(target.split(":")):
            if model.connects(drained=model.drained | {target}):
                drain(service, target)
                model.drained.add(target)
            elif "l2" not in names:  # or else a detour may be offered
                with pytest.raises(Refused, match="disconnect"):
                    drain(service, target)
        elif action == "undo" and (target in model.drained or names.issuperset(target.split(":"))):
            drain(service, target, undo=True)
            model.drained.discard(target)
        elif action == "apply":
            topology = fabric(draw.randint(2, 3), draw.randint(2, 3), draw.randint(0, 2))
            if model.connects(topology):
                apply(service, topology)
                model.topology = topology
        elif action == "pin":
            service.call("POST", "/v1/schedules/rollback", Rollback(job.version, "train"))
            model.pin, model.pinned_cables = job.version, cables(service, job.version)
        elif action == "other":
            service.submit("other", size=2 * SIZE, hosts=HOSTS[:2], weight=draw.choice([1, 9]))
            service.command("schedule", "collect")
        elif action == "submit" and draw.random() < 0.5:
            service.submit("train", size=SIZE, hosts=HOSTS)
            model.pin = ""

        job, usable = settled(service), model.open_cables()
        used, status = cables(service, job.version), service.status()
        assert set(used) <= usable
        assert set(status.drained_nodes) == {it for it in model.drained if ":" not in it}
        shut = {(k.tail, k.head) for k in model.topology.links} - usable - {("spare", "l0")}
        shut |= {tuple(it.split(":")) for it in model.drained if ":" in it}
        assert set(status.drained_links) == set(map("->".join, shut))
        assert job.pin == model.pin
        assert job.pinned == bool(model.pin and set(model.pinned_cables) <= usable), job.pin_aside
        assert not job.pinned or used == model.pinned_cables


def pinned(service, collective="all-to-all"):
    version = service.submit("train", collective, size=SIZE, hosts=HOSTS).version
    assert service.command("schedule", "rollback", version)["pinned"]
    return version


def test_a_pin_outlasts_an_unrelated_topology_and_the_end_of_a_drain(service):
    apply(service, fabric())
    drain(service, "s1")
    version = pinned(service)
    spare = Host("spare", 2, relay_buffer_bytes=1)
    apply(service, replace(fabric(), hosts=(spare, *fabric().hosts[1:])))
    drain(service, "s1", undo=True)
    job = settled(service)
    assert (job.version, job.pinned) == (version, True)


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_a_pin_keeps_its_sends_when_the_cluster_grows(service, monkeypatch, collective):
    apply(service, fabric())
    monkeypatch.setattr(service, "topology", fabric())
    drain(service, "s1")
    version = pinned(service, collective)
    root = service.root("train", HOSTS, PlanKey(collective, SIZE))
    assert root.next_version() == version
    drain(service, "s1", undo=True)
    apply(service, fabric(racks=3))
    carried = root.next_version()
    assert settled(service).pinned and cables(service, carried) == cables(service, version)
    assert service.command("schedule", "collect")["collected"] == []
    apply(service, fabric())
    assert root.next_version() == version


def test_a_pin_is_set_aside_only_while_its_links_are_slower(service):
    apply(service, topology := fabric())
    version, last = pinned(service), topology.links[-1]
    apply(service, replace(topology, links=(*topology.links[:-1], changed(last, max_gbps=1e-3))))
    while (job := settled(service)).pinned:
        time.sleep(0.02)
    assert job.pin == version and "not valid" in job.pin_aside
    apply(service, topology)
    assert settled(service).version == version
    for factor, holds in (0.2, False), (4.0, True), (1.0, True):
        report = {"wiring": topology.wiring, "factors": {2 * len(topology.links) - 1: factor}}
        service.call("POST", "/v1/links", report)
        assert settled(service).pinned == holds


def test_a_fetched_version_does_not_bar_the_links_that_were_drained_then(service):
    apply(service, fabric(spines=2))
    drain(service, "s1")
    version = service.submit("train", size=SIZE, hosts=HOSTS).version
    data = service.call("GET", f"/v1/schedules/{version}", into=bytes)
    drain(service, "s1", undo=True)
    service.command("job", "remove", "train")
    service.command("schedule", "collect")
    service.call("POST", "/v1/schedules?job=train", data)
    drain(service, "s0")
    assert ("l0", "s1") in cables(service, settled(service).version)


def bundle(*names, addressed=True):
    def cable(name):
        ends = (f"10.9.{'ABC'.index(name)}.{end}" if addressed else None for end in (1, 2))
        return Link("l0", "l1", 25, 0, True, None, None, *ends)

    ports = [Link(host, f"l{n // 2}", 100) for n, host in enumerate(HOSTS)]
    links = (*ports, *map(cable, names))
    return Topology(tuple(map(Host, HOSTS)), links, (Switch("l0"), Switch("l1")))


@pytest.mark.parametrize("how", ["drained", "avoided"])
@pytest.mark.parametrize("after", ["BC", "CAB", "AC"])
def test_a_parallel_cable_stays_closed_when_its_place_changes(service, how, after):
    apply(service, bundle(*"ABC"))
    if how == "drained":
        drain(service, "5")
    avoided = [("l0", "l1", 1), ("l1", "l0", 1)] * (how == "avoided")
    service.submit("train", size=SIZE, avoid_links=avoided)
    apply(service, bundle(*after))
    carried = link_bytes(service.schedule(settled(service).version))[8::2]
    assert [bool(size) for size in carried] == [name != "B" for name in after]


@pytest.mark.parametrize("how", ["drained", "avoided"])
def test_a_parallel_cable_is_still_closed_when_it_returns(service, how):
    apply(service, bundle(*"ABC"))
    if how == "drained":
        drain(service, "5")
    avoided = [("l0", "l1", 1), ("l1", "l0", 1)] * (how == "avoided")
    service.submit("train", size=SIZE, avoid_links=avoided)
    for names in ("AC", "A", "AC", "ACB"):
        apply(service, bundle(*names))
        carried = link_bytes(service.schedule(settled(service).version))[8::2]
        assert [bool(size) for size in carried] == [name != "B" for name in names]
        assert service.status().drained_links == ["l0->l1"] * (how == "drained")


def test_undoing_the_drain_of_a_pair_leaves_that_of_one_of_its_cables(service):
    apply(service, bundle(*"ABC"))
    drain(service, "5")
    drain(service, "l0:l1")
    for _ in range(2):  # as after an answer that was lost
        assert drain(service, "l0:l1", undo=True)["links"] == ["l0->l1"]
    assert drain(service, "l0->l1", undo=True)["links"] == []


def test_a_topology_is_refused_if_nothing_shows_whether_it_keeps_a_drained_cable(service):
    apply(service, bundle(*"ABC", addressed=False))
    drain(service, "5")
    with pytest.raises(Refused, match="between l0 and l1"):
        apply(service, bundle(*"AB", addressed=False))
    drain(service, "l0:l1")
    apply(service, bundle(*"AB", addressed=False))
    assert service.status().drained_links == ["l0->l1"] * 3  # one of which is away


def test_a_cable_in_doubt_outlasts_the_drain_of_its_pair(service):
    apply(service, bundle(*"ABC", addressed=False))
    drain(service, "5")
    drain(service, "l0:l1")
    apply(service, bundle(*"AB", addressed=False))
    assert drain(service, "l0:l1", undo=True)["links"].count("l0->l1") >= 2


def test_a_pair_with_one_cable_opened_is_still_undone_as_a_pair(service):
    apply(service, bundle(*"ABC"))
    drain(service, "l0:l1")
    assert drain(service, "5", undo=True)["links"] == ["l0->l1"] * 2
    service.submit("train", size=SIZE)
    apply(service, bundle(*"BCA"))
    assert list(map(bool, link_bytes(service.schedule(settled(service).version))[8::2])) == [
        True,
        False,
        False,
    ]
    assert drain(service, "l0:l1", undo=True)["links"] == []


def test_an_earlier_releases_drain_of_one_cable_outlasts_that_of_its_pair():
    stored, listed = Stored(), (("l0", "l1", 1), ("l1", "l0", 1))
    stored.topology, stored.settings = bundle(*"ABC"), ClusterSettings(drained_links=listed)
    for undo in (False, True, True):
        stored.drain("l0:l1", undo)
    assert stored.settings.drained_links == listed


def test_an_earlier_releases_drain_of_a_pair_ends_with_its_undo_after_a_new_cable():
    stored, listed = Stored(), (("l0", "l1", 0), ("l1", "l0", 0))
    stored.topology, stored.settings = bundle("A"), ClusterSettings(drained_links=listed)
    stored.apply(bundle(*"BA"))
    assert drains.closed(named_links(stored.topology), stored.settings)[8:].all()
    stored.drain("l0:l1", undo=True)
    assert not stored.settings.drained_links


def test_an_earlier_releases_drain_of_one_cable_spares_its_twin_when_that_returns():
    stored, listed = Stored(), (("l0", "l1", 0), ("l1", "l0", 0))
    stored.topology, stored.settings = bundle(*"AB"), ClusterSettings(drained_links=listed)
    for names in ("A", "AB"):
        stored.apply(bundle(*names))
    shut = drains.closed(named_links(stored.topology), stored.settings)
    assert shut[8::2].tolist() == [True, False]


def test_a_topology_is_refused_if_an_opened_cable_is_in_doubt(service):
    apply(service, bundle(*"ABC", addressed=False))
    drain(service, "l0:l1")
    drain(service, "4", undo=True)
    with pytest.raises(Refused, match="between l0 and l1"):
        apply(service, bundle(*"AB", addressed=False))


def test_cables_with_no_addresses_are_told_by_their_rates():
    def pair(*rates):
        return Topology((Host("a"), Host("b")), tuple(Link("a", "b", gbps) for gbps in rates))

    def follow(old, new, place):
        return [it[2] for it in Recabling(pair(*old), pair(*new)).follow_all([("a", "b", place)])]

    assert follow((1, 2, 3), (2, 3), 1) == [0]
    (gone,) = follow((1, 2, 3), (2, 3), 0)
    assert gone < 0 and follow((2, 3), (3,), gone) == [gone]
    assert follow((2, 3), (2, 1.0, 3), gone) == [1]
    assert follow((1, 2), (2, 1), 0) == [1]
    assert follow((2, 2), (1, 2), 0) == [0]
    for place in (0, 1):
        with pytest.raises(InDoubt):
            follow((2, 2), (2,), place)


class Stored:
    """Settings as release 0.3 wrote them, which listed a drained switch's links one by one."""

    def __init__(self, *targets):
        self.topology = fabric()
        links = [k for k in named_links(self.topology) if any({*it} <= {*k} for it in targets)]
        record = msgspec.msgpack.encode({"drained_links": links})
        self.settings = msgspec.msgpack.decode(record, type=ClusterSettings)

    def drain(self, target, undo=False):
        fields = drains.changed_settings(self.topology, self.settings, Drain(target, undo))
        self.settings = changed(self.settings, **fields)

    def apply(self, topology):
        fields = drains.carried_over(self.topology, topology, self.settings)
        self.topology, self.settings = topology, changed(self.settings, **fields)

    def closed(self):
        shut = drains.closed(named_links(self.topology), self.settings)
        return {self.topology.link_name(link) for link in np.flatnonzero(shut)[::2]}


def test_the_drains_of_an_earlier_release_keep_their_meaning():
    stored = Stored(["s0"], ["l0", "s1"])
    stored.drain("s1")
    stored.drain("s1", undo=True)
    assert stored.closed() == {"l0->s0", "l1->s0", "l0->s1"}
    stored.apply(fabric(racks=3))
    assert stored.closed() == {"l0->s0", "l1->s0", "l2->s0", "l0->s1"}
    stored.drain("s0", undo=True)
    assert stored.closed() == {"l0->s1"}
    stored.drain("s1:l0", undo=True)
    assert not stored.closed()

    stored = Stored(["s0"], ["l1"])
    stored.drain("s0", undo=True)
    assert stored.closed() == {"h2->l1", "h3->l1", "l1->s0", "l1->s1", "l1->s2"}


def test_an_earlier_releases_drain_of_a_switch_ends_with_its_own_undo_alone():
    stored = Stored(["s0"])
    for target in ("l0:s0", "5"):
        stored.drain(target)
        stored.drain(target, undo=True)
        assert stored.closed() == {"l0->s0", "l1->s0"}
    stored.topology = fabric(racks=3)  # as that release applied it
    stored.drain("s0", undo=True)
    assert not stored.closed()


@pytest.fixture
def paused(service, monkeypatch):
    """The root of a job on two racks, of which nothing has been heard for a while."""
    apply(service, fabric())
    monkeypatch.setattr(service, "topology", fabric())
    root = service.root("train", ["h0", "h3"], PlanKey("all-to-all", SIZE))
    root.next_version()
    monkeypatch.setattr(running, "LIVE_FOR_S", 0.0)
    monkeypatch.setattr(running, "HEARTBEAT_EVERY_S", 0.0)
    while service.status().jobs:
        time.sleep(0.02)
    return root


def beat(service, host, *launches):
    agent, counters = Registration(host, 1, "127.0.0.1", 1), Counters()
    service.call("POST", "/v1/agents/heartbeat", Heartbeat(agent, counters, launches=[*launches]))


def test_a_paused_job_keeps_its_hosts_and_links(service, paused):
    whole = fabric()
    smaller = replace(whole, hosts=whole.hosts[:-1], links=whole.links[:4] + whole.links[5:])
    for _ in range(2):
        with pytest.raises(Refused, match=r"has ranks on 'h0'.*may be paused"):
            apply(service, smaller)
        with pytest.raises(Refused, match="disconnect"):
            drain(service, "h3:l1")
        beat(service, "h3", paused._membership.group)
    beat(service, "h3")
    apply(service, smaller)
    apply(service, whole)


def test_the_operator_may_say_that_a_silent_job_is_over(service, paused):
    assert service.command("job", "remove", "train") == {"removed": True}
    drain(service, "h3:l1")


@pytest.mark.parametrize("has_plan", [False, True])
def test_a_refused_submit_leaves_the_request_that_was_accepted_before(service, has_plan):
    if has_plan:
        service.submit("train", size=3 * SIZE)
    busy = [service.script(function, SIZE, "hang") for function in ("plan", "plan_fallback")]
    assert service.submit("train", size=SIZE, weight=3, wait=False).pending
    for function in ("plan", "plan_fallback"):
        service.script(function, 2 * SIZE, "raise")
    with pytest.raises(Refused, match="planted"):
        service.submit("train", size=2 * SIZE, weight=5)
    for script in busy:
        script.unlink()
    job = service.settle()["train"]
    assert ([plan.size for plan in job.plans], job.weight) == ([SIZE], 3)


def test_an_upload_goes_to_the_job_on_its_hosts_and_not_to_a_removed_one(service):
    apply(service, fabric())
    version = service.submit("monday", size=SIZE, hosts=HOSTS).version
    data = service.call("GET", f"/v1/schedules/{version}", into=bytes)
    service.command("job", "remove", "monday")
    service.submit("tuesday", size=2 * SIZE, hosts=HOSTS)
    assert service.call("POST", "/v1/schedules", data)["name"] == "tuesday"
    assert [job.pinned for job in service.status().jobs] == [True]


def test_a_list_that_names_no_host_is_not_taken_for_all_of_them(service):
    with pytest.raises(Refused, match="names no host"):
        service.submit("train", size=SIZE, hosts=[""])


def test_a_weight_of_one_in_the_file_counts(service, tmp_path):
    for stated, weight in (', "weight": 9', 9), ("", 9), (', "weight": 1', 1):
        text = f'{{"collective": "all-gather", "size": "1MiB"{stated}}}'
        (tmp_path / "workload.json").write_text(text)
        assert service.command("job", "submit", "train", tmp_path)["weight"] == weight


def test_new_wirings_reuse_the_addresses_of_forgotten_ones():
    settings, base = ClusterSettings(), "10.255.0.0"
    for turn in range(60):
        topology = fabric(racks=2 + turn % 20)
        topology = replace(topology, switches=(*topology.switches, Switch(f"idle{turn}")))
        start, end = addresses_for(topology, settings, None if turn else base)
        assert IPv4Address(base) <= IPv4Address(start) < IPv4Address(end) <= IPv4Address("11.0.0.0")
        for other in settings.wirings:
            low, high = IPv4Address(other.address_base), IPv4Address(other.next_base)
            assert high <= IPv4Address(start) or IPv4Address(end) <= low
        wirings = (*settings.wirings[-2:], Wiring(topology.wiring, "", start, end))
        settings = changed(settings, wirings=wirings, first_base=first_base(settings, start))
    with pytest.raises(InputError, match="leave the private network"):
        addresses_for(fabric(), settings, "10.255.255.0")
    full = ClusterSettings(wirings=(Wiring("old", "", "10.255.250.0", "10.255.255.0"),))
    with pytest.raises(InputError, match="no room"):
        addresses_for(fabric(), full, None)


def test_a_drained_host_relays_nothing_for_its_own_job(service):
    links = (Link("h0", "h1", 10), Link("h0", "h2", 100), Link("h1", "h2", 100))
    apply(service, Topology(tuple(map(Host, HOSTS[:3])), links))
    service.submit("train", size=3 * SIZE)
    drain(service, "h2")
    schedule = service.schedule(settled(service).version)
    first_links = schedule.route_links[schedule.route_offsets[schedule.send_route]]
    senders = schedule.workload.topology.tail[first_links]
    assert not ((senders == 2) & (schedule.chunk_origin[schedule.send_chunk] != 2)).any()


def test_the_last_cable_with_no_addresses_is_known_when_it_returns_in_another_place():
    def pair(*rates):
        return Topology((Host("a"), Host("b")), tuple(Link("a", "b", gbps) for gbps in rates))

    cables = [("a", "b", 1)]
    for old, new in ((25, 50), (25,)), ((25,), (50, 25)):
        cables = list(Recabling(pair(*old), pair(*new)).follow_all(cables))
    assert [cable[2] for cable in cables] == [0]


def test_a_job_that_waits_for_a_silent_relay_is_replanned_for_a_new_topology(service):
    def line(max_gbps):
        links = (Link(*ends, 100, max_gbps=max_gbps) for ends in ("ar", "rb"))
        return Topology((Host("a"), Host("b"), Host("r", 0)), tuple(links))

    apply(service, line(None))
    before = service.submit("train", size=SIZE).plans[0].finish_s
    apply(service, line(10))
    assert service.submit("train", size=SIZE).plans[0].finish_s > 9 * before
    assert service.settle()["train"].plans[0].current
