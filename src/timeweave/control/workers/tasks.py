"""What a controller and its workers say to each other: msgpack, each message after its length."""

from __future__ import annotations

import struct

import msgspec

from timeweave.control.state.records import Basis, Demand, Facts
from timeweave.remote.admin import NamedLink

NUMBER = struct.Struct("<Q")
SHARED = ""  # among slices, in place of a host: a frame that goes before each of them


class Problem(msgspec.Struct):
    topology: bytes
    slowdown: float
    basis: Basis
    demand: Demand
    matrix: bytes
    rooms: tuple[int, ...] = ()  # if its job's groups divide the relay buffers: as in a Call
    outside_parts: int = 1  # as in `Facts`


class Solve(msgspec.Struct, tag=True):
    """The answer is Verified."""

    problem: Problem
    fallback: bool
    hasty: bool  # use the scalable planner alone, which is most of the gain in a part of the time
    budget_s: float  # stop improving after this long
    previous: bytes = b""  # the running schedule, whose routes and prices are the start
    idle: bool = False  # yield the processor to steps and to other solves, for the worker's life
    cut: bool = False  # a group waits for it, so slice it too
    thrifty: bool = False  # other groups or jobs share its links


class Call(msgspec.Struct):
    demand: Demand
    matrix: bytes
    kind: int  # the calls of one kind are in flight together
    previous: bytes
    rooms: tuple[int, ...]  # of relay buffer, on each of its hosts; empty if it needs none
    copies: int = 1  # the groups on these very hosts that make it at the same time


class Together(msgspec.Struct, tag=True):
    """Solve some calls of one job as one flow. The answer is Drafts."""

    topology: bytes
    slowdown: float
    basis: Basis
    calls: list[Call]
    kept: dict[int, bytes]  # by kind, what its other calls put on each link, as float64
    budget_s: float  # with none, the schedules are fallbacks
    second_look: bool  # a call whose schedule would hardly change keeps the one that it has
    shunned: tuple[int, ...] = ()  # hosts that relay for no group that they are outside
    mends: bool = False  # every call's schedule crosses a dead link


class Vet(msgspec.Struct, tag=True):
    """Verify some drafts. The answer is a list of Verified."""

    schedules: list[bytes]
    basis: Basis
    rooms: list[tuple[int, ...]]  # for each, as its Call had them
    cut: list[bool]  # for each: a group waits for it, so slice it too


class Bound(msgspec.Struct, tag=True):
    """The answer is a number of seconds."""

    problem: Problem


class Appraise(msgspec.Struct, tag=True):
    """Compare a job's schedules with its bound. The answer is Appraisal."""

    topology: bytes
    slowdown: float
    basis: Basis
    calls: list[Call]  # each with its schedule as `previous`, unless its bytes are in `load`
    load: bytes  # on each link, as float64


class Check(msgspec.Struct, tag=True):
    """Verify somebody's schedule against the cluster's topology. The answer is Checked."""

    schedule: bytes
    topology: bytes


class Carry(msgspec.Struct, tag=True):
    """Verify a stored schedule against a later topology. The answer is Carried."""

    schedule: bytes
    topology: bytes
    basis: Basis | None  # the pin's, or the plan's
    avoid_links: tuple[NamedLink, ...] = ()  # its job's, in the later topology's names
    pinned_on: bytes = b""  # the topology of that, if its file is still kept
    since: list[bytes] = []  # those that were applied in between, in order


class Cut(msgspec.Struct, tag=True):
    """The answer maps host names to their slices, each compressed with Zstandard."""

    schedule: bytes
    version: str
    host: str = ""  # this one alone, instead of all that it involves


class Prepare(msgspec.Struct, tag=True):
    """Do what a worker's first solve on this topology would otherwise wait for."""

    topology: bytes
    slowdown: float


class Verified(msgspec.Struct):
    schedule: bytes
    facts: Facts
    slices: dict[str, bytes] = {}


class Drafts(msgspec.Struct):
    # For each call, not yet verified. Empty if it keeps its own; None if it must be solved alone.
    schedules: list[bytes | None]
    ratio: float  # of the whole job's flow
    rough: bool


class Appraisal(msgspec.Struct):
    links_s: float  # for which the fullest link is busy, with one call of every group
    bound_s: float  # that no schedules can beat on these links


class Checked(msgspec.Struct):
    facts: Facts
    demand: Demand
    matrix: bytes


class Carried(msgspec.Struct):
    schedule: bytes  # in that topology's numbers; empty if it serves as it is
    facts: Facts
    basis: Basis


class Reply(msgspec.Struct):
    answer: msgspec.Raw = msgspec.Raw(b"\xc0")
    error: str = ""
    bad_input: bool = False  # the task itself is at fault, so trying again would not help


Task = Solve | Together | Vet | Bound | Appraise | Check | Carry | Cut | Prepare
