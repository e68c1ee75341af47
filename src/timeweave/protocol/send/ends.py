"""Tells the pump which pairs of ports its datagrams to each host may take (pump/native/ways.c).

These are the pairs that are fewest links apart. A frame whose path has other ports, or a relay, was
sent round something, and keeps to that path.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Set

from timeweave.protocol import tuning
from timeweave.protocol.send import wide
from timeweave.protocol.send.interfaces import NumberedPaths
from timeweave.protocol.slices import Path
from timeweave.pump.pump import Lane

MOST_ENDS = 16  # as in the pump
ENTRIES_A_PORT = 2  # so that a slow port at either host leaves the other's all in use


class Ends:
    def __init__(self, paths: NumberedPaths) -> None:
        self._paths, self._table = paths, paths.fabric.table
        self._first: dict[int, Path] = {}  # by host: the path that made it known
        self._chosen: dict[int, list[Path]] = {}
        self.hashed: dict[int, Lane] = {}  # by port: one lane from it that crosses a trunk
        self._barred = self._ports(paths.fabric.capped)
        self._trunks: dict[tuple[int, int], Path | None] = {}  # between two leaves

    def consider(self, path: Path, lane: Lane) -> None:
        """Call this once a path with no relay has a number."""
        if len(path) > 2:
            self.hashed.setdefault(path[0], lane)
        if (host := self._table.head[path[-1]]) not in self._first:
            self._first[host] = path
            self._choose(host)

    def avoid(self, links: Set[int]) -> None:
        """Drained or dead ports. One with a ceiling takes only the frames planned for it."""
        if (barred := self._ports(links) | self._ports(self._paths.fabric.capped)) == self._barred:
            return
        changed, self._barred, table = barred ^ self._barred, barred, self._table
        is_own = not changed.isdisjoint(table.links_out[self._paths.me])
        for host in self._first.keys() if is_own else {table.head[k] for k in changed}:
            if host in self._first:
                self._choose(host)

    def readdress(self, hosts: Set[int]) -> None:
        """The pump keeps a copy of the lanes to each host, and these hosts' have changed."""
        for host in hosts & self._chosen.keys():
            del self._chosen[host]
            self._choose(host)

    def _ports(self, links: Set[int]) -> set[int]:
        table, me = self._table, self._paths.me
        return {k for k in links if table.tail[k] == me or table.head[k] < table.host_count}

    def _choose(self, host: int) -> None:
        table, me = self._table, self._paths.me
        ports, entries = table.links_out[me], table.links_in[host]
        chosen = [self._first[host]]
        if len(ports) > 1 or len(entries) > 1:
            self._paths.fabric.effort.spend(tuning.PRICED_LINK_US * 4 * len(ports) * len(entries))
            turn = (me + host) % len(entries)
            chosen = self._nearest(self._first[host], ports, entries[turn:] + entries[:turn])
        if chosen != self._chosen.get(host):
            self._chosen[host] = chosen
            numbers = [self._paths.number(path) for path in chosen]
            self._paths.net.set_ends(host, numbers, table.tail[entries[0]])

    def _nearest(self, first: Path, ports: list[int], entries: list[int]) -> list[Path]:
        """As evenly as can be over the ports of both hosts. `first` has its number already."""
        routes = [route for a in ports for b in entries if (route := self._route(a, b))]
        fewest = min(map(len, routes), default=0)
        left = {(route[0], route[-1]): route for route in routes if len(route) == fewest}
        is_near = len(first) == fewest and (first[0], first[-1]) in left
        chosen = [first] * is_near
        left.pop((first[0], first[-1]), None)
        # Among so many peers, each port has frames for some that can take any other's.
        each = 1 if self._table.host_count > wide.WIDE_PEERS_IF_HASHED else ENTRIES_A_PORT
        uses = Counter(link for route in chosen for link in (route[0], route[-1]))
        while left and len(chosen) < min(each * max(len(ports), len(entries)), MOST_ENDS):
            ends = min(left, key=lambda it: uses[it[0]] + uses[it[1]])
            chosen.append(left.pop(ends))
            uses.update(ends)
        return chosen

    def _route(self, port: int, entry: int) -> Path | None:
        table, rate = self._table, self._paths.fabric.rate
        if port in self._barred or entry in self._barred or not (rate[port] and rate[entry]):
            return None
        leaves = first, last = table.head[port], table.tail[entry]
        if min(leaves) < table.host_count:
            return (port,) if port == entry else None
        if leaves not in self._trunks:
            self._trunks[leaves] = () if first == last else self._widest(first, last)
        trunk = self._trunks[leaves]
        return None if trunk is None else (port, *trunk, entry)

    def _widest(self, first: int, last: int) -> Path | None:
        rate = self._paths.fabric.rate
        self._paths.fabric.effort.spend(tuning.ROUTES_US)
        trunks = self._table.paths(first, last)
        return min(trunks, key=lambda it: (len(it), -min(rate[k] for k in it)), default=None)
