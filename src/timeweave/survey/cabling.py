"""The cables that flows were seen to take, beside those that the topology has."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise
from socket import inet_aton
from typing import TypeVar

from timeweave.remote.locations import Locations
from timeweave.survey.courses import Course, Port, nameless_hosts
from timeweave.survey.switches import Switches, switch_at

Bundle = tuple[int, ...]  # a link, or several among which a hash chooses unseen
Way = tuple[Bundle, ...]
T = TypeVar("T")

DOUBT = 1e-3  # a cable is missing when luck would hide it less often than this
LOST_BY_CHANCE = 0.1
UNTRACED = 0.05  # of flows; with more, whole switches may be unseen
_AMBIGUOUS = (
    "switches answer probes from the outgoing port, or else all paths cross one spine "
    "(Linux answers from the incoming port with net.ipv4.icmp_errors_use_inbound_ifaddr=1)"
)


class Cabling:
    """Cables have the topology's numbers, and new ones follow. Cable i is links 2i, 2i+1."""

    def __init__(self, courses: Sequence[Course], locations: Locations, doubt: str = "") -> None:
        """`doubt` is a reason to trust no answer to a probe."""
        self._locations, topology = locations, locations.topology
        self.cables = [(link.tail, link.head) for link in topology.links]
        self.ways: dict[Course, Way] = {}
        self.switch_of: dict[Port, str] = {}
        self.link_addresses: dict[int, str] = {}  # of their heads
        self.switch_addresses: dict[str, str] = {}
        self._between: dict[tuple[str, str], list[int]] = defaultdict(list)
        for cable, (tail, head) in enumerate(self.cables):
            self._between[tail, head].append(2 * cable)
            self._between[head, tail].append(2 * cable + 1)

        alive = [course for course in courses if course.is_alive]
        switched = [course for course in alive if not _is_direct(course)]
        self.blindness = _blindness(switched, bool(topology.links)) or doubt
        self.tells_links = False  # whether answers tell parallel links apart
        if not self.blindness:
            self._follow([course for course in switched if course.hops is not None])
        for course in alive:
            if course.expected and (self.blindness or _is_direct(course)):
                self.ways[course] = tuple(
                    tuple(sorted(set(hop))) for hop in zip(*course.expected, strict=True)
                )
        self.seen = {link >> 1 for way in self.ways.values() for hop in way for link in hop}
        witnesses = [c for c in courses if c in self.ways or (c.trail and not c.is_alive)]
        self._working = self.seen | set(() if self.blindness else self._probed(courses))
        self.missing = self._unseen(witnesses, lambda cable: [cable])
        self.dead_switches = self._unseen(witnesses, self.cables.__getitem__)
        self.dead_switches &= {switch.name for switch in topology.switches}
        answering = {name for cable in self._working for name in self.cables[cable]}
        self.dead_switches -= answering
        for course in (course for course in alive if course not in self.ways):
            crossed = {link >> 1 for route in course.expected for link in route[1:-1]}
            self.missing -= {k for k in crossed if not answering.issuperset(self.cables[k])}
            self.dead_switches -= {name for cable in crossed for name in self.cables[cable]}
        tried = {link >> 1 for course in witnesses for route in course.expected for link in route}
        self.missing |= {k for k in tried if not self.dead_switches.isdisjoint(self.cables[k])}

    @property
    def unreached(self) -> set[int]:
        return set(range(len(self.cables))) - self.seen - self.missing

    def ends(self, link: int) -> tuple[str, str]:
        tail, head = self.cables[link >> 1]
        return (head, tail) if link & 1 else (tail, head)

    def _follow(self, courses: list[Course]) -> None:
        switches = Switches(courses, self._locations)
        if switches.is_doubtful:
            addresses = {address for course in courses for address in course.hops or ()}
            if any(switch_at(self._locations, address) is None for address in addresses):
                self.blindness = _AMBIGUOUS
                return
            switches = Switches(courses, self._locations, by_link=False)
        self.tells_links = switches.answer_by_link
        heard: dict[tuple[str, str], set[str]] = defaultdict(set)
        for course in courses:
            self.switch_of |= {port: switches[port] for port in (course.source, course.target)}
            for before, address in pairwise(course.hops or ()):
                heard[switches[before], switches[address]].add(address)
        for (tail, head), addresses in sorted(heard.items()):
            while len(self._between[tail, head]) < (
                len(addresses) if switches.answer_by_link else 1
            ):
                self._add(tail, head)
        entries = self._entries()
        for course in courses:
            hops = course.hops or []
            trunks = [
                self._trunk(
                    course,
                    ends,
                    address,
                    sorted(heard[ends], key=inet_aton) * switches.answer_by_link,
                )
                for before, address in pairwise(hops)
                if (ends := (switches[before], switches[address]))[0] != ends[1]
            ]
            way = self.ways[course] = (
                (entries[course.source] ^ 1,),
                *trunks,
                (entries[course.target],),
            )
            if switches.have_one_address:
                self.switch_addresses |= {switches[address]: address for address in hops}
            elif switches.answer_by_link and len(way) == len(hops) + 1:
                self.link_addresses |= {
                    k[0]: a for k, a in zip(way, hops, strict=False) if len(k) == 1
                }

    def _entries(self) -> dict[Port, int]:
        """The link into each port: the topology's, if that comes from the right switch."""
        entries = {
            port: port.entry
            for port, switch in self.switch_of.items()
            if port.entry is not None and port.entry in self._between[switch, port.host]
        }
        taken = set(entries.values())
        for port, switch in sorted(self.switch_of.items(), key=str):
            if port not in entries:
                free = [link for link in self._between[switch, port.host] if link not in taken]
                entries[port] = free[0] if free else self._add(port.host, switch) ^ 1
                taken.add(entries[port])
            self.link_addresses[entries[port]] = port.address
        return entries

    def _trunk(
        self, course: Course, ends: tuple[str, str], address: str, heard: list[str]
    ) -> Bundle:
        links = self._between[ends]
        chosen = [link for link in links if all(link in route for route in course.expected)]
        if course.expected and len(chosen) == 1:
            return (chosen[0],)
        if heard and (link := self._locations.link_to(address)) in links:
            return (link,)
        return (links[heard.index(address)],) if len(heard) == len(links) else tuple(links)

    def _add(self, tail: str, head: str) -> int:
        link = 2 * len(self.cables)
        self.cables.append((tail, head))
        self._between[tail, head].append(link)
        self._between[head, tail].append(link + 1)
        return link

    def _probed(self, courses: Sequence[Course]) -> Iterator[int]:
        """The cables that dead flows' probes crossed, to addresses that no live flow met."""
        met = {address for course in courses for address in course.hops or ()}
        head = self._locations.table.head
        for course in courses:
            hops = course.trail.hops if course.trail and not course.is_alive else []
            for address, links in zip(hops, zip(*course.expected, strict=True), strict=False):
                if address and address not in met:
                    switch = switch_at(self._locations, address)
                    cables = {k >> 1 for k in links if switch in (None, head[k])} - self.seen
                    if len(cables) == 1:
                        yield from cables

    def _unseen(self, courses: list[Course], parts: Callable[[int], Iterable[T]]) -> set[T]:
        """A flow bears witness against a part if the rest of a route through it is known to work.

        `parts` gives those whose death would silence a cable: the cable, or its two ends.
        Among `n` routes a flow takes that one once in `n` times, and half as often gets back too.
        """
        unseen_by_luck: dict[T, float] = defaultdict(lambda: 1.0)
        for course in courses:
            for route in course.expected:
                unseen = [set(parts(k >> 1)) for k in route if k >> 1 not in self._working]
                for part in set.intersection(*unseen) if unseen else ():
                    ways = len(course.expected)
                    unseen_by_luck[part] *= 1 - 0.5 / ways if ways > 1 else LOST_BY_CHANCE
        return {part for part, chance in unseen_by_luck.items() if chance < DOUBT}


def _is_direct(course: Course) -> bool:
    return len(course.expected) == 1 == len(course.expected[0])


def _blindness(courses: list[Course], has_links: bool) -> str:
    """Why the flows' own switches cannot be told from their answers; empty if they can."""
    traced = [course for course in courses if course.hops is not None]
    old = nameless_hosts(courses)
    nameless = sum(course.source.host in old for course in courses)
    if 2 * nameless > len(courses):
        return "hosts' kernels, being older than Linux 5.8, do not say who answered a probe"
    if len(traced) < (1 - UNTRACED) * (len(courses) - nameless):
        return "the switches do not answer probes"
    if not has_links:
        return ""
    far = [course for course in traced if course.expected and len(course.expected[0]) > 2]
    if 2 * sum(len(c.hops or ()) < len(c.expected[0]) - 1 for c in far) > len(far):
        return "some switches forward without routing, so probes do not see them"
    ports = {course.source for course in courses}
    firsts = {(c.source, route[0]) for c in courses for route in c.expected}
    if len({port.host for port in ports}) == len(ports) < len(firsts):
        return "hosts have several ports, and the topology does not give their addresses"
    return ""
