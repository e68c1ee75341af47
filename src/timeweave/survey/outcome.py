"""The corrected topology, and how it differs from the one that the cluster was given."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from timeweave.model.topology import BYTES_PER_S_PER_GBPS, Host, Link, Switch, Topology
from timeweave.model.topology_checks import check_topology
from timeweave.remote.obstacles import Obstacle
from timeweave.survey.cabling import Bundle, Cabling
from timeweave.survey.rates import differs


class Difference(msgspec.Struct, omit_defaults=True):
    kind: Literal["rate", "missing", "new", "bond", "latency"]
    tail: str = msgspec.field(name="from")
    head: str = msgspec.field(name="to")
    stated_gbps: float | None = None
    gbps: float | None = None
    back_gbps: float | None = None
    at_least: bool = False  # nothing could fill it
    shared: bool = False  # only the sum over some links, among which switches hash, is known
    bond: int | None = None  # its cables, if they are not as many as stated
    latency_us: float | None = None  # if it is far longer than stated, or than other new cables


class Report(msgspec.Struct):
    hosts: int
    cables: int
    filled: int  # cables whose rate was measured, and not only bounded from below
    differences: list[Difference]
    unreached: list[str]  # cables that are left as they were
    unfilled: list[str]  # so are these, which were neither filled nor held a flow back
    notes: list[str]
    obstacles: list[Obstacle]  # to hashing, or to tracing routes


def _rounded(value: float) -> float:
    return float(f"{value:.3g}")


class Outcome:
    def __init__(
        self,
        stated: Topology,
        cabling: Cabling,
        findings: Mapping[Bundle, tuple[float, bool]],
        bonds: Mapping[int, int],
        latencies_s: Mapping[int, float],
        slowdown: float,
    ) -> None:
        """`stated` is at its nominal rates, and the rest is as measured."""
        self._long_us = {k: _rounded(1e6 * each_s / slowdown) for k, each_s in latencies_s.items()}
        self._stated, self._cabling, self._slowdown = stated, cabling, slowdown
        self._bonds, count = bonds, 2 * len(cabling.cables)
        self._old = np.zeros(count)
        self._old[: len(stated.wire_rate)] = stated.wire_rate / BYTES_PER_S_PER_GBPS
        self._found, self._exact, self._shared = np.zeros(count), *np.zeros((2, count), bool)
        # A link's own measurement comes last, and overrides its share of a bundle's.
        for bundle in sorted(findings, key=len, reverse=True):
            links, (rate, is_exact) = list(bundle), findings[bundle]
            weights = self._old[links] if self._old[links].all() else np.ones(len(links))
            self._found[links] = rate * slowdown / BYTES_PER_S_PER_GBPS * weights / weights.sum()
            self._exact[links], self._shared[links] = is_exact, len(links) > 1
        self.filled = int(self._exact.reshape(-1, 2).any(axis=1).sum())
        ruled = self._found[::2] + self._found[1::2]
        self.unfilled = [cable for cable in sorted(cabling.seen) if not ruled[cable]]
        self.differences: list[Difference] = []

    def topology(self, hosts: Sequence[Host], with_addresses: bool) -> Topology:
        cabling, stated = self._cabling, self._stated
        latency_us = self._latencies_us({host.name for host in hosts})
        links = []
        for cable, (tail, head) in enumerate(cabling.cables):
            old = stated.links[cable] if cable < len(stated.links) else None
            if old and cable in cabling.missing:
                self.differences.append(Difference("missing", tail, head, old.gbps))
            elif link := self._measured(cable, old or Link(tail, head, 0, latency_us[cable])):
                ends = (cabling.link_addresses.get(2 * cable + back) for back in (1, 0))
                known = dict(zip(("tail_address", "head_address"), ends, strict=True))
                links.append(
                    replace(link, **{k: v for k, v in known.items() if v and with_addresses})
                )
        names = {name for link in links for name in (link.tail, link.head)}
        names -= {host.name for host in hosts} | set(stated.names)
        switches = [*stated.switches, *map(Switch, sorted(names, key=lambda n: (len(n), n)))]
        if with_addresses:
            given = cabling.switch_addresses
            switches = [replace(s, address=given.get(s.name, s.address)) for s in switches]
        return check_topology(Topology(tuple(hosts), tuple(links), tuple(switches), stated.routing))

    def _measured(self, cable: int, link: Link) -> Link | None:
        before, rated = len(self.differences), self._rated(cable, link)
        bond, latency_us = self._bonds.get(cable, link.bond), self._long_us.get(cable)
        if rated is None or (bond == link.bond and not latency_us):
            return rated
        if len(self.differences) == before:
            same = link.tail, link.head, link.gbps, link.gbps
            self.differences.append(Difference("latency" if latency_us else "bond", *same))
        self.differences[-1].bond = bond if bond != link.bond else None
        self.differences[-1].latency_us = latency_us
        return replace(rated, bond=bond, latency_us=latency_us or link.latency_us)

    def _rated(self, cable: int, link: Link) -> Link | None:
        both = slice(2 * cable, 2 * cable + 2)
        old, found, exact = self._old[both], self._found[both], self._exact[both]
        changed = np.array(
            [rate > 0 and differs(rate, was) for rate, was in zip(found, old, strict=True)]
        )
        if not changed.any():
            return link if old.any() else None
        rates = np.where(changed, found, old)
        # Most cables are alike both ways: say otherwise only where both ways were measured.
        is_even = not old.any() or old[0] == old[1]
        if not link.duplex:
            rates[1] = rates[0]
        elif is_even and not (exact.all() and differs(rates.min(), rates.max())):
            rates[:] = max(found[exact].max(initial=0), found.max())
            if old.any() and not differs(rates[0], old[0]):
                return link
        out, back = map(_rounded, rates)
        link = replace(link, gbps=out, back_gbps=back if back != out else None)
        self.differences.append(
            Difference(
                "rate" if old.any() else "new",
                link.tail,
                link.head,
                _rounded(old[0]) or None,
                link.gbps,
                link.back_gbps,
                at_least=not exact.any(),
                shared=bool(self._shared[both].any()),
            )
        )
        return link

    def _latencies_us(self, hosts: set[str]) -> list[float]:
        """One for all ports and one for short trunks, by the quickest flow of each length."""
        quickest_s: dict[int, float] = {}
        for course, way in self._cabling.ways.items():
            is_short = not any(hop[0] >> 1 in self._long_us for hop in way)
            if is_short and course.trail and (round_trip_s := course.trail.round_trip_s):
                quickest_s[len(way)] = min(quickest_s.get(len(way), round_trip_s), round_trip_s)
        if not quickest_s:
            return [0.0] * len(self._cabling.cables)
        short, long = min(quickest_s), max(quickest_s)
        port_s = trunk_s = quickest_s[short] / short / 2
        if long > short:
            trunk_s = max(quickest_s[long] - quickest_s[short], 0) / (long - short) / 2
        port_us, trunk_us = (float(f"{s * 1e6 / self._slowdown:.2g}") for s in (port_s, trunk_s))
        return [trunk_us if hosts.isdisjoint(ends) else port_us for ends in self._cabling.cables]
