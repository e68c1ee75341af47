"""The routes that the fabric offers to given pairs of hosts, without listing them one by one.

A way is a port of the source and a port of the target. All the ways between the same two switches
share one list of paths. NO_LINK stands for a link that is not needed, and costs nothing.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.kernel import kernel
from timeweave.model.documents import require
from timeweave.model.graph import NO_LINK
from timeweave.model.workload import Workload
from timeweave.plan.joint import tuning
from timeweave.plan.ragged import group_by, offsets_of
from timeweave.plan.trunks import trunks_between


class NeedsRelay(InputError):
    """Some pairs of hosts have no route."""

    def __init__(self, message: str, lacking: np.ndarray) -> None:
        super().__init__(message)
        self.lacking = lacking  # their sources, and their targets


class Ports(NamedTuple):
    source: np.ndarray  # by pair of hosts
    target: np.ndarray
    first_out: np.ndarray  # by host
    outs: np.ndarray  # with its cables to other hosts
    first_in: np.ndarray
    ins: np.ndarray  # from switches only
    far_end: np.ndarray  # by link of a host: its switch's number in `trunk`, or -1 - the next host


class Ways(NamedTuple):
    ports: Ports
    trunk: np.ndarray  # [last switch, first switch]
    first_path: np.ndarray  # by trunk
    paths: np.ndarray  # a row of links for each
    sampled: int  # paths of each way, at a visit


def ways_between(workload: Workload, source: np.ndarray, target: np.ndarray) -> Ways:
    """Over the workload's usable links. Raises NeedsRelay, or InputError if they are too many."""
    ways = offered_ways(workload, source, target)
    if (needy := lacking(ways)).any():
        ends = np.array([source[needy], target[needy]])
        names = " to ".join(workload.topology.names[end] for end in ends[:, 0])
        raise NeedsRelay(f"no route leads from {names} without a relay", ends)
    return ways


def offered_ways(workload: Workload, source: np.ndarray, target: np.ndarray) -> Ways:
    """Some pairs may have none."""
    ports, switches = _ports(workload, source, target, np.append(source, target))
    count = int(np.diff(ports.first_out)[source] @ np.diff(ports.first_in)[target])
    fits = count <= tuning.MOST_WAYS and len(switches) <= tuning.MOST_LEAVES
    require(fits, "the groups are too wide to try the ports of every pair")
    trunk = np.zeros((len(switches), len(switches)), np.int32)
    _mark_trunks(ports, trunk)
    last, first = trunk.nonzero()
    trunk[last, first] = np.arange(len(last))
    first_path, paths = _usable_paths(workload, switches[first], switches[last])
    sampled = tuning.SAMPLED_PATHS
    if len(source) > tuning.MANY_PAIRS:
        sampled = int(np.clip(tuning.SAMPLED_ROUTES * len(source) // max(count, 1), 1, sampled))
    return Ways(ports, trunk, first_path, paths, sampled)


def ways_among_all(workload: Workload, source: np.ndarray, target: np.ndarray) -> Ways:
    """With the ports of every host, and the trunks between all of their switches."""
    ports, switches = _ports(workload, source, target, np.arange(len(workload.topology.hosts)))
    require(len(switches) <= tuning.MOST_RELAYING_LEAVES, "too many switches to search for relays")
    trunk = np.arange(len(switches) ** 2, dtype=np.int32).reshape(len(switches), len(switches))
    ends = np.tile(switches, len(switches)), np.repeat(switches, len(switches))
    return Ways(ports, trunk, *_usable_paths(workload, *ends), tuning.SAMPLED_PATHS)


def _ports(
    workload: Workload, source: np.ndarray, target: np.ndarray, talkers: np.ndarray
) -> tuple[Ports, np.ndarray]:
    """With the switches that the talkers are plugged into."""
    topology, usable = workload.topology, np.flatnonzero(workload.rate).astype(np.int32)
    tail, head, hosts = topology.tail, topology.head, len(topology.hosts)
    talks = np.zeros(len(topology.names), bool)
    talks[talkers] = True
    outs, ins = usable[talks[tail[usable]]], usable[talks[head[usable]] & (tail[usable] >= hosts)]
    first_out, out_order = group_by(tail[outs], hosts)
    first_in, in_order = group_by(head[ins], hosts)
    ups = outs[head[outs] >= hosts]
    switches, number = np.unique(np.append(head[ups], tail[ins]), return_inverse=True)
    far_end = (-1 - head).astype(np.int32)
    far_end[np.append(ups, ins)] = number
    by_host = first_out, outs[out_order], first_in, ins[in_order]
    return Ports(source, target, *by_host, far_end), switches


def _usable_paths(
    workload: Workload, first: np.ndarray, last: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    most = max(tuning.MOST_PATHS // max(len(first), 1), tuning.SAMPLED_PATHS)
    trunk, offsets, links = trunks_between(workload.topology, first, last, workload.rate > 0, most)
    lengths = np.diff(offsets)
    paths = np.full((len(lengths), lengths.max(initial=0)), NO_LINK, np.int32)
    paths[np.arange(paths.shape[1]) < lengths[:, None]] = links
    return offsets_of(np.bincount(trunk, minlength=len(first))), paths


@kernel
def _mark_trunks(ports: Ports, trunk: np.ndarray) -> None:
    for pair in range(len(ports.source)):
        source, target = ports.source[pair], ports.target[pair]
        for out in range(ports.first_out[source], ports.first_out[source + 1]):
            first = ports.far_end[ports.outs[out]]
            for entry in range(ports.first_in[target], ports.first_in[target + 1] * (first >= 0)):
                trunk[ports.far_end[ports.ins[entry]], first] = 1


@kernel
def lacking(ways: Ways) -> np.ndarray:
    ports = ways.ports
    lacking = np.ones(len(ports.source), np.bool_)
    for pair in range(len(lacking)):
        source, target = ports.source[pair], ports.target[pair]
        for out in range(ports.first_out[source], ports.first_out[source + 1]):
            first = ports.far_end[ports.outs[out]]
            lacking[pair] = first != -1 - target
            for entry in range(ports.first_in[target], ports.first_in[target + 1] * (first >= 0)):
                trunk = ways.trunk[ports.far_end[ports.ins[entry]], first]
                lacking[pair] &= ways.first_path[trunk] == ways.first_path[trunk + 1]
            if not lacking[pair]:
                break
    return lacking
