"""Plan calls that no period suits: balance one flow, then plan each on its share.

Joint paths pass bytes on by repeating a period. This serves where that is ruled out: by a fixed
grid, a message cost, tiny relay buffers or the exact solver.

A call's share of a link is its part of that link's load in the joint flow. So every call could end
when the busiest link does, and links with room to spare leave each of them some slack.
"""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from threading import Event
from typing import NamedTuple

import msgspec
import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import naming, require
from timeweave.model.experts import Rule
from timeweave.model.limits import MIN_GBPS
from timeweave.model.mix import Mix, MixSchedule
from timeweave.model.part import Part
from timeweave.model.schedule import Schedule
from timeweave.model.share import share_of
from timeweave.model.topology import BYTES_PER_S_PER_GBPS
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.plan import api
from timeweave.plan.alltoall.flow import best_flow
from timeweave.plan.mix.prices import merged, price_mix
from timeweave.plan.nearby import serving_part
from timeweave.plan.options import Options

LEAST_SHARE = 1e-4  # of a link that a call uses at all, over the number of calls
EVEN_PARTS = 0.0, 0.25, 1.0  # tried in turn, until every call has a schedule
MARGIN = 2  # an uneven share can take so much longer to plan on than an even one
GOOD_ENOUGH = 1.02  # of the joint flow's time; a call that ends by then gets no further search


class _Loads(NamedTuple):
    """By workload, its bytes on each link and in each relay, in the joint flow."""

    carried: np.ndarray
    held: np.ndarray
    time_s: float

    @classmethod
    def none(cls, mix: Mix) -> _Loads:
        calls = len(mix.workloads)
        return cls(np.zeros((calls, len(mix.rate))), np.zeros((calls, len(mix.topology.hosts))), 0)


def plan_on_shares(mix: Mix, options: Options, may_give_up: bool = False) -> MixSchedule:
    """Each schedule is verified on its share, but the shares are not yet added up.

    With `may_give_up`, it raises InputError at the deadline instead of hurrying to the end.
    """

    def keep_time() -> None:
        require(not (may_give_up and options.expired()), "the time limit was reached")

    def planned(even: float) -> MixSchedule:
        schedules = []
        keep_time()
        for schedule in _plan_shares(mix, _shares(mix, loads, even), loads.time_s, owed_s, options):
            schedules.append(schedule)
            if len(schedules) < len(mix.calls):
                keep_time()
        return MixSchedule(mix, tuple(schedules), price)

    owed_s = _owed_s(mix, options)
    price, pairs = price_mix(mix, options.leaving(owed_s[0], share=0.25))
    loads = _Loads.none(mix)
    keep_time()
    with suppress(InputError):  # a chain may need a relay that trees can do without
        loads = _loads(mix, pairs, options.leaving(owed_s[0], share=0.25)) if pairs else loads
    # The flow is a guess at each call's trees, which may need links or relays that it left idle.
    for even in EVEN_PARTS[:-1] if loads.time_s else ():
        with suppress(InputError):
            return planned(even)
    return planned(EVEN_PARTS[-1])


def _owed_s(mix: Mix, options: Options) -> np.ndarray:
    """For each call, about how long it and all later ones take to get any schedule at all.

    One call of each kind is timed, twice, since the first try may have to load code. It gets whole
    buffers, since an even part of those can take far longer to plan for than any real share.
    """
    if options.deadline is None:
        return np.zeros(len(mix.calls))
    at_once, count = replace(options, deadline=-np.inf, cut_short=Event()), len(mix.workloads)
    samples = {call.kind: call.workload for call in mix.calls if not call.workload.moves_nothing}
    took_s: dict[str, float] = {}
    for kind, workload in 2 * list(samples.items()):
        if (began_s := time.monotonic()) < options.deadline:
            with suppress(InputError):
                even = _on_share(workload, mix.rate / count, mix.topology.relay_buffer)
                _plan_call(even, replace(at_once, progress=api.NO_OPTIONS.progress), 0)
            took_s[kind] = MARGIN * (time.monotonic() - began_s)
    return np.cumsum([took_s.get(call.kind, 0.0) for call in reversed(mix.calls)])[::-1]


