"""A schedule's slices say all that it says, and no more."""

from collections import Counter

import pytest

from tests.graphs import random_workload
from timeweave.errors import TimeweaveError
from timeweave.model.topology import PS_PER_S
from timeweave.plan.api import plan
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Slice


@pytest.mark.parametrize("seed", range(30))
def test_the_edges_are_exactly_the_schedules_sends(seed):
    workload = random_workload(seed, max_hosts=7, block_bytes=4096)
    schedule, topology = plan(workload)[0], workload.topology
    cutter, fabric = SliceCutter(schedule, "v"), Fabric(topology, bytes, 1500)
    parts = [Slice(cutter.cut(host)) for host in workload.hosts]

    offsets, links = schedule.route_offsets, schedule.route_links.tolist()
    columns = schedule.send_chunk, schedule.send_route, schedule.send_start_ps, schedule.send_end_ps
    planned = Counter(
        (chunk, tuple(links[offsets[route] : offsets[route + 1]]), start / PS_PER_S, end / PS_PER_S)
        for chunk, route, start, end in zip(*(column.tolist() for column in columns), strict=True)
    )
    cut = Counter(
        (edge.chunk, route, *times)
        for part in parts
        for edge in part.sends
        for route, times in zip(fabric.legs(edge.path), edge.legs, strict=True)
    )
    assert cut.keys() == planned.keys()
    # A host outside the job only forwards, so a send that it would copy or sum is repeated.
    for send in cut - planned:
        ends = topology.tail[send[1][0]], topology.head[send[1][-1]]
        assert workload.collective != "all-to-all" and not set(ends) <= set(workload.hosts)

    def pairs(side):
        return [(me, edge) for me, part in enumerate(parts) for edge in getattr(part, side)]

    sent = Counter((me, e.peer, e.chunk, e.offset, e.length, e.gated) for me, e in pairs("sends"))
    assert sent == Counter(
        (e.peer, me, e.chunk, e.offset, e.length, e.gated) for me, e in pairs("receives")
    )
    for relay, host in enumerate(topology.hosts):
        assert sum(part.relay_credit.get(relay, 0) for part in parts) <= host.relay_buffer_bytes


def test_a_slice_from_another_release_is_an_error_and_no_crash():
    with pytest.raises(TimeweaveError, match="another release"):
        Slice(b"\x80")  # an empty map
