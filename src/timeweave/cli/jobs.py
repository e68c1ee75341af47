"""`timeweave job`."""

from __future__ import annotations

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import quote

import click
import msgspec

from timeweave.cli.options import PATH, note
from timeweave.cli.service import PLANNING_TIMEOUT_S, Service, milliseconds, on_service, table
from timeweave.errors import InputError
from timeweave.model.hostlist import compress, expand
from timeweave.remote import admin
from timeweave.remote.health import MoveRequest, Moving
from timeweave.remote.telemetry import shorten
from timeweave.report.health import describe_move

MOVING_TIMEOUT_S, MOVING_LOOK_S = 300.0, 0.25


def _job_path(name: str) -> str:
    if not name.strip("."):
        raise InputError(f"{name!r} is not a job's name")
    return f"/v1/jobs/{quote(name, safe='')}"


def _kind(plan: admin.PlanInfo) -> str:
    """A message runs on the schedule of an all-to-all of two ranks."""
    if plan.experts:
        return "dispatch, combine"
    return "send or all-to-all" if plan.ranks == 2 and plan.varying else plan.collective


def _notes(job: admin.JobInfo, plan: admin.PlanInfo) -> str:
    flags = {"fallback": plan.fallback, "pinned": plan.pinned, "replanning": not plan.current}
    words = [word for word, holds in flags.items() if holds]
    aside = job.pin_aside and f"its pin to {job.pin} is set aside: {job.pin_aside}"
    return ", ".join(filter(None, [*words, aside, plan.error]))


def jobs_table(jobs: Sequence[admin.JobInfo], alone: bool = False) -> str:
    """Unless `alone`, schedules that differ only in their hosts share the row of the slowest."""
    rows = []
    for job in jobs:
        alike = defaultdict(list)
        for number, plan in enumerate(job.plans):
            likeness = _kind(plan), plan.size, plan.ranks, _notes(job, plan), number * alone
            alike[likeness].append(plan)
        for (kind, size, ranks, notes, _), plans in alike.items():
            plan = max(plans, key=lambda plan: plan.finish_s or 0)
            others = sum(it.copies for it in plans) - 1
            hosts = shorten(plan.hosts) + (f" and {others} like it" if others else "")
            times = [plan.finish_s, plan.bound_s] + [plan.bound_alone_s] * alone
            whose = job.name + f" ({job.owner})" * bool(job.owner)
            owner = (whose, f"{job.weight:g}", f"{job.share:.0%}", job.groups)
            what = (kind, "matrix" if size is None else size, ranks, hosts, plan.version or "-")
            rows.append([*owner, *what, *map(milliseconds, times), notes])
    headings = ["job", "weight", "share", "groups", "collective", "size", "ranks", "hosts"]
    headings += ["version", "planned ms", "bound ms", *["alone ms"] * alone, ""]
    standings = [_standing(job) for job in jobs if job.links_s]
    return "\n".join([table(headings, rows), *standings]) if rows else "no jobs"


def _standing(job: admin.JobInfo) -> str:
    assert job.links_s and job.links_bound_s
    fallbacks = sum(plan.fallback for plan in job.plans)
    return (
        f"{job.name}: its fullest link needs {milliseconds(job.links_s)} ms, "
        f"{job.links_s / job.links_bound_s:.3f} times the links' bound of "
        f"{milliseconds(job.links_bound_s)} ms"
    ) + f"; {fallbacks} of its schedules are fallbacks" * bool(fallbacks)


@click.group()
def job() -> None:
    """Submit, move, inspect or remove a job."""


@job.command()
@click.argument("name")
@click.argument("workload_dir", type=PATH)
@click.option("--weight", type=click.FloatRange(1e-3, 1e3), help="Its claim on contended links.")
@click.option("--no-wait", is_flag=True, help="Return once the request is stored.")
@on_service(PLANNING_TIMEOUT_S)
def submit(
    service: Service, name: str, workload_dir: Path, weight: float | None, no_wait: bool
) -> None:
    """Plan and publish a schedule for the workload in WORKLOAD_DIR.

    Hosts are matched by name. The links and rates are the running cluster's. A second submit under
    one NAME replaces the job's workload, and moves no running launch.
    """
    from timeweave.control.state.demands import request_for, side_by_side
    from timeweave.model.mix import Mix
    from timeweave.model.topology_file import FILE_NAMES, decode_topology
    from timeweave.model.workload_file import avoided_pairs, load_calls, load_run

    cluster = service.call("GET", "/v1/topology", into=admin.LiveTopology)
    has_own = any((workload_dir / file).exists() for file in FILE_NAMES)
    topology = decode_topology(bytes(cluster.topology))
    workload = load_calls(workload_dir, None if has_own else topology)
    run = load_run(workload_dir, workload.topology)
    request = request_for(workload, topology, avoided_pairs(workload_dir))
    if run.side_by_side[1:]:
        request = side_by_side(request, workload.topology, run.side_by_side)
    request = msgspec.structs.replace(request, weight=weight or run.weight, wait=not no_wait)
    service.show_job(service.call("PUT", _job_path(name), request, into=admin.JobInfo))
    if isinstance(workload, Mix):
        from timeweave.plan.place.ordering import advice

        note(advice(workload))


