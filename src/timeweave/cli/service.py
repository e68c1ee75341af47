"""What the commands for a running service share: the controllers, and ways to print."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import click
import msgspec

from timeweave.cli.options import json_option, state_option
from timeweave.remote import admin
from timeweave.remote.connection import Controllers
from timeweave.remote.statedir import StateDir

Call = Callable[..., Any]
PLANNING_TIMEOUT_S = 300.0


class Service:
    """What each of these commands is given: the controllers, and a way to print."""

    def __init__(self, state_dir: Path, as_json: bool, timeout_s: float) -> None:
        self.state, self._as_json = StateDir(state_dir), as_json
        self.controllers = Controllers(self.state, outside=True)
        self.call: Call = functools.partial(self.controllers.call, timeout_s=timeout_s)
        self.timeout_s = timeout_s

    def show(self, answer: object, text: str) -> None:
        click.echo(msgspec.json.encode(answer).decode() if self._as_json else text)

    def show_job(self, job: admin.JobInfo) -> None:
        label = ", a fallback until the planner has time" if job.fallback else ""
        label += f", revision {job.revision}"
        label += f", a return to revision {job.returned_to}" * bool(job.returned_to)
        self.show(job, f"{job.name}: " + ("accepted" if job.pending else job.version + label))
        if job.owner not in ("", self.state.owner):
            click.echo(f"it belongs to {job.owner!r}, and serves no other's launches", err=True)
        if job.replanned and not job.pending:
            click.echo(f"its workload was planned again, because {job.replanned}", err=True)
        if silent := job.silent_hosts:
            more = f" and {len(silent) - 3} more" if silent[3:] else ""
            click.echo(
                f"no agent runs on {', '.join(silent[:3])}{more}: "
                "the job cannot start yet, and takes no share from those that can",
                err=True,
            )


def on_service(timeout_s: float = 30.0) -> Callable[[Callable[..., None]], Callable[..., None]]:
    def decorate(command: Callable[..., None]) -> Callable[..., None]:
        @state_option
        @json_option
        @click.option(
            "--timeout",
            type=click.FloatRange(0, 86400, min_open=True),
            default=timeout_s,
            show_default=True,
            help="Seconds to wait for the controllers.",
        )
        @functools.wraps(command)
        def run(state_dir: Path, as_json: bool, timeout: float, **arguments: Any) -> None:
            service = Service(state_dir, as_json, timeout)
            with contextlib.closing(service.controllers):
                command(service, **arguments)

        return run

    return decorate


def table(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    cells = [[str(cell) for cell in row] for row in (headings, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def milliseconds(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds * 1e3:,.3f}"
