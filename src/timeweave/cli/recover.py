"""`timeweave recover` and `timeweave restore`: go on after the controllers have lost disks."""

from __future__ import annotations

import asyncio
from pathlib import Path

import click
import msgspec

from timeweave.cli.options import FOLDER, json_option, state_option
from timeweave.control.storage.backups import restore_backup
from timeweave.control.storage.replicated.recovery import recover_without
from timeweave.remote.statedir import StateDir


@click.command()
@state_option
@click.option(
    "--without",
    "lost",
    type=int,
    multiple=True,
    required=True,
    metavar="INDEX",
    help="A controller that is lost for good. Repeat it for a second one.",
)
def recover(state_dir: Path, lost: tuple[int, ...]) -> None:
    """Restart the controllers' store without waiting for a lost controller.

    Nothing acknowledged is lost unless a remaining disk is also old or empty.
    """
    founder = asyncio.run(recover_without(StateDir(state_dir), lost))
    click.echo(f"The controllers are ready, with the data of controller {founder}.")


@click.command()
@click.argument("backup", type=FOLDER)
@state_option
@click.option("--data", required=True, type=FOLDER, help="The --data of any one controller.")
@click.option("--adopt", is_flag=True, help="Accept a backup of another cluster.")
@json_option
def restore(backup: Path, state_dir: Path, data: Path, adopt: bool, as_json: bool) -> None:
    """Make BACKUP, a copy of a stopped controller's --data, outrank every controller's disk.

    Stop all controllers, run this on one of their machines, and start them all. What their disks
    held is kept under `set-aside`. If the command is interrupted, run it again.
    """
    restored = asyncio.run(restore_backup(backup, StateDir(state_dir), data, adopt))
    if as_json:
        click.echo(msgspec.json.encode(restored))
        return
    click.echo(f"Restored {restored.records} records and {restored.files} files into {data}.")
    if restored.lost_files:
        click.echo(f"These files are missing or damaged in it: {', '.join(restored.lost_files)}.")
    if restored.set_aside:
        click.echo(f"What was there is kept in {', '.join(restored.set_aside)}.")
    click.echo("Now start all the controllers, within an hour.")
