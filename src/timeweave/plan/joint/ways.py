"""The routes that the fabric offers to given pairs of hosts, without listing them one by one.

A way is a port of the source and a port of the target. All the ways between the same two switches
share one list of paths. NO_LINK stands for a link that is not needed, and costs nothing.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.graph import NO_LINK
from timeweave.model.workload import Workload
from timeweave.plan.joint import tuning
from timeweave.plan.ragged import group_by, offsets_of, take_rows
from timeweave.plan.trunks import trunks_between


class Ways(NamedTuple):
    first_way: np.ndarray  # by pair of hosts
    up: np.ndarray  # by way; a cable between two hosts has no `down`, and an empty path
    down: np.ndarray
    trunk: np.ndarray
    first_path: np.ndarray  # by trunk, which is a pair of switches
    paths: np.ndarray  # a row of links for each


def ways_between(workload: Workload, source: np.ndarray, target: np.ndarray) -> Ways:
    """Over the workload's usable links. Raises InputError if a pair would need a relay."""
    topology, usable = workload.topology, np.flatnonzero(workload.rate)
    tail, head = topology.tail, topology.head
    hosts, nodes = len(topology.hosts), len(topology.names)
    outs = usable[tail[usable] < hosts]
    ins = usable[(head[usable] < hosts) & (tail[usable] >= hosts)]
    first_out, out_order = group_by(tail[outs], hosts)
    first_in, in_order = group_by(head[ins], hosts)
    count = int(np.diff(first_out)[source] @ np.diff(first_in)[target])
    require(count <= tuning.MOST_WAYS, "the groups are too wide to list the ports of every pair")

    offsets, ups = take_rows(first_out, outs[out_order].astype(np.int32), source)
    pairs = np.repeat(np.arange(len(source), dtype=np.int32), np.diff(offsets))
    is_port, is_cable = head[ups] >= hosts, head[ups] == target[pairs]
    offsets, down = take_rows(first_in, ins[in_order].astype(np.int32), target[pairs[is_port]])
    pair, up = (np.repeat(column[is_port], np.diff(offsets)) for column in (pairs, ups))
    ends, trunk = np.unique(tail[down] * nodes + head[up], return_inverse=True)
    first_path, paths = _usable_paths(workload, ends % nodes, ends // nodes)

    live, cables = np.diff(first_path)[trunk] > 0, np.count_nonzero(is_cable)
    first_way, order = group_by(np.append(pair[live], pairs[is_cable]), len(source))
    if (lacking := np.diff(first_way) == 0).any():
        names = (topology.names[end[lacking.argmax()]] for end in (source, target))
        raise InputError(f"no route leads from {' to '.join(names)} without a relay")
    columns = (up, ups[is_cable]), (down, np.full(cables, NO_LINK)), (trunk, [len(ends)] * cables)
    up, down, trunk = (np.append(a[live], b).astype(np.int32)[order] for a, b in columns)
    return Ways(first_way, up, down, trunk, first_path, paths)


def _usable_paths(
    workload: Workload, first: np.ndarray, last: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """With one more trunk at the end, which has only the empty path."""
    trunk, offsets, links = trunks_between(workload.topology, first, last)
    trunk, lengths = np.append(trunk, len(first)), np.append(np.diff(offsets), 0)
    paths = np.full((len(lengths), lengths.max()), NO_LINK, np.int32)
    paths[np.arange(paths.shape[1]) < lengths[:, None]] = links
    live = np.append(workload.rate > 0, True)[paths].all(axis=1)
    return offsets_of(np.bincount(trunk[live], minlength=len(first) + 1)), paths[live]
