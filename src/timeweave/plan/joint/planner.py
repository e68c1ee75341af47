"""The joint planner's stages, in order: trees, ways, flow, times."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import combinations
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from timeweave.model.documents import require
from timeweave.model.limits import MAX_TIME_PS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S, Topology
from timeweave.model.workload import Workload
from timeweave.plan.build import busiest_ports
from timeweave.plan.joint import tuning
from timeweave.plan.joint.balance import Heritage, Pairs, Start, balance, heritage_of
from timeweave.plan.joint.cuts import divisions, tightest_cut
from timeweave.plan.joint.relief import Ledger, relieve
from timeweave.plan.joint.timing import Sends
from timeweave.plan.joint.trees import Shape, Trees, is_wide, may_pass_on, trees_of, trees_with
from timeweave.plan.joint.ways import ways_between
from timeweave.plan.options import Options


class Running(NamedTuple):
    """What a job already has."""

    load: np.ndarray  # bytes on each link, of the calls that keep their schedules
    previous: Sequence[Schedule | None] = ()  # of the calls to plan, which keep most of the routes
    # What each of those may hold on each of its hosts. Without this, they share whole buffers.
    rooms: Sequence[np.ndarray] = ()


class Routed(NamedTuple):
    calls: list[Sends]
    schedules: list[Schedule]  # all of which end together
    busy_s: np.ndarray  # of each link
    aim_s: float  # of the tightest cut, for these trees


def plan_jointly(
    workloads: Sequence[Workload], options: Options
) -> tuple[list[Schedule], np.ndarray]:
    """A schedule for each on its `Share`, not yet verified, and each link's fill from 0 to 1.

    The workloads share a topology and its usable links, and all move something. Raises InputError
    if they are too wide, or if two hosts of one have no route without a relay.
    """
    routed = route_jointly(workloads, Running(np.zeros(len(workloads[0].rate))), options)
    return list(map(certified, routed.schedules)), routed.busy_s / routed.busy_s.max()


def certified(schedule: Schedule) -> Schedule:
    """On a share that it fills, any host's ports prove the bound."""
    workload = replace(schedule.workload)  # a copy, so that no array of every link is kept
    if workload.collective == "all-to-all":
        return replace(schedule, certificate=busiest_ports(workload) > 0)
    nodes = np.arange(len(workload.topology.names))
    return replace(schedule, certificate=nodes != workload.hosts[0])


def plan_directly(workload: Workload, options: Options) -> Schedule:
    """One all-to-all with no relays, and with its tightest cut as the certificate."""
    running = Running(np.zeros(len(workload.rate)), [options.previous])
    (schedule,) = route_jointly([workload], running, options).schedules
    cut = tightest_cut([workload], divisions(workload))
    whole = replace(schedule.workload, topology=workload.topology)
    return replace(schedule, workload=whole, certificate=cut.certificate(workload))


def route_jointly(workloads: Sequence[Workload], running: Running, options: Options) -> Routed:
    slots = sum(len(it.hosts) ** 2 * (2 if is_wide(it) else tuning.SLOTS) for it in workloads)
    require(slots <= tuning.MOST_SLOTS, "the groups are too wide to give every pair its routes")
    cuts = divisions(workloads[0])
    (aim_s, forest), *shallower = _forests(workloads, cuts, running.load, options)
    routed = _route_forest(forest, aim_s, running, options)
    for others_s, others in shallower:  # the last has only direct trees, which hold nothing
        if not any(overfull := _overfull(routed.schedules, running.rooms, workloads[0])):
            break
        is_last = others is shallower[-1][1]
        choices = zip(forest, others, overfull, strict=True)
        forest = [other if over else own for own, other, over in choices]
        routed = _route_forest(forest, _tightest_s(forest, cuts, running.load), running, options)
        if is_last and any(_overfull(routed.schedules, running.rooms, workloads[0])):
            routed = _route_forest(others, others_s, running, options)
    return routed


def held_by(schedule: Schedule) -> np.ndarray:
    """The room that a schedule on its share needs on each of its own hosts."""
    return schedule.workload.topology.relay_buffer[list(schedule.workload.hosts)]


def _overfull(
    schedules: list[Schedule], rooms: Sequence[np.ndarray], shared: Workload
) -> list[bool]:
    if rooms:
        return [any(held_by(it) > own) for it, own in zip(schedules, rooms, strict=True)]
    over = sum(it.workload.topology.relay_buffer for it in schedules) > shared.topology.relay_buffer
    return [bool(held_by(it)[over[list(it.workload.hosts)]].any()) for it in schedules]


