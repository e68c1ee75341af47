"""Real bytes on shaped links: named cases, one line each, beside their targets.

    python -m benchmarks.real_bytes ladder-16 'ecmp*' relays [--steps N] [--baseline gloo] [-o DIR]

A name may be a pattern, or that of a batch; `--list` shows them. Ratios are to the bound. `hit` is
the worst step just after a change of the links, and `settled` the worst of the later ones. Cores
are those busy during a step: in the agents, in the delay workers, and in all.
"""

from __future__ import annotations

import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks import clusters
from benchmarks.cases import BATCHES, CASES, Case
from benchmarks.outcome import require_ok, save
from timeweave.bench.baselines import BASELINES
from timeweave.bench.mixes import whole_job
from timeweave.bench.results import Result
from timeweave.bench.run import Bench, check_fits, compare, controllers_needed
from timeweave.bench.tensors import PAYLOADS, default_dtype
from timeweave.machine import cores
from timeweave.model.faults import Fault
from timeweave.testbed import api

AGENT_MB = 100


def figures(result: Result, faults: Sequence[Fault], grace: int) -> dict[str, float]:
    found = msgspec.structs.asdict(result.ratio) if result.ratio else {}
    steps = [step for step in result.steps if step.ratio and not step.warm_up]
    changes = {fault.at_step for fault in faults} or {0}
    unsettled = {step + later for step in changes for later in range(grace)}
    unsettled |= {fault.until_step for fault in faults}
    ratios = {
        "hit": [step.ratio for step in steps if step.step in unsettled],
        "settled": [s.ratio for s in steps if s.step >= min(changes) and s.step not in unsettled],
    }
    found |= {name: max(values, default=np.inf) for name, values in ratios.items()}
    return found | {
        "cores": result.mean("machine_cpu_s") / (result.mean("time_s") or np.inf),
        "versions": len({step.version for step in steps}),
        "failed": result.failed_steps,
        "reform_s": max((step.reform_s or 0 for step in result.steps), default=0),
        "agent_MB": (result.agent_peak_bytes or 0) / 1e6,
    }


def line(name: str, case: Case, bench: Bench, ours: Result, theirs: Sequence[Result]) -> str:
    if not (ours.ok and ours.time_s):
        return f"{name}: BROKEN: {'; '.join(ours.problems[:3]) or ours.stopped}"
    found, targets = figures(ours, bench.faults, case.grace), case.targets | {"agent_MB": AGENT_MB}
    missed = [key for key, most in targets.items() if not found.get(key, np.inf) <= most]
    shown = (
        f"{key} {found.get(key, np.inf):.4g}" + (f" ({targets[key]:g})" if key in targets else "")
        for key in dict.fromkeys(("p50", "p99", "worst", *targets))
    )
    parts = "agents", "testbed", "machine"
    busy = "/".join(f"{ours.mean(f'{part}_cpu_s') / ours.time_s.mean:.1f}" for part in parts)
    sections = [
        f"{name}: {'MISSED ' + ','.join(missed) if missed else 'met'}",
        ", ".join(shown),
        f"{ours.completed_steps} steps of {ours.time_s.p50 * 1e3:,.0f} ms",
        f"calls {ours.mean('start_spread_s') * 1e3:.1f} ms apart, cores {busy}",
        f"resent {ours.mean('retransmissions'):.0f}, dropped {ours.mean('drops'):.0f} a step",
        *(f"{each.variant} {each.ratio.p50:.2f}" for each in theirs if each.ratio),
    ]
    if (wire := ours.wire_ratio) and wire != ours.ratio:
        sections.append(f"over the packed bound: p50 {wire.p50:.4g}, worst {wire.worst:.4g}")
    return " | ".join(sections)


