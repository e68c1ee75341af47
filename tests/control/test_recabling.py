"""Whatever topologies are applied, a named cable stays the same one, or the change is refused."""

import json
import random
import time
from dataclasses import replace

import pytest

from benchmarks.service import link_bytes
from tests.control.test_operator import HOSTS, SIZE, apply, bundle, drain, fabric, pinned, settled
from timeweave.model.recabling import GONE, InDoubt, Recabling, trace
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.cutter import DEAD_BYTES_PER_S
from timeweave.remote.admin import GroupRequest
from timeweave.remote.connection import Refused
from timeweave.remote.messages import PlanKey


class Cables:
    """Parallel cables that are known by a number, which no file shows."""

    def __init__(self, draw, rates, addressed):
        self.draw = draw
        self.rates = {it: rates[it % len(rates)] for it in range(5)}
        self.addressed = {it for it in self.rates if draw.random() < addressed}
        self.present = draw.sample(range(5), draw.randint(1, 5))

    def topology(self, present, rates):
        def link(it):
            ends = [f"10.0.{it}.{end}" if it in self.addressed else None for end in (1, 2)]
            way = self.draw.choice([1, -1])
            return Link(*"ab"[::way], rates[it], 0, True, None, None, *ends[::way])

        return Topology((Host("a"), Host("b")), tuple(map(link, present)))

    def proposal(self, kinds):
        """Other cables or rates. Those that look alike keep their order, with new ones last."""
        draw, present, rates = self.draw, list(self.present), dict(self.rates)
        away = [it for it in rates if it not in present]
        for kind in draw.choice(kinds):
            if kind == "-":
                present = [it for it in present if draw.random() < 0.6]
            elif kind == "+":
                for it in draw.sample(away, draw.randint(0, len(away))):
                    present.insert(draw.randint(0, len(present)), it)
            elif kind == "~":
                draw.shuffle(present)
            else:
                rates[draw.choice(list(rates))] = draw.uniform(1, 99)
        looks = {it: (rates[it], it in self.addressed and it + 1) for it in rates}
        age = [*self.present, *away]
        turns = {
            look: [it for it in age if it in present and looks[it] == look]
            for look in looks.values()
        }
        return [turns[looks[it]].pop(0) for it in present], rates

    def looks_edited(self, present):
        """Cables were exchanged in place, or for twins, which only addresses could show."""
        gone, come = set(self.present) - set(present), set(present) - set(self.present)
        plain = (gone | come) - self.addressed
        twins = any(self.rates[a] == self.rates[b] and {a, b} & plain for a in gone for b in come)
        stayed = all(present.index(it) == self.present.index(it) for it in set(present) - come)
        any_place = len(set(self.rates.values())) < 5  # as twins slide into the gaps
        return twins or (plain and len(gone) == len(come) and (stayed or any_place))


def story(seed, rates, addressed, kinds):
    """Returns how many changes were accepted, and how many refused."""
    draw = random.Random(seed)
    cables, counts = Cables(draw, rates, addressed), [0, 0]
    if len(set(rates)) < 5:  # a twin that has never been seen is not known from one that has
        cables.present = list(range(5))
    chosen = set(draw.sample(cables.present, draw.randint(1, min(3, len(cables.present)))))
    names = [("a", "b", cables.present.index(it)) for it in chosen]
    old = cables.topology(cables.present, cables.rates)
    first, applied = list(cables.present), [old]
    for _ in range(12):
        present, rates = cables.proposal(kinds)
        if cables.looks_edited(present):
            continue
        new = cables.topology(present, rates)
        try:
            names = Recabling(old, new).follow_all(names)
        except InDoubt:
            counts[1] += 1
            continue
        assert {present[name[2]] for name in names if name[2] >= 0} == chosen & set(present), seed
        assert len(names) == len(chosen), seed
        old, cables.present, cables.rates = new, present, rates
        counts[0] += 1
        applied.append(new)
    traced = trace(applied)  # as for a pin
    for it in chosen if len(set(cables.rates.values())) == 5 else ():
        place = cables.present.index(it) if it in cables.present else GONE
        assert traced["a", "b", first.index(it)] in (None, ("a", "b", place)), seed
    return counts


@pytest.mark.parametrize("addressed", [0, 0.5, 1])
@pytest.mark.parametrize("rates", [(10, 25, 40, 50, 100), (25, 50), (25,)])
def test_named_cables_are_followed_through_random_topologies(rates, addressed):
    kinds = ["-", "+", "+", "~", "-~", "+~", "-+", "-+~"] + ["e"] * (
        len(rates) == 5 or addressed == 1
    )
    counts = [story(seed, rates, addressed, kinds) for seed in range(300)]
    accepted, refused = map(sum, zip(*counts, strict=True))
    assert accepted > refused


