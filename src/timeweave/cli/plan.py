"""`timeweave plan`."""

from __future__ import annotations

import atexit
import gc
import json
import os
import time
from dataclasses import asdict, replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from timeweave.cli.options import FILE, PATH, json_option, note, refuse_to_overwrite
from timeweave.cli.progress import progress_bar

if TYPE_CHECKING:
    from timeweave.model.mix import Mix
    from timeweave.model.workload import Workload
    from timeweave.plan.options import Options

ADVISED_FROM_S = 5.0  # of time left; the advice takes up to a second
OUT_OF_TIME = "the time limit was reached; more time may narrow the gap"


def _constrained(
    workload: Workload,
    avoid: tuple[tuple[str, str], ...],
    no_relay: tuple[str, ...],
    message_cost_us: float | None,
) -> Workload:
    """The workload with the flags' limits added to those of its file."""
    from timeweave.model.documents import naming
    from timeweave.model.names import find_cables, find_hosts
    from timeweave.model.workload_checks import check_workload

    if not avoid and not no_relay and message_cost_us is None:
        return workload
    with naming("--avoid"):
        cables = [cable for ends in avoid for cable in find_cables(workload.topology, *ends)]
    with naming("--no-relay"):
        hosts = [host for text in no_relay for host in find_hosts(workload.topology, text)]
    links = [2 * cable + back for cable in cables for back in (0, 1)]
    if message_cost_us is not None:
        workload = replace(workload, message_cost_s=message_cost_us / 1e6)
    return check_workload(
        replace(
            workload,
            avoid_links=tuple(sorted({*workload.avoid_links, *links})),
            no_relay=tuple(sorted({*workload.no_relay, *hosts})),
        )
    )


def _plan_groups(mix: Mix, options: Options, output: Path, began: float, as_json: bool) -> str:
    from timeweave.cli.files import describe_mix
    from timeweave.model.documents import write_atomically
    from timeweave.model.mix_file import encode_mix
    from timeweave.model.schedule_file import version_of
    from timeweave.plan.mix.planner import plan_mix
    from timeweave.plan.place.ordering import advice

    if options.left_s() > ADVISED_FROM_S:
        note(advice(mix))
    schedules, verdict = plan_mix(mix, options)
    write_atomically(output, data := encode_mix(schedules, may_fork=True))
    version, plan_s, limited = (
        version_of(data),
        time.monotonic() - began,
        options.cut_short.is_set(),
    )
    if as_json:
        run = {"gap": verdict.ratio - 1, "time_limit_reached": limited, "plan_s": plan_s}
        return json.dumps({"version": version} | asdict(verdict) | run)
    return (
        f"Wrote version {version} to {output}: verified, planned in {plan_s:.1f} s\n"
        f"  {describe_mix(verdict)}" + f"\n  {OUT_OF_TIME}" * limited
    )


@click.command()
@click.argument("workload_dir", type=PATH)
@click.option(
    "-o",
    "--output",
    required=True,
    type=FILE,
    help="Where to write the schedule.",
)
@click.option("--chunks", type=click.IntRange(1), help="Chunks for each shard, or for each pair.")
@click.option("--epochs", type=click.IntRange(1), help="Time steps in the schedule.")
@click.option(
    "--time-limit",
    type=click.FloatRange(0),
    metavar="SECONDS",
    help="Aim to be done by then, with the best schedule so far.",
)
@click.option(
    "--avoid", nargs=2, multiple=True, metavar="NODE NODE", help="Use no link between these two."
)
@click.option("--no-relay", multiple=True, metavar="HOSTS", help="These hosts pass nothing on.")
@click.option(
    "--message-cost-us", type=click.FloatRange(0), help="The least time between a host's sends."
)
@click.option("--exact", is_flag=True, help="Also solve the integer program (a few hosts only).")
@json_option
def plan(
    workload_dir: Path,
    output: Path,
    chunks: int | None,
    epochs: int | None,
    time_limit: float | None,
    avoid: tuple[tuple[str, str], ...],
    no_relay: tuple[str, ...],
    message_cost_us: float | None,
    exact: bool,
    as_json: bool,
) -> None:
    """Plan and verify a schedule for the workload in WORKLOAD_DIR."""
    began = time.monotonic()
    if not output.parent.is_dir():  # found out now, not after a long plan
        raise click.BadParameter(f"there is no folder {output.parent}", param_hint="--output")
    # Idle BLAS threads spin, and take the cores from the planner's own.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    refuse_to_overwrite(workload_dir, output)
    atexit.register(gc.freeze)  # spares a last collection of all that numba has imported
    gc.set_threshold(100_000)  # a large topology is many objects, and none is garbage
    with progress_bar() as progress:
        from timeweave.model.mix import Mix
        from timeweave.model.schedule_file import save_schedule
        from timeweave.model.units import format_time
        from timeweave.model.workload_file import load_calls
        from timeweave.plan import api
        from timeweave.plan.frames import agents_busy_s
        from timeweave.plan.options import Options

        given = load_calls(workload_dir)
        deadline = None if time_limit is None else began + time_limit
        options = Options(chunks, epochs, deadline, progress, note, exact=exact, may_fork=True)
        if isinstance(given, Mix):
            calls = (
                replace(
                    call, workload=_constrained(call.workload, avoid, no_relay, message_cost_us)
                )
                for call in given.calls
            )
            text = _plan_groups(replace(given, calls=tuple(calls)), options, output, began, as_json)
            click.echo(text)
            return
        schedule, verdict = api.plan(_constrained(given, avoid, no_relay, message_cost_us), options)
        limited = options.expired() or options.cut_short.is_set()
        progress("writing", 1.0)
        version = save_schedule(schedule, output)
    expected_s = max(verdict.finish_s, agents_busy_s(schedule))
    plan_s = time.monotonic() - began
    if as_json:
        made = {"version": version, "method": schedule.method, "epochs": schedule.epochs}
        made |= {"expected_s": expected_s}
        run = {"gap": verdict.ratio - 1, "time_limit_reached": limited, "plan_s": plan_s}
        click.echo(json.dumps(made | {"fallback": schedule.fallback} | asdict(verdict) | run))
        return
    click.echo(f"Wrote version {version} to {output}: verified, planned in {plan_s:.1f} s")
    click.echo(
        f"  finishes in {format_time(verdict.finish_s)}, at most {verdict.ratio - 1:.2%} above the "
        f"best possible (lower bound {format_time(verdict.bound_s)})"
    )
    grid = (
        f"{schedule.epochs} epoch{'s' * (schedule.epochs > 1)}"
        if schedule.epochs
        else "continuous time"
    )
    grid += f", repeated {schedule.repeats:,} times" * (schedule.repeats > 1)
    click.echo(f"  {verdict.chunks:,} chunks, {verdict.sends:,} sends, {grid}: {schedule.method}")
    if expected_s > verdict.finish_s:
        click.echo(f"  its frames keep an agent busy for longer: about {format_time(expected_s)}")
    if limited:
        click.echo(f"  {OUT_OF_TIME}")
