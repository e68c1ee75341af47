"""Small schedules for the verifier's tests, made without the planner."""

from __future__ import annotations

import random
from dataclasses import replace
from itertools import pairwise

import numpy as np

from timeweave.model.routes import RouteTable
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Collective, Workload

COLLECTIVES: tuple[Collective, ...] = ("all-to-all", "all-gather", "reduce-scatter")
NS = 1000  # picoseconds; a link of 8 Gb/s carries a byte in one


def assemble(workload: Workload, chunks: list[tuple], sends: list[tuple]) -> Schedule:
    """Chunks are (origin, target, offset, bytes); sends are (chunk, links, start, end)."""
    routes = list(dict.fromkeys(send[1] for send in sends))
    rows = [(chunk, routes.index(route), start, end) for chunk, route, start, end in sends]
    if workload.collective == "all-to-all":
        certificate = np.ones(len(workload.rate))
    else:
        certificate = np.arange(len(workload.topology.names)) == workload.hosts[0]
    return Schedule(
        workload,
        *np.array(chunks, np.int64).reshape(-1, 4).T.copy(),
        np.cumsum([0, *map(len, routes)]),
        np.array([link for route in routes for link in route], np.int64),
        *np.array(rows, np.int64).reshape(-1, 4).T.copy(),
        certificate,
        "test",
    )


def with_buffers(schedule: Schedule, size: int) -> Schedule:
    topology = schedule.workload.topology
    hosts = tuple(Host(host.name, host.ranks, relay_buffer_bytes=size) for host in topology.hosts)
    return with_workload(schedule, topology=replace(topology, hosts=hosts))


def with_workload(schedule: Schedule, **changes: object) -> Schedule:
    return replace(schedule, workload=replace(schedule.workload, **changes))


def random_workload(rng: random.Random) -> Workload:
    hosts = [Host(f"h{i}", rng.choice([0, 1, 3]) if i > 1 else 1) for i in range(rng.randint(3, 6))]
    switches = [Switch(f"s{i}") for i in range(rng.randint(0, 4))]
    names = [node.name for node in hosts + switches]
    rng.shuffle(names)
    pairs = [(rng.choice(names[:i]), names[i], True) for i in range(1, len(names))]
    pairs += [(*rng.sample(names, 2), rng.random() < 0.6) for _ in range(rng.randint(0, 6))]
    links = [Link(a, b, rng.choice([8, 16]), rng.choice([0, 0.002]), both) for a, b, both in pairs]
    topology = Topology(tuple(hosts), tuple(links), tuple(switches))
    members = [i for i, host in enumerate(hosts) if host.ranks]
    rng.shuffle(members)
    ranks = tuple(hosts[host].ranks for host in members)
    job = Workload(topology, rng.choice(COLLECTIVES), tuple(members), ranks, sum(ranks) * 6)
    if job.collective == "all-to-all" and rng.random() < 0.5:
        matrix = np.array(rng.choices([0, 0, 1, 9], k=sum(ranks) ** 2)).reshape(sum(ranks), -1)
        matrix[0, -1] += 1
        return replace(job, size=None, matrix=matrix)
    return job


def random_schedule(rng: random.Random) -> Schedule:
    """Random trees with right causality. Sends overlap by chance, so some overload a link."""
    workload = random_workload(rng)
    table, summed = RouteTable(workload.topology), workload.collective == "reduce-scatter"
    chunks, sends = [], []
    for stream in zip(*workload.demand.nonzero(), strict=True):
        root, length = int(stream[0]), int(workload.demand[stream])
        needed = {int(stream[1])} if len(stream) == 2 else set(workload.hosts)
        ends = stream if len(stream) == 2 else (-1, root) if summed else (root, -1)
        for offset, stop in pairwise(sorted({0, rng.randrange(length), length})):
            ready = {root: rng.randrange(40) * 100 * NS}
            for inner, outer, route in _random_tree(rng, table, root, needed, summed):
                latency = int(workload.topology.latency_ps[list(route)].sum())
                start = ready[inner] + rng.choice([0, 0, 7 * NS]) + latency * summed
                end = start + (stop - offset) * NS * rng.choice([1, 2, 4, 4])
                ready[outer] = end + latency * (not summed)
                times = (10**8 - end, 10**8 - start) if summed else (start, end)
                sends.append((len(chunks), route, *times))
            chunks.append((*ends, offset, stop - offset))
    rng.shuffle(sends)
    return assemble(workload, chunks, sends)


def _random_tree(
    rng: random.Random, table: RouteTable, root: int, needed: set[int], inward: bool
) -> list[tuple[int, int, tuple[int, ...]]]:
    reached, edges = [root], []
    while not needed <= set(reached):
        inner, outer = rng.choice(reached), rng.randrange(table.host_count)
        routes = list(table.routes(outer, inner) if inward else table.routes(inner, outer))
        if outer not in reached and routes:
            reached.append(outer)
            edges.append((inner, outer, rng.choice(routes)))
    useful = set(needed)
    for inner, outer, _ in reversed(edges):
        if outer in useful:
            useful.add(inner)
    return [edge for edge in edges if edge[1] in useful]


def damaged(schedule: Schedule, rng: random.Random) -> Schedule:
    """One random change, which may or may not break a rule."""
    names = [name for name in vars(schedule) if name.startswith(("chunk_", "route_", "send_"))]
    sends = [name for name in names if name.startswith("send_")]
    send, hosts = rng.randrange(len(schedule.send_chunk)), len(schedule.workload.in_job)
    match rng.randrange(10):
        case 0:
            return replace(schedule, **{n: np.delete(getattr(schedule, n), send) for n in sends})
        case 1:
            copies = {n: np.append(getattr(schedule, n), getattr(schedule, n)[send]) for n in sends}
            copies["send_route"][-1] = rng.choice(schedule.send_route.tolist())
            copies["send_start_ps"][-1] += 10**7
            copies["send_end_ps"][-1] += 10**7
            return replace(schedule, **copies)
        case 2:
            shift = (np.arange(len(schedule.send_chunk)) == send) * rng.choice(
                [-1, 1, -9 * NS, 9 * NS]
            )
            times = {name: getattr(schedule, name) + shift for name in sends[2:]}
            return replace(schedule, **times)
        case 3:
            return with_buffers(schedule, rng.randrange(20))
        case 4:
            return with_workload(schedule, no_relay=(rng.randrange(hosts),))
        case 5:
            return with_workload(
                schedule, avoid_links=(rng.randrange(len(schedule.workload.rate)),)
            )
        case 6:
            return with_workload(schedule, message_cost_s=rng.choice([1e-9, 7e-9]))
    name = rng.choice(names)
    column = getattr(schedule, name).copy()
    entry = rng.randrange(len(column))
    near = [int(column[entry]) + 1, int(column[entry]) - 1, rng.choice(column.tolist())]
    column[entry] = rng.choice([*near, *near, -(2**63), 2**63 - 1, 2**32 + near[2]])
    return replace(schedule, **{name: column})
