"""`timeweave grant`, `revoke` and `rekey`."""

from __future__ import annotations

import contextlib
from pathlib import Path

import click

from timeweave.cli.options import PATH, state_option
from timeweave.cli.service import Service, on_service
from timeweave.errors import TimeweaveError
from timeweave.remote import admin
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.credentials import check_name, now_us
from timeweave.remote.statedir import StateDir

ASK_FOR_S = 5.0  # outlasts a change of leader


@click.command()
@click.argument("name")
@click.option("-o", "--output", type=PATH, required=True, help="The folder to write.")
@state_option
def grant(name: str, output: Path, state_dir: Path) -> None:
    """Write a folder that lets its holder launch jobs and look at them, and nothing more.

    Launches can join each other only if their folders were granted under the same NAME.
    """
    state = StateDir(state_dir)
    state.key("launch")  # refuses a granted folder
    check_name(name)
    era = ""
    with contextlib.closing(Controllers(state, outside=True)) as controllers:
        try:
            names = controllers.call("GET", "/v1/revocations", timeout_s=ASK_FOR_S)
            with contextlib.suppress(Refused):  # by an earlier release
                era = controllers.call("GET", "/v1/restore", timeout_s=ASK_FOR_S)["era"]
        except TimeweaveError as error:
            names = {}
            click.echo(
                f"If {name} was ever revoked from another folder, this grant is void, as the "
                f"controllers could not be asked: {error}",
                err=True,
            )
    granted = state.grant(name, output, revoked_up_to=names.get(name, 0), era=era)
    click.echo(f"Wrote {granted.path}. Make {name} its owner, to use it as TIMEWEAVE_DIR.")


@click.command()
@click.argument("name")
@on_service()
def revoke(service: Service, name: str) -> None:
    """Withdraw every folder that has been granted under NAME, and end its running launches.

    A later grant under the same name works.
    """
    answer = service.call("POST", "/v1/revocations", admin.Revoke(name, now_us()))
    is_noted = service.state.note_revocation(name, answer.pop("up_to", now_us()))
    if not (answer.pop("copies", 0) or is_noted):
        raise TimeweaveError(
            f"{name} is revoked, but the restore of an earlier backup would undo that: no agent "
            f"has saved it, and neither the leader's folder nor {service.state.path} took a note. "
            "Run this again once an agent is running"
        )
    service.show(answer, f"revoked so far: every grant to {name}")


@click.command()
@state_option
@click.confirmation_option(prompt="Every job must end, and every grant is lost. Go on?")
def rekey(state_dir: Path) -> None:
    """Replace the folder's secret, tokens and certificates. The controllers' data stays valid."""
    StateDir(state_dir).rekey()
    click.echo(f"{state_dir} has a new secret. Copy the folder to every controller and host,")
    click.echo("restart all controllers and agents, and grant new folders.")
