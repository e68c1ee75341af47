"""Placements by simple rules, for the search to start from."""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np

from timeweave.model.documents import require
from timeweave.model.topology import Topology
from timeweave.plan.place.anneal import Problem

MEMORY = 0.85  # how much an item's pull on the next one fades with each item in between


def first_hosts(
    topology: Topology, free: list[int], hosts: int | None, ranks: int | None
) -> tuple[int, ...]:
    """So many of the free hosts, or exactly so many ranks; the largest hosts come first."""
    free = sorted(free, key=lambda host: -topology.hosts[host].ranks)
    sizes = [topology.hosts[host].ranks for host in free]
    supply = f"{len(free):,} connected hosts with {sum(sizes):,} ranks are free"
    require((hosts or 0) <= len(free) and (ranks or 0) <= sum(sizes), f"only {supply}")
    if ranks is None:
        return tuple(free[:hosts])
    sums = [1]  # bit r of sums[k]: some of the last k hosts have r ranks in all
    for size in reversed(sizes):
        sums.append((sums[-1] | sums[-1] << size) & (2 << ranks) - 1)
    require(sums[-1] >> ranks, f"no set of whole free hosts has exactly {ranks:,} ranks")
    chosen = []
    for host, size, rest in zip(free, sizes, sums[-2::-1], strict=True):
        if size <= ranks and rest >> ranks - size & 1:
            chosen.append(host)
            ranks -= size
    return tuple(chosen)


def starts(problem: Problem, kinds: np.ndarray) -> Iterator[np.ndarray]:
    """Seats for items of these kinds: talkative ones side by side, or busy ones on fast hosts."""
    pool = problem.pool
    count = len(pool.free)
    rate = pool.rates.min(axis=1)
    port = rate[:count] if count > 1 else np.ones(1)  # the first cuts are the hosts' own
    groups, group_rate = pool.inside[count:], rate[count:]
    narrowest = np.where(groups, group_rate[:, None], np.inf).min(axis=0, initial=np.inf)
    rack = groups.argmax(axis=0) if len(groups) else np.zeros(count, np.int64)
    rack_size = np.bincount(rack)[rack]

    chain = _chain(problem.mutual[:-1, :-1])
    busiest = np.argsort(-problem.mutual[:-1].sum(axis=1), kind="stable")
    for items, keys in (
        (chain, (-port, rack, -narrowest)),  # fastest racks
        (chain, (-port, rack, -rack_size)),  # fewest racks
        (busiest, (-port, -np.minimum(port, narrowest))),  # fastest hosts
    ):
        place = np.argsort(np.lexsort(keys))
        preferred = np.argsort(place[problem.seat_host], kind="stable")
        seats = np.empty(len(kinds), np.int64)
        for kind in np.unique(kinds):
            takers = items[kinds[items] == kind]
            seats[takers] = preferred[problem.seat_kind[preferred] == kind][: len(takers)]
        yield seats


def _chain(mutual: np.ndarray) -> np.ndarray:
    """An order in which each item is the one that talks most with those just before it."""
    order = np.empty(len(mutual), np.int64)
    pull = mutual.sum(axis=1) * 1e-9
    waiting = np.ones(len(mutual), bool)
    for position in range(len(order)):
        order[position] = item = np.where(waiting, pull, -1).argmax()
        waiting[item] = False
        pull = MEMORY * pull + mutual[item]
    return order
