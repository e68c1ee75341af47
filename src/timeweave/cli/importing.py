"""`timeweave import`."""

from __future__ import annotations

import sys
from contextlib import suppress
from dataclasses import replace
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import click

from timeweave.cli.options import FILE, refuse_to_overwrite
from timeweave.errors import InputError

if TYPE_CHECKING:
    from timeweave.model.importers.survey import Kind, Survey

RATE = "[NAMES=]GBPS"
QUESTIONS = {"host": "each host's link to {}", "uplink": "all cables from {} up to each parent"}


@click.command("import")
@click.argument(
    "files",
    nargs=-1,
    required=True,
    type=click.Path(dir_okay=False, allow_dash=True, path_type=Path),
)
@click.option("-o", "--output", type=FILE, required=True, help="The topology.json to write.")
@click.option("--host-gbps", multiple=True, metavar=RATE, help="Rate of each link of a host.")
@click.option(
    "--uplink-gbps", multiple=True, metavar=RATE, help="Total rate from a switch to each parent."
)
@click.option("--ranks", type=click.IntRange(1), help="Accelerators in each host.  [default: 1]")
@click.option(
    "--rank-gbps", type=float, help="Rate of a rank's link inside its host.  [default: 3200]"
)
@click.option("--latency-us", type=float, default=0.0, help="Latency of each link.  [default: 0]")
@click.option(
    "--hosts", multiple=True, metavar="LIST", help="Keep only these hosts, such as 'gpu[01-64]'."
)
@click.option("--without", multiple=True, metavar="LIST", help="Leave out these hosts or switches.")
@click.option(
    "--labels", metavar="A,B", default="", help="The nodes' labels that name switches, top first."
)
@click.option("--topology", "chosen", metavar="NAME", help="Which of topology.yaml's to read.")
@click.option("--keep-unnamed", is_flag=True, help="Make each adapter with no host name a host.")
@click.option(
    "--merge", multiple=True, metavar="LIST", help="Hosts with an LLDP chassis id for each port."
)
@click.option(
    "--routing", type=click.Choice(["static", "ecmp"]), default="static", show_default=True
)
def import_command(
    files: tuple[Path, ...],
    output: Path,
    host_gbps: tuple[str, ...],
    uplink_gbps: tuple[str, ...],
    ranks: int | None,
    rank_gbps: float | None,
    latency_us: float,
    hosts: tuple[str, ...],
    without: tuple[str, ...],
    labels: str,
    chosen: str | None,
    keep_unnamed: bool,
    merge: tuple[str, ...],
    routing: Literal["static", "ecmp"],
) -> None:
    """Turn a cluster's own description into topology.json.

    The file (or - for standard input) is Slurm's topology.conf or topology.yaml, a cabling plan in
    DOT, or SONiC's list of links. Or it holds the output of ibnetdiscover, scontrol show topology,
    kubectl get nodes -o json or aws ec2 describe-instance-topology. For lldpctl -f json, give a
    file from each machine, named MACHINE.json.

    Rates that it lacks come from the flags, which may be repeated for different hosts or switches,
    or else are asked for.
    """
    from timeweave.model import hostlist
    from timeweave.model.documents import naming
    from timeweave.model.importers.detect import STANDARD_INPUT, Choices, read_survey
    from timeweave.model.importers.survey import brief
    from timeweave.model.topology import Host
    from timeweave.model.topology_file import save_topology

    for file in files:
        refuse_to_overwrite(file, output)
    with naming("--hosts"):
        named_hosts = hostlist.expand(",".join(hosts))
    with naming("--merge"):
        merged = hostlist.expand(",".join(merge))
    with naming("--without"):
        left_out = hostlist.expand(",".join(without))
    keys = [label.strip() for label in labels.split(",") if label.strip()]
    paths = [STANDARD_INPUT if str(file) == "-" else file for file in files]
    survey = read_survey(paths, Choices(named_hosts, keep_unnamed, chosen, keys, merged, left_out))
    with naming("--without"):
        survey.leave_out(left_out)
    if hosts:
        with naming("--hosts"):
            survey.keep_hosts(named_hosts)
    source = str(files[0]) + f" and {len(files) - 1} more" * (len(files) > 1)
    _fill_rates(survey, "host", host_gbps)
    _fill_rates(survey, "uplink", uplink_gbps)
    _ask_for_rates(survey, source)
    inside: dict[str, Any] = {"ranks": ranks, "rank_gbps": rank_gbps}
    given = {key: value for key, value in inside.items() if value is not None}
    with naming(source):
        topology = survey.topology(lambda name: Host(name, **given), latency_us)
    save_topology(replace(topology, routing=routing), output)

    if ranks is None:
        survey.notes.append(
            "the file does not count accelerators: each host has 1 rank; see --ranks"
        )
    if cut_off := [host for island in survey.islands()[1:] for host in island]:
        survey.notes.append(f"no links join these hosts to the rest: {brief(cut_off)}")
    for note in survey.notes:
        click.echo(f"note: {note}", err=True)
    counts = map(len, (topology.hosts, topology.switches, topology.links))
    click.echo("{}: {:,} hosts, {:,} switches, {:,} links".format(output, *counts), err=True)


def _fill_rates(survey: Survey, kind: Kind, flags: tuple[str, ...]) -> None:
    from timeweave.model import hostlist
    from timeweave.model.documents import naming

    with naming(f"--{kind}-gbps"):
        split = [flag.rpartition("=") for flag in flags]
        survey.set_rates(kind, [(hostlist.expand(names), _parse_gbps(r)) for names, _, r in split])


def _ask_for_rates(survey: Survey, source: str) -> None:
    from timeweave.model.importers.survey import brief

    questions = survey.questions()
    wanted = [QUESTIONS[kind].format(brief(switches)) for kind, switches in questions]
    if questions and not sys.stdin.isatty():
        flags = " and ".join(dict.fromkeys(f"--{kind}-gbps" for kind, _ in questions))
        raise InputError(f"{source} lacks the speed of {'; of '.join(wanted)}. Give {flags} {RATE}")
    for (kind, switches), what in zip(questions, wanted, strict=True):
        survey.answer(
            kind, click.prompt(f"Gb/s of {what}", value_proc=_parse_gbps, err=True), switches
        )


def _parse_gbps(text: str) -> float:
    with suppress(ValueError):
        if 0 < float(text) < inf:
            return float(text)
    raise click.UsageError(f"{text!r} is not a positive number of gigabits a second")