@contextmanager
def spinning(count: int) -> Iterator[None]:
    with ExitStack() as stack:
        for _ in range(count):
            command = ["setpriv", "--pdeathsig=KILL", "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        yield


def bench_of(case: Case) -> Bench:
    workload = case.workload()
    mix = case.mix(workload)
    return Bench(
        whole_job(mix) if mix else workload,
        case.steps,
        case.warm_up_steps,
        case.experts,
        case.faults(workload.topology, case),
        dtype=case.dtype or default_dtype(case.payload),
        payload=case.payload,
        mix=mix,
        warm_up_s=case.warm_up_s,
    )


def measure(
    case: Case, bench: Bench, others: dict[str, Bench], folder: Path | None, verbose: bool
) -> list[Result]:
    check_fits(bench)
    topology = bench.workload.topology
    with (
        tempfile.TemporaryDirectory() as scratch,
        api.up(
            topology,
            folder or scratch,
            slowdown=case.slowdown,
            controllers=controllers_needed(bench.faults),
            queue_bytes=case.queue_bytes,
            silent_switches=case.silent,
            told=case.told_topology(topology),
        ) as bed,
        spinning(cores() if case.busy else 0),
    ):
        return compare(bed, bench, others, lambda text: verbose and click.echo(text, err=True))


def chosen(patterns: Sequence[str]) -> Iterator[str]:
    for pattern in patterns:
        if not (names := BATCHES.get(pattern) or [n for n in CASES if fnmatch(n, pattern)]):
            raise click.BadParameter(f"no case is named {pattern}; --list shows them")
        yield from names


@click.command(help=__doc__)
@click.argument("patterns", nargs=-1, metavar="NAME...")
@click.option("--list", "listing", is_flag=True)
@click.option("--steps", type=click.IntRange(1))
@click.option("--racks", type=click.IntRange(1))
@click.option("--size", type=click.IntRange(1), help="Bytes of one rank's larger buffer.")
@click.option("--slowdown", type=click.FloatRange(0, min_open=True))
@click.option("--warm-up-s", type=click.FloatRange(0), help="Untimed steps go on for so long.")
@click.option("--seed", type=click.IntRange(1), help="For `churn` and `told-mixed`.")
@click.option("--payload", type=click.Choice(PAYLOADS), help="As for `bench`.")
@click.option("--max-hosts", default=256, help="Skip larger cases.")
@click.option("--baseline", "baselines", multiple=True, type=click.Choice(list(BASELINES)))
@click.option("--baseline-steps", default=5, help="They follow the case's first fault.")
@click.option("-v", "--verbose", is_flag=True, help="Show each step's time, and then its ratio.")
@click.option("-o", "--out", type=click.Path(path_type=Path), help="Keep logs, and steps as JSON.")
@click.option("--write", type=click.Path(path_type=Path), help="Only save the workloads here.")
def main(
    patterns: tuple[str, ...],
    listing: bool,
    max_hosts: int,
    baselines: tuple[str, ...],
    baseline_steps: int,
    verbose: bool,
    out: Path | None,
    write: Path | None,
    **overrides: float | str | None,
) -> None:
    if listing or not patterns:
        click.echo("\n".join(f"{name}: {' '.join(batch)}" for name, batch in BATCHES.items()))
    every: list[Result] = []
    given = {key: value for key, value in overrides.items() if value is not None}
    for name in dict.fromkeys(chosen(patterns)):
        case = replace(CASES[name], **given)
        bench = bench_of(case)
        if len(bench.hosts) > max_hosts:
            continue
        if write:
            keys = {"steps": case.steps, "faults": bench.faults, "reshuffle": case.experts}
            if case.groups:
                groups = case.groups(bench.workload.topology, case.size)
                keys |= {"collective": None, "size": None, "groups": groups}
            clusters.write(bench.workload, write / name, **msgspec.to_builtins(keys))
            continue
        # A peer meets the first faults from its first step on, and so has time to adapt to them.
        first = [f for f in bench.faults if f.at_step == bench.faults[0].at_step]
        lasting = [
            msgspec.structs.replace(f, at_step=0, at_fraction=0, until_step=None) for f in first
        ]
        brief = replace(bench, steps=baseline_steps, faults=lasting, warm_up_s=0, warm_up_steps=1)
        others = {each: brief for each in baselines if not bench.why_not(each, shaped=True)}
        results = measure(case, bench, others, out and out / name, verbose)
        click.echo(line(name, case, bench, results[0], results[1:]))
        if verbose:
            click.echo(" ".join(f"{step.ratio or np.nan:.3f}" for step in results[0].steps))
        if out:
            save(out / f"{name}.json", bench.workload, results)
        every += results
    require_ok(every)


if __name__ == "__main__":
    main()
