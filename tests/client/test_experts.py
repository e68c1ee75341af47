"""`dispatch` and `combine`, with real agents and real bytes."""

import contextlib
import sys
import threading
import time
import traceback
from functools import partial
from itertools import count
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest

import timeweave
from tests.client.ranks import Job, everywhere, same_bits, succeed, values
from timeweave.agent.mapping import Mapping
from timeweave.client.experts import short
from timeweave.client.session.ledger import Ledger
from timeweave.model.schedule_file import decode_schedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = pytest.mark.cluster

RANKS, EXPERTS, TOP_K, WIDTH = [2, 1, 2, 1, 1, 1], 24, 5, 1031
BFLOAT16 = ml_dtypes.bfloat16


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    """Two racks with a thin cable between them, and buffers that hold only a part of a combine."""
    hosts = tuple(Host(f"h{index}", 2, relay_buffer_bytes=1 << 20) for index in range(6))
    links = [Link(host.name, f"s{index % 2}", 10, 1) for index, host in enumerate(hosts)]
    topology = Topology(hosts, (*links, Link("s0", "s1", 1, 1)), (Switch("s0"), Switch("s1")))
    with api.up(topology, tmp_path_factory.mktemp("bed"), shaped=False, workers=1) as testbed:
        yield testbed


@pytest.fixture(scope="module")
def groups(bed):
    with Job(bed, RANKS).groups() as connected:
        yield connected


@pytest.fixture(autouse=True)
def on_trees(monkeypatch):
    """However few the rows are. test_short_experts.py has the calls that are short."""
    monkeypatch.setattr(short, "SHORT_BYTES", -1)


def fetch(bed, version):
    with bed.controllers() as controllers:
        return decode_schedule(controllers.call("GET", f"/v1/schedules/{version}", into=bytes))


def draw(seed, tokens=None, dtype=BFLOAT16, size=8):
    """Some ranks have no tokens, some tokens go nowhere, and some choose an expert twice."""
    rng = np.random.default_rng(seed)
    tokens = rng.integers(60, 100, size) * (np.arange(size) != 3) if tokens is None else tokens
    ids = [rng.integers(EXPERTS, size=(count, TOP_K)) for count in tokens]
    for each in ids:
        each[rng.random(each.shape) < 0.2] = each[rng.random(len(each)) < 0.1] = -1
    x = [values(r, seed, n * WIDTH, dtype).reshape(n, WIDTH) for r, n in enumerate(tokens)]
    weights = [rng.random(each.shape, np.float32) for each in ids]
    return SimpleNamespace(x=x, ids=ids, weights=weights)


def dispatch(groups, given, **options):
    def call(group):
        own = (each[group.rank] for each in (given.x, given.ids, given.weights))
        return group.dispatch(*own, num_experts=EXPERTS, **options)

    return succeed(call, groups)


def check_dispatch(given, outcomes, placement=None):
    """Returns the tokens that each rank got."""
    size = len(outcomes)
    placement = np.arange(EXPERTS) // (EXPERTS // size) if placement is None else placement
    x, ids, weights = map(np.concatenate, (given.x, given.ids, given.weights))
    got = []
    for rank, (rows, row_ids, row_weights, _) in enumerate(outcomes):
        own = (ids >= 0) & (placement[ids] == rank)
        got.append(np.flatnonzero(own.any(axis=1)))
        assert same_bits(rows, x[got[-1]]) and rows.shape == (len(got[-1]), WIDTH)
        assert same_bits(row_ids, np.where(own, ids, -1)[got[-1]])
        assert same_bits(row_weights, weights[got[-1]])
    return got


def combine(bed, groups, given, outcomes, results, weights=None, wide=False, **options):
    """Checks the bits against the reference, and returns all ranks' sums."""

    def call(group):
        own = None if weights is None else weights[group.rank]
        return group.combine(results[group.rank], outcomes[group.rank][3], own, wide=wide)

    sums = succeed(call, groups)
    (version,) = {outcome[3].receipt.version for outcome in outcomes}
    options |= {"num_experts": EXPERTS, "weights": weights, "wide": wide}
    expected = timeweave.reference_combine(fetch(bed, version), given.ids, results, **options)
    assert all(map(same_bits, sums, expected))
    assert [each.shape for each in sums] == [(len(x), results[0].shape[1]) for x in given.x]
    return np.concatenate(sums)


def test_tokens_are_relayed_and_summed_by_the_published_rule(bed, groups):
    deadline_s, step, domains = time.monotonic() + 60, 0, set()
    while len(domains) < 1 or step < 4:
        assert time.monotonic() < deadline_s
        given, step = draw(step), step + 1
        outcomes = dispatch(groups, given)
        check_dispatch(given, outcomes)
        combine(bed, groups, given, outcomes, [outcome[0] for outcome in outcomes])
        if not (receipt := outcomes[0][3].receipt).fallback:
            domains.add(fetch(bed, receipt.version).workload.domains)
    assert domains == {(0, 1) * 3}


