"""Carries each pin over to a new topology, by verifying its schedule there."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable
from itertools import takewhile

from msgspec.structs import replace

from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import Basis, Fit, Pin, Plan
from timeweave.control.storage.files import Lost, NoSuchBlob
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool
from timeweave.errors import InputError, TimeweaveError

log = logging.getLogger(__name__)

CARRY_LIMIT_S = 300.0
RETRY_S = 5.0


async def carrying(
    catalog: Catalog, cluster: ClusterState, plan: Plan, since: str, basis: Basis | None
) -> tasks.Carry:
    """From the topology with the file `since` to that of this moment."""
    text, files = cluster.text, cluster.settings.files
    task = tasks.Carry(await catalog.blobs.get(plan.version), text, basis, plan.demand.avoid_links)
    if since:
        later = list(takewhile(since.__ne__, reversed(files)))
        with contextlib.suppress(Lost, NoSuchBlob):  # earlier releases did not keep them
            task.pinned_on = await catalog.blobs.get(since)
            task.since = [await catalog.blobs.get(file) for file in later[:0:-1]]
    return task


class Pins:
    def __init__(
        self, catalog: Catalog, cluster: ClusterState, pool: Pool, on_change: Callable[[], None]
    ) -> None:
        self._catalog, self._cluster, self._pool = catalog, cluster, pool
        self._on_change, self._due = on_change, asyncio.Event()

    def review(self) -> None:
        """Say that the topology has changed."""
        self._due.set()

    async def run(self) -> None:
        while True:
            self._due.clear()
            for name in list(self._catalog.jobs):
                for pin in self._pins_of(name):
                    self._forget_lost_fit(name, pin)
                for pin in self._pins_of(name):
                    if self._is_unsettled(name, pin):
                        await self._carry(name, pin)
                        self._on_change()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRY_S):
                    await self._due.wait()

    def _pins_of(self, name: str) -> tuple[Pin, ...]:
        return job.pins if (job := self._catalog.jobs.get(name)) else ()

    def _forget_lost_fit(self, name: str, pin: Pin) -> None:
        """A carried file that no disk has any more can be made again."""
        if not pin.fit or pin.fit.plan in ("", pin.plan):
            return
        if self._catalog.plans[pin.fit.plan].version in self._catalog.blobs.lost:
            self._record(name, pin, None)

    def _is_unsettled(self, name: str, pin: Pin) -> bool:
        fit = pin.on(self._cluster.file)
        return not (fit and fit.final) and pin in self._pins_of(name)

    async def _carry(self, name: str, pin: Pin) -> None:
        catalog, file = self._catalog, self._cluster.file
        pinned = catalog.plans[pin.plan]
        try:
            since = pin.basis.topology
            task = await carrying(catalog, self._cluster, pinned, since, pin.basis)
            carried = await self._pool.run(task, tasks.Carried, CARRY_LIMIT_S)
            basis = replace(carried.basis, topology=file)
            if not carried.schedule:
                self._record(name, pin, Fit(pin.plan, basis))
                return
            async with catalog.stored(carried.schedule) as version:
                size_bytes = len(carried.schedule)
                plan = replace(pinned, version=version, basis=None, facts=carried.facts)
                if self._is_unsettled(name, pin):
                    catalog.plans[plan.key] = replace(plan, size_bytes=size_bytes, verified_on=file)
                    self._record(name, pin, Fit(plan.key, basis))
        except TimeweaveError as error:
            log.warning("pin set aside", extra={"job": name, "error": str(error)})
            final = isinstance(error, InputError)
            self._record(name, pin, Fit("", Basis(file, b"", b""), str(error), final))

    def _record(self, name: str, pin: Pin, fit: Fit | None) -> None:
        """Unless the operator has chosen again meanwhile."""
        if job := self._catalog.jobs.get(name):
            pins = tuple(replace(it, fit=fit) if it == pin else it for it in job.pins)
            self._catalog.jobs[name] = replace(job, pins=pins)
