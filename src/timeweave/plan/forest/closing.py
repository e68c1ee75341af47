"""What follows a search: its strands are listed, timed, verified and written."""

from __future__ import annotations

import time
from contextlib import suppress
from dataclasses import replace

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.share import Amounts, Share
from timeweave.parallel import FORKED_FROM_ITEMS, workers
from timeweave.plan.forest import tuning
from timeweave.plan.forest.search import Search
from timeweave.plan.forest.sends import sends_of_call
from timeweave.verify import verify


class Closing:
    """How long before its deadline a search must stop.

    That depends on the job and on how busy the machine is. So in a job of many calls it is timed on
    a few of them, again and again as the deadline nears.
    """

    def __init__(self, search: Search) -> None:
        self._search, self._due_s = search, -np.inf
        self._node_s = 0.0  # in the slowest of the latest two rehearsals
        self._latest_node_s = 0.0

    def time_s(self) -> float:
        search, calls = self._search, len(self._search.calls)
        options, nodes = search.options, search.strands.nodes
        if not search.shape.is_free or calls < FORKED_FROM_ITEMS or options.left_s() == np.inf:
            fixed_s = tuning.CLOSING_S_PER_CALL_LINK * calls * len(search.rate)
            planted_s = tuning.CLOSING_PLANTINGS * search.planting_s * search.shape.is_free
            return max(tuning.CLOSING_S_PER_NODE * nodes + fixed_s, planted_s)
        if time.monotonic() >= self._due_s and not options.expired():
            before_s, self._latest_node_s = self._latest_node_s, self._rehearsed_s() / nodes
            self._node_s = max(before_s, self._latest_node_s)
            spare_s = options.left_s() - self._node_s * nodes
            self._due_s = time.monotonic() + max(spare_s / 2, self._node_s * nodes)
        return self._node_s * nodes

    def _rehearsed_s(self) -> float:
        calls, step = len(self._search.calls), tuning.REHEARSED_ONE_IN
        if not self._node_s:  # compiled code is loaded on first use
            self._close(0), self._close(calls - 1)
        taken_s = [self._close(call) for call in range(step // 2, calls, step)]
        listing_s, checking_s = calls * np.mean(taken_s, axis=0)
        shared_s = checking_s / (workers() if self._search.options.may_fork else 1)
        return float(tuning.REHEARSAL_SLACK @ np.array([listing_s, shared_s]))

    def _close(self, call: int) -> tuple[float, float]:
        """The time that it takes to list and time a call, and then to verify and encode it."""
        search = self._search
        own = np.flatnonzero(search.strands.records["call"] == call)
        began_s = time.monotonic()
        sends = sends_of_call(search.strands, own, search.options, is_free=True)
        schedule = finished(sends.schedule(2 * search.time_s))
        listed_s = time.monotonic()
        with suppress(InvalidSchedule):  # its pieces may yet be too large for a relay
            verify(schedule)
        encode_schedule(schedule, with_topology=False)
        return listed_s - began_s, time.monotonic() - listed_s


def finished(schedule: Schedule) -> Schedule:
    """With a certificate, and with room for its gateways in its share."""
    workload, share = schedule.workload, schedule.workload.topology
    assert isinstance(share, Share)
    if workload.experts:
        room = share.relay_buffer
        room[workload.gateways] += workload.experts.least_buffer_bytes
        workload = replace(workload, topology=Share.of(share.whole, share.rates, Amounts.of(room)))
    # On a share that it fills, any host's ports prove the bound.
    if workload.collective == "all-to-all":
        certificate, used = np.zeros(len(share.tail), bool), share.rates.at
        certificate[used[share.tail[used] == schedule.chunk_origin[0]]] = True
    else:
        certificate = np.arange(len(share.names)) != workload.hosts[0]
    return replace(schedule, workload=workload, certificate=certificate)
