"""What the controllers keep on disk.

Stored records must open in every later release, so a field may be added, with a default, but never
renamed or given another meaning.
"""

from __future__ import annotations

import zlib
from functools import cached_property, lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from timeweave.model.experts import Experts
from timeweave.model.membership import Membership
from timeweave.model.workload import WIDE_HOSTS, Collective
from timeweave.remote.admin import NamedLink
from timeweave.remote.health import Move
from timeweave.remote.messages import Outline, PlanKey, digest, shape_of

MESSAGE_COST_S = 1e-5  # what an agent spends on a frame
_SPARSE = b"s"  # no data from zlib starts so

Place = tuple[frozenset[str], tuple[NamedLink, ...], tuple[str, ...]]


def pack_by_link(values: np.ndarray) -> bytes:
    return zlib.compress(values.astype("<f8").tobytes(), 1)


@lru_cache(maxsize=8)  # the plans of one batch have one basis
def unpack_by_link(data: bytes) -> np.ndarray:
    return np.frombuffer(zlib.decompress(data), "<f8")


def pack_sparse(values: np.ndarray) -> bytes:
    """In a time and a room that follow how many are not zero."""
    return _packed(at := np.flatnonzero(values != 0), values[at])


def _packed(at: np.ndarray, values: np.ndarray) -> bytes:
    rows = np.array([np.diff(at, prepend=0), values], "<f8")
    return _SPARSE + zstandard.compress(rows.tobytes(), 1)


def pack_roughly(values: np.ndarray) -> bytes:
    """Each value's part of the largest, to three digits, which packs into a quarter of the room."""
    values = values[at := np.flatnonzero(values != 0)]
    parts = (values / (values.max(initial=0) or 1)).astype(np.float16)
    return _packed(at[parts != 0], parts[parts != 0])


class Sparse(NamedTuple):
    at: np.ndarray
    values: np.ndarray


def _unpack_sparse(data: bytes) -> Sparse:
    if data.startswith(_SPARSE):
        gaps, values = np.frombuffer(zstandard.decompress(data[1:]), "<f8").reshape(2, -1)
        return Sparse(gaps.astype(np.int64).cumsum(), values)
    values = unpack_by_link(data) if data else np.zeros(0)  # as releases before 0.5 wrote it
    at = np.flatnonzero(values)
    return Sparse(at, values[at])


class Demand(msgspec.Struct, frozen=True, omit_defaults=True, cache_hash=True, dict=True):
    """A workload less its topology. It goes by names, so it outlives a change of wiring."""

    collective: Collective
    hosts: tuple[str, ...]
    ranks: tuple[int, ...]
    size: int | None = None
    matrix: str = ""  # the name of its file
    varying: bool = False
    avoid_links: tuple[NamedLink, ...] = ()
    no_relay: tuple[str, ...] = ()
    message_cost_s: float = MESSAGE_COST_S
    experts: Experts | None = None
    matrix_size: int = 0  # the mean of its matrix's rows; 0 in the records of earlier releases

    @cached_property
    def shape(self) -> str:
        return shape_of(self.hosts, self.ranks)

    @cached_property
    def outline(self) -> Outline:
        size = self.size or self.matrix_size
        any_counts = self.size is None or (self.varying and size > 0)
        return Outline(self.shape, self.collective, size, any_counts, self.experts)

    @property
    def is_wide(self) -> bool:
        """Whether the planner can give each pair one route, which is quick."""
        is_even = self.collective == "all-to-all" and not (self.matrix or self.experts)
        return is_even and len(self.hosts) > WIDE_HOSTS

    @cached_property
    def host_bytes(self) -> int:
        """About what a host sends."""
        return (self.size or self.matrix_size) * max(self.ranks)

    @cached_property
    def place(self) -> Place:
        """All of it that decides which links it can use."""
        return frozenset(self.hosts), self.avoid_links, self.no_relay


class Basis(msgspec.Struct, frozen=True):
    """The state of the cluster that a schedule was planned for."""

    topology: str  # the name of its file
    packed_factors: bytes
    packed_shares: bytes
    no_relay: tuple[str, ...] = ()  # the job's own hosts that were drained

    @property
    def factors(self) -> np.ndarray:
        """Each link's rate over the file's; 0 if it was dead or out of bounds."""
        return unpack_by_link(self.packed_factors)

    @property
    def shares(self) -> np.ndarray:
        """The part of that which was the job's."""
        return unpack_by_link(self.packed_shares)


