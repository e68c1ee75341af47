"""What makes a rule for tokens right for every routing, and a bound that counts each token once.

If domains divide the hosts, a token has one relay in each foreign domain that wants it, and every
other destination has one parent: that relay, or the source. So each destination gets one copy, in
at most two stages of which the first never waits for the second, and in a combine each result
reaches the source once. Any pair of hosts may be an edge of such a tree, so each needs a route.
"""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.verify.bound import flight_bound
from timeweave.verify.columns import insist


def check_rule(workload: Workload) -> None:
    """Call this first: the workload's demand follows from its rule."""
    if (rule := workload.rule) is None:
        return
    names, hosts = workload.topology.names, workload.hosts
    insist(workload.experts is not None, "there is a rule for tokens, but there are no experts")
    assert workload.experts
    insist(len(rule.domains) == len(hosts), "the rule needs one domain for each of the job's hosts")
    for position, first in enumerate(rule.domains):
        insist(
            0 <= first <= position and rule.domains[first] == first,
            f"the domain of {names[hosts[position]]!r} is not named after its first host",
        )
    for host in workload.gateways:
        insist(workload.may_relay[host], f"the rule has {names[host]!r} relay, which it must not")
        insist(
            workload.topology.relay_buffer[host] >= workload.experts.least_buffer_bytes,
            f"the rule has {names[host]!r} relay, but its buffer is too small",
        )
    insist(all(0 <= node < len(names) for node in rule.cut), "the rule's cut has an unknown node")


def check_pairs(schedule: Schedule) -> None:
    workload, count = schedule.workload, len(schedule.workload.hosts)
    served = np.eye(count, dtype=bool)
    served[workload.position[schedule.chunk_origin], workload.position[schedule.chunk_target]] = (
        True
    )
    insist(served.all(), "a pair of hosts has no route")


def leaving_rate(workload: Workload, inside: np.ndarray) -> float:
    topology = workload.topology
    return float(workload.rate[inside[topology.tail] & ~inside[topology.head]].sum())


def expected_s(workload: Workload, inside: np.ndarray) -> float:
    """How long the distinct tokens take to leave these nodes, if experts are equally popular."""
    assert workload.experts
    experts, ranks = workload.experts, np.array(workload.ranks)
    held = int(ranks[inside[list(workload.hosts)]].sum())
    if held in (0, ranks.sum()):
        return 0.0
    rate = leaving_rate(workload, inside)
    insist(rate > 0, "no usable link crosses the rule's cut")
    tokens = held * experts.tokens * experts.chance(1 - held / ranks.sum())
    return float(tokens * experts.token_bytes / rate)


def expected_bound(workload: Workload) -> float:
    """Seconds that no dispatch can beat on average: by any host's ports, or by the rule's cut."""
    assert workload.experts
    experts, ranks = workload.experts, np.array(workload.ranks)
    total = int(ranks.sum())
    leaving = [count * experts.chance(1 - count / total) for count in workload.ranks]
    entering = [(total - count) * experts.chance(count / total) for count in workload.ranks]
    ports_s = np.array([leaving, entering]) / _port_rates(workload)[:, list(workload.hosts)]
    cut = workload.rule.cut if workload.rule else ()
    inside = np.isin(np.arange(len(workload.topology.names)), cut)
    return max(
        float(ports_s.max()) * experts.tokens * experts.token_bytes,
        expected_s(workload, inside),
        flight_bound(workload),
    )


def token_bound(
    workload: Workload,
    cuts: Iterable[np.ndarray],
    sources: np.ndarray,
    targets: np.ndarray,
    combine: bool = False,
) -> float:
    """Seconds for each byte of a token, that no dispatch of this routing can beat.

    Token i starts on the topology's host `sources[i]`, and is wanted on `targets[i]`; its source
    stands for no host. Each token must cross a host's ports, or a cut, once if any copy of it must.
    In a `combine` one sum must cross the other way.
    """
    count = len(workload.in_job)
    ordered = np.sort(targets, axis=1)
    distinct = ordered != sources[:, None]
    distinct[:, 1:] &= ordered[:, 1:] != ordered[:, :-1]
    leaving = np.bincount(sources[distinct.any(axis=1)], minlength=count)
    crossing = np.array([leaving, np.bincount(ordered[distinct], minlength=count)])
    ports = _port_rates(workload)[:: -1 if combine else 1]
    times = list(crossing[crossing > 0] / ports[crossing > 0])
    for inside in cuts:
        if tokens := np.count_nonzero(inside[sources] & ~inside[targets].all(axis=1)):
            times.append(tokens / leaving_rate(workload, inside != combine))
    return float(max(times, default=0.0))


def _port_rates(workload: Workload) -> np.ndarray:
    """Out of each host, and into it."""
    topology, nodes = workload.topology, len(workload.topology.names)
    rates = [np.bincount(end, workload.rate, nodes) for end in (topology.tail, topology.head)]
    return np.array(rates)[:, : len(topology.hosts)]
