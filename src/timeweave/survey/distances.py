"""Finds the cables that are far longer than stated, such as those between two buildings.

A flow's *excess* is its round trip beyond the stated one, less the least of all flows, which is the
hosts' own time. A cable is long if every flow across it has much excess. Of several that the same
flows cross, it is taken to be the one that most cross, and then the one farthest from the hosts.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping
from math import inf

from timeweave.model.topology import PS_PER_S, Topology
from timeweave.survey.cabling import Bundle, Way
from timeweave.survey.courses import Course

LONG_TRIP_S = 400e-6  # a handshake that Python times may be out by half of this
LONG_TIMES = 4  # the quickest flow's round trip, so that a higher tier passes for no long cable
LEAST_FLOWS = 4  # fewer may all have been timed by a busy agent
ONE_FLOW_BYTES = 1 << 20  # with more in flight, TCP's window may be what holds a flow back


def unstated_latencies_s(ways: Mapping[Course, Way], stated: Topology) -> dict[int, float]:
    """The true latency of each such cable. `stated` must be slowed as the cluster is."""
    latency_s = defaultdict(float, enumerate((stated.latency_ps[::2] / PS_PER_S).tolist()))
    trips_s = {c: c.trail.round_trip_s for c in ways if c.trail and c.trail.round_trip_s}
    least_s = max(LONG_TRIP_S, LONG_TIMES * min(trips_s.values(), default=0))
    found: dict[int, float] = {}
    while trips_s:
        excess_s = {
            course: trip_s - 2 * sum(latency_s[hop[0] >> 1] for hop in ways[course])
            for course, trip_s in trips_s.items()
        }
        own_s = max(min(excess_s.values()), 0)
        crossings: dict[Bundle, list[float]] = defaultdict(list)
        depth: dict[Bundle, int] = {}
        for course in trips_s:
            for place, hop in enumerate(way := ways[course]):
                cables = tuple(sorted(link >> 1 for link in hop))
                crossings[cables].append(excess_s[course] - own_s)
                depth[cables] = min(place, len(way) - 1 - place)
        long = [
            cables
            for cables, each_s in crossings.items()
            if len(each_s) >= LEAST_FLOWS and min(each_s) > max(least_s, 2 * latency_s[cables[0]])
        ]
        if not (long := [cables for cables in long if cables[0] not in found]):
            break
        cables = max(long, key=lambda each: (len(crossings[each]), depth[each]))
        found |= dict.fromkeys(cables, latency_s[cables[0]] + min(crossings[cables]) / 2)
        latency_s |= found
    return found


def too_long_to_fill(latencies_s: Mapping[int, float], stated: Topology) -> set[int]:
    """The cables across which a flow's rate may be its window's. A new one's rate is not known."""
    trips_s = dict(enumerate((2 * stated.latency_ps[::2] / PS_PER_S).tolist()))
    trips_s |= {cable: 2 * latency_s for cable, latency_s in latencies_s.items()}
    rates = dict(enumerate(stated.wire_rate[::2].tolist()))
    return {
        cable
        for cable, trip_s in trips_s.items()
        if trip_s > LONG_TRIP_S and trip_s * rates.get(cable, inf) > ONE_FLOW_BYTES
    }
