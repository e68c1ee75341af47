"""Datagrams take ways that nobody chose, and yet a bad link is named, and no other."""

import pytest

from benchmarks import clusters, fabrics
from benchmarks.simulated import Scene, simulate
from benchmarks.simulated.controller import Controller
from timeweave.model.faults import Fault

RACKS = clusters.hashed(clusters.leaf_spine(racks=4, servers=4, spines=2))
UPLINK = {"leaf3a->spine1", "spine1->leaf3a"}
BUNDLE = UPLINK | {"leaf3a->spine0", "spine0->leaf3a"}
STRUCK, HEALED, STEPS = 1, 12, 18


def steps_of(*faults, collective="all-to-all", size=256 << 10, steps=STEPS, **options):
    workload = clusters.whole_cluster(RACKS, collective, size)
    result = simulate(Scene(workload, steps, faults, slowdown=1000, gap_s=0.05, **options))
    assert result.ok
    return [step for step in result.steps if not step.warm_up]


def struck(kind, **fields):
    return Fault(kind, STRUCK, until_step=HEALED, tail="leaf3a", head="spine1", **fields)


@pytest.mark.parametrize("factor", [0, 0.25])
def test_one_link_of_a_bundle_is_named_and_later_cleared(factor):
    steps = steps_of(struck("degrade-link", factor=factor) if factor else struck("cut-link"))
    named = {link: left for link, left in steps[HEALED - 1].reported.items() if link in UPLINK}
    assert min(named.values()) == pytest.approx(factor, abs=0.2)
    assert all(step.reported.keys() <= BUNDLE for step in steps)
    assert not steps[-1].reported


def test_a_link_that_only_loses_packets_is_named_as_lossy(monkeypatch):
    losses, report_links = {}, Controller.report_links

    def note(controller, report):
        losses.update({RACKS.link_name(k): share for k, share in report.losses.items() if share})
        report_links(controller, report)

    monkeypatch.setattr(Controller, "report_links", note)
    steps = steps_of(struck("lossy-link", loss=0.03), steps=HEALED)
    assert losses.keys() & UPLINK and losses.keys() <= BUNDLE
    assert not any(step.reported for step in steps)


def test_the_bursts_of_a_tree_get_no_link_rated_slow():
    steps = steps_of(collective="reduce-scatter", size=2 << 20, steps=12)
    assert not any(step.reported for step in steps)


def test_links_that_are_faster_than_the_file_says_are_filled():
    steps = steps_of(rate_factor=2.0, steps=14)
    assert steps[0].ratio > 1.5 > steps[-1].ratio and not steps[-1].reported


def test_on_three_tiers_a_slow_leaf_is_named_and_not_the_cores_that_its_units_crossed():
    topology = clusters.hashed(fabrics.pods(2, 2, 4, spines=2, cores=2))
    faults = [
        Fault("degrade-link", STRUCK, factor=0.1, tail="p1r0a", head=f"p1spine{k}") for k in (0, 1)
    ]
    workload = clusters.whole_cluster(topology, "all-to-all", 256 << 10)
    result = simulate(Scene(workload, 10, faults, slowdown=1000, gap_s=0.05))
    assert result.ok and result.steps[-1].reported
    assert all(step.reported.keys() <= result.steps[-1].true.keys() for step in result.steps)