def test_cables_with_addresses_are_never_refused_for_leaving_or_returning():
    assert not any(story(seed, (25,), 1, ["-~e", "+~e"])[1] for seed in range(200))


def rated(*rates):
    whole = bundle()
    return replace(whole, links=(*whole.links, *(Link("l0", "l1", gbps) for gbps in rates)))


def carried(service, job="train"):
    return link_bytes(service.schedule(settled(service, job).version))[8::2].tolist()


def checked(service, version):
    """A pin stays in force until a worker has looked at it."""
    deadline = time.monotonic() + 60
    while (job := settled(service)).pinned and job.version == version:
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return job


def test_a_drained_cable_that_may_have_returned_at_another_rate_is_refused(service):
    apply(service, rated(25, 50))
    drain(service, "5")
    apply(service, rated(25))
    for doubtful in (rated(40, 25), rated(50)):
        with pytest.raises(Refused, match="that is away"):
            apply(service, doubtful)
    apply(service, rated(50, 25))
    service.submit("train", size=SIZE)
    assert list(map(bool, carried(service))) == [False, True]


def test_a_pin_follows_cables_that_only_their_rates_tell_apart(service):
    apply(service, rated(25, 50))
    version = pinned(service)
    before = carried(service)
    apply(service, rated(50, 25))
    assert checked(service, version).pinned and carried(service) == before[::-1] != before
    assert service.command("schedule", "rollback", version)["pinned"]
    assert settled(service).pinned and carried(service) == before[::-1]


@pytest.mark.parametrize("added", [25, 50])
def test_a_pin_follows_its_cable_through_each_topology_in_turn(service, added):
    apply(service, rated(25))
    version = pinned(service)
    apply(service, rated(50))
    apply(service, rated(50, added))
    assert settled(service).pinned and list(map(bool, carried(service))) == [True, False]
    service.submit("train", size=2 * SIZE)
    service.command("schedule", "rollback", version)
    assert settled(service).pinned and list(map(bool, carried(service))) == [True, False]


def test_so_does_a_version_that_was_itself_carried_over(service):
    def with_spare(topology):
        return replace(topology, hosts=(*topology.hosts, Host("spare", 0)))

    apply(service, rated(25))
    pinned(service)
    apply(service, with_spare(rated(25)))
    version = settled(service).version
    for rates in ((50,), (50, 25)):
        apply(service, with_spare(rated(*rates)))
    service.command("schedule", "rollback", version)
    assert list(map(bool, carried(service))) == [True, False]


def test_a_pin_is_set_aside_when_another_cable_takes_the_place_of_its_own(service):
    apply(service, bundle(*"AB"))
    version = pinned(service)
    apply(service, bundle(*"AC"))
    job = checked(service, version)
    assert not job.pinned and "lacks" in job.pin_aside


def test_an_upload_for_another_order_of_the_cables_is_refused(service):
    apply(service, bundle(*"AB"))
    version = service.submit("train", size=SIZE).version
    apply(service, bundle(*"BA"))
    with pytest.raises(Refused, match="another order"):
        service.call(
            "POST", "/v1/schedules", service.call("GET", f"/v1/schedules/{version}", into=bytes)
        )


def test_a_measured_rate_stays_with_its_cable(service):
    apply(service, bundle(*"AB"))
    service.call("POST", "/v1/links", {"wiring": bundle(*"AB").wiring, "factors": {8: 0.5}})
    apply(service, bundle(*"BA"))
    assert [it.link for it in service.status().slow_links] == [10]


def test_a_folder_with_its_own_topology_avoids_the_cable_that_it_means(service, tmp_path):
    avoided = [{"from": "l0", "to": "l1", "link": 4}]
    workload = {"collective": "all-to-all", "size": SIZE, "hosts": HOSTS, "avoid_links": avoided}
    (tmp_path / "workload.json").write_text(json.dumps(workload))
    (tmp_path / "topology.json").write_bytes(bundle(*"AB").to_json())
    apply(service, bundle(*"BA"))
    service.command("job", "submit", "train", tmp_path)
    assert list(map(bool, carried(service))) == [True, False]


def test_an_entry_with_no_index_avoids_the_cables_that_come_later(service, tmp_path):
    def with_spine(topology):
        links = (*topology.links, Link("l0", "s", 1), Link("l1", "s", 1))
        return replace(topology, links=links, switches=(*topology.switches, Switch("s")))

    workload = {
        "collective": "all-to-all",
        "size": SIZE,
        "avoid_links": [{"from": "l1", "to": "l0"}],
    }
    (tmp_path / "workload.json").write_text(json.dumps(workload))
    (tmp_path / "topology.json").write_bytes(with_spine(rated(25)).to_json())
    apply(service, with_spine(rated(25, 25)))
    service.command("job", "submit", "train", tmp_path)
    for rates in ((25, 25), (40,), (50, 25, 100)):
        apply(service, with_spine(rated(*rates)))
        assert not any(carried(service)[: len(rates)])


