"""Plan a small job on the part of its cluster that it needs, so that the cost follows the job.

The first part holds the job's hosts and the switches on the routes between them. Other hosts join
as relays only if that part cannot serve the job, or if its bound is worse than the whole cluster's.
The schedule's certificate always holds for the whole cluster.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import chain

import numpy as np

from timeweave.errors import InputError
from timeweave.model.experts import Rule
from timeweave.model.part import Part
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Switch, Topology
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.plan.build import busiest_ports
from timeweave.plan.options import Options
from timeweave.plan.trunks import trunks_among
from timeweave.verify.bound import transfer_bound

Planner = Callable[[Workload, Options], Schedule]
Prover = Callable[[Workload, Options], np.ndarray]

SPARE_HOSTS = 16  # a job is small if the cluster has this many beyond twice its own
CLOSE_ENOUGH = 1.01  # a part whose bound is within this of the cluster's is large enough
EXACT = 1.001  # and a part's prices that hold this well for the cluster need no more work
CHEAP_HOSTS = 512  # a part grows to this many hosts, or to this many for each of the job's:
RELAYS_A_HOST = 8
ROUNDS = (1, 4, 16, 64)  # of the search for relays, after which a part is tried
SOURCES_A_ROUND = 16  # after the first, in which every host looks for its paths
RELAY_COST = 4.0  # of a link out of another job's host, in links


def is_small(workload: Workload) -> bool:
    topology = workload.topology
    is_whole = not isinstance(topology, Part)
    return is_whole and len(topology.hosts) >= 2 * len(workload.hosts) + SPARE_HOSTS


def plan_nearby(
    workload: Workload, options: Options, planner: Planner, prover: Prover, hurried: bool = False
) -> Schedule:
    """`planner`'s schedule on the first part that is large enough or, if `hurried`, that serves."""
    if not is_small(workload) or workload.moves_nothing:
        return planner(workload, options)
    parts = _growing_parts(workload, options.previous, hurried)
    proofs = _Proofs(workload, lambda near: prover(near, options.leaving(0, share=0.3)))
    chosen = [] if hurried else _improving(parts, proofs, options)
    if (schedule := _first_served(chain(reversed(chosen), parts), options, planner)) is None:
        return planner(workload, options)  # which will usually say why there is none
    proofs.offer(schedule.workload, schedule.certificate)
    return replace(_lifted(schedule, workload), certificate=proofs.best)


class _Proofs:
    """The certificate with the highest bound for the whole cluster, so far."""

    def __init__(self, workload: Workload, prover: Callable[[Workload], np.ndarray]) -> None:
        self.workload, self.prover = workload, prover
        self.priced = workload.collective == "all-to-all"
        self.best = busiest_ports(workload) if self.priced else prover(workload)
        self.bound_s = transfer_bound(workload, self.best)

    def offer(self, near: Workload, certificate: np.ndarray) -> None:
        """Links outside a part are free. A part's cut is no use, since the whole's is known."""
        if not self.priced:
            return
        price, part = certificate, near.topology
        if isinstance(part, Part):
            price = np.zeros(len(self.workload.rate))
            price[part.whole_link] = certificate
        if (bound_s := transfer_bound(self.workload, price)) > self.bound_s:
            self.best, self.bound_s = price, bound_s


def _improving(parts: Iterator[Workload], proofs: _Proofs, options: Options) -> list[Workload]:
    """Parts that each have a lower bound than the one before, up to one that is large enough."""
    chosen: list[Workload] = []
    least_s = np.inf
    for near in parts:
        certificate = proofs.prover(near)
        near_s = transfer_bound(near, certificate)
        proofs.offer(near, certificate)
        if proofs.priced and not chosen and proofs.bound_s * EXACT < near_s:
            proofs.offer(proofs.workload, proofs.prover(proofs.workload))
        if near_s * CLOSE_ENOUGH < least_s:
            chosen, least_s = [*chosen, near], near_s
        if least_s <= proofs.bound_s * CLOSE_ENOUGH or options.expired():
            break
    return chosen


def serving_part(workload: Workload) -> Workload:
    """The workload on few hosts that join its own, unless the whole cluster is cheap enough."""
    if not is_small(workload) or len(workload.in_job) <= CHEAP_HOSTS:
        return workload
    return next(_growing_parts(workload, None, hurried=True), workload)


def _first_served(parts: Iterator[Workload], options: Options, planner: Planner) -> Schedule | None:
    for near in parts:
        with suppress(InputError):
            return planner(near, replace(options, previous=_narrowed(options.previous, near)))
    return None


def with_outsiders_as_switches(workload: Workload) -> Workload:
    """The same links, on which prices prove the same bound, with only the job's hosts as hosts."""
    if not is_small(workload):
        return workload
    topology, hosts = workload.topology, workload.hosts
    outside = np.flatnonzero(~workload.in_job).tolist()
    closed = [host for host in workload.no_relay if not workload.in_job[host]]
    barred = {*workload.avoid_links, *np.flatnonzero(np.isin(topology.tail, closed)).tolist()}
    switches = (*(Switch(topology.names[host]) for host in outside), *topology.switches)
    return replace(
        workload,
        topology=Topology(tuple(topology.hosts[host] for host in hosts), topology.links, switches),
        hosts=tuple(range(len(hosts))),
        avoid_links=tuple(sorted(barred)),
        no_relay=tuple(np.flatnonzero(~workload.may_relay[list(hosts)]).tolist()),
    )


