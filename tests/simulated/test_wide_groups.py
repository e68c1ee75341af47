"""A wide group has two routes to each peer. Here a small one is taken for wide."""

import pytest

from benchmarks import clusters
from benchmarks.fabrics import pods
from benchmarks.simulated import Scene, simulate
from timeweave.model.faults import parse_fault
from timeweave.model.routes import RouteTable
from timeweave.protocol.send import wide

PODS = pods(count=2, racks=2, servers=4, spines=2, cores=2)
JOB, PAIRS = clusters.whole_cluster(PODS, "all-to-all", 24 << 20), 16 * 15


@pytest.fixture(autouse=True)
def small_groups_are_wide(monkeypatch):
    monkeypatch.setattr(wide, "WIDE_PEERS_IF_HASHED", 15)


def test_a_host_knows_two_paths_to_each_peer():
    known = []

    def count(_, simulation):
        senders = (host.node.site.steer.sender(PODS.wiring) for host in simulation.sender.hosts)
        known.append(sum(len(sender.paths.paths) for sender in senders))

    assert simulate(Scene(JOB, steps=1), count).ok
    assert 2 * PAIRS <= known[-1] < 3 * PAIRS  # a plan splits some pairs


@pytest.mark.parametrize("switch", ["p0r0a", "p1spine0"])
def test_steps_go_round_a_dead_switch(switch):
    text = f'{{"kind": "kill-switch", "switch": "{switch}", "at_step": 0, "at_fraction": 0.4}}'
    result = simulate(Scene(JOB, 3, [parse_fault(text).resolved(PODS)]))
    assert result.ok and result.steps[-1].ratio < 1.3


def test_the_second_route_is_offered_and_keeps_off_the_first_ones_ports_and_avoided_links():
    table = RouteTable(PODS)
    for target in 1, 5, 12:
        routes = set(table.routes(0, target))
        for first in routes:
            other = wide.by_other_ports(table, first, set())
            assert other in routes and other[0] != first[0] and other[-1] != first[-1]
            for link in other:
                assert link not in (wide.by_other_ports(table, first, {link}) or ())
