"""Time the whole `timeweave plan` command.

    python -m benchmarks.planning table FOLDER [NAME...]    # from benchmarks.clusters or .fabrics
    python -m benchmarks.planning scaling -o scaling.png [--max-hosts 4096]

Run `python -m timeweave.plan.warm` first, or the first row includes compiling.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import click

MIB = 1 << 20
ROUTES_AT_ONCE = 16
FINE_GRID = ("--chunks", "64", "--epochs", "200")


@dataclass(frozen=True)
class Target:
    ratio: float
    time_s: float
    memory_gb: float | None = None


TARGETS = {
    (name, flags): target
    for names, flags, target in (
        ("small quarter quarter-degraded", (), Target(1.005, 3)),
        ("larchmont larchmont-degraded larchmont-worn larchmont-experts", (), Target(1.005, 3)),
        ("larchmont-gather larchmont-worn-gather larchmont-worn-reduce", (), Target(1.01, 3)),
        ("larchmont-worn-gather larchmont-worn", FINE_GRID, Target(1.01, 15)),
        ("larchmont-bridged torus torus-gather", (), Target(1.01, 5)),
        (
            "thin-gather cramped-reduce cramped-bridged worn-bridged worn-torus",
            (),
            Target(1.03, 10),
        ),
        ("starved-torus", (), Target(1.10, 10)),
        ("eightfold-worn-gather", (), Target(1.01, 20, 4)),
        ("eightfold-worn", (), Target(1.01, 60, 8)),
        ("pods-training rails-training sites-training", (), Target(1.02, 20, 2)),
        ("pods-full rails-full dragonfly-full", (), Target(1.02, 60, 4)),
        ("rails-gather rails-reduce", (), Target(1.02, 10)),
    )
    for name in names.split()
}


@dataclass(frozen=True)
class Measured:
    time_s: float
    memory_gb: float
    result: dict  # what the command printed; empty if it failed
    error: str


def measure(folder: Path, flags: tuple[str, ...] = ()) -> Measured:
    """Run the command in a fresh process, from its start to the schedule being on disk."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        command = ["timeweave", "plan", str(folder), "-o", f"{scratch}/plan", "--json", *flags]
        began = time.monotonic()
        child = subprocess.Popen([sys.executable, "-m", *command], stdout=output, stderr=output)
        _, status, usage = os.wait4(child.pid, 0)
        elapsed_s = time.monotonic() - began
        child.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        last = (output.read().splitlines() or [f"exit code {child.returncode}"])[-1]
    result, error = ({}, last) if child.returncode else (json.loads(last), "")
    return Measured(elapsed_s, usage.ru_maxrss * 1024 / 1e9, result, error)


def _row(label: str, runs: list[Measured], target: Target | None) -> str:
    if failed := [run.error for run in runs if run.error]:
        return f"| {label} | failed: {failed[0]} |"
    time_s, memory_gb = max(run.time_s for run in runs), max(run.memory_gb for run in runs)
    ratio, calls = runs[0].result["ratio"], runs[0].result.get("groups", {"": runs[0].result})
    routes = max(call["routes_at_once_per_port"] for call in calls.values())
    wanted = verdict = ""
    if target:
        wanted = f"{target.ratio}, {target.time_s} s"
        wanted += f", {target.memory_gb} GB" if target.memory_gb else ""
        misses = {
            "ratio": ratio > target.ratio,
            "time": time_s > target.time_s,
            "memory": memory_gb > (target.memory_gb or memory_gb),
            "routes": routes > ROUTES_AT_ONCE,
        }
        missed = ", ".join(name for name, miss in misses.items() if miss)
        verdict = f"missed: {missed}" if missed else "met"
    figures = f"{ratio:.4f} | {time_s:.2f} | {memory_gb:.2f} | {routes}"
    return f"| {label} | {figures} | {wanted} | {verdict} |"


@click.group()
def main() -> None:
    """Time the whole `timeweave plan` command."""


@main.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("names", nargs=-1)
@click.option("--repeats", default=1, help="Runs of each workload; the worst is shown.")
def table(folder: Path, names: tuple[str, ...], repeats: int) -> None:
    """Each workload in FOLDER, beside its target if it has one."""
    names = names or tuple(sorted(path.parent.name for path in folder.glob("*/workload.json")))
    click.echo("| workload | ratio | time (s) | memory (GB) | routes at once | target | |")
    click.echo("|---" * 7 + "|")
    for name in names:
        for flags in [(), *([FINE_GRID] if (name, FINE_GRID) in TARGETS else [])]:
            runs = [measure(folder / name, flags) for _ in range(repeats)]
            click.echo(_row(" ".join((name, *flags)), runs, TARGETS.get((name, flags))))


@main.command()
@click.option("-o", "--output", required=True, type=click.Path(path_type=Path), help="A .png file.")
@click.option("--max-hosts", default=2048, help="Double the hosts up to this, or until it fails.")
@click.option("--seed", default=7, help="Which links are worn.")
def scaling(output: Path, max_hosts: int, seed: int) -> None:
    """Worn leaf-and-spine clusters of 16 hosts and up, for each collective."""
    from benchmarks import clusters

    click.echo("| collective | hosts | ratio | time (s) | memory (GB) |\n" + "|---" * 5 + "|")
    curves: dict[str, dict[int, Measured]] = {}
    for collective in ("all-to-all", "all-gather", "reduce-scatter"):
        curve = curves[collective] = {}
        for hosts in (2**power for power in range(4, max_hosts.bit_length())):
            racks = max(4, hosts // 16)
            topology = clusters.with_wear(clusters.leaf_spine(racks, hosts // racks), seed)
            size = 128 * MIB if collective == "all-to-all" else max(1024, 4 * hosts) * MIB
            with tempfile.TemporaryDirectory() as scratch:
                workload = clusters.whole_cluster(topology, collective, size)
                run = measure(clusters.write(workload, Path(scratch)))
            outcome = run.error or f"{run.result['ratio']:.4f}"
            costs = f"{run.time_s:.2f} | {run.memory_gb:.2f}"
            click.echo(f"| {collective} | {hosts} | {outcome} | {costs} |")
            if run.error:
                break
            curve[hosts] = run
    _plot(curves, output)


def _plot(curves: dict[str, dict[int, Measured]], output: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(10, 4), layout="constrained")
    ticks = sorted({hosts for curve in curves.values() for hosts in curve})
    panels = ("time_s", "whole command (s)"), ("memory_gb", "peak memory (GB)")
    for axes, (field, label) in zip(figure.subplots(1, 2), panels, strict=True):
        for collective, curve in curves.items():
            values = [getattr(run, field) for run in curve.values()]
            axes.loglog(list(curve), values, "o-", label=collective)
        axes.set(xlabel="hosts (8 ranks each)", ylabel=label)
        axes.set_xticks(ticks, map(str, ticks))
        axes.set_xticks([], minor=True)
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(output, dpi=110)


if __name__ == "__main__":
    main()
