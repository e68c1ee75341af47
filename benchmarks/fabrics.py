"""Whole training jobs on the fabrics that large clusters have.

    python -m benchmarks.fabrics OUT [NAME...] [--seed N]

writes each as the folder OUT/NAME, for `benchmarks.planning table`. All are worn, and use ECMP.
"""

from __future__ import annotations

import json
from collections.abc import Callable
from itertools import combinations, product
from pathlib import Path

import click
import msgspec

from benchmarks.clusters import MIB, with_wear
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import save_topology

Json = dict[str, object]


def _fabric(hosts: list[str], links: list[Link]) -> Topology:
    ends = dict.fromkeys(end for link in links for end in (link.tail, link.head))
    known = set(hosts)
    switches = tuple(Switch(name) for name in ends if name not in known)
    return Topology(tuple(Host(name, ranks=8) for name in hosts), tuple(links), switches, "ecmp")


def pods(count: int, racks: int, servers: int, spines: int, cores: int) -> Topology:
    """Larchmont's design in each pod. Each spine has its own core switches, at 3:1."""
    hosts, links = [], []
    for pod in range(count):
        uplinks_gbps = 0.0
        for rack in range(racks):
            gbps = 40 if (pod * racks + rack) % 4 == 3 else 100
            hosts += [f"p{pod}r{rack}s{slot}" for slot in range(servers)]
            for leaf in f"p{pod}r{rack}a", f"p{pod}r{rack}b":
                up_gbps = gbps * servers / 4 / spines
                links += [Link(host, leaf, gbps, 2) for host in hosts[-servers:]]
                links += [Link(leaf, f"p{pod}spine{k}", up_gbps, 3) for k in range(spines)]
                uplinks_gbps += up_gbps
        links += [
            Link(f"p{pod}spine{k}", f"core{k}x{j}", uplinks_gbps / 3 / cores, 5)
            for k, j in product(range(spines), range(cores))
        ]
    return _fabric(hosts, links)


def rails(
    units: int, servers: int, ports: int, spines: int, thinning: float = 2, gbps: float = 400
) -> Topology:
    """A server's k-th port goes to its unit's k-th leaf, and every leaf to every spine."""
    hosts, links, up_gbps = [], [], gbps * servers / thinning / spines
    for unit in range(units):
        hosts += [f"u{unit}s{slot}" for slot in range(servers)]
        for leaf in (f"u{unit}rail{k}" for k in range(ports)):
            links += [Link(host, leaf, gbps, 2) for host in hosts[-servers:]]
            links += [Link(leaf, f"spine{k}", up_gbps, 3) for k in range(spines)]
    return _fabric(hosts, links)


def sites(racks: int, servers: int, gbps_between: float, latency_us: float) -> Topology:
    """Two buildings of two spines each. A long cable joins each spine to its twin."""
    hosts, links = [], []
    for site, rack in product("ew", range(racks)):
        hosts += [f"{site}{rack}s{slot}" for slot in range(servers)]
        for leaf in f"{site}{rack}a", f"{site}{rack}b":
            links += [Link(host, leaf, 100, 2) for host in hosts[-servers:]]
            links += [Link(leaf, f"{site}spine{k}", 25 * servers, 3) for k in range(2)]
    links += [Link(f"espine{k}", f"wspine{k}", gbps_between, latency_us) for k in range(2)]
    return _fabric(hosts, links)


