"""`up`, `launch`, `fault` and `down`."""

from __future__ import annotations

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from timeweave.cli.options import PATH, state_option, unshaped_option
from timeweave.errors import TimeweaveError
from timeweave.model.faults import parse_fault
from timeweave.model.topology import Topology
from timeweave.model.topology_file import load_topology
from timeweave.model.units import parse_size
from timeweave.testbed import api
from timeweave.testbed.quirks import QUIRKS
from timeweave.testbed.wires import SWITCH_QUEUE_BYTES


@contextmanager
def offering_unshaped() -> Iterator[None]:
    """Where the machine cannot shape links, say what can be done instead."""
    try:
        yield
    except api.CannotShape as error:
        raise TimeweaveError(
            f"this machine cannot shape links: {error}. "
            "With --unshaped the bytes still move, but timings say nothing about the topology"
        ) from error


queue_option = click.option(
    "--queue-bytes",
    default=str(SWITCH_QUEUE_BYTES),
    metavar="SIZE",
    callback=lambda _context, _option, text: parse_size(text),
    help="The queue of each link that leaves a switch.  [default: 1MiB]",
)
told_option = click.option(
    "--told",
    type=PATH,
    metavar="TOPOLOGY",
    callback=lambda _context, _option, path: path and load_topology(path),
    help="Give the controllers this topology, whose rates differ from the true links'.",
)
silent_option = click.option("--silent-switches", is_flag=True, help="Switches answer no probe.")
quirk_option = click.option(
    "--quirk",
    "quirks",
    multiple=True,
    type=click.Choice(QUIRKS),
    help="Switches or hosts behave so, as real ones may. Repeat it for several.",
)
mtu_option = click.option(
    "--mtu",
    "mtus",
    multiple=True,
    type=(str, int),
    metavar="NODE BYTES",
    callback=lambda _context, _option, pairs: dict(pairs),
    help="Lower the MTU of a host's or switch's cables. Repeat it for several.",
)


@click.command()
@click.argument("topology", type=PATH)
@state_option
@click.option("--controllers", type=click.Choice(["1", "3", "5"]), default="1", show_default=True)
@click.option(
    "--slowdown", default=1.0, help="Divide every rate and multiply every latency by this."
)
@unshaped_option
@queue_option
@silent_option
@quirk_option
@mtu_option
@told_option
@click.option("--weighted-ecmp", is_flag=True, help="Share other programs' flows by capacity.")
@click.option("--workers", type=click.IntRange(1), help="Planner processes on each controller.")
def up(
    topology: Path,
    state_dir: Path,
    controllers: str,
    slowdown: float,
    unshaped: bool,
    queue_bytes: int,
    silent_switches: bool,
    quirks: tuple[str, ...],
    mtus: dict[str, int],
    told: Topology | None,
    weighted_ecmp: bool,
    workers: int | None,
) -> None:
    """Start a stand-in cluster on this machine, and return once it is ready."""
    graph = load_topology(topology)
    with offering_unshaped():
        api.up(
            graph,
            state_dir,
            controllers=int(controllers),
            slowdown=slowdown,
            shaped=not unshaped,
            weighted_ecmp=weighted_ecmp,
            workers=workers,
            queue_bytes=queue_bytes,
            silent_switches=silent_switches,
            quirks=quirks,
            mtus=mtus,
            told=told,
            detach=True,
        )
    links = "UNSHAPED: no link limits or delays" if unshaped else f"slowdown {slowdown:g}"
    click.echo(
        f"Up in {state_dir}: {len(graph.hosts)} hosts, {len(graph.switches)} switches, "
        f"{len(graph.links)} links, controllers: {controllers} ({links})."
    )


@click.command(context_settings={"allow_interspersed_args": False})
@state_option
@click.option(
    "--job", default="default", show_default=True, help="The job that the ranks belong to."
)
@click.option(
    "--hosts", help="Hosts in rank order, such as r[0-3]s[0-15]. Default: all with ranks."
)
@click.option("--per-host", is_flag=True, help="Start one process a host, holding all its ranks.")
@click.option("--ranks-per-host", type=click.IntRange(1), help="Use at most this many on a host.")
@click.option("--rejoin", is_flag=True, help="Start a killed host's ranks again when it is back.")
@click.option(
    "--spares",
    type=click.IntRange(0),
    default=0,
    help="Keep this many of the last hosts as spares for timeweave.run.",
)
@click.argument("command", nargs=-1, required=True)
def launch(
    state_dir: Path,
    job: str,
    hosts: str | None,
    per_host: bool,
    ranks_per_host: int | None,
    rejoin: bool,
    spares: int,
    command: tuple[str, ...],
) -> None:
    """Run COMMAND once for each rank and wait for all. Exits with 0 only if they all do.

    Ctrl-C is passed on to the ranks, and a second one kills them.
    """
    ranks = api.Testbed.open(state_dir).launch(
        command,
        job=job,
        hosts=hosts,
        per_host=per_host,
        ranks_per_host=ranks_per_host,
        rejoin=rejoin,
        spares=spares,
    )
    received: list[int] = []

    def pass_on(number: int, _frame: object) -> None:
        ranks.interrupt(signal.SIGKILL if received else number)
        received.append(number)

    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, pass_on)
    codes = ranks.wait()
    failed = [process for process in ranks.processes if codes[process.ranks[0]]]
    for process in failed[:5]:
        code = codes[process.ranks[0]]
        how = f"exited with {code}" if code > 0 else f"ended: {signal.strsignal(-code)}"
        click.echo(f"rank {process.ranks[0]} on {process.host} {how}", err=True)
    if failed:
        click.echo(f"{len(failed)} of {len(codes)} processes failed", err=True)
        sys.exit(128 + received[0] if received else 1)


@click.command()
@state_option
@click.argument("fault_text", metavar="JSON")
def fault(state_dir: Path, fault_text: str) -> None:
    """Inject one fault now, and print its number.

    In place of JSON, a fault's number undoes that fault, and `heal` undoes them all.
    """
    bed = api.Testbed.open(state_dir)
    if fault_text.strip() in ("heal", '"heal"'):
        bed.heal()
    elif fault_text.isdecimal():
        bed.undo(int(fault_text))
    else:
        click.echo(bed.fault(parse_fault(fault_text)))


@click.command()
@state_option
def down(state_dir: Path) -> None:
    """Stop a stand-in cluster and every rank on it. The folder keeps the logs."""
    try:
        api.Testbed.open(state_dir).down()
    except api.Gone:
        click.echo(f"No testbed is running in {state_dir}.", err=True)
