"""Refuses a topology that would cost a job its hosts, its cables' names or all of its routes."""

from __future__ import annotations

import numpy as np
from msgspec.structs import replace

from timeweave.control.planning.assignment import Assignments
from timeweave.control.planning.reach import Reach, claim, joined_pairs
from timeweave.control.state import drains
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import ClusterSettings, Demand
from timeweave.model.names import named_links
from timeweave.model.recabling import InDoubt, Recabling, is_named
from timeweave.model.topology import Topology
from timeweave.remote.admin import NamedLink
from timeweave.remote.connection import Refused


def check_jobs_fit(cluster: ClusterState, assignments: Assignments, topology: Topology) -> None:
    try:
        carried = drains.carried_over(cluster.topology, topology, cluster.settings)
    except InDoubt as doubt:
        raise Refused(f"a drain names {doubt}; undo it first", 409) from None
    ranks = {host.name: host.ranks for host in topology.hosts}
    recabling = Recabling(cluster.topology, topology)
    outlook = _Outlook(topology, replace(cluster.settings, **carried))
    stakes = {(it[1].place, it[1].shape): it for it in reversed(assignments.at_stake())}.values()
    for job, demand, silent in stakes:
        if host := next((it for it in demand.hosts if not ranks.get(it)), ""):
            advice = "" if silent else "; reshape it first"
            raise refusal(f"the job {job!r} has ranks on {host!r}{advice}", silent)
    shrunk = {it.name for it in cluster.topology.hosts if ranks.get(it.name, 0) < it.ranks}
    for job, demand, silent in stakes:
        for host, count in zip(demand.hosts, demand.ranks, strict=True):
            if host in shrunk and count > ranks[host]:
                raise refusal(f"the job {job!r} has {count} ranks on {host!r}", silent)
        try:
            avoided = recabling.follow_all(demand.avoid_links)
        except InDoubt as doubt:
            advice = "submit it without that first"
            raise Refused(f"the job {job!r} avoids {doubt}; {advice}", 409) from None
        if outlook.parts(demand, avoided, assignments.reaches.of(demand)):
            cause = "no route that it may use, and no relay with a buffer, would join them"
            raise refusal(f"that would disconnect the hosts of the job {job!r}: {cause}", silent)


def refusal(cause: str, silent: bool) -> Refused:
    advice = "; its root is silent, and may be paused: if it is over, `job remove` it"
    return Refused(cause + advice * silent, 409)


class _Outlook:
    """A topology that is yet to be applied, with its drains, if all its links and hosts work."""

    def __init__(self, topology: Topology, settings: ClusterSettings) -> None:
        self._topology, self._names, self._settings = topology, named_links(topology), settings
        unavoided = (topology.rate > 0) & ~drains.closed(self._names, settings)
        self._open: dict[tuple[NamedLink, ...], np.ndarray] = {(): unavoided}

    def parts(self, demand: Demand, avoided: tuple[NamedLink, ...], now: Reach) -> bool:
        """Whether two of its hosts that are joined now would not be."""
        topology, index = self._topology, self._topology.index
        if avoided not in self._open:
            entries = set(avoided)
            named = np.array([is_named(k, entries) for k in self._names], bool)  # there may be none
            self._open[avoided] = self._open[()] & ~named
        hosts = [index[host] for host in demand.hosts]
        barred = [index[host] for host in demand.no_relay if host in index]
        shunned = np.zeros(len(index), bool)
        shunned[barred + [index[it] for it in self._settings.drained_hosts if it in index]] = True
        shunned[hosts] = False
        usable = self._open[avoided] & ~(shunned[topology.tail] | shunned[topology.head])
        if claim(topology, hosts, usable, barred) is not None:
            return False
        return now.joins_more_than(joined_pairs(topology, hosts, usable, barred))
