"""What a cluster's own description tells us, and what must be asked before it is a topology."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal

from timeweave.model import hostlist
from timeweave.model.documents import require, unknown
from timeweave.model.importers.tiers import Tiers
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_checks import check_topology

Kind = Literal["host", "uplink"]


@dataclass
class Cable:
    lower: str  # a host, or the switch nearer to the hosts
    upper: str
    gbps: float | None = None
    tier: str = ""  # cables of one kind and tier are likely to share a rate


@dataclass
class Survey:
    hosts: set[str] = field(default_factory=set)
    switches: set[str] = field(default_factory=set)
    cables: list[Cable] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)  # what was left out or assumed
    _odd_leaves: set[str] = field(default_factory=set)

    def keep_hosts(self, names: Sequence[str]) -> None:
        for name in names:
            if name not in self.hosts:
                raise unknown("host", name, self.hosts)
        self.leave_out(list(self.hosts - set(names)))

    def leave_out(self, names: Sequence[str]) -> None:
        for name in names:
            if name not in self.hosts and name not in self.switches:
                raise unknown("host or switch", name, self.switches | self.hosts)
        dropped = set(names)
        self.hosts -= dropped
        self.switches -= dropped
        self.cables = [c for c in self.cables if dropped.isdisjoint((c.lower, c.upper))]

    def set_rates(self, kind: Kind, rates: Sequence[tuple[Sequence[str], float]]) -> None:
        """Give rates to the host links or uplinks of the named nodes, whatever the file said.

        A host's name counts before a switch's, and a later rate before an earlier one. A rate with
        no names is for the cables that have none. Each name and each rate must come to something.
        """
        if kind == "uplink":
            self._find_parents(name for names, _ in rates for name in names)
        cables = [cable for cable in self.cables if self._owner(cable)[0] == kind]
        what = "host link" if kind == "host" else "uplink"
        at: dict[str, list[int]] = {}
        for number, cable in enumerate(cables):
            for name in (cable.lower, cable.upper) if kind == "host" else (cable.lower,):
                at.setdefault(name, []).append(number)
        claims = []  # (precedence, the rate's position, its cables)
        for position, (names, _) in enumerate(rates):
            for name in names:
                if name not in self.switches and name not in self.hosts:
                    raise unknown("host or switch", name, self.switches | self.hosts)
                require(name in at, f"{name!r} has no {what}")
                claims.append((1 + (name in self.hosts), position, at[name]))
            if not names:
                claims.append((0, position, [n for n, c in enumerate(cables) if c.gbps is None]))
        winner = {n: position for _, position, numbers in sorted(claims) for n in numbers}
        parts = self._parts(cables)
        for number, position in winner.items():
            cables[number].gbps = rates[position][1] / parts[number]
        for position, (names, gbps) in enumerate(rates):
            has = [cable.gbps == gbps / part for cable, part in zip(cables, parts, strict=True)]
            taken = (has[n] for _, p, ns in claims if p == position for n in ns)
            agrees = not names and cables and all(has)
            cause = "each has another from the file or a flag" if cables else "there is none"
            rate = f"{brief(names)}{'=' * bool(names)}{gbps:g}"
            require(agrees or any(taken), f"no {what} would get the rate {rate}: {cause}")

    def answer(self, kind: Kind, gbps: float, switches: Sequence[str]) -> None:
        """Settle one of the `questions`."""
        chosen = {(kind, switch) for switch in switches}
        for cable, part in zip(self.cables, self._parts(self.cables), strict=True):
            if cable.gbps is None and self._owner(cable) in chosen:
                cable.gbps = gbps / part

    def questions(self) -> list[tuple[Kind, list[str]]]:
        """The groups of switches whose host links or uplinks still lack a rate."""
        groups: dict[tuple[Kind, str], set[str]] = {}
        for cable in self.cables:
            if cable.gbps is None:
                kind, switch = self._owner(cable)
                groups.setdefault((kind, cable.tier), set()).add(switch)
        return [(key[0], sorted(groups[key], key=natural_order)) for key in sorted(groups)]

    def _parts(self, cables: Sequence[Cable]) -> list[int]:
        """Among how many cables each one's rate is divided: an uplink's is their total."""
        parallel = Counter((cable.lower, cable.upper) for cable in cables)
        return [1 if it.lower in self.hosts else parallel[it.lower, it.upper] for it in cables]

    def turn_upwards(self) -> None:
        """Make the lower end of each cable the child, where the file does not say which is."""
        tiers = Tiers(self.hosts, [(cable.lower, cable.upper) for cable in self.cables])
        for cable in self.cables:
            cable.lower, cable.upper = sorted(
                (cable.lower, cable.upper), key=lambda it: (tiers.level(it), natural_order(it))
            )
        self._odd_leaves = tiers.odd_leaves
        if tiers.idle_leaves:
            names = brief(sorted(tiers.idle_leaves, key=natural_order))
            self.notes.append(f"took these switches for leaves with no hosts: {names}")
        if tiers.doubtful_tops:
            names = brief(sorted(tiers.doubtful_tops, key=natural_order))
            self.notes.append(f"took these for parents, but they may be empty leaves: {names}")

    def _find_parents(self, switches: Iterable[str]) -> None:
        """These are said to have uplinks. If one has none, what seemed an odd leaf is above it."""
        tops = set(switches) - {cable.lower for cable in self.cables}
        turned = [c for c in self.cables if c.upper in tops and c.lower in self._odd_leaves]
        for parent, child in sorted({(cable.lower, cable.upper) for cable in turned}):
            self.notes.append(f"took {parent} for a parent of {child}, though it has hosts")
        for cable in turned:
            cable.lower, cable.upper = cable.upper, cable.lower

    def _owner(self, cable: Cable) -> tuple[Kind, str]:
        return ("host", cable.upper) if cable.lower in self.hosts else ("uplink", cable.lower)

    def topology(self, make_host: Callable[[str], Host], latency_us: float) -> Topology:
        """Nodes and links are sorted by name, so the order of the file's lines does not matter."""
        require(self.hosts, "it describes no hosts")
        order = {name: natural_order(name) for name in self.hosts | self.switches}
        cables = sorted(self.cables, key=lambda c: (order[c.lower], order[c.upper], c.gbps))
        return check_topology(
            Topology(
                tuple(map(make_host, sorted(self.hosts, key=order.__getitem__))),
                tuple(Link(c.lower, c.upper, c.gbps or 0.0, latency_us) for c in cables),
                tuple(map(Switch, sorted(self.switches, key=order.__getitem__))),
            )
        )

    def islands(self) -> list[list[str]]:
        """The groups of hosts that can reach each other, largest first."""
        group = {name: [name] for name in self.hosts | self.switches}
        for cable in self.cables:
            small, large = sorted((group[cable.lower], group[cable.upper]), key=len)
            if small is not large:
                large += small
                group.update(dict.fromkeys(small, large))
        found: dict[int, list[str]] = {}
        for host in sorted(self.hosts, key=natural_order):
            found.setdefault(id(group[host]), []).append(host)
        return sorted(found.values(), key=len, reverse=True)


def natural_order(name: str) -> str:
    """A key that puts `node2` before `node10`."""
    return re.sub(r"\d+", lambda digits: digits[0].zfill(20), name) + "\0" + name


def unused_name(name: str, taken: Container[str]) -> str:
    while name in taken:
        name += "_"
    return name


def brief(names: Sequence[str]) -> str:
    text = hostlist.compress(names)
    return text if len(text) <= 100 else f"{text[:97]}..."
