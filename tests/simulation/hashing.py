"""Hosts on a fabric whose switches hash.

`python -m tests.simulation.hashing hashed 0.25` prints each step's ratio.
"""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from random import Random

import click
import numpy as np

from benchmarks import clusters
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Host, Network
from timeweave.model.routes import Route
from timeweave.model.workload import Workload
from timeweave.plan.api import bound_s, plan


class HashedHost(Host):
    """Its datagrams take the routes that their ports hash to."""

    def any_route(self, route: Route, random: Random) -> Route:
        table = self.network.fabric.table
        paths = route[2:] and list(table.paths(table.head[route[0]], table.tail[route[-1]]))
        return (route[0], *random.choice(paths), route[-1]) if paths else route

    def hashed_route(self, lane: bytes, port: int) -> Route:
        route = self.network.route(lane)
        return self.any_route(route, Random(repr((route[0], route[-1], port))))

    def datagram_route(self, lane: bytes) -> Route:
        return self.hashed_route(lane, lane[-1] % 16)

    def accepts(self, lane: bytes, accepted) -> None:
        network, port = self.network, self.network.random.randrange(1 << 16)
        lanes = lane, network.lane_back(network.route(lane))
        links = [link for each in lanes for link in self.hashed_route(each, port)]
        network.carry(links, 60, partial(self.post, accepted, self.node))


def run(host_type, factor, steps, racks=4, servers=8, block=256 << 10, seed=1, healed=None):
    """Each all-to-all's time over its bound. In step 3 an old uplink is left with this factor."""
    routing = "static" if host_type is Host else "ecmp"
    topology = replace(clusters.leaf_spine(racks, servers, 2), routing=routing).slowed(1000)
    hosts = tuple(range(len(topology.hosts)))
    workload = Workload(
        topology, "all-to-all", hosts, (1,) * len(hosts), block * len(hosts), message_cost_s=1e-4
    )

    def believing(factors: dict[int, float]) -> Workload:
        rate = topology.rate.copy()
        rate[list(factors)] *= [left or 1 for left in factors.values()]
        dead = tuple(link for link, left in factors.items() if not left)
        return replace(workload, topology=topology.with_rates(rate), avoid_links=dead)

    def replan(factors: dict[int, float]) -> Version:
        return Version(plan(believing(factors))[0], f"for {sorted(factors.items())}")

    network = Network(topology, seed, Controller(replan({}), replan), host_type)
    network.queue_bytes = 1 << 20
    job = Job(network, steps, lambda _: block // 4)
    cable = dict.fromkeys((len(topology.rate) - 2, len(topology.rate) - 1), factor)
    whole_s, hurt_s = (bound_s(believing(each)) / network.fabric.efficiency for each in ({}, cable))
    try:
        for step, left in (3, factor), (healed or steps, 1.0):
            network.run(1e4, lambda step=step: step in job.steps or not job.running)
            network.run(network.now + 0.3 * whole_s * (step == 3))
            for link in cable:
                network.factor[link] = left
        network.run(1e4, lambda: not job.running)
    finally:
        network.close()
    assert [client.failure for client in job.clients if client.failure] == []
    bounds_s = [hurt_s if 3 <= step < (healed or steps) else whole_s for step in range(steps)]
    return np.array([step.duration_s for step in job.steps.values()]) / bounds_s


KINDS = {"static": Host, "hashed": HashedHost}


@click.command()
@click.argument("kind", type=click.Choice(list(KINDS)))
@click.argument("factor", type=float)
@click.option("--steps", default=14)
@click.option("--healed", type=int, help="The step before which the link recovers.")
@click.option("--servers", default=8, help="In each of 4 racks.")
@click.option("--seed", default=1)
def main(kind: str, factor: float, **options) -> None:
    ratios = run(KINDS[kind], factor, **options)
    click.echo(f"{kind} {factor:4g}: " + " ".join(f"{ratio:.2f}" for ratio in ratios))


if __name__ == "__main__":
    main()
