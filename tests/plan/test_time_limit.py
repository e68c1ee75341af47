"""Neither a fine grid nor many groups keep `plan` from its time limit."""

import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from tests.survey.test_survey import leaves
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.gather import planner, timing
from timeweave.plan.mix import shares
from timeweave.plan.options import Options
from timeweave.verify.mix import verify_mix


def planned(collective, limit_s):
    workload = Workload(leaves(4, 16), collective, tuple(range(64)), (1,) * 64, 1 << 26)
    options = Options(40, 200, None if limit_s is None else time.monotonic() + limit_s)
    schedule, verdict = api.plan(workload, options)
    assert (verdict.chunks, schedule.epochs) == (64 * 40, 200)
    return schedule.method, verdict.finish_s, options.cut_short.is_set()


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
@pytest.mark.parametrize("limit_s", [0, 2])
def test_a_first_flood_that_would_outlast_the_limit_is_given_up(collective, limit_s, monkeypatch):
    def slow(*arguments, flood=timing.flood):
        for _ in range(200):
            time.sleep(0.1 * (not arguments[-2][0]))
        return flood(*arguments)

    monkeypatch.setattr(timing, "flood", slow)
    method, _, was_cut_short = planned(collective, limit_s)
    assert method == "shallow trees" and was_cut_short


def test_a_limit_that_is_not_reached_changes_nothing():
    assert planned("all-gather", 600) == planned("all-gather", None)


def test_groups_on_their_shares_leave_time_for_the_later_ones_first_schedules(monkeypatch):
    def searching(workload, options, _, plan=shares._plan_call):
        least_s = 2 if workload.collective == "all-gather" else 0.1
        clock.now_s = max(clock.now_s + least_s, options.deadline)
        return plan(workload, Options(deadline=-np.inf), 0)

    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    for module in shares, sys.modules[Options.__module__]:
        monkeypatch.setattr(module, "time", clock, raising=False)
    monkeypatch.setattr(shares, "_plan_call", searching)
    job = Workload(leaves(2, 2), "all-to-all", (0, 1, 2, 3), (8,) * 4, 1 << 20)
    kinds = [GroupsEntry(it, stride=8, size=1 << 20) for it in ("all-to-all", "all-gather")]
    assert verify_mix(shares.plan_on_shares(mix_of(job, kinds, Path()), Options(deadline=30)))
    assert clock.now_s <= 30
    shares.plan_on_shares(mix_of(job, kinds, Path()), Options(deadline=130))
    assert 120 < clock.now_s <= 130


def gathers_on_a_ring():
    hosts = tuple(Host(f"h{n}", ranks=8) for n in range(4))
    ring = Topology(hosts, tuple(Link(f"h{n}", f"h{(n + 1) % 4}", 100) for n in range(4)))
    job = Workload(ring, "all-to-all", (0, 1, 2, 3), (8,) * 4, 1 << 20)
    return mix_of(job, [GroupsEntry("all-gather", stride=8, size=64 << 20)], Path())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every group needs a schedule")
def test_groups_keep_to_a_limit_that_their_first_schedules_would_pass(monkeypatch):
    def flood(*arguments, real=timing.flood):
        clock.now_s += 1
        return real(*arguments)

    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    for module in shares, sys.modules[Options.__module__]:
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(timing, "flood", flood)
    shares.plan_on_shares(gathers_on_a_ring(), Options(deadline=4))
    assert clock.now_s <= 5


def test_late_prices_search_for_no_cut_among_very_many_links(monkeypatch):
    monkeypatch.setattr(planner, "MOST_HURRIED_LINKS", 0)
    monkeypatch.setattr(planner, "bound_cut", lambda _: pytest.fail("it searched"))
    job = Workload(leaves(2, 2), "all-to-all", (0, 1, 2, 3), (8,) * 4, 1 << 20)
    mix = mix_of(job, [GroupsEntry("all-gather", stride=8, size=1 << 20)], Path())
    assert shares.price_mix(mix, Options(deadline=-np.inf)).price.any()


def test_no_group_is_timed_on_a_sliver_of_the_buffers(monkeypatch):
    """That alone can take longer than the limit, though no group's real share is so small."""
    mix, timed = gathers_on_a_ring(), []
    monkeypatch.setattr(shares, "_plan_call", lambda workload, *_: timed.append(workload))
    shares._owed_s(mix, Options(deadline=np.inf))
    assert {it.topology.relay_buffer.min() for it in timed} == {mix.topology.relay_buffer.min()}
