"""The benchmark with no testbed, for real machines. Start it once for each rank or each host:

    python -m timeweave.bench.standalone WORKLOAD_DIR --steps 10

Machines share no clock, so steps start after a barrier, and a step's time is the longest that any
rank spent in the call. That is never less than from the last call to the last return.
"""

from __future__ import annotations

import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

import click
import msgspec
import numpy as np

import timeweave
from timeweave.bench import results, table
from timeweave.bench.bounds import Bounds
from timeweave.bench.conductor import COMMIT_FAILED, MAX_TRIES
from timeweave.bench.judge import AMPLE_S
from timeweave.bench.messages import Spec
from timeweave.bench.payload import DTYPES, Traffic, scaled
from timeweave.bench.rank import checked_step, timed_step
from timeweave.bench.results import StepResult, packed_share
from timeweave.bench.senders import TimeweaveSender
from timeweave.bench.tensors import PAYLOADS, RANDOM, default_dtype
from timeweave.client.group import Group
from timeweave.errors import CollectiveError, TimeweaveError
from timeweave.model.documents import require
from timeweave.model.units import parse_size
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_run, load_workload


def _pool(group: Group, figures: list[float]) -> np.ndarray:
    """Every process's figures, a row each. It also keeps their checking out of the next step."""
    rows = np.zeros((len(group.ranks), len(figures)))
    rows[0] = figures
    outs = np.empty((len(group.ranks), group.size, len(figures)))
    group.all_gather(list(outs), list(rows))
    return outs[0]


def _check_ranks(group: Group, workload: Workload) -> None:
    """The bound is for the workload's ranks on each host that runs, so no others may be timed."""
    total = sum(workload.ranks)
    require(max(group.members) < total, f"the workload has only {total} ranks")
    host_of = [workload.topology.names[host] for host in np.repeat(workload.hosts, workload.ranks)]
    wanted = Counter(host_of)
    for host, count in Counter(group.hosts).items():
        require(
            count == wanted[host],
            f"{host} has {wanted[host]} ranks in the workload, but {count} here",
        )
    require(
        workload.matrix is None or group.hosts == tuple(host_of[rank] for rank in group.members),
        "a matrix needs the hosts in the workload's order",
    )


def _attempt(sender: TimeweaveSender, step: int) -> tuple[StepResult, int]:
    """Its figures, and the most memory that an agent has used."""
    group = sender.group
    sender.prepare(step, group.generation << 32 | step % 2**32)
    group.barrier()
    timed = timed_step(sender, step)
    if not (error := timed.error):
        try:
            group.barrier()
        except CollectiveError as later:  # the step has a result to check all the same
            error = str(later)
    checked = checked_step(sender, timed)
    if checked.wrong_bytes:
        click.echo(f"rank {group.rank}, step {step}: {checked.wrong_bytes} BYTES WRONG", err=True)
    try:
        if error:
            raise CollectiveError(error)
        own_s = timed.return_s - timed.call_s
        sizes = checked.checked_bytes, checked.wrong_bytes, checked.agent_peak_bytes, *timed.saving
        rows = _pool(group, [own_s, *sizes])
    except CollectiveError:
        if checked.wrong_bytes:  # rank 0 may never hear of them, and a repeat would bury them
            raise TimeweaveError(f"step {step} left {checked.wrong_bytes} wrong bytes") from None
        raise
    _, checked_bytes, wrong_bytes, *_ = map(int, rows.sum(axis=0))
    result = StepResult(
        step,
        "ok",
        time_s=float(rows[:, 0].max()),
        bound_s=None,
        ratio=None,
        hosts=len(set(group.hosts)),
        start_spread_s=0.0,
        checked_bytes=checked_bytes,
        wrong_bytes=wrong_bytes,
        version=timed.version,
        fallback=timed.fallback,
        warm_up=step < 0,
        packed_share=packed_share(rows[:, 4:]),
    )
    return result, int(rows[:, 3].max())


