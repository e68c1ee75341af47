"""Runs the simulated rows over seeds on all cores, and prints them beside their targets.

    python -m benchmarks.simulated.table OUT ['quarter*' ...] [--seeds N] [--racks N] [--show]

Each run is saved in OUT step by step, so `--show` prints what there is so far, and a run that is
already whole is not repeated. Use a new OUT after changing the product.

Ratios are over all seeds. `struck` is the worst step in which a link got worse, `later` the worst
of the rest while it stayed so, and `healed` the worst after that. `named` is the most steps, with
the struck one, until the controllers had every such link nearer its new rate than its old; `blamed`
is the most healthy links that they had below 90%. `blind` is the best blind sender's p50 over our
`later`. A star marks a missed target.
"""

from __future__ import annotations

import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from fnmatch import fnmatch
from itertools import groupby
from math import inf
from pathlib import Path

import click
import msgspec

from benchmarks.outcome import require_ok
from benchmarks.simulated.rows import ROWS, Row
from benchmarks.simulated.run import Step, simulate
from timeweave.bench.results import Summary, summed_ratio
from timeweave.bench.table import align
from timeweave.machine import cores

RATIOS = ("p50", "summed", "mean", "p99", "worst", "struck", "later", "healed")
FORMS = dict.fromkeys(RATIOS, ".3f") | {"drop%": ".3f", "named": "g", "blamed": "d", "blind": ".2f"}
FORMS |= {"failed": "d", "steps": "d", "wall_s": ".0f"}
LEAST_OVER_BLIND = 3.0
BLAMED_BELOW = 0.9
BYTES_A_HOST, BYTES_A_PAIR = 10 << 20, 8 << 10  # of a run's memory, roughly
# One thread a run, and large pages, which are worth a sixth of the time.
ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}


def _is_named(step: Step) -> bool:
    return all(step.reported.get(link, 1) < (1 + true) / 2 for link, true in step.true.items())


def figures(runs: Sequence[Sequence[Step]]) -> dict[str, float]:
    """Each run is one seed's timed steps."""
    steps = [step for run in runs for step in run]
    if not steps:
        return {}
    found = msgspec.structs.asdict(Summary.of([step.ratio or inf for step in steps]))
    worst: dict[str, list[float]] = {"struck": [], "later": [], "healed": [], "named": []}
    for run in runs:
        for number, (true, alike) in enumerate(groupby(run, lambda step: step.true)):
            spell = list(alike)
            ratios = [step.ratio or inf for step in spell]
            if true:
                worst["struck"].append(ratios[0])
                worst["later"] += ratios[1:]
                named = (count for count, step in enumerate(spell, 1) if _is_named(step))
                worst["named"].append(next(named, inf))
            elif number:
                worst["healed"] += ratios
    return (
        found
        | {name: max(values) for name, values in worst.items() if values}
        | {
            "summed": summed_ratio(steps) or inf,
            "drop%": 100 * sum(s.drops for s in steps) / max(sum(s.packets for s in steps), 1),
            "blamed": max(map(_most_blamed, runs)),
            "failed": sum(step.status != "ok" for step in steps),
            "steps": len(steps),
            "wall_s": sum(step.wall_s for step in steps) / len(steps),
        }
    )


def _most_blamed(run: Sequence[Step]) -> int:
    """A link that has healed is not blamed, but only not yet cleared."""
    struck = {link for step in run for link in step.true}
    slow = ({k for k, factor in step.reported.items() if factor < BLAMED_BELOW} for step in run)
    return max((len(links - struck) for links in slow), default=0)


def table(rows: dict[str, Row], out: Path) -> str:
    found = {name: figures(list(map(load, sorted(out.glob(f"{name}.*.jsonl"))))) for name in rows}
    for suffix in "", "-worn":
        peers = [
            it["p50"]
            for name, it in found.items()
            if name.startswith("blind") and name.endswith("-worn") == bool(suffix) and it
        ]
        if peers and "later" in (ours := found.get(f"quarter{suffix}", {})):
            ours["blind"] = min(peers) / ours["later"]
    lines = [("row", *FORMS)]
    for name, row in rows.items():
        own, targets = found[name], row.case.targets | {"failed": 0}
        missed = {key for key, most in targets.items() if own.get(key, 0) > most}
        missed |= {"blind"} if own.get("blind", inf) < LEAST_OVER_BLIND else set()
        cells = (
            f"{'*' * (k in missed)}{own[k]:{f}}" if k in own else "-" for k, f in FORMS.items()
        )
        lines.append((name, *cells))
    return align(lines)