def _forests(
    workloads: Sequence[Workload], cuts: list[np.ndarray], load: np.ndarray, options: Options
) -> list[tuple[float, list[Trees]]]:
    """Trees for all calls, with the time of their tightest cut: the best first, the direct last."""
    shared, topology = workloads[0], workloads[0].topology
    port_rate = np.bincount(topology.tail, shared.rate, len(topology.names)).clip(min=1e-9)
    gain = tuning.AGENTS_DEEPER_GAIN if options.streamed else tuning.DEEPER_GAIN
    site = _sites(topology) * options.streamed
    found: list[tuple[float, list[Trees]]] = []

    def far_bytes(forest: list[Trees]) -> float:
        source, target, size = _joined(forest)
        return float(size @ (site[source] != site[target]))

    def improves(shape: Shape) -> bool:
        return is_better([trees_of(each, shape, port_rate, options) for each in workloads])

    def is_better(forest: list[Trees]) -> bool:
        time_s = _tightest_s(forest, cuts, load)
        fits = options.epochs is None or all(each.stages <= options.epochs for each in forest)
        is_thrifty = found and far_bytes(forest) < tuning.FAR_SAVING * far_bytes(found[0][1])
        least_gain = 1 / tuning.WORTH_SPARING if is_thrifty else gain
        if better := not found or (fits and time_s * least_gain < found[0][0]):
            found.insert(0, (time_s, forest))
        return better

    shapes = (Shape(chosen, port_rate < 0) for chosen in _choices(workloads, cuts[:0:-1]))
    *_, best = filter(improves, shapes)
    if any(each.collective != "all-to-all" for each in workloads):
        ports_s = cut_times_s(shared, _joined(found[0][1]), cuts[0], load)
        if ports_s.max() * tuning.DEEPER_GAIN > found[0][0]:
            improves(best._replace(slow=ports_s > tuning.SLOW * ports_s.max()))
        for forest in _relieved(*found[0], cuts, load, max(gain, tuning.WORTH_RELIEF), options):
            is_better(forest)
        if options.streamed:
            found[:0] = _sparing(*found[0], cuts, load, options)
    return found


def _sites(topology: Topology) -> np.ndarray:
    """A label for each node. Only links of far more than the usual latency join two sites."""
    near = topology.latency_ps <= tuning.FAR * max(np.median(topology.latency_ps), PS_PER_S / 1e6)
    ends, nodes = (topology.tail[near], topology.head[near]), len(topology.names)
    return connected_components(csr_array((near[near], ends), (nodes, nodes)))[1]


def _sparing(
    time_s: float, forest: list[Trees], cuts: list[np.ndarray], load: np.ndarray, options: Options
) -> Iterator[tuple[float, list[Trees]]]:
    """Trees that bring less to the hosts which are slowest when they are popular, if that gains."""
    if not (surge := _surge(forest)).any():
        return
    surged_s, gain = partial(_tightest_s, cuts=cuts, load=load + surge), tuning.WORTH_SPARING
    others = _relieved(before_s := surged_s(forest), forest, cuts, load + surge, gain, options)
    best = min(others, key=surged_s, default=forest)
    usual_s = _tightest_s(best, cuts, load)
    if surged_s(best) * gain < before_s and usual_s < gain * time_s:
        yield usual_s, best


def _surge(forest: list[Trees]) -> np.ndarray:
    """The further bytes on each link into a host, in a step in which that host is popular."""
    topology, rate = forest[0].workload.topology, forest[0].workload.rate
    received = np.zeros(len(topology.names))
    for trees in forest:
        if trees.workload.varying and trees.workload.collective == "all-to-all":
            received += np.bincount(trees.pair_target, trees.pair_bytes, len(received))
    received_s = received / np.bincount(topology.head, rate, len(received)).clip(min=1e-9)
    return tuning.POPULAR * received_s[topology.head] * rate


def _tightest_s(forest: list[Trees], cuts: list[np.ndarray], load: np.ndarray) -> float:
    shared, pairs = forest[0].workload, _joined(forest)
    return float(max(cut_times_s(shared, pairs, part, load).max() for part in cuts))


def _relieved(
    time_s: float,
    forest: list[Trees],
    cuts: list[np.ndarray],
    load: np.ndarray,
    gain: float,
    options: Options,
) -> Iterator[list[Trees]]:
    """Relief can at best make a division's parts equal, and no cut tighter than it must be."""
    shared, pairs = forest[0].workload, _joined(forest)
    need, supply = np.stack([_cut_loads(shared, pairs, part, load) for part in cuts], axis=1)
    even_s = need.sum(axis=2) / (supply * (need > 0)).sum(axis=2).clip(min=1e-9)
    least_s = max(even_s.max(), tightest_cut([it.workload for it in forest], cuts).time_s)
    byte_s, parts = 1 / np.where(supply > 0, supply, np.inf), np.array(cuts, np.int64)

    def relieved(trees: Trees, ledger: Ledger, aim_s: float) -> Trees:
        if trees.branches is None:
            return trees
        call, (parent, depth) = trees.workload, map(np.copy, trees.branches)
        own = call.traffic, may_pass_on(call), parts.take(call.hosts, axis=1)
        summed = int(call.collective == "reduce-scatter")
        changed = relieve(parent, depth, *own, summed, ledger, aim_s)
        return trees_with(call, (parent, depth), supply[0, 0], options) if changed else trees

    for part in tuning.RELIEF_AIMS * bool(least_s * gain < time_s):
        ledger, aim_s = Ledger(need * byte_s, byte_s), least_s + part * (time_s - least_s)
        yield [relieved(trees, ledger, aim_s) for trees in forest]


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


