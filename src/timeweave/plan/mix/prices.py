"""Link prices that bound a whole mix.

The cuts around hosts, racks and pods come first. Then every call is turned into bytes between pairs
of hosts, and their sum is balanced as one all-to-all. For that, a shard of an all-gather or a
reduce-scatter visits its hosts in a chain, the nearest next, so that it enters each rack once. The
chains only steer the prices; the verifier's bound holds for any trees.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.mix import Mix
from timeweave.model.twins import twins_of
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.options import Options
from timeweave.verify.bound import distances, lower_bound
from timeweave.verify.joint_bound import bound_shares_s, joint_bound

CHAINS, CHAIN_WORK = 256, 2**24  # of one call: at most so many, and chains x hosts squared
ROUNDS = 3
TIGHT = 1.002  # chains that take no longer than this over the bound are not worth improving
THRESHOLDS = (0.5, 0.1)  # prices are also tried as 0 or 1, which removes the solver's noise


class Priced(NamedTuple):
    price: np.ndarray
    pairs: list[Workload]  # each of the mix's workloads, as an all-to-all; none if that failed


def mix_bound_s(mix: Mix) -> float:
    """Seconds that no schedules can beat for all of these calls together."""
    return joint_bound(mix.workloads, price_mix(mix).price)


def cuts_bound_s(mix: Mix) -> float:
    """The same from the cuts around hosts, racks and pods alone, which is quick at any size."""
    distinct, copies, _ = twins_of(mix.workloads)
    return Proof(distinct, api.NO_OPTIONS, copies).bound_s if distinct else 0.0


def price_mix(mix: Mix, options: Options = api.NO_OPTIONS) -> Priced:
    """Chains are laid by the links' rates at first, and then also by the prices so far."""
    workloads, rate = mix.workloads, mix.rate
    if not workloads:
        return Priced(np.zeros(len(rate)), [])
    best_price, bound_s, least_s = np.zeros(len(rate)), 0.0, np.inf
    best_pairs: list[Workload] = []

    def consider(*trials: np.ndarray) -> None:
        nonlocal best_price, bound_s
        for trial in trials:
            if bound_s * TIGHT < least_s:
                found_s = float(bound_shares_s(workloads, trial).sum())
                best_price, bound_s = (
                    (trial, found_s) if found_s > bound_s else (best_price, bound_s)
                )

    cut = Proof(workloads, options)
    consider(cut.price, *_largest_gathers_cut(workloads, options))
    length = 1 / np.where(rate > 0, rate, np.inf)
    for _ in range(ROUNDS if any(each.traffic.ndim == 1 for each in workloads) else 1):
        pairs = [_as_pairs(workload, length) for workload in workloads]
        together = merged(pairs)
        try:
            price = api.certificate(together, options)
        except InputError:  # a chain may need a relay that trees can do without
            break
        if (time_s := lower_bound(together, price)) < least_s:
            best_pairs, least_s = pairs, time_s
        consider(price, *((price > level * price.max()) * 1.0 for level in THRESHOLDS))
        if least_s <= bound_s * TIGHT or options.expired():
            break
        length = length / length.max() + price / price.max()
    return Priced(best_price, best_pairs)


def _largest_gathers_cut(workloads: Sequence[Workload], options: Options) -> Iterator[np.ndarray]:
    if gathers := [each for each in workloads if each.traffic.ndim == 1]:
        largest = max(gathers, key=lambda each: each.traffic.sum())
        side = api.certificate(largest, options) != (largest.collective == "reduce-scatter")
        yield (side[largest.topology.tail] & ~side[largest.topology.head]) * 1.0


def merged(pairs: Sequence[Workload]) -> Workload:
    """One all-to-all with the bytes of all these."""
    hosts = np.unique(np.concatenate([each.hosts for each in pairs]))
    matrix = np.zeros((len(hosts), len(hosts)), np.int64)
    for each in pairs:
        seats = np.searchsorted(hosts, each.hosts)
        matrix[np.ix_(seats, seats)] += each.traffic
    return _between(pairs[0], tuple(hosts.tolist()), matrix)


def _between(like: Workload, hosts: tuple[int, ...], matrix: np.ndarray) -> Workload:
    one_each = {
        "ranks": (1,) * len(hosts),
        "size": None,
        "varying": False,
        "experts": None,
        "rule": None,
    }
    return replace(like, collective="all-to-all", hosts=hosts, matrix=matrix, **one_each)  # type: ignore[arg-type]


def _as_pairs(workload: Workload, length: np.ndarray) -> Workload:
    if workload.collective == "all-to-all":
        return workload
    hosts, shard = np.array(workload.hosts), workload.traffic
    count, inward = len(hosts), workload.collective == "reduce-scatter"
    far = np.hstack([block[hosts] for _, block in distances(workload, length, hosts)])
    far = far if inward else far.T  # from a row to a column, the way that a chain is laid
    if np.allclose(workload.rate[::2], workload.rate[1::2], rtol=0.5):
        far = far + far.T  # a host that is dear to leave should come last, too
    chains = int(np.clip(CHAIN_WORK // count**2, 1, CHAINS))
    rng, every = np.random.default_rng(0), np.arange(chains)
    here = np.searchsorted(np.cumsum(shard), (every + 0.5) * (shard.sum() / chains))
    barred, pairs = np.zeros((chains, count)), np.zeros((count, count))
    # A host that starts no chain must still get its shard out: to the start of its neighbours' one.
    idle = np.setdiff1d(np.arange(count), here)
    pairs[idle, here[np.searchsorted(here, idle).clip(max=chains - 1)]] = shard[idle]
    barred[every, here], relays = np.inf, workload.may_relay[hosts]
    for _ in range(count - 1):
        there = (far[here] * rng.uniform(1, 1.2, barred.shape) + barred).argmin(axis=1)
        np.add.at(pairs, (here, there), shard.sum() / chains)
        barred[every, there] = np.inf
        here = np.where(relays[there], there, here)
    return _between(
        workload, workload.hosts, np.ceil(pairs.T if inward else pairs).astype(np.int64)
    )
