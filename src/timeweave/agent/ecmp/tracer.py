"""Finds the path that a flow hashes to, asking no switch more often than Linux would answer."""

from __future__ import annotations

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from math import inf
from random import random

import numpy as np

from timeweave.agent.ecmp.leisure import BUSY_S, PROMPT_S, Leisure
from timeweave.agent.ecmp.names import Links, Names
from timeweave.model.routes import Route
from timeweave.model.topology import Topology
from timeweave.remote.locations import Flow
from timeweave.remote.obstacles import Choices, Fork, Kind, Obstacle

Probe = Callable[[Flow, int, float], Awaitable[str | None]]

# What a probe is for, most urgent first. Each is also the tokens that it leaves for the rest.
LEAVE = -1  # to get frames off a spared link. It may overdraw its host's tokens, but no switch's
WIDEN, ASKED, SAMPLE = range(3)  # more ways round that; which link is slow; how switches hash

ANSWERS_PER_S, BURST = 0.95, 6  # by default Linux answers each address once a second, 6 at once
SWITCH_ANSWERS_PER_S = 500  # what all hosts together may ask of a switch: half of Linux's default
HOST_PROBES_PER_S, BUSY_HOST_PROBES_PER_S = 50, 2
SAMPLES_PER_S = 1024  # by all hosts together
WAIT_S = 0.5  # a switch answers on its slow path, and the probe may first wait in a queue
PATIENCE, LONGEST_GAP_S = 8, 60.0  # after this many silences in a row, each doubles the gap
SURE_BITS = 30  # against a hash: a large cluster traces some 2**25 flows a day
UNTOLD_FROM = 64  # traces in a row that were answered and named no path; names need dozens


class Budget:
    """A token bucket, kept as the time at which it would be full."""

    def __init__(self, per_s: float, burst: int) -> None:
        self.gap_s, self._burst = 1 / per_s, burst
        self._full_s = 0.0
        self.silences = 0

    def ready_s(self, reserve: int) -> float:
        """When it has a token to spend beyond `reserve`."""
        return self._full_s - (self._burst - 1 - reserve) * self.gap_s

    def defer(self, for_s: float, now_s: float) -> None:
        self._full_s = max(self._full_s, now_s) + for_s

    def spend(self, now_s: float) -> None:
        backoff = 2 ** min(max(self.silences - PATIENCE, 0), 16)
        self.defer(min(self.gap_s * backoff, LONGEST_GAP_S), now_s)


