"""The same sends on the same cables, in the numbers of a topology with other hosts or links."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import replace

import msgspec
import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.names import named_links
from timeweave.model.recabling import Name, is_named, trace
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology
from timeweave.protocol.cutter import DEAD_BYTES_PER_S

ABSENT = "", "", 0


def link_numbers(*topologies: Topology) -> np.ndarray:
    """For each link of the first, its number in the last, or -1 if it has gone or is in doubt."""
    old, new, names = topologies[0], topologies[-1], trace(topologies)
    index = {name: link for link, name in enumerate(named_links(new)) if new.rate[link]}
    numbers = [index.get(names[name] or ABSENT, -1) for name in named_links(old)]
    return np.where(old.rate > 0, np.array(numbers, np.int64), -1)


def renumbered(values: np.ndarray, numbers: np.ndarray, count: int, rest: float) -> np.ndarray:
    """Each value at its new number, and `rest` at the others."""
    placed = np.full(count, rest, values.dtype)
    placed[numbers[numbers >= 0]] = values[numbers >= 0]
    return placed


def moved(
    schedule: Schedule, cluster: Topology, link: np.ndarray, avoided: Collection[Name] = ()
) -> Schedule:
    """By `link_numbers`, and not yet verified. Raises InputError if something it uses has gone."""
    workload, old = schedule.workload, schedule.workload.topology
    node = _node_numbers(old, cluster)
    routes, send_route = np.unique(schedule.send_route, return_inverse=True)
    hops = np.diff(schedule.route_offsets)
    used = schedule.route_links[np.repeat(np.isin(np.arange(len(hops)), routes), hops)]
    if len(gone := used[link[used] < 0]):
        raise InputError(f"it uses {old.link_name(int(gone[0]))}, which the cluster lacks")
    hosts = node[list(workload.hosts)]
    require((hosts >= 0).all(), "it has ranks on a host that the cluster lacks")

    # Links that are new to it count as closed, so that its certificate proves what it did.
    rate = renumbered(old.rate, link, len(cluster.rate), 0.0)
    unknown = np.flatnonzero((rate == 0) & (cluster.rate > 0))
    rate[unknown] = DEAD_BYTES_PER_S / 2
    # Agents may take a link that is only closed, but none that the job avoids.
    names = named_links(cluster)
    barred = [new for new in unknown.tolist() if is_named(names[new], avoided)]
    rate[barred] = cluster.rate[barred]
    rule = workload.rule
    workload = replace(
        workload,
        topology=_as_planned(cluster.with_rates(rate), old, link),
        hosts=tuple(hosts.tolist()),
        avoid_links=tuple(sorted({*_kept(link, workload.avoid_links), *unknown.tolist()})),
        no_relay=_kept(node, workload.no_relay),
        rule=rule and msgspec.structs.replace(rule, cut=_kept(node, rule.cut)),
    )
    by = (link, len(rate)) if workload.collective == "all-to-all" else (node, len(cluster.names))
    host_or_none = np.append(node, -1)
    return replace(
        schedule,
        workload=workload,
        chunk_origin=host_or_none[schedule.chunk_origin],
        chunk_target=host_or_none[schedule.chunk_target],
        route_offsets=np.cumsum([0, *hops[routes].tolist()]),
        route_links=link[used],
        send_route=send_route,
        certificate=renumbered(schedule.certificate, *by, 0),
    )


def _node_numbers(old: Topology, new: Topology) -> np.ndarray:
    """-1 for a node that has gone, or is of the other kind now."""
    node = np.array([new.index.get(name, -1) for name in old.names])
    same_kind = (node < len(new.hosts)) == (np.arange(len(node)) < len(old.hosts))
    return np.where(same_kind, node, -1)


def _kept(numbers: np.ndarray, chosen: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(sorted(number for number in numbers[list(chosen)].tolist() if number >= 0))


def _as_planned(cluster: Topology, old: Topology, link: np.ndarray) -> Topology:
    """With the latencies that the schedule was timed for, and no larger buffers than it had."""
    change = msgspec.structs.replace
    latency_us = {int(new) // 2: old.links[k // 2].latency_us for k, new in enumerate(link)}
    room = {host.name: host.relay_buffer_bytes for host in old.hosts}
    hosts = (
        change(host, relay_buffer_bytes=min(own, room.get(host.name, own)))
        for host, own in zip(cluster.hosts, cluster.relay_buffer.tolist(), strict=True)
    )
    links = (
        change(cable, latency_us=latency_us.get(entry, cable.latency_us))
        for entry, cable in enumerate(cluster.links)
    )
    return replace(cluster, hosts=tuple(hosts), links=tuple(links))