def _growing_parts(
    workload: Workload, previous: Schedule | None, hurried: bool
) -> Iterator[Workload]:
    """The workload on ever more hosts, wherever they join all those that must talk."""
    topology, hosts, tried = workload.topology, workload.in_job.copy(), 0
    if previous and previous.workload.topology.wiring == topology.wiring:
        hosts[topology.tail[previous.route_links[previous.route_offsets[:-1]]]] = True
    most = max(CHEAP_HOSTS, RELAYS_A_HOST * len(workload.hosts))
    for relays in chain([hosts], _relays(workload) if hurried or len(hosts) > most else ()):
        hosts = hosts | relays
        if hosts.sum() > tried:
            tried = hosts.sum()
            try:
                near = _within(workload, hosts)
            except InputError:
                continue
            yield near
            if tried > most:
                return
    if len(hosts) <= most:
        yield workload


def _relays(workload: Workload) -> Iterator[np.ndarray]:
    """The hosts on the job's shortest paths so far, as the busiest links grow longer each round."""
    from scipy.sparse import csr_array  # slow to import, and most small jobs never come here
    from scipy.sparse.csgraph import dijkstra

    topology, members = workload.topology, np.array(workload.hosts)
    nodes, count = len(topology.names), len(topology.hosts)
    passes = ~np.pad(~workload.may_relay | (topology.relay_buffer == 0), (0, nodes - count))
    outside = np.pad(~workload.in_job, (0, nodes - count))
    usable = (workload.rate > 0) & (passes | ~outside)[topology.tail]
    arcs, arc_of = np.unique((topology.tail * nodes + topology.head)[usable], return_inverse=True)
    (tail, head), rate = np.divmod(arcs, nodes), np.bincount(arc_of, workload.rate[usable])
    # A member that must not relay is so dear to leave that only its own bytes do.
    length = np.where(outside[tail], RELAY_COST, 1.0) / rate + ~passes[tail] * (1e6 / rate.min())
    used, rng = np.zeros(nodes, bool), np.random.default_rng(0)
    for number in range(1, ROUNDS[-1] + 1):
        graph, load = csr_array((length, (tail, head)), (nodes, nodes)), np.zeros(len(arcs))
        sources = rng.permutation(members)[: SOURCES_A_ROUND if number > 1 else None]
        for batch in np.array_split(sources, -(-len(sources) // SOURCES_A_ROUND)):
            before = dijkstra(graph, indices=batch, return_predecessors=True)[1].astype(np.int64)
            row, node = np.repeat(np.arange(len(batch)), len(members)), np.tile(members, len(batch))
            while (going := before[row, node] >= 0).any():
                row, node = row[going], node[going]
                np.add.at(load, np.searchsorted(arcs, before[row, node] * nodes + node), 1)
                node = before[row, node]
        used[head[load > 0]] = True
        length *= 1 + passes[tail] * load / rate / ((load / rate).max() or 1)
        if number in ROUNDS:
            yield used[:count]


def _within(workload: Workload, hosts: np.ndarray) -> Workload:
    """The workload on these hosts, and the switches on the routes between them."""
    topology, count = workload.topology, len(hosts)
    kept = np.pad(hosts, (0, len(topology.switches)))
    edges = np.unique(topology.head[kept[topology.tail] & (topology.head >= count)])
    kept[edges] = kept[topology.head[trunks_among(topology, edges, edges).links]] = True
    part, number = Part.of(topology, kept), np.cumsum(kept) - 1
    return check_workload(
        replace(
            workload,
            topology=part,
            hosts=tuple(number[list(workload.hosts)].tolist()),
            avoid_links=tuple(
                np.flatnonzero(np.isin(part.whole_link, workload.avoid_links)).tolist()
            ),
            no_relay=tuple(number[:count][hosts & ~workload.may_relay].tolist()),
            rule=workload.rule and Rule(workload.rule.domains),
        )
    )


def _lifted(schedule: Schedule, workload: Workload) -> Schedule:
    """In the whole cluster's numbers, but for the certificate."""
    part = schedule.workload.topology
    if not isinstance(part, Part):
        return schedule
    number = np.append(part.nodes, -1)
    return replace(
        schedule,
        workload=workload.costed_like(schedule.workload),
        chunk_origin=number[schedule.chunk_origin],
        chunk_target=number[schedule.chunk_target],
        route_links=part.whole_link[schedule.route_links],
    )


def _narrowed(previous: Schedule | None, near: Workload) -> Schedule | None:
    """A running all-to-all in the part's numbers, if it lies within the part."""
    part = near.topology
    if previous is None or not isinstance(part, Part):
        return previous
    before = previous.workload
    fits = (
        before.collective == "all-to-all"
        and before.topology.wiring == part.whole.wiring
        and np.isin(previous.route_links, part.whole_link).all()
        and np.isin(before.hosts, part.nodes).all()
    )
    if not fits:
        return None
    return replace(
        previous,
        workload=near,
        chunk_origin=np.searchsorted(part.nodes, previous.chunk_origin),
        chunk_target=np.searchsorted(part.nodes, previous.chunk_target),
        route_links=np.searchsorted(part.whole_link, previous.route_links),
        certificate=previous.certificate[part.whole_link],
    )
