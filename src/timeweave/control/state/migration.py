"""Rewrites the jobs that releases up to 0.5 stored, which named only one of their plans."""

from __future__ import annotations

from math import inf

import msgspec
from msgspec.structs import replace

from timeweave.control.state.catalog import JOB_PREFIX, Catalog
from timeweave.control.state.job import Answer, Company, Job, Request, extent_of, row_of
from timeweave.control.state.records import Demand, Pin, Plan

MIGRATED_KEY = "jobs-migrated"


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
    wanted_company: Company | msgspec.UnsetType | None = msgspec.UNSET

    @property
    def knew_groups(self) -> bool:
        """Whether the release that wrote it did."""
        return self.wanted_company is not msgspec.UNSET


REMOVED = OldJob(wanted_company=None)


async def migrate_jobs(catalog: Catalog) -> None:
    """Read as a `Job`, an old record has neither an answer nor a request."""
    olds = {}
    for name in [name for name, job in catalog.jobs.items() if job.is_empty]:
        if entry := await catalog.store.get(JOB_PREFIX + name):
            olds[name] = msgspec.msgpack.decode(entry.value, type=OldJob)
    if not olds and await catalog.store.get(MIGRATED_KEY):
        return
    catalog.write(MIGRATED_KEY, b"1")
    plans = sorted(catalog.plans.values(), key=lambda plan: plan.published_at)
    for name in {it.job for it in plans if it.acknowledged}.union(olds):
        _note_history(catalog, name, olds.get(name, REMOVED), plans)
    for name, old in olds.items():
        catalog.put_job(name, _migrated(catalog, name, old, plans))
    catalog.acknowledge(plans)  # only a submit's first group was marked, so any may have been given


def _note_history(catalog: Catalog, name: str, old: OldJob, plans: list[Plan]) -> None:
    """Which versions had groups was not stored. So none may pass for the whole job.

    One is refused if the records suggest groups, as by a plan that no submit explains.
    """
    had = {*old.history, old.previous}
    given = [it for it in plans if it.version in had or (it.acknowledged and it.job == name)]
    demands = {it.demand for it in given}
    others = {it.demand for it in plans if it.job == name} - demands
    # Those are of its groups or its launches. A plain job's launches keep to its hosts.
    places = {frozenset(it.hosts) for it in demands}
    has_strays = any(not any(place.issuperset(it.hosts) for place in places) for it in others)
    names = {name, *(it.job for it in given)}  # a plan names only the first job that had it
    own = [it for it in plans if it.job in names and it.demand not in demands]
    later_groups = set(old.company.demands[1:] if old.company else ())
    for plan in (it for it in given if it.demand not in later_groups):
        is_part = bool(others) and any(set(plan.demand.hosts) < place for place in places)
        has_siblings = any(_may_be_beside(plan, it) for it in own)
        has_siblings |= plan.facts.joint
        partial = bool(old.company) or (old.knew_groups and (is_part or has_strays or has_siblings))
        if partial or old.knew_groups or plan.version in had:
            catalog.answers.note(
                name, Answer((plan.key,), partial=partial, unlisted=old.knew_groups)
            )


def _may_be_beside(first: Plan, other: Plan) -> bool:
    """A submit was answered once all groups had plans."""
    return other.published_at <= max(first.given_at, first.published_at)


def _latest(plans: list[Plan], own: Plan, company: Company, until: float = inf) -> list[Plan]:
    """For each group that had one by then."""
    latest = {it.demand: it for it in plans if it.published_at <= until} | {own.demand: own}
    return [latest[it] for it in company.demands if it in latest]


def _as_printed(plans: list[Plan], own: Plan, company: Company, present: Answer) -> Answer:
    """A group may have gone back to an earlier plan, so only one that had no other is known."""
    if not own.given_at:
        return present
    given = _latest(plans, own, company, own.given_at)
    earliest = _latest(plans[::-1], own, company, own.given_at)
    if given != earliest or len(given) < len(company.demands):
        return replace(present, partial=True)
    return replace(present, plans=tuple(it.key for it in given))


def _company(old: Company | None, only: Demand) -> Company:
    if old is None or not old.shape:
        return Company("", (only,))
    return replace(old, extent=extent_of(old.demands))


def _migrated(catalog: Catalog, name: str, old: OldJob, stored: list[Plan]) -> Job:
    asked, answer, tag = list(old.accepted), Answer(), ""
    if old.wanted:
        wanted = old.wanted_company if isinstance(old.wanted_company, Company) else None
        asked.append(OldRequest(old.wanted, old.weight, old.submitted_at, wanted))
    weight = old.answered_weight if old.wanted else old.weight
    if own := catalog.plans.get(old.plan):
        company = _company(old.company, own.demand)
        plans, tag = _latest(stored, own, company), company.tag
        lead = plans.index(own)
        answer = Answer(
            tuple(it.key for it in plans), company.shape, lead, company.extent, lead > 0
        )
        catalog.answers.note(name, _as_printed(stored, own, company, answer), bool(own.given_at))
        if len(plans) < len(company.demands):
            asked.insert(0, OldRequest(own.demand, weight, old.submitted_at, company))
    requests: dict[str, Request] = {}
    for it in asked:
        company = _company(it.company, it.demand)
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
        Answer((previous,) if previous else (), partial=partial, unlisted=old.knew_groups),
    )
