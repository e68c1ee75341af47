"""An all-to-all over ECMP on each kind of switch and host, healthy and then with a slow uplink.

    python -m benchmarks.switches testbed exit-address silent [--runs 3] [--at-once 8] [--blind]

A kind is `testbed`, `silent`, or one of the testbed's quirks. Twelve hosts share four leaves and
two spines. Figures are medians over the runs of each run's median ratio, and (the worst run's).
"""

from __future__ import annotations

import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from statistics import median

import click

from benchmarks.clusters import whole_cluster
from timeweave.bench.results import Result
from timeweave.bench.run import Bench, compare
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api
from timeweave.testbed.quirks import QUIRKS

HEALTHY_STEPS, ADAPTING_STEPS, SLOW_STEPS = 8, 6, 24
PAIR_BYTES = 200_000
BLIND_SENDER, BLIND_STEPS = "ecmp", 4


def fabric(seed: int) -> Topology:
    """A switch's hash depends on its name."""
    hosts = tuple(Host(f"r{rack}s{server}") for rack in range(4) for server in range(3))
    leaves, spines = [f"leaf{rack}-{seed}" for rack in range(4)], ["spine0", "spine1"]
    ports = (Link(host.name, leaves[n // 3], 100, 2) for n, host in enumerate(hosts))
    uplinks = (Link(leaf, spine, 25, 3) for leaf in leaves for spine in spines)
    return Topology(hosts, (*ports, *uplinks), tuple(map(Switch, spines + leaves)), "ecmp")


def slow_uplink(topology: Topology, at_step: int) -> list[Fault]:
    where = {"tail": topology.links[-1].tail, "head": topology.links[-1].head}
    return [Fault("degrade-link", at_step, factor=0.25, expect="complete", **where)]


def ratio(result: Result, steps: slice) -> float:
    timed = [step for step in result.steps if not step.warm_up][steps]
    return median(step.ratio or float("inf") for step in timed)


def run(kind: str, seed: int, warm_up_s: float, with_blind: bool) -> dict[str, float]:
    topology = fabric(seed)
    workload = whole_cluster(topology, "all-to-all", PAIR_BYTES * len(topology.hosts))
    steps = HEALTHY_STEPS + ADAPTING_STEPS + SLOW_STEPS
    ours = Bench(
        workload, steps, 1, False, slow_uplink(topology, HEALTHY_STEPS), warm_up_s=warm_up_s
    )
    theirs = replace(
        ours, steps=2 * BLIND_STEPS, faults=slow_uplink(topology, BLIND_STEPS), warm_up_s=0
    )
    behaviour = {"silent_switches": kind == "silent", "quirks": {kind} & {*QUIRKS}}
    with (
        tempfile.TemporaryDirectory() as folder,
        api.up(topology, folder, slowdown=1000, workers=2, **behaviour) as bed,
    ):
        # The firewall shuts the blind sender's ports.
        others = {BLIND_SENDER: theirs} if with_blind and kind != "firewall" else {}
        result, *blind = compare(bed, ours, others, lambda line: None)
    found = {
        "healthy": ratio(result, slice(HEALTHY_STEPS)),
        "slow uplink": ratio(result, slice(-SLOW_STEPS, None)),
        "failed": result.failed_steps + (not result.ok),
    }
    if blind:
        found["blind sender"] = min(ratio(each, slice(BLIND_STEPS)) for each in blind)
        found["blind sender, slow"] = min(ratio(each, slice(BLIND_STEPS, None)) for each in blind)
    return found


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(["testbed", "silent", *QUIRKS]))
@click.option("--runs", default=1)
@click.option("--at-once", default=1, help="Testbeds; each needs a core or two.")
@click.option("--warm-up-s", default=0.0, help="Untimed steps go on for so long.")
@click.option("--blind", is_flag=True, help="Also time a windowed sender on plain connections.")
def main(kinds: tuple[str, ...], runs: int, at_once: int, warm_up_s: float, blind: bool) -> None:
    figures: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with ProcessPoolExecutor(at_once) as pool:
        started = [
            (kind, pool.submit(run, kind, seed, warm_up_s, blind))
            for seed in range(runs)
            for kind in kinds
        ]
        for kind, future in started:
            for name, value in future.result().items():
                figures[kind][name].append(value)
    failures = 0
    for kind, found in figures.items():
        failures += (failed := sum(found.pop("failed")))
        parts = (f"{name} {median(each):.3f} ({max(each):.3f})" for name, each in found.items())
        click.echo(f"{kind}: {', '.join(parts)}; failures {failed}")
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
