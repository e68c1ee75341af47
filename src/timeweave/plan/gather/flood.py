"""Put chunks on lanes: an event simulation in which no lane idles while it has a chunk to offer.

A free lane takes the rarest of a few chunks that its sender has and its receiver lacks, so that
neighbours hold different chunks and stay useful to each other. Four rules refine that:

- A lane that enters a watched cut first takes chunks that are new to the whole cut.
- A lane with nothing to do takes over a send from a slower lane if it would deliver sooner.
- Chunks leave their origins in order, no further ahead of the slowest member than a window.
- A host takes a chunk that it may have to pass on only if its buffer has room. The oldest
  undelivered chunk always has room, so some chunk can always move and the flood cannot deadlock.

Time is in whole ticks: picoseconds, or epochs if `Rules.gridded`. Sets of chunks are rows of bits.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from timeweave.kernel import inner, kernel
from timeweave.plan.gather.events import drop_first, push

LACKING, SENDING, FLYING, READY = 0, 1, 2, 3
NEVER = 2**61  # a tick so late that no flood reaches it, but sums of two still fit 64 bits
SAMPLE = 16  # chunks compared for rarity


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
    last_tick: int  # give up if it is not over by then
    gridded: bool = False  # a lane carries many sends at once, each for a whole number of epochs
    longest_span: int = 0  # the most epochs for a send that only uses up a lane's remainder
    spacing: int = 0  # least ticks between one host's messages
    backward: bool = False  # in a reduce-scatter, a message really starts where it arrives here


@inner
def _has(sets: np.ndarray, row: int, chunk: int) -> bool:
    return sets[row, chunk >> 6] >> (chunk & 63) & 1 == 1


@inner
def _add(sets: np.ndarray, row: int, chunk: int) -> None:
    sets[row, chunk >> 6] |= 1 << (chunk & 63)


@inner
def _remove(sets: np.ndarray, row: int, chunk: int) -> None:
    sets[row, chunk >> 6] &= ~(1 << (chunk & 63))


class _Sets(NamedTuple):
    offers: np.ndarray  # for each host
    wants: np.ndarray
    new_to: np.ndarray  # for each watched cut
    cuts_entered: np.ndarray
    copies: np.ndarray  # for each chunk, how many relays have it or will


@inner
def _useful(sets: _Sets, sender: int, receiver: int, cuts: tuple[int, int], word: int) -> int:
    """One word of the chunks that are offered, wanted, and new to a range of `cuts_entered`."""
    bits = sets.offers[sender, word] & sets.wants[receiver, word]
    if bits:
        for position in range(cuts[0], cuts[1]):
            bits &= sets.new_to[sets.cuts_entered[position], word]
    return bits


@inner
def _rarest(
    sets: _Sets,
    sender: int,
    receiver: int,
    cuts: tuple[int, int],
    words: tuple[int, int],
    favourite: int,
    dice: int,
) -> int:
    """Of `favourite` and a random run of useful chunks, the one with fewest copies; or -1."""
    best, fewest, seen = -1, 2**62, 0
    if _useful(sets, sender, receiver, cuts, favourite >> 6) >> (favourite & 63) & 1:
        best, fewest = favourite, sets.copies[favourite]
    first, last = words
    word = first + ((dice >> 6) * (last - first) >> 25)
    for _ in range(first, last):
        if sets.offers[sender, word] & sets.wants[receiver, word]:
            useful = _useful(sets, sender, receiver, cuts, word)
            upper = useful & (-1 << (dice & 63))
            for bits in (upper, useful ^ upper):
                while bits:
                    chunk = word * 64 + trailing_zeros(bits)
                    bits &= bits - 1
                    if sets.copies[chunk] < fewest:
                        best, fewest = chunk, sets.copies[chunk]
                    seen += 1
                    if seen == SAMPLE:
                        return best
        word = first if word + 1 == last else word + 1
    return best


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
    overlay: Overlay,
    origin: np.ndarray,
    size: np.ndarray,
    new_to: np.ndarray,
    stop: np.ndarray,
    rules: Rules,
) -> tuple[bool, np.ndarray, np.ndarray, np.ndarray]:
    """Whether it ended in time; and by host and chunk, each send's lane (or -1), start and end.

    `new_to` holds, for each watched cut, the chunks that are neither inside it nor on their way.
    It gives up once another thread sets `stop[0]`.
    """
    source, target, rate, latency = overlay.source, overlay.target, overlay.rate, overlay.latency
    first_out, lanes_out = overlay.first_out, overlay.lanes_out
    first_in, lanes_in = overlay.first_in, overlay.lanes_in
    first_cut, cuts_entered = overlay.first_cut, overlay.cuts_entered
    in_job, relays, room = overlay.in_job, overlay.relays, overlay.room
    hosts, chunks, lanes = len(in_job), len(size), len(source)
    counting, reserve = room.max() >= 0 or not in_job.all(), size.max()

    via = np.full((hosts, chunks), -1, np.int32)
    times = np.zeros((hosts, chunks, 2), np.int64)
    start, end = times[:, :, 0], times[:, :, 1]
    state = np.zeros((hosts, chunks), np.uint8)
    served = np.zeros((hosts, chunks), np.int32)  # lanes out whose receiver has the chunk
    offers = np.zeros((hosts, new_to.shape[1]), np.int64)
    held, wants = offers.copy(), offers - 1
    used = np.zeros(hosts, np.int64)  # the bytes of `held`
    blocked = np.zeros(hosts, np.bool_)  # whether a lane waits for room there
    received = np.where(in_job, 0, 2**62)  # bytes that each member has, or has on their way
    copies, missing = np.zeros(chunks, np.int64), np.full(chunks, in_job.sum())
    favourite = np.full(hosts, chunks - 1)  # a rare chunk of each host's, which a sample could miss
    spare, busy, latest = rate.copy(), np.zeros(lanes, np.int64), np.zeros(lanes, np.int64)
    ring, awake = np.zeros(lanes + 1, np.int64), np.zeros(lanes, np.bool_)  # lanes to look at
    cursor = np.zeros(2, np.int64)  # where `ring` is read and written
    taken = {(-1, 0): 0}  # each message's time, by host and multiple of the spacing
    events = np.empty((2 * hosts * chunks + 64, 2), np.int64)  # (tick, host << 32 | chunk)
    now = pending = released = released_bytes = oldest = laggard = 0
    sets, dice = _Sets(offers, wants, new_to, cuts_entered, copies), 1

    def wake(lane: int) -> None:
        if not awake[lane] and (busy[lane] == 0 or rules.gridded):
            awake[lane], ring[cursor[1]] = True, lane
            cursor[1] = 0 if cursor[1] == lanes else cursor[1] + 1

    def passes_on(host: int, chunk: int) -> bool:
        return relays[host] and served[host, chunk] < first_out[host + 1] - first_out[host]

    def retire(host: int, chunk: int) -> None:
        """Nobody needs this chunk from this host any more."""
        if not in_job[host]:
            _remove(wants, host, chunk)
        if _has(held, host, chunk):
            _remove(held, host, chunk)
            used[host] -= size[chunk]
        if blocked[host]:
            blocked[host] = False
            for position in range(first_in[host], first_in[host + 1]):
                wake(lanes_in[position])

    def vacate(host: int, chunk: int) -> None:
        lane = via[host, chunk]
        busy[lane] -= 1
        spare[lane] += size[chunk] / (end[host, chunk] - start[host, chunk])
        if busy[lane] == 0:
            spare[lane] = rate[lane]
        wake(lane)

    def claim(host: int, chunk: int) -> None:
        _remove(wants, host, chunk)
        received[host] += size[chunk]
        copies[chunk] += relays[host]

    while oldest < chunks and now <= rules.last_tick and not stop[0]:
        while laggard < hosts and received[laggard] + rules.window_bytes >= released_bytes:
            laggard += 1
        if released < chunks and (laggard == hosts or released == oldest):
            claim(origin[released], released)
            state[origin[released], released] = FLYING
            pending = push(events, pending, now, origin[released] << 32 | released)
            released_bytes += size[released]
            released, laggard = released + 1, 0

        elif pending and (events[0, 0] == now or cursor[0] == cursor[1]):
            now, code = events[0, 0], events[0, 1]
            pending = drop_first(events, pending)
            host, chunk = code >> 32, code & 0xFFFFFFFF
            lane = via[host, chunk]
            # A send that was taken over leaves its event behind, so times are checked.
            if state[host, chunk] == SENDING and end[host, chunk] == now:
                vacate(host, chunk)
                state[host, chunk] = FLYING
                if latency[lane]:
                    pending = push(events, pending, now + latency[lane], code)
            early = lane >= 0 and end[host, chunk] + latency[lane] > now
            if state[host, chunk] != FLYING or early:
                continue
            state[host, chunk] = READY
            if relays[host] or lane < 0:
                _add(offers, host, chunk)
                rarer = copies[chunk] < copies[favourite[host]]
                if rarer or not _has(offers, host, favourite[host]):
                    favourite[host] = chunk
                for position in range(first_out[host], first_out[host + 1]):
                    if state[target[lanes_out[position]], chunk] < FLYING:
                        wake(lanes_out[position])
            for position in range(first_in[host], first_in[host + 1] if counting else 0):
                feeder = source[lanes_in[position]]
                served[feeder, chunk] += 1
                if not passes_on(feeder, chunk):
                    retire(feeder, chunk)
            missing[chunk] -= in_job[host]
            if in_job[host] and missing[chunk] == 0:
                while oldest < chunks and missing[oldest] == 0:
                    oldest += 1
                for other in range(hosts if counting else 0):
                    retire(other, chunk)

        elif cursor[0] != cursor[1]:
            lane = ring[cursor[0]]
            cursor[0] = 0 if cursor[0] == lanes else cursor[0] + 1
            awake[lane] = False
            if spare[lane] < rate[lane] * 1e-6:
                continue
            sender, host = source[lane], target[lane]
            words, dice = (oldest >> 6, (released + 63) >> 6), dice * 48271 % (2**31 - 1)
            chunk, heeded = -1, 2 * (first_cut[lane + 1] - first_cut[lane]) + 1
            while chunk < 0 and heeded:  # the tightest cuts come first, and are given up last
                heeded //= 2
                cuts = (first_cut[lane], first_cut[lane] + heeded)
                chunk = _rarest(sets, sender, host, cuts, words, favourite[sender], dice)

            needs_room = chunk >= 0 and room[host] >= 0 and passes_on(host, chunk)
            if needs_room and used[host] + size[chunk] + reserve > room[host]:
                blocked[host] = True
                chunk = oldest if _has(offers, sender, oldest) and _has(wants, host, oldest) else -1

            slowest = now
            for position in range(first_in[host], first_in[host + 1] if chunk < 0 else 0):
                rival = lanes_in[position]
                offer = latest[rival]
                if busy[rival] and _has(offers, sender, offer) and state[host, offer] == SENDING:
                    theirs = end[host, offer] + latency[via[host, offer]]
                    if theirs > slowest:
                        slowest, chunk = theirs, offer
            if chunk < 0:
                continue

            span = int(min(np.ceil(size[chunk] / spare[lane]), NEVER))
            late = rules.gridded and now + span + latency[lane] > rules.last_tick
            if late or (busy[lane] and span > rules.longest_span):
                continue
            begin, owner = now, host if rules.backward else sender
            ahead = span + latency[lane] if rules.backward else 0
            if rules.spacing:
                begin = _clear_of(taken, owner, now + ahead, rules.spacing) - ahead
            if state[host, chunk] == SENDING:
                if begin + span + latency[lane] >= slowest or pending > hosts * chunks:
                    continue
                vacate(host, chunk)
            else:
                claim(host, chunk)
                if room[host] >= 0 and passes_on(host, chunk):
                    _add(held, host, chunk)
                    used[host] += size[chunk]
            if rules.spacing:
                taken[owner, (begin + ahead) // rules.spacing] = begin + ahead
            via[host, chunk], state[host, chunk], latest[lane] = lane, SENDING, chunk
            start[host, chunk], end[host, chunk] = begin, begin + span
            busy[lane] += 1
            spare[lane] = spare[lane] - size[chunk] / span if rules.gridded else 0
            pending = push(events, pending, begin + span, host << 32 | chunk)
            for position in range(first_cut[lane], first_cut[lane + 1] if relays[host] else 0):
                _remove(new_to, cuts_entered[position], chunk)
            wake(lane)

        else:
            break  # the lanes do not join every member to every other
    return oldest == chunks and now <= rules.last_tick, via, start, end
