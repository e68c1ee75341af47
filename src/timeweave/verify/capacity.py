"""Sweeps through time: link rates, relay buffers and the cost of a message.

Each window of time is swept apart, with every send that touches it. Loads rise only when a send
starts, and the window in which it starts holds every other send that is then under way.
"""

from __future__ import annotations

from concurrent.futures import Executor

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.kernel import kernel
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.verify.delivery import FREES_BUFFER, TAKES_BUFFER
from timeweave.verify.routes import RouteEnds
from timeweave.verify.windows import Windows, time_order

# Just under a millionth. The sweep's own rounding stays below 2e-16 of a link's rate for each send.
RATE_SLACK = 0.97e-6

OVER_RATE, OVER_BUFFER, TOO_SOON = range(1, 4)


def check_capacity(
    schedule: Schedule,
    ends: RouteEnds,
    effects: np.ndarray,
    waiting: np.ndarray,
    windows: Windows,
    pool: Executor,
) -> tuple[int, int]:
    """Returns the most bytes in any relay buffer, and the most routes at once on any port.

    `waiting` is what each relay holds before the first send.
    """
    changes = np.zeros((len(windows.opens_ps) + 1, len(schedule.workload.in_job)), np.int64)
    sends = (schedule.send_chunk, schedule.send_route, effects, windows.last)
    _tally(*sends, schedule.chunk_bytes, ends.source, ends.destination, changes)
    changes[0] += waiting
    held = changes.cumsum(axis=0)  # before each window, counting only sends that are over by then

    def check(window: int) -> np.ndarray:
        sends, opens_ps = windows.sends_in(window), windows.opens_ps[window]
        return _check_window(schedule, ends, effects, sends, opens_ps, held[window])

    fullest, widest = np.max(list(pool.map(check, range(len(windows.opens_ps)))), axis=0)
    return int(fullest), int(widest)


def check_streams(schedule: Schedule, finish_s: float) -> None:
    """Sends that start together still cost their host its time."""
    workload = schedule.workload
    if workload.stream_cost_s and (late := schedule.messages_s > finish_s * (1 + RATE_SLACK)).any():
        host = int(late.argmax())
        sends = np.count_nonzero(schedule.send_source == host)
        raise InvalidSchedule(
            f"{workload.topology.names[host]} cannot start its {sends:,} sends by the end, "
            f"at the message cost of {workload.send_cost_s * 1e6:g} us"
        )


def _check_window(
    schedule: Schedule,
    ends: RouteEnds,
    effects: np.ndarray,
    sends: np.ndarray,
    opens_ps: int,
    held: np.ndarray,
) -> np.ndarray:
    workload, topology = schedule.workload, schedule.workload.topology
    start_ps, end_ps = schedule.send_start_ps[sends], schedule.send_end_ps[sends]
    load, peaks = np.zeros(len(workload.rate)), np.zeros(2, np.int64)
    problem, send, place = _sweep(
        time_order(start_ps),
        time_order(end_ps),
        start_ps,
        end_ps,
        schedule.chunk_bytes[schedule.send_chunk[sends]],
        schedule.send_route[sends],
        effects[sends],
        schedule.route_offsets,
        schedule.route_links,
        ends.source,
        ends.destination,
        workload.rate * (1 + RATE_SLACK) / PS_PER_S,
        topology.relay_buffer,
        workload.message_cost_ps,
        opens_ps,
        np.zeros(len(ends.source), np.int32),
        load,
        held,
        peaks,
    )
    if not problem:
        return peaks
    if problem == OVER_RATE:
        share = load[place] * PS_PER_S / workload.rate[place]
        cause = f"link {topology.link_name(place)} carries {share:.7g} times its rate"
    elif problem == OVER_BUFFER:
        room = f"its relay buffer of {topology.relay_buffer[place]:,}"
        cause = f"{topology.names[place]} holds {held[place]:,} bytes in transit, more than {room}"
    else:
        cost = f"the message cost of {workload.message_cost_s * 1e6:g} us"
        cause = f"{topology.names[place]} starts two sends closer together than {cost}"
    raise InvalidSchedule(f"{cause} (send {sends[send]}, at {start_ps[send]:,} ps)")


@kernel
def _tally(
    send_chunk: np.ndarray,
    send_route: np.ndarray,
    effects: np.ndarray,
    last_window: np.ndarray,
    chunk_bytes: np.ndarray,
    source: np.ndarray,
    destination: np.ndarray,
    changes: np.ndarray,
) -> None:
    """Book what each send does to relay buffers under the window after its last."""
    for send in range(len(effects)):
        effect = effects[send]
        if effect:
            route, size = send_route[send], chunk_bytes[send_chunk[send]]
            window = last_window[send] + 1
            changes[window, destination[route]] += size * (effect & TAKES_BUFFER > 0)
            changes[window, source[route]] -= size * (effect & FREES_BUFFER > 0)


@kernel
def _sweep(
    by_start: np.ndarray,
    by_end: np.ndarray,
    start_ps: np.ndarray,
    end_ps: np.ndarray,
    send_bytes: np.ndarray,
    send_route: np.ndarray,
    effects: np.ndarray,
    offsets: np.ndarray,
    links: np.ndarray,
    source: np.ndarray,
    destination: np.ndarray,
    limit_bytes_per_ps: np.ndarray,
    relay_buffer: np.ndarray,
    cost_ps: int,
    opens_ps: int,
    sends_on_route: np.ndarray,
    load: np.ndarray,
    held: np.ndarray,
    peaks: np.ndarray,
) -> tuple[int, int, int]:
    """Start each send once all that end by then have ended. Return a problem, send and place."""
    routes_on_link = np.zeros(len(load), np.int32)
    free_at_ps = np.zeros(len(held), np.int64)
    ended = 0
    for send in by_start:
        now_ps = start_ps[send]
        while end_ps[by_end[ended]] <= now_ps:  # stops at `send` itself, if not before
            old = by_end[ended]
            ended += 1
            route, size = send_route[old], send_bytes[old]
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

        route, size = send_route[send], send_bytes[send]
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
            if now_ps >= opens_ps:  # before that, `held` mixes two moments
                peaks[0] = max(peaks[0], held[host])
                if held[host] > relay_buffer[host]:
                    return OVER_BUFFER, send, host
        if cost_ps:
            host = source[route]
            if now_ps < free_at_ps[host]:
                return TOO_SOON, send, host
            free_at_ps[host] = now_ps + cost_ps
        sends_on_route[route] += 1
        if sends_on_route[route] == 1:
            routes_on_link[links[first]] += 1
            routes_on_link[links[stop - 1]] += stop - first > 1
            peaks[1] = max(peaks[1], routes_on_link[links[first]], routes_on_link[links[stop - 1]])
    return 0, 0, 0
