"""A cable that dies again and again should cost no more than one that stays dead."""

from statistics import mean

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology

HOSTS = tuple(Host(f"h{number}") for number in range(6))
STRUCK, SETTLED, HEALED, STEPS = 2, 10, 24, 44


def steps_of(kind, leaves="ab", **timing):
    links = [Link(host.name, leaf, 100, 2) for host in HOSTS for leaf in leaves]
    topology = Topology(HOSTS, tuple(links), tuple(map(Switch, leaves)))
    fault = Fault(kind, STRUCK, tail="h3", head="a", until_step=HEALED, **timing)
    job = clusters.whole_cluster(topology, "all-to-all", 3 << 20)
    result = simulate(Scene(job, STEPS, [fault], slowdown=2000, gap_s=0.03))
    assert result.ok
    return [step for step in result.steps if not step.warm_up]


@pytest.mark.parametrize(("down_s", "up_s"), [(0.7, 0.7), (1.5, 0.5)])
def test_it_is_set_aside_and_used_again_once_steady(down_s, up_s):
    steps, dead = steps_of("flap-link", down_s=down_s, up_s=up_s), steps_of("cut-link")
    flapping_s, dead_s = (mean(s.time_s for s in it[SETTLED:HEALED]) for it in (steps, dead))
    assert flapping_s < 1.05 * dead_s
    assert all(step.reported == dead[HEALED - 1].reported for step in steps[SETTLED:HEALED])
    unused_s = sum(step.time_s for step in steps[HEALED:] if step.time_s > 0.9 * dead_s)
    assert unused_s < 4 and not steps[-1].reported


def test_a_hosts_only_cable_is_used_whenever_it_works():
    steps = steps_of("flap-link", leaves="a", down_s=0.5, up_s=1.5)
    assert max(step.time_s for step in steps[HEALED + 1 :]) < 1.2 * steps[0].time_s
    assert mean(step.time_s for step in steps[STRUCK:HEALED]) < 2.5 * steps[0].time_s
