"""Finds out which links this host's datagrams take, on one wiring whose switches hash.

The pump needs no route to send well. Routes are traced to keep datagrams off the links that must be
spared, to tell which link is slow, and, for a few peers, to see whether the switches hash well.
"""

from __future__ import annotations

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable, Iterator, Set
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, cycle, islice
from math import inf, log2

from timeweave.agent.ecmp.names import Names
from timeweave.agent.ecmp.tracer import ASKED, LEAVE, SAMPLE, WIDEN, Probe, Tracer
from timeweave.agent.lanes import pack_lane, unpack_lane
from timeweave.model.routes import Route
from timeweave.pump.pump import Lane
from timeweave.remote.addressing import ANY
from timeweave.remote.locations import Flow, Locations
from timeweave.remote.obstacles import Obstacle

log = logging.getLogger(__name__)

CLEAR_PORTS = 16  # that are sought round a spared link: enough to cover most of the other paths
LOOK_S = 0.5  # for lanes that are new
REMEMBERED_S = 20.0  # for which a link is spared, after the last group has asked for that
REST_S = 30.0  # before a port whose trace has failed is tried again
MOST_ASKED = 8  # traces that wait for their turns
SAMPLES, SAMPLE_LOOKS = 3, 256  # peers for each port, among so many of the next hosts' ports
CHECK_GAP_S = 4.0  # between traces for a rehash; each takes one of the few answers that spines give
STEADY_BITS = 8  # for which one port must keep to one path
STEADY_CHECKS = 4  # in a row, before switches that were unsteady count as steady


@dataclass(eq=False)
class Pair:
    """One of this host's ports and one of another's, between which a hash has a choice."""

    lane: Lane
    port: int
    entry: int
    choices: list[Route]  # between the first switch and the last
    traced: dict[int, Route] = field(default_factory=dict)  # by source port
    untold_s: dict[int, float] = field(default_factory=dict)  # when a port's trace last failed
    is_confined: bool = False


