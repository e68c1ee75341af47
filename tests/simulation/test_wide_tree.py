"""A wide group's short calls need no plan, and few connections."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace as changed

from benchmarks.clusters import leaf_spine
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish, line
from timeweave.errors import InvalidSchedule
from timeweave.model.membership import Member, Membership
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol import tuning
from timeweave.protocol.agree import limits
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange import tree
from timeweave.protocol.exchange.derived import verify_tree
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import is_tree
from timeweave.protocol.sums import Summation
from timeweave.remote.messages import Outline, seats_of, shape_of

COLLECTIVES = ["all-gather", "reduce-scatter"]
RACKS = leaf_spine(racks=3, servers=4, spines=2, ranks=3).slowed(100)


@pytest.fixture(autouse=True)
def small_trees(monkeypatch):
    monkeypatch.setattr(limits, "CHEAP_PLAN_HOSTS", 3)
    monkeypatch.setattr(tuning, "TREE_FANOUT", 2)
    tree.tree_of.cache_clear()
    yield
    tree.tree_of.cache_clear()


class TreeJob(Job):
    def expected(self, step):
        """Each host adds its children's sums to its own ranks', in order."""
        if self.workload.collective != "reduce-scatter" or not is_tree(step.version):
            return super().expected(step)
        sums, members = Summation(self.dtype, step.op, self.size), self.membership.members
        parents = tree.tree_of(len(members))[0]

        def total(host: int) -> np.ndarray:
            own = sums.start(step.data[rank] for rank in members[host].ranks)
            for child in np.flatnonzero(parents == host):
                sums.add(own, total(child))
            return own

        return np.split(sums.finish(total(0)), self.size)


class Answering(Controller):
    """Its orders have these further fields."""

    def __init__(self, version: Version, **fields) -> None:
        super().__init__(version)
        self.fields = fields

    def follow(self, host, group, report) -> None:
        hear = partial(type(host.node).on_group_orders, host.node)
        host.node.on_group_orders = lambda it, orders: hear(it, changed(orders, **self.fields))
        super().follow(host, group, report)


def start(collective, steps, shape, seed=1, topology=RACKS, **options) -> TreeJob:
    random = Random(seed)
    hosts = random.sample(range(len(topology.hosts)), random.randint(4, len(topology.hosts)))
    ranks = tuple(random.randint(1, topology.hosts[host].ranks) for host in hosts)
    workload = Workload(topology, collective, tuple(hosts), ranks, size=64 * sum(ranks))
    network = Network(topology, seed, Answering(Version(plan(workload)[0], "planned")))
    return TreeJob(network, steps, shape, **options)


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("dtype", ["float32", "float16", "int8", "int64"])
@pytest.mark.parametrize("seed", range(3))
def test_they_are_exact_and_ask_for_no_plan(collective, dtype, seed):
    blocks = 0, 1, 37, 37, 37, 37, 400
    job = start(collective, len(blocks), blocks.__getitem__, seed, dtype=dtype, queued=1 + seed)
    assert not any(finish(job))
    assert all(is_tree(step.version) and not step.fallback for step in job.steps.values())
    assert not job.network.controller.asked


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_frames_of_many_pieces_go_round_a_dead_link(collective, monkeypatch):
    monkeypatch.setattr(tuning, "SHARED_FRAME_BYTES", 1000)
    job = start(collective, 2, lambda _: 300)
    port = int(np.flatnonzero(RACKS.tail == job.workload.hosts[1])[0])
    job.network.factor[port] = 0
    assert not any(finish(job))
    assert all(is_tree(step.version) for step in job.steps.values())


@pytest.mark.parametrize("reason", ["limits", "submitted", "long", "relays"])
def test_a_call_waits_for_a_plan_if_the_tree_would_not_do(reason):
    block = 1 << 15 if reason == "long" else 16
    topology = line(4, 1 << 20) if reason == "relays" else RACKS
    job = start("all-gather", 1, lambda _: block, topology=topology)
    outline = Outline(shape_of(*seats_of(job.membership)), "all-gather", 64 * job.size, False, None)
    fields = {"limits": {"has_limits": True}, "submitted": {"outlines": [outline]}}
    job.network.controller.fields = fields.get(reason, {})
    assert not any(finish(job))
    assert job.steps[0].version == "planned"


def test_with_no_word_of_the_jobs_limits_it_is_a_fallback_until_that_comes():
    job = start("all-gather", 30, lambda _: 1, skew_s=0.2)
    job.network.controller.delay_s = 2
    for host in job.hosts[:1]:  # its first report has been answered already
        host.node.on_group_orders = lambda *_: None
    job.network.at(2, lambda: vars(job.hosts[0].node).pop("on_group_orders"))
    assert not any(finish(job))
    assert is_tree(job.steps[0].version) and job.steps[0].fallback and not job.steps[29].fallback


def test_a_kind_gets_its_own_plan_once_the_tree_has_lost_as_long():
    job = start("all-gather", 80, lambda _: 64, topology=RACKS.with_rates(RACKS.rate / 100))
    assert not any(finish(job))
    assert is_tree(job.steps[0].version) and job.steps[79].version == "planned"


@pytest.fixture
def no_direct_schedule(monkeypatch):
    monkeypatch.setattr(limits, "MOST_DIRECT_HOSTS", 3)


@pytest.mark.parametrize("routing", ["static", "ecmp"])
@pytest.mark.parametrize("counts", ["even", "from one rank", "any"])
def test_short_all_to_alls_ask_for_no_plan_if_there_is_no_direct_one(
    no_direct_schedule, counts, routing
):
    def shape(step):
        sizes = np.random.default_rng(step).integers(0, 90, (job.size, job.size))
        sizes[1:] *= counts == "any"
        return (0, 1, 37, 37, 37, 37, 400)[step] if counts == "even" else sizes

    job = start("all-to-all", 7, shape, topology=replace(RACKS, routing=routing), dtype="uint8")
    job.network.factor[np.flatnonzero(RACKS.tail >= len(RACKS.hosts))[-1]] = 0
    assert not any(finish(job))
    assert all(is_tree(step.version) and not step.fallback for step in job.steps.values())
    assert not job.network.controller.asked


def test_a_long_all_to_all_is_a_fallback_until_its_plan_comes(no_direct_schedule):
    job = start("all-to-all", 12, lambda _: 1 << 13, skew_s=1)
    controller = job.network.controller
    planned, controller.current = controller.current, SimpleNamespace(name="")
    job.network.at(9, partial(controller.publish, planned))
    assert not any(finish(job))
    assert is_tree(job.steps[0].version) and job.steps[0].fallback
    assert job.steps[11].version == "planned" and not job.steps[11].fallback


def damaged(rows: np.ndarray, column: str, change: int) -> np.ndarray:
    rows = rows.copy()
    rows[column][-1] += change
    return rows


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("me", [0, 1, 5, 11])
def test_the_verifier_refuses_any_other_slice(collective, me):
    members = tuple(Member(it.name, 1, (2 * n, 2 * n + 1)) for n, it in enumerate(RACKS.hosts))
    roster = Roster(Membership("job", "world", 0, members), members[me].host)
    fabric, parents = Fabric(replace(RACKS), bytes, 9000), tree.tree_of(len(members))[0]
    make = partial(tree.tree_slice, roster, fabric, tree.tree_name(roster, collective), {})
    verify_tree(make(), parents, me, fabric)
    changes = [lambda rows: rows[:-1], lambda rows: np.concatenate([rows, rows[-1:]])]
    changes += [
        partial(damaged, column=column, change=change)
        for column in ("peer", "offset", "length")
        for change in (-1, 1)
    ]
    for side in "sends", "receives":
        for change in changes:
            edges = getattr(part := make(), side)
            edges.rows = change(edges.rows)
            with pytest.raises(InvalidSchedule):
                verify_tree(part, parents, me, fabric)
    part = make()
    part.sends.paths[0] = part.sends.paths[0][:-1]
    with pytest.raises(InvalidSchedule, match="not offered"):
        verify_tree(part, parents, me, fabric)
    with pytest.raises(InvalidSchedule, match="no tree"):
        verify_tree(make(), np.where(np.arange(12) == 3, 4, parents), me, fabric)


def test_the_limit_on_a_trees_calls_holds_for_their_size_and_not_the_planned_one(monkeypatch):
    job = start("all-gather", 1, lambda _: 129)  # blocks of 516 bytes are planned as 1,024
    monkeypatch.setattr(limits, "SHORT_BYTES", 516 * job.size)
    assert not any(finish(job))
    assert is_tree(job.steps[0].version)
