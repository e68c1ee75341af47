"""A datagram is a keyed hash, the lanes that it has yet to take, and a message or a piece of one.

None is larger than any path carries, since a port whose MTU is too small drops it in silence.
Only the probes that look for such a port are.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import lru_cache
from hashlib import blake2b
from hmac import compare_digest

import msgspec
from cachetools import TTLCache
from xxhash import xxh3_64_intdigest

from timeweave.pump.tables import LANE_BYTES

MAC_BYTES, UDP_IP_BYTES = 16, 28
MAX_DATAGRAM_BYTES = 65507  # that a socket can be handed
SAFE_BYTES = 1200  # with its headers, this fits the 1,280 that even tunnels leave
LEAST_PIECE_BYTES = 256  # beside a way of so many relays that IP must cut the datagram anyway
PIECE_HEADER_BYTES = 24
UNFINISHED_MESSAGES = 1024  # that lack a piece; every host of a large group may be sending one
UNFINISHED_S = 30.0  # after its latest piece. Else lossy links would fill a coordinator with them

encode = msgspec.msgpack.Encoder().encode


class Datagram(msgspec.Struct, array_like=True, gc=False):
    """A message, or a part of one."""


class Piece(Datagram, tag=13):
    message: int  # a hash of the whole
    index: int
    count: int
    data: bytes


def pieces(body: bytes, way: bytes) -> list[bytes]:
    """The bodies of the datagrams that take a message along a way."""
    room = SAFE_BYTES - MAC_BYTES - 2 - (len(way) - LANE_BYTES)
    if len(body) <= room:
        return [body]
    size, name = max(room - PIECE_HEADER_BYTES, LEAST_PIECE_BYTES), xxh3_64_intdigest(body)
    parts = [body[start : start + size] for start in range(0, len(body), size)]
    return [encode(Piece(name, i, len(parts), part)) for i, part in enumerate(parts)]


def padded(message: msgspec.Struct, way: bytes, mtu: int) -> bytes:
    def body(size: int) -> bytes:
        return encode(msgspec.structs.replace(message, padding=bytes(size)))

    size = min(mtu - UDP_IP_BYTES, MAX_DATAGRAM_BYTES)
    excess = len(seal(way[LANE_BYTES:], body(size), b"")) - size
    return body(max(size - excess, 1))


class Assembly:
    """Joins pieces. A message that loses one is lost, unless the very same is sent again."""

    def __init__(self, now: Callable[[], float] = time.monotonic) -> None:
        self._parts: TTLCache[tuple[int, int], dict[int, bytes]]
        self._parts = TTLCache(UNFINISHED_MESSAGES, UNFINISHED_S, now)

    def add(self, piece: Piece) -> bytes | None:
        key = piece.message, piece.count
        parts = self._parts[key] = self._parts.get(key, {})
        parts[piece.index] = piece.data
        if len(parts) < piece.count:
            return None
        self._parts.pop(key, None)
        body = b"".join(parts[index] for index in sorted(parts))
        return body if xxh3_64_intdigest(body) == piece.message else None


@lru_cache(8)
def _keyed(key: bytes) -> Callable[[], blake2b]:
    """Hashing the key is half of the work for a short datagram, so it is done once."""
    return blake2b(key=key, digest_size=MAC_BYTES).copy


def seal(way: bytes, body: bytes, key: bytes) -> bytes:
    rest, mac = (len(way) // LANE_BYTES).to_bytes(2, "little") + way + body, _keyed(key)()
    mac.update(rest)
    return mac.digest() + rest


def unseal(data: bytes, key: bytes) -> tuple[bytes, bytes] | None:
    """The way ahead and the body, or None if the datagram is damaged or not from this cluster."""
    rest, mac = data[MAC_BYTES:], _keyed(key)()
    mac.update(rest)
    if len(rest) < 2 or not compare_digest(data[:MAC_BYTES], mac.digest()):
        return None
    end = 2 + (rest[0] | rest[1] << 8) * LANE_BYTES
    return rest[2:end], rest[end:]
