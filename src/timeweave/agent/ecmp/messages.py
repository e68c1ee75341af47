"""What agents ask of each other about the way back. Losing or repeating a message is harmless."""

from __future__ import annotations

from hashlib import blake2b
from hmac import compare_digest

import msgspec

from timeweave.agent.ecmp.book import Ends

PREFIX = b"twsteer1"  # other datagrams on the agents' port begin with a hash
_MAC_BYTES = 16


class _Message(msgspec.Struct, array_like=True, frozen=True):
    wiring: str
    ends: Ends  # as the host that dials them sees them


class Question(_Message, tag=0, frozen=True):
    """Does the way back to this source port retrace this path? The flow has just been opened."""

    source_port: int
    path: int  # its class
    reply_port: int
    need: int  # its place in the queue for probes


class Answer(_Message, tag=1, frozen=True):
    source_port: int
    path: int
    back: int


class Rehashed(_Message, tag=2, frozen=True):
    """The answers about these ends no longer hold."""


class Again(_Message, tag=3, frozen=True):
    """A question's turn has come, but too long after it was last asked."""


class WhichWay(Question, tag=4, frozen=True):
    """Which path is the way back to this source port? Its own `path` is unused."""


class WayBack(_Message, tag=5, frozen=True):
    source_port: int
    links: tuple[int, ...]  # empty if it could not be traced


Message = Question | Answer | Rehashed | Again | WhichWay | WayBack
_decoder = msgspec.msgpack.Decoder(Message)


def _mac(body: bytes, key: bytes) -> bytes:
    return blake2b(body, key=key, digest_size=_MAC_BYTES, person=PREFIX).digest()


def seal(message: Message, key: bytes) -> bytes:
    body = msgspec.msgpack.encode(message)
    return PREFIX + _mac(body, key) + body


def unseal(data: bytes, key: bytes) -> Message | None:
    """None unless it is whole, and from a holder of the cluster's secret."""
    start = len(PREFIX) + _MAC_BYTES
    if not compare_digest(data[len(PREFIX) : start], _mac(data[start:], key)):
        return None
    try:
        return _decoder.decode(data[start:])
    except (msgspec.DecodeError, UnicodeError):
        return None
