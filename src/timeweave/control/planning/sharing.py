"""The share of each link that a schedule is planned for.

Schedules that were each planned for whole links would pile onto the same few routes. So a link is
divided by weight among the jobs that claim it, and a job's part evenly among its *siblings* there:
its running groups with the same number of hosts, which a parallel job calls at the same time. In a
job that is planned as one flow, that flow divides the job's part instead. Links that nobody claims
go to the largest job. Shares depend on where the jobs are but not on their schedules, which keeps
one replan from causing another.

A job that cannot start, for lack of agents, is left out of the shares of those that can.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

import msgspec
import numpy as np

from timeweave.control.state.records import Place, Sparse
from timeweave.model.topology import Topology

WEIGHT_UNITS = 1_000_000  # weights are summed as integers, so that taking one out leaves no trace
LEAST_SHARE = 1 / 1024  # steps use what is idle, and a timetable for less would only be absurd
NO_LINKS = np.zeros(0, np.int64)


@dataclass(frozen=True, eq=False)
class Tenant:
    weight: float
    claims: Mapping[Place, np.ndarray]
    running: frozenset[Place] = frozenset()
    can_start: bool = True
    # By number of hosts, how many claims each link has: of all its places, and of the running ones.
    claimed: dict[int, Sparse] = field(default_factory=dict)
    siblings: dict[int, Sparse] = field(default_factory=dict)

    def count_from(self, before: Tenant | None) -> None:
        """Fill those two, at the cost of the claims that have changed."""
        before = before or Tenant(0, {})
        self.claimed.update(_recounted(before.claimed, before.claims, self.claims))
        old, new = ({place: it.claims[place] for place in it.running} for it in (before, self))
        self.siblings.update(_recounted(before.siblings, old, new))

    @cached_property
    def links(self) -> np.ndarray:
        return _summed(list(self.claimed.values())).at

    @cached_property
    def hosts(self) -> int:
        return max((len(place[0]) for place in self.claims), default=0)

    def same_as(self, other: Tenant) -> bool:
        return (
            (self.weight, self.running, self.can_start, self.claims.keys())
            == (other.weight, other.running, other.can_start, other.claims.keys())
        ) and all(links is other.claims[place] for place, links in self.claims.items())


def _recounted(
    counts: dict[int, Sparse], old: Mapping[Place, np.ndarray], new: Mapping[Place, np.ndarray]
) -> dict[int, Sparse]:
    terms: dict[int, list[tuple[np.ndarray, np.ndarray | int]]] = {}
    for sign, claims, others in (-1, old, new), (1, new, old):
        for place, links in claims.items():
            if others.get(place) is not links:
                hosts = len(place[0])
                terms.setdefault(hosts, [counts.get(hosts, (NO_LINKS, 0))]).append((links, sign))
    return counts | {hosts: _summed(some) for hosts, some in terms.items()}


def union(some: Iterable[np.ndarray]) -> np.ndarray:
    """Of lists of links that ascend."""
    return _summed([(links, 1) for links in some]).at


def _summed(terms: Sequence[tuple[np.ndarray, np.ndarray | int]]) -> Sparse:
    """Each term has some links, ascending, and what to add to them."""
    total = np.zeros(max((links[-1] + 1 for links, _ in terms if len(links)), default=0), np.int32)
    for links, amounts in terms:
        total[links] += amounts
    return Sparse(at := np.flatnonzero(total > 0), total[at])


class Division:
    """A job that comes or goes costs what it claims, however many others there are."""

    def __init__(self, link_count: int) -> None:
        self._tenants: dict[str, Tenant] = {}
        # The weight on each link: of all jobs, and of those that can start.
        self._totals = np.zeros((2, link_count), np.int64)
        self._largest: dict[bool, str] = {}
        self._job_shares: dict[str, np.ndarray] = {}
        self.changed = np.zeros(link_count, bool)  # set here, and cleared by whoever reads it

    def set(self, job: str, tenant: Tenant | None) -> bool:
        """Returns whether anything changed."""
        before = self._tenants.get(job)
        if before is tenant or (before and tenant and before.same_as(tenant)):
            return False
        if tenant:
            tenant.count_from(before)
        for sign, entry in ((-1, before), (1, tenant)):
            if entry:
                self._totals[: 1 + entry.can_start, entry.links] += sign * _units(entry)
                self.changed[entry.links] = True
        if tenant:
            self._tenants[job] = tenant
        else:
            del self._tenants[job]
        self._largest.clear()
        self._job_shares.clear()
        return True

    def largest(self, can_start: bool) -> str:
        """Among the jobs that count for one that can start, or cannot."""
        if can_start not in self._largest:
            jobs = ((-t.hosts, job) for job, t in self._tenants.items() if t.can_start >= can_start)
            self._largest[can_start] = min(jobs, default=(0, ""))[1]
        return self._largest[can_start]

    def shares(self, job: str, place: Place) -> tuple[np.ndarray, bool]:
        """Its share of each link, and whether it has siblings."""
        tenant = self._tenants[job]
        total, claim = self._totals[int(tenant.can_start)], tenant.claims[place]
        shares, others = np.zeros(len(total)), np.zeros(len(total), np.int32)
        if siblings := tenant.siblings.get(len(place[0])):
            others[siblings.at] = siblings.values
            others[claim] -= place in tenant.running
        if job == self.largest(tenant.can_start):
            shares[total == 0] = 1
            shares[tenant.links] = (total[tenant.links] == _units(tenant)) > others[tenant.links]
        shares[claim] = (_units(tenant) / total[claim] / (1 + others[claim])).clip(LEAST_SHARE)
        return shares, bool(siblings and others[siblings.at].any())

    def job_shares(self, job: str) -> np.ndarray:
        """The whole job's share of each link. Do not change it."""
        if job not in self._job_shares:
            tenant = self._tenants[job]
            total = self._totals[int(tenant.can_start)]
            shares = (total == 0) * float(job == self.largest(tenant.can_start))
            shares[tenant.links] = (_units(tenant) / total[tenant.links]).clip(LEAST_SHARE)
            self._job_shares[job] = shares
        return self._job_shares[job]

    def newcomers_shares(self, instead_of: str = "") -> np.ndarray:
        """What a job of weight 1 would get of each link, beside the jobs that can start."""
        others = self._totals[1].copy()
        if (own := self._tenants.get(instead_of)) and own.can_start:
            others[own.links] -= _units(own)
        return (WEIGHT_UNITS / (others + WEIGHT_UNITS)).clip(LEAST_SHARE)

    def has_company(self, job: str, place: Place) -> bool:
        """Whether another job, or a running group of any size in this one, claims its links."""
        tenant = self._tenants.get(job)
        if tenant is None or place not in tenant.claims:
            return False
        own = np.zeros(self._totals.shape[1], bool)
        own[tenant.claims[place]] = True
        others = (tenant.claims[other] for other in tenant.running if other != place)
        rivals = self._totals[int(tenant.can_start), own] > _units(tenant)
        return bool(rivals.any()) or any(own[links].any() for links in others)

    def least_share(self, job: str) -> float:
        """The whole job's share of its most contended link."""
        tenant = self._tenants[job]
        totals = self._totals[int(tenant.can_start), tenant.links]
        return _units(tenant) / int(totals.max(initial=_units(tenant)))


