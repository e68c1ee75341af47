"""Place a job that has several groups."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

import numpy as np

from timeweave.model.mix import Mix
from timeweave.plan.mix.prices import cuts_bound_s, mix_bound_s, price_mix
from timeweave.plan.options import Options
from timeweave.plan.place.ordering import best_order
from timeweave.plan.place.search import on_free_hosts, place, usable_hosts

# Pricing a job takes about a second for every 50,000 calls x links, and annealing prices it often.
MOST_ANNEALED_RANKS, MOST_ANNEALED_CALL_LINKS = 4096, 400_000


def place_mix(
    mix: Mix, free: Sequence[int], say: Callable[[str], None] = Options.say
) -> tuple[tuple[Mix, float], tuple[Mix, float]]:
    """The job as it stands, or else on the first free hosts; and the best placement found.

    Each comes with its joint bound. The hosts are first ordered by racks and pods.
    """
    job = replace(mix.calls[0].workload, hosts=mix.hosts, ranks=mix.ranks)
    parts = usable_hosts(job, free)
    part = next((it for it in parts if set(it).issuperset(mix.hosts)), parts[0])
    is_small = len(mix.calls) * len(mix.rate) <= MOST_ANNEALED_CALL_LINKS
    if is_small and sum(mix.ranks) <= MOST_ANNEALED_RANKS:
        found = dict.fromkeys(_annealed(mix, free))
        first = mix.on(next(iter(found)))
        if (ordered := _ordered(first, part)) != first.hosts:
            found |= dict.fromkeys(_annealed(mix.on(ordered), free))
        bound_s = mix_bound_s
    else:
        say("so large a job is only ordered by racks and pods, and bounded by the cuts")
        first = mix if set(free).issuperset(mix.hosts) else mix.on(on_free_hosts(job, part).hosts)
        found, bound_s = dict.fromkeys((first.hosts, _ordered(first, part))), cuts_bound_s
    bounded = [(placed := mix.on(hosts), bound_s(placed)) for hosts in found]
    return bounded[0], min(bounded, key=lambda it: it[1])


def _ordered(mix: Mix, part: list[int]) -> tuple[int, ...]:
    """`part` is some free hosts that are joined. A job that lies in several parts stays there."""
    return best_order(mix, part).hosts if set(part).issuperset(mix.hosts) else mix.hosts


def _annealed(mix: Mix, free: Sequence[int]) -> Iterator[tuple[int, ...]]:
    """The hosts that it starts from, and then those that it finds.

    It moves hosts under the bytes of all the all-to-alls, with and without the other collectives'
    chains, which would be laid anew on other hosts.
    """
    total = sum(mix.ranks)
    first_rank = np.zeros(len(mix.topology.hosts), np.int64)
    first_rank[list(mix.hosts)] = np.cumsum((0, *mix.ranks[:-1]))
    job = replace(
        mix.calls[0].workload, collective="all-to-all", varying=False, size=None, experts=None
    )
    pairs = price_mix(mix).pairs or [it for it in mix.workloads if it.traffic.ndim == 2]
    direct = [each for each in mix.workloads if each.collective == "all-to-all"]
    for workloads in [pairs] + [direct] * (0 < len(direct) < len(pairs)):
        matrix = np.zeros((total, total), np.int64)
        for each in workloads:
            seats = first_rank[list(each.hosts)]
            matrix[np.ix_(seats, seats)] += each.traffic
        for placement in place(replace(job, hosts=mix.hosts, ranks=mix.ranks, matrix=matrix), free):
            yield placement.workload.hosts
