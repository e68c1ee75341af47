"""`timeweave grant`, `revoke`, `grants` and `rekey`."""

from __future__ import annotations

import time
from collections.abc import Iterable
from pathlib import Path

import click
import msgspec

from timeweave.cli.options import FILE, PATH, state_option
from timeweave.cli.service import Service, on_service, table
from timeweave.errors import InputError, TimeweaveError
from timeweave.model.hostlist import compress
from timeweave.remote import grants as api
from timeweave.remote import grants_file
from timeweave.remote.credentials import check_name, grant_in, named_in
from timeweave.remote.grants import APPLY, GrantsInfo
from timeweave.remote.statedir import GRANTS_FILE, StateDir
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, shorten

SPREAD_S = 1.5 * HEARTBEAT_EVERY_S  # in which every agent that is well takes a new list
LOOK_S = 0.1

file_option = click.option(
    "--file", type=FILE, help=f"The file of grants.  [default: {GRANTS_FILE} in --dir]"
)
hosts_down_option = click.option(
    "--hosts-down",
    is_flag=True,
    help="State that the silent hosts run no agent, not even a paused or cut-off one.",
)


def _spread(service: Service, info: GrantsInfo, hosts_down: bool = False) -> GrantsInfo:
    """Wait for the running agents to take the list, but for the last ones only briefly."""
    start_s = time.monotonic()
    while info.awaited or not info.has_list:
        limit_s = min(service.timeout_s, SPREAD_S) if info.confirmed else service.timeout_s
        if time.monotonic() > start_s + limit_s:
            break
        time.sleep(LOOK_S)
        info = service.call("GET", api.PATH, into=GrantsInfo)
    if hosts_down and not info.confirmed:
        # That may end a handover, which makes a new list.
        return _spread(service, service.call("POST", api.HOSTS_DOWN_PATH, into=GrantsInfo))
    return info


def _require_gone(info: GrantsInfo, revoked: Iterable[str], what: str) -> None:
    if not info.has_list or not set(info.allowed).isdisjoint(revoked):
        raise TimeweaveError(f"the controllers have started again meanwhile: run {APPLY}")
    if not info.confirmed:
        hosts = shorten(compress(info.unaware))
        cause = f"more than half of the hosts have not heard ({hosts})" if hosts else ""
        raise TimeweaveError(
            f"the controllers now refuse {what}, but a restore could undo that: "
            f"{cause or 'the cluster has no topology'}. Run this again once their agents answer, "
            "or with --hosts-down if those agents have all ended"
        )


def _note_revoked(path: Path, identity: str, revoked: Iterable[str]) -> str:
    """Returns why the file does not say so, if it does not."""
    try:
        with grants_file.editing(path, identity) as listed:
            listed.revoke(revoked)
    except OSError as error:
        return f"cannot write {path}: {error.strerror}"
    except InputError as error:
        return str(error)
    return ""


@click.command()
@click.argument("name")
@click.option("-o", "--output", type=PATH, required=True, help="The folder to write.")
@click.option("--offline", is_flag=True, help=f"Ask no controller. The folder works after {APPLY}.")
@file_option
@on_service()
def grant(service: Service, name: str, output: Path, offline: bool, file: Path | None) -> None:
    """Write a folder that lets its holder launch jobs and look at them, and nothing more.

    Launches can join each other only if their folders were granted under the same NAME.
    """
    state, path = service.state, file or service.state.path / GRANTS_FILE
    token = state.new_token(name, output)
    try:
        with grants_file.editing(path, state.identity) as listed:
            listed.allowed.append(new := grant_in(token))
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}. Choose a --file") from None
    folder = state.write_granted(token, output).path
    written = {"name": name, "grant": new, "folder": str(folder)}
    if offline:
        return service.show(written, f"Wrote {folder}, which works after {APPLY} of {path}.")
    try:
        # Only its own grant is sent, since this copy of the file may be an old one.
        request = api.Allow(new, is_first=listed.allowed == [new])
        info = service.call("POST", api.PATH, request, into=GrantsInfo)
        if new not in _spread(service, info).allowed:
            raise TimeweaveError("the controllers' list has changed meanwhile")
    except TimeweaveError as error:
        raise TimeweaveError(
            f"wrote {folder} and listed it in {path}, but it works only after {APPLY}: {error}"
        ) from None
    text = f"Wrote {folder}. Make {name} its owner, to use it as TIMEWEAVE_DIR."
    service.show(written, text)