@job.command()
@click.argument("name")
@click.argument("hosts", nargs=-1, required=True)
@click.option("--launch-id", default="", help="If several of the job's launches are on the hosts.")
@click.option("--no-wait", is_flag=True, help="Return once the order is stored.")
@on_service(MOVING_TIMEOUT_S)
def move(service: Service, name: str, hosts: Sequence[str], launch_id: str, no_wait: bool) -> None:
    """Hand the ranks that a running job has on HOSTS to its spares, with no failed step.

    HOSTS are names, or lists such as 'r0s[1-3]'. Other jobs stay on them.
    """
    named, due_s = (
        [it for each in hosts for it in expand(each)],
        time.monotonic() + service.timeout_s,
    )
    request = MoveRequest(named, launch_id)
    moving = service.call("POST", f"{_job_path(name)}/moves", request, into=Moving)
    path = f"/v1/moves?launch={quote(moving.launch, safe='')}"
    while not no_wait and (left := [m.host for m in moving.moves if m.host in named and not m.to]):
        if time.monotonic() > due_s:
            raise click.ClickException(
                f"{name} is still on {compress(left)} after {service.timeout_s:g} s. The order "
                "stands for an hour, and needs the end of a step and a spare that fits"
            )
        time.sleep(MOVING_LOOK_S)
        moving = service.call("GET", path, into=Moving)
    moves = [it for it in moving.moves if it.host in named]
    service.show(moves, "\n".join(map(describe_move, moves)))


@job.command()
@click.argument("name")
@on_service()
def remove(service: Service, name: str) -> None:
    """Forget a submitted job. Its groups that still run go on, with plans of their own."""
    service.call("GET", _job_path(name))  # names a misspelt job; removal itself may be repeated
    service.show(service.call("DELETE", _job_path(name)), f"{name}: removed")


@job.command()
@click.argument("name")
@on_service()
def revisions(service: Service, name: str) -> None:
    """List a job's submits, publishes and rollbacks, for `schedule rollback NAME --to N`."""
    found = service.call("GET", f"{_job_path(name)}/revisions", into=list[admin.RevisionInfo])
    headings = ["revision", "made (UTC)", "by", "version", "weight", "calls"]
    rows = list(map(_revision_row, found))
    service.show(found, table(headings, rows) if rows else "no revisions")


def _revision_row(revision: admin.RevisionInfo) -> list[object]:
    counts: Counter[str] = Counter()
    for call in revision.plans:
        size = "a matrix" if call.size is None else f"{call.size:,} bytes"
        hosts = f"{call.ranks} ranks" if revision.plans[1:] else shorten(call.hosts)
        counts[f"{call.collective} of {size} on {hosts}"] += call.copies
    calls = [f"{count} x " * (count > 1) + call for call, count in counts.items()]
    shown = "; ".join(calls[:3]) + f"; and {len(calls) - 3} more" * bool(calls[3:])
    made = revision.made_at and datetime.fromtimestamp(revision.made_at, UTC)
    return [
        revision.number,
        f"{made:%Y-%m-%d %H:%M:%S}" if made else "-",
        revision.kind + f" to {revision.returned_to}" * bool(revision.returned_to),
        revision.version,
        f"{revision.weight:g}" if revision.weight else "-",
        f"not whole, as {revision.gap}" if revision.gap else shown,
    ]


@job.command("list")
@on_service()
def list_jobs(service: Service) -> None:
    """List the submitted and the running jobs."""
    jobs = service.call("GET", "/v1/jobs", into=list[admin.JobInfo])
    service.show(jobs, jobs_table(jobs))


@job.command()
@click.argument("name")
@on_service(PLANNING_TIMEOUT_S)
def show(service: Service, name: str) -> None:
    """Show a job's schedules, with their bounds for its share and alone."""
    found = service.call("GET", f"{_job_path(name)}/bounds", into=admin.JobInfo)
    service.show(found, jobs_table([found], alone=True))