def cut_times_s(
    shared: Workload, pairs: Sequence[np.ndarray], part: np.ndarray, load: np.ndarray
) -> np.ndarray:
    """How long the links out of, or into, each host, rack or pod need.

    They carry `load`, and the `pairs`, which are given by their sources, targets and bytes.
    """
    need, supply = _cut_loads(shared, pairs, part, load)
    return (need / np.where(supply > 0, supply, np.inf)).max(axis=0)


def _cut_loads(
    shared: Workload, pairs: Sequence[np.ndarray], part: np.ndarray, load: np.ndarray
) -> np.ndarray:
    """`[bytes or rate, out or in, part]`."""
    topology, rate, (source, target, size) = shared.topology, shared.rate, pairs
    between = (part[topology.tail] != part[topology.head]) & (rate > 0)
    loads = np.zeros((2, 2, len(part)))
    if between.any():
        leaves, enters = part[source], part[target]
        crossing = size * (leaves != enters)
        for way, (own, end) in enumerate([(leaves, topology.tail), (enters, topology.head)]):
            loads[:, way] = [np.bincount(part[end], between * it, len(part)) for it in (load, rate)]
            loads[0, way] += np.bincount(own, crossing, len(part))
    return loads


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


def _with_affordable_grains(trees: Trees, time_s: float, thin_rate: float) -> Trees:
    """Each grain of a shard may be a message to every host, but too few cannot fill the links.

    The two losses are equal at the number chosen.
    """
    workload = trees.workload
    if not workload.message_cost_s or trees.grains == 1:
        return trees
    pairwise, hosts = workload.collective == "all-to-all", len(workload.hosts)
    own_bytes = trees.stream_bytes.sum() / (hosts if pairwise else 1)
    links = own_bytes / time_s / thin_rate  # that one host's bytes must fill
    grains = np.sqrt(links * time_s / workload.message_cost_s) / (hosts - 1)
    if pairwise and grains >= tuning.SLOTS:  # a pair's grains on one route are one message
        return trees
    return replace(trees, grains=int(np.clip(np.rint(grains), 1, trees.grains)))


def _heritages(forest: list[Trees], previous: Sequence[Schedule | None]) -> Iterator[Heritage]:
    firsts = np.cumsum([0, *(len(trees.pair_source) for trees in forest)])
    for trees, first, before in zip(forest, firsts, previous, strict=False):
        if before and before.workload.topology.wiring == trees.workload.topology.wiring:
            yield heritage_of(before, trees.workload, trees.pair_source, trees.pair_target, first)


def _route_forest(forest: list[Trees], aim_s: float, running: Running, options: Options) -> Routed:
    shared = forest[0].workload
    if not options.chunks:
        thin_rate = float(np.quantile(shared.rate[shared.rate > 0], 0.25))
        forest = [_with_affordable_grains(trees, aim_s, thin_rate) for trees in forest]
    source, target, size = _joined(forest)
    ways = ways_between(shared, source, target)
    start = Start(running.load, _heritages(forest, running.previous))
    flow = balance(ways, _pairs(forest, size), shared.rate, aim_s, start, options)
    firsts = np.cumsum([len(trees.pair_source) for trees in forest])[:-1]
    parts = zip(forest, np.split(flow.routes, firsts), np.split(flow.grains, firsts), strict=True)
    calls, load = [Sends(*part, options) for part in parts], running.load.copy()
    for call in calls:
        load[call.load.at] += call.load.values
    busy_s = busy_times_s(shared, load)
    return Routed(calls, [call.schedule(float(busy_s.max())) for call in calls], busy_s, aim_s)


def busy_times_s(shared: Workload, load: np.ndarray) -> np.ndarray:
    busy_s = load / np.where(shared.rate > 0, shared.rate, np.inf)
    too_long = f"it would take {busy_s.max():.3g} s, too long for a schedule"
    require(busy_s.max() < MAX_TIME_PS / PS_PER_S / 8, too_long)
    return busy_s
