"""Runs a workload and its link faults through the real controller, protocol and pump, on
simulated links. Exits with 1 if a step fails.
"""

from __future__ import annotations

import json
import sys
from dataclasses import replace
from pathlib import Path

import click
import msgspec

from benchmarks.clusters import expert_matrix
from benchmarks.link_faults import churn
from benchmarks.simulated.packing import share_of
from benchmarks.simulated.run import Step, simulate
from benchmarks.simulated.scene import BLIND_SENDERS, LINK_FAULTS, OURS, Scene
from timeweave.bench.mixes import scaled_mix
from timeweave.bench.payload import scaled
from timeweave.bench.table import spread_table
from timeweave.bench.tensors import PAYLOADS, RANDOM
from timeweave.bench.tokens import with_tokens
from timeweave.errors import TimeweaveError
from timeweave.model.faults import parse_fault
from timeweave.model.mix import Mix
from timeweave.model.units import parse_size
from timeweave.model.workload_file import load_calls, load_run

POSITIVE, NOT_NEGATIVE = click.FloatRange(0, 1e6, min_open=True), click.FloatRange(0, 1e6)
TRAIN_PACKETS, TRAINS_FROM_HOSTS = 10, 512
HEADING = "step  ratio  whole       ms  drop%  rtos resent  dials version wall_s  links"


def line(step: Step, links: bool) -> str:
    bound_s, slow = (
        step.bound_s or float("nan"),
        sorted(step.reported.items(), key=lambda it: it[1]),
    )
    notes = [f"{len(slow)} reported:"] * bool(slow) + [f"{k} {v:g}" for k, v in slow[:2]]
    if step.busiest_s:
        notes += ["| Python ms:", *(f"{k} {v * 1e3:.0f}," for k, v in step.busiest_s.items())]
        notes += [f"usual {step.usual_busy_s * 1e3:.0f},"]
        notes += [
            f"longest callback {step.longest_callback_s * 1e3:.0f},",
            f"{step.leased_calls} in C",
        ]
    if links:
        notes += [f"| {k} dropped {v:.0f}" for k, v in step.most_drops.items()]
        notes += [f"| {k} queued {v * 1e3:.3g} ms" for k, v in step.longest_queues_s.items()]
    return (
        f"{step.step:4} {step.time_s / bound_s:6.3f} {step.whole_s / bound_s:6.3f} "
        f"{step.time_s * 1e3:8.1f} {100 * step.drops / max(step.packets, 1):6.3f} "
        f"{step.timeouts:5} {step.resent_frames:6} {step.connections:6} {step.version[:7]:7} "
        f"{step.wall_s:6.1f}  {' '.join(notes)} {step.error}"
    ).rstrip()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", metavar="WORKLOAD_DIR", type=click.Path(exists=True, path_type=Path))
@click.option("--steps", type=click.IntRange(1), help="By default the workload's, or 10.")
@click.option("--size", help="Of one rank, in place of the workload's.")
@click.option("--slowdown", default=Scene.slowdown, type=POSITIVE)
@click.option("--queue-bytes", default="1MiB", help="Of each link that leaves a switch.")
@click.option("--silent-switches", is_flag=True, help="Where they hash, no route can be traced.")
@click.option(
    "--jitter-us",
    default=50.0,
    type=NOT_NEGATIVE,
    help="The mean lateness of wake-ups and arrivals.",
)
@click.option(
    "--call-spread-ms", default=2.0, type=NOT_NEGATIVE, help="Hosts call within this of each other."
)
@click.option("--gap-ms", default=500.0, type=NOT_NEGATIVE, help="Between steps.")
@click.option("--rate-factor", default=1.0, type=POSITIVE, help="True rates over the file's.")
@click.option(
    "--latency-factor", default=1.0, type=POSITIVE, help="True latencies over the file's."
)
@click.option("--rto-ms", default=200.0, type=POSITIVE, help="TCP's least timeout.")
@click.option(
    "--train-packets",
    type=click.IntRange(1, 64),
    help=f"That travel together, which is quicker. By default 1, or {TRAIN_PACKETS} in a cluster "
    f"of over {TRAINS_FROM_HOSTS} hosts at real speed.",
)
@click.option(
    "--processor-factor",
    type=NOT_NEGATIVE,
    help="Agents' Python takes so many times its time here; 0 only counts it. Else it is free.",
)
@click.option("--connect", "connects", is_flag=True, help="Agents prepare before the first call.")
@click.option("--fault", "faults", multiple=True, help="One more, as JSON.")
@click.option("--churn", "churns", is_flag=True, help="Random links fail or slow, and recover.")
@click.option("--skewed", is_flag=True, help="Experts' counts, reshuffled at every step.")
@click.option("--payload", default=RANDOM, type=click.Choice(PAYLOADS), help="As for `bench`.")
@click.option("--sender", default=Scene.sender, type=click.Choice([*OURS, *BLIND_SENDERS]))
@click.option("--seed", default=Scene.seed, type=click.IntRange(0))
@click.option("--links", is_flag=True, help="List the links that dropped and queued most.")
@click.option("--json", "as_json", is_flag=True)
def main(folder: Path, links: bool, as_json: bool, **options) -> None:
    try:
        scene = scene_of(folder, **options)
        click.echo(HEADING, err=True)
        result = simulate(scene, lambda step, _: click.echo(line(step, links), err=True))
    except TimeweaveError as error:
        raise click.ClickException(str(error)) from error
    click.echo(json.dumps(msgspec.to_builtins(result)) if as_json else spread_table([result]))
    sys.exit(not result.ok)


def scene_of(folder: Path, steps, size, faults, churns, skewed, **options) -> Scene:
    calls, run = load_calls(folder), load_run(folder)
    topology, steps, seed = calls.topology, steps or run.steps or Scene.steps, options["seed"]
    for kind in sorted({fault.kind for fault in run.faults}.difference(LINK_FAULTS)):
        click.echo(f"The workload's {kind} faults are left out: only links fail here.", err=True)
    if run.side_by_side and not isinstance(calls, Mix):
        calls = with_tokens(calls, [host for group in run.side_by_side for host in group])
    if size:
        calls = (scaled_mix if isinstance(calls, Mix) else scaled)(calls, parse_size(size))
    if skewed:
        if isinstance(calls, Mix) or calls.collective != "all-to-all" or not calls.size:
            raise click.UsageError("--skewed needs one all-to-all that has a size")
        matrix = expert_matrix(sum(calls.ranks), 128 << 20, seed)
        calls = scaled(replace(calls, size=None, matrix=matrix, varying=True), calls.size)
    played = [fault for fault in run.faults if fault.kind in LINK_FAULTS]
    played += (parse_fault(text).resolved(topology) for text in faults)
    played += churn(topology, steps, seed) if churns else ()
    is_large = len(topology.hosts) > TRAINS_FROM_HOSTS and options["slowdown"] == 1
    return Scene(
        calls,
        steps,
        played,
        run.reshuffle or skewed,
        group_hosts=len(run.side_by_side[0]) if run.side_by_side else 0,
        combine=run.combine,
        queue_bytes=parse_size(options.pop("queue_bytes")),
        jitter_s=options.pop("jitter_us") / 1e6,
        call_spread_s=options.pop("call_spread_ms") / 1e3,
        gap_s=options.pop("gap_ms") / 1e3,
        least_rto_s=options.pop("rto_ms") / 1e3,
        train_packets=options.pop("train_packets") or (TRAIN_PACKETS if is_large else 1),
        packed_share=share_of(options.pop("payload")),
        **options,
    )


if __name__ == "__main__":
    main()
