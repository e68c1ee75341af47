"""Plan the cases for which TE-CCL published schedules, and compare finish times.

    python -m benchmarks.published FOLDER

FOLDER holds topologies in Timeweave's format and `results.json`: a list of objects with `topology`
(a file name), `collective`, `size`, `finish_us`, `solver_s`, `switch_copy` and `latency_dropped`.
Rows whose schedules let a switch copy data are shown apart, since our switches only forward.
"""

from __future__ import annotations

import json
import tempfile
from pathlib import Path

import click

from benchmarks import clusters
from benchmarks.planning import measure
from timeweave.model.topology_file import load_topology

TARGET_S = 2.0
HEADER = "topology | collective | size | theirs (us) | ours (us) | ours/theirs | their solver (s)"


@click.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--switch-copy/--no-switch-copy", default=None, help="Only the rows of one kind.")
def main(folder: Path, switch_copy: bool | None) -> None:
    rows = json.loads((folder / "results.json").read_text())
    for copying in (False, True) if switch_copy is None else (switch_copy,):
        click.echo(f"\n{'With' if copying else 'Without'} switch copy (* theirs omits latency)\n")
        click.echo(f"| {HEADER} | our command (s) | routes at once |\n" + "|---" * 9 + "|")
        chosen = [row for row in rows if row["switch_copy"] == copying]
        no_later = quick = 0
        for row in chosen:
            topology = load_topology(folder / row["topology"])
            with tempfile.TemporaryDirectory() as scratch:
                workload = clusters.whole_cluster(topology, row["collective"], row["size"])
                run = measure(clusters.write(workload, Path(scratch)))
            if run.error:
                raise click.ClickException(f"{row['topology']}, {row['size']}: {run.error}")
            ours_us, theirs_us = run.result["finish_s"] * 1e6, row["finish_us"]
            no_later += ours_us <= theirs_us
            quick += run.time_s <= TARGET_S
            click.echo(
                f"| {Path(row['topology']).stem} | {row['collective']} | {row['size']} "
                f"| {theirs_us:.7g}{'*' * row['latency_dropped']} | {ours_us:.7g} "
                f"| {ours_us / theirs_us:.4f} | {row['solver_s']:g} | {run.time_s:.2f} "
                f"| {run.result['routes_at_once_per_port']} |"
            )
        click.echo(
            f"\nOf {len(chosen)}: {no_later} finish no later, {quick} plan in {TARGET_S:g} s"
        )


if __name__ == "__main__":
    main()
