"""Gives revisions to the jobs of stores up to format 4, which releases up to 0.6 wrote.

A job's present state becomes its latest revision. Each earlier version that it was given becomes
one too: whole if the store has an exact record of it, and otherwise with a `gap`.
"""

from __future__ import annotations

from collections import defaultdict
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from timeweave.control.state.catalog import JOB_PREFIX, Catalog
from timeweave.control.state.job import Answer, Company, Job, Request, Revision, extent_of, row_of
from timeweave.control.state.records import Demand, Pin, Plan
from timeweave.control.state.saving import PIECE_PREFIX, by_record, joined

MIGRATED_KEY, TO_REVISIONS = "jobs-migrated", b"5"  # release 0.6 wrote 1, and earlier ones nothing
ANSWER_PREFIX = "answers/"
UNLISTED = "an earlier release kept no list of its groups, if it had any"
OVERWRITTEN = "release 0.6 kept only a later submit that was given the same version"

T = TypeVar("T")


class OldAnswer(Answer, frozen=True):
    """Release 0.6 kept one for each version by which a job was known."""

    alone: bool = False  # its lead was pinned alone
    ambiguous: bool = False  # an earlier submit, with other groups, had its version too
    partial: bool = False  # this, or the next, if it came from release 0.5
    unlisted: bool = False


class OldRequest(msgspec.Struct, frozen=True):
    demand: Demand
    weight: float
    submitted_at: float
    company: Company | None = None


class OldJob(msgspec.Struct, frozen=True):
    """Releases up to 0.5 named only one of a job's plans."""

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
    wanted_company: Company | msgspec.UnsetType | None = msgspec.UNSET  # set by 0.5
    # Release 0.6 wrote a `Job`, but for these two.
    answer: OldAnswer = OldAnswer()
    earlier: OldAnswer = OldAnswer()


async def migrate_jobs(catalog: Catalog) -> None:
    """Call at the start of each term. All of its changes are stored together, or none."""
    store = catalog.store
    mark = await store.get(MIGRATED_KEY)
    if mark and mark.value == TO_REVISIONS:
        return
    olds = await _read(catalog, JOB_PREFIX, OldJob)
    answers = await _read(catalog, ANSWER_PREFIX, OldAnswer)
    doomed = [*await store.scan(ANSWER_PREFIX), *await store.scan(PIECE_PREFIX + ANSWER_PREFIX)]
    for entry in doomed:  # nothing waits from here on
        catalog.write(entry.key, None)
    catalog.write(MIGRATED_KEY, TO_REVISIONS)
    plans = sorted(catalog.plans.values(), key=lambda plan: plan.published_at)
    pasts: dict[str, list[OldAnswer]] = defaultdict(list)
    for row, answer in answers.items():
        pasts[row.rpartition("/")[0]].append(answer)
    if not mark:
        for name in {it.job for it in plans if it.acknowledged}.union(olds):
            olds[name], pasts[name] = _from_one_plan(catalog, name, olds.get(name), plans)
        catalog.acknowledge(plans)  # only a submit's first group was marked
    for name in sorted({*pasts, *olds}):
        _append_revisions(catalog, name, olds.get(name, OldJob()), pasts[name])


async def _read(catalog: Catalog, prefix: str, kind: type[T]) -> dict[str, T]:
    further = by_record(await catalog.store.scan(PIECE_PREFIX + prefix))
    return {
        entry.key.removeprefix(prefix): msgspec.msgpack.decode(
            joined([entry.value, *further.get(entry.key, ())]), type=kind
        )
        for entry in await catalog.store.scan(prefix)
    }


def _append_revisions(catalog: Catalog, name: str, old: OldJob, past: list[OldAnswer]) -> None:
    def age(answer: OldAnswer) -> tuple[int, float]:
        place = old.history.index(answer.version) if answer.version in old.history else -1
        return place, catalog.plans[answer.plans[answer.lead]].published_at

    job, revisions = catalog.jobs.get(name, Job()), []
    kept = [it for it in (*past, old.earlier) if it.plans and it.plans[it.lead] in catalog.plans]
    for answer in sorted((it for it in kept if it is not old.earlier), key=age):
        if answer.ambiguous:
            revisions.append(_revision(catalog, answer, OVERWRITTEN))
        revisions.append(_revision(catalog, answer))
    earlier = _revision(catalog, old.earlier) if old.earlier in kept else None
    if earlier and earlier not in revisions:
        revisions.append(earlier)
    if old.answer.plans:
        revisions = [it for it in revisions if it.answer != job.answer or it.gap == OVERWRITTEN]
        chosen = old.answer.alone or bool(job.pins and not job.answer.shape)
        revisions.append(Revision("upgrade", job.answer, job.answered.weight, chosen=chosen))
    numbers = {it.answer: catalog.revisions.append(name, it) for it in revisions}
    catalog.acknowledge(catalog.plans[key] for it in revisions for key in it.answer.plans)
    if old.answer.plans:
        previous = numbers[earlier.answer] if earlier else 0
        # `earlier` also moved at a new topology, and then no longer says what to undo.
        if earlier and not (job.pins or earlier.gap) and _is_replan(catalog, earlier.answer, job):
            previous = 0
        present = numbers[job.answer]
        catalog.put_job(name, replace(job, present_revision=present, previous_revision=previous))


