"""The agents' account of a slow step, with what the leader knows of its schedule and links."""

from __future__ import annotations

import asyncio
import time
from math import inf

import numpy as np
from msgspec.structs import asdict

from timeweave.control.groups.membership.generations import ranks_of
from timeweave.control.groups.metrics.slowness import CURRENT_S, LATELY_S
from timeweave.control.leader import Leader
from timeweave.control.state.records import Plan
from timeweave.model.topology import PS_PER_S, Topology
from timeweave.remote.connection import Refused
from timeweave.remote.health import JobLosses, Lost
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, Why

HEARTBEAT_SLACK_S = 0.5
SLOW = 0.95
LONG_ROUND_TRIP_S = 200e-6  # at 100 Gb/s, most of a default socket buffer is then in flight


async def explain(leader: Leader, job: str, step: int | None, since_s: float) -> dict[str, object]:
    await asyncio.sleep(HEARTBEAT_EVERY_S + HEARTBEAT_SLACK_S)  # the step may just have ended
    waits, slowness = leader.waits(job), leader.telemetry.slowness
    try:
        losses = _losses(leader, job := slowness.latest_job(job), since_s)
        # While a host is sick, an older step would only tell of something else.
        chain = slowness.why(job, step, CURRENT_S if losses.sick else min(since_s, LATELY_S))
    except Refused:
        if step is None and (losses := _losses(leader, job, since_s)).lost:
            return {"waits": waits, "job": losses}
        if waits:
            return {"waits": waits}
        raise
    for why, earlier in zip(chain, [*chain[1:], None], strict=True):
        why.earlier = earlier
        _add_circumstances(why, leader)
    for record in await leader.rendezvous.running_launches():
        if record.membership.job == job:
            losses.missing += sorted(
                {*range(record.launch_size)} - ranks_of(record.membership.members)
            )
    return asdict(chain[0]) | {"waits": waits, "job": losses}


def _losses(leader: Leader, job: str, since_s: float) -> JobLosses:
    losses, now_s = leader.health.losses(job, since_s), time.monotonic()
    if totals := leader.telemetry.totals.jobs.get(job):
        lost_s, ended_s = totals.lost["failure"].since(now_s - since_s)
        losses.lost += [Lost("failure", lost_s, ago_s=now_s - ended_s)] * (lost_s > 0)
    losses.lost.sort(key=lambda it: -it.lost_s)
    return losses


def _add_circumstances(why: Why, leader: Leader) -> None:
    wiring = leader.cluster.topology.wiring
    plans = leader.planning.assignments.plans_with(why.step.version)
    if plan := next((plan for plan in plans if plan.facts.wiring == wiring), None):
        _add_links(why, plan, leader)
        _add_bottleneck(why, plan, leader)
        _add_wiring(why, plan, leader)
        why.fallback, why.rivals = plan.facts.fallback, _rivals(why, plan, leader)
    else:
        why.slow_links, why.unplanned = why.step.slow_links, list(why.step.slow_links)
    cluster = leader.cluster
    slow = {cluster.topology.link_name(link) for link, it in cluster.measured.items() if it < SLOW}
    why.healed = healed_links(why, slow)
    why.twins = leader.twins(sorted(why.slow_links, key=why.slow_links.__getitem__))


def healed_links(why: Why, rated_slow: set[str]) -> list[str]:
    """Those that are slow neither for the controllers nor in the group's latest steps on record."""
    still = rated_slow | why.step.slow_links.keys() - why.healed
    return [name for name in why.slow_links if name not in still]


def _add_bottleneck(why: Why, plan: Plan, leader: Leader) -> None:
    """A step that is planned for a slow link keeps to its plan, and is slow all the same."""
    links, busy = plan.facts.load
    if plan.basis and len(links):
        repaired = busy * plan.basis.factors[links].clip(max=1)
        name = leader.cluster.topology.link_name(int(links[np.argmax(busy - repaired)]))
        if repaired.max() < SLOW * busy.max() and name in why.slow_links:
            why.bottleneck, why.bottleneck_share = name, float(1 - repaired.max() / busy.max())


