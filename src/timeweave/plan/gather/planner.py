"""Choose the relays, the lanes, the chunks and the epochs, and keep the best schedule found.

The search counts work, not time, so the same input gives the same schedule on any machine unless a
deadline cuts it short.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import product

import numpy as np

from timeweave.errors import InputError
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S, Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.build import UNLIMITED_BYTES, empty_schedule, finish_s
from timeweave.plan.forest.cuts import divisions, tightest_cut
from timeweave.plan.frames import least_chunk_bytes
from timeweave.plan.gather.cuts import FlowGraph, bound_cut
from timeweave.plan.gather.design import LaneDesigner
from timeweave.plan.gather.direct import (
    MOST_HURRIED_LINKS,
    has_many_links,
    needs_no_rival,
    on_joint_paths,
)
from timeweave.plan.gather.draft import Chunks, Draft
from timeweave.plan.gather.fabric import fabric_of
from timeweave.plan.gather.flood import NEVER
from timeweave.plan.gather.layers import plan_layers
from timeweave.plan.gather.network import Network
from timeweave.plan.gather.relays import WORTHWHILE, with_few_outsiders, with_room
from timeweave.plan.gather.sizes import USUAL_SENDS, Sizes, finest_bytes
from timeweave.plan.gather.thrift import narrowed
from timeweave.plan.gather.timing import Flooder, Work
from timeweave.plan.options import Options
from timeweave.plan.periodic import cost_s, may_repeat, repeat
from timeweave.plan.periodic.weights import reweighted
from timeweave.verify.bound import transfer_bound

DENSITIES = (4, 16, 1)  # lanes to meet a cut's need: more make shallower trees, fewer use less room
POOR = 1.1  # a schedule this far from the bound makes it worth trying other means
POOR_IN_HASTE, MOST_HASTY_HOSTS = 2.0, 64  # the same for a fallback, which then tries joint paths
THRIFT = 1.25  # the most that trees may take alone, to leave the spine to other groups
MOST_HOSTS_FOR_RIVALS = 512
CHEAP_SENDS = 2**15  # below this, finer chunks are tried even if the last were no better
UNSEARCHED_CHUNKS = 256  # how many to make where only one size will be tried
CHUNKS_IN_AN_EPOCH = 32
QUICK_SENDS, HASTY_TREES = 2**17, 1024  # each takes about half a second
FEW_EPOCHS = 32  # a flood in fewer cannot spare any to wait for latency
CRAMPED = 256  # times that all shards would fill the smallest relay buffer
MANY_OUTSIDERS, SCATTERED_CHUNKS = 256, 16  # beyond them, so many trees a shard go in a pipeline
LONGEST_S = 10**5  # well inside what picoseconds in 64 bits can count


def plan_gather(workload: Workload, options: Options) -> Schedule:
    """A schedule for an all-gather or a reduce-scatter, as near the bound as the search gets."""
    if workload.moves_nothing:
        return empty_schedule(workload)
    certificate = cut_in_time(workload, options)
    if not options.thrifty or options.expired():
        return _fastest(workload, options, certificate)
    bound_s = transfer_bound(workload, certificate)
    if not (narrow := narrowed(workload, bound_s)):
        return _fastest(workload, options, certificate)
    thrifty = replace(_fastest(narrow, options.leaving(0, 0.6), certificate), workload=workload)
    if finish_s(thrifty) <= THRIFT * bound_s:
        return thrifty
    lavish = _fastest(workload, options, certificate)
    return thrifty if finish_s(thrifty) <= THRIFT * finish_s(lavish) else lavish


def cut_in_time(workload: Workload, options: Options) -> np.ndarray:
    """The tightest cut. Among very many links, a late plan tries only hosts, racks and pods."""
    is_late = np.count_nonzero(workload.rate) > MOST_HURRIED_LINKS and options.expired()
    if is_late and (cut := tightest_cut([workload], divisions(workload))).time_s:
        return cut.certificate(workload)
    return bound_cut(workload)


def _fastest(workload: Workload, options: Options, certificate: np.ndarray) -> Schedule:
    best = _flooded_or_direct(workload, options, certificate)
    poor_s = POOR_IN_HASTE * transfer_bound(workload, certificate)
    if len(workload.hosts) > MOST_HASTY_HOSTS or finish_s(best) <= poor_s or not options.expired():
        return best
    whole = replace(options, chunks=options.chunks or 1)  # the fewest messages
    trials = [whole] if has_many_links(workload) else [options, whole]
    direct = (on_joint_paths(workload, each, certificate) for each in trials)
    return min([best, *filter(None, direct)], key=cost_s)


def _flooded_or_direct(workload: Workload, options: Options, certificate: np.ndarray) -> Schedule:
    direct = on_joint_paths(workload, options, certificate) if has_many_links(workload) else None
    if not direct:
        return _flooded(workload, options, certificate)
    if not needs_no_rival(direct, options):
        with suppress(InputError):
            return min(_flooded(workload, options, certificate), direct, key=cost_s)
    return direct


def _flooded(workload: Workload, options: Options, certificate: np.ndarray) -> Schedule:
    search = _Search(workload, options)
    looped = None
    if may_repeat(workload, options) and (network := search.with_endless_room()):
        with suppress(InputError):
            endless = _Search(workload, options, network)
            looped = repeat(reweighted(endless.best().schedule(certificate, 0), options), options)
    elif may_repeat(workload, options) and search.is_scattered():
        with suppress(InputError):
            trees = _Search(workload, replace(options, chunks=SCATTERED_CHUNKS)).best()
            if looped := repeat(reweighted(trees.schedule(certificate, 0), options), options):
                return looped
    if looped and (finish_s(looped) <= POOR * endless.ideal_s or not search.is_affordable()):
        return looped
    draft = search.best()
    options.progress("trees", 1.0)
    schedule = draft.schedule(certificate, options.epochs or 0)
    return min(schedule, looped, key=cost_s) if looped else schedule


def quick_gather(workload: Workload, streamed: bool = False) -> Schedule:
    """What `plan_gather` has when it is out of time from the start: its first valid schedule."""
    return plan_gather(workload, Options(deadline=-np.inf, streamed=streamed))


def warm_up() -> None:
    """Compile the kernels of the shallow trees, which few inputs reach."""
    hosts, switches = (Host("a"), Host("b")), (Switch("left"), Switch("right"))
    links = Link("a", "left", 1), Link("left", "right", 1), Link("right", "b", 1)
    workload = Workload(Topology(hosts, links, switches), "all-gather", (0, 1), (1, 1), 2)
    _Search(workload, Options()).layered()


class _Search:
    def __init__(
        self, workload: Workload, options: Options, network: Network | None = None
    ) -> None:
        self.options, self.members, self.work = options, len(workload.hosts), Work()
        self.network = network or Network.of(workload)
        finest = finest_bytes(self.network, options.chunks)
        self.roomy = with_room(self.network, finest, options.chunks is None)
        self.ideal_s = FlowGraph.physical(self.roomy).tightest()[0]
        lean, least = (
            with_few_outsiders(self.roomy),
            least_chunk_bytes(workload, options, self.ideal_s),
        )
        self.sizes = sizes = Sizes(lean, options.chunks, self.ideal_s, least)
        self.window = sizes.room // 2 if sizes.room < sizes.total else sizes.total
        if LONGEST_S < self.ideal_s < np.inf:
            raise InputError(
                f"it would run for {self.ideal_s:.3g} s, and the limit is {LONGEST_S} s"
            )
        self.fabric = fabric_of(self.network)
        # Where messages cost something, doubling the chunks must gain more, and less is enough.
        self.price, self.goal = (0.004, 1.015) if self.network.message_cost_ps else (0.0005, 1.004)

    def with_endless_room(self) -> Network | None:
        """The relays worth using, with room for any chunk, if theirs is too little for a flood."""
        network, least = self.network, self.sizes.total / CRAMPED
        able = network.only_relays(network.room > 0)
        rooms = network.room[able.relays]
        if not (rooms < least).any():
            return None
        if (
            np.median(rooms) < least
            or FlowGraph.physical(able).tightest()[0] * WORTHWHILE < self.ideal_s
        ):
            finest = max(int(np.median(rooms[rooms < least])) // CRAMPED, 1)
            relays = with_room(network, finest, may_cut_finer=True).relays
            relays = relays if relays.any() else able.relays
        elif 0 < self.sizes.room < least:
            relays = self.roomy.relays
        else:
            return None
        return replace(network, relays=relays, room=np.where(relays, UNLIMITED_BYTES, 0))

    def is_scattered(self) -> bool:
        """Whether so many outside relays are needed that only tiny chunks could fill them."""
        outsiders = np.count_nonzero(self.sizes.network.relays & ~self.network.in_job)
        return bool(outsiders > max(MANY_OUTSIDERS, 4 * self.members))

    def is_affordable(self) -> bool:
        """Whether a flood within the real buffers is quick enough to try beside a period."""
        sends = self.sizes.total // max(self.sizes.coarsest, 1) * self.network.host_count
        return sends <= USUAL_SENDS and not self.options.expired()

    def best(self) -> Draft:
        self.sizes.cut(self.sizes.coarsest)  # refuses at once if the sends are too many
        with self.work.timed(self.options):
            if stopgap := self.stopgap():
                self.work.note_draft()
            return stopgap if stopgap and self.options.expired() else self.searched(stopgap)

    def stopgap(self) -> Draft | None:
        """A few shallow trees, where the grid that was asked for makes even one flood long."""
        options, sizes = self.options, self.sizes
        if options.deadline is None or not (options.chunks or options.epochs):
            return None
        chunks = sizes.cut(sizes.for_about(CHUNKS_IN_AN_EPOCH * (options.epochs or 1)))
        if len(chunks.size) * self.members > QUICK_SENDS:
            for envoys in (True, False) if len(self.fabric.edges) > 1 else (False,):
                with suppress(InputError):
                    grid = chunks, options.epochs
                    return plan_layers(self.network, self.fabric, *grid, envoys, HASTY_TREES)
        return None

    def searched(self, stopgap: Draft | None) -> Draft:
        """Flood lanes of the usual density; if that ends far from the bound, try other means."""
        best = None
        for flooder in self.flooders():
            if self.options.epochs:
                draft = self.gridded(flooder, self.options.epochs)
            elif best is None:
                draft = self.refined(flooder)
            else:
                draft = self.windowed(flooder, best.chunks, best.finish_ps)
            best = self.better(best, draft)
            if stopgap and self.options.expired():
                break
            if best is not None and self.settled(best):
                return best
            if self.work.spent:
                break
        if stopgap and self.options.expired():
            return self.better(best, stopgap) or stopgap
        try:
            rival = self.layered()
        except InputError:
            if best is None:
                raise
            return best
        return self.better(best, rival) or rival

    def settled(self, draft: Draft) -> bool:
        """Whether to look no further. Where latency rules, a search here would gain little."""
        latency_ps = (
            8 * int(draft.routes.latency_ps.max()) + self.members * self.network.message_cost_ps
        )
        near = draft.finish_ps <= POOR * self.ideal_s * PS_PER_S + latency_ps
        return near or self.options.expired() or self.members > MOST_HOSTS_FOR_RIVALS

    def better(self, *drafts: Draft | None) -> Draft | None:
        return min(
            (draft for draft in drafts if draft is not None),
            key=lambda draft: draft.finish_ps * (1 + self.price * np.log2(len(draft.chunks.size))),
            default=None,
        )

    def flooders(self) -> Iterator[Flooder]:
        """Sets of lanes, the most promising first."""
        lean = self.sizes.network
        if self.ideal_s == np.inf or not lean.relays.any():
            return
        everyone = self.roomy.only_relays(self.roomy.room >= self.sizes.room)
        variants = [(lean, density) for density in DENSITIES]
        if (everyone.relays != lean.relays).any():
            variants.insert(1, (everyone, DENSITIES[0]))
        for network, density in variants:
            self.options.progress("lanes", 0.0)
            designer = LaneDesigner(network, self.fabric)
            lanes = designer.design(self.options, density)
            if lanes.seconds < np.inf:
                if network.message_cost_ps:  # real agents, where every full link grows a queue
                    lanes = lanes.trimmed()
                yield Flooder(lanes, designer.watched(lanes), self.work)
            elif self.options.expired():
                return

    def refined(self, flooder: Flooder) -> Draft | None:
        """In continuous time. What chunks lose to a fluid is about in proportion to their size."""
        sizes, options = self.sizes, self.options
        size = sizes.for_about(UNSEARCHED_CHUNKS) if options.expired() else sizes.coarsest
        best, stalled = self.windowed(flooder, sizes.cut(size), NEVER), False
        while best and size > sizes.finest and not (options.chunks or flooder.is_done(options)):
            done = np.log(sizes.coarsest / size) / (np.log(sizes.coarsest / sizes.finest) + 1)
            options.progress("trees", float(done))
            loss = (best.finish_ps / flooder.fluid_ps - 1) / (self.goal - 1)
            cheap = sizes.total // size * self.members < CHEAP_SENDS
            if loss <= 1 or (stalled and not cheap):
                break
            size = max(sizes.finest, -(-size // (2 if loss < 2 or cheap else 4)))
            finer = self.windowed(flooder, sizes.cut(size), best.finish_ps)
            # What stays when chunks shrink is latency, or a flaw of the lanes.
            enough_ps = best.finish_ps * (self.goal - 1), (best.finish_ps - flooder.fluid_ps) / 4
            gained = finer is not None and finer.finish_ps + max(enough_ps) < best.finish_ps
            best, stalled = self.better(best, finer), not gained
        return best

    def windowed(self, flooder: Flooder, chunks: Chunks, by_ps: int) -> Draft | None:
        """The best flood that ends by then, climbing from the window that was best last time.

        Too narrow a window starves the lanes, and too wide a one fills buffers and jams them.
        """
        best, first = flooder.continuous(chunks, self.window, by_ps), self.window
        for factor in (2, 0.5) if self.sizes.room < self.sizes.total else ():
            while not flooder.is_done(self.options) and (window := int(self.window * factor)):
                if best is not None and best.finish_ps <= flooder.fluid_ps * self.goal:
                    return best
                draft = flooder.continuous(chunks, window, best.finish_ps - 1 if best else by_ps)
                if draft is None:
                    break
                best, self.window = draft, window
            if self.window != first:
                break
        return best

    def gridded(self, flooder: Flooder, epochs: int) -> Draft | None:
        """On a grid. Gaps for latency are tried first if they cost little."""
        sizes, best = self.sizes, None
        size = sizes.for_about(CHUNKS_IN_AN_EPOCH * epochs)
        cheap_gaps = epochs * int(flooder.routes.latency_ps.max()) < 0.002 * flooder.fluid_ps
        ways = (True,) if epochs < FEW_EPOCHS else (cheap_gaps, not cheap_gaps)
        for window, gaps in product(sorted({self.window, sizes.total}), ways):
            self.options.progress("trees", 0.5)
            draft = flooder.on_grid(sizes.cut(size), window, epochs, gaps, self.options)
            best = self.better(best, draft)
            if self.work.spent or (best is not None and self.settled(best)):
                break
        return best

    def layered(self) -> Draft:
        """Shallow trees over every host that may relay, or the reason why there are none."""
        network, sizes, epochs = self.network, self.sizes, self.options.epochs
        whole = min(sizes.room, int(network.shard.max()))  # the fewest chunks take fewest epochs
        trials = [(whole, False)]
        if self.members < UNSEARCHED_CHUNKS and not self.options.chunks:
            trials.append((sizes.for_about(UNSEARCHED_CHUNKS), False))
        if len(self.fabric.edges) > 1 and not self.options.expired():
            count = max(UNSEARCHED_CHUNKS, min((epochs or 5) - 1, 8) * self.members)
            trials.append((sizes.for_about(count), True))
        drafts, errors = [], []
        for size, envoys in dict.fromkeys(trials):
            self.options.progress("shallow trees", 0.5 * envoys)
            try:
                drafts.append(plan_layers(network, self.fabric, sizes.cut(size), epochs, envoys))
            except InputError as error:
                errors.append(error)
        best = self.better(*drafts)
        if best is None:
            raise errors[0]
        return best
