"""The rule for tokens: its trees, how it is chosen, and what the verifier makes of it."""

import json
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from tests.graphs import KINDS, random_workload
from timeweave.cli import main
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.experts import Experts, Rule, copies, expected_bytes, trees
from timeweave.model.schedule_file import decode_schedule, encode_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_workload
from timeweave.plan import api
from timeweave.plan.experts import likely_cuts
from timeweave.report.explanation import explain
from timeweave.report.page import render_page
from timeweave.verify import verify
from timeweave.verify.experts import token_bound

EXAMPLE = Path(__file__).parents[2] / "examples/experts"
USUAL = Experts(256, 8, 1024, 14336)


def racks(count, per_rack, uplink_gbps):
    """Host i is in rack i % count, so neither names nor order give the racks away."""
    hosts = tuple(Host(f"h{i}", 8) for i in range(count * per_rack))
    links = [Link(host.name, f"s{i % count}", 100, 2) for i, host in enumerate(hosts)]
    links += [Link(f"s{rack}", f"s{count}", uplink_gbps, 3) for rack in range(count)]
    return Topology(hosts, tuple(links), tuple(Switch(f"s{i}") for i in range(count + 1)))


def dispatch(topology, hosts=None, experts=USUAL, **limits):
    hosts = tuple(hosts or range(len(topology.hosts)))
    ranks = tuple(topology.hosts[host].ranks for host in hosts)
    size = experts.size(sum(ranks))
    return Workload(
        topology, "all-to-all", hosts, ranks, size, None, True, experts=experts, **limits
    )


@pytest.fixture(scope="module")
def schedule():
    return api.plan(dispatch(racks(3, 4, 100)))[0]


@pytest.mark.parametrize("seed", range(20))
def test_each_destination_gets_one_copy_and_each_domain_is_entered_once(seed):
    rng = np.random.default_rng(seed)
    hosts = rng.integers(1, 12)
    domains, sources = rng.integers(hosts, size=hosts), rng.integers(hosts, size=200)
    targets = rng.integers(-1, hosts, size=(200, rng.integers(1, 9)))
    row, parent, child = trees(domains, np.arange(200), sources, targets)
    for token, source in enumerate(sources):
        parent_of = dict(zip(child[row == token], parent[row == token], strict=True))
        assert sorted(child[row == token]) == sorted(set(targets[token]) - {-1, source})
        for to, by in parent_of.items():
            assert by == source or (parent_of[by] == source and domains[by] == domains[to])
        entered = [domains[to] for to, by in parent_of.items() if domains[by] != domains[to]]
        assert len(entered) == len(set(entered))