def _add_wiring(why: Why, plan: Plan, leader: Leader) -> None:
    """What the topology and the agents' obstacles say of a step that no rate explains."""
    topology, used = leader.cluster.topology, plan.facts.used
    if not len(used):
        return
    links, busy = plan.facts.load
    busiest = set(links[busy >= SLOW * busy.max(initial=0)].tolist())
    for link in used[topology.bond[used] > 1].tolist():
        if (name := topology.link_name(link)) in why.slow_links or link in busiest:
            why.bonds[name] = int(topology.bond[link])
    nodes = np.unique(topology.tail[used])
    senders = [topology.names[node] for node in nodes[nodes < len(topology.hosts)].tolist()]
    why.losses = {host: why.losses[host] for host in senders if host in why.losses}
    if why.lossy_links:
        names = set(map(topology.link_name, used.tolist()))
        why.lossy_links = {name: it for name, it in why.lossy_links.items() if name in names}
    if why.losses:
        worst = topology.index[max(why.losses, key=why.losses.__getitem__)]
        why.losing_ports = list(
            map(topology.link_name, used[topology.tail[used] == worst].tolist())
        )
    obstacles = leader.telemetry.obstacles(senders)
    why.shared_ports = [each.node for each in obstacles if each.kind == "shared-port"]
    longest = int(used[topology.latency_ps[used].argmax()])
    if (round_trip_s := 2 * int(topology.latency_ps[longest]) / PS_PER_S) >= LONG_ROUND_TRIP_S:
        why.long_link = topology.link_name(longest), round_trip_s
    dead = leader.cluster.factors == 0
    dead[used] |= [why.slow_links.get(topology.link_name(link)) == 0 for link in used.tolist()]
    why.dead_switches = dead_switches(topology, dead)


def dead_switches(topology: Topology, dead: np.ndarray) -> list[str]:
    """Those of which several cables are dead, one way or both, and more than are not."""
    ends, count = topology.tail.reshape(-1, 2), len(topology.names)
    lost = np.bincount(ends[dead.reshape(-1, 2).any(axis=1)].ravel(), minlength=count)
    found = np.flatnonzero((lost > 1) & (2 * lost > np.bincount(topology.tail, minlength=count)))
    return [topology.names[node] for node in found.tolist() if node >= len(topology.hosts)]


def _add_links(why: Why, plan: Plan, leader: Leader) -> None:
    """The coordinator knew of a slow link during the step, and the controllers hear soon after."""
    topology, now, used = leader.cluster.topology, leader.cluster.factors, plan.facts.used
    planned = plan.basis.factors if plan.basis else np.ones(len(now))
    met = why.step.slow_links
    for link in used.tolist():
        name = topology.link_name(link)
        factor = met.get(name, min(now[link], planned[link]))
        if name not in met and (leader.cluster.rated_s_ago(link) or inf) < why.ago_s - CURRENT_S:
            factor = planned[link]  # it slowed long after this step
        if factor < SLOW * planned[link]:
            why.unplanned.append(name)
        if factor < SLOW * max(planned[link], 1):
            why.slow_links[name] = float(factor)
    if plan.basis:  # it may do without a link altogether
        avoided = (now < SLOW) & (planned < SLOW) & (plan.basis.shares > 0)
        for link in np.flatnonzero(avoided).tolist():
            why.slow_links.setdefault(topology.link_name(link), float(now[link]))


def _rivals(why: Why, plan: Plan, leader: Leader) -> list[str]:
    assignments, used = leader.planning.assignments, set(plan.facts.used.tolist())
    own = {why.step.job, plan.job}
    needs = (need for need in assignments.needs.values() if need.groups and need.job not in own)
    return sorted({need.job for need in needs if not used.isdisjoint(need.links.tolist())})