def _units(tenant: Tenant) -> int:
    return round(tenant.weight * WEIGHT_UNITS)


def buffer_shares(topology: Topology, shares: np.ndarray) -> np.ndarray:
    """The bytes of each host's relay buffer that go with these shares of the links into it.

    The part is rounded down to a power of two, so that few arrivals make it shrink.
    """
    global _latest_buffers
    known = _latest_buffers
    if not known or known[0] is not topology or known[1] is not shares:
        known = _latest_buffers = topology, shares, _buffer_shares(topology, shares)
    return known[2]


_latest_buffers: tuple[Topology, np.ndarray, np.ndarray] | None = None  # a joint job has one share


def _buffer_shares(topology: Topology, shares: np.ndarray) -> np.ndarray:
    hosts, nodes = len(topology.hosts), len(topology.names)
    own, whole = (np.bincount(topology.head, topology.rate * part, nodes) for part in (shares, 1))
    part = np.divide(own, whole, out=np.ones(nodes), where=own > 0)[:hosts]
    return (topology.relay_buffer * 2 ** np.floor(np.log2(part) + 1e-9)).astype(np.int64)


def with_buffer_shares(topology: Topology, shares: np.ndarray) -> Topology:
    return with_buffers(topology, buffer_shares(topology, shares))


def with_buffers(topology: Topology, buffers: np.ndarray) -> Topology:
    hosts = list(topology.hosts)
    divided = np.flatnonzero(buffers < topology.relay_buffer).tolist()
    for host in divided:
        hosts[host] = msgspec.structs.replace(hosts[host], relay_buffer_bytes=int(buffers[host]))
    return replace(topology, hosts=tuple(hosts)) if divided else topology
