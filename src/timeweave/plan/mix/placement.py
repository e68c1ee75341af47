"""Place a job that has several groups."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from timeweave.model.documents import require
from timeweave.model.limits import MAX_MATRIX_RANKS
from timeweave.model.mix import Mix
from timeweave.plan.mix.prices import mix_bound_s, price_mix
from timeweave.plan.place.search import place, searched_hosts


def place_mix(mix: Mix, free: Sequence[int]) -> tuple[tuple[Mix, float], tuple[Mix, float]]:
    """The job as it stands, or else on the first free hosts; and the best placement found.

    Each comes with its joint bound. The search moves hosts under the bytes of all the all-to-alls,
    with and without the other collectives' chains, which would be laid anew on other hosts.
    """
    total = sum(mix.ranks)
    require(total <= MAX_MATRIX_RANKS, f"groups can be placed for up to {MAX_MATRIX_RANKS:,} ranks")
    searched_hosts(mix.calls[0].workload, free)
    first_rank = np.zeros(len(mix.topology.hosts), np.int64)
    first_rank[list(mix.hosts)] = np.cumsum((0, *mix.ranks[:-1]))
    job = replace(
        mix.calls[0].workload, collective="all-to-all", varying=False, size=None, experts=None
    )
    pairs = price_mix(mix).pairs or [it for it in mix.workloads if it.traffic.ndim == 2]
    direct = [each for each in mix.workloads if each.collective == "all-to-all"]
    found: dict[tuple[int, ...], float] = {}
    for workloads in [pairs] + [direct] * (0 < len(direct) < len(pairs)):
        matrix = np.zeros((total, total), np.int64)
        for each in workloads:
            seats = first_rank[list(each.hosts)]
            matrix[np.ix_(seats, seats)] += each.traffic
        for placement in place(replace(job, hosts=mix.hosts, ranks=mix.ranks, matrix=matrix), free):
            if (hosts := placement.workload.hosts) not in found:
                found[hosts] = mix_bound_s(mix.on(hosts))
    before, after = next(iter(found)), min(found, key=found.__getitem__)
    return (mix.on(before), found[before]), (mix.on(after), found[after])
