"""One random history of steps and faults for each seed. `python -m` runs many of them."""

from __future__ import annotations

import argparse
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import lru_cache, partial
from itertools import groupby
from math import inf
from random import Random

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from tests.graphs import random_workload
from tests.simulation.experts import TokenJob, with_experts
from tests.simulation.gateways import gateway_workload
from tests.simulation.hashing import HashedHost
from tests.simulation.job import Controller, Job, Version, require
from tests.simulation.network import Network
from timeweave.plan.api import plan, plan_fallback
from timeweave.protocol.agree.limits import TIMEOUT_S

SEEDS_A_WORKLOAD = 100
STEPS = 3
BLOCK_BYTES = 4096
STEP_S = 0.4  # rates are scaled so that a planned step takes about this long
HARMLESS = ("none", "loss", "corruption", "resets", "pause", "degrade", "cut", "switch", "relay")
STORM_S = 10.0
OUTLASTED = "outlasted by a storm"
FATAL = ("kill", "restart", "freeze", "isolate", "leave")


@lru_cache(4)
def versions(
    number: int, experts: bool = False, gateways: bool = False, hashed: bool = False
) -> list[Version]:
    """Two different verified schedules for a random workload."""
    workload = random_workload(number, max_hosts=7, block_bytes=BLOCK_BYTES)
    workload = gateway_workload(number, BLOCK_BYTES) if gateways else workload
    workload = with_experts(workload, number) if experts else workload
    if hashed:
        workload = replace(workload, topology=replace(workload.topology, routing="ecmp"))
    finish_s = plan_fallback(workload)[1].finish_s
    topology = workload.topology.slowed(STEP_S / finish_s if finish_s else 1)
    workload = replace(workload, topology=topology, message_cost_s=0.0)
    fallback = plan_fallback(replace(workload, rule=None))[0]
    return [Version(plan(workload)[0], "best"), Version(fallback, "fallback")]


def connected_without(network: Network, links: list[int]) -> bool:
    """Whether the job's hosts can still reach each other by what the job may use."""
    topology, workload = network.topology, network.controller.current.schedule.workload
    live = (workload.rate > 0) & (np.array(network.factor) > 0)
    live[links] = False
    live &= ~np.isin(topology.tail, workload.no_relay) | np.isin(topology.tail, workload.hosts)
    if np.isin(workload.no_relay, workload.hosts).any():
        return False
    shape = (len(topology.names),) * 2
    graph = csr_array((np.ones(live.sum()), (topology.tail[live], topology.head[live])), shape)
    return len(set(connected_components(graph, connection="strong")[1][list(workload.hosts)])) == 1


def too_far(network: Network) -> bool:
    """Whether data, vote and confirmation need more than a step's limit by the best way left."""
    topology, hosts = network.topology, list(network.controller.current.schedule.workload.hosts)
    latency_s = np.full((len(topology.names),) * 2, inf)
    live = (topology.rate > 0) & (np.array(network.factor) > 0)
    ends = topology.tail[live], topology.head[live]
    np.minimum.at(latency_s, ends, topology.latency_ps[live] / 1e12 + 1e-12)
    apart_s = dijkstra(latency_s, indices=hosts)[:, hosts]
    return TIMEOUT_S < 3 * apart_s.max() < inf


def calm_state(other: Version) -> dict:
    return {"other": other, "frozen": set(), "cut": False, "dead_relay": False, "isolated": set()}


def inject(job: Job, kind: str, random: Random, state: dict) -> None:
    network, workload = job.network, job.workload
    host = network.hosts[random.choice(workload.hosts)]
    topology = network.topology
    cable = 2 * random.randrange(len(topology.links)) if topology.links else None
    outside = [other for other in network.hosts if other.index not in workload.hosts]

    def ports(index: int) -> list[int]:
        return np.flatnonzero((topology.tail == index) | (topology.head == index)).tolist()

    def set_factor(links: list[int], factor: float) -> None:
        for link in links:
            # Degrading or mending a cable must not undo a cut that is meant to last.
            if link not in state["isolated"] and (network.factor[link] or factor == 1):
                network.factor[link] = factor

    if kind in ("loss", "corruption", "resets"):
        setattr(network, kind, random.choice([0.02, 0.1, 0.2 if kind == "loss" else 0.05]))
    elif kind == "pause":
        host.pause()
        network.at(network.now + random.uniform(0, 8), host.resume)
    elif kind == "degrade" and cable is not None:
        set_factor([cable, cable + 1], random.uniform(0.2, 0.8))
    elif kind == "cut" and cable is not None and not state["dead_relay"]:
        set_factor([cable, cable + 1], 0)
        state["cut"] = True
        if not connected_without(network, []):
            network.at(
                network.now + random.uniform(0, 4), partial(set_factor, [cable, cable + 1], 1)
            )
        elif too_far(network):  # no protocol can keep to the limit, so it must fail in time
            state.setdefault("fatal_s", network.now)
    elif kind == "switch":
        network.controller.publish(state["other"])
    elif kind == "relay" and outside and not state["cut"] and not state["dead_relay"]:
        relay = random.choice(outside)
        if connected_without(network, ports(relay.index)):
            state["dead_relay"] = True
            random.choice([relay.kill, relay.pause])()
    elif kind in FATAL:
        state.setdefault("fatal_s", network.now)
        victims = [client for client in job.clients if client.host is host]
        if kind == "leave":
            random.choice(victims).leave()
        elif kind == "isolate":
            set_factor(ports(host.index), 0)
            state["isolated"].update(ports(host.index))
        elif kind == "freeze":
            state["frozen"].update(victims)
            host.pause()
            network.at(network.now + random.uniform(10, 50), host.resume)
        else:
            job.running.difference_update(victims)
            host.kill()
            if kind == "restart":
                network.at(network.now + random.expovariate(1), host.start)


