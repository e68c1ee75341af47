"""A combine's laps are counted from its busiest host, and not from its fullest lap."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.protocol.test_experts import combined, whole_routing
from timeweave.protocol.tuning import GOLDEN

TOKENS, TOP_K, ROW_BYTES = 4096, 32, 32


@pytest.mark.xfail(strict=True, reason="a lap gets the memory that it needs")
def test_sums_wait_inside_the_buffer_when_their_tokens_all_fall_in_one_lap():
    ranks, tokens = np.ones(TOP_K + 1, int), np.array([TOKENS] + [0] * TOP_K)
    ids = np.full((TOKENS, TOP_K), -1)
    ids[np.arange(TOKENS) * GOLDEN % 1 < 0.02] = np.arange(1, TOP_K + 1)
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
    assert combined(np.random.default_rng(0), job, np.dtype(np.float32), 8)[2] <= job.room_bytes