class _Steps:
    """`compute` and `apply` for `timeweave.run`, which repeats a step that fails."""

    def __init__(self, sender: TimeweaveSender, workload: Workload, warm_up: int) -> None:
        self.done: list[tuple[StepResult, tuple[str, ...]]] = []  # each with its hosts
        self.leads = False  # whether this process holds rank 0
        self.agent_peak_bytes = 0
        self._sender, self._workload, self._warm_up = sender, workload, warm_up
        self._failures = 0  # in a row

    def compute(self, group: Group, state: timeweave.State) -> StepResult:
        if self._failures == MAX_TRIES:
            last = self.done[-1][0]
            raise TimeweaveError(f"step {last.step} failed {MAX_TRIES} times: {last.error}")
        if not self.done:
            _check_ranks(group, self._workload)
        step, hosts = state.step - self._warm_up, tuple(dict.fromkeys(group.hosts))
        failed = StepResult(step, "failed", 0, None, None, len(hosts), 0, 0, 0, "", False, step < 0)
        failed.error = COMMIT_FAILED  # it stands until `apply`
        self.done.append((failed, hosts))
        self.leads, self._failures = group.rank == 0, self._failures + 1
        try:
            self._sender.enter(group)
            result, self.agent_peak_bytes = _attempt(self._sender, step)
        except CollectiveError as error:
            failed.error = str(error)
            click.echo(f"step {step}: {error}", err=True)
            raise
        failed.wrong_bytes = result.wrong_bytes
        return result

    def apply(self, state: timeweave.State, result: StepResult) -> None:
        self.done[-1], self._failures = (result, self.done[-1][1]), 0
        if self.leads:
            click.echo(
                f"step {result.step}: {result.time_s:.4f} s on {result.hosts} hosts", err=True
            )


@click.command(help=__doc__)
@click.argument("workload_dir", type=click.Path(path_type=Path))
@click.option("--size", help="Replaces the workload's size.")
@click.option("--steps", type=click.IntRange(1), default=10, show_default=True)
@click.option("--warm-up", type=click.IntRange(0), default=1, show_default=True)
@click.option(
    "--efficiency",
    type=click.FloatRange(0, 1, min_open=True),
    default=1.0,
    help="The share of a link's rate left after headers.",
)
@click.option(
    "--slowdown",
    type=click.FloatRange(0, min_open=True),
    default=1.0,
    help="The cluster's, if it has one.",
)
@click.option("--arrival-timeout", default=120.0, show_default=True)
@click.option("--plain-arrays", is_flag=True)
@click.option("--dtype", type=click.Choice(DTYPES))
@click.option("--payload", type=click.Choice(PAYLOADS), default=RANDOM, show_default=True)
@click.option("--json", "as_json", is_flag=True)
def main(
    workload_dir: Path,
    size: str | None,
    steps: int,
    warm_up: int,
    efficiency: float,
    slowdown: float,
    arrival_timeout: float,
    plain_arrays: bool,
    dtype: str | None,
    payload: str,
    as_json: bool,
) -> None:
    workload = load_workload(workload_dir)
    require(not workload.experts, "a dispatch or a combine is timed only by `timeweave bench`")
    workload = scaled(workload, parse_size(size)) if size else workload
    reshuffle = load_run(workload_dir, workload.topology).reshuffle
    with tempfile.TemporaryDirectory(prefix="timeweave-") as folder:
        traffic = Traffic.of(
            workload, reshuffle, Path(folder), dtype or default_dtype(payload), payload
        )
        sender = TimeweaveSender(Spec("timeweave", traffic, (), plain_arrays))
        job, state = _Steps(sender, workload, warm_up), timeweave.State(replicated={})
        timeweave.run(
            state,
            job.compute,
            job.apply,
            steps=warm_up + steps,
            arrival_timeout_s=arrival_timeout,
            timeout_s=AMPLE_S,
        )
    if not job.leads:
        return
    slowed = replace(workload, topology=workload.topology.slowed(slowdown))
    bounds = Bounds(slowed, traffic)
    for step, hosts in job.done:
        step.bound_s = bounds.of(hosts, slowed.topology.rate * efficiency, step.step)
        step.ratio = step.time_s / step.bound_s if step.bound_s and not step.error else None
        step.wire_ratio = step.ratio and step.ratio / step.packed_share
    result = results.summarise("timeweave", [step for step, _ in job.done], [], "")
    result.agent_peak_bytes, result.dtype = job.agent_peak_bytes or None, traffic.dtype_name
    result.payload = payload
    if as_json:
        click.echo(msgspec.json.encode(table.to_json(workload, result)))
    else:
        click.echo("\n".join([table.tables(workload, [result]), "", *table.notes([result])]))
    raise SystemExit(not result.ok)


if __name__ == "__main__":
    try:
        main()
    except TimeweaveError as error:
        raise SystemExit(f"Error: {error}") from None
