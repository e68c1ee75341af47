"""The faults that a testbed can inject."""

from __future__ import annotations

from math import inf
from typing import Literal

import msgspec
import numpy as np

from timeweave.model.documents import convert, naming, parse_json, require
from timeweave.model.names import find_cables, find_host, find_hosts, find_switch
from timeweave.model.topology import Topology

Role = Literal["leader", "follower"]

# kind: (the keys that it needs, the keys that it may have)
KINDS = {
    "degrade-link": ({"from", "to", "factor"}, {"link"}),
    "cut-link": ({"from", "to"}, {"link"}),
    "flap-link": ({"from", "to", "down_s", "up_s"}, {"link"}),
    "lossy-link": ({"from", "to", "loss"}, {"link"}),
    "kill-switch": ({"switch"}, set()),
    "kill-rack": ({"hosts"}, set()),
    "slow-host": ({"host", "factor"}, set()),
    "pause-host": ({"host"}, set()),
    "kill-host": ({"host"}, set()),
    "restart-agent": ({"host"}, set()),
    "kill-controller": ({"controller"}, {"disk"}),
    "pause-controller": ({"controller"}, set()),
    "partition": (set[str](), {"hosts", "controllers", "plane"}),
}
SHORTEST_FLAP_S = 0.05  # a testbed takes about half as long to cut or mend a link
_COMMON_KEYS = {"kind", "at_step", "at_fraction", "until_step", "duration_s", "expect"}


class Fault(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    kind: str  # one of KINDS
    at_step: int = 0
    at_fraction: float = 0.0  # how far into that step
    until_step: int | None = None  # undone just before this step
    duration_s: float | None = None  # undone after this long
    expect: Literal["complete", "fail", "complete-or-fail"] | None = None
    tail: str | None = msgspec.field(default=None, name="from")
    head: str | None = msgspec.field(default=None, name="to")
    link: int | None = None  # which entry of `links`, where several join the two nodes
    factor: float | None = None  # the share of the rate that is left
    loss: float | None = None  # the share of packets that vanish
    down_s: float | None = None  # a flapping link is cut for so long, then whole for `up_s`
    up_s: float | None = None
    switch: str | None = None
    host: str | None = None
    controller: Role | None = None
    disk: Literal["kept", "empty", "old"] = "kept"
    hosts: tuple[str, ...] = ()
    controllers: tuple[Role, ...] = ()
    plane: Literal["control", "all"] = "all"

    def __post_init__(self) -> None:
        require(self.kind in KINDS, f"unknown kind {self.kind!r}; use one of {', '.join(KINDS)}")
        needed, optional = KINDS[self.kind]
        given = set(msgspec.to_builtins(self)) - _COMMON_KEYS
        require(needed <= given, f"a {self.kind} fault needs {', '.join(sorted(needed - given))}")
        extra = sorted(given - needed - optional)
        require(not extra, f"a {self.kind} fault takes no {', '.join(extra)}")
        require(
            self.kind != "partition" or self.hosts or self.controllers,
            "a partition needs hosts or controllers to cut off",
        )
        require(self.at_step >= 0, "at_step counts from 0")
        require(0 <= self.at_fraction <= 1, "at_fraction must be from 0 to 1")
        require(self.factor is None or 0 < self.factor <= 1, "factor must be above 0 and at most 1")
        require(self.loss is None or 0 < self.loss < 1, "loss must be above 0 and below 1")
        for span_s in (self.down_s, self.up_s):
            require(
                span_s is None or SHORTEST_FLAP_S <= span_s < inf,
                f"down_s and up_s must be at least {SHORTEST_FLAP_S}",
            )
        require(self.duration_s is None or 0 < self.duration_s < inf, "duration_s must be positive")
        require(
            self.until_step is None or self.until_step > self.at_step,
            "until_step must come after at_step",
        )

    @property
    def roles(self) -> tuple[Role, ...]:
        """Those of the controllers that it hits."""
        return (self.controller,) if self.controller else self.controllers

    @property
    def stopped_hosts(self) -> tuple[str, ...]:
        """Those whose agents and ranks it kills or pauses."""
        if self.kind in ("kill-host", "pause-host"):
            return (str(self.host),)
        return self.hosts if self.kind == "kill-rack" else ()

    def cables(self, topology: Topology) -> list[int]:
        """The entries of `links` that it hits. Between two nodes that is all, unless it says."""
        if self.tail is not None and self.head is not None:
            return find_cables(topology, self.tail, self.head, self.link)
        if self.switch is not None:
            dead = [find_switch(topology, self.switch)]
        elif self.kind == "kill-rack":
            dead = _rack(topology, find_hosts(topology, self.hosts))
        else:
            return []
        return np.unique(np.flatnonzero(np.isin(topology.tail, dead)) // 2).tolist()

    def cuts(self, elapsed_s: float) -> bool:
        """Whether its cables carry nothing, so long after it began."""
        if self.down_s and self.up_s:
            return elapsed_s % (self.down_s + self.up_s) < self.down_s
        return self.kind in ("cut-link", "kill-switch", "kill-rack")

    def next_flap_s(self, elapsed_s: float) -> float:
        """How long after its beginning `cuts` next changes."""
        if not (self.down_s and self.up_s):
            return inf
        began_s = elapsed_s - elapsed_s % (self.down_s + self.up_s)
        return began_s + self.down_s + (0 if self.cuts(elapsed_s) else self.up_s)

    def resolved(self, topology: Topology) -> Fault:
        """The same fault with its names checked and its host lists expanded."""
        self.cables(topology)
        if self.host is not None:
            find_host(topology, self.host)
        hosts = tuple(topology.names[host] for host in find_hosts(topology, self.hosts))
        return msgspec.structs.replace(self, hosts=hosts)


def _rack(topology: Topology, hosts: tuple[int, ...]) -> list[int]:
    """These hosts, and the switches that serve no other."""
    ours, of_host = np.isin(topology.tail, hosts), topology.tail < len(topology.hosts)
    beside = np.setdiff1d(topology.head[ours], topology.head[of_host & ~ours])
    return [*hosts, *beside[beside >= len(topology.hosts)].tolist()]


def parse_fault(text: str) -> Fault:
    with naming("fault"):
        return convert(parse_json(text), Fault)
