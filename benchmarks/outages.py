"""Jobs on pods, rails and two sites, while switches and links fail.

    python -m benchmarks.outages OUT [NAME...]

writes each as the folder OUT/NAME. All are worn, and use ECMP. Those named `small-*` suit
`timeweave bench`, and the others `benchmarks.simulated`.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from benchmarks import fabrics
from benchmarks.clusters import MIB, with_wear
from benchmarks.fabrics import Json, training
from benchmarks.link_faults import link_fault
from timeweave.model.faults import Fault
from timeweave.model.topology import Topology

PODS_SEED, RAILS_SEED, SITES_SEED = 21, 22, 23
ALL_TO_ALL: Json = {"collective": "all-to-all", "size": 128 * MIB}


def _fail(topology: Topology, ends: str, step: int, factor: float = 0, **end: float) -> list[Fault]:
    """Every cable that has these ends. With one end, that is a dead switch."""
    return [
        link_fault(topology, cable, factor, at_step=step, at_fraction=0.4, **end)
        for cable, link in enumerate(topology.links)
        if set(ends.split()) <= {link.tail, link.head}
    ]


def _flap(topology: Topology, ends: str, steps: range) -> list[Fault]:
    return [each for step in steps for each in _fail(topology, ends, step, duration_s=1 + step % 3)]


def _small_pods() -> tuple[Topology, Json]:
    topology = with_wear(fabrics.pods(3, 4, 4, 3, 2), PODS_SEED)
    faults = [
        *_fail(topology, "core0x1", 8, until_step=18),
        *_fail(topology, "p1spine2", 24, until_step=44),
        *_fail(topology, "p0r1a", 34, until_step=50),
        *_fail(topology, "p2r3b p2spine0", 54, 0.25),
    ]
    return topology, ALL_TO_ALL | {"size": 768 << 10, "steps": 64, "faults": faults}


def _small_rails() -> tuple[Topology, Json]:
    topology = with_wear(fabrics.rails(2, 12, 4, 4, gbps=25), RAILS_SEED)
    faults = [
        *_flap(topology, "u0s9 u0rail2", range(8, 28, 4)),
        *_fail(topology, "u1s2 u1rail0", 32, 0.1, until_step=44),
        *_fail(topology, "u1rail3", 50, until_step=58),
    ]
    job = training(topology, 3, tokens_bytes=2560 << 10, gradients_bytes=3 * MIB)
    return topology, job | {"steps": 64, "faults": faults}


def _small_sites() -> tuple[Topology, Json]:
    topology = with_wear(fabrics.sites(4, 4, 60, 40), SITES_SEED)
    faults = [
        *_fail(topology, "espine0 wspine0", 10, until_step=24),
        *_flap(topology, "espine1 wspine1", range(32, 48, 4)),
    ]
    job = training(topology, 4, tokens_bytes=2 * MIB, gradients_bytes=4 * MIB)
    return topology, job | {"steps": 54, "faults": faults}


def _pods_training() -> tuple[Topology, Json]:
    topology = with_wear(fabrics.pods(16, 16, 16, 16, 8), PODS_SEED)
    job = training(topology, 16, every=2)
    return topology, job | {"steps": 1, "faults": _fail(topology, "p2spine1", 0)}


def _pods_target() -> tuple[Topology, Json]:
    """The same bytes in 1,280 groups, as each of a server's ranks sums with its own replicas."""
    topology, job = _pods_training()
    experts, sums = job["groups"]
    sums = {key: sums[key] for key in ("name", "collective", "hosts")}
    sums |= {"size": 32 * MIB, "ranks_per_group": 16, "stride": 1024}
    faults = _fail(topology, "p2spine1", 0) + _fail(topology, "p5r3a p5spine0", 1, 0.25)
    return topology, {"groups": [experts, sums], "steps": 2, "faults": faults}


def _sites_training() -> tuple[Topology, Json]:
    topology = with_wear(fabrics.sites(16, 16, 3200, 500), SITES_SEED)
    return topology, training(topology, 8)


def _far_sites(round_trip_ms: float) -> tuple[Topology, Json]:
    return with_wear(fabrics.sites(2, 8, 400, 500 * round_trip_ms), SITES_SEED), ALL_TO_ALL


JOBS: dict[str, Callable[[], tuple[Topology, Json]]] = {
    "small-pods": _small_pods,
    "small-rails": _small_rails,
    "small-sites": _small_sites,
    "pods-training": _pods_training,
    "pods-target": _pods_target,
    "sites-training": _sites_training,
    "sites-5ms": partial(_far_sites, 5),
    "sites-20ms": partial(_far_sites, 20),
}


@click.command(help=__doc__)
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.argument("names", nargs=-1, type=click.Choice(list(JOBS)), metavar="[NAME...]")
def main(out: Path, names: tuple[str, ...]) -> None:
    for name in names or JOBS:
        topology, job = JOBS[name]()
        fabrics.write(topology, job, out / name)


if __name__ == "__main__":
    main()
