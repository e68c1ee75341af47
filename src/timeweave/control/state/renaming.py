"""Keeps the cables that jobs avoid the same ones, when a new topology gives them other names."""

from __future__ import annotations

from msgspec.structs import replace

from timeweave.control.state.catalog import Catalog
from timeweave.control.state.records import Company, Demand, Plan
from timeweave.model.recabling import InDoubt, Recabling


def follow_cables(catalog: Catalog, recabling: Recabling, old_file: str, new_file: str) -> None:
    """No job's are in doubt, or the topology would have been refused. An unused plan's may be."""

    def followed(demand: Demand) -> Demand:
        links = recabling.follow_all(demand.avoid_links)
        return (
            demand if set(links) == set(demand.avoid_links) else replace(demand, avoid_links=links)
        )

    def followed_all(company: Company | None) -> Company | None:
        return company and replace(company, demands=tuple(map(followed, company.demands)))

    def followed_plan(plan: Plan) -> Plan:
        if plan.named_on:
            return replace(plan, named_on="") if plan.named_on == new_file else plan
        try:
            demand = followed(plan.demand)
        except InDoubt:
            return replace(plan, named_on=old_file)
        return plan if demand is plan.demand else replace(plan, demand=demand)

    renamed = {
        key: now for key, plan in catalog.plans.items() if (now := followed_plan(plan)) is not plan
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
        accepted = tuple(
            replace(it, demand=followed(it.demand), company=followed_all(it.company))
            for it in job.accepted
        )
        job = replace(job, wanted=wanted, accepted=accepted)
        company, wanted_company = map(followed_all, (job.company, job.wanted_company))
        job = replace(job, company=company, wanted_company=wanted_company)
        catalog.jobs[name] = replace(job, plan=key_now(job.plan), pin=pin)
