"""The best certificate that has been found for the joint bound of some calls."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from itertools import takewhile

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.joint import tuning
from timeweave.plan.joint.cuts import tightest_cut
from timeweave.plan.options import Options
from timeweave.verify.joint_bound import each_share_s


class Proof:
    """It starts with the tightest cut around a host, a rack or a pod."""

    def __init__(
        self, workloads: Sequence[Workload], parts: Sequence[np.ndarray], options: Options
    ) -> None:
        self._workloads, self._parts, self._options = workloads, parts, options
        cut = tightest_cut(workloads, parts)
        self.price, self.bound_s = cut.price(workloads[0]), cut.time_s
        self._tried = {self.price.tobytes()}
        if any(each.experts for each in workloads):  # other rules could send fewer bytes across
            both = (it.price(workloads[0]) for it in (cut, cut._replace(side=~cut.side)))
            found = ((sum(each_share_s(workloads, it)), it) for it in both if it.any())
            self.bound_s, self.price = max(found, key=lambda pair: pair[0])

    def try_fills(self, fill: np.ndarray, enough_s: float) -> None:
        """Price the links that a flow fills.

        Those may be all that leave the racks or pods, since one's trees can take over another's.
        """
        shared, topology = self._workloads[0], self._workloads[0].topology
        hosts = np.concatenate([each.hosts for each in self._workloads])
        leaving = (
            np.isin(part, part[hosts])[topology.tail] & (part[topology.tail] != part[topology.head])
            for part in self._parts
        )
        rates = (links * shared.rate for links in leaving)
        whole = [rate > 0 for rate in rates if rate @ fill > tuning.NEARLY_FULL * rate.sum()]
        self._try((links * 1.0 for links in (*whole, fill > tuning.FULL)), enough_s)

    def try_prices(self, price: np.ndarray, enough_s: float) -> None:
        """A flow's own prices, rounded to ever finer steps, which removes their noise."""
        order, worth = np.argsort(price), price * self._workloads[0].rate
        usual = price[order[np.searchsorted(worth[order].cumsum(), worth.sum() / 2)]]
        marked = ((price > part * usual) * 1.0 for part in tuning.PRICED_FROM)
        self._try(marked, enough_s)
        self._try((np.rint(price / usual * steps) for steps in tuning.PRICE_STEPS), enough_s)

    def _try(self, prices: Iterable[np.ndarray], enough_s: float) -> None:
        for price in prices:
            if self.bound_s >= enough_s or self._options.expired():
                return
            if price.tobytes() not in self._tried:
                self._tried.add(price.tobytes())
                shares_s = each_share_s(self._workloads, price)
                time_s = sum(takewhile(lambda _: not self._options.expired(), shares_s))
                if time_s > self.bound_s:
                    self.price, self.bound_s = price, time_s
