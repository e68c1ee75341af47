"""`timeweave plan`."""

from __future__ import annotations

import json
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import click


@contextmanager
def progress_bar() -> Iterator[Callable[[str, float], None]]:
    """A bar on standard error if that is a terminal, else a callback that does nothing."""
    if not sys.stderr.isatty():
        yield lambda stage, fraction: None
        return
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    columns = TextColumn("{task.description}", markup=False), BarColumn(), TimeElapsedColumn()
    with Progress(*columns, console=Console(stderr=True), transient=True) as bar:
        # The total is just out of reach, since rich stops the clock of a task that completes.
        task = bar.add_task("starting", total=1.001)
        yield lambda stage, fraction: bar.update(task, description=stage, completed=fraction)


@click.command()
@click.argument("workload_dir", type=click.Path(path_type=Path))
@click.option("-o", "--output", required=True, type=click.Path(dir_okay=False, path_type=Path))
@click.option("--chunks", type=click.IntRange(1), help="Chunks for each shard, or for each pair.")
@click.option("--epochs", type=click.IntRange(1), help="Time steps in the schedule.")
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
def plan(workload_dir: Path, output: Path, chunks: int | None, epochs: int | None, as_json: bool) -> None:
    """Plan and verify a schedule for the workload in WORKLOAD_DIR."""
    from timeweave.model.schedule_file import save_schedule
    from timeweave.model.workload_file import load_workload
    from timeweave.plan import api
    from timeweave.plan.options import Options

    began = time.monotonic()
    with progress_bar() as progress:
        schedule, verdict = api.plan(load_workload(workload_dir), Options(chunks, epochs, None, progress))
    version = save_schedule(schedule, output)
    click.echo(json.dumps({"version": version, "ratio": verdict.ratio, "plan_s": time.monotonic() - began}))
