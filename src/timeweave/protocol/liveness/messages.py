"""The datagrams that pass between agents, whatever their groups."""

from __future__ import annotations

from timeweave.protocol.advice import Scout
from timeweave.protocol.datagrams import Datagram
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness.processes import Rank
from timeweave.protocol.liveness.trouble import Trouble

Agent = tuple[str, int]  # a host and an incarnation


class Doubts(Datagram):
    """What an agent does not vouch for, though it is alive. Times count from the sending."""

    ranks: list[tuple[Rank, float]]  # its own, each with its last proof of life
    troubles: list[tuple[Trouble, list[int]]]  # of the groups whose root it is, which may be many


class Reply(Datagram, omit_defaults=True):
    """How a member asks to be reached."""

    way: Way
    spare: Way
    round_trip_s: float  # as it last measured
    gap_s: float | None = None  # the least between two questions; only a slow way has one


class Ping(Datagram, tag=7):
    source: Agent
    target: Agent
    reply: Reply
    by_spare: bool  # this copy went by the spare, and so must its answer
    sent_s: float
    echo_s: float  # the `sent_s` of the latest that it has had from the target
    doubts: Doubts | None


class Pong(Datagram, tag=8):
    source: Agent
    sent_s: float
    echo_s: float  # of the ping
    by_spare: bool | None  # None if no ping asked for it, so it shows no way to work
    doubts: Doubts | None
    waited_s: float = 0.0  # of the ping, until its agent had time to read it


class Knock(Datagram, tag=9):
    """Asks whether a silent agent is still there."""

    target: Agent
    sent_s: float
    ahead: tuple[str, ...]  # the relays yet to pass, and then the target's host
    behind: tuple[str, ...]  # the host that asks, and those that have passed it on


class Gone(Datagram, tag=10):
    """Answers a ping or a knock: this host's earlier agents have stopped."""

    host: str
    incarnation: int  # of its present one; 0 if it has none
    echo_s: float  # of the question


class Leaving(Datagram, tag=32):
    """From a relay, along the ways that it has lately served: its agent restarts in good order."""


class Dial(Datagram, tag=34):
    """To the last relay of a way: send the scout back if the host at the way's end accepts."""

    lane: Way
    way_back: Way
    scout: Scout


class FullPacket(Datagram, tag=35):
    """From a host to itself, by way of another."""

    padding: bytes = b""


class Circuit(Datagram, tag=37):
    """The same, to learn which of its ports send and which receive."""

    round: int
    turn: str  # the other host
    ports: tuple[int, int]  # by which it leaves and returns


class Lap(Datagram, tag=48):
    """The same, to learn whether it reaches any other."""

    sent_s: float


PeerMessage = Ping | Pong | Knock | Leaving | Dial | FullPacket | Circuit | Lap
