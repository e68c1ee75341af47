"""What flows show besides cables: closed ports, small MTUs, and obstacles to tracing."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from timeweave.model.routes import Route
from timeweave.remote.locations import Locations
from timeweave.remote.obstacles import Choices, Obstacle, listed
from timeweave.remote.survey import Sight
from timeweave.survey.cabling import Cabling
from timeweave.survey.courses import SURE_BITS, Course, nameless_hosts
from timeweave.survey.switches import switch_at

OLDEST_KERNEL = 5, 8
LEAST_LOSSES = 3  # on ways that work, for them to be no accident


def closed_to_tcp(courses: Sequence[Course], sights: Mapping[str, Sight]) -> set[str]:
    """The hosts that no connection reached, though their cables carry something."""
    alive = [course for course in courses if course.is_alive]
    working = {course.source.host for course in alive}
    working |= {host for host, sight in sights.items() if sight.datagrams}
    tried = {course.target.host for course in courses if course.trail}
    return tried & working - {course.target.host for course in alive}


def port_notes(courses: Sequence[Course], sights: Mapping[str, Sight]) -> Iterator[str]:
    reached = [course.target.host for course in courses if course.is_alive]
    deaf = {
        host
        for host, sight in sights.items()
        if not sight.datagrams and reached.count(host) >= LEAST_LOSSES
    }
    for protocol, hosts in ("TCP", closed_to_tcp(courses, sights)), ("UDP", deaf):
        if hosts:
            ports = listed([f"{host}:{sights[host].port}" for host in sorted(hosts)])
            yield f"No {protocol} reached {ports}. Jobs need it: let firewalls admit it."


def mtu_notes(cabling: Cabling, stated_mtu: int) -> Iterator[str]:
    """A flow's small packets are the fault of those of its cables that passed no larger ones."""
    sizes = {c: c.trail.mtu for c in cabling.ways if c.trail and c.trail.mtu is not None}
    largest: dict[int, int] = defaultdict(int)
    for course, size in sizes.items():
        for link in (link for bundle in cabling.ways[course] for link in bundle):
            largest[link >> 1] = max(largest[link >> 1], size)
    usual = max(largest.values(), default=stated_mtu)
    suspects: dict[int, set[int]] = defaultdict(set)
    for course, size in sizes.items():
        if size < usual or not size:
            way = cabling.ways[course]
            own = {link >> 1 for hop in way for link in hop if largest[link >> 1] == size}
            suspects[size] |= own or {link >> 1 for hop in way if hop[1:] for link in hop}
    if usual not in (0, stated_mtu):
        yield f"The largest packets have {usual} bytes: give the controllers `--mtu {usual}`."
    for size, cables in sorted(suspects.items()):
        if names := listed([":".join(cabling.cables[cable]) for cable in sorted(cables)]):
            fate = f"Packets are held to {size} bytes" if size else "Full packets vanish"
            yield f"{fate} on some or all of {names}. Give every port the same MTU."


def obstacles(courses: Sequence[Course], cabling: Cabling, locations: Locations) -> set[Obstacle]:
    names, table = locations.topology.names, locations.table
    alive = [(course, course.trail) for course in courses if course.trail and course.is_alive]
    heard = {switch_at(locations, hop) for _, trail in alive for hop in trail.hops if hop}
    old = nameless_hosts(courses)
    found = {Obstacle("old-kernel", host) for host in old}
    silences: Counter[int] = Counter()
    for course, trail in alive:
        routes = course.expected if len(course.expected) > 1 else []
        if course.hops is None and course.source.host not in old:
            depth = len(trail.hops) - 1
            silences.update({table.head[k] for route in routes for k in route[:-1][depth:][:1]})
        for route in routes:
            if course.hops is not None and len(course.hops) < len(route) - 1:
                found.update(Obstacle("bridged", names[table.head[k]]) for k in route[1:-2])
    found.update(
        Obstacle("silent", names[switch])
        for switch, count in silences.items()
        if count >= LEAST_LOSSES and switch not in heard
    )
    for hop in {hop for way in cabling.ways.values() for hop in way if hop[1:]}:
        if not (cabling.blindness or cabling.tells_links):
            found.add(Obstacle("parallel", cabling.ends(hop[0])[1]))
    return found | set(_hashing(courses, cabling))


def old_kernels(courses: Sequence[Course], sights: Mapping[str, Sight]) -> set[Obstacle]:
    """A version counts only where no switch was heard, since vendors mend old kernels."""
    hearing = {course.source.host for course in courses if course.hops}
    return {
        Obstacle("old-kernel", host)
        for host, sight in sights.items()
        if sight.kernel < OLDEST_KERNEL and host not in hearing
    }


def unsteady(courses: Sequence[Course]) -> list[Course]:
    """Those that were followed twice, and passed other switches the second time."""
    first: dict[object, list[str]] = {}
    return [c for c in courses if c.hops and first.setdefault(c.flow, c.hops)[:-1] != c.hops[:-1]]


def _hashing(courses: Sequence[Course], cabling: Cabling) -> Iterator[Obstacle]:
    """Which switch was reached is judged by the address that answered, whoever has it."""
    trunks: dict[tuple[str, str], set[Route]] = defaultdict(set)  # by first and last switch

    def between(route: Route) -> tuple[str, str]:
        return cabling.ends(route[0])[1], cabling.ends(route[-1])[0]

    taken = {course: tuple(hop[0] for hop in way) for course, way in cabling.ways.items()}
    for course, route in taken.items():
        for each in (route, *course.expected):
            trunks[between(each)].add(each[1:-1])
    choices, seen = Choices(SURE_BITS), set()
    for course in courses:
        if course.is_repeat and not course.is_alive:
            choices.note_silence()
        if course.hops and course in taken and course.flow not in seen:
            seen.add(course.flow)
            route, forks = taken[course], []
            paths = {path for path in trunks[between(route)] if len(path) == len(route) - 2}
            for depth, (link, address) in enumerate(
                zip(route[1:-1], course.hops[1:], strict=False)
            ):
                switch, reached = cabling.ends(link)
                if (options := len({cabling.ends(path[depth])[1] for path in paths})) > 1:
                    forks.append((switch, options, address))
                    if cabling.blindness:  # and so the next switch is not known
                        break
                paths = {path for path in paths if cabling.ends(path[depth])[1] == reached}
            choices.note(course.flow[::2], forks)
    yield from choices.obstacles()
    for course in unsteady(courses):
        first = course.expected and cabling.ends(course.expected[0][0])[1]
        yield Obstacle("unsteady", first or course.source.host)
