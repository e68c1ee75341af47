"""Hosts with four ports, of which one goes bad: the step goes on at the pace of the other three."""

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology

HOSTS = tuple(Host(f"h{number}", 8) for number in range(8))
LEAVES = tuple(Switch(f"rail{number}") for number in range(4))
RAILS = Topology(HOSTS, tuple(Link(h.name, s.name, 25, 2) for h in HOSTS for s in LEAVES), LEAVES)
PORT = {"tail": "h5", "head": "rail2"}


def steps_of(fault, seed):
    job = clusters.whole_cluster(RAILS, "all-to-all", 3 << 20)
    result = simulate(Scene(job, 6, [fault], slowdown=1000, gap_s=0.1, seed=seed))
    assert result.ok
    return [step for step in result.steps if not step.warm_up]


@pytest.mark.parametrize("seed", range(3))
def test_a_port_at_a_tenth_is_left_in_its_step_and_gets_no_other_link_named(seed):
    steps = steps_of(Fault("degrade-link", 1, 0.4, factor=0.1, **PORT), seed)
    assert steps[1].ratio < 1.3 and max(step.ratio for step in steps[2:]) < 1.15
    assert all(step.reported.keys() <= steps[-1].true.keys() for step in steps)
    assert steps[-1].reported and max(steps[-1].reported.values()) < 0.25
