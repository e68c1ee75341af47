"""The integer program finds known optima, and the other planners are measured against it."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine, whole_cluster
from tests.graphs import COLLECTIVES, random_workload
from timeweave.errors import InputError
from timeweave.model.topology import Host, Link, Topology
from timeweave.plan import api
from timeweave.plan.exact import solve_exactly
from timeweave.plan.options import Options
from timeweave.verify import verify

pytestmark = pytest.mark.filterwarnings("error::timeweave.plan.api.PlannerBug")
CHUNK = 1000  # bytes, which take one microsecond at 8 Gb/s


def cabled(pairs, buffer=1 << 20, duplex=True):
    hosts = tuple(Host(f"h{i}", relay_buffer_bytes=buffer) for i in range(np.max(pairs) + 1))
    return Topology(hosts, tuple(Link(f"h{a}", f"h{b}", 8, us, duplex) for a, b, us in pairs))


def optimum_us(workload, chunks=1, epochs=16):
    """On a grid of whole microseconds, which loses nothing when every time is one."""
    solution = solve_exactly(
        workload, Options(chunks, epochs), epochs * 1e-6, api.certificate(workload)
    )
    assert solution.optimal
    return verify(solution.schedule).finish_s * 1e6


@pytest.mark.parametrize(
    ("collective", "expected_us"), list(zip(COLLECTIVES, (7, 6, 6), strict=True))
)
def test_a_one_way_ring(collective, expected_us):
    # Three hops of 1 + 1 us. In the all-to-all each link carries six chunks, then one latency.
    ring = cabled([(i, (i + 1) % 4, 1) for i in range(4)], duplex=False)
    assert optimum_us(whole_cluster(ring, collective, 4 * CHUNK)) == pytest.approx(expected_us)


@pytest.mark.parametrize(("buffer", "cost_s", "expected_us"), [(2, 0, 4), (1, 0, 6), (2, 3e-6, 8)])
def test_buffers_and_message_cost_bind(buffer, cost_s, expected_us):
    matrix = np.array([[0, 0, 3 * CHUNK], [0, 0, 0], [0, 0, 0]])
    topology = cabled([(0, 1, 0), (1, 2, 0)], buffer * CHUNK)
    workload = replace(whole_cluster(topology, "all-to-all", matrix=matrix), message_cost_s=cost_s)
    assert optimum_us(workload, chunks=3) == pytest.approx(expected_us)


def test_too_short_a_grid_has_no_solution():
    workload = whole_cluster(cabled([(0, 1, 0), (1, 2, 0)]), "all-gather", 3 * CHUNK)
    assert solve_exactly(workload, Options(1, 1), 1e-6, api.certificate(workload)) is None


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("seed", range(6))
def test_whole_chunks_are_near_the_true_optimum_on_random_meshes(collective, seed):
    rng = np.random.default_rng(seed)
    pairs = [(int(rng.integers(i)), i) for i in range(1, 5)]
    pairs += [rng.choice(5, 2, replace=False).tolist() for _ in range(2)]
    topology = cabled([(a, b, int(rng.integers(3))) for a, b in pairs])
    workload = whole_cluster(topology, collective, 5 * CHUNK)
    best_us = optimum_us(workload)
    assert api.bound_s(workload) * 1e6 <= best_us * (1 + 1e-6)
    assert api.plan(workload, Options(chunks=1))[1].finish_s * 1e6 <= best_us + 1.001


@pytest.mark.parametrize("seed", range(500, 518))
def test_the_scalable_planner_is_near_the_solver_on_random_graphs(seed):
    workload = random_workload(seed, max_hosts=3, block_bytes=16 << 20, plain=True)
    whole = api.plan(workload, Options(chunks=1))[1]
    solution = solve_exactly(
        workload, Options(1, 16), 1.5 * whole.finish_s, api.certificate(workload)
    )
    exact_s = verify(solution.schedule).finish_s
    assert solution.optimal
    assert verify(api.plan_on_grid(workload, Options())).finish_s <= 1.1 * exact_s
    assert whole.finish_s <= 1.15 * exact_s


def test_asking_for_it_never_hurts():
    workload = random_workload(28, max_hosts=4)
    plain, exact = (api.plan(workload, Options(chunks=1, exact=e))[1] for e in (False, True))
    assert exact.finish_s <= plain.finish_s


@pytest.mark.parametrize("servers", [4, 16])
def test_a_large_input_is_refused(servers):
    workload = whole_cluster(leaf_spine(4, servers, 2), "all-gather", 1 << 30)
    with pytest.raises(InputError, match="the exact solver takes at most"):
        api.plan(workload, Options(exact=True))
