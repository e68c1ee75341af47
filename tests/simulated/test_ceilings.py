"""A link's `max_gbps` holds for steps of every length, though no queue shows it."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.control.groups.coordinators import Coordinators
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.send.ceilings import Debts
from timeweave.protocol.tuning import LONGEST_GAP_S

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


def share_of_ceiling(calls, slowdown=SLOWDOWN):
    ends_s, carried = [], []

    def note(step, simulation):
        ends_s.append(simulation.network.now)
        carried.append(simulation.network.wires["bytes"][6:8].copy())

    assert simulate(Scene(calls, 6, slowdown=slowdown, gap_s=0, call_spread_s=0), note).ok
    rate = np.sum(carried[2:], axis=0).max() / (ends_s[-1] - ends_s[1])
    return rate / (STAR.ceiling[6] / slowdown)


def groups(count, size):
    crowded = replace(STAR, hosts=tuple(Host(it.name, ranks=count) for it in HOSTS))
    job = clusters.whole_cluster(crowded, "all-to-all", 4 * count << 10)
    return mix_of(job, [GroupsEntry("all-to-all", stride=count, size=size)], Path())


@pytest.mark.parametrize(("count", "size"), [(3, 192 << 10), (24, 32 << 10)])
def test_busy_groups_on_the_same_hosts_fill_a_ceiling_and_keep_to_it(count, size):
    assert 0.8 < share_of_ceiling(groups(count, size)) < 1.15


def test_so_do_busy_groups_that_need_over_ten_seconds_together():
    assert share_of_ceiling(groups(24, 96 << 10), 12000) < 1.15


def test_so_do_groups_that_the_controllers_have_yet_to_count(monkeypatch):
    monkeypatch.setattr(Coordinators, "crowd", lambda *_: 1)
    assert share_of_ceiling(groups(24, 32 << 10)) < 1.15


def test_steps_that_are_mostly_headers_and_votes_keep_to_it():
    assert 0.8 < share_of_ceiling(clusters.whole_cluster(STAR, "all-to-all", 1 << 10)) < 1.15


def test_idle_groups_cost_a_step_no_more_than_the_wait_for_advice(monkeypatch):
    monkeypatch.setattr(Coordinators, "crowd", lambda *_: 200)
    assert 0.8 < share_of_ceiling(clusters.whole_cluster(STAR, "all-to-all", 192 << 10)) < 1.15


def test_idle_groups_leave_a_step_its_hosts_part_without_advice():
    debts = Debts(hosts=16)
    assert debts.part(0.001, crowd=200, sending={0}, now=0) == 0.016
    assert debts.part(0.001, crowd=200, sending=set(range(50)), now=0) == 0.2
    debts.charge(1, began_s=0, time_s=0.016, advised_s=np.inf)
    assert debts.part(0.001, crowd=200, sending={0}, now=0.01) == 0.032
    assert debts.part(0.001, crowd=200, sending={0}, now=0.02) == 0.016


def test_so_do_the_first_calls_of_new_groups_that_need_over_ten_seconds(monkeypatch):
    monkeypatch.setattr(Coordinators, "crowd", lambda *_: 1)
    monkeypatch.setattr(Debts, "charge", lambda *_: None)  # so that every call is like a first
    assert share_of_ceiling(groups(24, 96 << 10), 12000) < 1.15


def test_a_hundred_groups_with_small_calls_keep_to_it():
    assert share_of_ceiling(groups(100, 8 << 10)) < 1.15


def test_groups_of_one_frame_each_that_need_a_minute_together_do_not_fail():
    """They take `LONGEST_GAP_S` instead, and pass the ceiling by no more than that needs."""
    need_s = 40 * 3 * (4 << 10) / (STAR.ceiling[6] / 150_000)
    share = share_of_ceiling(groups(40, 16 << 10), 150_000)
    assert 0.8 < share < 1.25 * need_s / LONGEST_GAP_S  # headers and statuses cross it too
