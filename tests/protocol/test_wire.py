"""Frames and datagrams survive the wire, and no damaged one is believed."""

import pytest

from timeweave.protocol import datagrams, frames
from timeweave.protocol.world import LANE_BYTES

SEED, KEY = 7, b"k" * 32
PAYLOAD, LANES = b"some payload", frames.HOP.pack(0.5, b"a" * LANE_BYTES) + b"b" * LANE_BYTES
HEADER = frames.Header(
    len(PAYLOAD), 1, 1, frames.checksum([PAYLOAD], SEED), 1, 2, 3, 4, 5, 6, 7, 0, False, True
)
FRAME = frames.pack_header(HEADER, LANES, SEED) + PAYLOAD


def flips(data):
    for bit in range(8 * len(data)):
        yield (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def test_a_frame_comes_back_whole():
    assert frames.frame_size(FRAME[: frames.HEADER_BYTES]) == len(FRAME)
    assert frames.unpack_frame(memoryview(FRAME), SEED) == (HEADER, LANES, PAYLOAD)
    assert frames.unpack_frame(memoryview(FRAME), SEED + 1)[2] is None
    assert frames.checksum([PAYLOAD[:5], PAYLOAD[5:]], SEED) == HEADER.checksum


def test_every_flipped_bit_is_noticed_and_only_the_sizes_cost_the_connection():
    breaks = 0
    for damaged in flips(FRAME):
        try:
            assert frames.frame_size(damaged) == len(FRAME)
        except frames.Corrupt:
            breaks += 1
            continue
        header, _, payload = frames.unpack_frame(memoryview(damaged), SEED)
        assert payload is None or frames.checksum([payload], SEED) != header.checksum
    assert breaks == 8 * (8 + 4)


def test_a_huge_frame_is_refused_from_its_header():
    with pytest.raises(frames.Corrupt, match="limit"):
        frames.frame_size(frames.pack_header(HEADER._replace(length=1 << 31), LANES, SEED))


def test_a_damaged_acknowledgement_costs_only_itself():
    first, second, third = (frames.pack_ack(n, SEED) for n in (1, 2, 3 + frames.LOST))
    for damaged in flips(second):
        assert frames.unpack_acks(first + damaged + third, SEED) == [1, 3 + frames.LOST]


def test_a_datagram_opens_only_undamaged_and_with_its_key():
    way, status = b"w" * LANE_BYTES, datagrams.Status(2**64 - 1, 1, 2, 3, 2, 4, 5, 30.0, late=[[1]])
    sealed = datagrams.seal(way, datagrams.encode(status), KEY)
    ahead, body = datagrams.unseal(sealed, KEY)
    assert (ahead, datagrams.decode(body)) == (way, status)
    assert datagrams.unseal(sealed, b"x" * 32) is None
    assert not any(datagrams.unseal(data, KEY) for data in (b"", sealed[:-1], *flips(sealed)))
