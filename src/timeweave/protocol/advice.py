"""The loop's datagrams. Each stands alone, so losing or repeating one costs a round at most."""

from __future__ import annotations

from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from timeweave.model.membership import Priority
from timeweave.protocol.fabric import Way
from timeweave.remote.messages import GroupOrders, Outline

Seconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
Instant = Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)]  # on some host's clock
BY_LINK = np.dtype([("link", "<u4"), ("value", "<f4")])
# As the pump's GAUGED. Its trunks stand only for their bundles, unless its way has been traced.
UNIT = np.dtype(
    [
        ("bytes_per_s", "<f4"),
        ("wait", "<f2"),
        ("hops", "u1"),
        ("is_traced", "?"),
        ("is_steady", "?"),  # it is an all-to-all's; a tree fills a link in bursts
    ]
)


def link_type(link_count: int) -> np.dtype:
    return np.dtype("<u2" if link_count <= 1 << 16 else "<u4")


def pack(links: np.ndarray, values: np.ndarray) -> bytes:
    table = np.empty(len(links), BY_LINK)
    table["link"], table["value"] = links, values
    return table.tobytes()


def unpack(data: bytes) -> tuple[np.ndarray, np.ndarray]:
    table = np.frombuffer(data, BY_LINK)
    return table["link"], table["value"]


class Steering(msgspec.Struct, array_like=True, frozen=True):
    """What a group's members need of the controllers' orders."""

    coordinators: tuple[str, ...] = ()  # best first
    job: str = ""
    weight: float = 1.0
    wiring: str = ""
    closed: tuple[int, ...] = ()  # links that are drained
    silent: tuple[
        int, ...
    ] = ()  # poor relays: hosts that the controllers do not hear, or have drained
    outlines: tuple[Outline, ...] = ()  # of the job's submitted workloads
    crowd: int = 1  # groups that divide the ceilings of its links
    has_limits: bool = False  # its job avoids links or relays

    @classmethod
    def of(cls, orders: GroupOrders) -> Steering:
        lists = tuple(orders.drained_links), tuple(orders.silent_hosts), tuple(orders.outlines)
        head = tuple(orders.coordinators), orders.job, orders.weight, orders.wiring
        return cls(*head, *lists, orders.crowd, orders.has_limits)


class Standing(NamedTuple):
    """A step's, among those of its job."""

    priority: Priority = 0
    owed: float = 0.0  # the speed that higher steps must leave it, once it has waited long enough
    is_held: bool = False  # for a higher step


class Doing(msgspec.Struct, array_like=True):
    """One host's part in an open step."""

    flow: int  # names the group, the version and the call
    hosts: int
    job: int
    weight: float
    step: int
    position: float  # on the timetable; infinite once all of its frames have left
    speed: float
    load: bytes  # BY_LINK: the planned bytes on the links near this host
    moved: bytes  # BY_LINK: what dealing has added to that, on any link that has been full
    dealt: int  # the last round in which it dealt
    span_s: float  # the timetable's at the planned rates; 0 unless the load is the plan's own
    standing: Standing | None = None  # unless it is the usual one


class Counted(IntEnum):
    """The links for which a report's counts are whole."""

    NONE = 0
    WATCHED = 1
    ALL = 2


class Frames(msgspec.Struct, array_like=True):
    """What a host's frames have met since its last report. Its size has a limit."""

    counted: Counted
    counts: bytes  # the pump's COUNT rows
    paths: list[bytes]  # of some frames that arrived, and then of some that are overdue
    delays_s: bytes  # float32, for each of those
    noise_s: Seconds  # of that, what the hosts add
    lossy: bool  # whether it is losing packets
    waiting_bytes: float  # of frames that are due, and that no path has room for
    overdue: int = 0  # how many of the paths are for those
    serial: int = 0  # counts a host's reports, so that a lost one shows; 0 if it does not
    units: bytes = b""  # UNIT: a sample of its datagrams, in place of `counts` and `paths`
    unit_links: bytes = b""  # their paths, end to end


