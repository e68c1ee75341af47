"""The options and kinds of argument that several commands share."""

from __future__ import annotations

from pathlib import Path

import click

PATH = click.Path(path_type=Path)
FILE = click.Path(dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)

state_option = click.option(
    "--dir",
    "state_dir",
    required=True,
    envvar="TIMEWEAVE_DIR",
    type=FOLDER,
    help="The cluster's folder: its addresses and secret, and a testbed's logs.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
unshaped_option = click.option(
    "--unshaped", is_flag=True, help="Use the loopback, with no link limits or delays."
)


def refuse_to_overwrite(source: Path | None, output: Path | None) -> None:
    """`source` is an input file, or a workload folder."""
    if source is None or output is None or not output.exists():
        return
    from timeweave.model.workload_file import files_of

    for file in files_of(source) if source.is_dir() else [source]:
        if file.is_file() and output.samefile(file):
            raise click.UsageError(f"{output} is an input; choose another output")


def note(text: str) -> None:
    """Unless it is empty."""
    if text:
        click.echo(f"Note: {text}", err=True)