def run_history(
    seed: int,
    calm_s: float = inf,
    experts: bool = False,
    can_reform: bool = True,
    gateways: bool = False,
    timeout_s: float | None = None,
    hashed: bool = False,
) -> str:
    """How it ended. Raises Violation if a promise breaks. Storms stop at `calm_s`."""
    random = Random(seed)
    first, other = random.sample(versions(seed // SEEDS_A_WORKLOAD, experts, gateways, hashed), 2)
    workload = first.schedule.workload
    network = Network(workload.topology, seed, Controller(first), HashedHost if hashed else None)
    ranks, rng = sum(workload.ranks), np.random.default_rng(seed)
    dtype = np.dtype(random.choice(["float32", "float32", "int32", "bfloat16"]))

    def shape(_: int) -> int | np.ndarray | str:
        if experts:
            return random.choice(["dispatch", "combine"])
        if workload.collective == "all-to-all" and random.random() < 0.5:
            matrix = rng.integers(0, BLOCK_BYTES, (ranks, ranks)) * rng.integers(0, 3, ranks)
            return matrix * (rng.random((ranks, ranks)) < 0.7)
        return random.choice([0, 1, 509, 512, random.randrange(BLOCK_BYTES // 8)])

    job = partial(TokenJob if experts else Job, packs=True)(
        network, STEPS, shape, dtype, skew_s=random.choice([0, 0.01, 0.5]), can_reform=can_reform
    )
    if timeout_s:
        job.allow(timeout_s)
    kinds = random.sample(HARMLESS, random.choice([1, 2, 3]))
    kinds += random.sample(FATAL, random.choice([0, 0, 1, 2]))
    kinds += ["relay"] * gateways
    state = calm_state(other)
    network.at(calm_s, lambda: vars(network).update(corruption=0.0, resets=0.0))
    for kind in kinds:
        network.at(random.uniform(0, 2 * STEP_S), partial(inject, job, kind, random, state))

    frame_bytes = max(each.slices[workload.hosts[0]].summary.frame_bytes for each in (first, other))

    def finished() -> bool:
        host, network.acted = network.acted, None
        if host and host.node and (held := host.pump.relay_room()):
            room = network.topology.hosts[host.index].relay_buffer_bytes
            require(held <= max(room, frame_bytes), "a relay overflowed")
        return not job.running

    try:
        network.run(STEPS * 40, finished)
    finally:
        network.close()
    story = f"seed {seed}, {workload.collective}, faults {kinds}"
    require(not job.running, f"a rank hangs: {story}")
    outlasted = any(
        client.failure.startswith("too slow: the call did not") for client in job.clients
    )
    if outlasted and (network.corruption or network.resets) and calm_s == inf:
        # A connection that breaks every few frames has a ceiling on its rate, and a step that
        # needs more must fail at its limit. The same history must be clean if the storm ends.
        run_history(seed, STORM_S, experts, can_reform, gateways, timeout_s, hashed)
        return OUTLASTED
    return judge(job, state, story)


def judge(job: Job, state: dict, story: str) -> str:
    for client in job.clients:
        if client.failure:
            require(
                "fatal_s" in state, f"a harmless fault failed a step: {story}: {client.failure}"
            )
            in_time = client.failed_s <= state["fatal_s"] + 30 or client in state["frozen"]
            require(in_time, f"a failure came after more than 30 s: {story}: {client.failure}")
    return "failed in time" if any(client.failure for client in job.clients) else "completed"


def run_workload(number: int, run: Callable[[int], str] = run_history) -> Counter[str]:
    return run_seeds(range(number * SEEDS_A_WORKLOAD, (number + 1) * SEEDS_A_WORKLOAD), run)


def run_seeds(seeds: Iterable[int], run: Callable[[int], str]) -> Counter[str]:
    tally: Counter[str] = Counter()
    for seed in seeds:
        try:
            tally[outcome := run(seed)] += 1
            if outcome == OUTLASTED:
                print(f"seed {seed}: {outcome}", flush=True)
        except Exception as error:
            print(f"seed {seed}: {error!r}"[:400], flush=True)
            tally["violations"] += 1
    return tally


def main(run: Callable[[int], str] = run_history) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=int)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--experts", action="store_true", help="dispatch and combine tokens")
    parser.add_argument("--no-reform", action="store_true", help="as under PyTorch: two flights")
    parser.add_argument("--gateways", action="store_true", help="relays copy, sum and die")
    parser.add_argument(
        "--hashed", action="store_true", help="switches hash, so frames are sprayed"
    )
    arguments = parser.parse_args()
    run = partial(run, gateways=True) if arguments.gateways else run
    run = partial(run, hashed=True) if arguments.hashed else run
    run = partial(run, can_reform=False) if arguments.no_reform else run
    run = partial(run, experts=True) if arguments.experts else run
    seeds = range(arguments.first, arguments.first + arguments.histories)
    batches = [list(batch) for _, batch in groupby(seeds, lambda seed: seed // SEEDS_A_WORKLOAD)]
    with ProcessPoolExecutor(arguments.processes) as pool:
        tally = sum(pool.map(partial(run_seeds, run=run), batches), Counter())
    print(dict(tally))
    raise SystemExit(tally["violations"] + tally[OUTLASTED] > 0)


if __name__ == "__main__":
    main()