class Report(msgspec.Struct, array_like=True, tag=16):
    wiring: str
    host: int
    sent_s: Instant
    way_back: Way
    flight_s: Seconds  # of this report
    round_trip_s: Seconds  # of its longest path
    stall_s: float  # how late it was in making this
    doing: list[Doing]
    frames: Frames
    strays: bool = False  # where switches hash: it has given up on its first coordinator
    is_urgent: bool = False  # a step has begun or a frame is far overdue, which ends a quiet round


class Deal(IntEnum):
    AS_IT_IS = 0
    BY_USE = 1
    AS_PLANNED = 2


class Pace(msgspec.Struct, array_like=True):
    flow: int
    step: int
    speed: float  # timetables a second
    alone: float  # the speed with the links to itself; 0 if that is not known
    position: float  # of all its hosts, at the advice's time
    deal: Deal
    free: float | None = None  # the speed with no higher step in its way, if its job lately had one
    held_s: float | None = None  # after which that takes the place of `speed`


class Advice(msgspec.Struct, array_like=True, tag=17):
    wiring: str
    coordinator: int
    round: int
    round_s: Seconds
    seeded: bool
    slow: dict[int, float]  # the share left of the slowest links; 0 for a dead one
    watched: bytes  # int32: the links whose counts it needs most
    use: (
        bytes  # BY_LINK: the share of its allowance that fuller links get; negated, to ask for more
    )
    at_s: Instant  # when it was made, on the receiver's clock
    heard: bool  # the receiver's report came in this round
    paces: list[Pace]
    dead_switches: list[int] = []  # whose links `slow` leaves out
    gatherer: int = -1  # the host to report through, if any
    gathered: bool = False  # it has come through one
    squeezed: bytes = b""  # in place of `slow`, `watched` and `use`, where those are long
    alert_s: Seconds = 0.0  # in a quiet round, how often hosts must look for trouble by themselves
    divides: bool = False  # links are shared with another job, so a slowed step keeps no backlog
    hurry: bool = False  # a quiet round has been cut short, so all report now
    is_contested: bool = (
        False  # jobs or priorities share its links, so every paced step needs advice
    )


class Gathered(msgspec.Struct, array_like=True, tag=40):
    """A report on its way to a gatherer. Its way back and its flight are from there."""

    wiring: str
    coordinator: int
    report: Report


class Receipt(msgspec.Struct, array_like=True, tag=43):
    """From a gatherer: it has a host's latest two reports, and the coordinator is late."""

    wiring: str
    gatherer: int


class Parcel(msgspec.Struct, array_like=True, tag=41):
    """From a gatherer: a digest of its hosts' reports, compressed."""

    wiring: str
    data: bytes


class Bulletin(msgspec.Struct, array_like=True, tag=42):
    """The advice for all of one gatherer's hosts."""

    wiring: str
    advice: Advice  # with no paces, and on the gatherer's clock
    paces: bytes  # PACE
    heard: bytes  # int32: the hosts whose reports came in this round
    lacking: bytes  # int32: those of which the coordinator lacks a load
    quiet_s: Seconds  # a host that has not reported for so long gets no advice
    sampled: Annotated[float, msgspec.Meta(gt=0, le=1)]  # the share of the delays to pass on


class Seed(msgspec.Struct, array_like=True, tag=18):
    """From a root: what the controllers believe of the links."""

    wiring: str
    factors: bytes  # BY_LINK


class Echo(msgspec.Struct, array_like=True, tag=19):
    """From a coordinator to itself, across a link that it takes for dead."""

    wiring: str
    link: int
    padding: bytes


class Scout(msgspec.Struct, array_like=True, tag=24):
    """From any host to itself, by way of others."""

    wiring: str
    serial: int


Message = Report | Advice | Gathered | Receipt | Parcel | Bulletin | Seed | Echo | Scout
