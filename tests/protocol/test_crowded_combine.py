"""No pattern in a routing crowds a combine's sums into one lap."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.protocol.test_experts import combined, whole_routing
from timeweave.protocol.exchange.experts import call
from timeweave.protocol.tuning import GOLDEN

TOKENS, TOP_K, ROW_BYTES = 4096, 32, 32


def most_waiting_bytes(routed):
    ranks, tokens = np.ones(TOP_K + 1, int), np.array([len(routed)] + [0] * TOP_K)
    ids = np.full((len(routed), TOP_K), -1)
    ids[routed] = np.arange(1, TOP_K + 1)
    job = SimpleNamespace(
        ranks=ranks,
        firsts=list(range(len(ranks) + 1)),
        domains=list(range(len(ranks))),
        frame_bytes=4 * ROW_BYTES,
        room_bytes=16 * TOP_K * ROW_BYTES,
        ids=ids,
        routing=whole_routing(ranks, tokens, ids),
        starts=tokens.cumsum()[:-1],
        wanted=[np.flatnonzero((ids == rank).any(axis=1)) for rank in range(len(ranks))],
    )
    return combined(np.random.default_rng(0), job, np.dtype(np.float32), 8)[2], job.room_bytes


def test_sums_wait_inside_the_buffer_when_their_tokens_all_fall_in_one_lap():
    waiting, room = most_waiting_bytes(np.arange(TOKENS) * GOLDEN % 1 < 0.02)
    assert waiting <= room


def shuffled(number):
    """As in native/trees.c, with a key of 0."""
    for _ in range(3):
        number = number * 0x2545F4914F6CDD1D % (2 * TOKENS)
        number ^= number >> (TOKENS.bit_length() + 1) // 2
    return number if number < TOKENS else shuffled(number)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lap gets the room that it needs")
def test_sums_wait_inside_the_buffer_though_their_routing_matches_the_shuffle(monkeypatch):
    monkeypatch.setattr(call, "xxh3_64_intdigest", lambda _: 2)  # the first host's key is then 0
    phases = np.array([shuffled(it) for it in range(TOKENS)]) * GOLDEN % 1
    waiting, room = most_waiting_bytes(phases < 0.02)
    assert waiting <= room
