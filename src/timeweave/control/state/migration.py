"""Rewrites the jobs that releases up to 0.5 stored, which named only one of their plans."""

from __future__ import annotations

import msgspec

from timeweave.control.state.catalog import JOB_PREFIX, Catalog
from timeweave.control.state.job import Answer, Company, Job, Request, row_of
from timeweave.control.state.records import Demand, Pin, Plan


class OldRequest(msgspec.Struct, frozen=True):
    demand: Demand
    weight: float
    submitted_at: float
    company: Company | None = None


class OldJob(msgspec.Struct, frozen=True):
    weight: float = 1.0
    plan: str = ""
    wanted: Demand | None = None
    pin: Pin | None = None
    history: tuple[str, ...] = ()
    submitted_at: float = 0.0
    answered_weight: float = 1.0
    previous: str = ""
    accepted: tuple[OldRequest, ...] = ()
    company: Company | None = None
    wanted_company: Company | None = None


async def migrate_jobs(catalog: Catalog) -> None:
    """Read as a `Job`, an old record has neither an answer nor a request."""
    olds = {}
    for name in [name for name, job in catalog.jobs.items() if job.is_empty]:
        if entry := await catalog.store.get(JOB_PREFIX + name):
            olds[name] = msgspec.msgpack.decode(entry.value, type=OldJob)
    plans = sorted(catalog.plans.values(), key=lambda plan: plan.published_at) if olds else []
    latest = {plan.demand: plan for plan in plans}
    for name, old in olds.items():
        _note_history(catalog, name, old, plans)
        catalog.put_job(name, _migrated(catalog, name, old, latest))


def _note_history(catalog: Catalog, name: str, old: OldJob, plans: list[Plan]) -> None:
    """Which versions had groups was not stored. One that may have must not pass for the job."""
    given = {it.version: it for it in plans if it.version in (*old.history, old.previous)}
    demands, own = {it.demand for it in given.values()}, catalog.plans.get(old.plan)
    others = [it for it in plans if it.job == name and it.demand not in demands]
    for version, plan in given.items():
        if old.company and plan.demand in old.company.members:
            continue
        is_smaller = own is not None and set(plan.demand.hosts) < set(own.demand.hosts)
        partial = bool(old.company or (others and is_smaller))
        catalog.answers[row_of(name, version)] = Answer((plan.key,), partial=partial)
        catalog.acknowledge(others if partial else ())  # any may have been given out
    catalog.acknowledge(others if old.company else ())


def _migrated(catalog: Catalog, name: str, old: OldJob, latest: dict[Demand, Plan]) -> Job:
    asked, answer, tag = list(old.accepted), Answer(), ""
    if old.wanted:
        asked.append(OldRequest(old.wanted, old.weight, old.submitted_at, old.wanted_company))
    weight = old.answered_weight if old.wanted else old.weight
    if own := catalog.plans.get(old.plan):
        company = old.company or Company("", (own.demand,))
        found = [own if it == own.demand else latest.get(it) for it in company.demands]
        plans, tag = [plan for plan in found if plan], company.tag
        answer = Answer(tuple(plan.key for plan in plans), company.shape, plans.index(own))
        catalog.acknowledge(plans)
        if not answer.lead:
            catalog.answers[row_of(name, answer.version)] = answer
        if not all(found):
            asked.insert(0, OldRequest(own.demand, weight, old.submitted_at, company))
    requests: dict[str, Request] = {}
    for it in asked:
        company = it.company or Company("", (it.demand,))
        catalog.requests[row_of(name, company.tag)] = company
        requests.pop(company.tag, None)
        requests[company.tag] = Request(company.tag, it.weight, it.submitted_at, promised=True)
    previous = old.previous or "".join(old.history[-2:-1])
    partial = bool(old.company) or catalog.answers.get(row_of(name, previous), Answer()).partial
    return Job(
        answer,
        Request(tag, weight, old.submitted_at),
        tuple(requests.values()),
        (old.pin,) if old.pin else (),
        old.history,
        Answer((previous,) if previous else (), partial=partial),
    )
