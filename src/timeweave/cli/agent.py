"""`timeweave agent`."""

from __future__ import annotations

import os
from pathlib import Path

import click

from timeweave.agent.service import serve
from timeweave.cli.options import FOLDER, state_option
from timeweave.logs import set_up_logs
from timeweave.machine import host_name
from timeweave.remote.addressing import agent_addresses
from timeweave.remote.statedir import StateDir


@click.command()
@state_option
@click.option(
    "--host", help="This host's name in the topology.  [default: the hostname, up to a dot]"
)
@click.option(
    "--listen", help="The address to bind.  [default: all, or loopback if the controllers are]"
)
@click.option("--advertise", help="Where peers reach it.  [default: from --listen]")
@click.option("--port", default=7421, show_default=True, type=click.IntRange(0, 65535))
@click.option(
    "--cache",
    type=FOLDER,
    envvar="CACHE_DIRECTORY",
    help="Where it keeps what must outlast a restart.  [default: ~/.cache/timeweave]",
)
def agent(
    state_dir: Path,
    host: str | None,
    listen: str | None,
    advertise: str | None,
    port: int,
    cache: Path | None,
) -> None:
    """Run one host's agent. It uses the same port for TCP and UDP."""
    host = host or host_name()
    set_up_logs(host=host)
    state = StateDir(state_dir)
    cache = cache or Path(os.path.expanduser("~/.cache/timeweave"))
    serve(state, host, *agent_addresses(state, listen, advertise), port, cache)
