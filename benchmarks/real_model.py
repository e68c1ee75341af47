"""A small Qwen3 mixture of experts, trained on eight hosts with one weak uplink, beside Gloo.

    python -m benchmarks.real_model [--launches 3] [--steps 5] [--factor 0.25] [--slowdown 100]

It runs `examples/torch/qwen_moe.py`, which needs `transformers`, and fails unless both backends
reach the same losses. A step is forward, backward and optimizer, on the slowest rank. Gloo runs on
switches that hash evenly, and on ones that weigh routes by their rates. Each launch hashes anew.
"""

from __future__ import annotations

import json
import statistics
import sys
import tempfile
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import click
import msgspec

from benchmarks.clusters import leaf_spine
from timeweave.bench.judge import AMPLE_S
from timeweave.bench.table import align
from timeweave.model.topology import Topology
from timeweave.testbed import api

EXAMPLE = Path(__file__).parents[1] / "examples" / "torch" / "qwen_moe.py"
PORT_GBPS, UPLINK_GBPS = 100.0, 25.0


def cluster(factor: float) -> Topology:
    """Four like racks of two servers with two ranks, oversubscribed 4:1."""
    racks = leaf_spine(racks=4, servers=2, spines=2, ranks=2)
    links = []
    for link in racks.links:
        gbps = UPLINK_GBPS if link.head.startswith("spine") else PORT_GBPS
        gbps *= factor if (link.tail, link.head) == ("leaf3b", "spine1") else 1
        links.append(msgspec.structs.replace(link, gbps=gbps))
    return replace(racks, links=tuple(links))


def train(bed: api.Testbed, flags: list[str]) -> dict[str, list[float]]:
    """Each backend's step times."""
    with tempfile.TemporaryFile("w+") as output:
        command = [sys.executable, str(EXAMPLE), "--json", *flags]
        with bed.launch(
            command, env={"TIMEWEAVE_TIMEOUT_S": str(AMPLE_S)}, stdout=output
        ) as launch:
            if any(launch.wait().values()):
                raise click.ClickException("a rank failed, or the backends' losses differ")
        output.seek(0)
        results = json.load(output)
    return {backend: results[backend]["step_s"] for backend in ("timeweave", "gloo")}


@click.command(help=__doc__)
@click.option("--launches", default=3, type=click.IntRange(1), help="On each kind of switch.")
@click.option("--steps", default=5, type=click.IntRange(1), help="Timed, in each launch.")
@click.option("--tokens", default=512, type=click.IntRange(1), help="On each rank.")
@click.option("--factor", default=0.25, type=click.FloatRange(0, min_open=True))
@click.option("--slowdown", default=100.0)
def main(launches: int, steps: int, tokens: int, factor: float, slowdown: float) -> None:
    runs_s: dict[str, list[list[float]]] = defaultdict(list)
    for weighted, peer in (False, "Gloo, ECMP"), (True, "Gloo, weighted ECMP"):
        with (
            tempfile.TemporaryDirectory() as folder,
            api.up(cluster(factor), folder, slowdown=slowdown, weighted_ecmp=weighted) as bed,
        ):
            for _ in range(launches):
                times_s = train(bed, [f"--steps={steps}", f"--batch={tokens}"])
                runs_s["Timeweave"].append(times_s["timeweave"])
                runs_s[peer].append(times_s["gloo"])
    rows = [("backend", "median s", "worst s", "best launch s", "worst launch s")]
    for name, runs in runs_s.items():
        every, medians = [s for run in runs for s in run], list(map(statistics.median, runs))
        figures = statistics.median(every), max(every), min(medians), max(medians)
        rows.append((name, *(f"{figure:.3f}" for figure in figures)))
    click.echo(align(rows))


if __name__ == "__main__":
    main()
