"""The verifier's naive twin: play the sends one by one, byte by byte, in exact arithmetic."""

from __future__ import annotations

from collections import Counter, namedtuple
from fractions import Fraction
from itertools import pairwise

import numpy as np

from timeweave.model.routes import RouteTable
from timeweave.model.schedule import Schedule

Send = namedtuple("Send", "chunk size route links source destination start end arrival")


def replay(schedule: Schedule) -> dict[str, float] | None:
    """The schedule's figures, or None if it breaks a rule."""
    try:
        chunks, sends = _chunks(schedule), _sends(schedule)
        holds = [
            hold
            for number, chunk in enumerate(chunks)
            for hold in _play(schedule, *chunk, [send for send in sends if send.chunk == number])
        ]
        return _figures(schedule, sends, holds)
    except AssertionError:
        return None


def _chunks(s: Schedule) -> list[tuple[int, int]]:
    columns = (s.chunk_origin, s.chunk_target, s.chunk_offset, s.chunk_bytes)
    covered, wanted = Counter(), Counter()
    for origin, target, offset, size in zip(*(c.tolist() for c in columns), strict=True):
        assert 0 < size < 10**4
        covered.update((origin, target, byte) for byte in range(offset, offset + size))
    for stream, length in np.ndenumerate(s.workload.demand):
        ends = {"all-gather": (*stream, -1), "reduce-scatter": (-1, *stream)}
        wanted.update((*ends.get(s.workload.collective, stream), byte) for byte in range(length))
    assert covered == wanted
    return list(zip(s.chunk_origin.tolist(), s.chunk_target.tolist(), strict=True))


def _sends(s: Schedule) -> list[Send]:
    topology, offsets = s.workload.topology, s.route_offsets.tolist()
    table, hosts = RouteTable(topology), range(len(topology.hosts))
    offered = {route: (a, b) for a in hosts for b in hosts for route in table.routes(a, b)}
    assert offsets == sorted(offsets) and (offsets[0], offsets[-1]) == (0, len(s.route_links))
    routes = [tuple(s.route_links[first:stop].tolist()) for first, stop in pairwise(offsets)]
    assert all(r in offered and set(r).isdisjoint(s.workload.avoid_links) for r in routes)
    sends = []
    columns = (s.send_chunk, s.send_route, s.send_start_ps, s.send_end_ps)
    for chunk, route, start, end in zip(*(c.tolist() for c in columns), strict=True):
        assert 0 <= chunk < len(s.chunk_bytes) and 0 <= route < len(routes)
        assert 0 <= start < end < 2**62
        links, size = routes[route], int(s.chunk_bytes[chunk])
        arrival = end + sum(int(topology.latency_ps[link]) for link in links)
        sends.append(Send(chunk, size, route, links, *offered[links], start, end, arrival))
    return sorted(sends, key=lambda send: send.start)


def _play(s: Schedule, origin: int, target: int, sends: list[Send]) -> list[tuple]:
    """Move one chunk. Returns (host, start, end, bytes) for each stay in a relay buffer."""
    members, holds = set(s.workload.hosts), []
    needed = members - {origin} if target < 0 else {target}
    carried: dict[Send, Counter] = {}

    def value(host: int, now: float) -> Counter:
        own = Counter([host] if host == origin or (origin < 0 and host in members) else [])
        return sum(
            (v for k, v in carried.items() if k.destination == host and k.arrival <= now), own
        )

    assert len(set(sends)) == len(sends)
    for send in sends:
        carried[send] = value(send.source, send.start)
        assert carried[send]
    for host in range(len(s.workload.in_job)):
        ins = [send for send in sends if send.destination == host]
        outs = [send for send in sends if send.source == host]
        if host in needed:
            assert value(host, np.inf) == Counter(members if origin < 0 else [origin])
        if origin < 0 and host != target:
            assert [carried[send] for send in outs] == [value(host, np.inf)] * bool(
                value(host, np.inf)
            )
        elif origin < 0:
            assert not outs
        else:
            assert len(ins) <= (host != origin) and (outs or host in needed or not ins)
        if ins and outs:
            assert host not in s.workload.no_relay
            if host not in needed:
                holds.append((host, ins[0].start, max(send.end for send in outs), ins[0].size))
    return holds


def _figures(s: Schedule, sends: list[Send], holds: list[tuple]) -> dict[str, float]:
    topology, fullest, widest = s.workload.topology, 0, 0
    hosts = len(topology.hosts)
    for now in {send.start for send in sends}:
        active = [send for send in sends if send.start <= now < send.end]
        for link in {link for send in active for link in send.links}:
            users = [send for send in active if link in send.links]
            load = sum(Fraction(send.size * 10**12, send.end - send.start) for send in users)
            assert load <= topology.rate[link] * (1 + 1e-6)
            if min(topology.tail[link], topology.head[link]) < hosts:
                widest = max(widest, len({send.route for send in users}))
        for host in {hold[0] for hold in holds}:
            held = sum(size for h, start, end, size in holds if h == host and start <= now < end)
            assert held <= topology.relay_buffer[host]
            fullest = max(fullest, held)
    for host in range(hosts):
        starts = [send.start for send in sends if send.source == host]
        assert all(b - a >= round(s.workload.message_cost_s * 1e12) for a, b in pairwise(starts))
    return {
        "finish_s": max(send.arrival for send in sends) / 10**12,
        "relay_peak_bytes": fullest,
        "routes_at_once_per_port": widest,
    }
