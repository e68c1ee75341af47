"""`timeweave survey`."""

from __future__ import annotations

from ipaddress import IPv4Network
from pathlib import Path

import click

from timeweave.cli.options import FILE
from timeweave.cli.service import Service, on_service, table
from timeweave.model.documents import require
from timeweave.model.limits import MAX_RANKS_PER_HOST
from timeweave.model.topology_file import save_topology
from timeweave.remote import survey as wire
from timeweave.remote.obstacles import advice, listed
from timeweave.survey.outcome import Difference, Report
from timeweave.survey.run import Options, Survey


def _found(difference: Difference) -> str:
    if difference.gbps is None:
        return "carries nothing"
    back = f", and {difference.back_gbps:g} back" if difference.back_gbps else ""
    shared = ", as its share of the links that it is hashed with" * difference.shared
    bond = {None: "", 1: ", on one cable"}.get(
        difference.bond, f", as a bond of {difference.bond} cables"
    )
    long = f", with a latency of {difference.latency_us:g} us" if difference.latency_us else ""
    return f"{'at least ' * difference.at_least}{difference.gbps:g}{back}{shared}{bond}{long}"


def _describe(report: Report, output: Path) -> str:
    rows = [
        (each.tail, each.head, f"{each.stated_gbps:g}" if each.stated_gbps else "-", _found(each))
        for each in report.differences
    ]
    lines = [table(("from", "to", "stated Gb/s", "found"), rows)] if rows else []
    for why, cables in ("No flow reached", report.unreached), ("Nothing filled", report.unfilled):
        if cables:
            lines.append(f"{why} these, so they are as stated: {listed(cables)}")
    hashing = (f"{line}." for line in advice(report.obstacles, "ECMP: "))
    summary = (
        f"{output}: {report.hosts} hosts and {report.cables} cables, of which {report.filled} "
        f"could be filled. Differences: {len(rows)}."
    )
    return "\n".join([*lines, *report.notes, *hashing, summary])


@click.command()
@click.option("-o", "--output", type=FILE, required=True, help="Where to write what it finds.")
@click.option("--from-scratch", is_flag=True, help="Ignore the stated switches and links.")
@click.option(
    "--subnet",
    type=IPv4Network,
    metavar="CIDR",
    help="Each of a host's interfaces in it is a port.  [default: the stated or registered ones]",
)
@click.option("--port", hidden=True, expose_value=False)  # its traffic goes to the agents' own
@click.option(
    "--ranks",
    type=click.IntRange(0, MAX_RANKS_PER_HOST),
    default=1,
    show_default=True,
    help="Of each host that the topology lacks.",
)
@click.option("--anyway", is_flag=True, help="Survey even while groups are running.")
@on_service()
def survey(
    service: Service,
    output: Path,
    from_scratch: bool,
    subnet: IPv4Network | None,
    ranks: int,
    anyway: bool,
) -> None:
    """Measure an idle cluster's cables and rates, and write the corrected topology.

    It floods each link in turn, and changes nothing: `topology apply` takes the file.
    """

    def send(round_: wire.Round) -> dict[str, wire.Finding]:
        into = dict[str, wire.Finding]
        return service.call("POST", "/v1/surveys", round_, into=into, timeout_s=round_.wait_s + 30)

    ground = service.call("GET", "/v1/surveys/ground", into=wire.Ground)
    require(
        anyway or not ground.groups,
        f"{ground.groups} groups are running. A survey would slow them, and take their traffic "
        "for slow links: wait for them to end, or pass --anyway",
    )
    options = Options(from_scratch, subnet, ranks)
    topology, report = Survey(
        send, ground.cluster, options, lambda line: click.echo(line, err=True)
    ).run()
    save_topology(topology, output)
    service.show(report, _describe(report, output))
