"""`timeweave agent`."""

from __future__ import annotations

import socket
from pathlib import Path

import click

from timeweave.agent.service import serve
from timeweave.cli.options import state_option
from timeweave.errors import InputError
from timeweave.logs import set_up_logs
from timeweave.remote.statedir import StateDir, split_address


def _own_address(listen: str, state: StateDir) -> str:
    """The address that is bound, or, if all are, the one that faces the controllers."""
    if listen != "0.0.0.0" or not state.controllers:
        return socket.gethostbyname(listen)
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.connect(split_address(state.controllers[0]))  # picks a route, and sends nothing
        return sock.getsockname()[0]


@click.command()
@state_option
@click.option("--host", help="This host's name in the topology.  [default: the hostname]")
@click.option("--listen", default="127.0.0.1", show_default=True, help="The address to bind.")
@click.option("--advertise", help="Where peers reach it.  [default: from --listen]")
@click.option("--port", default=7421, show_default=True, type=click.IntRange(0, 65535))
def agent(state_dir: Path, host: str | None, listen: str, advertise: str | None, port: int) -> None:
    """Run one host's agent. It uses the same port for TCP and UDP."""
    host = host or socket.gethostname()
    set_up_logs(host=host)
    state = StateDir(state_dir)
    try:
        address = socket.gethostbyname(advertise) if advertise else _own_address(listen, state)
    except OSError as error:
        raise InputError(
            f"no address to advertise ({error.strerror}); check --advertise"
        ) from error
    serve(state, host, listen, address, port)
