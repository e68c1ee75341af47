"""The frames of an agent's *line*: its one standing connection to the leader.

An agent opens it with `GET /v1/agents/line`. After the answer, both sides send frames in place of
HTTP. Requests are numbered and answered in any order, so one that is held delays no other. A rank
uses the same frames to hand its agent a request to join.
"""

from __future__ import annotations

import struct
from enum import IntEnum
from typing import NamedTuple

import msgspec

from timeweave.errors import InputError
from timeweave.remote.messages import Registration

LINE_PATH = "/v1/agents/line"
MAX_FRAME_BYTES = 16 << 20
MAX_JOIN_BYTES = 4 << 20
OK = 200

_HEADER = struct.Struct("<IIH")


class Kind(IntEnum):
    """Of a request. Bodies are msgpack."""

    HEARTBEAT = 1  # Heartbeat, answered by HeartbeatAnswer
    PRESENCE = 2  # Presence, answered by PresenceAnswer
    JOINS = 3  # Joins, answered by Replies
    ASK = 4  # Ask, from a rank to its agent, answered by the status and body of its Reply
    GRANTS = 5  # grants.Holding, answered by HoldingAnswer
    CLUSTER = 6  # whether the agent is starting, answered by Description
    REGISTER = 7  # Register, answered by None


class Frame(NamedTuple):
    number: int  # of the request, from 1
    code: int  # a request's Kind, or an answer's HTTP status. An error's body is its text
    body: bytes

    def pack(self) -> bytes:
        return _HEADER.pack(len(self.body), self.number, self.code) + self.body


STILL_AT_WORK = Frame(0, 100, b"")  # twice a second while any request waits


class Ask(msgspec.Struct, array_like=True):
    secret: str
    request: bytes  # a Join, as JSON
    timeout_s: float


class Description(msgspec.Struct, array_like=True):
    outline: bytes  # a Cluster less its topology, as compressed JSON
    topology: bytes = b""  # likewise. These two are only for an agent that is starting
    ticket: str = ""


class Register(msgspec.Struct, array_like=True):
    agent: Registration
    attempt: str  # as in `changes.TRY_HEADER`


class Joins(msgspec.Struct, array_like=True):
    """The requests of one host's ranks that are about the same group, and of the same sort."""

    token: str  # their credential, which the agent has verified. Empty for the administrator's
    requests: list[bytes]
    hold_s: float  # the longest that the leader should wait for news
    is_allowed: bool = False  # by the agent's own list of grants


class Reply(msgspec.Struct, array_like=True, frozen=True):
    status: int
    body: bytes  # an Answer as compressed JSON, or an error's text


class Replies(msgspec.Struct, array_like=True):
    distinct: list[Reply]
    places: list[int]  # for each request, in `distinct`


class Frames:
    """Cuts a stream of bytes into frames."""

    def __init__(self) -> None:
        self._unread = bytearray()

    def feed(self, data: bytes) -> list[Frame]:
        """Those that are now whole. Raises InputError at one that is too large."""
        unread, frames, start = self._unread, [], 0
        unread += data
        while len(unread) >= start + _HEADER.size:
            length, number, code = _HEADER.unpack_from(unread, start)
            if length > MAX_FRAME_BYTES:
                raise InputError(f"a message is over the limit of {MAX_FRAME_BYTES >> 20} MiB")
            if (end := start + _HEADER.size + length) > len(unread):
                break
            frames.append(Frame(number, code, bytes(unread[end - length : end])))
            start = end
        del unread[:start]
        return frames
