"""One sweep through time: link rates, relay buffers and the cost of a message."""

from __future__ import annotations

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.kernel import kernel
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.verify.delivery import FREES_BUFFER, TAKES_BUFFER
from timeweave.verify.routes import RouteEnds

# Just under a millionth. The sweep's own rounding stays below 2e-16 of a link's rate for each send.
RATE_SLACK = 0.97e-6

OVER_RATE, OVER_BUFFER, TOO_SOON = range(1, 4)


def time_order(times_ps: np.ndarray) -> np.ndarray:
    """An argsort, several times faster: sort keys that carry their index in their low bits."""
    if np.all(times_ps[1:] >= times_ps[:-1]):
        return np.arange(len(times_ps), dtype=np.int32)
    index_bits = len(times_ps).bit_length()
    dropped_bits = max(0, int(times_ps.max()).bit_length() + index_bits - 63)
    keys = times_ps >> dropped_bits
    keys <<= index_bits
    keys |= np.arange(len(keys), dtype=np.int32)
    keys.sort()
    keys &= (1 << index_bits) - 1
    order = keys.astype(np.int32)
    if dropped_bits:
        nearly_sorted = np.take(times_ps, order, out=keys, mode="clip")
        if np.any(nearly_sorted[1:] < nearly_sorted[:-1]):
            order = order[np.argsort(nearly_sorted, kind="stable")]
    return order


def check_capacity(
    schedule: Schedule,
    ends: RouteEnds,
    effects: np.ndarray,
    by_start: np.ndarray,
    by_end: np.ndarray,
) -> tuple[int, int]:
    """Returns the most bytes in any relay buffer, and the most routes at once on any port."""
    workload, topology = schedule.workload, schedule.workload.topology
    load = np.zeros(len(workload.rate))
    held = np.zeros(len(topology.hosts), np.int64)
    peaks = np.zeros(2, np.int64)
    problem, send, place = _sweep(
        by_start,
        by_end,
        schedule.send_start_ps,
        schedule.send_end_ps,
        schedule.send_chunk,
        schedule.send_route,
        schedule.chunk_bytes,
        schedule.route_offsets,
        schedule.route_links,
        ends.source,
        ends.destination,
        effects,
        workload.rate * (1 + RATE_SLACK) / PS_PER_S,
        topology.relay_buffer,
        round(workload.message_cost_s * PS_PER_S),
        load,
        held,
        peaks,
    )
    if not problem:
        return int(peaks[0]), int(peaks[1])
    if problem == OVER_RATE:
        share = load[place] * PS_PER_S / workload.rate[place]
        cause = f"link {topology.link_name(place)} carries {share:.7g} times its rate"
    elif problem == OVER_BUFFER:
        room = f"its relay buffer of {topology.relay_buffer[place]:,}"
        cause = f"{topology.names[place]} holds {held[place]:,} bytes in transit, more than {room}"
    else:
        cost = f"the message cost of {workload.message_cost_s * 1e6:g} us"
        cause = f"{topology.names[place]} starts two sends closer together than {cost}"
    raise InvalidSchedule(f"{cause} (send {send}, at {schedule.send_start_ps[send]:,} ps)")


@kernel
def _sweep(
    by_start: np.ndarray,
    by_end: np.ndarray,
    start_ps: np.ndarray,
    end_ps: np.ndarray,
    send_chunk: np.ndarray,
    send_route: np.ndarray,
    chunk_bytes: np.ndarray,
    offsets: np.ndarray,
    links: np.ndarray,
    source: np.ndarray,
    destination: np.ndarray,
    effects: np.ndarray,
    limit_bytes_per_ps: np.ndarray,
    relay_buffer: np.ndarray,
    message_cost_ps: int,
    load: np.ndarray,
    held: np.ndarray,
    peaks: np.ndarray,
) -> tuple[int, int, int]:
    """Start each send once all that end by then have ended. Return a problem, send and place."""
    sends_on_route = np.zeros(len(source), np.int32)
    routes_on_link = np.zeros(len(load), np.int32)
    free_at_ps = np.zeros(len(held), np.int64)
    ended = 0
    for send in by_start:
        now_ps = start_ps[send]
        while end_ps[by_end[ended]] <= now_ps:  # stops at `send` itself, if not before
            old = by_end[ended]
            ended += 1
            route, size = send_route[old], chunk_bytes[send_chunk[old]]
            first, stop = offsets[route], offsets[route + 1]
            pace = size / (end_ps[old] - start_ps[old])
            for hop in range(first, stop):
                load[links[hop]] -= pace
            if effects[old] & FREES_BUFFER:
                held[source[route]] -= size
            sends_on_route[route] -= 1
            if sends_on_route[route] == 0:
                routes_on_link[links[first]] -= 1
                routes_on_link[links[stop - 1]] -= stop - first > 1

        route, size = send_route[send], chunk_bytes[send_chunk[send]]
        first, stop = offsets[route], offsets[route + 1]
        pace = size / (end_ps[send] - now_ps)
        for hop in range(first, stop):
            link = links[hop]
            load[link] += pace
            if load[link] > limit_bytes_per_ps[link]:
                return OVER_RATE, send, link
        if effects[send] & TAKES_BUFFER:
            host = destination[route]
            held[host] += size
            peaks[0] = max(peaks[0], held[host])
            if held[host] > relay_buffer[host]:
                return OVER_BUFFER, send, host
        if message_cost_ps:
            host = source[route]
            if now_ps < free_at_ps[host]:
                return TOO_SOON, send, host
            free_at_ps[host] = now_ps + message_cost_ps
        sends_on_route[route] += 1
        if sends_on_route[route] == 1:
            routes_on_link[links[first]] += 1
            routes_on_link[links[stop - 1]] += stop - first > 1
            peaks[1] = max(peaks[1], routes_on_link[links[first]], routes_on_link[links[stop - 1]])
    return 0, 0, 0