class Routes:
    def __init__(
        self,
        locations: Locations,
        host: int,
        ask: Probe,
        ports: int,
        confine: Callable[[Lane, list[int]], None],
    ) -> None:
        """There are so many source `ports`. `confine` keeps a lane to some, or frees it by none."""
        self._host, self._ports, self._confine = host, ports, confine
        self._locations, self._table = locations, locations.table
        self._loop, self.wiring = asyncio.get_running_loop(), locations.topology.wiring
        names = Names(locations.topology, lambda address: self._locations.link_to(address))
        self.tracer = Tracer(locations.topology, names, ask)
        self.tracer.on_misled = self._forget
        self._pairs: dict[tuple[str, str, int], Pair | None] = {}  # by a lane's ends
        self._asked_s: dict[int, float] = {}  # to spare each link
        self._looked_s = -inf
        self._clearing: set[Pair] = set()
        self._asked: set[tuple[Pair, int]] = set()
        self._turns: dict[tuple[int, int, int], asyncio.Lock] = defaultdict(asyncio.Lock)
        self._unsteady: set[int] = set()  # first switches
        self._tasks: set[asyncio.Task[None]] = set()
        self._samples: dict[int, list[Pair]] = {}  # by port
        self.relocate(locations)
        for port in self._table.links_out[host]:
            self._start(self._keep_sampling(port))
        self._start(self._keep_checking())

    def relocate(self, locations: Locations) -> None:
        """Take the addresses that the same wiring has now."""
        self._locations, table = locations, self._table
        self._pairs = {ends: pair for ends, pair in self._pairs.items() if pair}
        entries = [link for links in table.links_in[: table.host_count] for link in links]
        entries.sort(key=lambda link: (table.head[link] - self._host) % table.host_count)
        for port in table.links_out[self._host]:
            widest = sorted(entries[:SAMPLE_LOOKS], key=lambda k: -len(self._choices(port, k)))
            found = (self._pair_between(port, entry) for entry in widest)
            self._samples[port] = list(islice(filter(None, found), SAMPLES))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._asked_s.clear()
        self._forget()

    def route_of(self, lane: Lane, source_port: int) -> Route | None:
        """None until it has been traced, which this asks for."""
        if not (pair := self._pair(lane)):
            return None
        if path := pair.traced.get(source_port):
            return pair.port, *path, pair.entry
        is_due = self._loop.time() > pair.untold_s.get(source_port, -inf) + REST_S
        if is_due and len(self._asked) < MOST_ASKED and (pair, source_port) not in self._asked:
            self._asked.add((pair, source_port))
            self._start(self._answer(pair, source_port))
        return None

    def spare(self, lanes: Iterable[Lane], links: Set[int]) -> None:
        """A host's groups share its ways, so those keep off what any of them spares."""
        now_s, is_news = self._loop.time(), not links <= self._asked_s.keys()
        self._asked_s.update(dict.fromkeys(links, now_s))
        if not self._asked_s or (now_s < self._looked_s + LOOK_S and not is_news):
            return
        self._looked_s, before = now_s, len(self._asked_s)
        self._asked_s = {k: at for k, at in self._asked_s.items() if now_s < at + REMEMBERED_S}
        if is_news or len(self._asked_s) < before:
            for known in filter(None, self._pairs.values()):
                self._review(known)
        for pair in filter(None, map(self._pair, lanes)):
            if pair not in self._clearing and self._wants_ports(pair):
                self._clearing.add(pair)
                self._start(self._clear(pair))

    def ignores_ports(self, lane: Lane) -> bool:
        pair = self._pair(lane)
        return pair is not None and self.tracer.ignores_ports(pair.choices[0])

    def obstacles(self) -> Iterator[Obstacle]:
        yield from self.tracer.obstacles()
        names, ports = self._locations.topology.names, self._table.links_out[self._host]
        yield from (Obstacle("unsteady", names[switch]) for switch in self._unsteady)
        if len(ports) > 1 and not all(self._locations.port_at(port ^ 1) for port in ports):
            yield Obstacle("no-addresses", names[self._host])

    def _choices(self, port: int, entry: int) -> Set[Route]:
        table = self._table
        first, last = table.head[port], table.tail[entry]
        is_far = min(first, last) >= table.host_count and table.tail[port] != table.head[entry]
        return table.paths(first, last).keys() if is_far else frozenset()

    def _pair_between(self, port: int, entry: int) -> Pair | None:
        own, far = self._locations.port_at(port ^ 1), self._locations.port_at(entry)
        return self._pair(pack_lane(own[0], *far)) if own and far else None

    def _pair(self, lane: Lane) -> Pair | None:
        if (ends := unpack_lane(lane)[:3]) not in self._pairs:
            self._pairs[ends] = self._find(*ends)
        return self._pairs[ends]

    def _find(self, source: str, destination: str, far_port: int) -> Pair | None:
        table, ports = self._table, self._table.links_out[self._host]
        is_implied = source == ANY and len(ports) == 1
        own = ports[0] ^ 1 if is_implied else self._locations.link_to(source)
        entry = self._locations.link_to(destination)
        if own is None or entry is None or own ^ 1 not in ports:
            return None
        choices = (
            list(self._choices(own ^ 1, entry)) if table.head[entry] < table.host_count else []
        )
        lane = pack_lane(source, destination, far_port)
        return Pair(lane, own ^ 1, entry, choices) if len(choices) > 1 else None

    def _is_clear(self, path: Route) -> bool:
        return self._asked_s.keys().isdisjoint(path)

    def _clear_ports(self, pair: Pair) -> list[int]:
        return [port for port, path in pair.traced.items() if self._is_clear(path)]

    def _may_cross(self, pair: Pair) -> bool:
        """Whether a hash may choose a spared link, and need not."""
        return bool(self._asked_s) and len(set(map(self._is_clear, pair.choices))) > 1

    def _wants_ports(self, pair: Pair) -> bool:
        is_short = len(pair.traced) < self._ports and len(self._clear_ports(pair)) < CLEAR_PORTS
        return is_short and self._may_cross(pair) and not self.tracer.ignores_ports(pair.choices[0])

    def _review(self, pair: Pair) -> None:
        ports = self._clear_ports(pair) if self._may_cross(pair) else []
        if ports or pair.is_confined:
            pair.is_confined = bool(ports)
            self._confine(pair.lane, ports)
            source, destination, far_port, *_ = unpack_lane(pair.lane)
            if source == ANY and (own := self._locations.port_at(pair.port ^ 1)):
                self._confine(pack_lane(own[0], destination, far_port), ports)  # for receipts

    def _forget(self) -> None:
        for pair in filter(None, self._pairs.values()):
            pair.traced.clear()
            pair.untold_s.clear()
            self._review(pair)

    async def _trace(self, pair: Pair, port: int, need: int, again: bool = False) -> Route | None:
        """Those that would ask the same switches wait in line."""
        source, destination, far_port, *_ = unpack_lane(pair.lane)
        async with self._turns[pair.port, self._table.tail[pair.entry], need]:
            flow = Flow(source, port, destination, far_port)
            with suppress(OSError):  # the host has no route there
                return await self.tracer.trace(flow, pair.choices, need, again)
        return None

    async def _learn(self, pair: Pair, port: int, need: int) -> None:
        """Ports that have failed share a link, so their traces say nothing of the hash."""
        if not (path := await self._trace(pair, port, need, again=port in pair.untold_s)):
            pair.untold_s[port] = self._loop.time()
            return
        if not pair.traced:  # unless all have
            pair.untold_s.clear()
        pair.traced[port] = path
        self._review(pair)

    async def _answer(self, pair: Pair, port: int) -> None:
        await self._learn(pair, port, ASKED)
        self._asked.remove((pair, port))

    async def _clear(self, pair: Pair) -> None:
        """Every pair gets one clear port before any gets more."""
        for port in range(self._ports):
            if port not in pair.traced and self._wants_ports(pair):
                await self._learn(pair, port, WIDEN if pair.is_confined else LEAVE)
        if self._wants_ports(pair):
            await asyncio.sleep(REST_S)
        self._clearing.remove(pair)

    async def _keep_sampling(self, port: int) -> None:
        for turn in count():
            pairs = self._samples[port]
            pair = pairs[turn // self._ports % len(pairs)] if pairs else None
            if pair and turn % self._ports not in pair.traced:
                await self._learn(pair, turn % self._ports, SAMPLE)
            await asyncio.sleep(0 if (turn + 1) % self._ports else CHECK_GAP_S)

    def _known(self) -> Iterator[tuple[Pair, int] | None]:
        """Each pair in turn, with another of its ports in each round. None ends a round."""
        for turn in cycle(range(self._ports)):
            for pair in list(filter(None, self._pairs.values())):
                if ports := list(pair.traced):
                    yield pair, ports[turn % len(ports)]
            yield None

    async def _keep_checking(self) -> None:
        """Trace a port again. If its path has changed, so may any other's have."""
        for known in self._known():
            await asyncio.sleep(CHECK_GAP_S)
            if not known or not (before := known[0].traced.get(known[1])):
                continue
            if await self._trace(*known, ASKED, again=True) in (before, None):
                continue
            self._forget()
            if await self._is_steady(*known):
                log.info("switches have rehashed")
            elif (switch := self._table.head[known[0].port]) not in self._unsteady:
                self._unsteady.add(switch)
                self._start(self._await_steadiness(*known))

    async def _await_steadiness(self, pair: Pair, port: int) -> None:
        passed = 0
        while passed < STEADY_CHECKS:
            await asyncio.sleep(REST_S)
            passed = passed + 1 if await self._is_steady(pair, port) else 0
        self._unsteady.remove(self._table.head[pair.port])

    async def _is_steady(self, pair: Pair, port: int) -> bool:
        seen: set[Route | None] = set()
        for _ in range(1 + int(STEADY_BITS / log2(len(pair.choices)))):
            seen.add(await self._trace(pair, port, ASKED, again=True))
            if len(seen - {None}) > 1:
                return False
        return True

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
