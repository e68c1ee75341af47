"""`timeweave recover`: go on without controllers that will never return."""

from __future__ import annotations

import asyncio

import click

from timeweave.control.replicated.recovery import recover_without
from timeweave.remote.statedir import StateDir


@click.command()
@click.option(
    "--dir", "state_dir", required=True, envvar="TIMEWEAVE_DIR", help="The cluster's folder."
)
@click.option(
    "--without",
    "lost",
    type=int,
    multiple=True,
    required=True,
    metavar="INDEX",
    help="A controller that is lost for good. Repeat it for a second one.",
)
def recover(state_dir: str, lost: tuple[int, ...]) -> None:
    """Restart the controllers' store without waiting for a lost controller.

    Nothing acknowledged is lost unless a remaining disk is also old or empty.
    """
    founder = asyncio.run(recover_without(StateDir(state_dir), lost))
    click.echo(f"The controllers are ready, with the data of controller {founder}.")
