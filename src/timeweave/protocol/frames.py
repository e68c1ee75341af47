"""Frames and their acknowledgements as bytes.

A frame is a header, the hops that it has yet to make, the lanes for its acknowledgement, and a
payload. Each hop checks the header and the lanes; the last one checks the payload. The sizes have a
check of their own, so only damage to them costs the connection and the frames behind.
"""

from __future__ import annotations

import struct
from typing import NamedTuple
from zlib import crc32

from xxhash import xxh3_64, xxh3_64_intdigest

from timeweave.protocol.slices import MAX_FRAME_BYTES
from timeweave.protocol.world import LANE_BYTES, Parts

_FIELDS = struct.Struct("<IHHQQQQIQIHB??")
_ACK = struct.Struct("<QI")
_CHECKS = struct.Struct("<II")  # of the sizes, and of the header and lanes
_CHECK_BYTES = _CHECKS.size
_SIZES = struct.Struct("<IHH")
HOP = struct.Struct(f"<f{LANE_BYTES}s")  # the seconds that a relay holds it, and its next lane
HEADER_BYTES = _CHECK_BYTES + _FIELDS.size
ACK_BYTES = _ACK.size
MAX_LANES = 4096
MAX_WIRE_BYTES = HEADER_BYTES + MAX_LANES * HOP.size + MAX_FRAME_BYTES

DATA, CREDIT, BUNDLE = 0, 1, 2
# A serial is the sender's number for the frame, plus ATTEMPT for each resend. Its acknowledgement
# repeats it, plus LOST to ask for the frame again.
ATTEMPT, LOST = 1 << 56, 1 << 63


class Corrupt(Exception):
    """Bytes on a connection fail their check, so nothing after them can be trusted."""


class Header(NamedTuple):
    length: int
    hops: int
    lanes_back: int  # how many its acknowledgement takes as a datagram; 0 for no datagram
    checksum: int  # of the payload
    serial: int
    group: int  # names the generation and every member's incarnation
    step: int
    tag: int  # names the version and the call
    offset: int
    chunk: int
    source: int  # the sender's position in the group
    kind: int
    direct: bool  # it passes no relay, so it is acknowledged on its connection
    lossy: bool  # its path has lost frames or answers, so answers are repeated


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
    return _CHECKS.pack(crc32(body[: _SIZES.size]), _check(body, seed)) + body


def pack_frame(header: Header, lanes: bytes, payload: Parts, seed: int) -> Parts:
    """Fills in the header's checksum."""
    header = Header._make((*header[:3], checksum(payload, seed), *header[4:]))
    return [pack_header(header, lanes, seed), *payload]


def frame_size(start: bytes | memoryview) -> int:
    """The whole size of the frame that begins with these HEADER_BYTES or more."""
    sizes = start[_CHECK_BYTES : _CHECK_BYTES + _SIZES.size]
    if crc32(sizes) != _CHECKS.unpack_from(start)[0]:
        raise Corrupt("a frame's sizes fail their check")
    length, hops, back = _SIZES.unpack(sizes)
    if length > MAX_FRAME_BYTES or hops + back > MAX_LANES:
        raise Corrupt("a frame is larger than the limit")
    return HEADER_BYTES + hops * HOP.size + back * LANE_BYTES + length


def unpack_frame(frame: memoryview, seed: int) -> tuple[Header, bytes, memoryview | None]:
    """The header, the lanes and the payload. With no payload, the other two are damaged."""
    header = Header._make(_FIELDS.unpack_from(frame, _CHECK_BYTES))
    end = HEADER_BYTES + header.hops * HOP.size + header.lanes_back * LANE_BYTES
    if _check(frame[_CHECK_BYTES:end], seed) != _CHECKS.unpack_from(frame)[1]:
        return header, b"", None
    return header, bytes(frame[HEADER_BYTES:end]), frame[end:]


def intact(frame: memoryview, seed: int) -> bool:
    """Whether the header and the payload pass their checks."""
    header, _, payload = unpack_frame(frame, seed)
    return payload is not None and checksum([payload], seed) == header.checksum


def pack_ack(serial: int, seed: int) -> bytes:
    return _ACK.pack(serial, _check(serial.to_bytes(8, "little"), seed))


def unpack_acks(data: bytes, seed: int) -> list[int]:
    """The serials that pass their check."""
    return [
        serial
        for serial, check in _ACK.iter_unpack(data)
        if check == _check(serial.to_bytes(8, "little"), seed)
    ]
