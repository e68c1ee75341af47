"""`timeweave verify`, `export` and `import`: commands that need only files."""

from __future__ import annotations

import json
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING

import click

from timeweave.errors import InvalidSchedule

if TYPE_CHECKING:
    from timeweave.model.schedule import Schedule
    from timeweave.verify import Verdict

FILE = click.Path(dir_okay=False, path_type=Path)


def _load_verified(path: Path) -> tuple[Schedule, str, Verdict]:
    from timeweave.model.schedule_file import load_versioned

    schedule, version = load_versioned(path)

    from timeweave.verify import verify

    try:
        return schedule, version, verify(schedule)
    except InvalidSchedule as error:
        raise InvalidSchedule(f"{path}: invalid schedule: {error}") from None


@click.command("verify")
@click.argument("plan", type=FILE)
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
def verify_command(plan: Path, as_json: bool) -> None:
    """Check the schedule in PLAN against the workload and topology that it holds."""
    schedule, version, verdict = _load_verified(plan)
    workload = schedule.workload
    if as_json:
        about = {"version": version, "method": schedule.method, "fallback": schedule.fallback}
        click.echo(json.dumps(about | asdict(verdict)))
        return
    click.echo(
        f"{version} is a valid {'fallback ' * schedule.fallback}{workload.collective} for "
        f"{sum(workload.ranks):,} ranks on {len(workload.hosts):,} hosts: {verdict.sends:,} sends, "
        f"finish {verdict.finish_s * 1e3:.6g} ms, bound {verdict.bound_s * 1e3:.6g} ms, "
        f"ratio {verdict.ratio:.4f}"
    )


@click.command("export")
@click.argument("plan", type=FILE)
@click.option("--format", type=click.Choice(["flat"]), default="flat", expose_value=False)
@click.option("-o", "--output", type=FILE, required=True, help="The .npz file to write.")
def export_command(plan: Path, output: Path) -> None:
    """Verify the schedule in PLAN, and write it as a flat list of transfers."""
    from timeweave.model.flat import save_flat

    _refuse_to_overwrite(plan, output)
    save_flat(_load_verified(plan)[0], output)


def _refuse_to_overwrite(source: Path, output: Path) -> None:
    if source.is_file() and output.exists() and output.samefile(source):
        raise click.UsageError(f"{output} is the input; choose another output")
