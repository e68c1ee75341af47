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

from timeweave.bench import table
from timeweave.bench.baselines import BASELINES
from timeweave.bench.demo import show_demo
from timeweave.bench.mixes import scaled_mix, whole_job
from timeweave.bench.payload import DTYPES, scaled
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
from timeweave.model.mix import Mix
from timeweave.model.topology import Topology
from timeweave.model.units import parse_size
from timeweave.model.workload_file import load_calls, load_run
from timeweave.testbed import api

DEFAULT_STEPS = 20


@contextmanager
def _testbed_folder(kept: Path | None = None) -> Iterator[Path]:
    with offering_unshaped(), tempfile.TemporaryDirectory(prefix="timeweave-") as scratch:
        yield kept or Path(scratch)


@click.command()
@click.argument("workload_dir", type=PATH)
@click.option("--size", help="One rank's larger buffer; a matrix is scaled to this mean row.")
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
@click.option("--json", "as_json", is_flag=True, help="Print JSON, with every step.")
def bench(
    workload_dir: Path,
    size: str | None,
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
    loaded, mix = load_calls(workload_dir), None
    if isinstance(loaded, Mix):
        mix = scaled_mix(loaded, parse_size(size)) if size else loaded
        workload = whole_job(mix)
    else:
        workload = scaled(loaded, parse_size(size)) if size else loaded
    stated = load_run(workload_dir, workload.topology)
    if groups := stated.side_by_side:
        workload = with_tokens(workload, list(chain(*groups)))
    last_fault = max((fault.until_step or fault.at_step for fault in stated.faults), default=0)
    for fault in stated.faults:
        require(
            fault.at_step < (stated.steps or inf) or steps,
            f"a fault at step {fault.at_step} comes after the last of {stated.steps} steps",
        )
    steps = steps or stated.steps or max(DEFAULT_STEPS, last_fault + 5)
    job = Bench(
        workload,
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
    )
    check_fits(job)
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
    call = f"{len(mix.calls)} groups" if mix else workload.collective
    if workload.experts:
        call = "combine" if job.combine else "dispatch"
    title = f"{call}, {len(workload.hosts)} hosts, {sum(workload.ranks)} ranks, {links}"
    if workload.experts and set(names) - {"plain", *skipped}:
        title += "; peers but plain emulate DeepEP's rule of one copy a host"
    say(f"Starting: {title}")
    count = int(controllers or controllers_needed(stated.faults))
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
        others = {
            name: replace(job, steps=min(steps, baseline_steps))
            for name in names
            if name not in skipped
        }
        results = compare(bed, job, others, say)

    ok = all(result.ok for result in results)
    if as_json:
        ours, *theirs = (table.to_json(workload, result) for result in results)
        setting = {
            "collective": call,
            "hosts": len(workload.hosts),
            "ranks": sum(workload.ranks),
            "shaped": not unshaped,
            "slowdown": 1.0 if unshaped else slowdown,
        }
        rest = {"ok": ok, "baselines": theirs, "skipped_baselines": skipped}
        click.echo(msgspec.json.encode(setting | ours | rest))
    else:
        click.echo(
            "\n".join([title, "", table.tables(workload, results), "", *table.notes(results)])
        )
    if not ok:
        raise SystemExit(1)


@click.command()
@unshaped_option
def demo(unshaped: bool) -> None:
    """Start a small shaped cluster, then plan, verify, publish and run an all-to-all on it."""
    with _testbed_folder() as folder:
        if not show_demo(folder, not unshaped, click.echo):
            raise SystemExit(1)
