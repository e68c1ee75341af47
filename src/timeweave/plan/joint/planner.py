"""The joint planner's stages, in order: trees, ways, flow, times."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import combinations

import numpy as np

from timeweave.model.documents import require
from timeweave.model.limits import MAX_TIME_PS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.joint import tuning
from timeweave.plan.joint.balance import Pairs, balance
from timeweave.plan.joint.timing import Sends
from timeweave.plan.joint.trees import Shape, Trees, trees_of
from timeweave.plan.joint.ways import ways_between
from timeweave.plan.options import Options
from timeweave.plan.place.bottlenecks import tiers


def plan_jointly(
    workloads: Sequence[Workload], options: Options
) -> tuple[list[Schedule], np.ndarray]:
    """A schedule for each on its `Share`, not yet verified, and each link's fill from 0 to 1.

    The workloads share a topology and its usable links, and all move something. Raises InputError
    if they are too wide, or if two hosts of one have no route without a relay.
    """
    pairs = sum(len(each.hosts) ** 2 for each in workloads)
    require(pairs <= tuning.MOST_PAIRS, "the groups are too wide to give every pair its routes")
    *deeper, direct = _forests(workloads, options)
    for aim_s, forest in deeper:
        schedules, fill = _plan_forest(forest, aim_s, options)
        room = sum(each.workload.topology.relay_buffer for each in schedules)
        if np.all(room <= workloads[0].topology.relay_buffer):
            return schedules, fill
    return _plan_forest(direct[1], direct[0], options)


def _forests(workloads: Sequence[Workload], options: Options) -> list[tuple[float, list[Trees]]]:
    """Trees for all calls, with the time of their tightest cut: the best first, the direct last."""
    shared, topology = workloads[0], workloads[0].topology
    levels = list(tiers(shared))[::-1]
    cuts = [np.arange(len(topology.names)), *levels]
    port_rate = np.bincount(topology.tail, shared.rate, len(topology.names)).clip(min=1e-9)
    found: list[tuple[float, list[Trees]]] = []

    def improves(shape: Shape) -> bool:
        forest = [trees_of(each, shape, port_rate, options) for each in workloads]
        time_s = float(max(_cut_times_s(forest, part).max() for part in cuts))
        fits = options.epochs is None or all(each.stages <= options.epochs for each in forest)
        if better := not found or (fits and time_s * tuning.DEEPER_GAIN < found[0][0]):
            found.insert(0, (time_s, forest))
        return better

    shapes = (Shape(chosen, port_rate < 0) for chosen in _choices(workloads, levels))
    *_, best = filter(improves, shapes)
    ports_s = _cut_times_s(found[0][1], cuts[0])
    if ports_s.max() * tuning.DEEPER_GAIN > found[0][0]:
        improves(best._replace(slow=ports_s > tuning.SLOW * ports_s.max()))
    return found


def _choices(
    workloads: Sequence[Workload], levels: list[np.ndarray]
) -> Iterator[Sequence[np.ndarray]]:
    """No envoys; then envoys at one tier, and at two, of those that split some group unevenly."""
    groups = [list(each.hosts) for each in workloads if each.collective != "all-to-all"]
    useful = [
        level
        for level in levels
        if any(1 < len(set(level[hosts].tolist())) < len(hosts) for hosts in groups)
    ]
    for count in range(3):
        yield from combinations(useful, count)


def _joined(forest: list[Trees]) -> tuple[np.ndarray, ...]:
    """The source, target and bytes of all calls' pairs."""
    columns = ((each.pair_source, each.pair_target, each.pair_bytes) for each in forest)
    return tuple(map(np.concatenate, zip(*columns, strict=True)))


def _cut_times_s(forest: list[Trees], part: np.ndarray) -> np.ndarray:
    """How long the links out of, or into, each host, rack or pod need for these pairs."""
    topology, rate = forest[0].workload.topology, forest[0].workload.rate
    source, target, size = _joined(forest)
    crossing, times_s = size * (part[source] != part[target]), []
    between = rate * (part[topology.tail] != part[topology.head])
    for host, end in (source, topology.tail), (target, topology.head):
        supply = np.bincount(part[end], between, len(part))
        need = np.bincount(part[host], crossing, len(part))
        times_s.append(need / np.where(supply > 0, supply, np.inf))
    return np.maximum(*times_s)


def _pairs(forest: list[Trees], size: np.ndarray) -> Pairs:
    """Where counts vary, a pair starts spread over its ports, since any pair may be the hot one."""
    topology, rate = forest[0].workload.topology, forest[0].workload.rate
    ports, rows = np.bincount(topology.tail[rate > 0], minlength=len(topology.hosts)), []
    for trees in forest:
        hosts, varying = list(trees.workload.hosts), trees.workload.varying
        varying &= trees.workload.collective == "all-to-all"
        own, most = int(ports[hosts].max()), tuning.SPREAD_SLOTS
        wanted = max(tuning.FIRST_SLOTS, min(own, most) * varying)
        allowed = most * own * len(hosts) // len(trees.pair_source)
        rows.append((trees.grains, max(min(wanted, allowed, trees.grains), 1), varying))
    counts = [len(trees.pair_source) for trees in forest]
    grains, slots, varies = (np.repeat(column, counts) for column in zip(*rows, strict=True))
    return Pairs(size / grains, grains, slots, varies)


def _with_affordable_grains(trees: Trees, time_s: float) -> Trees:
    """Each grain of a shard may be a message to every host, but too few cannot fill the links.

    The two losses are equal at the number chosen.
    """
    workload = trees.workload
    if not workload.message_cost_s or workload.collective == "all-to-all":
        return trees
    thin = np.quantile(workload.rate[workload.rate > 0], 0.25)
    links = trees.stream_bytes.sum() / time_s / thin  # that one host's bytes must fill
    grains = np.sqrt(links * time_s / workload.message_cost_s) / (len(workload.hosts) - 1)
    return replace(trees, grains=int(np.clip(np.rint(grains), 1, trees.grains)))


def _plan_forest(
    forest: list[Trees], aim_s: float, options: Options
) -> tuple[list[Schedule], np.ndarray]:
    if not options.chunks:
        forest = [_with_affordable_grains(trees, aim_s) for trees in forest]
    shared, (source, target, size) = forest[0].workload, _joined(forest)
    ways = ways_between(shared, source, target)
    flow = balance(ways, _pairs(forest, size), shared.rate, aim_s, options)
    firsts = np.cumsum([len(trees.pair_source) for trees in forest])[:-1]
    parts = zip(forest, np.split(flow.routes, firsts), np.split(flow.grains, firsts), strict=True)
    calls, load = [Sends(*part, options) for part in parts], np.zeros(len(shared.rate))
    for call in calls:
        load[call.period_bytes.at] += call.period_bytes.values * call.trees.periods
    busy_s = load / np.where(shared.rate > 0, shared.rate, np.inf)
    time_s = float(busy_s.max())
    too_long = f"it would take {time_s:.3g} s, too long for a schedule"
    require(time_s < MAX_TIME_PS / PS_PER_S / 8, too_long)
    return [call.schedule(time_s) for call in calls], busy_s / time_s
