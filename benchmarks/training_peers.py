"""The traffic of a training step, on Timeweave and on every peer, healthy and with a slow uplink.

    python -m benchmarks.training_peers [--simulated] [--cluster NAME]... [SENDER...]

The step is the case `training` of `real_bytes`: expert groups exchange skewed counts of tokens,
while all ranks sum their gradients. On the cluster `slow`, one uplink has a quarter of its rate.
Timeweave is not told so, and must find it during the warm-up.

The peers are given every advantage. They are told their best pace, and the weighted ones the true
rates. Except for Gloo, they move the gradients round a ring with no waiting and no sums. With real
bytes every step has the same counts, so that a peer's pace can suit them. Open MPI runs if it is
installed, with the best of its algorithms.
"""

from __future__ import annotations

import statistics
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import replace

import click

from benchmarks import clusters
from benchmarks.cases import CASES, Case
from benchmarks.outcome import require_ok
from benchmarks.rings import blind_demand
from benchmarks.simulated import Scene, simulate
from benchmarks.simulated.scene import BLIND_SENDERS
from timeweave.bench.baselines import WINDOWED, mpi_library
from timeweave.bench.mixes import whole_job
from timeweave.bench.results import Result
from timeweave.bench.run import Bench, check_fits, run
from timeweave.bench.tensors import PAYLOADS
from timeweave.model.mix import Mix
from timeweave.model.topology import Topology
from timeweave.model.units import parse_size
from timeweave.model.workload import Workload
from timeweave.testbed import api

CLUSTERS = {"healthy": (), "slow": (clusters.with_degraded_uplink,)}
REAL_SENDERS = ("timeweave", *WINDOWED, "gloo", "mpi")
SIMULATED_SENDERS = ("timeweave", *BLIND_SENDERS)
REAL = replace(CASES["training"], racks=4, servers=4, spines=2, slowdown=20, size=8 << 20)
SIMULATED = replace(CASES["training"], slowdown=1, size=128 << 20)
HEADINGS = "Cluster", "Sender", "p50, ms", "Worst, ms", "Over the bound", "Over Timeweave"


def mix_of(case: Case) -> Mix:
    mix = case.mix(case.workload())
    assert mix
    return mix


def as_all_to_all(mix: Mix) -> Workload:
    """All of its calls' bytes in one exchange, among hosts of one rank."""
    matrix = sum(map(blind_demand, mix.workloads))
    hosts = tuple(range(len(mix.topology.hosts)))
    return Workload(mix.topology, "all-to-all", hosts, (1,) * len(hosts), matrix=matrix)


def with_real_bytes(case: Case, told: Topology, senders: Sequence[str]) -> Iterator[Result]:
    mix = mix_of(case).at(0)
    groups = Bench(whole_job(mix), case.steps, case.warm_up_steps, dtype=case.dtype, mix=mix)
    check_fits(groups)
    with (
        tempfile.TemporaryDirectory() as folder,
        api.up(mix.topology, folder, slowdown=case.slowdown, told=told) as bed,
    ):
        for sender in senders:
            bed.weigh_ecmp(sender in ("gloo", "mpi"))
            if sender == "timeweave":
                yield run(bed, replace(groups, payload=case.payload))
            elif sender == "gloo":
                yield run(bed, replace(groups, warm_up_steps=1), sender)
            else:
                yield run(bed, Bench(as_all_to_all(mix), case.steps), sender)


def simulated(case: Case, told: Topology, senders: Sequence[str]) -> Iterator[Result]:
    mix = mix_of(case)
    for sender in senders:
        known = mix.topology if sender.startswith("weighted") else told
        yield simulate(
            Scene(
                mix.changed(topology=known),
                case.steps,
                slowdown=case.slowdown,
                rate_factor=mix.topology.rate / known.rate,
                sender=sender,
                warm_up_steps=case.warm_up_steps if sender == "timeweave" else 0,
                seed=case.seed,
            )
        )


def cells(result: Result, ours: Result | None, own_bound: bool) -> list[str]:
    """A peer that runs one all-to-all in place of the calls has no bound of its own to go by."""
    name = result.variant or result.sender
    if not (result.ok and result.time_s and result.ratio):
        return [name, "; ".join(result.problems), "", "", ""]
    p50_s, ratio, over_ours = result.time_s.p50, result.ratio.p50 if own_bound else None, None
    if ours and ours.time_s:
        over_ours = p50_s / ours.time_s.p50
        ratio = ratio or p50_s / statistics.median(s.bound_s for s in ours.steps if s.bound_s)
    return [
        name,
        *(f"{time_s * 1e3:,.0f}" for time_s in (p50_s, result.time_s.worst)),
        *(f"{each:.2f}" if each else "" for each in (ratio, over_ours)),
    ]


@click.command(help=__doc__)
@click.argument("senders", nargs=-1, metavar="[SENDER...]")
@click.option("--simulated", "simulates", is_flag=True, help="256 hosts at real speed.")
@click.option(
    "--cluster", "names", multiple=True, default=list(CLUSTERS), type=click.Choice(list(CLUSTERS))
)
@click.option("--racks", type=click.IntRange(2))
@click.option("--servers", type=click.IntRange(2), help="In a rack. Hosts come in sixteens.")
@click.option("--slowdown", type=click.FloatRange(0, min_open=True))
@click.option("--size", help="The tokens of one rank. Its gradients are eight times as large.")
@click.option("--payload", type=click.Choice(PAYLOADS), help="Timeweave's, as for `bench`.")
@click.option("--dtype", type=click.Choice(["bfloat16"]), help="In place of FP8 and float32.")
@click.option("--steps", default=5, type=click.IntRange(1))
@click.option("--warm-up-steps", default=4, type=click.IntRange(1), help="Timeweave's.")
def main(
    senders: tuple[str, ...], simulates: bool, names: tuple[str, ...], size: str | None, **options
) -> None:
    known = SIMULATED_SENDERS if simulates else REAL_SENDERS
    if unknown := [each for each in senders if each.rstrip("-0123456789") not in known]:
        raise click.BadParameter(f"{unknown[0]} is none of {', '.join(known)}")
    if simulates and (options["payload"] or options["dtype"]):
        raise click.UsageError("--payload and --dtype need real bytes")
    senders = senders or tuple(each for each in known if each != "mpi" or mpi_library())
    options["size"] = size and parse_size(size)
    given = {key: value for key, value in options.items() if value}
    case = replace(SIMULATED if simulates else REAL, **given)
    measure, told = simulated if simulates else with_real_bytes, case.workload().topology
    click.echo(f"| {' | '.join(HEADINGS)} |\n{'|---' * len(HEADINGS)}|")
    every = []
    for name in names:
        ours = None
        for result in measure(replace(case, changes=CLUSTERS[name]), told, senders):
            every.append(result)
            ours = result if result.sender == "timeweave" else ours
            row = cells(result, ours, own_bound=simulates or result is ours)
            click.echo(f"| {' | '.join([name, *row])} |")
    require_ok(every)


if __name__ == "__main__":
    main()
