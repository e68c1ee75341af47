"""A schedule's slices say all that it says, and no more."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise

import pytest

from benchmarks import clusters
from tests.graphs import random_workload
from timeweave.errors import TimeweaveError
from timeweave.model.flat import expanded
from timeweave.model.topology import PS_PER_S
from timeweave.plan.api import plan
from timeweave.plan.options import Options
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.slices import Slice


@pytest.mark.parametrize("seed", range(30))
def test_the_edges_are_exactly_the_schedules_sends(seed):
    workload = random_workload(seed, max_hosts=7, block_bytes=4096)
    schedule, topology = plan(workload)[0], workload.topology
    schedule = expanded(schedule) if workload.collective == "reduce-scatter" else schedule
    cutter = SliceCutter(schedule, "v")
    parts = [Slice(cutter.cut(host)) for host in workload.hosts]

    def legs(path):
        ends = [place + 1 for place, link in enumerate(path) if topology.head[link] < hosts]
        return [path[start:end] for start, end in pairwise([0, *ends])]

    def edges(side):
        for me, part in enumerate(parts):
            table = getattr(part, side)
            yield from ((me, edge, table.paths[edge["path"]]) for edge in table.rows)

    hosts, offsets, links = len(topology.hosts), schedule.route_offsets, schedule.route_links
    routes = [tuple(links[offsets[k] : offsets[k + 1]].tolist()) for k in schedule.send_route]
    sends = list(zip(schedule.send_chunk.tolist(), routes, strict=True))
    planned = Counter(sends)
    cut = Counter((edge["chunk"], leg) for _, edge, path in edges("sends") for leg in legs(path))
    assert cut.keys() == planned.keys() and not planned - cut
    # A host outside the job only forwards, so a send that it would copy or sum is repeated.
    for _, route in cut - planned:
        ends = topology.tail[route[0]], topology.head[route[-1]]
        assert workload.collective != "all-to-all" and not set(ends) <= set(workload.hosts)

    starts_s, ends_s = (
        dict(zip(sends, times_ps / PS_PER_S, strict=True))
        for times_ps in (schedule.send_start_ps, schedule.stream_end_ps)
    )
    carried = Counter()
    for _, edge, path in edges("sends"):
        for link in path:
            carried[link] += int(edge["length"])

    def busiest_s(leg):
        return max(carried[link] / topology.rate[link] for link in leg)

    for me, edge, path in edges("sends"):
        chunk, timed, last = edge["chunk"], legs(path)[0], legs(path)[-1]
        if workload.collective == "all-gather":
            timed = max(legs(path), key=busiest_s)
        ends = topology.tail[path[0]], topology.head[path[-1]]
        assert ends == (workload.hosts[me], workload.hosts[edge["peer"]])
        place = schedule.chunk_offset[chunk], schedule.chunk_bytes[chunk]
        assert (edge["offset"], edge["length"]) == place
        assert edge["end_s"] == ends_s[chunk, last]
        if workload.collective != "all-to-all":  # whose edges all span the whole step
            assert edge[["start_s", "sent_s"]].item() == (
                starts_s[chunk, timed],
                ends_s[chunk, timed],
            )

    shared = ["chunk", "offset", "length", "gated", "stream", "stream_bytes"]
    sent = Counter((me, e["peer"], path, e[shared].item()) for me, e, path in edges("sends"))
    assert sent == Counter(
        (e["peer"], me, path, e[shared].item()) for me, e, path in edges("receives")
    )
    for relay, host in enumerate(topology.hosts):
        assert sum(part.relay_credit.get(relay, 0) for part in parts) <= host.relay_buffer_bytes


def listed(edges):
    """Each chunk's edges, in the order of its sum, with all that does not depend on numbering."""
    fields = ["peer", "length", "gated", "stream_bytes", "start_s", "sent_s", "end_s"]
    ties = edges.knots.tolist() or [None] * len(edges.rows)
    chunks = {}
    for row, knot in zip(edges.rows, ties, strict=True):
        edge = row[fields].item(), edges.paths[row["path"]], knot
        chunks.setdefault(row[["stream", "offset"]].item(), []).append(edge)
    assert len(set(edges.rows["chunk"].tolist())) == len(chunks)
    assert len(edges.spans) == edges.knots["legs"].sum()
    return chunks


def test_one_period_of_a_sum_gives_agents_the_edges_of_all_its_repeats(monkeypatch):
    monkeypatch.setattr("timeweave.protocol.cutter.TINY_PIECE_BYTES", 0)  # or some are joined
    tied = 0
    for seed in range(24):
        workload = random_workload(seed, max_hosts=7, block_bytes=4096)
        workload = replace(workload, collective="reduce-scatter", matrix=None, varying=False)
        workload = replace(workload, size=sum(workload.ranks) * (3, 4099)[seed % 2])
        once = plan(workload, Options(deadline=0))[0]
        schedule = replace(once, repeats=7, period_ps=int(once.send_end_ps.max(initial=1)))
        period, whole = SliceCutter(schedule, "v"), SliceCutter(expanded(schedule), "v")
        for host in workload.hosts:
            part, wanted = Slice(period.cut(host)), Slice(whole.cut(host))
            assert part.summary == wanted.summary
            assert listed(part.sends) == listed(wanted.sends)
            assert listed(part.receives) == listed(wanted.receives)
            tied += len(part.sends.knots) > 0
    assert tied


@pytest.mark.parametrize(("repeats", "edges"), [(4, 4), (512, 1)])
def test_only_a_sums_tiny_pieces_share_their_edges(repeats, edges):
    pair = clusters.leaf_spine(1, 2, 1, ranks=1)
    workload = clusters.whole_cluster(pair, "reduce-scatter", 1 << 19)
    once = plan(workload, Options(deadline=0))[0]
    schedule = replace(once, repeats=repeats, period_ps=int(once.send_end_ps.max()))
    one, many = (Slice(SliceCutter(it, "v").cut(0)).sends.rows for it in (once, schedule))
    assert len(many) == edges * len(one)


def test_a_slice_from_another_release_is_an_error_and_no_crash():
    with pytest.raises(TimeweaveError, match="another release"):
        Slice(b"\x80")  # an empty map
