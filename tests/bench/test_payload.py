"""The benchmark's check passes a right result and catches each kind of wrong one."""

import msgspec
import numpy as np
import pytest

from tests.client.ranks import star
from tests.graphs import COLLECTIVES
from timeweave.bench.payload import PIECE_ELEMENTS, Payload, Traffic, scaled
from timeweave.bench.tokens import TokenPayload, Tokens
from timeweave.model.experts import Experts
from timeweave.model.workload import Workload
from timeweave.pump.packing import Kind, Packer

RANKS = (2, 2, 2)


def workload(collective="all-to-all", block=None, matrix=None):
    return Workload(star(*RANKS), collective, (0, 1, 2), RANKS, block and 6 * block, matrix)


def skewed():
    rng = np.random.default_rng(0)
    return rng.integers(0, 3 * PIECE_ELEMENTS, (6, 6)) * (rng.random((6, 6)) < 0.6)


def deliver(payloads):
    """The collective, by its definition."""
    datas = [data for payload in payloads for data in payload.datas]
    outs = [out for payload in payloads for out in payload.outs]
    sent = np.vstack([payload.sent for payload in payloads])
    for rank, out in enumerate(outs):
        if payloads[0].traffic.collective == "all-gather":
            out[:] = np.concatenate(datas)
            continue
        ends = sent[:, : rank + 1].sum(axis=1)
        blocks = [d[end - n : end] for d, end, n in zip(datas, ends, sent[:, rank], strict=True)]
        sums = payloads[0].traffic.collective == "reduce-scatter"
        wide = np.float32 if out.itemsize > 1 else np.uint8
        out[:] = np.sum(blocks[::-1], axis=0, dtype=wide) if sums else np.concatenate(blocks)


def prepared(traffic, step=0, seed=0, by_host=False):
    if by_host:
        payloads = [Payload(traffic, [host], range(3), by_host=True) for host in range(3)]
    else:
        payloads = [Payload(traffic, [2 * host, 2 * host + 1], range(6)) for host in range(3)]
    for payload in payloads:
        payload.prepare(step, seed)
    deliver(payloads)
    return payloads


CASES = [workload(c, block) for c in COLLECTIVES for block in (37, 8 * PIECE_ELEMENTS + 4)]


@pytest.mark.parametrize("by_host", [False, True])
@pytest.mark.parametrize("case", [*CASES, workload(matrix=skewed())])
def test_only_the_right_result_passes(case, by_host, tmp_path):
    payloads = prepared(Traffic.of(case, True, tmp_path), 3, 1, by_host)
    assert [payload.wrong_bytes() for payload in payloads] == [0, 0, 0]
    payload, out = payloads[1], payloads[1].outs[-1]
    right = out.copy()
    out.view(np.uint8)[-1] ^= 1
    assert payload.wrong_bytes() == 1
    out[:] = np.roll(right, len(right) // 6)
    assert payload.wrong_bytes() > right.nbytes // 4
    out[:] = right
    payload.prepare(3, 2)  # the same counts, so the last step's result is still in place
    assert payload.wrong_bytes() > right.nbytes // 4


@pytest.mark.parametrize("by_host", [False, True])
def test_sums_of_bfloat16_are_rounded_once_except_by_baselines(by_host, tmp_path):
    traffic = Traffic.of(workload("reduce-scatter", 4000), False, tmp_path, "bfloat16")
    payloads = prepared(traffic, by_host=by_host)
    terms = np.array([data for payload in payloads for data in payload.datas])[:, : 2000 << by_host]
    first = payloads[0]
    first.outs[-1][:], first.outs[0][:] = 0, sum(terms)
    rounded_often = first.wrong_bytes()
    first.outs[0][:] = terms.astype(np.float32).sum(axis=0)
    assert (first.wrong_bytes() == rounded_often) == by_host
    assert payloads[1].wrong_bytes() == 0


def test_reshuffling_moves_whole_columns(tmp_path):
    traffic = Traffic.of(workload(matrix=skewed()), True, tmp_path)
    steps = [np.vstack([p.sent for p in prepared(traffic, step)]) for step in (0, 1)]
    assert not np.array_equal(*steps)
    assert all(sorted(sent.T.tolist()) == sorted(skewed().T.tolist()) for sent in steps)


def test_size_sets_a_matrix_mean_row():
    assert scaled(workload(matrix=skewed()), 1000).matrix.sum() == pytest.approx(6000, abs=18)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_neither_random_terms_nor_their_sums_nor_random_tokens_pack(dtype):
    traffic = Traffic("reduce-scatter", (8,) * 4, 1 << 16, dtype_name=dtype)
    terms = Payload(traffic, range(32), range(32))
    tokens = TokenPayload(Tokens(Experts(8, 4, 16, 4096), (2,), ((0,),)), np.arange(2), [0])
    terms.prepare(0, 1)
    tokens.prepare(0, 1)
    blocks = [data[: len(data) // 32] for data in terms.datas]
    sums = np.cumsum(blocks, axis=0, dtype=np.float32)
    for frame in blocks[0], *sums[[0, 1, 7, 31]], tokens.x[0], tokens.results()[0]:
        assert not any(Packer().encode(kind, frame.tobytes()) for kind in Kind)


def test_an_all_reduce_is_checked_in_every_block(tmp_path):
    halves = Traffic.of(workload("reduce-scatter", 40), False, tmp_path)
    traffic = msgspec.structs.replace(halves, all_reduce=True)
    payloads = [Payload(traffic, [rank], range(6)) for rank in range(6)]
    for payload in payloads:
        payload.prepare(0, 1)
    payload = payloads[2]
    payload.outs[0][:] = np.sum([each.datas[0] for each in payloads], axis=0)
    assert payload.wrong_bytes() == 0
    payload.outs[0].view(np.uint8)[::40] ^= 1
    assert payload.wrong_bytes() == 6
