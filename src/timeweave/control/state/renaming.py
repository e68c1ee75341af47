"""Keeps the cables that jobs avoid the same ones, when a new topology gives them other names."""

from __future__ import annotations

from msgspec.structs import replace

from timeweave.control.state.catalog import Catalog
from timeweave.control.state.job import Answer
from timeweave.control.state.records import Demand, Pin, Plan
from timeweave.model.recabling import InDoubt, Recabling


def follow_cables(catalog: Catalog, recabling: Recabling, old_file: str, new_file: str) -> None:
    """No job's are in doubt, or the topology would have been refused. An unused plan's may be."""

    def followed(demand: Demand) -> Demand:
        links = recabling.follow_all(demand.avoid_links)
        return (
            demand if set(links) == set(demand.avoid_links) else replace(demand, avoid_links=links)
        )

    def followed_plan(plan: Plan) -> Plan:
        if plan.named_on:
            return replace(plan, named_on="") if plan.named_on == new_file else plan
        try:
            demand = followed(plan.demand)
        except InDoubt:
            return replace(plan, named_on=old_file)
        return plan if demand is plan.demand else replace(plan, demand=demand)

    def followed_extent(extent: Demand | None) -> Demand | None:
        try:
            return extent and followed(extent)
        except InDoubt:
            return extent

    in_doubt = {key for key, plan in catalog.plans.items() if plan.named_on}
    renamed = {
        key: now for key, plan in catalog.plans.items() if (now := followed_plan(plan)) is not plan
    }
    for key in renamed:
        del catalog.plans[key]
    catalog.plans.update((plan.key, plan) for plan in renamed.values())

    def key_now(key: str) -> str:
        return renamed[key].key if key in renamed else key

    def followed_pin(pin: Pin) -> Pin:
        fit = pin.fit and replace(pin.fit, plan=key_now(pin.fit.plan))
        return replace(pin, plan=key_now(pin.plan), fit=fit)

    def followed_answer(answer: Answer) -> Answer:
        if in_doubt.isdisjoint(answer.plans):  # or else it keeps the names that they keep
            answer = replace(answer, extent=followed_extent(answer.extent))
        return replace(answer, plans=tuple(map(key_now, answer.plans)))

    for row, company in catalog.requests.items():
        demands, extent = tuple(map(followed, company.demands)), followed_extent(company.extent)
        catalog.requests[row] = replace(company, demands=demands, extent=extent)
    for row, revision in catalog.revisions.items():
        catalog.revisions[row] = replace(revision, answer=followed_answer(revision.answer))
    for name, job in catalog.jobs.items():
        pins = tuple(map(followed_pin, job.pins))
        catalog.jobs[name] = replace(job, answer=followed_answer(job.answer), pins=pins)