class Facts(msgspec.Struct, frozen=True, dict=True):
    """What a worker found out about a schedule that passed the verifier."""

    wiring: str
    packed_used: bytes
    method: str
    fallback: bool
    finish_s: float
    bound_s: float
    ratio: float
    routes: int = 0  # that some send takes; each is a connection. 0 if it was not counted
    # These four are empty in the records of earlier releases.
    packed_load: bytes = b""
    packed_worth: bytes = b""
    packed_buffers: bytes = b""
    packed_relays: bytes = b""
    # Only if it is part of a joint flow: what it sends on each link, and the most of that.
    packed_bytes: bytes = b""
    most_link_bytes: float = 0.0
    # Only if its job's groups divide them: the relay buffer that it may take on each of its hosts.
    rooms: tuple[int, ...] = ()
    most_load_s: float = 0.0  # in a joint flow, for which its share of any link is busy
    outside_parts: int = 1  # on other hosts than its own, it has one in so many of its `buffers`

    @property
    def taken_rooms(self) -> tuple[int, ...]:
        """None of them, if it holds nothing in transit."""
        return self.rooms if self.rooms and len(self.buffers.at) else ()

    @property
    def joint(self) -> bool:
        return bool(self.packed_bytes)

    @cached_property
    def link_bytes(self) -> Sparse:
        used, parts = _unpack_sparse(self.packed_bytes)
        return Sparse(used, parts * self.most_link_bytes)

    @cached_property
    def used(self) -> np.ndarray:
        """The links that some send crosses."""
        return _unpack_sparse(self.packed_used).at

    @cached_property
    def load(self) -> Sparse:
        """In proportion to the time for which each link is busy."""
        return _unpack_sparse(self.packed_load or self.packed_used)

    @cached_property
    def worth(self) -> Sparse:
        """In proportion to each link's part in the lower bound: its price times its rate."""
        return _unpack_sparse(self.packed_worth)

    @cached_property
    def buffers(self) -> Sparse:
        """By host, the bytes of relay buffer that it may fill."""
        return _unpack_sparse(self.packed_buffers)

    @cached_property
    def relays(self) -> np.ndarray:
        """The hosts that pass on what they receive."""
        return _unpack_sparse(self.packed_relays).at


class Plan(msgspec.Struct, frozen=True, dict=True):
    """A published version, as the answer to a demand. Its file is on a majority's disks."""

    version: str
    demand: Demand
    basis: Basis | None  # None for an upload
    facts: Facts
    job: str
    size_bytes: int
    published_at: float  # from `Catalog.stamp`, as is a job's `submitted_at`
    rough: bool = False  # planned in haste, and slower methods have yet to try to beat it
    acknowledged: bool = False  # a person or script was told its version, so only they collect it
    verified_on: str = ""  # with no basis: the topology's file, unless an earlier release wrote it
    # The file whose names its `avoid_links` have kept, if the next topology left them in doubt.
    named_on: str = ""

    @property
    def topology(self) -> str:
        return self.basis.topology if self.basis else self.verified_on

    @cached_property
    def key(self) -> str:
        return f"{self.version}/{digest(self.demand)}"


class Fit(msgspec.Struct, frozen=True):
    """What a pin comes to on one topology."""

    plan: str  # empty if its schedule cannot run there
    basis: Basis  # the links as they were when it was pinned, in that topology's numbers
    problem: str = ""
    final: bool = True  # False if the check itself failed, and will be tried again


class Pin(msgspec.Struct, frozen=True):
    """An operator's choice of version. Only another choice, or a submit, ends it."""

    plan: str
    basis: Basis
    fit: Fit | None = None  # on the latest other topology that it was checked on

    def on(self, topology: str) -> Fit | None:
        """None until it has been checked on the topology with this file."""
        fits = (Fit(self.plan, self.basis), self.fit)
        return next((fit for fit in fits if fit and fit.basis.topology == topology), None)

    @property
    def plans(self) -> list[str]:
        return [self.plan] + ([self.fit.plan] if self.fit and self.fit.plan else [])


class Receipt(msgspec.Struct, frozen=True):
    """The last request of one lane that took effect."""

    number: int
    outcome: bytes  # compressed JSON
    keep_s: float  # for which its caller may still try


class Group(msgspec.Struct, frozen=True):
    membership: Membership
    keys: tuple[PlanKey, ...]
    in_use: tuple[str, ...]
    serial: int = 0  # of the report that this is from
    launch: tuple[str, ...] = ()  # its launch's first and latest `Demand.shape`, if it names no job
    joined: str = ""  # the submitted job that such a launch has joined


LinkFactors = tuple[tuple[NamedLink, float], ...]  # measured rates over the file's, where not 1


class Wiring(msgspec.Struct, frozen=True):
    name: str
    file: str  # the last topology that had it
    address_base: str | None
    next_base: str | None  # where its addresses end


class ClusterSettings(msgspec.Struct, frozen=True):
    revision: int = 0
    wirings: tuple[Wiring, ...] = ()  # the recent ones, ending with the present one
    slowdown: float = 1.0
    mtu: int = 9000
    drained_hosts: tuple[str, ...] = ()
    drained_links: tuple[NamedLink, ...] = ()  # earlier releases' cables, and switches' links
    factors: LinkFactors = ()  # an earlier release's; now a table
    drained_switches: tuple[str, ...] = ()
    drained_pairs: tuple[tuple[str, str], ...] = ()  # every cable between two nodes, in order
    drained_cables: tuple[NamedLink, ...] = ()  # single ones, with their nodes in order
    opened_cables: tuple[NamedLink, ...] = ()  # likewise: those that their pair's drain spares
    files: tuple[str, ...] = ()  # of the latest topologies, ending with the present one
    first_base: str = ""  # where addresses start again at the end of their network
    topology_since: int = 0  # the `revision` that brought the present topology

    @property
    def drained_nodes(self) -> tuple[str, ...]:
        return (*self.drained_hosts, *self.drained_switches)


class HostFaults(msgspec.Struct, frozen=True):
    """A host's failures and sicknesses of the last week."""

    count: int = 0
    launch: str = ""  # that last lost the host, as in its memberships
    streak: int = 0  # of the latest faults, which followed each other closely
    last_s: float = 0.0  # Unix time
    rest_s: float = 0.0  # from then, for which it takes no sick host's ranks
    incarnation: int = -1  # of the agent that last failed
    was_sick: bool = False


class LaunchMoves(msgspec.Struct, frozen=True):
    launch: str  # as in its memberships
    moves: tuple[Move, ...]