def dragonfly(groups: int, routers: int, servers: int) -> Topology:
    """Each group's routers are all joined, and so are the groups, by two cables a pair."""
    hosts, links = [], []
    for group in range(groups):
        for router in (f"g{group}r{k}" for k in range(routers)):
            hosts += [f"{router}s{slot}" for slot in range(servers)]
            links += [Link(host, router, 200, 1) for host in hosts[-servers:]]
        links += [
            Link(f"g{group}r{a}", f"g{group}r{b}", 200, 1)
            for a, b in combinations(range(routers), 2)
        ]
    for (a, b), turn in product(combinations(range(groups), 2), (0, routers // 2)):
        links.append(Link(f"g{a}r{(b + turn) % routers}", f"g{b}r{(a + turn) % routers}", 200, 3))
    return _fabric(hosts, links)


def training(
    topology: Topology,
    replicas: int,
    every: int = 1,
    gathers: bool = False,
    tokens_bytes: int = 128 * MIB,
    gradients_bytes: int = 256 * MIB,
) -> Json:
    """Expert groups of 8 hosts, beside the sums of their gradients, and perhaps their weights."""
    hosts = [host.name for host in topology.hosts[::every]]
    experts = {"name": "experts", "collective": "all-to-all", "size": tokens_bytes, "hosts": hosts}
    experts |= {"hosts_per_group": 8, "skew": 0.6, "token_bytes": 8192}
    sums = {"name": "gradients", "collective": "reduce-scatter", "size": gradients_bytes}
    sums |= {"hosts": hosts, "hosts_per_group": replicas, "stride": len(hosts) // replicas}
    weights = sums | {"name": "weights", "collective": "all-gather"}
    return {"groups": [experts, sums, *[weights] * gathers]}


def whole_step(topology: Topology, tokens: int = 1024, gradients_bytes: int = 32 * MIB) -> Json:
    """Dispatches and combines, sums, gathers and a pipeline's sends, all at once."""
    hosts = len(topology.hosts)
    experts = {"hosts_per_group": 8, "experts": 64, "top_k": 4, "tokens": tokens}
    experts |= {"token_bytes": 7168}
    shards = {"size": gradients_bytes, "hosts_per_group": hosts // 8, "stride": 8}
    stages = {"size": gradients_bytes // 4, "hosts_per_group": 4, "stride": hosts // 4}
    kinds = {"dispatch": experts, "combine": experts, "reduce-scatter": shards}
    kinds |= {"all-gather": shards, "send": stages}
    return {"groups": [{"name": kind, "collective": kind} | it for kind, it in kinds.items()]}


def _whole(collective: str) -> Callable[[Topology], Json]:
    return lambda _: {"collective": collective, "size": 120 * MIB}


JOBS: dict[str, tuple[Callable[[], Topology], Callable[[Topology], Json]]] = {
    "pods-training": (lambda: pods(16, 16, 16, 16, 8), lambda t: training(t, 16, every=2)),
    "rails-training": (lambda: rails(16, 64, 8, 32), lambda t: training(t, 16)),
    "sites-training": (lambda: sites(16, 16, 3200, 500), lambda t: training(t, 8)),
    "pods-full": (lambda: pods(16, 16, 16, 16, 8), lambda t: training(t, 16, gathers=True)),
    "rails-full": (lambda: rails(64, 64, 8, 32), lambda t: training(t, 16, gathers=True)),
    "dragonfly-full": (lambda: dragonfly(16, 16, 16), lambda t: training(t, 16, gathers=True)),
    "pods-8192": (lambda: pods(32, 16, 16, 16, 8), lambda t: training(t, 16)),
    "rails-step": (lambda: rails(4, 32, 4, 4, gbps=100), whole_step),
    "dragonfly-step": (lambda: dragonfly(8, 4, 4), whole_step),
    "rails-gather": (lambda: rails(4, 64, 8, 64, thinning=1), _whole("all-gather")),
    "rails-reduce": (lambda: rails(4, 64, 8, 64, thinning=1), _whole("reduce-scatter")),
}


def write(topology: Topology, job: Json, folder: Path) -> None:
    save_topology(topology, folder / "topology.json")
    (folder / "workload.json").write_text(json.dumps(msgspec.to_builtins(job)) + "\n")


@click.command(help=__doc__)
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.argument("names", nargs=-1, type=click.Choice(list(JOBS)), metavar="[NAME...]")
@click.option("--seed", default=1)
def main(out: Path, names: tuple[str, ...], seed: int) -> None:
    for name in names or JOBS:
        shape, job = JOBS[name]
        topology = with_wear(shape(), seed)
        write(topology, job(topology), out / name)


if __name__ == "__main__":
    main()
