"""Which division into domains is fastest, if any beats one copy a host."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.model.experts import Rule
from timeweave.model.workload import Workload
from timeweave.plan.alltoall import bound_prices
from timeweave.plan.experts.cuts import cuts_around
from timeweave.plan.experts.domains import candidates
from timeweave.plan.options import Options
from timeweave.verify.bound import flight_bound, transfer_bound
from timeweave.verify.experts import expected_bound, expected_s

LEAST_GAIN = 1.05  # below it a second stage is not worth its longer tail
MOST_LOSS = 1.1  # on idle links, for a gain on busy ones
RELAY_MESSAGES = 20  # what a second stage adds: a step waits for the last relay to wake


def with_rule(workload: Workload, options: Options) -> Workload:
    """The workload with its best rule.

    A group's neighbours usually run the same layer at the same time, and it cannot see them. So
    each rule is timed twice: with the links to itself, and with only its share of the fabric.
    """
    direct = tuple(range(len(workload.hosts)))
    scenes = [workload] + [each for each in [_crowded(workload)] if each is not workload]
    prices = [bound_prices(scene, options) for scene in scenes]
    divisions = _divisions(workload, prices[-1])

    flight_s = flight_bound(workload)
    direct_s = np.array(list(map(transfer_bound, scenes, prices))) + flight_s
    best, best_s = direct, direct_s.sum() / LEAST_GAIN
    for domains in divisions:
        if options.expired() and best != direct:
            break
        ruled = [replace(scene, rule=Rule(domains)) for scene in scenes]
        times_s = np.array([transfer_bound(each, bound_prices(each, options)) for each in ruled])
        times_s += flight_s + _second_stage_s(workload, domains)
        if times_s.sum() < best_s and times_s[0] < MOST_LOSS * direct_s[0]:
            best, best_s = domains, times_s.sum()

    cuts = cuts_around(workload, divisions)
    cut = max(cuts, key=lambda cut: expected_s(workload, cut), default=np.zeros(0, bool))
    return replace(workload, rule=Rule(best, tuple(np.flatnonzero(cut).tolist())))


def likely_cuts(workload: Workload) -> list[np.ndarray]:
    """The cuts to bound a routing with."""
    return cuts_around(workload, _divisions(workload, bound_prices(workload, Options())))


def tokens_bound_s(workload: Workload) -> float:
    """Seconds that no rule can beat on average."""
    return max(
        [expected_bound(workload), *(expected_s(workload, c) for c in likely_cuts(workload))]
    )


def _divisions(workload: Workload, congestion: np.ndarray) -> list[tuple[int, ...]]:
    """By the time that a byte takes on each link, and by the prices of the links that are full."""
    topology, usable = workload.topology, workload.rate > 0
    byte_s = usable / np.where(usable, workload.rate, 1)
    prices = [byte_s, congestion]
    cables = np.maximum(topology.tail, topology.head) < len(topology.hosts)
    if cables.any() and topology.switches:  # a spare cable must not take its host out of a rack
        prices.append(np.where(cables, byte_s.sum(), byte_s))
    return candidates(workload, prices)


def _crowded(workload: Workload) -> Workload:
    """Links between switches shared with the other ranks that are plugged into the job's."""
    topology, count = workload.topology, len(workload.in_job)
    ports = (topology.tail < count) & (topology.head >= count)
    host, switch = topology.tail[ports], topology.head[ports]
    near = np.union1d(host[np.isin(switch, switch[workload.in_job[host]])], workload.hosts)
    share = sum(workload.ranks) / max(sum(topology.hosts[each].ranks for each in near), 1)
    trunks = (topology.tail >= count) & (topology.head >= count)
    if share >= 1 or not trunks.any():
        return workload
    return replace(
        workload, topology=topology.with_rates(topology.rate * np.where(trunks, share, 1))
    )


def _second_stage_s(workload: Workload, domains: tuple[int, ...]) -> float:
    """The last token is stored at its relay, and then crosses its domain."""
    assert workload.experts
    members = np.array(workload.hosts)[np.array(domains) == np.bincount(domains).argmax()]
    inner = replace(workload, hosts=tuple(members.tolist()), ranks=(1,) * len(members))
    rate = workload.rate[np.isin(workload.topology.tail, members)].max()
    return (
        flight_bound(inner)
        + workload.experts.token_bytes / rate
        + RELAY_MESSAGES * workload.message_cost_s
    )
