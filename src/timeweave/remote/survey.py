"""A survey's JSON bodies. The command decides, the leader passes orders on, and agents obey."""

from __future__ import annotations

from typing import Literal

import msgspec

from timeweave.remote.locations import Flow
from timeweave.remote.messages import Cluster

POLL_S = 5.0
IDLE_S = 15.0  # a survey that gives no order for this long has ended
MAX_FLOWS = 256  # in one order


class Look(msgspec.Struct, tag=True):
    """Discard the survey's traffic from now on, and say where the agent's port is."""


class Follow(msgspec.Struct, tag=True):
    """Send each flow a full packet and a datagram, and ask its switches to name themselves."""

    flows: list[Flow]
    wait_s: float


class Flood(msgspec.Struct, tag=True):
    """Send as much as these flows take. Count what arrives, once they have had time to speed up."""

    flows: list[Flow]
    ramp_s: float
    count_s: float


class Sight(msgspec.Struct, tag=True):
    address: str  # the one that the agent registers
    port: int
    interfaces: list[str]  # the address of each
    kernel: tuple[int, int]
    datagrams: int  # of this survey, that have reached it
    shares_a_port: bool = False  # Linux uses one interface for several of its ports


class Trail(msgspec.Struct):
    round_trip_s: float | None  # None if it could not connect
    hops: list[str | None]  # the address that answered at each switch
    mtu: int | None = None  # the bytes of its full packets; 0 if they did not arrive
    is_nameless: bool = False  # a switch answered, but this kernel does not say which


class Trails(msgspec.Struct, tag=True):
    flows: list[Trail]


class Delivery(msgspec.Struct):
    bytes_per_s: float  # with headers
    held_back: bool  # by the network, and not by the processor at either end
    doubt_bytes_per_s: float = 0.0  # so much more may have arrived


class Deliveries(msgspec.Struct, tag=True):
    flows: list[Delivery]


class Trouble(msgspec.Struct, tag=True):
    cause: str


Order = Look | Follow | Flood
Finding = Sight | Trails | Deliveries | Trouble


class Ground(msgspec.Struct):
    """GET /v1/surveys/ground."""

    cluster: Cluster | None  # None until it has a topology
    groups: int  # that are running


class Round(msgspec.Struct):
    """POST /v1/surveys, by the command. The answer is the findings that came in time, by host."""

    survey: str
    serial: int
    wait_s: float
    orders: dict[str, Order] = {}
    everyone: Look | None = None
    last: bool = False


class Poll(msgspec.Struct):
    """POST /v1/surveys/poll, by an agent. It waits for an order that comes after `done`."""

    host: str
    done: tuple[str, int] | None = None  # a survey, and the serial of its round
    finding: Finding | None = None


class Task(msgspec.Struct):
    state: Literal["running", "ended", "unknown"]  # a new leader does not know of a survey at once
    round: tuple[str, int] | None = None
    order: Order | None = None
