"""The tables of a dispatch and a combine, on pumps whose frames arrive in any order."""

from contextlib import ExitStack, closing
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest

from tests.simulation.experts import routing_of, token_words, whole_routing
from timeweave.client.experts.reference import on_trees
from timeweave.errors import InputError, TimeweaveError
from timeweave.model.routing import NO_TOKEN, Routing
from timeweave.protocol.exchange.experts import layout
from timeweave.protocol.exchange.experts.call import TokenCall
from timeweave.protocol.exchange.experts.layout import Instalment, instalments, lay_out
from timeweave.protocol.tuning import POLICY
from timeweave.pump.pump import Buffers, Net, Pump, Route, Run
from timeweave.pump.tables import LANE_BYTES

DTYPES = [ml_dtypes.bfloat16, np.float16, np.float32, np.float64, np.int8, np.uint32, np.int64]
WHOLE = Instalment(0, 1, 1, 1.0)


@pytest.fixture(autouse=True, params=[100, 10])
def several_parts(monkeypatch, request):
    monkeypatch.setattr(layout, "PART_TOKENS", request.param)


class Host:
    def __init__(self, index, hosts, waiting):
        self.index, self.hosts, self.waiting = index, hosts, waiting
        self.pump, self.far_ends, self.whole = Pump(1, 0), {}, {}

    def dial(self, lane):
        peer = self.hosts[lane[0] - 1]
        near, far = self.pump.attach(lane), peer.pump.attach(lane + bytes([self.index + 1]))
        self.far_ends[near], peer.far_ends[far] = (peer, far), (self, near)

    def output(self, handle):
        while data := self.pump.pull(handle):
            self.waiting.append((*self.far_ends[handle], data))

    def start(self, program, arrays, tag=0):
        net = Net(self.pump, 1, len(self.hosts), POLICY)
        for peer in range(len(self.hosts)):
            net.add_path(peer, [0], bytes([peer + 1]).ljust(LANE_BYTES, b"\0"), 0, 1)
        self.pump.open_group(1, 0, self.index)
        route = Route(program.sends["peer"], np.zeros(1), np.array([np.inf]))
        buffers = Buffers([array.reshape(-1).view(np.uint8).data for array in arrays])
        name, pace = (1, 0, tag, self.index), (1, 1, np.inf)
        self.whole[tag] = Run(
            program, net, route, buffers, name, 0, pace, lambda: self.whole.update({tag: 1}), print
        ).born_whole


def own_part(job, host):
    """Only the records that a host needs, with some to skip among them."""
    whole, (first, end) = job.routing, job.firsts[host : host + 2]
    sources, targets = (
        np.repeat(np.arange(len(whole.tokens)), whole.tokens),
        whole.records["targets"],
    )
    ends = np.column_stack((sources, targets))
    needed = ((first <= ends) & (ends < end)).any(axis=1)
    part = Routing.blank(whole.experts, whole.top_k, whole.busiest, whole.tokens, whole.total)
    part.records[:] = whole.records
    part.records["number"][~needed] = NO_TOKEN
    return part


def run(rng, job, what, datas, outs, sides=None):
    """Returns the most scratch memory that a host used."""
    hosts, waiting, scratch = [], [], 0
    with ExitStack() as stack:
        hosts += [Host(index, hosts, waiting) for index in range(len(job.ranks))]
        for host in hosts:
            stack.enter_context(closing(host.pump))
            own = slice(*job.firsts[host.index : host.index + 2])
            arrays, (*sizes_bytes, dtype) = datas[own] + outs[own], what
            routing = own_part(job, host.index) if rng.integers(2) else job.routing
            lengths = [each.nbytes for each in arrays]
            own_sides = sides[own] if sides else [b""] * len(datas[own])
            words = token_words(routing.encode(*sizes_bytes), own_sides)
            call = TokenCall(words, job.firsts, lengths, dtype)
            rule, rings = (job.domains, job.frame_bytes, job.room_bytes), 0
            for tag, instalment in enumerate(instalments(call)):
                program, ring_bytes = lay_out(call, host.index, *rule, instalment)
                ring = np.empty(ring_bytes, np.uint8)
                host.start(program, [*arrays, ring, *map(np.asarray, call.sides)], tag)
                rings += len(ring)
            scratch = max(scratch, rings)
        busy = hosts
        while busy:
            for host in busy:
                while host.pump.advance(1) and host.pump.dispatch(host):
                    pass
            busy = []
            if waiting:
                host, handle, data = waiting.pop(rng.integers(len(waiting)))
                host.pump.push(handle, data)
                busy = [host]
        assert all(all(host.whole.values()) for host in hosts)
    return scratch


def random_job(rng, most_tokens=60):
    ranks = rng.integers(1, 4, size=rng.integers(1, 9))
    if most_tokens < 10:
        ranks = rng.integers(40, 65, size=7)
    size, top_k = int(ranks.sum()), int(rng.integers(1, 7))
    tokens = rng.integers(most_tokens, size=size) * (rng.random(size) < 0.9)
    chances = np.append(0.1, rng.dirichlet(np.full(size, 0.7)) * 0.9)
    ids = rng.choice(size + 1, (tokens.sum(), top_k), p=chances) - 1
    return SimpleNamespace(
        ranks=ranks,
        firsts=[0, *ranks.cumsum().tolist()],
        domains=rng.integers(min(3, len(ranks)), size=len(ranks)).tolist(),
        frame_bytes=int(rng.choice([1, 300, 1 << 16])),
        room_bytes=int(rng.choice([4000, 1 << 28])),
        ids=ids,
        routing=whole_routing(ranks, tokens, ids),
        starts=tokens.cumsum()[:-1],
        wanted=[np.flatnonzero((ids == rank).any(axis=1)) for rank in range(size)],
    )


