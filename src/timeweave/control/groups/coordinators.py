"""Which agents coordinate the groups that share links.

Groups that share a link, directly or through others, get the same list. A coordinator keeps its
estimates of the links in memory, so a list changes only where an agent is gone or two lists meet.
Lists are stored by the hosts that they served, and so outlast groups, jobs and leaders.
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState

LIST_LENGTH = 3
EXACT_CROWD = 8  # a larger one is rounded up, so that few arrivals change every group's orders


@dataclass(frozen=True)
class Footprint:
    """Where one group runs."""

    hosts: tuple[str, ...]
    links: np.ndarray  # the numbers of those that it may use


@dataclass(eq=False)
class _Circle:
    """Groups that links join, or once did: its parts would keep the list, so it never splits."""

    groups: dict[str, Footprint] = field(default_factory=dict)
    coordinators: tuple[str, ...] = ()


class Coordinators:
    def __init__(self, catalog: Catalog, cluster: ClusterState) -> None:
        self._by_host, self._cluster = catalog.coordinators, cluster
        self._faults = catalog.faults
        self._circles: dict[str, _Circle] = {}  # by group
        link_count = len(cluster.topology.rate)
        self._users = np.zeros(link_count, np.int32)  # groups on each link
        self._circle_on = np.full(link_count, None)

    def of(self, group: str) -> tuple[str, ...]:
        return self._circles[group].coordinators if group in self._circles else ()

    def place(self, group: str, footprint: Footprint) -> list[str]:
        """Returns the groups whose list has changed."""
        links = footprint.links
        met = dict.fromkeys(self._circle_on[links[self._users[links] > 0]].tolist())
        if own := self._circles.get(group):
            met[own] = None
        circle, *others = (
            sorted(met, key=self._hosts_in, reverse=True) if len(met) > 1 else (met or [_Circle()])
        )
        self.remove(group)
        self._users[links] += 1
        newcomers = {name: it for other in others for name, it in other.groups.items()}
        newcomers[group] = footprint
        for name, newcomer in newcomers.items():
            circle.groups[name], self._circles[name] = newcomer, circle
            self._circle_on[newcomer.links] = circle
        may_grow = len(circle.coordinators) < LIST_LENGTH and self._bring_candidates(newcomers)
        if may_grow and self._choose(circle):
            return list(circle.groups)
        self._remember(circle, newcomers)
        return list(newcomers)

    def remove(self, group: str) -> None:
        if circle := self._circles.pop(group, None):
            self._users[circle.groups.pop(group).links] -= 1

    def crowds(self) -> np.ndarray:
        """How many groups may use each link; 0 if it has no `max_gbps`."""
        users = self._users * (self._cluster.topology.ceiling < np.inf)
        unit = 1 << np.frexp(users // EXACT_CROWD)[1]
        return -(-users // unit) * unit

    def crowd(self, group: str, crowds: np.ndarray) -> int:
        """The most on any of a group's links."""
        circle = self._circles.get(group)
        return int(crowds[circle.groups[group].links].max(initial=1)) if circle else 1

    def review(self) -> None:
        """Call it when agents have come or gone."""
        for circle in set(self._circles.values()):
            self._choose(circle)

    def _bring_candidates(self, groups: dict[str, Footprint]) -> bool:
        hosts = {host for it in groups.values() for host in it.hosts}
        earlier = (it for host in hosts for it in self._by_host.get(host, ()))
        return any(map(self._cluster.is_live, (*hosts, *earlier)))

    def _choose(self, circle: _Circle) -> bool:
        """The present list comes first, then those that served these hosts, then the fastest.

        A host that is sick or starved comes last, after those that a job has left for that.
        """
        cluster, before = self._cluster, circle.coordinators
        hosts = dict.fromkeys(host for it in circle.groups.values() for host in it.hosts)
        earlier = Counter(self._by_host[host] for host in hosts if host in self._by_host)
        index, drained = cluster.topology.index, set(cluster.settings.drained_hosts)
        leaving = drained.difference(hosts)
        roots = {it.hosts[0] for it in circle.groups.values() if it.hosts}  # have work enough
        rate = cluster.port_rate
        fastest = sorted(hosts, key=lambda h: (h in drained, h in roots, -rate[index[h]]))
        candidates = [*before, *(host for it, _ in earlier.most_common() for host in it), *fastest]
        fit = [h for h in dict.fromkeys(candidates) if h not in leaving and cluster.is_live(h)]
        faults = self._faults
        fit.sort(key=lambda h: (h in cluster.ailing, h in faults and faults[h].was_sick))
        circle.coordinators = tuple(fit[:LIST_LENGTH])
        if circle.coordinators != before:
            self._remember(circle, circle.groups)
        return circle.coordinators != before

    def _remember(self, circle: _Circle, groups: dict[str, Footprint]) -> None:
        served = {host for it in groups.values() if len(it.links) for host in it.hosts}
        self._by_host.update(dict.fromkeys(served, circle.coordinators))

    @staticmethod
    def _hosts_in(circle: _Circle) -> int:
        return sum(len(footprint.hosts) for footprint in circle.groups.values())
