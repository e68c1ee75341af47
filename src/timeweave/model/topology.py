"""The cluster's graph.

Nodes are numbered hosts first, then switches. Entry `i` of `links` is the directed links `2i`
(from -> to) and `2i + 1` (back). Everywhere else in the code, "link" means a directed link.
"""

from __future__ import annotations

import hashlib
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

import msgspec
import numpy as np

BYTES_PER_S_PER_GBPS = 1e9 / 8
PS_PER_S = 10**12
# The cached properties that new rates leave as they are.
_WIRED = ("names", "index", "tail", "head", "wiring", "latency_ps", "relay_buffer", "ceiling")


class Host(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    ranks: int = 1
    rank_gbps: float = 3200.0
    relay_buffer_bytes: int = 256 << 20


class Switch(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    address: str | None = None  # from which it answers probes, if that is one for all its links


class Link(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    tail: str = msgspec.field(name="from")
    head: str = msgspec.field(name="to")
    gbps: float
    latency_us: float = 0.0
    duplex: bool = True
    back_gbps: float | None = None  # the rate from `head` to `tail`, where it differs
    max_gbps: float | None = None  # the most that may ever be sent each way, whatever is measured
    # The IPv4 addresses of the link's own ends.
    tail_address: str | None = msgspec.field(default=None, name="from_address")
    head_address: str | None = msgspec.field(default=None, name="to_address")
    bond: int = 1  # equal cables that share its rate; a hash puts each connection on one


@dataclass(frozen=True)
class Topology:
    hosts: tuple[Host, ...]
    links: tuple[Link, ...]
    switches: tuple[Switch, ...] = ()
    routing: Literal["static", "ecmp"] = "static"  # addresses choose a route, or a hash does

    @cached_property
    def names(self) -> list[str]:
        return [host.name for host in self.hosts] + [switch.name for switch in self.switches]

    @cached_property
    def index(self) -> dict[str, int]:
        return {name: node for node, name in enumerate(self.names)}

    @cached_property
    def tail(self) -> np.ndarray:
        ends = [self.index[name] for link in self.links for name in (link.tail, link.head)]
        return np.array(ends, np.int64)

    @cached_property
    def head(self) -> np.ndarray:
        return self.tail.reshape(-1, 2)[:, ::-1].ravel()

    @cached_property
    def racks(self) -> dict[str, int]:
        """By host: the first switch that it is plugged into, or else its own node."""
        first = np.full(len(self.names), len(self.names))
        is_uplink = self.head >= len(self.hosts)
        np.minimum.at(first, self.tail[is_uplink], self.head[is_uplink])
        nodes = np.where(first < len(first), first, np.arange(len(first))).tolist()
        return {host.name: node for host, node in zip(self.hosts, nodes, strict=False)}

    @cached_property
    def wire_rate(self) -> np.ndarray:
        """Bytes a second that each link is said to carry; 0 for a one-way link's absent half."""
        gbps = [(k.gbps, (k.back_gbps or k.gbps) * k.duplex) for k in self.links]
        return np.array(gbps, float).ravel() * BYTES_PER_S_PER_GBPS

    @cached_property
    def ceiling(self) -> np.ndarray:
        """Bytes a second that the operator allows on each link; infinite unless it is held back."""
        return np.repeat([k.max_gbps or np.inf for k in self.links], 2) * BYTES_PER_S_PER_GBPS

    @cached_property
    def rate(self) -> np.ndarray:
        """Bytes a second to plan for on each link: a first guess, and never above its ceiling."""
        return np.minimum(self.wire_rate, self.ceiling)

    @cached_property
    def latency_ps(self) -> np.ndarray:
        latency_us = np.repeat([link.latency_us for link in self.links], 2)
        return np.rint(latency_us * 1e6).astype(np.int64)

    @cached_property
    def bond(self) -> np.ndarray:
        """The number of cables in each link."""
        return np.repeat([link.bond for link in self.links], 2)

    @cached_property
    def address(self) -> list[str | None]:
        """The address of each link's head on that link, where the file gives one."""
        return [end for link in self.links for end in (link.head_address, link.tail_address)]

    @cached_property
    def relay_buffer(self) -> np.ndarray:
        return np.array([host.relay_buffer_bytes for host in self.hosts], np.int64)

    @cached_property
    def wiring(self) -> str:
        """A hash of what is plugged into what. Rates, latencies and ranks do not change it."""
        cables = [(link.tail, link.head, link.duplex) for link in self.links]
        shape = msgspec.json.encode([len(self.hosts), self.names, cables, self.routing])
        return hashlib.sha256(shape).hexdigest()[:16]

    def link_name(self, link: int) -> str:
        return f"{self.names[self.tail[link]]}->{self.names[self.head[link]]}"

    def to_json(self) -> bytes:
        fields = {"hosts": self.hosts, "switches": self.switches, "links": self.links}
        routing = {} if self.routing == "static" else {"routing": self.routing}
        return msgspec.json.encode(fields | routing)

    def with_rates(self, rate: np.ndarray) -> Topology:
        """The same wiring and ceilings with these bytes a second, positive wherever a link is."""
        gbps = (rate / BYTES_PER_S_PER_GBPS).reshape(-1, 2).tolist()
        links = tuple(
            msgspec.structs.replace(
                k, gbps=out, back_gbps=back if k.duplex and back != out else None
            )
            for k, (out, back) in zip(self.links, gbps, strict=True)
        )
        changed = replace(self, links=links)
        vars(changed).update((name, vars(self)[name]) for name in _WIRED if name in vars(self))
        return changed

    def slowed(self, slowdown: float) -> Topology:
        """Every rate divided by `slowdown`, and every latency multiplied by it."""
        change = msgspec.structs.replace
        links = self.with_rates(self.wire_rate / slowdown).links
        return replace(
            self,
            hosts=tuple(change(h, rank_gbps=h.rank_gbps / slowdown) for h in self.hosts),
            links=tuple(
                change(
                    k,
                    latency_us=k.latency_us * slowdown,
                    max_gbps=k.max_gbps and k.max_gbps / slowdown,
                )
                for k in links
            ),
        )
