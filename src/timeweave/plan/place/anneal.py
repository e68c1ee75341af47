"""Simulated annealing of a placement against the pool of bottlenecks.

An item is a host's worth of consecutive ranks, or one rank. A seat is room for one item on a host.
The energy is the logarithm of a p-norm of all the bottlenecks' times: a low p also relieves those
that are not the worst, which is what lets groups gather, and a high p approaches the bound.
"""

from __future__ import annotations

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from timeweave.kernel import kernel
from timeweave.plan.place.bottlenecks import Bottlenecks


@dataclass(frozen=True, eq=False)
class Problem:
    pool: Bottlenecks
    traffic: np.ndarray  # bytes between items; the last item is a blank that fills empty seats
    shard: np.ndarray  # each item's bytes in an all-gather or reduce-scatter, else zeros
    seat_host: np.ndarray
    seat_kind: np.ndarray  # an item moves only between seats of one kind
    tolls: np.ndarray

    @cached_property
    def mutual(self) -> np.ndarray:
        return self.traffic + self.traffic.T

    @cached_property
    def received(self) -> np.ndarray:
        return self.traffic.T.copy()

    def measure(self, seats: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Each cut's traffic with each item; its bytes out, in and of shards; each toll's time."""
        hosts = self.seat_host[seats]
        ties = np.zeros((len(self.pool.inside), len(self.traffic)))
        loads = np.zeros((len(ties), 3))
        sent, received = self.traffic.sum(axis=1), self.traffic.sum(axis=0)
        for cut, inside in enumerate(self.pool.inside):
            items = np.flatnonzero(inside[hosts])
            ties[cut] = self.mutual[items].sum(axis=0)
            kept = ties[cut, items].sum() / 2
            loads[cut] = (
                sent[items].sum() - kept,
                received[items].sum() - kept,
                self.shard[items].sum(),
            )
        paid = [(toll[np.ix_(hosts, hosts)] * self.traffic[:-1, :-1]).sum() for toll in self.tolls]
        return ties, loads, np.array(paid, float)

    @cached_property
    def rates(self) -> np.ndarray:
        summed = self.pool.job.collective == "reduce-scatter"
        return self.pool.rates[:, ::-1].copy() if summed else self.pool.rates

    def modelled_bound_s(self, seats: np.ndarray) -> float:
        _, loads, paid = self.measure(seats)
        total = self.shard.sum()
        cuts = zip(loads.tolist(), self.rates.tolist(), strict=True)
        times = (_cut_time(out, into, shards, total, *rates) for (out, into, shards), rates in cuts)
        return max([0.0, *paid, *times])


def anneal(
    problem: Problem, seats: np.ndarray, power: int, heat: float, moves: int, seed: int
) -> np.ndarray:
    """The best seats found in `moves` swaps, cooling from `heat`, with the norm of 2^`power`."""
    unit_s = problem.modelled_bound_s(seats)
    if unit_s == 0:
        return seats
    ties, loads, paid = problem.measure(seats)
    hosts, cuts = problem.pool.inside.T.nonzero()
    by_kind = np.argsort(problem.seat_kind, kind="stable")
    kinds = problem.seat_kind[by_kind]
    best = seats.copy()
    _anneal(
        best,
        problem.seat_host,
        by_kind,
        np.searchsorted(kinds, problem.seat_kind[seats], "left"),
        np.searchsorted(kinds, problem.seat_kind[seats], "right"),
        problem.traffic,
        problem.received,
        problem.mutual,
        np.stack([problem.traffic.sum(axis=1), problem.traffic.sum(axis=0), problem.shard], axis=1),
        np.searchsorted(hosts, np.arange(len(problem.pool.free) + 1)),
        cuts.copy(),
        problem.pool.inside.T.copy(),
        problem.rates * unit_s,
        problem.tolls / np.float32(unit_s),
        problem.tolls.transpose(0, 2, 1).copy() / np.float32(unit_s),
        ties,
        loads,
        paid / unit_s,
        power,
        heat,
        moves,
        seed,
    )
    return best


@kernel
def _cut_time(
    out: float, into: float, shards: float, all_shards: float, out_rate: float, in_rate: float
) -> float:
    if 0 < shards < all_shards:
        out, into = shards, all_shards - shards
    return max(out / out_rate, into / in_rate, 0.0)


@kernel
def _raised(time: float, power: int) -> float:
    time = min(time, 100.0)
    for _ in range(power):
        time *= time
    return time


@kernel
def _anneal(
    best: np.ndarray,
    seat_host: np.ndarray,
    by_kind: np.ndarray,
    first_option: np.ndarray,
    stop_option: np.ndarray,
    traffic: np.ndarray,
    received: np.ndarray,
    mutual: np.ndarray,
    totals: np.ndarray,
    first_cut: np.ndarray,
    cuts: np.ndarray,
    inside: np.ndarray,
    rates: np.ndarray,
    tolls: np.ndarray,
    tolls_back: np.ndarray,
    ties: np.ndarray,
    loads: np.ndarray,
    paid: np.ndarray,
    power: int,
    heat: float,
    moves: int,
    seed: int,
) -> None:
    np.random.seed(seed)
    blank, all_shards = len(best), 0.0
    seats, host_of = np.zeros(blank + 1, np.int64), np.zeros(blank + 1, np.int64)
    sitter = np.full(len(seat_host), blank)
    for item in range(blank):
        seats[item], host_of[item], sitter[best[item]] = best[item], seat_host[best[item]], item
        all_shards += totals[item, 2]
    terms, new_terms = np.zeros(len(loads)), np.zeros(len(loads))
    for cut in range(len(loads)):
        out, into, shards = loads[cut, 0], loads[cut, 1], loads[cut, 2]
        time = _cut_time(out, into, shards, all_shards, rates[cut, 0], rates[cut, 1])
        terms[cut] = _raised(time, power)
    new_loads, new_paid = np.zeros((len(loads), 3)), np.zeros(len(paid))
    touched = np.zeros((len(loads), 3), np.int64)  # a cut, the item that leaves, the one entering
    energy, lowest, largest = 0.0, np.inf, np.inf
    temperature, cooling = heat * 2**power, (1e-6 / heat) ** (1 / moves)

    for _ in range(moves):
        if energy < 1e-4 * largest:  # sum afresh, before rounding errors dominate
            energy = 0.0
            for term in terms:
                energy += term
            for time in paid:
                energy += _raised(time, power)
            largest = energy
        if energy < lowest * (1 - 1e-9):
            lowest = energy
            for item in range(blank):
                best[item] = seats[item]
        temperature *= cooling
        one = int(np.random.random() * blank)
        options = stop_option[one] - first_option[one]
        seat = by_kind[first_option[one] + int(np.random.random() * options)]
        other, here, there = sitter[seat], host_of[one], seat_host[seat]
        if here == there:
            continue

        change, count = 0.0, 0
        for host, far, leaves, enters in ((here, there, one, other), (there, here, other, one)):
            for index in range(first_cut[host], first_cut[host + 1]):
                cut = cuts[index]
                if inside[far, cut]:
                    continue
                kept = ties[cut, enters] - mutual[one, other] - ties[cut, leaves]
                out = loads[cut, 0] + totals[enters, 0] - totals[leaves, 0] - kept
                into = loads[cut, 1] + totals[enters, 1] - totals[leaves, 1] - kept
                shards = loads[cut, 2] + totals[enters, 2] - totals[leaves, 2]
                new_loads[cut, 0], new_loads[cut, 1], new_loads[cut, 2] = out, into, shards
                time = _cut_time(out, into, shards, all_shards, rates[cut, 0], rates[cut, 1])
                new_terms[cut] = _raised(time, power)
                change += new_terms[cut] - terms[cut]
                touched[count, 0], touched[count, 1], touched[count, 2] = cut, leaves, enters
                count += 1
        for toll in range(len(paid)):
            onward, back = tolls[toll], tolls_back[toll]
            more = (traffic[one, other] - traffic[other, one]) * (
                back[here, there] - onward[here, there]
            )
            for item in range(blank):
                if item != one and item != other:
                    host = host_of[item]
                    sent = traffic[one, item] - traffic[other, item]
                    got = received[one, item] - received[other, item]
                    more += sent * (onward[there, host] - onward[here, host]) + got * (
                        back[there, host] - back[here, host]
                    )
            new_paid[toll] = paid[toll] + more
            change += _raised(new_paid[toll], power) - _raised(paid[toll], power)
        if change > 0 and np.log1p(change / energy) > -temperature * np.log(np.random.random()):
            continue

        energy += change
        largest = max(largest, energy)
        for toll in range(len(paid)):
            paid[toll] = new_paid[toll]
        for index in range(count):
            cut = touched[index, 0]
            terms[cut] = new_terms[cut]
            for column in range(3):
                loads[cut, column] = new_loads[cut, column]
            row, lost, gained = ties[cut], mutual[touched[index, 1]], mutual[touched[index, 2]]
            for item in range(blank):
                row[item] += gained[item] - lost[item]
        sitter[seats[one]], sitter[seat] = other, one
        seats[other], seats[one] = seats[one], seat
        host_of[other], host_of[one] = here, there
