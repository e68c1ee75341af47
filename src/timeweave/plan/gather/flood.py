"""Put chunks on lanes: an event simulation in which no lane idles while it has a chunk to offer.

Each host queues chunks in the order that they reach it, and each lane takes the oldest that its
receiver lacks. Four rules refine that:

- A lane that enters a watched cut first takes chunks that are new to the whole cut.
- A lane with nothing to do takes over a send from a slower lane if it would deliver sooner.
- Chunks leave their origins in order, no further ahead of the slowest member than a window.
- A host takes a chunk that it may have to pass on only if its buffer has room. The oldest
  undelivered chunk always has room, so some chunk can always move and the flood cannot deadlock.

Time is in whole ticks: picoseconds, or epochs if `Rules.gridded`.
"""

from __future__ import annotations

import heapq
from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel

LACKING, SENDING, FLYING, READY = 0, 1, 2, 3


class Overlay(NamedTuple):
    source: np.ndarray  # for each lane
    target: np.ndarray
    rate: np.ndarray  # bytes a tick
    latency: np.ndarray
    first_out: np.ndarray  # by host, into `lanes_out`
    lanes_out: np.ndarray
    first_in: np.ndarray
    lanes_in: np.ndarray
    first_cut: np.ndarray  # by lane, into `cuts_entered`
    cuts_entered: np.ndarray
    in_job: np.ndarray  # for each host
    relays: np.ndarray
    room: np.ndarray  # bytes of buffer, or -1 where it cannot fill


class Rules(NamedTuple):
    window_bytes: int
    gridded: bool  # a lane carries many sends at once, each for a whole number of epochs
    longest_span: int  # the most epochs for a send that only uses up a lane's remainder
    spacing: int  # least ticks between one host's messages
    backward: bool  # in a reduce-scatter, a message really starts where it arrives here


@kernel
def _clear_of(taken: dict[tuple[int, int], int], host: int, wanted: int, spacing: int) -> int:
    """The first time from `wanted` that is `spacing` clear of the host's other messages."""
    slot = wanted // spacing - 1
    while slot <= wanted // spacing + 1:
        if (host, slot) in taken and abs(taken[host, slot] - wanted) < spacing:
            wanted = taken[host, slot] + spacing
        slot += 1
    return wanted