def _plan_shares(
    mix: Mix, shares: Iterator[Workload], time_s: float, owed_s: np.ndarray, options: Options
) -> Iterator[Schedule]:
    for done, call in enumerate(mix.calls):
        options.progress("groups", done / len(mix.calls))
        own = options.leaving(owed_s[done], share=1 / (len(mix.calls) - done))
        share = call.workload if call.workload.moves_nothing else next(shares)
        with naming(call.name):
            schedule = _plan_call(share, replace(own, progress=api.NO_OPTIONS.progress), time_s)
        workload = replace(call.workload, topology=share_of(schedule, mix.topology))
        yield replace(schedule, workload=workload)


def _plan_call(workload: Workload, options: Options, time_s: float) -> Schedule:
    contest = api.Contest(check_workload(workload), options)
    if not workload.moves_nothing and not options.exact:
        contest.enter(lambda: api.plan_on_grid(workload, options))
    if contest.finish_s > GOOD_ENOUGH * time_s:
        contest.enter(lambda: api.plan(workload, options)[0])
    return contest.winner()[0]


def _loads(mix: Mix, pairs: list[Workload], options: Options) -> _Loads:
    carried, held, _ = _Loads.none(mix)
    together = serving_part(merged(pairs))
    part, count = together.topology, len(together.in_job)
    nodes = np.array(part.nodes[:count]) if isinstance(part, Part) else np.arange(count)
    links = part.whole_link if isinstance(part, Part) else np.arange(len(mix.rate))
    flow, _ = best_flow(together, options)
    for row, (each, workload) in enumerate(zip(pairs, mix.workloads, strict=True)):
        demand, seats = np.zeros((count, count), np.int64), np.searchsorted(nodes, each.hosts)
        demand[np.ix_(seats, seats)] = each.traffic
        carried[row, links], held[row, nodes] = np.split(
            flow.router.load_of(demand, flow.price), [len(links)]
        )
        if workload.collective == "reduce-scatter":  # its own hosts hold partial sums
            held[row, list(each.hosts)] += each.traffic.sum(axis=0)
    return _Loads(carried, held, flow.time_s)


def _shares(mix: Mix, loads: _Loads, even: float) -> Iterator[Workload]:
    """Each workload on its share of the topology. An `even` part of it all goes to all alike."""
    carried, held = _divided(loads.carried), _divided(loads.held + ~loads.held.any(axis=0))
    rates, rooms = ((1 - even) * it + even / max(len(it), 1) for it in (carried, held))
    rooms = rooms * mix.topology.relay_buffer * (1 - 1e-9)
    return map(_on_share, mix.workloads, rates * mix.rate, rooms.astype(np.int64))


def _divided(load: np.ndarray) -> np.ndarray:
    """Each row's share of each column."""
    weight = load + (load > 0) * load.sum(axis=0) * LEAST_SHARE / max(len(load), 1)
    return weight / np.where(weight.any(axis=0), weight.sum(axis=0), 1)


def _on_share(workload: Workload, rate: np.ndarray, room: np.ndarray) -> Workload:
    topology, unused = workload.topology, rate < 2 * MIN_GBPS * BYTES_PER_S_PER_GBPS
    hosts = tuple(
        msgspec.structs.replace(host, relay_buffer_bytes=size)
        for host, size in zip(topology.hosts, room.tolist(), strict=True)
    )
    share = replace(topology.with_rates(np.where(unused, topology.rate, rate)), hosts=hosts)
    if workload.experts:  # the shares are for the bytes of these domains, so no others are tried
        workload = replace(workload, rule=Rule(workload.domains))
    return replace(workload, topology=share, avoid_links=tuple(np.flatnonzero(unused).tolist()))
