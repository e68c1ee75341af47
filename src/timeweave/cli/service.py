"""Commands for a running service: `job`, `schedule`, `topology`, `drain` and `status`."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

import click
import msgspec

from timeweave.errors import InputError, Unavailable
from timeweave.remote import admin
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.statedir import StateDir

Call = Callable[..., Any]
PLANNING_TIMEOUT_S = 300.0

state_option = click.option(
    "--dir",
    "state_dir",
    required=True,
    envvar="TIMEWEAVE_DIR",
    type=click.Path(file_okay=False, path_type=Path),
    help="The cluster's folder, from `timeweave up` or `timeweave init`.",
)


class Service:
    """What each of these commands is given: the controllers, and a way to print."""

    def __init__(self, state_dir: Path, as_json: bool, timeout_s: float) -> None:
        self.state, self._as_json = StateDir(state_dir), as_json
        self.controllers = Controllers(self.state, outside=True)
        self.call: Call = functools.partial(self.controllers.call, timeout_s=timeout_s)

    def show(self, answer: object, text: str) -> None:
        click.echo(msgspec.json.encode(answer).decode() if self._as_json else text)

    def show_job(self, job: admin.JobInfo) -> None:
        label = ", a fallback until the planner has time" if job.fallback else ""
        self.show(job, f"{job.name}: " + ("accepted" if job.pending else job.version + label))


def on_service(timeout_s: float = 30.0) -> Callable[[Callable[..., None]], Callable[..., None]]:
    def decorate(command: Callable[..., None]) -> Callable[..., None]:
        @state_option
        @click.option("--json", "as_json", is_flag=True, help="Print JSON.")
        @click.option(
            "--timeout",
            type=click.FloatRange(0, 86400, min_open=True),
            default=timeout_s,
            show_default=True,
            help="Seconds to wait for the controllers.",
        )
        @functools.wraps(command)
        def run(state_dir: Path, as_json: bool, timeout: float, **arguments: Any) -> None:
            service = Service(state_dir, as_json, timeout)
            with contextlib.closing(service.controllers):
                command(service, **arguments)

        return run

    return decorate


def _job_path(name: str) -> str:
    if not name.strip("."):
        raise InputError(f"{name!r} is not a job's name")
    return f"/v1/jobs/{quote(name, safe='')}"


def _table(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    cells = [[str(cell) for cell in row] for row in (headings, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def _milliseconds(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds * 1e3:,.3f}"


def _jobs_table(jobs: Sequence[admin.JobInfo], alone: bool = False) -> str:
    rows = []
    for job in jobs:
        for plan in job.plans:
            flags = {
                "fallback": plan.fallback,
                "pinned": job.pinned,
                "replanning": not plan.current,
            }
            notes = [word for word, holds in flags.items() if holds] + [plan.error] * bool(
                plan.error
            )
            size = "matrix" if plan.size is None else plan.size
            times = [plan.finish_s, plan.bound_s] + [plan.bound_alone_s] * alone
            owner = (job.name, f"{job.weight:g}", f"{job.share:.0%}", job.groups)
            what = (plan.collective, size, plan.version or "-")
            rows.append([*owner, *what, *map(_milliseconds, times), ", ".join(notes)])
    headings = ["job", "weight", "share", "groups", "collective", "size", "version", "planned ms"]
    return _table([*headings, "bound ms", *["alone ms"] * alone, ""], rows) if rows else "no jobs"


@click.group()
def job() -> None:
    """Submit, reshape or remove a job."""


@job.command()
@click.argument("name")
@click.argument("workload_dir", type=click.Path(path_type=Path))
@click.option("--weight", type=click.FloatRange(1e-3, 1e3), help="Its claim on contended links.")
@click.option("--no-wait", is_flag=True, help="Return once the request is stored.")
@on_service(PLANNING_TIMEOUT_S)
def submit(
    service: Service, name: str, workload_dir: Path, weight: float | None, no_wait: bool
) -> None:
    """Plan and publish a schedule for the workload in WORKLOAD_DIR. The same NAME reshapes.

    Hosts are matched by name. The links and rates are the running cluster's.
    """
    from timeweave.control.demands import demand_of
    from timeweave.model.topology_file import FILE_NAMES, decode_topology
    from timeweave.model.workload_file import load_run, load_workload
    from timeweave.remote.messages import Cluster

    cluster = service.call("GET", "/v1/cluster", into=Cluster)
    has_own = any((workload_dir / file).exists() for file in FILE_NAMES)
    topology = None if has_own else decode_topology(bytes(cluster.topology))
    workload = load_workload(workload_dir, topology)
    stated = load_run(workload_dir, workload.topology).weight
    demand, matrix = demand_of(workload)
    fields: dict[str, Any] = msgspec.structs.asdict(demand) | {"matrix": matrix or None}
    weight = weight or (stated if stated != 1 else None)
    request = admin.JobRequest(**fields, weight=weight, wait=not no_wait)
    service.show_job(service.call("PUT", _job_path(name), request, into=admin.JobInfo))


@job.command()
@click.argument("name")
@on_service()
def remove(service: Service, name: str) -> None:
    """Forget a submitted job. Its groups that still run go on, with plans of their own."""
    service.call("GET", _job_path(name))  # names a misspelt job; removal itself may be repeated
    service.show(service.call("DELETE", _job_path(name)), f"{name}: removed")


@job.command("list")
@on_service()
def list_jobs(service: Service) -> None:
    """List the submitted and the running jobs."""
    jobs = service.call("GET", "/v1/jobs", into=list[admin.JobInfo])
    service.show(jobs, _jobs_table(jobs))


@job.command()
@click.argument("name")
@on_service(PLANNING_TIMEOUT_S)
def show(service: Service, name: str) -> None:
    """Show a job's schedules, with their bounds for its share and alone."""
    found = service.call("GET", f"{_job_path(name)}/bounds", into=admin.JobInfo)
    service.show(found, _jobs_table([found], alone=True))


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
            *(_milliseconds(v.finish_s), f"{v.ratio:.5g}"),
            ", ".join(["in use"] * v.in_use + ["fallback"] * v.fallback),
        ]
        for v in versions
    ]
    service.show(versions, _table(headings, rows) if rows else "no versions")