def test_the_expected_traffic_is_the_mean_of_drawn_steps():
    experts, domains = Experts(64, 6, 20_000, 1), (0, 0, 0, 3, 3, 5, 3, 3)
    sources = np.repeat(np.arange(8), experts.tokens)
    drawn = copies(domains, sources, experts.draw([0], [0], len(sources)) // 8)
    np.testing.assert_allclose(drawn, expected_bytes(experts, [1] * 8, domains), rtol=0.05)


def test_domains_follow_the_links_and_the_plan_meets_the_token_bound(schedule):
    assert schedule.workload.domains == (0, 1, 2) * 4
    assert 1 <= verify(schedule).ratio < 1.03
    again = decode_schedule(encode_schedule(schedule))
    assert again.workload.rule == schedule.workload.rule
    assert verify(again) == verify(schedule)


def test_accelerators_on_a_fast_inner_switch_are_a_domain():
    hosts = tuple(Host(f"h{i}") for i in range(16))
    links = [Link(host.name, f"inner{i // 8}", 3200, 1) for i, host in enumerate(hosts)]
    links += [Link(host.name, "leaf", 100, 2) for host in hosts]
    topology = Topology(hosts, tuple(links), tuple(map(Switch, ("inner0", "inner1", "leaf"))))
    assert api.plan(dispatch(topology))[0].workload.domains == (0,) * 8 + (8,) * 8


def test_a_spare_cable_leaves_its_hosts_in_their_racks():
    topology = racks(3, 4, 100)
    bridged = replace(topology, links=(*topology.links, Link("h0", "h1", 400, 1)))
    assert api.plan(dispatch(bridged))[0].workload.domains[2::3] == (2,) * 4
    assert len(set(api.plan(dispatch(bridged))[0].workload.domains)) <= 3


def test_a_group_allows_for_its_neighbours_on_the_uplinks():
    assert api.plan(dispatch(racks(2, 16, 400), range(8)))[0].workload.domains == (0, 1) * 4


@pytest.mark.parametrize(
    "workload",
    [
        dispatch(racks(1, 8, 100)),
        dispatch(racks(3, 4, 400)),
        dispatch(racks(3, 4, 100), experts=Experts(256, 1, 1024, 14336)),
        dispatch(racks(3, 4, 100), experts=Experts(256, 8, 1, 64)),
        dispatch(racks(3, 4, 100), no_relay=tuple(range(12))),
    ],
    ids=["one rack", "full bisection", "top 1", "a few bytes", "no relays"],
)
def test_no_token_is_relayed_where_that_gains_nothing(workload):
    assert api.plan(workload)[0].workload.domains == workload.domains


def test_a_fallback_sends_one_copy_a_host():
    schedule, verdict = api.plan_fallback(dispatch(racks(3, 4, 100)))
    assert schedule.fallback and schedule.workload.rule is None and verdict.ratio > 1


@pytest.mark.parametrize("kind", KINDS)
def test_on_any_graph_no_rule_beats_the_token_bound(kind):
    given = random_workload(3, kind=kind, collective="all-to-all")
    experts = Experts(48, 4, 64, 4096, skew=0.8)
    size = experts.size(sum(given.ranks))
    workload = replace(given, experts=experts, size=size, matrix=None, varying=True)
    schedule, verdict = api.plan(workload)
    assert verdict.ratio >= 0.999

    hosts = np.array(workload.hosts)
    sources = np.repeat(np.arange(len(hosts)), 500)
    targets = experts.draw([1], [2], len(sources)) * len(hosts) // experts.count
    matrix = copies(schedule.workload.domains, sources, targets) << 20
    plain = replace(given, ranks=(1,) * len(hosts), size=None, matrix=matrix)
    bound_s = token_bound(workload, likely_cuts(workload), hosts[sources], hosts[targets]) * 2**20
    assert 0 < bound_s <= api.plan(plain)[1].finish_s


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"rule": Rule((0, 1, 2))}, "one domain for each"),
        ({"rule": Rule((0, 0, 1) * 4)}, "not named after its first host"),
        ({"rule": Rule((0, 1, 2) * 4, (99,))}, "unknown node"),
        ({"rule": Rule((0, 0, 2) * 4)}, "chunk"),
        ({"no_relay": (4,)}, "'h4' relay, which it must not"),
        ({"experts": Experts(256, 8, 1, 1 << 30)}, "buffer is too small"),
        ({"experts": None}, "no experts"),
    ],
)
def test_a_damaged_rule_is_refused(schedule, change, message):
    with pytest.raises(InvalidSchedule, match=message):
        verify(replace(schedule, workload=replace(schedule.workload, **change)))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"top_k": 300}, "top_k: it must be from 1 to 256"),
        ({"tokens": None}, "a dispatch needs experts, top_k"),
        ({"size": 1024}, "no size and no matrix"),
        ({"skew": -1}, "skew: it must be"),
        ({"collective": "all-to-all", "size": 1024}, "only a dispatch takes"),
    ],
)
def test_a_bad_workload_is_refused(tmp_path, change, message):
    fields = json.loads((EXAMPLE / "workload.json").read_text()) | change
    (tmp_path / "workload.json").write_bytes(msgspec.json.encode(fields))
    with pytest.raises(InputError, match=message):
        load_workload(tmp_path, racks(2, 2, 100))


def test_explain_compares_the_ways_of_copying():
    result = CliRunner().invoke(main, ["explain", str(EXAMPLE), "--json"])
    found = json.loads(result.stdout)["dispatch"]
    assert found["domains"] == [[f"r{rack}s{i}" for i in range(8)] for rack in range(2)]
    ours, by_host, by_rank = found["times_s"].values()
    assert found["token_bound_s"] <= 1.01 * ours < 0.7 * by_host < 0.7 * by_rank


def test_the_page_of_a_dispatch_shows_what_copying_inside_racks_gains():
    explanation = explain(*api.plan(dispatch(racks(3, 4, 100))))
    assert "one copy a host" in render_page(explanation)
    gain = explanation.copies.times_s["one copy a host"] / explanation.copies.times_s["this rule"]
    assert gain > 1.2 and f"{gain:.2f} times as long" in " ".join(explanation.summary())