class Tracer:
    def __init__(self, topology: Topology, names: Names, ask: Probe) -> None:
        self._names, self._ask = names, ask
        self._head: list[int] = topology.head.tolist()
        self._node_names = topology.names
        self._tail_names = [topology.names[tail] for tail in topology.tail.tolist()]
        ports = int((topology.tail < len(topology.hosts)).sum())
        self._per_s = min(ANSWERS_PER_S, SWITCH_ANSWERS_PER_S / max(ports, 1))
        self._host = Budget(HOST_PROBES_PER_S, 2 * BURST)
        # Few flows may all meet one switch, whose refusals would hide that it ignores ports.
        self._samples = Budget(min(SAMPLES_PER_S / len(topology.hosts), self._per_s), BURST)
        self._budgets: dict[str, dict[frozenset[int], Budget]] = defaultdict(dict)  # by source
        self._choices = Choices(SURE_BITS)
        self._heard: set[int] = set()  # the switches that have answered
        self._signs: Counter[tuple[Kind, int]] = Counter()  # of an obstacle at a node
        self._has_relied = False  # on an answer to name a link
        self._leisure, self._host_gap_s = Leisure(), self._host.gap_s
        self.is_paused: Callable[[], bool] = lambda: False
        self.on_misled: Callable[[], None] = lambda: None  # paths that it gave may be false

    async def trace(
        self, flow: Flow, paths: Sequence[Route], need: int, again: bool = False
    ) -> Route | None:
        """Which of these equally long paths between two switches the flow takes, if they say.

        It waits for its turn, behind more urgent needs. A flow that is traced `again` is a check,
        and takes no short cut. Raises OSError as the probe does.
        """
        left, asked, last = paths, list[int](), len(paths[0]) - 1
        entries = frozenset(path[last] for path in paths)

        async def ask_next(depths: list[int]) -> tuple[Links, str | None]:
            depth, address = await self._probe(flow, left, depths, need)
            asked.append(depth)
            links = frozenset(path[depth] for path in left)
            if address and depth == last and links != entries:
                was_refuted = self._names.is_refuted
                self._names.weigh(entries, links, address)
                if self._has_relied and self._names.is_refuted != was_refuted:
                    self.on_misled()
            return links, address

        while len(left) > 1:
            if not (depths := self._depths(left, asked, again)):
                self._note_untold(left, 1)
                return None
            links, address = await ask_next(depths)
            switches = {self._head[link] for link in links}
            if address is None:
                self._choices.note_silence()
                if last not in asked and (unheard := switches - self._heard):
                    # Is a switch that has never answered silent, or the link to it dead?
                    passed = unheard == switches or (await ask_next([last]))[1]
                    self._count("silent", unheard - self._heard, 1 if passed else -1)
                return None
            possible = self._names.narrow(links, address)
            self._heard |= (named := {self._head[link] for link in possible})
            self._has_relied |= any(self._head[link] in named for link in links - possible)
            left = [path for path in left if path[asked[-1]] in possible]
        if not left:
            return None
        is_in_doubt = again or not self._names.is_proven
        if is_in_doubt and last not in asked and self._names.may_tell_apart(entries):
            await ask_next([last])
        self._note_untold(paths, -UNTOLD_FROM)
        if not again:
            self._choices.note(flow[::2], list(self._forks(left[0], paths)))
        return left[0]

    def obstacles(self) -> Iterator[Obstacle]:
        yield from self._choices.obstacles()
        for kind, node in self._signs:
            if self._is_sure(kind, node):
                yield Obstacle(kind, self._node_names[node])

    def ignores_ports(self, path: Route) -> bool:
        return Obstacle("no-ports", self._tail_names[path[0]]) in self._choices.obstacles()

    def _forks(self, taken: Route, paths: Sequence[Route]) -> Iterator[Fork]:
        for depth, link in enumerate(taken):
            if (options := len({path[depth] for path in paths})) > 1:
                yield self._tail_names[link], options, link
            paths = [path for path in paths if path[depth] == link]

    def _is_sure(self, kind: Kind, node: int) -> bool:
        if kind == "silent" and node in self._heard:
            return False
        return self._signs[kind, node] >= (UNTOLD_FROM if kind == "unnamed" else PATIENCE)

    def _count(self, kind: Kind, nodes: Collection[int], signs: int) -> None:
        for node in nodes:
            self._signs[kind, node] = min(max(self._signs[kind, node] + signs, 0), UNTOLD_FROM)

    def _note_untold(self, paths: Sequence[Route], signs: int) -> None:
        """Count for or against the switches at which these paths differ."""
        for links in map(set, zip(*paths, strict=True)):
            switches = {self._head[link] for link in links}
            if len(switches) > 1:
                self._count("unnamed", switches, signs)
            if signs < 0 or len(switches) == len({self._tail_names[k] for k in links}) < len(links):
                self._count("parallel", switches, signs)

    async def _probe(
        self, flow: Flow, paths: Sequence[Route], depths: list[int], need: int
    ) -> tuple[int, str | None]:
        """Ask at whichever of these depths has its turn first."""
        loop = asyncio.get_running_loop()
        while True:
            turn_s, depth, links = self._turn(flow.source, paths, depths, need)
            if (wait_s := turn_s - loop.time()) <= 0:
                break
            await asyncio.sleep(wait_s)
        budget = self._budget(flow.source, links)
        self._pace_host(loop.time())
        for each in (budget, *self._shared(need)):
            each.spend(loop.time())
        address = await self._ask(flow, depth + 2, WAIT_S)  # a port leads to the first switch
        budget.silences = budget.silences + 1 if address is None else 0
        return depth, address

    def _pace_host(self, now_s: float) -> None:
        gaps_s = 1 / HOST_PROBES_PER_S, 1 / BUSY_HOST_PROBES_PER_S
        self._host_gap_s = float(np.interp(self._leisure.late_s, (PROMPT_S, BUSY_S), gaps_s))
        self._host.defer(self._host_gap_s - self._host.gap_s, now_s)

    def _depths(self, paths: Sequence[Route], asked: Collection[int], again: bool) -> list[int]:
        """How far along a probe could tell more.

        That is at the first fork, or at the last switch if that alone names the path. There are far
        more last switches than spines, and each has its own limit on answers.
        """
        hops, last = list(map(frozenset, zip(*paths, strict=True))), len(paths[0]) - 1
        depths = [d for d, links in enumerate(hops[:last]) if len(links) > 1 and d not in asked][:1]
        are_parallel = len({self._tail_names[link] for link in hops[last]}) == 1
        is_trusted = are_parallel or (self._names.is_proven and not again)
        is_telling = len(hops[last]) == len(paths) and self._names.may_tell_apart(hops[last])
        return depths + [last] * (is_telling and is_trusted and last not in asked)

    def _turn(
        self, source: str, paths: Sequence[Route], depths: list[int], need: int
    ) -> tuple[float, int, Links]:
        """When to ask next, how far along, and among which links."""
        if not depths:
            return inf, 0, frozenset()
        hops = {depth: frozenset(path[depth] for path in paths) for depth in depths}
        reserve = max(need, 0)
        turn_s, depth = min((self._budget(source, hops[d]).ready_s(reserve), d) for d in depths)
        now_s = asyncio.get_running_loop().time()
        turn_s = max(turn_s, now_s + WAIT_S) if self.is_paused() else turn_s
        # Those who wait for one budget look again at random, about as often as it has a token.
        shared = max(self._shared(need), key=lambda each: each.ready_s(need))
        if need == LEAVE:
            turn_s = max(turn_s, shared.ready_s(-2 * BURST))
        elif shared.ready_s(need) > max(turn_s, now_s):
            waiting = sum(map(len, self._budgets.values()))
            turn_s = shared.ready_s(need) + 2 * random() * waiting * max(
                shared.gap_s, self._host_gap_s
            )
        elif turn_s > now_s:
            turn_s += random() * WAIT_S
        return turn_s, depth, hops[depth]

    def _shared(self, need: int) -> list[Budget]:
        return [self._host, self._samples] if need == SAMPLE else [self._host]

    def _budget(self, source: str, links: Links) -> Budget:
        switches, budgets = frozenset(self._head[link] for link in links), self._budgets[source]
        if switches not in budgets:
            budgets[switches] = Budget(self._per_s * len(switches), BURST)
        return budgets[switches]
