"""One host's steering on one wiring: its searches, its answers to peers, and its port book.

A probe of the way back is a SYN from the agents' port. A firewall that tracks connections would
take it for the start of one, and drop the real one as invalid. So the asker first opens the flow
and resets it. While the firewall remembers that, the probe starts nothing.
"""

from __future__ import annotations

import asyncio
import errno
import logging
import socket
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

from timeweave.agent.ecmp import messages
from timeweave.agent.ecmp.book import MIRRORED, OTHER, UNANSWERED, Book, Ends
from timeweave.agent.ecmp.messages import (
    Again,
    Answer,
    Message,
    Question,
    Rehashed,
    WayBack,
    WhichWay,
)
from timeweave.agent.ecmp.names import Names
from timeweave.agent.ecmp.search import Search
from timeweave.agent.ecmp.tracer import NEEDS, Probe, Tracer
from timeweave.agent.probe import FAR, probe
from timeweave.agent.threads import crew
from timeweave.model.addresses import reverse
from timeweave.model.routes import Route
from timeweave.remote.addressing import ANY
from timeweave.remote.locations import Flow, Locations
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.statedir import is_loopback

log = logging.getLogger(__name__)

Post = Callable[[Ends, bytes], None]

# Up to so many expected tries, a minute or two, all routes are learned before any job asks. Beyond
# that the probes would cost more than steering gains over fans (journal/fans.md).
MOST_TRIES_AHEAD = 1024
SAMPLE_LOOKS = 256  # at the next hosts' ports, for one with a choice of paths
CHECKS_PER_S = 0.25  # by a host, for a rehash; each takes one of the few answers that spines give
SAVE_EVERY_S = 10.0
MOST_QUESTIONS = 4096
NOTICE_COPIES = 4
REMEMBERED_S = 5.0  # Linux tracks a connection for 10 s after its reset
OPEN_WAIT_S = 1.5  # time for a second SYN
BACK_TRIES, RESET_WAIT_S = 8, 0.1  # a question may overtake its flow's reset


def _post(ends: Ends, data: bytes) -> None:
    """From a new port each time, so that a repeat may hash round a dead link."""
    with suppress(OSError, OverflowError), socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.setblocking(False)
        sock.bind((ends[0], 0))
        sock.sendto(data, ends[1:])


