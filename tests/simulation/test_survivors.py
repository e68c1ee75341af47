"""Survivors go on at once on their old schedules, as fallbacks, until new ones come."""

from __future__ import annotations

from dataclasses import replace
from random import Random

import pytest
from msgspec.structs import replace as changed

from tests.graphs import random_workload
from tests.simulation.experts import TokenJob, with_experts
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish, star
from timeweave.errors import InvalidSchedule
from timeweave.model.membership import Departure, Member, Membership
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol.advice import Steering
from timeweave.protocol.agree.versions import slice_cache
from timeweave.protocol.agree.versions.choice import DIRECT_KEY, Versions
from timeweave.protocol.agree.versions.predecessors import Predecessors, Schedules
from timeweave.protocol.agree.versions.slice_cache import KEEP_S
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.trimmed import trim, trimmed_name
from timeweave.remote.messages import Assignment

BLOCK = 1 << 16  # elements, which is too long for the direct schedule


def even(workload: Workload, block: int = BLOCK) -> Workload:
    size = 4 * block * sum(workload.ranks)
    return replace(workload, collective="all-to-all", size=size, matrix=None, varying=True)


def on_a_star(hosts: int = 5) -> Workload:
    return even(Workload(star(hosts), "all-to-all", tuple(range(hosts)), (1,) * hosts, hosts))


def has_stepped(workload: Workload, kind=Job, shape=lambda _: BLOCK) -> Job:
    controller = Controller(Version(plan(workload)[0], "old"))
    plain = replace(workload, experts=None, rule=None)
    controller.versions["direct"] = Version(plan(even(plain, 1024))[0], "direct")
    controller.direct = "direct"
    job = kind(Network(workload.topology, 1, controller), 2, shape)
    assert not any(finish(job))
    job.network.run(job.network.now + 0.5)
    controller.is_down = True
    return job


def without_its_last_rank(old: Job, shape, collective="all-to-all", steps=2, **names) -> Job:
    *first, last = old.membership.members
    members = (*first, *[changed(last, ranks=last.ranks[:-1])] * bool(last.ranks[1:]))
    names = names or {"generation": old.membership.generation + 1}
    ranks = tuple(len(member.ranks) for member in members)
    hosts = old.workload.hosts[: len(ranks)]
    workload = Workload(old.workload.topology, collective, hosts, ranks, sum(ranks))
    membership = changed(old.membership, members=members, **names)
    return type(old)(old.network, steps, shape, membership=membership, workload=workload)


def labels(job: Job) -> list[tuple[str, bool]]:
    assert not any(finish(job))
    return [(step.version, step.fallback) for step in job.steps.values()]


def test_an_all_to_all_goes_on_as_fast_as_before_through_two_losses():
    whole = job = has_stepped(on_a_star())
    for _ in range(2):
        job.hosts[-1].kill()
        job = without_its_last_rank(job, lambda _: BLOCK)
        assert labels(job) == [("old", True)] * 2
        assert job.steps[0].duration_s < 1.05 * whole.steps[1].duration_s
        job.network.run(job.network.now + 0.5)


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_short_calls_go_on_on_the_old_direct_schedule(collective):
    job = without_its_last_rank(has_stepped(on_a_star()), lambda _: 8, collective)
    assert labels(job) == [("direct", True)] * 2
    assert job.steps[0].duration_s < 0.05


def test_tokens_go_on_under_the_old_rule():
    shape = ["dispatch", "combine"].__getitem__
    old = has_stepped(with_experts(on_a_star(), 1), TokenJob, shape)
    job = without_its_last_rank(old, lambda _: "dispatch")
    assert labels(job) == [("old", True)] * 2


def test_the_label_goes_once_the_new_schedule_has_come():
    old = has_stepped(on_a_star())
    job, controller = without_its_last_rank(old, lambda _: BLOCK, steps=5), old.network.controller
    controller.is_down, controller.delay_s, controller.direct = False, 1.5, ""
    controller.publish(Version(plan(even(job.workload))[0], "new"))
    found = labels(job)
    assert (found[0], found[-1]) == (("old", True), ("new", False))


def test_after_a_long_reform_the_old_slices_are_fetched_again():
    old = has_stepped(on_a_star())
    old.network.run(old.network.now + 3 * KEEP_S)
    old.network.controller.is_down, old.network.controller.delay_s = False, 20
    assert labels(without_its_last_rank(old, lambda _: BLOCK)) == [("old", True)] * 2


def test_a_smaller_group_that_has_lost_nobody_waits_for_its_own():
    old = has_stepped(on_a_star())
    job = without_its_last_rank(old, lambda _: BLOCK, group="world/0.part")
    old.network.controller.is_down, old.network.controller.direct = False, ""
    old.network.controller.publish(Version(plan(even(job.workload))[0], "new"))
    assert labels(job) == [("new", False)] * 2


