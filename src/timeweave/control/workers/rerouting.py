"""Keeps a schedule's sends, where a new wiring's switches no longer offer some of their routes.

Which detours there are depends on how nodes and links are numbered, so one more host changes them.
"""

from __future__ import annotations

from collections import defaultdict
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

import numpy as np

from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.routes import Route, shared_table
from timeweave.model.schedule import Schedule
from timeweave.verify import verify

SHARES = 4  # into which one path's routes are split, to spread them over others
STRETCHES = 1, 1.05, 1.1, 1.25, 1.5, 2, 3, 4, 8, 16, 64  # of the timetable, until it fits


def on_offered_routes(schedule: Schedule) -> Schedule:
    """Each such route keeps its ports, and takes the path between them with most room.

    That is one over links which the schedule uses anyway, if there is one. Raises InputError if
    there is none at all.
    """
    workload, table = schedule.workload, shared_table(schedule.workload.topology)
    links, offsets = schedule.route_links.tolist(), schedule.route_offsets.tolist()
    routes = [tuple(links[start:end]) for start, end in pairwise(offsets)]
    lost: dict[Route, list[int]] = defaultdict(list)
    for number, route in enumerate(routes):
        if table.route_class(route) is None:
            lost[route[1:-1]].append(number)
    if not lost:
        return schedule
    sizes = schedule.route_bytes
    load, rate = schedule.link_bytes, workload.rate
    unused = load == 0
    for path, numbers in lost.items():
        load[list(path)] -= sizes[numbers].sum()
    for path, numbers in lost.items():
        ends = table.tail[path[0]], table.head[path[-1]]
        offered = [list(other) for other in table.paths(*ends) if rate[list(other)].all()]
        if not offered:
            one, other = (workload.topology.names[end] for end in ends)
            raise InputError(f"the switches offer no route from {one} to {other} over its links")
        for some in (numbers[share::SHARES] for share in range(SHARES)):
            size = sizes[some].sum()
            costs = [(unused[k].any(), ((load[k] + size) / rate[k]).max(), len(k)) for k in offered]
            best = offered[costs.index(min(costs))]
            load[best] += size
            for number in some:
                routes[number] = routes[number][0], *best, routes[number][-1]
    return _slowed_to_fit(
        replace(
            schedule,
            route_offsets=np.cumsum([0, *map(len, routes)]),
            route_links=np.array([link for route in routes for link in route], np.int64),
        )
    )


def _slowed_to_fit(schedule: Schedule) -> Schedule:
    """Or as it is, for the verifier to say what is wrong."""
    for stretch in STRETCHES:
        slowed = replace(
            schedule,
            send_start_ps=(schedule.send_start_ps * float(stretch)).astype(np.int64),
            send_end_ps=(schedule.send_end_ps * float(stretch)).astype(np.int64),
            period_ps=int(schedule.period_ps * stretch),
        )
        with suppress(InvalidSchedule):
            verify(slowed)
            return slowed
    return schedule
