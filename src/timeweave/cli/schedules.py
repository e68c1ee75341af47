"""`timeweave schedule`."""

from __future__ import annotations

from pathlib import Path
from urllib.parse import quote

import click

from timeweave.cli.options import FILE, PATH
from timeweave.cli.service import PLANNING_TIMEOUT_S, Service, milliseconds, on_service, table
from timeweave.errors import Unavailable
from timeweave.remote import admin
from timeweave.remote.connection import Refused


@click.group()
def schedule() -> None:
    """List, fetch, publish, roll back or collect schedules."""


@schedule.command("list")
@on_service()
def list_schedules(service: Service) -> None:
    """List the published versions, oldest first."""
    versions = service.call("GET", "/v1/schedules", into=list[admin.VersionInfo])
    headings = ["version", "job", "collective", "hosts", "size", "planned ms", "ratio", ""]
    rows = [
        [
            *(v.version, v.job, v.collective, v.hosts, "matrix" if v.size is None else v.size),
            *(milliseconds(v.finish_s), f"{v.ratio:.5g}"),
            ", ".join(["in use"] * v.in_use + ["fallback"] * v.fallback),
        ]
        for v in versions
    ]
    service.show(versions, table(headings, rows) if rows else "no versions")


@schedule.command()
@click.argument("version")
@click.option("-o", "--output", required=True, type=FILE)
@on_service()
def get(service: Service, version: str, output: Path) -> None:
    """Write a published version to a file."""
    from timeweave.model.documents import write_atomically
    from timeweave.model.schedule_file import version_of

    data = service.call("GET", f"/v1/schedules/{quote(version, safe='')}", into=bytes)
    if version_of(data) != version:
        raise Unavailable(f"what arrived is not version {version!r}")
    write_atomically(output, data)
    service.show({"version": version, "path": str(output)}, f"{version}: written to {output}")


@schedule.command()
@click.argument("plan", type=PATH)
@click.option("--job", "name", default="", help="Whose it is.  [default: the job on its hosts]")
@on_service(PLANNING_TIMEOUT_S)
def publish(service: Service, plan: Path, name: str) -> None:
    """Verify the schedule in PLAN against the cluster, and make it a job's version."""
    from timeweave.model.documents import naming, read_bytes

    with naming(plan):
        data = read_bytes(plan, admin.MAX_UPLOAD_BYTES)
    path = f"/v1/schedules?job={quote(name, safe='')}"
    service.show_job(service.call("POST", path, data, into=admin.JobInfo))


@schedule.command()
@click.argument("target")
@click.argument("version", required=False)
@click.option("--job", "name", default="", help="Whose.  [default: the job that has had it]")
@on_service(PLANNING_TIMEOUT_S)
def rollback(service: Service, target: str, version: str | None, name: str) -> None:
    """Return a job to an earlier version.

    TARGET is that version; or a job, which returns to VERSION or else to its previous one: the
    one from before the last submit, publish or `topology apply` that changed it. Repeating that
    goes no further.
    """
    jobs = {j.name: j for j in service.call("GET", "/v1/jobs", into=list[admin.JobInfo])}
    query = ""
    if version:
        name = target
    elif target in jobs:
        name, job, query = target, jobs[target], "?previous"
        # A controller of release 0.3 names none.
        if not (version := job.previous or "".join(job.history[-2:-1])):
            raise Refused(f"the job {target!r} has no earlier version")
    request, path = admin.Rollback(version or target, name), f"/v1/schedules/rollback{query}"
    now = service.call("POST", path, request, into=admin.JobInfo)
    if query and jobs[name].pin and _state_of(jobs[name]) == _state_of(now):
        click.echo(f"{name} is rolled back already: name a version to go further", err=True)
    service.show_job(now)


def _state_of(job: admin.JobInfo) -> tuple[str, set[str]]:
    return job.layout, {it.version for it in job.plans}


@schedule.command()
@click.argument("versions", nargs=-1)
@click.option("--keep", type=click.IntRange(0), default=0, help="Spare this many of the newest.")
@on_service()
def collect(service: Service, versions: tuple[str, ...], keep: int) -> None:
    """Delete these VERSIONS, or all that are not in use.

    With --keep and no VERSIONS, each job's previous versions stay too.
    """
    answer = service.call("POST", "/v1/schedules/collect", admin.Collect(list(versions), keep))
    service.show(answer, f"collected: {' '.join(answer['collected']) or 'nothing'}")