def load(path: Path) -> list[Step]:
    """The timed steps, and a warm-up step that failed."""
    steps = (msgspec.json.decode(line, type=Step) for line in path.read_bytes().split(b"\n")[:-1])
    return [step for step in steps if step.error or not step.warm_up]


def changed(row: Row, most_steps: int | None, **fields: float) -> Row:
    steps = min(row.case.steps, most_steps or inf)
    return replace(row, case=replace(row.case, steps=steps, **fields))


def record(name: str, changes: dict, seed: int, out: Path) -> None:
    """Raises if a step fails."""
    row, path = changed(ROWS[name], **changes), out / f"{name}.{seed}.jsonl"
    if path.exists() and sum(not step.error for step in load(path)) >= row.case.steps:
        return
    with path.open("wb", buffering=0) as file:
        result = simulate(
            row.scene(seed), lambda it, _: file.write(msgspec.json.encode(it) + b"\n")
        )
    require_ok([result])


def _hosts(row: Row) -> int:
    return row.case.racks * row.case.servers


def _record_all(
    rows: dict[str, Row], changes: dict, seeds: int, jobs: int | None, out: Path
) -> None:
    runs = [
        (name, row, seed)
        for name, row in rows.items()
        for seed in range(1, 1 + min(seeds, row.most_seeds or seeds))
    ]
    runs.sort(key=lambda run: -_hosts(run[1]) * (1 + run[1].case.steps))  # the longest first
    if not jobs:
        sizes = [_hosts(row) * BYTES_A_HOST + _hosts(row) ** 2 * BYTES_A_PAIR for _, row, _ in runs]
        sizes.sort(reverse=True)
        room = 0.8 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        jobs = max((n for n in range(1, cores() + 1) if sum(sizes[:n]) < room), default=1)
    os.environ.update(ENVIRONMENT | os.environ)
    with ProcessPoolExecutor(
        jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1
    ) as pool:
        started = {pool.submit(record, run[0], changes, run[2], out): run for run in runs}
        for count, future in enumerate(as_completed(started), 1):
            name, _, seed = started[future]
            end = f"BROKE: {future.exception()!r}" if future.exception() else "done"
            click.echo(f"{count}/{len(runs)} {name}, seed {seed}: {end}", err=True)
    if any(future.exception() for future in started):
        click.echo(table(rows, out))
        raise click.ClickException("some runs broke")


@click.command(help=__doc__)
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.argument("patterns", nargs=-1, metavar="[ROW...]")
@click.option("--seeds", default=5, type=click.IntRange(1))
@click.option(
    "--racks", type=click.IntRange(4), help="In place of 16, and without the other sizes."
)
@click.option("--servers", type=click.IntRange(1), help="In a rack, in place of 16.")
@click.option("--size", type=click.IntRange(1), help="Bytes of one rank, in place of 128 MiB.")
@click.option("--slowdown", type=click.FloatRange(0, min_open=True))
@click.option("--most-steps", type=click.IntRange(1))
@click.option("--jobs", type=click.IntRange(1), help="By default, what cores and memory allow.")
@click.option("--show", is_flag=True, help="Only print what has been saved.")
def main(out: Path, patterns, seeds, most_steps, jobs, show, **overrides) -> None:
    changes = {key: value for key, value in overrides.items() if value is not None}
    changes["most_steps"] = most_steps
    rows = {
        name: changed(row, **changes)
        for name, row in ROWS.items()
        if any(fnmatch(name, pattern) for pattern in patterns or ["*"])
        and not (row.has_own_size and "racks" in changes)
    }
    if not rows:
        raise click.BadParameter(f"the rows are {', '.join(ROWS)}")
    if not show:
        out.mkdir(parents=True, exist_ok=True)
        _record_all(rows, changes, seeds, jobs, out)
    click.echo(table(rows, out))


if __name__ == "__main__":
    main()
