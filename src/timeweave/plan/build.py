"""What the planners share: facts about routes and relays, and the parts of a `Schedule`."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S, Topology
from timeweave.model.workload import Workload
from timeweave.plan.ragged import offsets_of

ROUTES_AT_ONCE = 16  # the most that a port should carry
UNLIMITED_BYTES = 2**62
GOLDEN = (5**0.5 - 1) / 2  # its multiples, modulo 1, stay as far apart as any can


def route_ends(
    topology: Topology, offsets: np.ndarray, links: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """The host that each route leaves, and the one that it reaches."""
    return topology.tail[links[offsets[:-1]]], topology.head[links[offsets[1:] - 1]]


def route_latency_ps(topology: Topology, offsets: np.ndarray, links: np.ndarray) -> np.ndarray:
    return np.add.reduceat(topology.latency_ps[links], offsets[:-1])


def route_rate(workload: Workload, offsets: np.ndarray, links: np.ndarray) -> np.ndarray:
    """Bytes a second of each route's slowest link."""
    return np.minimum.reduceat(workload.rate[links], offsets[:-1])


def finish_s(schedule: Schedule) -> float:
    """When the last byte arrives."""
    routes = schedule.route_offsets, schedule.route_links
    latency_ps = route_latency_ps(schedule.workload.topology, *routes)[schedule.send_route]
    return float((schedule.stream_end_ps + latency_ps).max()) / PS_PER_S


def parents_of(schedule: Schedule) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each send: the one nearer its chunk's root, or -1; its sender; and its outer end."""
    topology, chunk = schedule.workload.topology, schedule.send_chunk.astype(np.int64)
    ends = route_ends(topology, schedule.route_offsets, schedule.route_links)
    sender, receiver = (end[schedule.send_route] for end in ends)
    inward = schedule.workload.collective == "reduce-scatter"
    near, far = (receiver, sender) if inward else (sender, receiver)
    reached, wanted = chunk * len(topology.hosts) + far, chunk * len(topology.hosts) + near
    by_reached = np.argsort(reached)
    found = np.searchsorted(reached, wanted, sorter=by_reached)
    found = by_reached[np.minimum(found, len(chunk) - 1)]
    return np.where(reached[found] == wanted, found, -1), sender, far


def uses_buffer(workload: Workload) -> np.ndarray:
    """For each host, whether relaying takes room. An all-gather's hosts keep every chunk anyway."""
    return ~workload.in_job | (workload.collective != "all-gather")


def relay_room(workload: Workload) -> np.ndarray:
    """The bytes that each host has room to pass on, whether or not it may relay."""
    return np.where(uses_buffer(workload), workload.topology.relay_buffer, UNLIMITED_BYTES)


def port_times(workload: Workload) -> np.ndarray:
    """How long each host's ports need for all that it sends in an all-to-all, and receives."""
    topology, hosts = workload.topology, list(workload.hosts)
    times_s = np.zeros((2, len(topology.hosts)))
    for row, end in enumerate((topology.tail, topology.head)):
        rate = np.bincount(end, workload.rate, len(topology.hosts))[hosts]
        times_s[row, hosts] = workload.traffic.sum(1 - row) / np.where(rate > 0, rate, np.inf)
    return times_s


def busiest_ports(workload: Workload) -> np.ndarray:
    """A price of 1 on the ports that need longest, whose bound is always positive."""
    times_s, topology = port_times(workload), workload.topology
    inward, host = np.unravel_index(times_s.argmax(), times_s.shape)
    return (((topology.head if inward else topology.tail) == host) & (workload.rate > 0)) * 1.0


def drop_unused_routes(schedule: Schedule) -> Schedule:
    """The same schedule, listing only the routes that some send takes."""
    lengths = np.diff(schedule.route_offsets)
    used = np.zeros(len(lengths), bool)
    used[schedule.send_route] = True
    return replace(
        schedule,
        route_offsets=offsets_of(lengths[used]),
        route_links=schedule.route_links[np.repeat(used, lengths)],
        send_route=(np.cumsum(used) - 1)[schedule.send_route],
    )


def split_evenly(stream_bytes: np.ndarray, pieces: np.ndarray | int) -> tuple[np.ndarray, ...]:
    """Cut each stream into that many chunks, or one for each byte if it is shorter.

    Returns each chunk's stream, offset and bytes. An empty stream gets no chunk.
    """
    counts = np.minimum(pieces, stream_bytes)
    stream = np.repeat(np.arange(len(stream_bytes)), counts)
    position = np.arange(len(stream)) - (np.cumsum(counts) - counts)[stream]
    base, extra = np.divmod(stream_bytes[stream], counts[stream])
    return stream, position * base + np.minimum(position, extra), base + (position < extra)


def empty_schedule(workload: Workload) -> Schedule:
    """The schedule of a workload that moves nothing. A lone host's shard is still one chunk."""
    none = np.zeros(0, np.int64)
    origin = target = size = none
    if workload.collective == "all-to-all":
        certificate = np.zeros(len(workload.rate))
    else:
        certificate = np.zeros(len(workload.topology.names), bool)
        owner = np.flatnonzero(workload.demand)
        size, nobody = workload.demand[owner], np.full(len(owner), -1)
        origin, target = (owner, nobody) if workload.collective == "all-gather" else (nobody, owner)
    return Schedule(
        workload=workload,
        chunk_origin=origin,
        chunk_target=target,
        chunk_offset=np.zeros_like(size),
        chunk_bytes=size,
        route_offsets=np.zeros(1, np.int64),
        route_links=none,
        send_chunk=none,
        send_route=none,
        send_start_ps=none,
        send_end_ps=none,
        certificate=certificate,
        method="nothing to move",
    )


def deliveries(workload: Workload) -> int:
    """The fewest sends that the workload needs."""
    streams = workload.streams
    return streams if workload.collective == "all-to-all" else streams * (len(workload.hosts) - 1)
