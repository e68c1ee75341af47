"""Commands about a running cluster as a whole: `topology`, `drain` and `status`."""

from __future__ import annotations

from pathlib import Path
from urllib.parse import quote

import click
import msgspec

from timeweave.cli.jobs import jobs_table
from timeweave.cli.options import PATH
from timeweave.cli.service import Service, on_service
from timeweave.errors import Unavailable
from timeweave.model.hostlist import compress
from timeweave.remote import admin
from timeweave.remote.obstacles import advice
from timeweave.remote.release import RELEASE
from timeweave.report.health import describe_move, describe_port, describe_sick
from timeweave.report.why import NAMED, NOTABLE_S, NOTABLE_SHARE, describe_wait, duration, or_else


@click.group()
def topology() -> None:
    """Read or change the topology of a running service."""


@topology.command()
@click.option("--measured", is_flag=True, help="With today's rates, less dead and drained cables.")
@on_service()
def get(service: Service, measured: bool) -> None:
    """Print the cluster's topology.json."""
    from timeweave.cli import live_topology

    live = live_topology.fetch(service)
    text = live_topology.measured(live).to_json() if measured else bytes(live.topology)
    click.echo(msgspec.json.format(text, indent=1))


@topology.command()
@click.argument("file", metavar="TOPOLOGY", type=PATH)
@click.option("--check", is_flag=True, help="Change nothing; show where its addresses would start.")
@click.option("--address-base", default="", help="Where its routes' addresses start.")
@on_service()
def apply(service: Service, file: Path, check: bool, address_base: str) -> None:
    """Replace the cluster's hosts, links and rates. Running jobs move at a step boundary.

    With - for TOPOLOGY, it reads JSON from standard input.
    """
    from timeweave.model.topology_file import load_topology
    from timeweave.testbed.api import apply_topology

    new = load_topology("/dev/stdin" if str(file) == "-" else file)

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
    text = f"drained: {', '.join(now.hosts + now.switches + now.links) or 'nothing'}"
    if now.jobs:
        text += "\nstill have ranks on a drained host, until they move to a spare or end: "
        text += ", ".join(now.jobs)
    service.show(now, text)


def _rate_of(link: admin.MeasuredLink) -> str:
    share = link.measured_gbps / link.file_gbps
    age = "" if link.rated_s_ago is None else f" as rated {link.rated_s_ago:,.0f} s ago"
    return f"{link.name} at {share:.0%} of {link.file_gbps:g} Gb/s{age}"


def _notable(ranks: list[admin.LateRank]) -> list[admin.LateRank]:
    """Beside a step's planned time, and beside their job's latest rank."""
    latest_s = {it.job: it.late_s for it in reversed(ranks)}
    return [
        it
        for it in ranks
        if it.late_s > max(NOTABLE_SHARE * max(it.planned_s, latest_s[it.job]), NOTABLE_S)
    ]


def _lateness(it: admin.LateRank) -> str:
    words = (
        f"rank {it.rank} of {it.job} on {it.host} calls {duration(it.late_s)} after most "
        f"of {it.members or 'its group'}, in steps planned for {duration(it.planned_s)}"
    )
    if it.ended_s_ago is None:
        return f"late: {words}"
    return f"ended {it.ended_s_ago:.0f} s ago, was late: {words.replace(' calls ', ' called ')}"


def _release(name: str) -> str:
    return f"release {name or '0.2 or earlier'}"


@click.command()
@on_service(10.0)
def status(service: Service) -> None:
    """Show controllers, hosts, links, late ranks, jobs, versions and the planning queue."""
    now: admin.Status = service.call("GET", "/v1/status?bounds", into=admin.Status)
    healths, lines = [], []
    for index, address in enumerate(service.state.controllers):
        try:
            health = service.call("GET", "/v1/health", into=admin.Health, only=index, timeout_s=0.5)
        except Unavailable:
            health = admin.Health(False, index, None, "no answer")
        healths.append(health)
        role = health.detail or ("leads" if index == now.leader else "follows")
        known = health.release == RELEASE or health.detail == "no answer"
        other = "" if known else f", on {_release(health.release)}"
        lines.append(f"controller {index} at {address}: {role}{other}")
    if not now.revision:
        lines.append("the cluster has no topology yet: run `timeweave topology apply`")
    lines.append(f"hosts: {sum(h.state == 'live' for h in now.hosts)} live of {len(now.hosts)}")
    slow = [(k.name, _rate_of(k)) for k in now.links if k.measured_gbps < k.file_gbps]
    slow += [(name, f"{name} lately at {left:.0%}") for name, left in now.slowing_links.items()]
    listed = {
        "silent": [host.name for host in now.hosts if host.state == "silent"],
        "drained": now.drained_nodes + now.drained_links,
        "spares": [f"{compress(hosts)} for {job}" for job, hosts in now.spares.items()],
        "slow links": [words + or_else(now.twins.get(name, [])) for name, words in slow],
        "lossy links": [f"{name} loses {it:.1%}" for name, it in now.lossy_links.items()],
        "bad ports": [describe_port(port) for port in now.bad_ports],
        "faster links": [_rate_of(k) for k in now.links if k.measured_gbps > k.file_gbps],
        **{f"agents on {_release(it)}": on for it, on in now.releases.items() if it != RELEASE},
        "revoked": now.revoked,
        "grants that wait for `timeweave grants apply`": now.waiting_grants,
    }
    for title, names in listed.items():
        if names:
            more = f" and {len(names) - 12} more" if len(names) > 12 else ""
            lines.append(f"{title}: {', '.join(names[:12])}{more}")
    lines += [f"{line}." for line in advice(now.obstacles, "ECMP: ")]
    lines += map(describe_wait, now.waits[:NAMED])
    lines += map(describe_sick, now.sick_hosts[:NAMED])
    lines += map(describe_move, now.moves[-NAMED:])
    lines += map(_lateness, _notable(now.late_ranks)[:NAMED])
    lines += [
        f"versions: {now.versions} stored; fallbacks in use: {now.fallbacks}",
        f"queue: {now.queue.waiting} waiting, {now.queue.solving} solving, "
        f"{now.queue.unanswered} unanswered; {now.queue.workers} workers",
        "",
        jobs_table(now.jobs),
    ]
    service.show(msgspec.structs.asdict(now) | {"controllers": healths}, "\n".join(lines))