class Steering:
    def __init__(
        self,
        locations: Locations,
        host: int,
        key: bytes,
        file: Path,
        ask: Probe = probe,
        post: Post = _post,
    ) -> None:
        self._key, self._host, self._locations = key, host, locations
        self._probe, self._post = ask, post
        topology, self._table = locations.topology, locations.table
        self.wiring, self.book = topology.wiring, Book(file, topology.wiring)
        self.tracer = Tracer(topology, host, Names(topology, self._link_to), ask)
        self.tracer.on_misled = self._forget
        self.on_change: Callable[[Ends, int], None] = lambda ends, path: None
        self._searches: dict[tuple[int, int], Search] = {}  # by own port and last switch
        self._search_by_addresses: dict[tuple[str, str], Search] = {}
        self._questions: dict[Question, float] = {}  # and when each was last asked
        self._ways_back: dict[tuple[Ends, int], asyncio.Queue[Route]] = {}  # that are awaited
        self._opening: set[Flow] = set()
        self._turns: dict[tuple[int, int, int], asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tasks: set[asyncio.Task[None]] = set()
        self._start(self._keep_saving())
        self.relocate(locations)

    @property
    def check_every_s(self) -> float:
        return len(self._searches) / CHECKS_PER_S

    def relocate(self, locations: Locations) -> None:
        """Take the addresses that the same wiring has now."""
        self._locations, table = locations, self._table
        self._search_by_addresses.clear()
        entries = [link for links in table.links_in[: table.host_count] for link in links]
        ports = table.links_out[self._host]
        self.learns_all = len(ports) * len(entries) <= MOST_TRIES_AHEAD
        if self.learns_all:
            counts = (len(self._paths(*pair)) for pair in product(ports, entries))
            self.learns_all = sum(n * n for n in counts if n > 1) <= MOST_TRIES_AHEAD
        if not self.learns_all:
            self.tracer.only_sample()
        for port, entry in product(ports, entries) if self.learns_all else self._samples(entries):
            if (ends := self._ends(port, entry)) and (search := self._search(port, entry)):
                search.add(ends, self.book.page(ends))

    def _samples(self, entries: list[int]) -> Iterator[tuple[int, int]]:
        """One near peer for each port, which is enough to show what the switches can do."""
        table = self._table
        onward = sorted(entries, key=lambda k: (table.head[k] - self._host) % table.host_count)
        for port in table.links_out[self._host]:
            far = (k for k in onward[:SAMPLE_LOOKS] if len(self._paths(port, k)) > 1)
            if (entry := next((k for k in far if self._ends(port, k)), None)) is not None:
                yield port, entry

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self.book.save(self.book.encode())

    def resolve(self, source: str, destination: str) -> Ends | None:
        """The ends of a lane on which a hash chooses the path, if both of its ports are known."""
        links = self._links(source, destination)
        return self._ends(*links) if links and len(self._paths(*links)) > 1 else None

    def may_hash(self, source: str, destination: str) -> bool:
        links = self._links(source, destination)
        return len(self._paths(*links)) > 1 if links else not is_loopback(destination)

    def ports(self, ends: Ends, path: int, stripe: int) -> list[int] | None:
        """The source ports that take a path, which is now in use. None if none ever does."""
        search = self._search_of(ends)
        return search.use(ends, self.book.page(ends), path, stripe) if search else []

    def choices(self, source: str, destination: str) -> list[Route]:
        """The paths among which a hash chooses, between a lane's first switch and its last."""
        links = self._links(source, destination)
        return list(self._paths(*links)) if links else []

    def is_settled(self, ends: Ends, path: int) -> bool:
        """Whether a path has a port that takes it both ways, or is not going to."""
        if self.book.page(ends).state(path) == MIRRORED:
            return True
        search = self._search_of(ends)
        return search is not None and path in search.barren

    def doubt(self, ends: Ends, path: int, port: int) -> bool:
        """A port went unanswered. True if its way back may be at fault, so others are sought."""
        search = self._search_of(ends)
        return search is not None and search.doubt(ends, path, port)

    def ignores_ports(self, ends: Ends) -> bool:
        search = self._search_of(ends)
        return search is not None and search.ignores_ports

    def progress(self) -> tuple[int, int, int]:
        """The routes that are sought, those that have a port, and those that are mirrored."""
        states = [
            target.page.state(path)
            for search in self._searches.values()
            for target in search.targets.values()
            for path in search.classes
        ]
        return len(states), len(states) - states.count(None), states.count(MIRRORED)

    def obstacles(self) -> Iterator[Obstacle]:
        yield from self.tracer.obstacles()
        names, table = self._locations.topology.names, self._table
        for (port, _), search in self._searches.items():
            if search.is_unsteady:
                yield Obstacle("unsteady", names[table.head[port]])
        ports = table.links_out[self._host]
        if len(ports) > 1 and not all(self._locations.port_at(port ^ 1) for port in ports):
            yield Obstacle("no-addresses", names[self._host])

    def paths_of(self, ends: Ends) -> list[int]:
        search = self._search_of(ends)
        return search.classes if search else []

    def host_at(self, ends: Ends) -> str:
        link = self._link_to(ends[1])
        return ends[1] if link is None else self.tracer.tail_names[link ^ 1]

    def on_datagram(self, data: bytes) -> None:
        message = messages.unseal(data, self._key)
        if message is None or message.wiring != self.wiring:
            return
        if isinstance(message, Question):
            if message not in self._questions:
                if len(self._questions) >= MOST_QUESTIONS:
                    return
                self._start(self._answer(message))
            self._questions[message] = asyncio.get_running_loop().time()
        elif isinstance(message, WayBack):
            if answers := self._ways_back.get((message.ends, message.source_port)):
                answers.put_nowait(message.links)
        elif search := self._search_of(message.ends):
            if isinstance(message, Rehashed):
                search.forget_backs(message.ends)
            elif isinstance(message, Again):
                search.ask_again(message.ends)
            elif MIRRORED <= message.back <= UNANSWERED:
                search.answered(message.ends, message.source_port, message.path, message.back)

    def ask(self, ends: Ends, source_port: int, path: int, need: int) -> None:
        flow, own_port = Flow(ends[0], source_port, *ends[1:]), self._own_port(ends[0])
        if own_port and flow not in self._opening:
            self._opening.add(flow)
            self._start(
                self._ask(flow, Question(self.wiring, ends, source_port, path, own_port, need))
            )

    async def way_back(self, flow: Flow, need: int) -> Route:
        """The path by which a new flow would be answered. Empty unless its peer soon says."""
        ends, port = (flow[0], *flow[2:]), flow.source_port
        answers = self._ways_back[ends, port] = asyncio.Queue()
        try:
            with suppress(OSError):  # a timeout is one
                if await self._probe(flow, FAR, OPEN_WAIT_S) == flow.destination:
                    reply_port = self._own_port(ends[0])
                    self._send(ends, WhichWay(self.wiring, ends, port, 0, reply_port, need))
                    return await asyncio.wait_for(answers.get(), REMEMBERED_S)
            return ()
        finally:
            self._ways_back.pop((ends, port), None)

    def withdraw_answers(self, search: Search) -> None:
        for other in self._searches.values():
            other.suspect()
        for ends in search.targets:
            notice = Rehashed(self.wiring, (ends[1], ends[0], self._own_port(ends[0])))
            for _ in range(NOTICE_COPIES):
                self._send(ends, notice)

    def _forget(self) -> None:
        for search in self._searches.values():
            search.forget()

    async def _ask(self, flow: Flow, question: Question) -> None:
        try:
            if await self._probe(flow, FAR, OPEN_WAIT_S) == flow.destination:
                self._send(question.ends, question)
                return
            back = UNANSWERED
        except ConnectionRefusedError:  # its agent is not there yet
            return
        except OSError:  # the flow is connected, and cannot be traced
            back = OTHER
        finally:
            self._opening.discard(flow)
        if search := self._search_of(question.ends):
            search.answered(question.ends, flow.source_port, question.path, back)

    async def _probe_back(
        self, question: Question, flow: Flow, hops: int, wait_s: float
    ) -> str | None:
        """Raises OSError if the flow stays in use, or its asker does not open it."""
        loop, reply_ends = asyncio.get_running_loop(), (flow[0], flow[2], question.reply_port)
        for tries in range(BACK_TRIES):
            if loop.time() < self._questions[question] + REMEMBERED_S:
                with suppress(OSError):
                    return await self._probe(flow, hops, wait_s)
            elif not tries % (BACK_TRIES // 2):
                self._send(reply_ends, Again(self.wiring, question.ends))
            await asyncio.sleep(RESET_WAIT_S)
        raise OSError(errno.EADDRINUSE, "the flow cannot be traced")

    async def _answer(self, question: Question) -> None:
        asker, own, own_port = question.ends
        try:
            if (links := self._links(own, asker)) is None or not self._paths(*links):
                return
            paths, theirs = self._paths(*links), self._paths(links[1] ^ 1, links[0] ^ 1)
            flow = Flow(own, own_port, asker, question.source_port)
            need = question.need % len(NEEDS)
            async with self._turns[links[0], self._table.tail[links[1]], need]:
                try:
                    ask = partial(self._probe_back, question)
                    path = await self.tracer.trace(flow, list(paths), need, ask=ask)
                except (OSError, OverflowError):  # the flow is connected, and cannot be traced
                    path, back = None, OTHER
                else:
                    mirrors = path and theirs.get(reverse(path)) == question.path
                    back = MIRRORED if mirrors else OTHER if path else UNANSWERED
            head, wants_way = (self.wiring, question.ends, flow[3]), isinstance(question, WhichWay)
            answer = WayBack(*head, path or ()) if wants_way else Answer(*head, question.path, back)
            self._send((own, asker, question.reply_port), answer)
        finally:
            del self._questions[question]

    def _send(self, ends: Ends, message: Message) -> None:
        self._post(ends, messages.seal(message, self._key))

    def _link_to(self, address: str) -> int | None:
        return self._locations.link_to(address)

    def _links(self, source: str, destination: str) -> tuple[int, int] | None:
        """The port by which this host leaves, and the link by which it reaches another."""
        table, ports = self._table, self._table.links_out[self._host]
        own = ports[0] ^ 1 if source == ANY and len(ports) == 1 else self._link_to(source)
        entry = self._link_to(destination)
        if own is None or entry is None or table.head[own] != self._host:
            return None
        return (own ^ 1, entry) if table.head[entry] < table.host_count else None

    def _paths(self, port: int, entry: int) -> dict[tuple[int, ...], int]:
        table = self._table
        first, last = table.head[port], table.tail[entry]
        is_far = min(first, last) >= table.host_count and table.tail[port] != table.head[entry]
        return table.paths(first, last) if is_far else {}

    def _ends(self, port: int, entry: int) -> Ends | None:
        own, far = self._locations.port_at(port ^ 1), self._locations.port_at(entry)
        return (own[0], *far) if own and far else None

    def _own_port(self, address: str) -> int:
        link = self._link_to(address)
        own = None if link is None else self._locations.port_at(link)
        return own[1] if own else 0

    def _search_of(self, ends: Ends) -> Search | None:
        if (search := self._search_by_addresses.get(ends[:2])) is None:
            links = self._links(*ends[:2])
            if links and (search := self._search(*links)):
                self._search_by_addresses[ends[:2]] = search
        return search

    def _search(self, port: int, entry: int) -> Search | None:
        if len(paths := self._paths(port, entry)) <= 1:
            return None
        if (key := (port, self._table.tail[entry])) not in self._searches:
            self._searches[key] = Search(self, paths, self._paths(entry ^ 1, port ^ 1))
            self._start(self._searches[key].run())
        return self._searches[key]

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    async def _keep_saving(self) -> None:
        saved = self.progress()
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            if (progress := self.progress()) != saved:
                saved = progress
                fields = dict(zip(("sought", "known", "mirrored"), progress, strict=True))
                log.info("routes", extra=fields | {"probes": self.tracer.probes})
                with suppress(MemoryError):
                    await crew.run(self.book.save, self.book.encode())
