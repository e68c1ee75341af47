"""Keeps the cables that jobs avoid the same ones, when a new topology gives them other names."""

from __future__ import annotations

from contextlib import suppress

from msgspec.structs import replace

from timeweave.control.state.catalog import Catalog
from timeweave.control.state.records import Demand
from timeweave.model.recabling import InDoubt, Recabling


def follow_cables(catalog: Catalog, recabling: Recabling) -> None:
    def followed(demand: Demand) -> Demand:
        with suppress(InDoubt):  # no job has it, or the topology would have been refused
            links = recabling.follow_all(demand.avoid_links)
            if set(links) != set(demand.avoid_links):
                return replace(demand, avoid_links=links)
        return demand

    renamed = {
        key: replace(plan, demand=demand)
        for key, plan in catalog.plans.items()
        if (demand := followed(plan.demand)) is not plan.demand
    }
    for key in renamed:
        del catalog.plans[key]
    catalog.plans.update((plan.key, plan) for plan in renamed.values())

    def key_now(key: str) -> str:
        return renamed[key].key if key in renamed else key

    for name, job in catalog.jobs.items():
        if pin := job.pin:
            fit = pin.fit and replace(pin.fit, plan=key_now(pin.fit.plan))
            pin = replace(pin, plan=key_now(pin.plan), fit=fit)
        wanted = job.wanted and followed(job.wanted)
        accepted = tuple(replace(it, demand=followed(it.demand)) for it in job.accepted)
        job = replace(job, wanted=wanted, accepted=accepted)
        catalog.jobs[name] = replace(job, plan=key_now(job.plan), pin=pin)
