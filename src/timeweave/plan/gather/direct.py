"""Joint paths for one all-gather or reduce-scatter, where its hosts have very many links.

A flood gives each host a few lanes. On rails, or across many pods, those cannot fill all the links,
and the linear program that mends them takes minutes. Sending straight to every host fills them.
"""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.errors import InputError
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import finish_s, parents_of, route_latency_ps
from timeweave.plan.forest.whole import plan_alone
from timeweave.plan.options import Options
from timeweave.verify.bound import transfer_bound

MANY_LINKS, MANY_LINKS_A_HOST = 512, 16  # usable ones, in the part of the cluster that it needs
GOOD_ENOUGH = 1.02  # of what the links, latency and the cost of messages allow
# The same, for agents and with no relay. On simulated rails, such a plan at 1.06 ran at 1.12 of its
# bound, and a flood planned at 1.02 ran at 1.9 or more.
GOOD_FOR_AGENTS = 1.1
PASSABLE = 1.25  # the same, when it is out of time
MOST_HURRIED_LINKS = 4096  # beyond them, even a flood's first lanes take over a second


def has_many_links(workload: Workload) -> bool:
    return int(np.count_nonzero(workload.rate)) >= max(
        MANY_LINKS, MANY_LINKS_A_HOST * len(workload.hosts)
    )


def on_joint_paths(
    workload: Workload, options: Options, certificate: np.ndarray
) -> Schedule | None:
    """None if a pair of its hosts needs a relay."""
    try:
        return replace(plan_alone(workload, options), certificate=certificate)
    except InputError as refusal:
        options.say(f"joint paths were refused, so a slower method follows: {refusal}")
        return None


def needs_no_rival(schedule: Schedule, options: Options) -> bool:
    """Whether a flood would gain too little, or come too late."""
    workload, routes = schedule.workload, (schedule.route_offsets, schedule.route_links)
    flight_s = route_latency_ps(workload.topology, *routes).max() / PS_PER_S
    ideal_s = transfer_bound(workload, schedule.certificate)
    least_s = max(ideal_s, workload.message_cost_s * (len(workload.hosts) - 2)) + 2 * flight_s
    ratio = finish_s(schedule) / least_s
    is_direct = (parents_of(schedule)[0] < 0).all()
    if ratio <= (GOOD_FOR_AGENTS if options.streamed and is_direct else GOOD_ENOUGH):
        return True
    if not options.expired():
        return False
    return bool(ratio <= PASSABLE or np.count_nonzero(workload.rate) > MOST_HURRIED_LINKS)
