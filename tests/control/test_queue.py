"""The queue's rules, on a fake clock."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from timeweave.control.planning.conditions import Conditions, Standing
from timeweave.control.planning.needs import Need, Priority, worth_a_switch
from timeweave.control.planning.queue import PATIENCE_S, Effort, Queue
from timeweave.control.planning.reach import Reach
from timeweave.control.state.cluster import Hope
from timeweave.control.state.records import Demand, Facts, Plan, pack_by_link
from timeweave.model.topology import Host, Link, Topology

SIZES = itertools.count(1)
LONG_AGO = -100.0
STANDINGS = {Priority.REPAIR: Standing.OTHER_RATES, Priority.SECOND_LOOK: Standing.CURRENT}


def need(job, priority=Priority.SUBMIT, hosts=2, since_s=0.0):
    demand = Demand("all-to-all", ("h",) * hosts, (1,) * hosts, next(SIZES))
    made = Need(job, demand, priority=priority, since_s=since_s)
    if priority not in (Priority.SUBMIT, Priority.UPGRADE):
        made.groups.add("group")
    if priority not in (Priority.SUBMIT, Priority.BLOCKED):
        made.plan = Plan("v", demand, None, Facts("w", b"", "m", False, 1, 1, 1), job, 0, 0.0)
        made.standing = STANDINGS.get(priority, Standing.OTHER_SHARE)
    return made


def queue_of(lanes, *needs):
    queue = Queue(lanes)
    for each in needs:
        queue.file(each)
    return queue


def started(queue, now_s, *more):
    for each in more:
        queue.file(each)
    return [(solve.need.job, solve.effort) for solve in queue.start_some(now_s, LONG_AGO)]


def finish(queue, solve):
    queue.solving.remove(solve)
    solve.need.priority = None
    queue.file(solve.need)


def test_a_job_with_many_requests_does_not_starve_the_others():
    queue, served = queue_of(2, *(need("greedy") for _ in range(20)), need("modest")), []
    for tick in range(1, 3):
        (solve,) = queue.start_some(tick / 100, LONG_AGO)
        finish(queue, solve)
        served.append(solve.need.job)
    assert served == ["greedy", "modest"]


@pytest.mark.parametrize("lanes, hosts", [(2, [8, 256]), (4, [8, 256, 8, 8])])
def test_one_lane_starts_on_a_jobs_largest_group_and_the_others_keep_their_order(lanes, hosts):
    needs = (need("job", Priority.BLOCKED, count) for count in [8] * 30 + [256, 256])
    solves = queue_of(lanes, *needs).start_some(0, LONG_AGO)
    assert [len(solve.demand.hosts) for solve in solves] == hosts


@pytest.mark.parametrize("priority", [Priority.BLOCKED, Priority.REPAIR])
def test_a_running_group_in_trouble_starts_at_once_however_long_the_queue_is(priority):
    queue = queue_of(4, *(need(f"j{i}") for i in range(30)))
    assert len(started(queue, 0)) == 3
    assert started(queue, 0.1, need("hurt", priority)) == [("hurt", Effort.HASTY)]


def test_a_blocked_group_is_next_when_fallbacks_for_submits_fill_every_lane():
    queue = queue_of(4, *(need(f"j{i}", hosts=256) for i in range(240)))
    assert [effort for _, effort in started(queue, 20)] == [Effort.FALLBACK] * 4
    assert started(queue, 20, need("blocked", Priority.BLOCKED, since_s=20)) == []
    assert started(queue, 21.1) == [("blocked", Effort.FALLBACK)]
    for solve in queue.solving[:2]:
        finish(queue, solve)
    assert started(queue, 22, need("next", Priority.BLOCKED, since_s=22)) == [
        ("next", Effort.HASTY)
    ]


def test_fallbacks_are_for_overload_and_for_slow_solves_only():
    few, many = ([need(f"j{i}", hosts=256) for i in range(count)] for count in (7, 100))
    assert [effort for _, effort in started(Queue(8), 0, *few)] == [Effort.HASTY] * 7
    assert [effort for _, effort in started(Queue(8), 0, *many)] == [Effort.FALLBACK] * 8

    queue = queue_of(8, need("large", hosts=512))
    assert started(queue, 0) == [("large", Effort.HASTY)]
    assert started(queue, PATIENCE_S - 1) == []
    assert started(queue, PATIENCE_S + 1) == [("large", Effort.FALLBACK)]


def test_a_solve_that_is_bound_to_be_slow_gets_a_fallback_beside_it_at_once():
    huge = need("huge", hosts=2048)
    queue = queue_of(8, huge)
    real, fallback = queue.start_some(0, LONG_AGO)
    assert (real.fallback, fallback.fallback) == (False, True)
    assert queue.in_the_way() is None
    huge.priority = None
    assert queue.in_the_way() is fallback


def test_a_slow_second_look_does_not_make_the_next_requests_fall_back():
    queue = queue_of(4, need("a", Priority.SECOND_LOOK))
    (solve,) = queue.start_some(0, LONG_AGO)
    finish(queue, solve)
    queue.learn(solve, 12.0)
    burst = (need(f"j{i}") for i in range(20))
    assert [effort for _, effort in started(queue, 0, *burst)] == [Effort.HASTY] * 3


def test_solves_that_fill_every_lane_do_not_keep_a_fallback_out():
    queue = queue_of(2, *(need(job, Priority.BLOCKED) for job in "abc"))
    assert started(queue, 0) == [("a", Effort.HASTY), ("b", Effort.HASTY)]
    assert started(queue, 1.1) == [("c", Effort.FALLBACK)]


def test_nor_does_another_jobs_slow_fallback_keep_out_a_running_groups():
    queue = queue_of(2, need("slow", Priority.BLOCKED))
    assert started(queue, 0) + started(queue, 1.1) == [
        ("slow", Effort.HASTY),
        ("slow", Effort.FALLBACK),
    ]
    others = [need(job, Priority.BLOCKED, since_s=1) for job in "abc"]
    assert started(queue, 3, *others) == []
    assert started(queue, 6) == [("a", Effort.FALLBACK)]
    assert started(queue, 11) == [("b", Effort.FALLBACK)]
    assert started(queue, 50) == []  # or slow ones would take all memory


@pytest.mark.parametrize("priority", [Priority.SECOND_LOOK, Priority.SUBMIT])
def test_a_thorough_solve_gives_way_to_somebody_who_waits(priority):
    queue = queue_of(2, need("a", priority))
    (solve,) = queue.start_some(0, LONG_AGO)
    assert solve.effort is Effort.THOROUGH and queue.in_the_way() is None
    assert started(queue, 0, need("b")) == []
    assert queue.in_the_way() is solve
    queue.solving.remove(solve)
    assert started(queue, 0) in ([("a", Effort.HASTY)], [("b", Effort.THOROUGH)])
    assert queue.in_the_way() is None


def test_rates_that_keep_changing_are_replanned_for_ever_less_often_until_they_rest():
    restless, starts_s = need("a", Priority.REPAIR), []
    queue = queue_of(4, restless)
    for now_s in [*range(120), *range(600, 603)]:
        for solve in queue.start_some(now_s, LONG_AGO):
            queue.solving.remove(solve)
            starts_s.append(now_s)
    assert starts_s[:4] == [0, 1, 2, 3] and starts_s[-3:] == [600, 601, 602]
    assert 2 <= sum(60 <= start_s < 120 for start_s in starts_s) <= 3


def test_second_looks_wait_for_calm():
    queue = queue_of(4, need("a", Priority.SECOND_LOOK), need("b", Priority.BLOCKED))
    (solve,) = queue.start_some(0, LONG_AGO)
    finish(queue, solve)
    assert started(queue, 1) == [] and started(queue, 3) == [("a", Effort.THOROUGH)]


def test_replans_wait_for_shares_to_settle_but_not_for_ever():
    queue = queue_of(8, need("a", Priority.IMPROVE), need("b", Priority.UPGRADE))
    assert queue.start_some(1.0, reshared_s=0.9) == []
    assert [solve.need.job for solve in queue.start_some(5.0, reshared_s=4.9)] == ["a"]
    assert [solve.need.job for solve in queue.start_some(6.0, reshared_s=4.9)] == ["b"]


@pytest.mark.parametrize(
    ("held_routes", "routes", "finish_s", "switches"),
    [
        (5000, 5000, 0.995, False),
        (5000, 50_000, 0.94, True),
        (5000, 999_000, 0.94, False),
        (5000, 999_000, 0.7, True),
        (999_000, 999_000, 0.94, True),
    ],
)
def test_a_second_look_must_gain_more_if_it_needs_very_many_new_connections(
    held_routes, routes, finish_s, switches
):
    def facts(finish_s, routes):
        return Facts("wiring", b"", "method", False, finish_s, 0.5, 2 * finish_s, routes)

    held = Plan("v", need("a", hosts=1000).demand, None, facts(1.0, held_routes), "a", 0, 0.0)
    assert worth_a_switch(held, facts(finish_s, routes)) == switches


def test_a_solve_answers_a_submit_only_with_a_plan_for_the_present_topology():
    topology = Topology((Host("a"), Host("b")), (Link("a", "b", 1),))
    old = Conditions("old", topology, Reach(np.arange(2), Hope.NONE), np.ones(2), np.ones(2))
    links = pack_by_link(np.ones(2))
    facts = Facts(topology.wiring, links, "method", False, 1, 1, 1, packed_load=links)
    asked, new = need("a"), replace(old, file="new")
    asked.plan = held = Plan("v", asked.demand, old.basis(), facts, "a", 0, 0.0)
    asked.observe(new, requested=True)
    assert asked.upholds(new, facts, old.basis())  # a second look that began on the old one
    asked.choose(new, [held], None)
    assert not asked.answered and asked.priority is Priority.SUBMIT
    asked.note(found := Plan("w", asked.demand, new.basis(), facts, "a", 0, 1.0), new.basis())
    asked.choose(new, [held, found], None)
    assert asked.answered and asked.plan is found


@pytest.mark.parametrize("kind", ["rough", "fallback"])
@pytest.mark.parametrize("requested", [False, True])
def test_it_does_so_though_rates_have_changed_during_that_solve(kind, requested):
    """They may change during every solve. With no submit, a switch would gain little."""
    topology = Topology((Host("a"), Host("b")), (Link("a", "b", 1),))
    old = Conditions("old", topology, Reach(np.arange(2), Hope.NONE), np.ones(2), np.ones(2))
    links, begun = pack_by_link(np.ones(2)), replace(old, file="new").basis()
    polished, quick = (
        Facts(topology.wiring, links, "method", fallback, 1, 1, 1, packed_load=links)
        for fallback in (False, kind == "fallback")
    )
    asked, now = need("a"), replace(old, file="new", factors=np.array([1, 0.1]))
    asked.plan = held = Plan("v", asked.demand, old.basis(), polished, "a", 0, 0.0)
    found = Plan("w", asked.demand, begun, quick, "a", 0, 1.0, rough=kind == "rough")
    asked.observe(now, requested)
    asked.note(found, begun)
    asked.choose(now, [held, found], None)
    assert asked.standing is Standing.OTHER_RATES
    assert (asked.plan, asked.answered) == (found if requested else held, requested)


@pytest.mark.parametrize("connected", [False, True])
def test_a_group_whose_hosts_are_not_joined_keeps_its_error_while_only_rates_change(connected):
    """It claims every open link, so any report would have it solved again before it was told."""
    topology = Topology((Host("a"), Host("b")), (Link("a", "b", 1),))
    reach = Reach(np.arange(1), Hope.SILENT_HOSTS, connected)
    before, asked = Conditions("file", topology, reach, np.ones(2), np.ones(2)), need("a")
    asked.observe(before, requested=False)
    asked.put_off("unreachable")
    asked.observe(replace(before, factors=np.full(2, 0.5)), requested=False)
    assert asked.error == ("" if connected else "unreachable")
    asked.observe(replace(before, reach=replace(reach, claim=np.arange(2))), requested=False)
    assert not asked.error


def joint(job, size, priority=Priority.BLOCKED, since_s=0.0):
    made = need(job, priority, since_s=since_s)
    made.demand, made.joint = Demand("all-to-all", ("a", "b"), (1, 1), size + next(SIZES)), True
    return made


def test_a_job_s_groups_gather_and_are_solved_as_one_flow_for_each_order_of_size():
    large, small = ([joint("a", size) for _ in range(50)] for size in (1 << 30, 1 << 20))
    other = joint("b", 1 << 30)
    queue = queue_of(8, *small, *large, other)
    assert not queue.start_some(0.1, LONG_AGO)
    solves = queue.start_some(0.2, LONG_AGO)
    assert [set(it.batch) for it in solves] == [set(large), {other}, set(small)]
    queue.file(joint("a", 1 << 30))
    assert not queue.start_some(5, LONG_AGO)


def test_a_flow_that_hangs_gets_one_fallback_beside_it():
    needs = [joint("a", 1 << 30) for _ in range(5)]
    queue = queue_of(2, *needs)
    assert started(queue, 1) == [("a", Effort.HASTY)]
    (fallback,) = queue.start_some(2 + PATIENCE_S, LONG_AGO)
    assert fallback.fallback and set(fallback.batch) == set(needs)
    assert not started(queue, 100)


def test_a_flow_that_finds_no_lane_becomes_a_fallback():
    queue = queue_of(2, need("b", Priority.REPAIR), need("c", Priority.REPAIR))
    assert len(started(queue, 0)) == 2
    needs = [joint("a", 1 << 30) for _ in range(5)]
    assert not started(queue, 1, *needs, joint("a", 1 << 29, Priority.IMPROVE))
    (fallback,) = queue.start_some(4, LONG_AGO)
    assert fallback.fallback and set(fallback.batch) == set(needs)
