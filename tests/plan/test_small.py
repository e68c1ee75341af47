"""List scheduling: valid on its own, optimal where that is known, and never behind a textbook."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from benchmarks import clusters
from benchmarks.clusters import leaf_spine, whole_cluster, with_thin_uplinks
from tests.graphs import COLLECTIVES, random_workload
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.plan import api
from timeweave.plan.blind import blind_times_s
from timeweave.plan.options import Options
from timeweave.plan.small.bookings import empty_bookings, take
from timeweave.plan.small.planner import SmallPlanner, retime
from timeweave.plan.small.shapes import TEXTBOOK
from timeweave.verify import verify

pytestmark = pytest.mark.filterwarnings("error::timeweave.plan.api.PlannerBug")
BYTES_PER_US = 1000  # on a link of 8 Gb/s


def planner(workload, **options):
    proof = api.certificate(workload)
    return SmallPlanner(workload, Options(**options), proof, api.bound_s(workload), may_crowd=True)


def star(count, latency_us):
    hosts = tuple(Host(f"h{i}") for i in range(count))
    return Topology(hosts, tuple(Link(h.name, "s", 8, latency_us) for h in hosts), (Switch("s"),))


def line(count, latency_us):
    hosts = tuple(Host(f"h{i}") for i in range(count))
    return Topology(hosts, tuple(Link(a.name, b.name, 8, latency_us) for a, b in pairwise(hosts)))


@pytest.mark.parametrize("seed", range(400, 440))
def test_every_shape_is_valid_and_none_beats_the_plan(seed):
    workload = random_workload(seed, block_bytes=2 ** (seed % 12), max_hosts=9)
    if workload.moves_nothing:
        assert api.plan(workload)[1].finish_s == 0
        return
    best_s, small = api.plan(workload)[1].finish_s, planner(workload)
    timers = [small.attempt(1, shape) for shape in TEXTBOOK]
    for timer in filter(None, timers):
        assert best_s <= verify(timer.schedule()).finish_s * 1.002


@pytest.mark.parametrize("seed", range(440, 460))
def test_retiming_keeps_a_schedule_valid(seed):
    workload = random_workload(seed, block_bytes=50_000)
    if not workload.moves_nothing:
        schedule = api.plan_on_grid(workload, Options())
        before, after = verify(schedule), verify(retime(schedule, Options(), 0))
        assert (after.sends, after.bound_s) == (before.sends, before.bound_s)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_one_switch_takes_the_bytes_and_one_latency(collective):
    workload = whole_cluster(star(6, latency_us=5), collective, 6 * BYTES_PER_US)
    assert api.plan(workload)[1].finish_s == pytest.approx((5 + 10) * 1e-6, rel=1e-3)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_high_message_cost_gives_one_send_for_each_pair(collective):
    workload = whole_cluster(star(6, latency_us=5), collective, 6 * BYTES_PER_US)
    _, verdict = api.plan(replace(workload, message_cost_s=1e-4))
    assert verdict.sends == 6 * 5
    assert verdict.finish_s == pytest.approx((4 * 100 + 1 + 10) * 1e-6, rel=1e-3)


def test_a_long_path_is_pipelined_unless_messages_cost_more_than_that_saves():
    matrix = np.zeros((6, 6), np.int64)
    matrix[0, 5] = 64 * BYTES_PER_US
    workload = whole_cluster(line(6, latency_us=10), "all-to-all", matrix=matrix)
    free, costly = (api.plan(replace(workload, message_cost_s=cost))[1] for cost in (0, 1e-3))
    assert free.finish_s <= (64 + 4 + 50) * 1e-6 * 1.001  # 64 chunks
    assert costly.chunks == 1
    assert costly.finish_s == pytest.approx(5 * (64 + 10) * 1e-6, rel=1e-3)


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("block_bytes", [1, 32, 512])
def test_fluid_senders_are_no_faster_on_a_tidy_cluster(collective, block_bytes):
    workload = whole_cluster(leaf_spine(4, 8, 2), collective, 256 * block_bytes)
    direct_s = [time_s for name, time_s in blind_times_s(workload).items() if "ring" not in name]
    assert api.plan(workload)[1].finish_s <= min(direct_s) * 1.002


def test_bookings_never_offer_more_than_is_free():
    rng, truth = np.random.default_rng(0), np.full(500, 100.0)
    book = empty_bookings(np.array([100.0]), max_steps=16)
    for start in np.sort(rng.integers(30, 450, 200)) - rng.integers(0, 30, 200):
        end, amount = start + rng.integers(1, 40), float(rng.integers(1, 4))
        take(book, 0, start, end, amount)
        truth[start:end] -= amount
        since_ps, free = book.since_ps[0, : book.steps[0]], book.free[0]
        remembered = np.arange(since_ps[0], 500)
        steps = np.searchsorted(since_ps, remembered, "right") - 1
        assert np.array_equal(free[steps], truth[remembered])
    assert book.since_ps[0, 0] > 0  # it did have to forget


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_clusters_too_large_to_search_still_get_direct_sends(collective, monkeypatch):
    monkeypatch.setattr(api, "MAX_SMALL_DELIVERIES", 10)
    monkeypatch.setattr(api, "MAX_RETIMED_SENDS", 10)
    workload = whole_cluster(leaf_spine(4, 4, 2), collective, 128)
    direct_s = blind_times_s(workload)["all at once, even spraying"]
    assert api.plan(workload)[1].finish_s <= direct_s * 1.01


@pytest.mark.parametrize("collective", COLLECTIVES[1:])
def test_clusters_too_large_to_search_also_try_recursive_doubling(collective):
    """Direct sends cross the thin uplinks once for each receiver, and doubling once in all."""
    workload = whole_cluster(with_thin_uplinks(leaf_spine(2, 8, 2)), collective, 128 * 512)
    small = planner(workload)
    direct_s = verify(small.attempt(1, "direct").schedule()).finish_s
    assert verify(small.in_rounds(direct_s)).finish_s < direct_s / 2


def test_a_small_job_keeps_books_only_for_the_links_that_it_uses():
    whole = whole_cluster(leaf_spine(8), "all-to-all", 1024)
    timer = planner(replace(whole, hosts=(0, 100), ranks=(8, 8))).attempt(1, "direct")
    assert verify(timer.schedule()).sends == 2
    assert len(timer.sends.capacity) == 2 * 4 + 2  # two routes, and two senders


def test_trees_grown_in_batches_are_the_same_and_can_be_given_up(monkeypatch):
    job = clusters.whole_cluster(clusters.leaf_spine(2, 4, 2, ranks=1), "all-gather", 8 << 10)

    def attempt(options):
        return SmallPlanner(job, options, np.zeros(0), 1e-5).attempt(1, "free")

    whole = encode_schedule(attempt(Options()).schedule())
    monkeypatch.setattr("timeweave.plan.small.trees.BATCH_NEEDS", 8)
    assert encode_schedule(attempt(Options()).schedule()) == whole
    answers = iter([False, False, True])
    monkeypatch.setattr(Options, "expired", lambda _: next(answers))
    assert attempt(Options()) is None