@kernel
def flood(
    overlay: Overlay, origin: np.ndarray, size: np.ndarray, behind: np.ndarray, rules: Rules
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The lane (or -1), start and end of the send that brings each chunk to each host.

    `behind[cut, chunk]` says whether the chunk is inside the cut or on its way there.
    """
    source, target, rate, latency = overlay.source, overlay.target, overlay.rate, overlay.latency
    first_out, lanes_out = overlay.first_out, overlay.lanes_out
    first_in, lanes_in = overlay.first_in, overlay.lanes_in
    first_cut, cuts_entered = overlay.first_cut, overlay.cuts_entered
    in_job, relays, room = overlay.in_job, overlay.relays, overlay.room
    hosts, chunks, lanes = len(in_job), len(size), len(source)
    bounded, reserve = (room >= 0).any(), size.max()
    counting = bounded or not in_job.all()

    via = np.full((hosts, chunks), -1, np.int32)
    start, end = np.zeros((hosts, chunks), np.int64), np.zeros((hosts, chunks), np.int64)
    state = np.zeros((hosts, chunks), np.uint8)
    queue, queued = np.empty((hosts, chunks), np.int32), np.zeros(hosts, np.int64)
    served = np.zeros((hosts, chunks), np.int32)  # lanes out whose receiver has the chunk
    held, used = np.zeros((hosts, chunks), np.bool_), np.zeros(hosts, np.int64)
    missing = np.full(chunks, in_job.sum())
    next_new, next_any = np.zeros(lanes, np.int64), np.zeros(lanes, np.int64)
    spare, busy, latest = rate.copy(), np.zeros(lanes, np.int64), np.zeros(lanes, np.int64)
    ring, awake = np.empty(lanes + 1, np.int64), np.zeros(lanes, np.bool_)
    blocked = np.zeros(hosts, np.bool_)  # whether a lane waits for room there
    cursor = np.zeros(2, np.int64)  # where `ring` is read and written
    taken = {(-1, 0): 0}
    events = [(0, 0)][:0]  # (tick, host * chunks + chunk)
    received = np.where(in_job, 0, 2**62)  # bytes that each member has, or has on their way
    now = released = released_bytes = oldest = laggard = 0

    def wake(lane: int) -> None:
        if not awake[lane] and (busy[lane] == 0 or rules.gridded):
            awake[lane], ring[cursor[1]] = True, lane
            cursor[1] = 0 if cursor[1] == lanes else cursor[1] + 1

    def unblock(host: int) -> None:
        if blocked[host]:
            blocked[host] = False
            for position in range(first_in[host], first_in[host + 1]):
                wake(lanes_in[position])

    def let_go(host: int, chunk: int) -> None:
        if held[host, chunk]:
            held[host, chunk] = False
            used[host] -= size[chunk]
            unblock(host)

    def vacate(host: int, chunk: int) -> None:
        lane = via[host, chunk]
        busy[lane] -= 1
        spare[lane] += size[chunk] / (end[host, chunk] - start[host, chunk])
        if busy[lane] == 0:
            spare[lane] = rate[lane]
        wake(lane)

    def passes_on(host: int, chunk: int) -> bool:
        return relays[host] and served[host, chunk] < first_out[host + 1] - first_out[host]

    def wanted(host: int, chunk: int) -> bool:
        if state[host, chunk] != LACKING:
            return False
        return in_job[host] or (missing[chunk] > 0 and passes_on(host, chunk))

    while oldest < chunks:
        while laggard < hosts and received[laggard] + rules.window_bytes >= released_bytes:
            laggard += 1
        if released < chunks and laggard == hosts:
            state[origin[released], released] = FLYING
            heapq.heappush(events, (now, origin[released] * chunks + released))
            received[origin[released]] += size[released]
            released_bytes += size[released]
            released, laggard = released + 1, 0

        elif events and (events[0][0] == now or cursor[0] == cursor[1]):
            now, code = heapq.heappop(events)
            host, chunk = divmod(code, chunks)
            lane = via[host, chunk]
            if state[host, chunk] == SENDING and end[host, chunk] == now:
                vacate(host, chunk)
                state[host, chunk] = FLYING
                if latency[lane]:
                    heapq.heappush(events, (now + latency[lane], code))
            # A send that was taken over leaves its event behind.
            if state[host, chunk] != FLYING or (
                lane >= 0 and end[host, chunk] + latency[lane] > now
            ):
                continue
            state[host, chunk] = READY
            if relays[host] or lane < 0:
                queue[host, queued[host]] = chunk
                queued[host] += 1
                for position in range(first_out[host], first_out[host + 1]):
                    wake(lanes_out[position])
            if counting:
                for position in range(first_in[host], first_in[host + 1]):
                    feeder = source[lanes_in[position]]
                    served[feeder, chunk] += 1
                    if not passes_on(feeder, chunk):
                        let_go(feeder, chunk)
            missing[chunk] -= in_job[host]
            if in_job[host] and missing[chunk] == 0:
                while oldest < chunks and missing[oldest] == 0:
                    oldest += 1
                for other in range(hosts if bounded else 0):
                    let_go(other, chunk)
                    unblock(other)

        elif cursor[0] != cursor[1]:
            lane = ring[cursor[0]]
            cursor[0] = 0 if cursor[0] == lanes else cursor[0] + 1
            awake[lane] = False
            if spare[lane] < rate[lane] * 1e-6:
                continue
            sender, host, chunk = source[lane], target[lane], -1
            if first_cut[lane] < first_cut[lane + 1]:
                while chunk < 0 and next_new[lane] < queued[sender]:
                    offer = queue[sender, next_new[lane]]
                    new = wanted(host, offer)
                    for position in range(first_cut[lane], first_cut[lane + 1]):
                        new = new and not behind[cuts_entered[position], offer]
                    if new:
                        chunk = offer
                    else:
                        next_new[lane] += 1
            while chunk < 0 and next_any[lane] < queued[sender]:
                if wanted(host, queue[sender, next_any[lane]]):
                    chunk = queue[sender, next_any[lane]]
                else:
                    next_any[lane] += 1

            if chunk >= 0 and room[host] >= 0 and chunk != oldest and passes_on(host, chunk):
                if used[host] + size[chunk] + reserve > room[host]:
                    blocked[host] = True
                    offered = state[sender, oldest] == READY
                    offered = offered and (relays[sender] or origin[oldest] == sender)
                    chunk = oldest if offered and wanted(host, oldest) else -1

            if chunk < 0:
                slowest = 0
                for position in range(first_in[host], first_in[host + 1]):
                    rival = lanes_in[position]
                    offer = latest[rival]
                    if state[host, offer] == SENDING and state[sender, offer] == READY:
                        theirs = end[host, offer] + latency[via[host, offer]]
                        ours = now + size[offer] / spare[lane] + latency[lane] + rules.spacing + 1
                        if theirs >= max(ours, slowest) and (
                            relays[sender] or origin[offer] == sender
                        ):
                            slowest, chunk = theirs, offer
                if chunk < 0:
                    continue
            span = int(np.ceil(size[chunk] / spare[lane]))
            if busy[lane] and span > rules.longest_span:
                continue

            begin, owner = now, host if rules.backward else sender
            ahead = span + latency[lane] if rules.backward else 0
            if rules.spacing:
                begin = _clear_of(taken, owner, now + ahead, rules.spacing) - ahead
            if state[host, chunk] == SENDING:
                if begin + span + latency[lane] >= end[host, chunk] + latency[via[host, chunk]]:
                    continue
                vacate(host, chunk)
            else:
                received[host] += size[chunk]
                if room[host] >= 0 and passes_on(host, chunk):
                    held[host, chunk] = True
                    used[host] += size[chunk]
            if rules.spacing:
                taken[owner, (begin + ahead) // rules.spacing] = begin + ahead
            via[host, chunk], state[host, chunk], latest[lane] = lane, SENDING, chunk
            start[host, chunk], end[host, chunk] = begin, begin + span
            busy[lane] += 1
            spare[lane] = spare[lane] - size[chunk] / span if rules.gridded else 0
            heapq.heappush(events, (begin + span, host * chunks + chunk))
            if relays[host]:
                for position in range(first_cut[lane], first_cut[lane + 1]):
                    behind[cuts_entered[position], chunk] = True
            wake(lane)

        else:
            raise RuntimeError("the lanes do not join every member of the job to every other")
    return via, start, end


@kernel
def prune(via: np.ndarray, source: np.ndarray, in_job: np.ndarray) -> None:
    """Drop the sends to hosts outside the job that lead to none of its members."""
    hosts, chunks = via.shape
    useful = np.zeros((hosts, chunks), np.bool_)
    for member in np.flatnonzero(in_job):
        for chunk in range(chunks):
            host = member
            while not useful[host, chunk] and via[host, chunk] >= 0:
                useful[host, chunk] = True
                host = source[via[host, chunk]]
    for host in range(hosts):
        for chunk in range(chunks):
            if not useful[host, chunk]:
                via[host, chunk] = -1
