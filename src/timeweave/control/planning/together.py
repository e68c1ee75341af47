"""The task with which a worker solves a batch."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from timeweave.control.planning.batches import Kind, go_together, kind_of, loads_of
from timeweave.control.planning.needs import Need
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import Basis, Plan
from timeweave.control.workers import tasks
from timeweave.errors import TimeweaveError


async def file_of(catalog: Catalog, plan: Plan | None, basis: Basis) -> bytes:
    """A running schedule, whose routes a replan keeps where it can. Empty if it is of no use."""
    if plan is None or plan.basis is None or plan.basis.topology != basis.topology:
        return b""
    try:
        return await catalog.blobs.get(plan.version)
    except TimeweaveError:
        return b""


class Batch:
    """Some needs of one job, with the cluster and the rest of the job as they were at its start."""

    def __init__(
        self,
        cluster: ClusterState,
        bases: Mapping[Need, Basis],
        starts: Mapping[Need, Plan | None],
        rooms: Mapping[Need, tuple[int, ...]],
        job: Sequence[Need],
    ) -> None:
        # In an order of their own, so that the same job gets the same versions.
        self.needs = sorted(bases, key=lambda it: (repr(kind_of(it.demand)), it.demand.hosts))
        self.bases, self._starts, self.rooms = bases, starts, rooms
        self._text, self._slowdown = cluster.text, cluster.settings.slowdown
        self.mends = all(it.is_broken_flow for it in bases)
        self._shunned = cluster.shunned_hosts()
        wiring, first = cluster.topology.wiring, next(iter(bases))
        replaced = {plan.demand for plan in starts.values() if plan}  # earlier generations' too
        others = (it for it in job if it not in bases and it.demand not in replaced)
        rest = (it for it in others if go_together(first, it))
        planned = (it for it in rest if it.plan and it.plan.facts.wiring == wiring)
        self._kept = loads_of(planned, len(cluster.factors))
        # Groups that came earlier were planned without these, and so for too much of the links.
        self.is_late = bool(self._kept) and not all(starts.values())

    async def task(self, catalog: Catalog, budget_s: float, second_look: bool) -> tasks.Together:
        kinds: dict[Kind, int] = {}
        for kind in (*self._kept, *(kind_of(need.demand) for need in self.needs)):
            kinds.setdefault(kind, len(kinds))

        async def call(need: Need) -> tasks.Call:
            demand = need.demand
            matrix = await catalog.blobs.get(demand.matrix) if demand.matrix else b""
            previous = await file_of(catalog, self._starts[need], self.bases[need])
            kind, need.weighed_copies = kinds[kind_of(demand)], need.copies
            return tasks.Call(demand, matrix, kind, previous, self.rooms[need], need.copies)

        spared = {host for basis in self.bases.values() for host in basis.no_relay}
        return tasks.Together(
            self._text,
            self._slowdown,
            replace(self.bases[self.needs[0]], no_relay=tuple(sorted(spared))),
            await asyncio.gather(*map(call, self.needs)),
            {kinds[kind]: load.tobytes() for kind, load in self._kept.items()},
            budget_s,
            second_look,
            self._shunned,
            self.mends,
        )
