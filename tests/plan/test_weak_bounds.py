"""A plan of groups, and its explanation, rest on the best bound that is known."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.mix.prices import mix_bound_s
from timeweave.report.mix import explain_mix
from timeweave.verify.mix import verify_mix


@pytest.fixture(scope="module")
def planned():
    """Each leaf's thin uplink goes to another spine, so no cut round a rack is the limit."""
    ports = zip("abbcdefg", "NLLMMMMM", (5, 100, 10, 100, 40, 40, 5, 100), strict=True)
    uplinks = zip("LLMMNN", "STSTST", (100, 40, 10, 100, 100, 10), strict=True)
    links = tuple(Link(*it) for it in (*ports, *uplinks))
    topology = Topology(tuple(map(Host, "abcdefg")), links, tuple(map(Switch, "LMNST")))
    job = Workload(topology, "all-to-all", (4, 6, 1, 2), (1,) * 4, 4 << 20, no_relay=(2, 5, 6))
    entries = [
        GroupsEntry("all-to-all", size=16_800_000, ranks="2,1,3"),
        GroupsEntry("reduce-scatter", size=84_000, ranks="0,3,1"),
    ]
    return plan_mix(mix_of(job, entries, Path()))


def test_a_plan_far_from_its_bound_gets_the_prices_that_place_uses(planned):
    plan, verdict = planned
    assert verdict == verify_mix(plan) and verdict.bound_s > 0.98 * mix_bound_s(plan.mix)


def test_a_stored_plan_with_weak_prices_is_explained_by_its_real_bottleneck(planned):
    weak = replace(planned[0], price=1.0 * (np.arange(len(planned[0].price)) == 6))
    told = explain_mix(weak, verify_mix(weak)).to_json()
    assert told["bound_s"] >= max(it["alone_s"] for it in told["entries"])
    assert {it["link"] for it in told["bottleneck"]} & {"L->T", "T->L"}
    assert max(it["bound_s"] for it in told["upgrades"]) < told["bound_s"]