@schedule.command()
@click.argument("version")
@click.option("-o", "--output", required=True, type=click.Path(dir_okay=False, path_type=Path))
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
@click.argument("plan", type=click.Path(path_type=Path))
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
@click.option("--job", "name", default="", help="Whose.  [default: the job that it was made for]")
@on_service(PLANNING_TIMEOUT_S)
def rollback(service: Service, target: str, version: str | None, name: str) -> None:
    """Return a job to an earlier version.

    TARGET is that version; or a job, which returns to VERSION or else to its previous one.
    """
    jobs = {j.name: j for j in service.call("GET", "/v1/jobs", into=list[admin.JobInfo])}
    if version:
        name = target
    elif target in jobs:
        if len(jobs[target].history) < 2:
            raise Refused(f"the job {target!r} has no earlier version")
        name, version = target, jobs[target].history[-2]
    request = admin.Rollback(version or target, name)
    service.show_job(service.call("POST", "/v1/schedules/rollback", request, into=admin.JobInfo))


@schedule.command()
@click.argument("versions", nargs=-1)
@click.option("--keep", type=click.IntRange(0), default=0, help="Spare this many of the newest.")
@on_service()
def collect(service: Service, versions: tuple[str, ...], keep: int) -> None:
    """Delete these VERSIONS, or all that are not in use."""
    answer = service.call("POST", "/v1/schedules/collect", admin.Collect(list(versions), keep))
    service.show(answer, f"collected: {' '.join(answer['collected']) or 'nothing'}")


@click.group()
def topology() -> None:
    """Change the topology of a running service."""


@topology.command()
@click.argument("file", metavar="TOPOLOGY", type=click.Path(path_type=Path))
@click.option("--check", is_flag=True, help="Change nothing; show where its addresses would start.")
@click.option("--address-base", default="", help="Where its routes' addresses start.")
@on_service()
def apply(service: Service, file: Path, check: bool, address_base: str) -> None:
    """Replace the cluster's hosts, links and rates. Running jobs move at a step boundary."""
    from timeweave.model.topology_file import load_topology
    from timeweave.testbed.api import apply_topology

    new = load_topology(file)

    def put(base: str, flag: str = "") -> admin.Applied:
        path = f"/v1/topology?address_base={quote(base, safe='')}{flag}"
        return service.call("PUT", path, new.to_json(), into=admin.Applied)

    answer = put(address_base, "&check")
    if not check:
        with apply_topology(service.state.path, new) as testbed_base:
            answer = put(testbed_base or address_base)
    addresses = f", addresses from {answer.address_base}" if answer.address_base else ""
    outcome = "can be applied" if check else f"revision {answer.revision}"
    service.show(answer, f"{outcome}: {len(new.hosts)} hosts{addresses}")


@click.command()
@click.argument("target", metavar="HOST_OR_LINK")
@click.option("--undo", is_flag=True, help="Put it back into service.")
@on_service()
def drain(service: Service, target: str, undo: bool) -> None:
    """Take a host, a switch or a link out of new schedules, and move running jobs off it.

    A link is written A:B, or as its index in the topology's `links`.
    """
    now = service.call("POST", "/v1/drains", admin.Drain(target, undo), into=admin.Drained)
    text = f"drained: {', '.join(now.hosts + now.links) or 'nothing'}"
    if now.jobs:
        text += f"\nstill have ranks on a drained host, until reshaped: {', '.join(now.jobs)}"
    service.show(now, text)


@click.command()
@on_service(10.0)
def status(service: Service) -> None:
    """Show controllers, hosts, slow links, jobs, versions and the planning queue."""
    now: admin.Status = service.call("GET", "/v1/status", into=admin.Status)
    healths, lines = [], []
    for index, address in enumerate(service.state.controllers):
        try:
            health = service.call("GET", "/v1/health", into=admin.Health, only=index, timeout_s=0.5)
        except Unavailable:
            health = admin.Health(False, index, None, "no answer")
        healths.append(health)
        role = health.detail or ("leads" if index == now.leader else "follows")
        lines.append(f"controller {index} at {address}: {role}")
    lines.append(f"hosts: {sum(h.state == 'live' for h in now.hosts)} live of {len(now.hosts)}")
    listed = {
        "silent": [host.name for host in now.hosts if host.state == "silent"],
        "drained": [host.name for host in now.hosts if host.state == "drained"] + now.drained_links,
        "slow links": [f"{link.name} at {link.factor:.0%}" for link in now.slow_links],
    }
    for title, names in listed.items():
        if names:
            more = f" and {len(names) - 12} more" if len(names) > 12 else ""
            lines.append(f"{title}: {', '.join(names[:12])}{more}")
    lines += [
        f"versions: {now.versions} stored; fallbacks in use: {now.fallbacks}",
        f"queue: {now.queue.waiting} waiting, {now.queue.solving} solving, "
        f"{now.queue.unanswered} unanswered; {now.queue.workers} workers",
        "",
        _jobs_table(now.jobs),
    ]
    service.show(msgspec.structs.asdict(now) | {"controllers": healths}, "\n".join(lines))
