"""A link's `max_gbps` holds for steps of every length, though no queue shows it."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.send.ceilings import among

HOSTS = tuple(Host(f"h{number}") for number in range(4))
PORTS = tuple(Link(it.name, "s", 100, max_gbps=10 if it.name == "h3" else None) for it in HOSTS)
STAR, SLOWDOWN = Topology(HOSTS, PORTS, (Switch("s"),)), 1000


def incast(size):
    matrix = np.zeros((4, 4), np.int64)
    matrix[:3, 3] = size
    return clusters.whole_cluster(STAR, "all-to-all", matrix=matrix)


CALLS = {
    f"{collective} {size}": clusters.whole_cluster(STAR, collective, size)
    for collective in ("all-to-all", "all-gather", "reduce-scatter")
    for size in (32 << 10, 1 << 20)
} | {f"incast {size}": incast(size) for size in (8 << 10, 512 << 10)}


@pytest.mark.parametrize("name", CALLS)
def test_steps_keep_to_a_links_ceiling(name):
    ends_s, carried = [], []

    def note(step, simulation):
        ends_s.append(simulation.network.now)
        carried.append(simulation.network.wires["bytes"][6:8].copy())

    scene = Scene(CALLS[name], 12, slowdown=SLOWDOWN, gap_s=0, call_spread_s=0)
    assert simulate(scene, note).ok
    rate = np.sum(carried[2:], axis=0).max() / (ends_s[-1] - ends_s[1])
    most = 1.15 if name.endswith(("32768", "8192")) else 1.03  # votes cross it too, at every step
    assert 0.8 < rate / (STAR.ceiling[6] / SLOWDOWN) < most


def test_so_do_the_short_steps_of_many_groups():
    ends_s, carried = [], []

    def note(step, simulation):
        ends_s.append(simulation.network.now)
        carried.append(simulation.network.wires["bytes"][6:8].copy())

    crowded = replace(STAR, hosts=tuple(Host(it.name, ranks=24) for it in HOSTS))
    job = clusters.whole_cluster(crowded, "all-to-all", 96 << 10)
    mix = mix_of(job, [GroupsEntry("all-to-all", stride=24, size=192 << 10)], Path())
    assert simulate(Scene(mix, 6, slowdown=SLOWDOWN, gap_s=0, call_spread_s=0), note).ok
    rate = np.sum(carried[2:], axis=0).max() / (ends_s[-1] - ends_s[1])
    assert 0.7 < rate / (STAR.ceiling[6] / SLOWDOWN) < 1.15


def test_idle_groups_leave_a_lone_step_its_hosts_part():
    assert among({0: 0.001}, crowd=200, hosts=16, open_here=1) == {0: 0.016}
    assert among({0: 0.001}, crowd=200, hosts=16, open_here=50) == {0: 0.2}
