"""`timeweave init` and `timeweave controller`."""

from __future__ import annotations

import signal
from pathlib import Path

import click

from timeweave.cli.options import FOLDER, PATH, state_option
from timeweave.errors import InputError
from timeweave.machine import allow_many_files, cores
from timeweave.remote.statedir import StateDir, is_loopback, split_address

DEFAULT_PORT, MAX_PORT = 7400, 65535
MAX_DEFAULT_WORKERS = 8


def _with_port(address: str) -> str:
    return address if ":" in address.rpartition("]")[2] else f"{address}:{DEFAULT_PORT}"


@click.command()
@click.argument("controllers", nargs=-1)
@state_option
def init(controllers: tuple[str, ...], state_dir: Path) -> None:
    """Write a cluster's folder: its controllers' addresses, its secret and its certificates.

    CONTROLLERS are 1, 3 or 5 addresses, as HOST or HOST:PORT. The default is one controller on
    loopback. Any other address turns TLS on.
    """
    addresses = [_with_port(address) for address in controllers or ["127.0.0.1"]]
    ends = [split_address(address) for address in addresses]
    if len(ends) not in (1, 3, 5):
        raise InputError(f"a cluster has 1, 3 or 5 controllers, not {len(ends)}")
    ports = [(host, port + extra) for host, port in ends for extra in range(3)]
    if len(set(ports)) < len(ports):
        raise InputError("each controller needs its port and the next two to itself")
    if len(ends) > 1 and any(port > MAX_PORT for _, port in ports):
        raise InputError(f"a controller needs the next two ports too, and {MAX_PORT} is the last")
    if (state_dir / "secret").exists():
        raise InputError(f"{state_dir} already holds a cluster's secret; choose another folder")
    tls = not all(is_loopback(host) for host, _ in ends)
    StateDir.create(state_dir, addresses, tls=tls, sockets=False)
    click.echo(f"Wrote {state_dir} for {', '.join(addresses)}, {'with' if tls else 'without'} TLS.")
    click.echo("Copy it to every controller and host. Whoever can read it controls the cluster,")
    click.echo("so give those who launch jobs a folder from `timeweave grant`.")
    click.echo("Its secret is new: if it replaces a cluster's folder, all grants so far are void.")


@click.command()
@state_option
@click.option(
    "--index", type=click.IntRange(0), default=0, help="Which of the folder's controllers."
)
@click.option(
    "--data",
    required=True,
    type=FOLDER,
    help="Its own folder on a local disk.",
)
@click.option(
    "--listen", metavar="HOST[:PORT]", help="Where to listen.  [default: its own address]"
)
@click.option(
    "--topology",
    type=PATH,
    help="The topology that a new cluster starts with.",
)
@click.option(
    "--slowdown",
    type=click.FloatRange(0, 1e9, min_open=True),
    help="For a new cluster: divide every rate by this.  [default: 1]",
)
@click.option(
    "--address-base",
    metavar="ADDRESS",
    help="For a new cluster: where its routes' addresses start.",
)
@click.option(
    "--mtu", type=click.IntRange(576), help="For a new cluster: its links' MTU.  [default: 9000]"
)
@click.option(
    "--workers",
    type=click.IntRange(1, 256),
    help="Solves at once.  [default: one a core, from 2 to 8]",
)
@click.option(
    "--solve-limit",
    "solve_limit_s",
    type=click.FloatRange(0.1, 86400),
    default=120.0,
    show_default=True,
    help="Seconds after which a solve is ended.",
)
@click.option(
    "--solve-memory", default="8GiB", show_default=True, help="Memory at which a solve is ended."
)
@click.option("--adopt", is_flag=True, help="Let a lone one go on from another cluster's --data.")
def controller(
    state_dir: Path,
    index: int,
    data: Path,
    listen: str | None,
    topology: Path | None,
    slowdown: float | None,
    address_base: str | None,
    mtu: int | None,
    workers: int | None,
    solve_limit_s: float,
    solve_memory: str,
    adopt: bool,
) -> None:
    """Run one controller, until SIGTERM or Ctrl-C."""
    import asyncio

    import uvloop

    from timeweave.control.api.server import Config, serve
    from timeweave.control.seed import Seed
    from timeweave.logs import set_up_logs
    from timeweave.model.topology_file import load_topology
    from timeweave.model.units import parse_size

    if address_base and not topology:
        raise InputError("--address-base needs --topology; or give it to `topology apply`")
    set_up_logs(controller=index)
    allow_many_files()
    config = Config(
        StateDir(state_dir),
        index,
        data,
        listen,
        Seed(load_topology(topology) if topology else None, slowdown, address_base, mtu),
        workers or min(cores(), MAX_DEFAULT_WORKERS),
        solve_limit_s,
        parse_size(solve_memory),
        adopt=adopt,
    )

    async def run() -> None:
        serving = asyncio.create_task(serve(config))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
        await asyncio.wait([serving])
        if not serving.cancelled():
            serving.result()

    uvloop.run(run())
