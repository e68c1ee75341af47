"""Break a testbed under load, and check what its clients saw against every promise.

python -m tests.promises run out/faults --hosts 16 --faults 100 --seed 1
python -m tests.promises deadlines out/deadlines --faults 500 --seed 1
python -m tests.promises check out/faults...
"""

from __future__ import annotations

import signal
import subprocess
import sys
from math import ceil
from pathlib import Path

import click

from tests.promises import checker, driver, record
from tests.promises.episodes import DEADLINE_DECK
from tests.promises.history import History

EXAMPLES = 5
VARIANTS = (  # of the testbeds that `deadlines` runs
    "--long-s 3",
    "--long-s 2 --messages",
    "--long-s 8 --timeout-s 45",
    "--long-s 2 --torch",
    "--long-s 2 --experts",
    "--long-s 5 --subgroups",
)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--hosts", type=click.IntRange(4), default=driver.Settings.hosts)
@click.option("--faults", type=click.IntRange(1), default=driver.Settings.faults, help="At least.")
@click.option("--limit-s", default=driver.Settings.limit_s, help="Begin no episode after this.")
@click.option("--seed", type=click.IntRange(0), default=driver.Settings.seed)
@click.option(
    "--skip", type=click.IntRange(0), default=0, help="Episodes; the first 16 are in order."
)
@click.option(
    "--brief-s",
    type=click.FloatRange(0.2, 14.5),
    default=driver.Settings.brief_s,
    help="The longest short pause, partition or other fault.",
)
@click.option(
    "--burst",
    type=click.IntRange(1, 200),
    default=driver.Settings.burst,
    help="Submits at once; many overload the planners.",
)
@click.option("--jobs", type=click.IntRange(1), default=1, help="Deal the hosts to this many.")
@click.option("--torch", is_flag=True, help="Add a job on the PyTorch backend.")
@click.option("--experts", is_flag=True, help="The jobs dispatch and combine tokens.")
@click.option("--in-flight", is_flag=True, help="With --experts, those calls do not block.")
@click.option("--priorities", is_flag=True, help="A job's two groups take turns to be the higher.")
@click.option("--restarts", is_flag=True, help="Restart agents in order, and reboot hosts.")
@click.option("--directed", is_flag=True, help="Aim the faults at the timeouts and quorums.")
@click.option("--edges", is_flag=True, help="Aim them at verdicts, reforms and restarts.")
@click.option("--processes", is_flag=True, help="Hit agents and ranks, each without the other.")
@click.option("--fabric", is_flag=True, help="Kill switches and racks. Spares then fill a rack.")
@click.option("--large", is_flag=True, help="For hundreds of hosts: one launch, and fewer steps.")
@click.option("--subgroups", is_flag=True, help="Steps under `run` also gather in subgroups.")
@click.option("--messages", is_flag=True, help="Ranks also send and receive, beside their calls.")
@click.option("--siblings", is_flag=True, help="Add a job of two groups that share hosts.")
@click.option("--local", is_flag=True, help="Add a PyTorch job inside one host, and hit its ranks.")
@click.option("--gateways", is_flag=True, help="Hosts without ranks join the racks, copy and sum.")
@click.option("--ecmp", is_flag=True, help="The switches hash.")
@click.option("--pods", is_flag=True, help="Three tiers of switches.")
@click.option("--tls", is_flag=True, help="The controllers speak TLS.")
@click.option("--full-hosts", type=click.IntRange(0), default=0, help="So many have eight ranks.")
@click.option("--spare", is_flag=True, help="Jobs under `run` are sharded, and have a spare.")
@click.option("--sick", is_flag=True, help="With --spare, hosts stay slow until ranks move.")
@click.option("--packing", is_flag=True, help="Larger calls, of floats that pack among noise.")
@click.option("--short", is_flag=True, help="Only short calls, which block. Best on 4 hosts.")
@click.option("--paced", is_flag=True, help="With --short, calls are just too long to be short.")
@click.option(
    "--silence-s",
    type=click.FloatRange(0.25, record.SILENCE_S),
    default=driver.Settings.silence_s,
    help="The jobs' limit on silence.",
)
@click.option("--timeout-s", type=click.FloatRange(30), default=driver.Settings.timeout_s)
@click.option(
    "--long-s",
    type=click.FloatRange(0),
    default=0,
    help="Add calls that take so long, and deal single and paired faults, with links that crawl.",
)
@click.option("--controllers", type=click.Choice([3, 5]), default=driver.Settings.controllers)
@click.option("--launches", is_flag=True, help="Add launches that share a port, or a name.")
@click.option("--late-s", default=driver.Settings.late_s, help="A rank's delay of its subgroup.")
@click.option("--torus", is_flag=True, help="No switches, so that hosts relay.")
@click.option("--slowdown", type=click.FloatRange(1), default=driver.Settings.slowdown)
@click.option("--relay-buffer-bytes", type=int, default=driver.Settings.relay_buffer_bytes)
def run(folder: Path, **settings) -> None:
    """Write a record to FOLDER, and check it."""
    if settings["hosts"] < 8 and not settings["short"]:
        raise click.UsageError("only the faults of --short leave enough of fewer than 8 hosts")
    driver.run(driver.Settings(**settings), folder)
    _judge([folder])


@main.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--faults", type=click.IntRange(1), default=500, help="At least, in all.")
@click.option("--testbeds", type=click.IntRange(1), default=12, help="At once; two cores each.")
@click.option("--seed", type=click.IntRange(0), default=1, help="Of the first; the rest count on.")
@click.option("--limit-s", default=driver.Settings.limit_s, help="Begin no episode after this.")
def deadlines(folder: Path, faults: int, testbeds: int, seed: int, limit_s: float) -> None:
    """Record single and paired faults among long calls on several testbeds, and check them all."""
    folder.mkdir(parents=True, exist_ok=True)
    runs = {}
    for number in range(testbeds):
        own = folder / str(seed + number)
        options = f"--hosts 8 --slowdown 4000 --brief-s 14 {VARIANTS[number % len(VARIANTS)]}"
        options += f" --faults {ceil(faults / testbeds)} --limit-s {limit_s} --seed {seed + number}"
        options += f" --skip {number * len(DEADLINE_DECK) // testbeds}"
        with own.with_suffix(".log").open("w") as log:
            print(options, file=log, flush=True)
            command = [sys.executable, "-m", "tests.promises", "run", str(own), *options.split()]
            runs[own] = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        for own, process in runs.items():
            click.echo(f"{own}: exit code {process.wait()}")
    finally:
        for process in runs.values():
            process.send_signal(signal.SIGINT)
    _judge(list(runs))


@main.command()
@click.argument("folders", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def check(folders: tuple[Path, ...]) -> None:
    """Check the records in FOLDERS, and add up what they cover."""
    _judge(list(folders))


def _judge(folders: list[Path]) -> None:
    histories = [History(record.Reader(folder).new_events()) for folder in folders]
    total = 0
    for folder, history in zip(folders, histories, strict=True):
        if not history.calls:
            raise click.ClickException(f"{folder} holds no record of any call")
        for promise, sentences in checker.violations(history).items():
            total += len(sentences)
            click.echo(f"{folder}: {promise}: {len(sentences)}")
            click.echo("\n".join(f"    {sentence}" for sentence in sentences[:EXAMPLES]))
    click.echo(f"{checker.summary(histories)}\n{total} violations")
    sys.exit(total > 0)


if __name__ == "__main__":
    main()
