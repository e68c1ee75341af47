"""The checks that every workload passes, whatever its source."""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, require
from timeweave.model.limits import MAX_RANKS_PER_HOST, MAX_TOTAL_BYTES
from timeweave.model.matrix_file import check_matrix
from timeweave.model.part import Part
from timeweave.model.workload import Workload

MAX_MESSAGE_COST_S = 1000.0


def check_workload(workload: Workload) -> Workload:
    """Return the workload if some schedule could serve it, else raise `InputError`."""
    _check_members(workload)
    _check_volume(workload)
    costs_s = workload.message_cost_s, workload.stream_cost_s
    require(
        all(0 <= cost_s <= MAX_MESSAGE_COST_S for cost_s in costs_s),
        f"the message cost must be from 0 to {MAX_MESSAGE_COST_S:g} s",
    )
    _check_reachable(workload)
    return workload


def _check_members(workload: Workload) -> None:
    topology = workload.topology
    for key, indices, count in (
        ("hosts", workload.hosts, len(topology.hosts)),
        ("no_relay", workload.no_relay, len(topology.hosts)),
        ("avoid_links", workload.avoid_links, 2 * len(topology.links)),
    ):
        require(all(0 <= i < count for i in indices), f"{key}: an index is outside the topology")
    require(workload.hosts, "hosts: the job has no host with ranks")
    require(len(workload.hosts) == len(workload.ranks), "hosts and ranks differ in length")
    require(first_repeat(workload.hosts) is None, "hosts: a host is listed twice")
    for host, ranks in zip(workload.hosts, workload.ranks, strict=True):
        if not 0 < ranks <= MAX_RANKS_PER_HOST:
            raise InputError(f"hosts: {topology.names[host]!r} cannot join with {ranks} ranks")


def _check_volume(workload: Workload) -> None:
    ranks, size = sum(workload.ranks), workload.size
    require((size is None) != (workload.matrix is None), "give exactly one of size and matrix")
    if workload.experts is not None:
        workload.experts.check()
        fits = workload.collective == "all-to-all" and size == workload.experts.size(ranks)
        require(fits, "experts: they need an all-to-all whose size is that of a rank's tokens")
    if workload.matrix is not None:
        require(workload.collective == "all-to-all", "matrix: only an all-to-all takes one")
        side = len(check_matrix(workload.matrix))
        require(side == ranks, f"matrix: it is {side} x {side}, but the job has {ranks} ranks")
    if size is not None:
        require(
            0 <= size * ranks <= MAX_TOTAL_BYTES, "size: the limit is 2^60 bytes over all ranks"
        )
        below = size - size % ranks
        require(
            size == below,
            f"size: {size} is not a multiple of the job's {ranks} ranks; "
            f"the nearest are {below} and {below + ranks}",
        )


def _check_reachable(workload: Workload) -> None:
    """Each host can get its bytes to all that need them, past only switches and allowed relays."""
    topology, closed = workload.topology, set(workload.no_relay)
    onward, served, settled = _around_hub(workload)
    if not served.issuperset(workload.hosts):
        settled = set()
    for source in (host for host in workload.hosts if host not in settled):
        needed: Iterable[int] = workload.hosts if workload.size else ()
        if workload.matrix is not None:
            needed = np.array(workload.hosts)[
                workload.traffic[workload.position[source]] > 0
            ].tolist()
        if missed := set(needed) - _reach(source, onward, closed):
            limited = " without the avoided links and relays" * bool(closed or workload.avoid_links)
            target = topology.names[min(missed)]
            raise InputError(
                f"the host {target!r} is unreachable from {topology.names[source]!r}{limited}"
            )


_latest: dict[object, tuple[list[list[int]], set[int], set[int]]] = {}


def _around_hub(workload: Workload) -> tuple[list[list[int]], set[int], set[int]]:
    """Each node's neighbours; the nodes that one forwarding node reaches; those that reach it.

    That settles every host of a well-connected cluster, for this job and for the next.
    """
    topology, usable, closed = workload.topology, workload.rate > 0, set(workload.no_relay)
    key = topology.wiring, workload.avoid_links, workload.no_relay
    if (known := _latest.get(key)) is None:
        onward: list[list[int]] = [[] for _ in topology.names]
        backward: list[list[int]] = [[] for _ in topology.names]
        for tail, head in zip(
            topology.tail[usable].tolist(), topology.head[usable].tolist(), strict=True
        ):
            onward[tail].append(head)
            backward[head].append(tail)
        hub = max(range(len(onward)), key=lambda node: (node not in closed, len(onward[node])))
        served = set() if hub in closed else _reach(hub, onward, closed)
        known = onward, served, _reach(hub, backward, closed)
        if not isinstance(topology, Part):
            _latest.clear()
            _latest[key] = known
    return known


def _reach(start: int, neighbours: list[list[int]], closed: set[int]) -> set[int]:
    seen, stack = {start}, [start]
    while stack:
        for node in neighbours[stack.pop()]:
            if node not in seen:
                seen.add(node)
                if node not in closed:
                    stack.append(node)
    return seen
