"""The strands that a search starts with: new ones, or those of the schedules that are running."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.plan.build import route_ends
from timeweave.plan.forest import binding, tuning
from timeweave.plan.forest.cutting import cutting_of, is_wide, repeats_of
from timeweave.plan.forest.kinds import Layers
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.sends import METHOD
from timeweave.plan.forest.shapes import Shape
from timeweave.plan.forest.strands import Call, Seedlings, Strands
from timeweave.plan.options import Options
from timeweave.plan.ragged import offsets_of


def sown(
    calls: Sequence[Call],
    shape: Shape,
    options: Options,
    proof: Proof,
    layers: Layers,
    place: np.ndarray,
    width: int,
) -> Strands:
    """All the calls' strands, not yet planted. In the hosts' `place`, neighbours are together."""
    aim_s = proof.aim_s
    topology, rate = calls[0].workload.topology, calls[0].workload.rate
    thin_rate, hops = (
        float(np.quantile(rate[rate > 0], 0.25)),
        [_most_hops(it, shape, proof) for it in calls],
    )
    cuttings = []
    for (workload, *_), most in zip(calls, hops, strict=True):
        repeats = repeats_of(workload, options, shape.is_free) if most > 1 else 1
        cuttings.append(cutting_of(workload, options, repeats, shape.is_free, thin_rate, aim_s))
    # A shallow tree's few repeats make it lose a good part of its time to filling and draining.
    filling = [(most - 1) / it.repeats for most, it in zip(hops, cuttings, strict=True)]
    strands = Strands(calls, cuttings, 1 + np.array(filling) * (not shape.is_free), width)
    ports = np.bincount(topology.tail[rate > 0], minlength=len(topology.hosts))
    for number, (workload, copies, _, previous, _) in enumerate(calls):
        first, (start, stop) = strands.count, strands.streams.first[number : number + 2]
        layer = layers.of_call[number]
        is_pair, members = workload.collective == "all-to-all", len(workload.hosts)
        seats = int(np.clip(0 if is_pair else members // 2, *tuning.SEATS)) * shape.has_guests
        seats = tuning.FIRST_SEATS if shape.is_free else seats
        new = np.arange(stop - start)
        if previous:
            new = _inherit(strands, number, place, previous, shape.guests, seats)
        root, _, size, grains = (column[start + new] for column in strands.streams[1:])
        wanted = size * (copies / (thin_rate * layers.aims_s[layer] * tuning.FIRST_PART))
        parts = 2 ** np.ceil(np.log2(wanted.clip(1, tuning.MOST_GRAINS))).astype(np.int64)
        # Any pair may be the hot one, so each starts on all of its ports, if they are not too many.
        varies = is_pair and workload.varying and not is_wide(workload)
        if varies:
            spread = np.minimum(ports[root], tuning.SPREAD_ROUTES * ports[root] // (members - 1))
            parts = -(-parts // spread.clip(1)) * spread.clip(1)
        stream, turn, first_grain, count = _evenly(grains, parts)
        added = strands.sow(number, Seedlings(new[stream], first_grain, count), place, seats)
        records = strands.records
        records["layer"][first:] = layer
        records["most_hops"][first:], records["is_steady"][first:] = hops[number], varies
        if varies:
            is_even = (spread == ports[root]) & (grains >= spread)
            records["port"][added] = np.where(is_even[stream], turn, -1)
    return strands


def _most_hops(call: Call, shape: Shape, proof: Proof) -> int:
    """A running call's trees may stay as deep as they are."""
    before, hops = call.previous, shape.hops_of(call, proof.parts)
    if before and before.method == METHOD and call.workload.collective != "all-to-all":
        period_ps = before.send_end_ps[0] - before.send_start_ps[0]
        return max(hops, min(1 + int(before.send_start_ps.max() // period_ps), tuning.SHALLOW_HOPS))
    return hops


def _evenly(grains: np.ndarray, parts: np.ndarray) -> tuple[np.ndarray, ...]:
    """Streams in up to so many strands: each one's stream, turn in that, first grain and grains."""
    parts = np.minimum(parts, grains)
    stream = np.repeat(np.arange(len(grains)), parts)
    turn = np.arange(len(stream)) - offsets_of(parts)[stream]
    first, stop = (grains[stream] * at // parts[stream] for at in (turn, turn + 1))
    return stream, turn, first, stop - first


def _inherit(
    strands: Strands,
    number: int,
    place: np.ndarray,
    before: Schedule,
    guests: np.ndarray | None,
    seats: int,
) -> np.ndarray:
    """Sow a call's strands as its previous schedule has them, and return the streams that it lacks.

    A hop keeps its parent if both hosts are still in the call, and its route if that still works.
    A tree keeps its guests if it keeps all of its hops, and their routes. Planting does the rest.
    """
    call, streams = strands.calls[number], strands.streams
    workload, own = call.workload, slice(*streams.first[number : number + 2])
    count, summed = own.stop - own.start, workload.collective == "reduce-scatter"
    stream = _streams_of(before, strands, own)
    total = np.bincount(stream + 1, before.chunk_bytes, count + 1)[stream + 1]
    part = streams.grains[own][stream] / total
    ends = before.chunk_offset, before.chunk_offset + before.chunk_bytes
    first, stop = (np.rint(end * part).astype(np.int64) for end in ends)
    kept = np.flatnonzero((stream >= 0) & (stop > first))
    added = strands.sow(
        number, Seedlings(stream[kept], first[kept], (stop - first)[kept]), place, seats
    )
    if not len(added):
        return np.arange(count)

    records = strands.records[added[0] :]
    start, members = records["first"][0], records["members"][0]
    host, parent, passes_on = (
        it[start : strands.nodes].reshape(len(added), -1)
        for it in (strands.host, strands.parent, strands.passes_on)
    )
    routes = strands.routes[start : strands.nodes].reshape(*host.shape, -1)
    parent[:, :members], routes[:, :, 0] = records["root"][:, None], binding.NO_LINK
    row = np.full(len(stream), -1)
    row[kept] = np.arange(len(kept))
    sends = np.flatnonzero(row[before.send_chunk] >= 0)
    row, route = row[before.send_chunk[sends]], before.send_route[sends]
    hosts = route_ends(workload.topology, before.route_offsets, before.route_links)
    inner, outer = (end[route] for end in (hosts[::-1] if summed else hosts))
    rows = _rows(before, workload.rate, strands.width)[route]
    if workload.collective == "all-to-all":
        near, far = np.where(inner == host[row, 0], 0, -1), np.where(outer == host[row, 1], 1, -1)
    else:
        node = np.full(len(place), -1)
        node[host[0, :members]] = np.arange(members)
        near, far = node[inner], node[outer]
    may_pass = (passes_on[row, near] > 0) & (before.method == METHOD)
    is_barred = (near >= 0) & (near != records["root"][row]) & ~may_pass
    if guests is not None and before.method == METHOD:
        was_member = before.workload.in_job[outer] & (workload.collective != "all-to-all")
        is_unfit = (far < 0) & (was_member | ~guests[outer])
        is_unfit |= is_barred | (((near < 0) | (far < 0)) & (rows[:, 0] == binding.NO_LINK))
        is_whole = np.bincount(row, is_unfit, len(added)) == 0
        is_whole &= np.bincount(row, far < 0, len(added)) <= host.shape[1] - members
        is_whole &= set(workload.hosts).issubset(before.workload.hosts)
        _seat_guests(host, members, row, (inner, outer), (near, far), is_whole[row])
        passes_on[:, members:] = True
    sends = np.flatnonzero((near >= 0) & (far >= 0) & ~is_barred)
    parent[row[sends], far[sends]] = near[sends]
    routes[row[sends], far[sends]] = rows[sends]
    return np.flatnonzero(np.bincount(stream[kept], minlength=count) == 0)


def _seat_guests(
    host: np.ndarray,
    members: int,
    row: np.ndarray,
    ends: tuple[np.ndarray, np.ndarray],
    nodes: tuple[np.ndarray, np.ndarray],
    is_chosen: np.ndarray,
) -> None:
    """Give seats in `host[row]` to the chosen sends' inner and outer ends whose `nodes` are -1."""
    arriving, base = is_chosen & (nodes[1] < 0), int(max(it.max() for it in ends)) + 1
    keys = np.sort(row[arriving] * base + ends[1][arriving])
    own_row, guest = np.divmod(keys, base)
    seat = members + np.arange(len(keys)) - np.searchsorted(own_row, own_row)
    host[own_row, seat] = guest
    for end, node in zip(ends, nodes, strict=True):
        lacks = is_chosen & (node < 0)
        node[lacks] = seat[np.searchsorted(keys, row[lacks] * base + end[lacks])]


def _streams_of(before: Schedule, strands: Strands, own: slice) -> np.ndarray:
    """For each of its chunks, the stream of the call that has the same ends, or -1."""
    base = len(before.workload.topology.hosts) + 1
    keys = strands.streams.root[own].astype(np.int64) * base + strands.streams.target[own]
    origin, target = before.chunk_origin.astype(np.int64), before.chunk_target.astype(np.int64)
    wanted = np.where(origin < 0, target * base - 1, origin * base + target)
    order = np.argsort(keys, kind="stable")
    found = order[np.searchsorted(keys[order], wanted).clip(max=len(keys) - 1)]
    return np.where(keys[found] == wanted, found, -1)


def _rows(before: Schedule, rate: np.ndarray, width: int) -> np.ndarray:
    """Its routes. One that no longer works is empty."""
    offsets, links = before.route_offsets, before.route_links
    lengths = np.diff(offsets)
    works = (np.minimum.reduceat(rate[links], offsets[:-1]) > 0) & (lengths <= width)
    rows = np.full((len(lengths), width), binding.NO_LINK, np.int32)
    rows[np.arange(width) < (lengths * works)[:, None]] = links[np.repeat(works, lengths)]
    return rows
