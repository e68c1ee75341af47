"""`bench` and `demo`."""

from __future__ import annotations

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import chain
from math import inf
from pathlib import Path

import click
import msgspec

from timeweave.bench import sweep, table
from timeweave.bench.baselines import BASELINES
from timeweave.bench.demo import show_demo
from timeweave.bench.payload import DTYPES
from timeweave.bench.run import Bench, check_fits, compare, controllers_needed
from timeweave.bench.tensors import PAYLOADS, RANDOM, default_dtype
from timeweave.bench.tokens import with_tokens
from timeweave.cli.options import FOLDER, PATH, unshaped_option
from timeweave.cli.testbed import (
    mtu_option,
    offering_unshaped,
    queue_option,
    quirk_option,
    silent_option,
    told_option,
)
from timeweave.model.documents import require
from timeweave.model.topology import Topology
from timeweave.model.workload_file import load_calls, load_run
from timeweave.testbed import api

DEFAULT_STEPS = 20


@contextmanager
def _testbed_folder(kept: Path | None = None) -> Iterator[Path]:
    with offering_unshaped(), tempfile.TemporaryDirectory(prefix="timeweave-") as scratch:
        yield kept or Path(scratch)


@click.command()
@click.argument("workload_dir", type=PATH)
@click.option(
    "--size",
    help="One rank's larger buffer, or a range such as 4KiB..64MiB. "
    "A matrix is scaled to this mean row.",
)
@click.option(
    "--step-factor",
    type=click.IntRange(2),
    default=2,
    show_default=True,
    help="Each size of a range is so many times the last.",
)
@click.option(
    "--collective", type=click.Choice(sweep.COLLECTIVES), help="[default: the workload's]"
)
@click.option(
    "--steps", type=click.IntRange(1), help=f"[default: the workload's, or {DEFAULT_STEPS}]"
)
@click.option("--slowdown", default=1000.0, show_default=True, help="Divide every rate by this.")
@click.option(
    "--warm-up", type=click.IntRange(0), default=1, show_default=True, help="Untimed steps."
)
@click.option("--warm-up-s", type=click.FloatRange(0, 1e6), default=0, help="Their least time.")
@click.option(
    "--baseline",
    "baselines",
    multiple=True,
    type=click.Choice([*BASELINES, "all"]),
    help="Also run this sender on the same links. Repeat it for several.",
)
@click.option("--baseline-steps", type=click.IntRange(1), default=5, show_default=True)
@click.option("--controllers", type=click.Choice(["1", "3", "5"]), help="[default: as faults need]")
@click.option("--plain-arrays", is_flag=True, help="Use ordinary arrays, which cost two copies.")
@click.option("--dtype", type=click.Choice(DTYPES), help="[default: float32 for sums, else uint8]")
@click.option(
    "--payload",
    type=click.Choice(PAYLOADS),
    default=RANDOM,
    show_default=True,
    help="The others are spread as a model's tensors are: bfloat16, or FP8 for --dtype uint8.",
)
@click.option("--reproducible", is_flag=True, help="Sum in rank order, whatever the schedule.")
@unshaped_option
@queue_option
@silent_option
@quirk_option
@mtu_option
@told_option
@click.option("--dir", "kept", type=FOLDER, help="Keep the logs here.")
@click.option("--json", "as_json", is_flag=True, help="Print a line of JSON for each size.")
def bench(
    workload_dir: Path,
    size: str | None,
    step_factor: int,
    collective: str | None,
    steps: int | None,
    slowdown: float,
    warm_up: int,
    warm_up_s: float,
    baselines: tuple[str, ...],
    baseline_steps: int,
    controllers: str | None,
    plain_arrays: bool,
    dtype: str | None,
    payload: str,
    reproducible: bool,
    unshaped: bool,
    queue_bytes: int,
    silent_switches: bool,
    quirks: tuple[str, ...],
    mtus: dict[str, int],
    told: Topology | None,
    kept: Path | None,
    as_json: bool,
) -> None:
    """Start a stand-in cluster, time WORKLOAD_DIR on it, check every byte, and stop it.

    Exits with 1 if a byte is wrong or a fault's `expect` is not met.
    """
    loaded = load_calls(workload_dir)
    if collective:
        loaded = sweep.with_collective(loaded, collective)
    sized = sweep.at_sizes(loaded, size, step_factor)
    workload = sized[0][0]
    stated = load_run(workload_dir, workload.topology)
    groups = stated.side_by_side
    last_fault = max((fault.until_step or fault.at_step for fault in stated.faults), default=0)
    for fault in stated.faults:
        require(
            fault.at_step < (stated.steps or inf) or steps,
            f"a fault at step {fault.at_step} comes after the last of {stated.steps} steps",
        )
    steps = steps or stated.steps or max(DEFAULT_STEPS, last_fault + 5)
    jobs = [
        Bench(
            with_tokens(workload, list(chain(*groups))) if groups else workload,
            steps,
            warm_up,
            stated.reshuffle,
            stated.faults,
            plain_arrays,
            reproducible,
            dtype=dtype or ("" if workload.experts else default_dtype(payload)),
            payload=payload,
            mix=mix,
            warm_up_s=warm_up_s,
            combine=stated.combine,
            group_hosts=len(groups[0]) if groups else 0,
            all_reduce=collective == "all-reduce",
        )
        for workload, mix in sized
    ]
    for job in jobs:
        check_fits(job)
    workload = job.workload
    say = partial(click.echo, err=True)
    skipped = {}
    names = list(BASELINES if "all" in baselines else dict.fromkeys(baselines))
    for name in names:
        if reason := job.why_not(name, not unshaped):
            skipped[name] = reason
            say(f"Skipping {name}: {reason}.")
    if unplayed := sum(fault.at_step >= steps for fault in stated.faults):
        say(f"{unplayed} of the workload's faults come after the last step, and will not happen.")

    links = "UNSHAPED links" if unshaped else f"slowdown {slowdown:g}"
    call = f"{len(job.mix.calls)} groups" if job.mix else job.collective
    if workload.experts:
        call = "combine" if job.combine else "dispatch"
    title = f"{call}, {len(workload.hosts)} hosts, {sum(workload.ranks)} ranks, {links}"
    if workload.experts and set(names) - {"plain", *skipped}:
        title += "; peers but plain emulate DeepEP's rule of one copy a host"
    say(f"Starting: {title}")
    count = int(controllers or controllers_needed(stated.faults))
    found = []
    with (
        _testbed_folder(kept) as folder,
        api.up(
            workload.topology,
            folder,
            controllers=count,
            slowdown=slowdown,
            shaped=not unshaped,
            queue_bytes=queue_bytes,
            silent_switches=silent_switches,
            quirks=quirks,
            mtus=mtus,
            told=told,
        ) as bed,
    ):
        for job in jobs:
            shorter = replace(job, steps=min(steps, baseline_steps))
            others = {name: shorter for name in names if name not in skipped}
            found.append((job.workload, compare(bed, job, others, say)))

    runs = [(workload, result) for workload, results in found for result in results]
    if as_json:
        setting = {
            "collective": call,
            "hosts": len(workload.hosts),
            "ranks": sum(workload.ranks),
            "shaped": not unshaped,
            "slowdown": 1.0 if unshaped else slowdown,
        }
        for workload, results in found:
            ours, *theirs = (table.to_json(workload, result) for result in results)
            ok = all(result.ok for result in results)
            rest = {"ok": ok, "baselines": theirs, "skipped_baselines": skipped}
            click.echo(msgspec.json.encode(setting | ours | rest))
    else:
        notes = table.sweep_notes(runs) if len(jobs) > 1 else table.notes(found[0][1])
        click.echo("\n".join([title, "", table.sweep_tables(runs), "", *notes]))
    if not all(result.ok for _, result in runs):
        raise SystemExit(1)


@click.command()
@unshaped_option
def demo(unshaped: bool) -> None:
    """Start a small shaped cluster, then plan, verify, publish and run an all-to-all on it."""
    with _testbed_folder() as folder:
        if not show_demo(folder, not unshaped, click.echo):
            raise SystemExit(1)
