"""Works out which addresses belong to one switch, and which switch of the topology that is.

Many switches answer from the address of the link that brought the probe. That link has one far end,
so whatever answers just before one address is one switch. Others answer from a single address,
which shows when a leaf answers alike to its own hosts and to those of other leaves. The rest answer
from the link by which the answer leaves. Read as the first kind, they look just like one spine with
parallel links, so such a picture is never believed.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Sequence
from itertools import count, pairwise
from socket import inet_aton

from scipy.cluster.hierarchy import DisjointSet

from timeweave.remote.locations import Locations
from timeweave.survey.courses import Course, Port

ONE_SPINE = 0.75  # of the flows into last switches; with two, each would bring half


def switch_at(locations: Locations, address: str) -> int | None:
    """The switch that is known to have an address."""
    topology, link = locations.topology, locations.link_to(address)
    if link is None:
        return next(
            (topology.index[s.name] for s in topology.switches if s.address == address), None
        )
    return node if (node := int(topology.head[link])) >= len(topology.hosts) else None


class Switches:
    def __init__(
        self, courses: Sequence[Course], locations: Locations, by_link: bool = True
    ) -> None:
        """Each course has all of its hops. A port stands for the switch that it is plugged into.

        Without `by_link`, an address is not taken to say which link a probe came by.
        """
        self._locations, self._topology = locations, locations.topology
        self._sets = DisjointSet()
        trails = [course.hops or [] for course in courses]
        firsts = {hops[0] for hops in trails if hops}
        self.have_one_address = any(hops[-1] in firsts for hops in trails if len(hops) > 1)
        self.answer_by_link = by_link and not self.have_one_address
        for course, hops in zip(courses, trails, strict=True):
            self._join(course.source, hops[0] if hops else course.target)
            self._join(course.target, hops[-1] if hops else course.source)
            for before, address in pairwise(hops):
                self._join(before, ("before", address) if self.answer_by_link else before)
        addresses = sorted({address for hops in trails for address in hops}, key=inet_aton)
        self._join_known(addresses)
        steps = {step for hops in trails for step in pairwise(hops)}
        self._join_halves(addresses, steps, {self._sets[address] for address in firsts})
        ports = sorted(
            {port for course in courses for port in (course.source, course.target)}, key=str
        )
        self._names = self._match(addresses, ports, steps)
        self.is_doubtful = self.answer_by_link and self._has_one_spine(trails, steps)

    def __getitem__(self, address_or_port: str | Port) -> str:
        """A switch's name: the topology's, or a new one."""
        return self._names[self._sets[address_or_port]]

    def _has_one_spine(self, trails: list[list[str]], steps: set[tuple[str, str]]) -> bool:
        links = {(self[before], address) for before, address in steps}
        has_parallels = len(links) > len({(tail, self[address]) for tail, address in links})
        feeders: dict[str, Counter[str]] = defaultdict(Counter)
        for hops in trails:
            if len(hops) > 1:
                feeders[self[hops[-1]]][self[hops[-2]]] += 1
        most = sum(max(each.values()) for each in feeders.values())
        return has_parallels and most > ONE_SPINE * sum(each.total() for each in feeders.values())

    def _join(self, one: Hashable, other: Hashable) -> None:
        self._sets.add(one)
        self._sets.add(other)
        self._sets.merge(one, other)

    def _join_known(self, addresses: list[str]) -> None:
        for address in addresses:
            if (switch := switch_at(self._locations, address)) is not None:
                self._join(address, switch)

    def _join_halves(
        self, addresses: list[str], steps: set[tuple[str, str]], leaves: set[Hashable]
    ) -> None:
        """Between just two leaves, nothing ties a spine's one direction to its other."""
        sets = self._sets
        before, after = defaultdict(set), defaultdict(set)
        for one, other in steps:
            after[sets[one]].add(sets[other])
            before[sets[other]].add(sets[one])
        halves = dict.fromkeys(
            switch
            for switch in (sets[address] for address in addresses)
            if switch not in leaves and before[switch] and after[switch]
            if before[switch].isdisjoint(after[switch])
        )
        # Between two sites, several such halves stand in a row.
        follower = {
            one: other
            for one in halves
            for other in after[one]
            if other in halves and len(after[one]) == len(before[other]) == 1
        }
        waiting: dict[object, list[list[Hashable]]] = defaultdict(list)
        for row in ([switch] for switch in halves if switch not in follower.values()):
            while row[-1] in follower:
                row.append(follower[row[-1]])
            ins, outs = frozenset(before[row[0]]), frozenset(after[row[-1]])
            if backs := waiting[outs, ins, len(row)]:
                for half, back in zip(row, reversed(backs.pop(0)), strict=True):
                    self._join(half, back)
            else:
                waiting[ins, outs, len(row)].append(row)

    def _match(
        self, addresses: list[str], ports: list[Port], steps: set[tuple[str, str]]
    ) -> dict[Hashable, str]:
        """From the hosts inwards, each takes the name that shares the most named neighbours.

        Among equals, the order of the addresses is taken for that of the topology.
        """
        sets, topology, table = self._sets, self._topology, self._locations.table
        nodes = {sets[node]: node for node in range(len(topology.names)) if node in sets}
        order = {
            switch: n
            for n, switch in enumerate(dict.fromkeys(sets[k] for k in (*addresses, *ports)))
        }
        votes: Counter[tuple[Hashable, int]] = Counter()
        for port in ports:
            host = topology.index.get(port.host)
            entries = (
                [port.entry]
                if port.entry is not None
                else []
                if host is None
                else table.links_in[host]
            )
            votes.update((sets[port], table.tail[entry]) for entry in entries)
        cables = {pair for a, b in steps for pair in ((sets[a], sets[b]), (sets[b], sets[a]))}
        while True:
            for near, far in cables:
                if near in nodes:
                    votes.update(
                        (far, node)
                        for node in {table.head[k] for k in table.links_out[nodes[near]]}
                    )
            named, taken = len(nodes), set(nodes.values())
            for switch, node in sorted(votes, key=lambda k: (-votes[k], order[k[0]], k[1])):
                if switch not in nodes and node not in taken and node >= table.host_count:
                    nodes[switch] = node
                    taken.add(node)
            if len(nodes) == named:
                break
            votes.clear()
        edge = {sets[port] for port in ports}
        fresh = {is_edge: self._fresh("leaf" if is_edge else "spine") for is_edge in (False, True)}
        return {
            switch: topology.names[nodes[switch]]
            if switch in nodes
            else next(fresh[switch in edge])
            for switch in order
        }

    def _fresh(self, stem: str) -> Iterator[str]:
        return (name for n in count() if (name := f"{stem}{n}") not in self._topology.index)
