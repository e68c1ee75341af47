"""How soon a running job is on a new schedule, with every step checked throughout.

    python -m benchmarks.rollout                                # 1,000 agents, three controllers
    python -m benchmarks.rollout --racks 16 --servers 16 --collective all-to-all

Each round reshapes the job to avoid another uplink. The agents' logs say when each got its slice. A
version runs only from the next step, and at 1,000 agents a step is a million sends.
"""

from __future__ import annotations

import json
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from datetime import datetime
from pathlib import Path

import click
import msgspec

from benchmarks.clusters import leaf_spine, whole_cluster
from timeweave.model.workload import Collective
from timeweave.remote.connection import Controllers
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api
from timeweave.testbed.bench import table
from timeweave.testbed.bench.conductor import Attempt, Stopped
from timeweave.testbed.bench.run import Bench, run, submit

MAX_STEPS = 20_000
ROUND_S = 120


def held_by_all_s(folder: str, version: str) -> float:
    """When the last agent logged that it holds its slice, on the monotonic clock."""
    lines = (
        line for log in Path(folder).glob("logs/agent-*") for line in log.read_text().split("\n")
    )
    held = (json.loads(line) for line in lines if "slice held" in line and version in line)
    last_s = max(datetime.fromisoformat(entry["time"]).timestamp() for entry in held)
    return last_s - time.time() + time.monotonic()


@click.command(help=__doc__)
@click.option("--racks", default=40)
@click.option("--servers", default=25)
@click.option("--collective", default="all-gather")
@click.option("--block", default=64, help="Bytes for each rank, or pair of ranks.")
@click.option("--rounds", default=3)
@click.option("--shaped", is_flag=True)
def main(
    racks: int, servers: int, collective: Collective, block: int, rounds: int, shaped: bool
) -> None:
    topology = leaf_spine(racks, servers)
    single = tuple(msgspec.structs.replace(host, ranks=1) for host in topology.hosts)
    topology = replace(topology, hosts=single)
    bench = Bench(whole_cluster(topology, collective, block * len(single)), MAX_STEPS)
    uplinks = [2 * n for n, link in enumerate(topology.links) if link.head.startswith("spine")]
    rows = [("round", "request to published, s", "then to held by all", "to running", "fallback")]
    settings = {"controllers": 3, "shaped": shaped, "slowdown": 1000 if shaped else 1}
    with (
        tempfile.TemporaryDirectory() as folder,
        api.up(topology, folder, **settings) as bed,
        closing(Controllers(StateDir(folder), outside=True)) as controllers,
        ThreadPoolExecutor(1) as thread,
    ):
        requests: list[tuple[Future, float, set[str]]] = []
        seen: set[str] = set()

        def reshape(link: int) -> tuple[bool, float]:
            workload = replace(bench.workload, avoid_links=(link,))
            return submit(controllers, replace(bench, workload=workload)).fallback, time.monotonic()

        def after(attempt: Attempt) -> None:
            version = max(each.version for each in attempt.timed.values())
            click.echo(f"step {attempt.step} on version {version}: {rows[-1]}", err=True)
            if len(requests) == len(rows):
                answer, asked_s, before = requests[-1]
                if time.monotonic() - asked_s > ROUND_S:
                    raise Stopped(f"no new version ran within {ROUND_S} s")
                if version and version not in before:
                    fallback, published_s = answer.result()
                    held_s = held_by_all_s(folder, version) - published_s
                    spans_s = published_s - asked_s, held_s, attempt.start_s - published_s
                    rows.append((str(len(rows)), *(f"{s:.2f}" for s in spans_s), str(fallback)))
            elif len(rows) > rounds:
                raise Stopped("done")
            elif attempt.step >= 0 and not any(t.fallback for t in attempt.timed.values()):
                answer = thread.submit(reshape, uplinks[-len(rows)])
                requests.append((answer, time.monotonic(), seen | {version}))
            seen.add(version)

        submit(controllers, bench)
        result = run(bed, replace(bench, on_attempt=after))
    if len(rows) > rounds:
        result.problems.remove(result.stopped)
        result.stopped = ""
    click.echo(f"{collective} on {len(single)} agents\n{table.align(rows)}")
    click.echo("\n".join([table.spread_table([result]), *table.notes([result])]))


if __name__ == "__main__":
    main()