@click.command()
@click.argument("name")
@file_option
@hosts_down_option
@on_service()
def revoke(service: Service, name: str, file: Path | None, hosts_down: bool) -> None:
    """Withdraw every folder that has been granted under NAME, and end its running launches.

    It succeeds once the file and half of the hosts know, after which no restart or restore undoes
    it. A later grant under the same name works.
    """
    path, identity = file or service.state.path / GRANTS_FILE, service.state.identity
    check_name(name)
    listed = grants_file.GrantsFile(identity, [])
    trouble = f"{path} has no grant to {name}"
    try:
        listed = grants_file.read(path, identity)
    except InputError as error:  # nothing about the file may keep the controllers from hearing
        trouble = str(error)
    own = [each for each in (*listed.allowed, *listed.revoked) if named_in(each) == name]
    if own:
        _note_revoked(path, identity, own)
    try:
        request = api.Revoke(name, own)
        info = service.call("POST", api.REVOCATIONS_PATH, request, into=GrantsInfo)
    except TimeweaveError as error:
        raise TimeweaveError(f"{name} is not known to be revoked: {error}") from None
    revoked = [each for each in info.revoked if named_in(each) == name]
    trouble = _note_revoked(path, identity, revoked) if own else trouble
    info = _spread(service, info, hosts_down)
    if trouble:
        raise TimeweaveError(
            f"the controllers now refuse {name}, but after a restore {APPLY} could undo that: "
            f"{trouble}. Run this again where your file of grants can be written. If it is lost, "
            "save the output of `timeweave grants list --json` as the file"
        )
    _require_gone(info, revoked, name)
    service.show({"revoked": name, "grants": revoked}, f"revoked so far: every grant to {name}")


@click.group()
def grants() -> None:
    """List the allowed grants, or give the controllers the file of them."""


def _show(service: Service, info: GrantsInfo) -> None:
    """Its JSON is also a file of grants."""
    rows = [each.split(":") for each in info.allowed]
    text = table(["name", "id"], rows) if rows else "no grant is allowed"
    if not info.has_list:
        text += f": the controllers have no list until most hosts' agents show one, or {APPLY}"
    elif info.unaware:
        text += f"\nnot yet known on: {shorten(compress(info.unaware))}"
    service.show({"cluster": service.state.identity, **msgspec.structs.asdict(info)}, text)


@grants.command("list")
@on_service()
def list_grants(service: Service) -> None:
    """Show the grants that the controllers allow now."""
    _show(service, service.call("GET", api.PATH, into=GrantsInfo))


@grants.command()
@click.argument("file", type=FILE, required=False)
@click.option("--prune", is_flag=True, help="Revoke the grants that FILE does not mention.")
@hosts_down_option
@on_service()
def apply(service: Service, file: Path | None, prune: bool, hosts_down: bool) -> None:
    """Allow the grants in FILE, which by default is grants.json in --dir.

    Run it after the controllers and half of the agents or more have all restarted together.
    """
    path, identity = file or service.state.path / GRANTS_FILE, service.state.identity
    if not path.exists():
        raise InputError(f"there is no {path}. `timeweave grant` makes it")
    listed = grants_file.read(path, identity)
    request = api.Apply(listed.allowed, listed.revoked, prune)
    before = service.call("GET", api.PATH, into=GrantsInfo)
    info = service.call("PUT", api.PATH, request, into=GrantsInfo)
    if stale := [each for each in listed.allowed if each not in info.allowed]:
        names = ", ".join(sorted(set(map(named_in, stale))))
        trouble = _note_revoked(path, identity, stale)
        click.echo(f"left out, as revoked: {shorten(names)}{trouble and '; ' + trouble}", err=True)
    ended = set(before.allowed).difference(info.allowed)
    info = _spread(service, info, hosts_down)
    if ended or prune:
        _require_gone(info, ended, "the grants that the file does not allow")
    _show(service, info)


@click.command()
@state_option
@click.confirmation_option(prompt="Every job must end, and every grant is lost. Go on?")
def rekey(state_dir: Path) -> None:
    """Replace the folder's secret, tokens and certificates. The controllers' data stays valid."""
    StateDir(state_dir).rekey()
    click.echo(f"{state_dir} has a new secret. Copy the folder to every controller and host,")
    click.echo("restart all controllers and agents, and grant new folders.")
