"""What a small job costs to plan, verify and encode in a large cluster, in one warm process.

The first job on a wiring also pays for reading its arrays and routes, so it is listed apart.
"""

from __future__ import annotations

import time
from dataclasses import replace
from itertools import product
from typing import get_args

import numpy as np

from benchmarks import clusters
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.workload import Collective, Workload
from timeweave.plan import api, warm

JOBS = 5


def main() -> None:
    warm.warm_up()
    print("processor ms of the first job, and of the worst of the rest; the worst ratio")
    for name, topology in {
        "8 hosts": clusters.leaf_spine(2, 4, 2),
        "256 hosts": clusters.with_wear(clusters.leaf_spine(), 1),
        "10,000 hosts": clusters.with_wear(clusters.leaf_spine(625), 1),
    }.items():
        for count, collective in product((4, 32), get_args(Collective)[:2]):
            for planner in (api.plan_fallback, api.plan) if count < len(topology.hosts) else ():
                rng, fresh, runs = np.random.default_rng(0), replace(topology), []
                for _ in range(JOBS):
                    hosts = tuple(rng.permutation(len(fresh.hosts))[:count].tolist())
                    ranks = tuple(fresh.hosts[host].ranks for host in hosts)
                    job = Workload(fresh, collective, hosts, ranks, 64 << 20, message_cost_s=1e-6)
                    began = time.process_time()
                    schedule, verdict = planner(job)
                    encode_schedule(schedule)
                    runs.append((1e3 * (time.process_time() - began), verdict.ratio))
                print(
                    f"{name:16}{count:3}  {collective:11}{planner.__name__:14}{runs[0][0]:7.1f}"
                    f"{max(runs[1:])[0]:8.1f}{max(ratio for _, ratio in runs):7.3f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
