"""The communication of a whole training step through PyTorch, beside Gloo.

    python -m benchmarks.training_step [--racks 4] [--servers 2] [--steps 12] [CASE...]

The step is that of a mixture of experts with tensor, pipeline, expert and sharded data parallelism,
with no computation; `benchmarks/training_rank.py` defines it. A case is `shaped` or `unshaped`, a
dash, and `small` or `large`. A step's time runs from the last rank's first call to the last rank's
return. Its bound is the greater of two: the time that the links need for all of its calls together,
in any order, and the longest chain of calls that wait for each other, at one flight a call. A call
that is known to be held everywhere takes a second flight, and `safe s` is that bound.
"""

from __future__ import annotations

import json
import statistics
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
from scipy.sparse import csgraph, csr_array

from benchmarks.clusters import leaf_spine
from benchmarks.training_rank import RANKS_PER_HOST, Layout, step_calls
from timeweave.bench.judge import AMPLE_S
from timeweave.bench.table import align
from timeweave.model.mix import Call, Mix
from timeweave.model.topology import Topology
from timeweave.model.workload import Workload
from timeweave.plan.mix.prices import mix_bound_s
from timeweave.testbed import api

# The bytes of one layer's activations on one rank, from which all other sizes follow.
CASES = {
    "unshaped-small": 4 << 10,
    "unshaped-large": 4 << 20,
    "shaped-small": 16 << 10,
    "shaped-large": 1 << 20,
}
BACKENDS = ("timeweave", "gloo")
WARM_UP_STEPS = 2
HEADINGS = ("case", "backend", "start s", "first step s", "second s", "median s", "worst s")


def workloads(topology: Topology, layout: Layout, unit_bytes: int, step: int) -> Iterator[Workload]:
    for call in step_calls(layout, unit_bytes, step):
        for index, ranks in enumerate(layout.groups[call.groups]):
            hosts, held = np.unique(np.array(ranks) // RANKS_PER_HOST, return_counts=True)
            members = {"hosts": tuple(hosts.tolist()), "ranks": tuple(held.tolist())}
            if call.counts is not None:
                yield Workload(topology, "all-to-all", matrix=4 * call.counts[index], **members)
            elif call.elements % len(ranks) == 0:  # which leaves out only single numbers
                for half in ("reduce-scatter", "all-gather"):
                    if call.kind in (half, "all-reduce"):
                        yield Workload(topology, half, size=4 * call.elements, **members)


def chain_s(topology: Topology, layout: Layout, unit_bytes: int, step: int, flights: int) -> float:
    """A rank's call ends once every source has called, and word of that has flown to it.

    With two flights, it ends once word has come that this is so for every rank.
    """
    nodes, host = len(topology.names), np.arange(layout.size) // RANKS_PER_HOST
    links = csr_array((topology.latency_ps / 1e12, (topology.tail, topology.head)), (nodes, nodes))
    flight_s = csgraph.shortest_path(links)[np.ix_(host, host)]
    calls, now_s = step_calls(layout, unit_bytes, step), np.zeros(layout.size)
    due_s = np.zeros((len(calls), layout.size))
    for index, call in enumerate(calls):
        end_s = now_s.copy()
        for ranks in layout.groups[call.groups] * flights:
            end_s[ranks] = (end_s[ranks, None] + flight_s[np.ix_(ranks, ranks)]).max(axis=0)
        due_s[index + call.due] = np.maximum(due_s[index + call.due], end_s)
        now_s = np.maximum(now_s, due_s[index])
    return float(now_s.max())


def bound_s(
    bed: api.Testbed,
    layout: Layout,
    unit_bytes: int,
    step: int,
    slowdown: float = 1,
    flights: int = 1,
) -> float:
    topology = bed.topology.slowed(slowdown).with_rates(bed.rates() * bed.efficiency)
    calls = (Call("", "", (), each) for each in workloads(topology, layout, unit_bytes, step))
    hosts = len(topology.hosts)
    bytes_s = mix_bound_s(Mix(tuple(range(hosts)), (RANKS_PER_HOST,) * hosts, tuple(calls)))
    return max(bytes_s, chain_s(topology, layout, unit_bytes, step, flights))


def run(bed: api.Testbed, backend: str, unit_bytes: int, steps: int) -> tuple[float, list[float]]:
    """The time to make all groups, and that of each step."""
    with tempfile.TemporaryDirectory() as folder:
        arguments = map(str, (backend, unit_bytes, steps, folder))
        command = [sys.executable, "-m", "benchmarks.training_rank", *arguments]
        with bed.launch(command, env={"TIMEWEAVE_TIMEOUT_S": str(AMPLE_S)}) as launch:
            if failed := [rank for rank, code in launch.wait().items() if code]:
                raise click.ClickException(f"ranks {failed} failed on {backend}")
        spans = np.array([json.loads(path.read_text()) for path in Path(folder).iterdir()])
    start_s, *steps_s = np.diff(spans.max(axis=0)).ravel().tolist()
    return start_s, steps_s


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--racks", default=4, type=click.IntRange(2), help="An even number.")
@click.option("--servers", default=2, type=click.IntRange(2), help="In a rack; an even number.")
@click.option("--steps", default=12, type=click.IntRange(WARM_UP_STEPS + 1))
@click.option("--slowdown", default=1000.0, help="Of the shaped cases.")
def main(cases: tuple[str, ...], racks: int, servers: int, steps: int, slowdown: float) -> None:
    if racks % 2 or servers % 2:
        raise click.BadParameter("the racks and the servers in each must be even numbers")
    topology = leaf_spine(racks, servers, spines=2, ranks=RANKS_PER_HOST)
    layout = Layout(racks * servers * RANKS_PER_HOST)
    rows = [(*HEADINGS, "bound s", "safe s", "ratio", "worst ratio")]
    for case in cases or CASES:
        shaped, unit_bytes = case.startswith("shaped"), CASES[case]
        with (
            tempfile.TemporaryDirectory() as folder,
            api.up(topology, folder, shaped=shaped, slowdown=slowdown) as bed,
        ):
            timed = range(WARM_UP_STEPS, steps) if shaped else ()
            bounds_s = [bound_s(bed, layout, unit_bytes, step, slowdown) for step in timed]
            safe_s = [bound_s(bed, layout, unit_bytes, step, slowdown, 2) for step in timed]
            for backend in BACKENDS:
                start_s, steps_s = run(bed, backend, unit_bytes, steps)
                later_s = steps_s[WARM_UP_STEPS:]
                figures = [start_s, *steps_s[:2], statistics.median(later_s), max(later_s)]
                if shaped:
                    ratios = np.divide(later_s, bounds_s)
                    figures += [*map(np.median, (bounds_s, safe_s, ratios)), ratios.max()]
                cells = [f"{figure:.3f}" for figure in figures]
                rows.append((case, backend, *cells, *["-"] * (len(rows[0]) - 2 - len(cells))))
    calls, groups = len(step_calls(layout, 64, 0)), sum(map(len, layout.groups.values()))
    click.echo(f"{layout.size} ranks in {groups} groups; each rank makes {calls} calls a step.")
    click.echo(align(rows))


if __name__ == "__main__":
    main()
