"""The JSON bodies that agents and controllers exchange."""

from __future__ import annotations

import hashlib
from collections.abc import Sequence

import msgspec

from timeweave.model.experts import Experts
from timeweave.model.membership import Membership
from timeweave.model.workload import Collective

SIMILAR_SIZES = 2  # a call within this factor of its job's size takes the job's schedule


def digest(value: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:16]


def seats_of(membership: Membership) -> tuple[tuple[str, ...], tuple[int, ...]]:
    """Its hosts and their numbers of ranks, as a workload has them."""
    members = membership.members
    return tuple(it.host for it in members), tuple(len(it.ranks) for it in members)


def shape_of(hosts: Sequence[str], ranks: Sequence[int]) -> str:
    """What a group must have in common with a job's workload, to run its schedule."""
    return digest([hosts, ranks])


class Registration(msgspec.Struct, frozen=True):
    """Sent when an agent starts, and then inside each heartbeat."""

    host: str
    incarnation: int
    address: str  # where peers reach it on a flat network
    port: int  # TCP for data and UDP for agreement


class Cluster(msgspec.Struct):
    """GET /v1/cluster[?wiring=W]: the present cluster, or the last one that had wiring W.

    With `?outline`, its `topology` is null, and GET /v1/topologies/{file} gives that.
    """

    revision: int  # grows with each `topology apply`
    topology: msgspec.Raw  # topology.json, at its nominal rates
    slowdown: float = 1.0
    address_base: str | None = None  # None on a flat network, where routes have no addresses
    mtu: int = 9000
    agents: list[Registration] = []
    file: str = ""  # the topology's hash, as a restore uses revisions again
    heard: list[bool] = []  # of each agent: whether this leader has heard it, or only read of it
    places: int = 0  # a hash of the agents' addresses and ports; 0 with an address base


class PlanKey(msgspec.Struct, frozen=True):
    """The calls that share a schedule; agents fit it to each call's own counts."""

    collective: Collective
    size: int  # as a workload's, rounded up; partial sums count at the width that they travel in
    varying: bool = False
    experts: Experts | None = None  # for a dispatch or a combine
    direct: bool = False  # a group's all-to-all for any short call, whatever its job has submitted
    calls: tuple[int, int] | None = None  # their least and greatest `size` as a workload gives it


class Outline(msgspec.Struct, frozen=True, array_like=True):
    """As much of a submitted workload as decides which calls take its schedule."""

    shape: str
    collective: Collective
    size: int  # for a matrix, the mean of its rows
    any_counts: bool  # it has a matrix, or is `varying`
    experts: Experts | None

    def serves(self, key: PlanKey) -> bool:
        """Whether some call of this kind fits it, in a group of its shape."""
        own_top_k, top_k = (it.experts.top_k if it.experts else 0 for it in (self, key))
        size = self.size
        if key.direct or (self.collective, own_top_k) != (key.collective, top_k):
            return False
        least, most = key.calls or (key.size, key.size)
        if key.varying and not top_k:  # all calls with counts are one kind, smaller ones too
            return self.any_counts or least <= SIMILAR_SIZES * size
        largest = size if self.collective == "reduce-scatter" else SIMILAR_SIZES * size
        return size > 0 and least <= largest and size <= SIMILAR_SIZES * most


class GroupReport(msgspec.Struct):
    """By a group's root. POST /v1/groups/reports takes a list of them, and answers with Heard.

    POST /v1/groups/sync takes one, and waits until its orders differ from `seen`.
    """

    membership: Membership
    keys: list[PlanKey]  # plan these, and keep them current
    in_use: list[str]  # versions that must not be collected
    seen: str = ""
    wait_s: float = 10.0
    serial: int = 0  # grows with each new report of this agent, which may overtake its last
    launch: str = ""  # of a subgroup in no named job: the `shape_of` its launch's whole group
    is_preparing: bool = False  # it asks what its job has submitted, even if it has no needs yet

    @property
    def wants_orders(self) -> bool:
        """False for a group that has ended."""
        return bool(self.keys or self.in_use or self.is_preparing)

    @property
    def name(self) -> str:
        membership = self.membership
        return digest([membership.job, membership.group, membership.generation])


class Heard(msgspec.Struct):
    refused: dict[str, str]  # why, by the group's name


class Assignment(msgspec.Struct, frozen=True):
    key: PlanKey
    version: str = ""  # empty until one is published
    error: str = ""  # why none can be


class GroupOrders(msgspec.Struct):
    tag: str  # a hash of the rest
    assignments: list[Assignment]
    cluster_revision: int
    wiring: str  # what the link numbers below refer to
    link_factors: dict[int, float] = {}  # measured rate over the file's, where not 1; 0 is dead
    drained_links: list[int] = []  # with every port of a drained host outside the group
    weight: float = 1.0
    # Hosts with live agents, best first. All groups that are joined by links get one list.
    coordinators: list[str] = []
    job: str = ""  # the groups that have the same one share one `weight`
    submitted: bool = False  # its job has asked for a schedule on these hosts
    silent_hosts: list[int] = []  # poor relays, by number: silent outsiders, and drained members
    outlines: list[Outline] = []  # of the workloads that its job has submitted, on any hosts
    crowd: int = 1  # the most groups on one of its links that has a `max_gbps`
    has_limits: bool = False  # its job avoids links or relays, as only planned schedules do


class Poll(msgspec.Struct):
    """POST /v1/groups/orders: one agent waits for news of all the groups whose root it is.

    That includes the groups that it reports later, with a higher serial than this one.
    """

    host: str
    incarnation: int
    serial: int
    seen: dict[str, tuple[int, str]]  # by name: its last report's serial, and its orders' tag
    wait_s: float = 10.0


class News(msgspec.Struct):
    orders: dict[str, GroupOrders]  # by name, those that differ from what was seen
    unheard: list[str]  # the groups whose last report the controllers lack


class LinkReport(msgspec.Struct):
    """POST /v1/links: measured rates over the file's. 0 is dead, and they may be above 1."""

    wiring: str
    factors: dict[int, float]
    losses: dict[int, float] = {}  # the share of its packets that a link loses with no queue

    def after(self, earlier: LinkReport | None) -> LinkReport:
        """The two as one."""
        earlier = earlier or self
        return LinkReport(self.wiring, earlier.factors | self.factors, earlier.losses | self.losses)