@pytest.mark.parametrize("seed", range(60))
def test_a_dispatch_brings_each_rank_its_rows_in_order(seed):
    rng = np.random.default_rng(seed)
    job, row_bytes, side_bytes = random_job(rng), rng.integers(1, 40), rng.choice([0, 5])
    whole = rng.integers(256, size=(len(job.ids), row_bytes + side_bytes), dtype=np.uint8)

    def buffer(rows):
        return np.concatenate((rows[:, :row_bytes].ravel(), rows[:, row_bytes:].ravel()))

    datas = [each[:, :row_bytes].copy() for each in np.split(whole, job.starts)]
    sides = [each[:, row_bytes:].tobytes() for each in np.split(whole, job.starts)]
    expected = [buffer(whole[tokens]) for tokens in job.wanted]
    outs = [~each for each in expected]
    run(rng, job, (row_bytes, side_bytes, ""), datas, outs, sides)
    assert [out.tobytes() for out in outs] == [each.tobytes() for each in expected]


def combined(rng, job, dtype, width):
    results = [
        (rng.standard_normal((len(t), width)) * 40)
        .astype(int if dtype.kind in "iu" else dtype)
        .astype(dtype)
        for t in job.wanted
    ]
    outs = [np.ones((count, width), dtype) for count in job.routing.tokens]
    scratch = run(rng, job, (width * dtype.itemsize, 0, dtype.name), results, outs)
    workload = SimpleNamespace(experts=True, ranks=job.ranks, hosts=job.ranks, domains=job.domains)
    ids = np.split(job.ids, job.starts)
    right = on_trees(SimpleNamespace(workload=workload), ids, results, num_experts=len(ids))
    assert [out.tobytes() for out in outs] == [each.tobytes() for each in right]
    return results, np.concatenate(outs), scratch


@pytest.mark.parametrize("seed", range(70))
def test_a_combine_has_the_bits_of_the_reference_and_is_the_plain_sum(seed):
    rng, dtype = np.random.default_rng(seed), np.dtype(DTYPES[seed % len(DTYPES)])
    job = random_job(rng)
    results, found, _ = combined(rng, job, dtype, int(rng.choice([1, 7, 1030])))
    plain = np.zeros(found.shape, dtype if dtype.kind in "iu" else float)
    for tokens, rows in zip(job.wanted, results, strict=True):
        plain[tokens] += rows.astype(plain.dtype)
    error = 0 if dtype.kind in "iu" else 1000 * float(ml_dtypes.finfo(dtype).eps)
    np.testing.assert_allclose(found.astype(plain.dtype), plain, rtol=0, atol=error)


def test_hundreds_of_ranks():
    rng = np.random.default_rng(0)
    combined(rng, random_job(rng, most_tokens=5), np.dtype(np.float16), 3)


@pytest.mark.parametrize("seed", range(10))
def test_sums_wait_inside_a_small_buffer(seed):
    rng = np.random.default_rng(seed)
    job = random_job(rng, most_tokens=300)
    job.frame_bytes, job.room_bytes = 128, 16 * job.ids.shape[1] * 32
    assert combined(rng, job, np.dtype(np.float32), 8)[2] <= job.room_bytes


def small_call(word=0, value=8, lengths=(8, 24)):
    """Three tokens, all for the first of two ranks."""
    words = routing_of(4, 6, [1, 2], np.zeros((3, 2), int)).encode(8, 0)
    words[word] = value
    return TokenCall([words], [0, 1, 2], lengths)


@pytest.mark.parametrize(
    ("word", "value"),
    [(0, 0), (0, 1 << 40), (1, 4 << 20), (2, 0), (3, 999), (4, -1), (5, 4), (6, -1), (7, 1 << 28)],
)
def test_a_malformed_routing_is_refused(word, value):
    with pytest.raises(InputError, match="malformed"):
        small_call(word, value)


@pytest.mark.parametrize(
    "change",
    [
        *({"lengths": lengths} for lengths in ((8, 16), (8, 32))),
        *({"word": word, "value": number} for word, number in ((8, NO_TOKEN), (9, 0), (10, 1))),
    ],
)
def test_records_that_repeat_or_do_not_fill_the_buffers_are_refused(change):
    assert lay_out(small_call(), 0, [0, 1], 64, 64, WHOLE)[0].received_bytes == 16
    with pytest.raises(TimeweaveError, match="malformed"):
        lay_out(small_call(**change), 0, [0, 1], 64, 64, WHOLE)


def test_an_input_that_is_too_short_for_its_tokens_is_refused():
    program, _ = lay_out(small_call(lengths=(7, 24)), 0, [0, 1], 64, 64, WHOLE)
    host = Host(0, [None, None], [])
    with closing(host.pump), pytest.raises(TimeweaveError, match="do not fit its buffers"):
        host.start(program, [np.zeros(7, np.uint8), np.zeros(3), np.zeros(0), np.zeros(0)])
