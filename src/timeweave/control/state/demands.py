"""Between a demand, which goes by names, and a workload on a particular topology."""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable

import numpy as np
from msgspec.structs import asdict, replace

from timeweave.control.state.records import MESSAGE_COST_S, Demand
from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.matrix_file import check_matrix
from timeweave.model.mix import Mix
from timeweave.model.names import find_host, named_links
from timeweave.model.recabling import EVERY, GONE, Recabling, is_named
from timeweave.model.schedule_file import version_of
from timeweave.model.topology import Topology
from timeweave.model.workload import Workload
from timeweave.remote.admin import GroupRequest, JobRequest


def workload_of(demand: Demand, topology: Topology, matrix: bytes) -> Workload:
    """Avoided links and barred relays that the topology no longer has are passed over."""
    avoided, barred = set(demand.avoid_links), set(demand.no_relay)
    links, hosts = named_links(topology) if avoided else (), topology.hosts if barred else ()
    return Workload(
        topology,
        demand.collective,
        tuple(find_host(topology, name) for name in demand.hosts),
        demand.ranks,
        demand.size,
        _unpack_matrix(matrix, sum(demand.ranks)) if demand.matrix else None,
        demand.varying,
        tuple(link for link, name in enumerate(links) if is_named(name, avoided)),
        tuple(index for index, host in enumerate(hosts) if host.name in barred),
        demand.message_cost_s,
        demand.experts,
    )


def demand_of(workload: Workload) -> tuple[Demand, bytes]:
    """The demand, and its matrix's file if it has one."""
    names = workload.topology.names
    links = named_links(workload.topology) if workload.avoid_links else []
    matrix = b""
    if workload.matrix is not None:
        width = np.min_scalar_type(int(workload.matrix.max())).itemsize
        matrix = workload.matrix.astype(f"<u{width}").tobytes()
    demand = Demand(
        workload.collective,
        tuple(names[host] for host in workload.hosts),
        tuple(map(int, workload.ranks)),
        workload.size,
        version_of(matrix) if matrix else "",
        workload.varying,
        tuple(links[link] for link in workload.avoid_links),
        tuple(names[host] for host in workload.no_relay),
        workload.send_cost_s or MESSAGE_COST_S,
        workload.experts,
        matrix_size(workload),
    )
    return demand, matrix


def request_for(
    workload: Workload | Mix, cluster: Topology | None = None, pairs: Iterable[tuple[str, str]] = ()
) -> JobRequest:
    """The `cluster` may list its parallel cables otherwise than the workload's own topology.

    Between each of the `pairs`, every cable is avoided.
    """
    if isinstance(workload, Mix):
        mix, names = workload, workload.topology.names
        first = request_for(mix.calls[0].workload, cluster, pairs)
        groups = tuple(_group_request(call.workload) for call in mix.calls)
        hosts = tuple(names[host] for host in mix.hosts)
        return replace(first, hosts=hosts, ranks=mix.ranks, size=0, matrix=None, groups=groups)
    demand, matrix = demand_of(workload)
    fields = asdict(demand)
    follow = Recabling(workload.topology, cluster or workload.topology).follow
    avoided = {(*pair[::way], EVERY) for pair in pairs for way in (1, -1)}
    for name in (it for it in demand.avoid_links if (*it[:2], EVERY) not in avoided):
        if (link := follow(name)) is None or link[2] == GONE:
            ends = "->".join(name[:2])
            raise InputError(f"avoid_links: nothing shows which link of the cluster {ends} is")
        avoided.add(link)
    fields["avoid_links"] = tuple(sorted(avoided))
    fields["matrix"] = matrix or None  # the bytes, where a demand has their hash
    del fields["matrix_size"]
    return JobRequest(**fields)


def side_by_side(
    request: JobRequest, topology: Topology, groups: Iterable[Iterable[int]]
) -> JobRequest:
    """The same dispatch, in each of these groups of hosts."""
    assert request.experts
    calls = []
    for hosts in ([topology.hosts[it] for it in group] for group in groups):
        names, ranks = tuple(it.name for it in hosts), tuple(it.ranks for it in hosts)
        size = request.experts.size(sum(ranks))
        calls.append(GroupRequest("all-to-all", names, ranks, size, None, True, request.experts))
    names, ranks = sum((it.hosts for it in calls), ()), sum((it.ranks for it in calls), ())
    return replace(request, hosts=names, ranks=ranks, groups=tuple(calls))


def _group_request(workload: Workload) -> GroupRequest:
    it, matrix = demand_of(dataclasses.replace(workload, avoid_links=()))
    return GroupRequest(
        it.collective, it.hosts, it.ranks, it.size, matrix or None, it.varying, it.experts
    )


def matrix_size(workload: Workload) -> int:
    return 0 if workload.matrix is None else int(workload.matrix.sum()) // len(workload.matrix)


def _unpack_matrix(data: bytes, ranks: int) -> np.ndarray:
    require(
        ranks > 0 and len(data) in (width * ranks**2 for width in (1, 2, 4, 8)),
        f"matrix: {len(data)} bytes are not {ranks} x {ranks} integers of 1, 2, 4 or 8 bytes",
    )
    return check_matrix(np.frombuffer(data, f"<u{len(data) // ranks**2}").reshape(ranks, ranks))