def test_a_subgroup_takes_over_from_the_one_that_it_replaces():
    world = has_stepped(on_a_star())
    network = world.network
    network.controller.is_down = False
    old = Job(network, 1, lambda _: BLOCK, group="world/0.all")
    assert labels(old) == [("old", False)]
    network.run(network.now + 0.5)
    network.controller.is_down = True
    without_its_last_rank(world, None, steps=0)
    job = without_its_last_rank(old, lambda _: BLOCK, group="world/1.all")
    assert labels(job) == [("old", True)] * 2


@pytest.mark.parametrize("seed", range(10))
def test_a_trimmed_slice_has_just_the_verified_edges_between_survivors(seed):
    workload, random = even(random_workload(seed, max_hosts=7), 256), Random(seed)
    version, names = Version(plan(workload)[0], "old"), workload.topology.names
    hosts = random.sample(workload.hosts, max(len(workload.hosts) - 2, 1))
    members = tuple(Member(names[host], 1, (rank,)) for rank, host in enumerate(hosts))
    membership = Membership("job", "world", 1, members)

    def edges(part, side: str) -> list[tuple]:
        table, peers = getattr(part, side), part.summary.hosts
        rows = table.rows[["peer", "path", "offset", "length", "start_s", "sent_s"]].tolist()
        return [(peers[peer], table.paths[path], *rest) for peer, path, *rest in rows]

    for host in hosts:
        whole, roster = version.slices[host], Roster(membership, names[host])
        for side in "sends", "receives":
            kept = [edge for edge in edges(whole, side) if edge[0] in roster.hosts]
            assert edges(trim(whole, roster, "trimmed"), side) == kept


def _changed_rows(change):
    def damage(part) -> None:
        part.sends.rows = change(part.sends.rows.copy())

    return damage


def _with_first(column: str, value):
    def change(rows):
        rows[column][0] = value(rows[column])
        return rows

    return _changed_rows(change)


DAMAGES = {
    "each byte exactly once": _changed_rows(lambda rows: rows[1:]),
    "does not carry each byte": _with_first("length", lambda lengths: lengths[0] - 1),
    "repeated": _changed_rows(lambda rows: rows[[0, *range(len(rows))]]),
    "lost host": _with_first("peer", lambda _: -1),
    "wrong hosts": _with_first("peer", lambda peers: peers[peers != peers[0]][0]),
    "path that was not verified": _with_first("path", lambda paths: paths[paths != paths[0]][0]),
    "other times": _with_first("sent_s", lambda times: times[0] / 2),
    "not labelled": lambda part: setattr(part.summary, "fallback", False),
    "other limits": lambda part: setattr(part, "buffer_bytes", part.buffer_bytes + 1),
}


@pytest.mark.parametrize("problem", DAMAGES)
def test_survivors_never_run_a_part_that_fails_its_check(monkeypatch, problem):
    def damaged(*arguments):
        DAMAGES[problem](part := trim(*arguments))
        return part

    old = has_stepped(on_a_star())
    roster = Roster(changed(old.membership, members=old.membership.members[:-1]), "h0")
    site, name = old.hosts[0].node.site, trimmed_name("old", roster)
    monkeypatch.setattr(slice_cache, "trim", damaged)
    with pytest.raises(InvalidSchedule, match=problem):
        old.hosts[0].node.services.shelf.adapt(roster, name)
    assert name not in site.slices


def test_a_short_kind_that_begins_while_the_new_direct_schedule_is_fetched_moves_to_it():
    old = has_stepped(on_a_star())
    roster = Roster(changed(old.membership, members=old.membership.members[:-1]), "h0")
    versions = Versions(roster, old.hosts[0].node.site.slices, old=Schedules("direct"))
    versions.activate(versions.table.revision, replace=False)
    versions.want("all-gather 64", 64)
    versions.assign([Assignment(versions.wanted[DIRECT_KEY], "new")], Steering(), False)
    versions.want("all-to-all 64", 64)
    assert "all-to-all 64" in versions.table.borrowed
    versions.activate(versions.table.revision, replace=True)
    assert (versions.in_use, versions.table.borrowed) == (["new"], [])


def test_a_larger_groups_direct_schedule_stays_outdated_however_many_groups_end():
    whole, kept = has_stepped(on_a_star()).membership, Predecessors()
    kept.note_end(whole, Schedules("old"))
    for generation in range(1, 100):
        shrunk = changed(whole, members=whole.members[:-1], generation=generation)
        assert "old" in kept.schedules_for(shrunk).outdated
        kept.note_end(shrunk, Schedules("old"))


def test_the_old_direct_schedule_is_still_labelled_after_a_reform_that_loses_nobody():
    whole = has_stepped(on_a_star())
    whole.hosts[-1].kill()
    shrunk = without_its_last_rank(whole, lambda _: 4)
    shrunk.lingers = True
    assert labels(shrunk) == [("direct", True)] * 2
    for client in shrunk.clients:
        client.group.leave(client, "reforms", departure=Departure.EXITED)
    shrunk.network.run(shrunk.network.now + 0.3)
    membership = changed(shrunk.membership, generation=shrunk.membership.generation + 1)
    again = Job(shrunk.network, 2, lambda _: 4, membership=membership, workload=shrunk.workload)
    assert labels(again) == [("direct", True)] * 2
