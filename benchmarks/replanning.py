"""Time the controllers' part in a change of version: to the root's orders, and to every slice.

    python -m benchmarks.replanning [--racks 16] [--controllers 3] [--collective all-gather]

A rack has 16 hosts. Threads stand in for the agents. Targets at 256 hosts: a link report is
answered in 2 s and a reshape in 5 s; and 1,000 agents hold a new version in 5 s.
"""

from __future__ import annotations

import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.clusters import leaf_spine, with_wear
from benchmarks.service import LocalService, Root
from timeweave.protocol.slices import Slice
from timeweave.remote.messages import LinkReport, PlanKey, Registration

SIZE = 1 << 20


@click.command()
@click.option("--racks", default=16)
@click.option("--controllers", default=1)
@click.option("--collective", default="all-to-all")
@click.option("--seed", default=1)
def main(racks: int, controllers: int, collective: str, seed: int) -> None:
    topology, draw = with_wear(leaf_spine(racks), seed), random.Random(seed)
    hosts = [host.name for host in topology.hosts]
    size = SIZE - SIZE % (8 * len(hosts))
    trunks = [2 * entry for entry, link in enumerate(topology.links) if link.tail not in hosts]
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalService(Path(folder), topology, "--slowdown", "1000", count=controllers) as service,
        ThreadPoolExecutor(32) as agents,
    ):
        root = Root(service, "job", hosts, PlanKey(collective, size))

        def register(host: str) -> None:
            service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))

        def fetch(host: str) -> bytes:
            return service.call("GET", f"/v1/schedules/{root.version}/slices/{host}", into=bytes)

        def measure(title: str, change: Callable[[], object]) -> None:
            began_s = time.monotonic()
            change()
            version = root.next_version()
            ordered_s = time.monotonic() - began_s
            slices = list(agents.map(fetch, hosts))
            held_s = time.monotonic() - began_s
            assert Slice(draw.choice(slices)).summary.version == version
            info = next(v for v in service.call("GET", "/v1/schedules") if v["version"] == version)
            click.echo(
                f"{title:<18} orders {ordered_s:5.2f} s, all slices {held_s:5.2f} s, "
                f"ratio {info['ratio']:.3f}{' (fallback)' * info['fallback']}"
            )
            if info["fallback"]:
                root.next_version()

        def report(link: int, factor: float) -> Callable[[], object]:
            factors = dict.fromkeys((link, link + 1), factor)
            return lambda: service.call("POST", "/v1/links", LinkReport(topology.wiring, factors))

        for title in ("first contact", "signs of life"):
            began_s = time.monotonic()
            list(agents.map(register, hosts))
            click.echo(f"{title:<18} {len(hosts)} agents in {time.monotonic() - began_s:.2f} s")
        measure("first use", lambda: None)
        for factor in (0.25, 0.25, 0.0, 0.0):
            link = draw.choice(trunks)
            measure(f"uplink to {factor:.0%}", report(link, factor))
            measure("uplink recovers", report(link, 1.0))
        measure("reshape", lambda: service.submit("job", collective, size=2 * size))


if __name__ == "__main__":
    main()
