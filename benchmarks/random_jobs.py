"""Jobs of many groups, with the fabric, its wear, the groups and their sizes all drawn at random.

    python -m benchmarks.random_jobs OUT [--hosts 4096] [--first 0] [--count 12]

writes each as a folder under OUT, for `benchmarks.planning table`.
"""

from __future__ import annotations

import json
from pathlib import Path
from random import Random

import click

from benchmarks import fabrics
from benchmarks.clusters import MIB, with_wear
from timeweave.model.topology import Topology
from timeweave.model.topology_file import save_topology

FABRICS = ("pods", "rails", "dragonfly")
MOST_GROUPS = 1200


def fabric(kind: str, hosts: int, draw: Random) -> Topology:
    pick = draw.choice
    if kind == "rails":
        servers = pick([32, 64])
        return fabrics.rails(
            hosts // servers, servers, pick([4, 8]), pick([8, 16]), pick([1, 2, 4])
        )
    servers, racks = pick([8, 16]), pick([8, 16] if hosts > 512 else [4])
    if kind == "pods":
        return fabrics.pods(
            hosts // servers // racks, racks, servers, pick([4, 8]), pick([2, 4, 8])
        )
    return fabrics.dragonfly(hosts // servers // racks, racks, servers)


def job(topology: Topology, draw: Random, dispatch: bool) -> fabrics.Json:
    """Two to four kinds of group. Each is packed, strided, or scattered over the job's hosts."""
    hosts, left = [host.name for host in topology.hosts][:: draw.choice([1, 1, 2])], MOST_GROUPS
    kinds = ["all-to-all", "all-to-all", "all-gather", "reduce-scatter"]
    entries = []
    for collective in draw.sample(kinds, draw.randint(2, 4)):
        width, layout = draw.choice([4, 8, 16, 32, 64]), draw.randrange(4)
        if len(hosts) // width > left:
            continue
        left -= len(hosts) // width
        entry: fabrics.Json = {
            "collective": collective,
            "size": (size := draw.choice([32, 128, 512]) * MIB),
            "hosts": draw.sample(hosts, len(hosts)) if layout == 3 else hosts,
            "hosts_per_group": width,
            "stride": [1, 2, len(hosts) // width, 1][layout],
        }
        if collective == "all-to-all" and draw.random() < 0.7:
            entry |= {"skew": draw.choice([0.3, 0.6, 1.2]), "token_bytes": 8192}
        if dispatch and collective == "all-to-all":
            del entry["size"]
            entry |= {
                "collective": "dispatch",
                "experts": 512,
                "top_k": 8,
            }
            entry |= {"tokens": size // 8192 // 4, "token_bytes": 8192}
        entries.append(entry)
    return {"groups": entries}


@click.command(help=__doc__)
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.option("--hosts", default=4096, help="A power of two, from 256.")
@click.option("--first", default=0, help="The first job's seed.")
@click.option("--count", default=12)
@click.option("--dispatch", is_flag=True, help="The all-to-alls are dispatches of tokens.")
def main(out: Path, hosts: int, first: int, count: int, dispatch: bool) -> None:
    for seed in range(first, first + count):
        kind, draw = FABRICS[seed % len(FABRICS)], Random(seed)
        topology, folder = with_wear(fabric(kind, hosts, draw), seed), out / f"{kind}-{seed}"
        save_topology(topology, folder / "topology.json")
        (folder / "workload.json").write_text(json.dumps(job(topology, draw, dispatch)) + "\n")


if __name__ == "__main__":
    main()