def _is_replan(catalog: Catalog, answer: Answer, job: Job) -> bool:
    return catalog.company_of(answer) == catalog.company_of(job.answer)


def _revision(catalog: Catalog, old: OldAnswer, gap: str = "") -> Revision:
    if old.partial or old.unlisted:
        gap = gap or UNLISTED
    if gone := [key.partition("/")[0] for key in old.plans if key not in catalog.plans]:
        gap = gap or f"its version {gone[0]} has been collected"
    if gap:
        return Revision("upgrade", Answer((old.plans[old.lead],), old.shape), None, gap=gap)
    answer = Answer(*(getattr(old, field) for field in Answer.__struct_fields__))
    is_file = not (old.shape or catalog.plans[old.plans[0]].basis)  # the planner's have a basis
    return Revision("upgrade", answer, None, chosen=old.alone or is_file)


def _from_one_plan(
    catalog: Catalog, name: str, old: OldJob | None, plans: list[Plan]
) -> tuple[OldJob, list[OldAnswer]]:
    """Rewrite a job of a release up to 0.5. Returns it and its past as 0.6 would have them."""
    # Before 0.5 no job had groups. A removed job's release is not known.
    unlisted, old = not old or old.wanted_company is not msgspec.UNSET, old or OldJob()
    previous = old.previous or "".join(old.history[-2:-1])
    given: dict[str, list[Plan]] = defaultdict(list)
    for plan in plans:
        if plan.version in (*old.history, previous) or (plan.acknowledged and plan.job == name):
            given[plan.version].append(plan)
    past = {}
    for version, alike in given.items():
        own = [it for it in alike if it.job == name] or alike
        past[version] = OldAnswer((own[-1].key,), unlisted=unlisted or len(own) > 1)
    job, is_whole = _present(catalog, name, old, plans)
    catalog.put_job(name, job)
    answer = OldAnswer(job.answer.plans if is_whole else ())
    return replace(old, answer=answer, earlier=past.get(previous, OldAnswer())), [*past.values()]


def _company(old: Company | None, only: Demand) -> Company:
    if old is None or not old.shape:
        return Company("", (only,))
    return replace(old, extent=extent_of(old.demands))


def _present(catalog: Catalog, name: str, old: OldJob, stored: list[Plan]) -> tuple[Job, bool]:
    """The job, and whether each of its groups has a plan. If not, they are asked for again."""
    asked, answer, tag = list(old.accepted), Answer(), ""
    if old.wanted:
        wanted = old.wanted_company if isinstance(old.wanted_company, Company) else None
        asked.append(OldRequest(old.wanted, old.weight, old.submitted_at, wanted))
    weight, is_whole = old.answered_weight if old.wanted else old.weight, False
    if own := catalog.plans.get(old.plan):
        company = _company(old.company, own.demand)
        latest = {it.demand: it for it in stored} | {own.demand: own}
        plans, tag = [latest[it] for it in company.demands if it in latest], company.tag
        keys = tuple(it.key for it in plans)
        answer = Answer(keys, company.shape, plans.index(own), company.extent)
        if not (is_whole := len(plans) == len(company.demands)):
            asked.insert(0, OldRequest(own.demand, weight, old.submitted_at, company))
    requests: dict[str, Request] = {}
    for it in asked:
        company = _company(it.company, it.demand)
        catalog.requests[row_of(name, company.tag)] = company
        requests.pop(company.tag, None)
        requests[company.tag] = Request(company.tag, it.weight, it.submitted_at, promised=True)
    answered, pins = Request(tag, weight, old.submitted_at), (old.pin,) if old.pin else ()
    return Job(answer, answered, tuple(requests.values()), pins, old.history), is_whole
