"""The tables in which a coordinator hears of many hosts at once, and answers them."""

from __future__ import annotations

from collections.abc import Sequence
from functools import lru_cache

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from timeweave.errors import TimeweaveError
from timeweave.protocol.advice import Advice, Instant, Parcel, Seconds, pack, unpack
from timeweave.protocol.datagrams import encode
from timeweave.protocol.fabric import Way
from timeweave.pump.tables import COUNT

MOST_BYTES = 64 << 20  # of anything that comes compressed
SHORT_BYTES = 300  # longer tables, from and to each host in each round, would take 3% of a trunk

HEARD = np.dtype(
    [
        ("host", "<i4"),
        ("age_s", "<f4"),  # of its report, when the digest was made
        ("waited_s", "<f4"),  # the part of that which the report spent on its way
        ("round_trip_s", "<f4"),
        ("stall_s", "<f4"),
        ("left_s", "<f4"),  # until its last timetable ends; negative if all have
        ("noise_s", "<f4"),
        ("waiting_bytes", "<f4"),
        ("lost", "i1"),  # of its reports, just before this one; -1 if this one was taken for lost
        ("counted", "u1"),
        ("lossy", "?"),
        ("has_units", "?"),
        ("strays", "?"),
        ("is_urgent", "?"),
    ]
)
SEAT = np.dtype(  # as a `Doing`
    [
        ("key", "<i8"),  # of its flow and its host
        ("step", "<i8"),
        ("hosts", "<u2"),
        ("job", "<u4"),
        ("weight", "<f4"),
        ("age_s", "<f4"),
        ("position", "<f4"),
        ("speed", "<f4"),
        ("span_s", "<f4"),
        ("dealt", "<u4"),
        ("priority", "i1"),
        ("owed", "<f4"),
        ("is_held", "?"),
        ("has_moved", "?"),
        ("load_tag", "<u4"),  # a hash of its load
        ("load_bytes", "<i4"),  # -1 if that is left out, as the coordinator has it
    ]
)
MOVED = np.dtype([("key", "<i8"), ("bytes", "<i4")])  # by flow and gatherer: its table's
DELAY = np.dtype([("delay_s", "<f4"), ("arrived", "?"), ("hops", "<u2")])
PACE = np.dtype(  # as a `Pace`
    [
        ("key", "<i8"),
        ("step", "<i8"),
        ("speed", "<f8"),
        ("alone", "<f8"),
        ("position", "<f8"),
        ("deal", "u1"),
        ("free", "<f4"),
        ("held_s", "<f4"),
    ]
)


class Digest(msgspec.Struct, array_like=True):
    """Some hosts' reports as tables, which coordinate/digests.py describes."""

    gatherer: int
    made_s: Instant
    hosts: bytes  # HEARD, for each report
    seats: bytes  # SEAT, for each of their open steps
    loads: bytes  # BY_LINK: those that the seats bring, end to end
    moves: bytes  # MOVED, for some flows
    moved: bytes  # BY_LINK: their tables, each for all of this gatherer's hosts together
    counts: bytes  # COUNT, whose times count from `made_s`
    shared: (
        bytes  # int32: the counted links across which others than the host at the tail have sent
    )
    samples: bytes  # DELAY
    paths: bytes  # of those, end to end
    units: bytes  # UNIT
    unit_links: bytes  # their paths, end to end
    serial: int = 0
    way_back: Way = b""
    flight_s: Seconds = 0.0
    round: int | None = None  # whose advice named the links that it counts; None for the latest


_decode = msgspec.msgpack.Decoder(Digest).decode
_compressor, _decompressor = zstandard.ZstdCompressor(1), zstandard.ZstdDecompressor()


def wrap(digest: Digest, wiring: str) -> Parcel:
    return Parcel(wiring, _compressor.compress(encode(digest)))


def unwrap(parcel: Parcel) -> Digest:
    return _decode(_decompress(parcel.data))


def _decompress(data: bytes) -> bytes:
    if not 0 <= zstandard.frame_content_size(data) <= MOST_BYTES:
        raise TimeweaveError("another agent's tables are too large")
    return _decompressor.decompress(data)


def joined(digests: Sequence[Digest], name: str, kind: np.dtype) -> np.ndarray:
    """One table of all these digests, end to end."""
    return np.frombuffer(b"".join([getattr(digest, name) for digest in digests]), kind)


def sizes_of(digests: Sequence[Digest], name: str, kind: np.dtype) -> list[int]:
    return [len(getattr(digest, name)) // kind.itemsize for digest in digests]


def sum_counts(rows: np.ndarray) -> np.ndarray:
    """One COUNT for each link."""
    links, which = np.unique(rows["link"], return_inverse=True)
    total = np.empty(len(links), COUNT)
    total["link"] = links
    for name in "sent_bytes", "frames", "bytes":
        total[name] = np.bincount(which, rows[name])
    for time, weight in ("sent_s", "sent_bytes"), ("entry_s", "bytes"), ("exit_s", "bytes"):
        total[time] = np.bincount(which, rows[time] * rows[weight]) / total[weight].clip(1)
    return total


def squeezed(advice: Advice, link_count: int) -> Advice:
    """All links of a bundle have the same values, so tables of all links compress well."""
    if len(advice.use) + len(advice.watched) + 12 * len(advice.slow) < SHORT_BYTES:
        return advice
    slow, watched, use = tables = np.zeros((3, link_count), np.float16)
    slow[:], (links, values) = -1, unpack(advice.use)
    slow[list(advice.slow)] = list(advice.slow.values())
    watched[np.frombuffer(advice.watched, np.int32)], use[links] = 1, values.clip(-1e4, 1e4)
    data = _compressor.compress(tables.tobytes())
    return replace(advice, slow={}, watched=b"", use=b"", squeezed=data)


def unsqueezed(advice: Advice, link_count: int) -> Advice:
    if not advice.squeezed:
        return advice
    slow, watched, use = _unsqueeze(advice.squeezed, link_count)
    return replace(advice, slow=dict(slow), watched=watched, use=use, squeezed=b"")


@lru_cache(2)
def _unsqueeze(data: bytes, link_count: int) -> tuple[dict[int, float], bytes, bytes]:
    slow, watched, use = np.frombuffer(_decompress(data), np.int16).reshape(3, link_count)
    slow_links, fuller = np.flatnonzero(slow >= 0), np.flatnonzero(use != 0)
    left = slow[slow_links].view(np.float16).tolist()
    return (
        dict(zip(slow_links.tolist(), left, strict=True)),
        np.flatnonzero(watched != 0).astype(np.int32).tobytes(),
        pack(fuller, use[fuller].view(np.float16)),
    )
