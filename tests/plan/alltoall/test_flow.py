"""The static flow and its certificate, against the same problem as one linear program."""

from __future__ import annotations

import numpy as np
import pytest
from scipy import sparse
from scipy.optimize import linprog

from tests.graphs import KINDS, random_workload
from timeweave.model.workload import Workload
from timeweave.plan.alltoall import bound_prices
from timeweave.plan.options import Options
from timeweave.verify.bound import transfer_bound


def optimum_s(workload: Workload) -> float:
    """The least time for a fluid: one flow for each origin, and relays everywhere."""
    topology, hosts, links = workload.topology, len(workload.in_job), len(workload.rate)
    nodes = np.arange(len(topology.names))[:, None]
    inflow = (topology.head == nodes).astype(float) - (topology.tail == nodes)
    demand = workload.demand / workload.demand.max()
    net = np.pad(demand - np.diag(demand.sum(axis=1)), ((0, 0), (0, len(nodes) - hosts)))
    rate = workload.rate[:, None] / workload.rate.max()
    solution = linprog(
        np.append(np.zeros(hosts * links), 1),
        A_ub=sparse.hstack([*[sparse.eye(links)] * hosts, -rate]),
        b_ub=np.zeros(links),
        A_eq=sparse.hstack([sparse.kron(sparse.eye(hosts), inflow), np.zeros((net.size, 1))]),
        b_eq=net.ravel(),
    )
    return solution.fun * workload.demand.max() / workload.rate.max()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(900, 904))
def test_the_certificate_is_nearly_the_optimum(kind: str, seed: int) -> None:
    workload = random_workload(seed, kind, "all-to-all", max_hosts=16, plain=True)
    bound_s = transfer_bound(workload, bound_prices(workload, Options()))
    assert 0.997 < bound_s / optimum_s(workload) < 1 + 1e-6
