"""Order a job's hosts so that its parallel axes follow the fabric's racks and pods.

Groups with strides make a grid of the job's hosts. Neighbours in the fabric are dealt to that grid
with each axis innermost in turn, and the tightest cut around a host, a rack or a pod judges them.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from itertools import islice, permutations
from typing import NamedTuple

import numpy as np

from timeweave.model.mix import Mix
from timeweave.model.twins import twins_of
from timeweave.plan.forest.cuts import crossing_bytes, cut_times_s, divisions

MOST_ORDERS = 120  # all that five axes have
WORTH_A_CHANGE = 1.02  # the cuts are only a model of the job's time
WORTH_A_NOTE = 1.2


class Order(NamedTuple):
    hosts: tuple[int, ...]  # each takes the place, and has the ranks, of one of the job's
    gain: float  # of the tightest cut's time


def best_order(mix: Mix, free: Sequence[int] = (), least_gain: float = WORTH_A_CHANGE) -> Order:
    """Of the job's own hosts, or of those with the fastest ports among them and the `free` ones."""
    if not mix.workloads:
        return Order(mix.hosts, 1.0)
    cuts, own = _Cuts(mix), np.array(mix.hosts)
    before_s = [cuts.time_s(own, part) for part in cuts.parts]
    tightest_first = [cuts.parts[level] for level in np.argsort(before_s)[::-1]]
    best, best_s = Order(mix.hosts, 1.0), max(before_s) / least_gain
    for hosts in {frozenset(it): it for it in (own, _fastest(mix, free))}.values():
        for order in _orders(mix, hosts, cuts.parts):
            time_s = 0.0
            for part in tightest_first:
                if (time_s := max(time_s, cuts.time_s(order, part))) >= best_s:
                    break
            if 0 < time_s < best_s:
                best, best_s = Order(tuple(order.tolist()), max(before_s) / time_s), time_s
    return best


def advice(mix: Mix) -> str:
    """For whoever plans or submits the job. Empty unless another order would gain much."""
    if (gain := best_order(mix, least_gain=WORTH_A_NOTE).gain) < WORTH_A_NOTE:
        return ""
    return (
        f"with the same hosts in another order, the tightest cut would be {gain:.1f} times faster; "
        "`timeweave place --hostfile`, with those hosts as `--free`, writes that order"
    )


class _Cuts:
    def __init__(self, mix: Mix) -> None:
        self._calls, self._copies, _ = twins_of(mix.workloads)
        self._hosts, self.parts = list(mix.hosts), divisions(self._calls[0])

    def time_s(self, order: np.ndarray, part: np.ndarray) -> float:
        """Of a division's tightest cut, if these hosts took the places of the job's."""
        moved = part.copy()
        moved[self._hosts] = part[order]
        crossing = crossing_bytes(self._calls, self._copies, moved)
        return float(cut_times_s(self._calls[0], part, crossing, None).max())


def _sizes(mix: Mix, hosts: np.ndarray | Sequence[int]) -> np.ndarray:
    return np.array([mix.topology.hosts[host].ranks for host in hosts], np.int64)


def _fastest(mix: Mix, free: Sequence[int]) -> np.ndarray:
    """As many hosts of each size as the job has. Of equally fast ones it keeps its own."""
    topology, pool = mix.topology, np.array(list(dict.fromkeys((*mix.hosts, *free))))
    ports = (
        np.bincount(end, mix.rate, len(topology.names)) for end in (topology.tail, topology.head)
    )
    pool = pool[np.argsort(-np.minimum(*ports)[pool], kind="stable")]
    sizes, wanted = _sizes(mix, pool), np.unique(_sizes(mix, mix.hosts), return_counts=True)
    return np.concatenate(
        [pool[sizes == size][:count] for size, count in zip(*wanted, strict=True)]
    )


def _orders(mix: Mix, hosts: np.ndarray, parts: Sequence[np.ndarray]) -> Iterator[np.ndarray]:
    near = hosts[np.lexsort([hosts, *(part[hosts] for part in parts[1:])])]
    near = near[np.argsort(_sizes(mix, near), kind="stable")]
    axes, sizes = _axes(mix), _sizes(mix, mix.hosts)
    for turn in islice(permutations(range(len(axes))), MOST_ORDERS):
        rank = np.arange(len(hosts)).reshape(axes[list(turn)]).transpose(np.argsort(turn)).ravel()
        order = np.empty_like(hosts)
        order[np.lexsort((rank, sizes))] = near
        yield order


def _axes(mix: Mix) -> np.ndarray:
    """The grid's lengths, outermost first. A group with a stride that fits no grid adds none."""
    count, place = len(mix.hosts), {host: number for number, host in enumerate(mix.hosts)}
    spans = {count}
    for workload in mix.workloads:
        stride = abs(place[workload.hosts[1]] - place[workload.hosts[0]])
        spans |= {stride, stride * len(workload.hosts)}
    nested = [1]
    for span in sorted(spans - {1}):
        nested += [span] * (span % nested[-1] == 0 and count % span == 0)
    return (np.array(nested[1:]) // nested[:-1])[::-1]