def test_a_carried_pin_bars_agents_from_those_too(service):
    def with_cables(count):
        return replace(fabric(), links=(*fabric().links, *[Link("l0", "l1", 25)] * count))

    apply(service, with_cables(1))
    version = service.submit(
        "train", size=SIZE, hosts=HOSTS, avoid_links=[("l0", "l1", -1)]
    ).version
    service.command("schedule", "rollback", version)
    apply(service, with_cables(2))
    workload = service.schedule(settled(service).version).workload
    new = len(workload.rate) - 2
    assert new in workload.avoid_links and workload.topology.rate[new] > DEAD_BYTES_PER_S


def test_a_solve_that_spans_a_new_topology_stores_no_old_names(service):
    apply(service, bundle(*"AB"))
    scripts = [service.script(function, SIZE, "hang") for function in ("plan", "plan_fallback")]
    service.submit("train", size=SIZE, avoid_links=[("l0", "l1", 0), ("l1", "l0", 0)], wait=False)
    while not service.solves():
        time.sleep(0.02)
    apply(service, bundle(*"BA"))
    for script in scripts:
        script.unlink()
    service.settle()
    for stored in service.call("GET", "/v1/schedules"):
        links = service.schedule(stored["version"]).workload.topology.links
        assert [it.tail_address for it in links] == [it.tail_address for it in bundle(*"BA").links]


def with_a_version_in_doubt(service):
    """It avoids B, whose place C has taken."""
    apply(service, bundle(*"AB"))
    avoided = [("l0", "l1", 1), ("l1", "l0", 1)]
    version = service.submit("train", size=SIZE, avoid_links=avoided).version
    service.submit("train", size=SIZE)
    apply(service, bundle(*"AC"))
    return version, avoided


def test_a_rollback_is_refused_while_a_cable_that_its_version_avoids_is_in_doubt(service):
    version, _ = with_a_version_in_doubt(service)
    apply(service, bundle(*"ACB"))
    assert "avoids" in service.command("schedule", "rollback", version, fails=True)
    apply(service, bundle(*"AB"))
    assert service.command("schedule", "rollback", version)["pinned"]
    apply(service, bundle(*"BAC"))
    drain(service, "5")
    assert list(map(bool, carried(service))) == [False, False, True]


def test_a_job_that_avoids_that_place_now_is_followed_as_usual(service):
    _, avoided = with_a_version_in_doubt(service)
    service.submit("train", size=SIZE, avoid_links=avoided)
    apply(service, bundle(*"CA"))
    assert list(map(bool, carried(service))) == [False, True]


@pytest.mark.parametrize("listed", [True, False])
def test_a_job_keeps_the_entries_that_its_published_file_obeys(service, listed):
    def with_cables(count):
        return replace(fabric(), links=(*fabric().links, *[Link("l0", "l1", 100)] * count))

    apply(service, topology := with_cables(1))
    service.submit("train", size=SIZE, hosts=HOSTS, avoid_links=[("l0", "l1", -1)])
    hosts, first = tuple(map(topology.index.get, HOSTS)), len(topology.rate) - 2
    workload = Workload(
        topology, "all-to-all", hosts, (1,) * 4, SIZE, avoid_links=(first,) * listed
    )
    service.call("POST", "/v1/schedules?job=train", encode_schedule(plan_fallback(workload)[0]))
    apply(service, with_cables(2))
    for spine in ("s0", "s1"):
        drain(service, spine)
    job = settled(service)
    assert not job.pinned and link_bytes(service.schedule(job.version))[first::2].any() != listed


def test_a_pairs_drain_is_listed_when_only_its_opened_cable_is_left(service):
    apply(service, bundle(*"AB"))
    drain(service, "l0:l1")
    drain(service, "4", undo=True)
    apply(service, bundle("A"))
    assert service.status().drained_links == ["l0:l1"]
    assert not drain(service, "l0:l1", undo=True)["links"]


def test_the_other_calls_of_a_job_with_groups_avoid_its_cable_in_its_new_place(
    service, monkeypatch
):
    apply(service, bundle(*"ABC"))
    groups = tuple(GroupRequest("all-to-all", tuple(HOSTS[n::2]), size=SIZE) for n in (0, 1))
    avoided = [("l0", "l1", 1), ("l1", "l0", 1)]
    service.submit("train", size=0, hosts=HOSTS, groups=groups, avoid_links=avoided)
    monkeypatch.setattr(service, "topology", bundle(*"BC"))
    apply(service, service.topology)
    version = service.root("train", list(HOSTS), PlanKey("all-gather", SIZE)).next_version()
    on_b, on_c = link_bytes(service.schedule(version))[-4:].reshape(2, 2)
    assert on_c.all() and not on_b.any()
