"""Frames and their acknowledgements as bytes.

A frame is a header, the hops that it has yet to make, the lanes for its acknowledgement, and a
payload. Each hop checks the header and the lanes; the last one checks the payload.
"""

from __future__ import annotations

import struct
from typing import NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from timeweave.protocol.slices import MAX_FRAME_BYTES
from timeweave.protocol.world import LANE_BYTES, Parts

_FIELDS = struct.Struct("<IHHQQQQIQIHB")
_ACK = struct.Struct("<QI")
_CHECK_BYTES = 4
HOP = struct.Struct(
    f"<f{LANE_BYTES}s"
)  # how many seconds a relay holds the frame, and its next lane
HEADER_BYTES = _CHECK_BYTES + _FIELDS.size
ACK_BYTES = _ACK.size
MAX_LANES = 4096

DATA, CREDIT = 0, 1


class Corrupt(Exception):
    """Bytes on a connection fail their check, so nothing after them can be trusted."""


class Header(NamedTuple):
    length: int
    hops: int
    lanes_back: int  # how many its acknowledgement takes; 0 if it returns on the connection
    checksum: int  # of the payload
    serial: int  # the sender's number for it, the same in a resend
    group: int  # names the generation and every member's incarnation
    step: int
    tag: int  # names the version and the call
    offset: int
    chunk: int
    source: int  # the sender's position in the group
    kind: int


def _check(data: bytes | memoryview, seed: int) -> int:
    return xxh3_64_intdigest(data, seed) & 0xFFFFFFFF


def checksum(parts: Parts, seed: int) -> int:
    if len(parts) == 1:
        return xxh3_64_intdigest(parts[0], seed)
    state = xxh3_64(seed=seed)
    for part in parts:
        state.update(part)
    return state.intdigest()


def pack_header(header: Header, lanes: bytes, seed: int) -> bytes:
    body = _FIELDS.pack(*header) + lanes
    return _check(body, seed).to_bytes(_CHECK_BYTES, "little") + body


def frame_size(start: bytes | memoryview) -> int:
    """The whole size of the frame that begins with these HEADER_BYTES or more."""
    length, hops, back = struct.unpack_from("<IHH", start, _CHECK_BYTES)
    if length > MAX_FRAME_BYTES or hops + back > MAX_LANES:
        raise Corrupt("a frame is larger than the limit")
    return HEADER_BYTES + hops * HOP.size + back * LANE_BYTES + length


def unpack_frame(frame: memoryview, seed: int) -> tuple[Header, bytes, memoryview]:
    header = Header._make(_FIELDS.unpack_from(frame, _CHECK_BYTES))
    end = HEADER_BYTES + header.hops * HOP.size + header.lanes_back * LANE_BYTES
    if _check(frame[_CHECK_BYTES:end], seed) != int.from_bytes(frame[:_CHECK_BYTES], "little"):
        raise Corrupt("a frame's header fails its check")
    return header, bytes(frame[HEADER_BYTES:end]), frame[end:]


def pack_ack(serial: int, seed: int) -> bytes:
    return _ACK.pack(serial, _check(serial.to_bytes(8, "little"), seed))


def unpack_acks(data: bytes, seed: int) -> list[int]:
    serials = [serial for serial, _ in _ACK.iter_unpack(data)]
    if b"".join(pack_ack(serial, seed) for serial in serials) != data:
        raise Corrupt("an acknowledgement fails its check")
    return serials