@pytest.mark.parametrize(
    "tokens", [[0] * 8, [1] + [0] * 7, [700, 0, 3, 90, 1, 0, 0, 2], [700] + [9] * 7, [2] * 8]
)
def test_any_numbers_of_tokens_and_exact_integers(bed, groups, tokens):
    given = draw(1, tokens, np.int32)
    outcomes = dispatch(groups, given)
    results = [values(r, 2, len(o[0]) * 9, np.int64).reshape(-1, 9) for r, o in enumerate(outcomes)]
    plain = np.zeros((sum(tokens), 9), np.int64)
    for got, rows in zip(check_dispatch(given, outcomes), results, strict=True):
        plain[got] += rows
    assert same_bits(combine(bed, groups, given, outcomes, results), plain)


@pytest.mark.parametrize("per_host", [False, True])
def test_so_many_tokens_that_each_host_learns_only_of_its_own(bed, per_host):
    rng = np.random.default_rng(5)
    ids = [rng.integers(-1, 12, (count, 4)) for count in (70_000, 0, 30_000, 5, 9_000, 20_000)]
    x = [values(rank, 5, len(each), np.int32)[:, None] for rank, each in enumerate(ids)]

    def call(group):
        own = ([each[rank] for rank in group.ranks] for each in (x, ids))
        rows, _, _, handle = group.dispatch(*own, num_experts=12)
        return zip(rows, group.combine(rows, handle), strict=True)

    with Job(bed, [2, 2, 2], per_host=per_host).groups() as groups:
        rows, sums = zip(*(pair for each in succeed(call, groups) for pair in each), strict=True)
    wanted = [(np.concatenate(ids) // 2 == rank).any(axis=1) for rank in range(6)]
    assert all(
        same_bits(got, np.concatenate(x)[each]) for got, each in zip(rows, wanted, strict=True)
    )
    copies = np.sum(wanted, axis=0, dtype=np.int32)[:, None]
    assert same_bits(np.concatenate(sums), np.concatenate(x) * copies)


@pytest.mark.parametrize("wide", [False, True])
def test_rows_by_expert_from_a_table_return_weighted(bed, groups, wide):
    given, placement = draw(2), np.random.default_rng(0).choice([0, 1, 2, 4, 5, 7], EXPERTS)
    outcomes = dispatch(groups, given, placement=placement, by_expert=True)
    x, ids, weights = map(np.concatenate, (given.x, given.ids, given.weights))
    for rank, (rows, row_ids, row_weights, handle) in enumerate(outcomes):
        assert handle.experts.tolist() == np.flatnonzero(placement == rank).tolist()
        assert handle.expert_counts.tolist() == [(ids == each).sum() for each in handle.experts]
        assert row_ids.tolist() == np.repeat(handle.experts, handle.expert_counts).tolist()
        chosen = np.concatenate(
            [np.zeros((0, 2), int), *(np.argwhere(ids == e) for e in handle.experts)]
        )
        assert same_bits(rows, x[chosen[:, 0]]) and same_bits(row_weights, weights[*chosen.T])

    rows, _, row_weights, _ = zip(*outcomes, strict=True)
    options = {"placement": placement, "by_expert": True}
    found = combine(bed, groups, given, outcomes, rows, row_weights, wide, **options)
    exact = x.astype(float) * (weights * (ids >= 0)).sum(axis=1, dtype=float)[:, None]
    np.testing.assert_allclose(found.astype(float), exact, rtol=2**-8 * (1.01 if wide else 4))


def test_eight_bit_rows_keep_their_scales_and_a_handle_serves_again(groups):
    given = draw(3, dtype=np.uint8)
    given.x = [each.view(ml_dtypes.float8_e4m3fn) for each in given.x]
    scales = [values(r, 3, len(x) * 9, np.float32).reshape(-1, 9) for r, x in enumerate(given.x)]

    def call(group):
        x, ids, weights, own = (each[group.rank] for each in (*vars(given).values(), scales))
        (rows, got), *rest = group.dispatch(x, ids, weights, num_experts=EXPERTS, scales=own)
        group.dispatch(x, ids[::-1], num_experts=EXPERTS)
        again = group.dispatch(own[:, ::2], handle=rest[-1])
        assert (
            same_bits(again[0], got[:, ::2]) and same_bits(again[1], rest[0]) and again[2] is None
        )
        return (rows, *rest), got

    outcomes, got = zip(*succeed(call, groups), strict=True)
    for tokens, each in zip(check_dispatch(given, outcomes), got, strict=True):
        assert same_bits(each, np.concatenate(scales)[tokens])


def test_tokens_in_shared_memory_are_read_in_place(groups):
    given = draw(6)
    given.ids = [np.asfortranarray(each) for each in given.ids]
    for rank, x in enumerate(given.x):
        given.x[rank] = groups[rank].empty(x.shape, x.dtype)
        given.x[rank][...] = x
    check_dispatch(given, dispatch(groups, given))


def test_results_stay_as_they_are_for_as_long_as_any_view_is_kept(groups):
    kept = []
    for step in range(12):
        given = draw(step)
        rows = dispatch(groups, given)[0][0][1:]
        kept += [(rows, rows.copy())] * (step % 2)
    assert all(same_bits(*pair) for pair in kept)


@pytest.mark.parametrize("ranks", [[2], [2, 2, 2]], ids=["one host", "three"])
def test_a_process_with_several_ranks_passes_lists(bed, ranks):
    given = draw(4, [5, 0, 9, 4, 1, 2][: sum(ranks)], np.int16)

    def call(group):
        own = ([each[rank] for rank in group.ranks] for each in vars(given).values())
        rows, ids, weights, handle = group.dispatch(*own, num_experts=EXPERTS)
        return zip(rows, ids, weights, group.combine(rows, handle), strict=True)

    with Job(bed, ranks, per_host=True).groups() as groups:
        outcomes = [outcome for each in succeed(call, groups) for outcome in each]
    copies = np.bincount(np.concatenate(check_dispatch(given, outcomes)), None, 21)
    x, sums = np.concatenate(given.x), np.concatenate([outcome[3] for outcome in outcomes])
    assert same_bits(sums, x * copies[: len(x), None].astype(np.int16))


X, IDS = np.ones((3, 4), np.float16), np.arange(6).reshape(3, 2)


def usual(group, old):
    return group.dispatch(X, IDS, num_experts=6)


def usual_combine(group, old):
    return group.combine(old[0], old[3])


@pytest.mark.parametrize(
    ("others", "odd", "message"),
    [
        (usual, lambda g, _: g.dispatch(X, IDS + 1, num_experts=6), r"expert_ids\[2, 1\] is 6"),
        (usual, lambda g, _: g.dispatch(X, IDS - 2, num_experts=6), r"expert_ids\[0, 0\] is -2"),
        (usual, lambda g, _: g.dispatch(X, IDS * 1.0, num_experts=6), "must be integers"),
        (usual, lambda g, _: g.dispatch(X[0], IDS, num_experts=6), "not rows x width"),
        (usual, lambda g, _: g.dispatch(X, IDS[:2], num_experts=6), "has 2 rows, where 3"),
        (usual, lambda g, _: g.dispatch(X, IDS, X, num_experts=6), "weights has 4 columns"),
        (usual, lambda g, _: g.dispatch(X, IDS, num_experts=7), "7 experts do not split"),
        (usual, lambda g, _: g.dispatch(X, IDS, placement=[3] * 6), "expert 0 on rank 3"),
        (usual, lambda g, _: g.dispatch(X, IDS, placement=[0] * 6), "do not match.*placement"),
        (usual, lambda g, _: g.dispatch(X, IDS, num_experts=9), "do not match.*9 experts"),
        (usual, lambda g, _: g.dispatch(X[:, :3], IDS, num_experts=6), "do not match.*3 float16"),
        (usual, lambda g, _: g.dispatch(X, np.int8(IDS), num_experts=6), "do not match.*2 int8"),
        (usual, lambda g, _: g.dispatch(X, IDS, num_experts=6, by_expert=True), "match.*by expert"),
        (usual_combine, lambda g, old: g.combine(old[0], old[3], np.ones(3)), "match.*weighted"),
        (usual, usual_combine, "do not match.*combine"),
        (usual_combine, lambda g, old: g.combine(old[0][1:], old[3]), "results has 2 rows"),
        (usual_combine, lambda g, old: g.combine(old[0], old), "not what dispatch returned"),
        (usual_combine, lambda g, old: g.combine(old[0], old[4]), "do not match.*routed at step"),
        (usual_combine, lambda g, old: g.combine(old[0], old[5]), "handle is stale"),
        (usual_combine, lambda g, old: g.combine(old[0], old[3], wide=True), "do not match.*wide"),
        (usual_combine, lambda g, old: g.combine(old[0] > 0, old[3]), "cannot reduce bool"),
    ],
)
def test_one_ranks_mistake_is_named_on_every_rank(bed, others, odd, message):
    def prepare(group):
        stale = usual(group, None)[3]
        group.reform()
        earlier = usual(group, None)[3]
        return *usual(group, None), earlier, stale

    with Job(bed, [1, 1, 1]).groups() as groups:
        olds = succeed(prepare, groups)
        errors = everywhere(lambda g: (odd if g.rank == 1 else others)(g, olds[g.rank]), groups)
        for error in errors:
            with pytest.raises(timeweave.CollectiveError, match=message) as raised:
                raise error
            assert "rank 1" in str(raised.value)
        assert not any(each.counted for each in succeed(lambda group: group.reform(), groups))
        assert [len(rows) for rows, *_ in succeed(lambda g: usual(g, None), groups)] == [3] * 3


@contextlib.contextmanager
def interrupting(point):
    """Ctrl-C at that one of the client's function starts and returns from C, after the first."""
    left = [point + 1]

    def burn(frame, event, _):
        code = frame.f_code
        if event in ("call", "c_return") and "/timeweave/client/" in code.co_filename:
            left[0] -= not is_finalizer(frame)  # those grow with the process's shared arrays
            if left[0] < 0:
                raise KeyboardInterrupt

    def is_finalizer(frame):
        """Python would swallow the exception."""
        return any(
            each.f_code.co_name in ("<lambda>", "<genexpr>", "__del__")
            or "weakref" in each.f_code.co_filename
            for each, _ in traceback.walk_stack(frame)
        )

    sys.setprofile(burn)
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize(
    ("kind", "nested"), [("dispatch", False), ("combine", False), ("dispatch", True)]
)
def test_an_interrupted_call_gives_its_own_result_to_the_reform_if_it_counts(bed, kind, nested):
    """Each call has new data, and the program tries further ones before it reforms."""
    ids = np.array([[0], [1]])

    def work(parent, point):
        group = parent.subgroup(range(2)) if nested else parent
        xs = [values(rank, point, 6, np.float64).reshape(2, 3) for rank in range(2)]
        rows, _, _, handle = group.dispatch(xs[group.rank] + 1, ids, None, 2)
        wanted = np.stack([x[group.rank] for x in xs])
        arguments = xs[group.rank], ids, None, 2
        if kind == "combine":
            arguments, wanted = (wanted, handle), xs[group.rank]
        result, interrupted = None, False
        try:
            with interrupting(point) if group.rank else contextlib.nullcontext():
                result = getattr(group, kind)(*arguments)
        except (KeyboardInterrupt, timeweave.CollectiveError) as error:
            interrupted = isinstance(error, KeyboardInterrupt)
            with pytest.raises(timeweave.CollectiveError):
                group.combine(rows, handle)
        if nested:
            group.close()
        outcome = parent.reform()
        if result is not None or not outcome.counted:
            assert outcome.result is None
        else:
            result = outcome.result
        if outcome.counted:
            assert same_bits(result[0] if kind == "dispatch" else result, wanted)
        return outcome.counted, interrupted

    seen = set()
    with Job(bed, [1, 1]).groups() as groups:
        for point in count(0, 9):
            (theirs, _), (own, interrupted) = succeed(partial(work, point=point), groups)
            assert theirs == own
            seen.add((own, interrupted))
            if not interrupted:
                break
    assert seen == {(False, True), (True, True), (True, False)}


def test_rows_do_not_wait_for_their_buffer_to_grow(bed, monkeypatch):
    """Nor does it change them if the pages are enlarged late."""
    enlarge, may_go, ended = Mapping.enlarge_pages, threading.Event(), threading.Semaphore(0)
    x, ids = values(0, 0, 3 << 19, np.uint8).reshape(3, -1), np.zeros((3, 1), int)

    def late(mapping, *where):
        assert may_go.wait(60)
        enlarge(mapping, *where)
        ended.release()

    with Job(bed, [1, 1, 1]).groups() as groups:
        shared = [group.empty(x.shape, x.dtype) for group in groups]
        shared[0][...] = shared[1][...] = shared[2][...] = x
        succeed(lambda g: len(g.dispatch(shared[g.rank][:2], ids[:2], None, 3)), groups)
        succeed(lambda g: g.barrier(), groups)  # so no thread still holds that call's buffer
        monkeypatch.setattr(Mapping, "enlarge_pages", late)
        rows = succeed(lambda g: g.dispatch(shared[g.rank], ids, None, 3)[0], groups)[0]
        may_go.set()
        assert ended.acquire(timeout=30) and same_bits(rows, np.concatenate([x] * 3))


def test_the_reform_gives_no_result_of_a_call_that_does_not_count():
    tokens = Ledger(5)
    tokens.unreturned = {7: lambda: "held, but not committed", 8: lambda: None}
    assert Ledger.result_up_to(tokens, 6) is None
    assert Ledger.result_up_to(tokens, 7) == "held, but not committed"
