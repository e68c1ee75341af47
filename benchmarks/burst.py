"""Time a burst of different 256-host requests, all sent at once.

    taskset -c 0-7 python -m benchmarks.burst [--requests 100] [--controllers 3] [--upgrades]

Target: 100 requests answered in 20 s on 8 cores. Every answer is fetched and verified afterwards.
"""

from __future__ import annotations

import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.clusters import leaf_spine, with_wear
from benchmarks.service import LocalService
from timeweave.model.schedule_file import decode_schedule
from timeweave.remote.admin import JobInfo
from timeweave.verify import verify

COLLECTIVES = ("all-to-all", "all-gather", "reduce-scatter")


@click.command()
@click.option("--requests", default=100)
@click.option("--controllers", default=1)
@click.option("--mixed", is_flag=True, help="All three collectives, not just all-to-all.")
@click.option("--upgrades", is_flag=True, help="Also wait until no fallback is left.")
@click.option("--seed", default=1)
def main(requests: int, controllers: int, mixed: bool, upgrades: bool, seed: int) -> None:
    topology, draw = with_wear(leaf_spine(), seed), random.Random(seed)
    names = [host.name for host in topology.hosts]
    asked = [
        (
            draw.choice(COLLECTIVES[: 3 if mixed else 1]),
            2048 * block,
            draw.sample(names, len(names)),
        )
        for block in draw.sample(range(16_384, 65_536), requests)
    ]
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalService(Path(folder), topology, count=controllers) as service,
    ):

        def ask(number: int) -> tuple[float, JobInfo]:
            collective, size, hosts = asked[number]
            job = service.submit(f"job{number}", collective, size=size, hosts=hosts)
            return time.monotonic() - began_s, job

        began_s = time.monotonic()
        with ThreadPoolExecutor(requests) as threads:
            times_s, jobs = zip(*threads.map(ask, range(requests)), strict=True)
        click.echo(
            f"{requests} answered in {max(times_s):.1f} s (median {statistics.median(times_s):.1f}"
            f" s); {sum(job.fallback for job in jobs)} were fallbacks"
        )
        if upgrades:
            left = sum(job.fallback for job in service.settle(timeout_s=3600).values())
            click.echo(f"{left} fallbacks left after {time.monotonic() - began_s:.0f} s")
        files = [service.call("GET", f"/v1/schedules/{job.version}", into=bytes) for job in jobs]

    ratios = []
    for (collective, size, hosts), job, data in zip(asked, jobs, files, strict=True):
        schedule = decode_schedule(data)
        workload = schedule.workload
        assert (workload.collective, workload.size) == (collective, size)
        assert [names[host] for host in workload.hosts] == hosts
        assert schedule.fallback == job.fallback
        ratios.append(verify(schedule).ratio)
    click.echo(
        f"all verified; ratio median {statistics.median(ratios):.3f}, worst {max(ratios):.3f}"
    )


if __name__ == "__main__":
    main()
