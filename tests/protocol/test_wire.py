"""Datagrams survive the wire, and no damaged one is believed."""

from random import Random

import msgspec
import pytest

from timeweave.protocol import datagrams, node
from timeweave.protocol.agree.messages import Vote
from timeweave.pump.tables import LANE_BYTES

KEY = b"k" * 32


def flips(data):
    for bit in range(8 * len(data)):
        yield (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def test_a_datagram_opens_only_undamaged_and_with_its_key():
    way, vote = b"w" * LANE_BYTES, Vote(2**64 - 1, 1, 10**13, 2**64 - 1, 2**64 - 1, 4, 5, 6)
    sealed = datagrams.seal(way, datagrams.encode(vote), KEY)
    ahead, body = datagrams.unseal(sealed, KEY)
    assert (ahead, node.decode(body)) == (way, vote)
    assert datagrams.unseal(sealed, b"x" * 32) is None
    assert not any(datagrams.unseal(data, KEY) for data in (b"", sealed[:-1], *flips(sealed)))


@pytest.mark.parametrize("relays", [0, 30])
def test_a_long_message_goes_in_pieces_that_fit_any_path(relays):
    way, body = b"w" * LANE_BYTES * (1 + relays), Random(relays).randbytes(60_000)
    pieces, assembly = datagrams.pieces(body, way), datagrams.Assembly()
    assert max(len(datagrams.seal(way[LANE_BYTES:], it, KEY)) for it in pieces) <= 1200
    # One is lost, and the rest come backwards and twice. Sending it again fills the gap.
    assert not any(assembly.add(node.decode(it)) for it in 2 * pieces[:0:-1])
    assert assembly.add(node.decode(pieces[0])) == body


@pytest.mark.parametrize(("gap_s", "is_kept"), [(29, True), (31, False)])
def test_a_message_that_lacks_a_piece_is_forgotten_in_time(gap_s, is_kept):
    now_s, body = 0, bytes(3000)
    assembly = datagrams.Assembly(lambda: now_s)
    for piece in datagrams.pieces(body, bytes(LANE_BYTES)):
        now_s += gap_s
        whole = assembly.add(msgspec.msgpack.decode(piece, type=datagrams.Piece))
    assert whole == (body if is_kept else None)
