"""`timeweave schedule`."""

from __future__ import annotations

import re
from pathlib import Path
from urllib.parse import quote

import click

from timeweave.cli.options import FILE, PATH
from timeweave.cli.service import PLANNING_TIMEOUT_S, Service, milliseconds, on_service, table
from timeweave.errors import Unavailable
from timeweave.remote import admin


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
@click.option("--to", type=int, metavar="N", help="The revision, from `job revisions`.")
@click.option("--job", "name", default="", help="Whose VERSION.  [default: the job that had it]")
@click.option("--alone", is_flag=True, help="Pin VERSION though its submit had other groups.")
@on_service(PLANNING_TIMEOUT_S)
def rollback(
    service: Service, target: str, version: str | None, to: int | None, name: str, alone: bool
) -> None:
    """Return the job TARGET to an earlier revision, or pin one stored schedule.

    With no --to, it undoes the last submit, publish or rollback that changed the job. Repeating
    that goes no further. To pin one schedule, name its VERSION, after the job or as the TARGET.
    """
    from timeweave.model.documents import require

    jobs = {j.name: j for j in service.call("GET", "/v1/jobs", into=list[admin.JobInfo])}
    if not version and target not in jobs and re.fullmatch("[0-9a-f]{16}", target):
        version = target
    else:
        require(name in ("", target), f"name one job, not {target!r} and {name!r}")
        name = target
    request = admin.Rollback(version or "", name, to, alone)
    now = service.call("POST", "/v1/schedules/rollback", request, into=admin.JobInfo)
    had = jobs.get(name)
    if (
        not version
        and to is None
        and had
        and had.returned_to == now.returned_to
        and not had.pending
    ):
        click.echo(f"{name} is rolled back already: use --to to go further", err=True)
    service.show_job(now)


@schedule.command()
@click.argument("versions", nargs=-1)
@click.option("--keep", type=click.IntRange(0), default=0, help="Spare this many of the newest.")
@on_service()
def collect(service: Service, versions: tuple[str, ...], keep: int) -> None:
    """Delete these VERSIONS, or all that are not in use.

    A revision goes with its versions. With no VERSIONS, each job's present revision stays, and
    with --keep its previous one too.
    """
    answer = service.call("POST", "/v1/schedules/collect", admin.Collect(list(versions), keep))
    service.show(answer, f"collected: {' '.join(answer['collected']) or 'nothing'}")
