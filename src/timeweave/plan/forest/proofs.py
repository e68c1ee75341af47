"""The best certificate that has been found for the joint bound of some calls."""

from __future__ import annotations

import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from itertools import chain, takewhile

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order, maximum_flow
from xxhash import xxh3_128_digest

from timeweave.model.workload import Workload
from timeweave.plan.forest import tuning
from timeweave.plan.forest.cuts import divisions, tightest_cut
from timeweave.plan.options import Options
from timeweave.verify.joint_bound import each_share_s


class Proof:
    """It starts with the tightest cut around a host, a rack or a pod.

    Each workload counts for its `copies`. With a `load` that the links carry anyway, the bound
    holds only for as long as that does.
    """

    def __init__(
        self,
        workloads: Sequence[Workload],
        options: Options,
        copies: Sequence[int] | None = None,
        load: np.ndarray | None = None,
        threads: Executor | None = None,
    ) -> None:
        self._workloads, self._options, self._threads = workloads, options, threads
        self._copies, self._shared = copies or [1] * len(workloads), workloads[0]
        self.load = np.zeros(len(self._shared.rate)) if load is None else load
        self.checking_s = 0.0  # about what the verifier will take for the certificate
        self.reserve_s = 0.0  # by which it stops before the deadline
        self.parts = divisions(self._shared)
        cut = tightest_cut(workloads, self.parts, copies, load)
        self.price, self.bound_s = cut.price(self._shared), cut.time_s
        self._tried = {xxh3_128_digest(self.price.tobytes())}
        self.aim_s = self.bound_s  # no schedule for these very bytes can beat it
        if any(each.experts for each in workloads):  # other rules could send fewer bytes across
            both = (it.price(self._shared) for it in (cut, cut._replace(side=~cut.side)))
            found = ((self._proved_s(it, Options())[0], it) for it in both if it.any())
            self.bound_s, self.price = max(found, key=lambda pair: pair[0], default=(0, self.price))
        busy_s = self.load / np.where(self._shared.rate > 0, self._shared.rate, np.inf)
        self.aim_s = max(self.aim_s, float(busy_s.max()))

    def beside(self, load: np.ndarray) -> Proof:
        """A new proof, for links that carry this load too."""
        return Proof(self._workloads, self._options, self._copies, self.load + load, self._threads)

    def try_fills(self, fill: np.ndarray, enough_s: float) -> None:
        """Price the links that a flow fills.

        Those may be all that leave the racks or pods, since one's trees can take over another's.
        """
        topology = self._shared.topology
        hosts = np.concatenate([each.hosts for each in self._workloads])
        leaving = (
            np.isin(part, part[hosts])[topology.tail] & (part[topology.tail] != part[topology.head])
            for part in self.parts
        )
        rates = (links * self._shared.rate for links in leaving)
        whole = [
            rate > 0 for rate in rates if (rate * fill).sum() > tuning.NEARLY_FULL * rate.sum()
        ]
        self.try_each((links * 1.0 for links in (*whole, fill > tuning.FULL)), enough_s)

    def try_prices(self, price: np.ndarray, enough_s: float, effort: int = 1) -> None:
        """A flow's own prices, rounded in some ways to remove their noise. `effort` is 0 to 2."""
        self.try_each(self._rounded(price / _usual(price, self._shared.rate), effort), enough_s)

    def try_each(self, prices: Iterable[np.ndarray], enough_s: float) -> None:
        """Keep the best of these certificates. It stops once the bound is `enough_s`."""
        options = self._options.leaving(self.reserve_s)
        for price in prices:
            if self.bound_s >= enough_s or options.expired():
                return
            if (key := xxh3_128_digest(price.tobytes())) not in self._tried and price.any():
                self._tried.add(key)
                time_s, checking_s = self._proved_s(price, options)
                if time_s > self.bound_s and not options.leaving(checking_s).expired():
                    self.checking_s = checking_s
                    self.price, self.bound_s, self.aim_s = price, time_s, max(self.aim_s, time_s)

    def _rounded(self, price: np.ndarray, effort: int) -> Iterator[np.ndarray]:
        pooled, most = self._pooled(price), None if effort else 1
        yield from (_sealed(self._shared, pooled > it) * 1.0 for it in tuning.SEALED_FROM[:most])
        yield from ((price > it) * 1.0 for it in tuning.PRICED_FROM[:most])
        yield from (np.rint(pooled * it) for it in tuning.PRICE_STEPS if effort > 1)

    def _pooled(self, price: np.ndarray) -> np.ndarray:
        """All ports of a leaf get their mean price, each way. Any tree would take the cheapest."""
        topology, rate = self._shared.topology, self._shared.rate
        tail, head = (
            np.where(it < len(topology.hosts), -1, it) for it in (topology.tail, topology.head)
        )
        key = np.where(
            (tail < 0) != (head < 0), tail - head, len(topology.names) + 1 + np.arange(len(rate))
        )
        own = np.unique(key, return_inverse=True)[1]
        return (np.bincount(own, price * rate) / np.bincount(own, rate).clip(1e-9))[own]

    def _proved_s(self, price: np.ndarray, options: Options) -> tuple[float, float]:
        """The bound, or zero if the time is up first; and how long one thread takes to find it."""
        taken_s: list[float] = []

        def shares_s(first: int) -> list[float]:
            began_s, found = time.monotonic(), each_share_s(self._workloads[first::batches], price)
            shares = list(takewhile(lambda _: not options.expired(), found))
            taken_s.append(time.monotonic() - began_s)
            return shares

        batches = min(tuning.LANES, -(-len(self._workloads) // tuning.LEAST_PROVED_AT_ONCE))
        each = self._threads.map if self._threads else map
        found = list(chain.from_iterable(each(shares_s, range(batches))))
        if len(found) < len(self._workloads):
            return 0.0, 0.0
        copies = np.concatenate([self._copies[first::batches] for first in range(batches)])
        loaded_s = (price * self.load).sum() / (price * self._shared.rate).sum()
        return float((np.array(found) * copies).sum() + loaded_s), sum(taken_s)


def _sealed(shared: Workload, is_priced: np.ndarray) -> np.ndarray:
    """Also price the thinnest cut between the leaves whose ports are priced and all free ports.

    A single host with free ports could otherwise copy, or sum, for all of those leaves for nothing.
    """
    topology, sealed = shared.topology, is_priced.copy()
    hosts, nodes = len(topology.hosts), len(topology.names)
    rate = np.ceil(shared.rate * (2**30 / shared.rate.sum())).astype(np.int32) * ~is_priced
    for tail, head in (topology.tail, topology.head), (topology.head, topology.tail):
        node = np.arange(nodes + 1)  # all hosts become the first, and those leaves the last
        node[:hosts], node[head[is_priced & (tail < hosts) & (head >= hosts)]] = 0, nodes
        near, far = node[tail], node[head]
        room = csr_array((rate * (near != far), (near, far)), (nodes + 1,) * 2)
        left = (room - maximum_flow(room, 0, nodes).flow) > 0
        side = np.isin(np.arange(nodes + 1), breadth_first_order(left, 0)[0])
        sealed |= side[near] & ~side[far]
    return sealed & (shared.rate > 0)


def _usual(price: np.ndarray, rate: np.ndarray) -> float:
    """The median price, with each link weighted by what it earns."""
    order, worth = np.argsort(price, kind="stable"), price * rate
    return float(price[order[np.searchsorted(worth[order].cumsum(), worth.sum() / 2)]])
