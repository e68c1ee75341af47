"""Every operation, with real agents and real bytes."""

import math
from contextlib import closing

import ml_dtypes
import numpy as np
import pytest

import timeweave
from tests.client.ranks import Job, run_checked, same_bits, succeed, values
from tests.graphs import COLLECTIVES
from timeweave.model.schedule_file import decode_schedule
from timeweave.remote.connection import Controllers
from timeweave.remote.statedir import StateDir

pytestmark = pytest.mark.cluster

INTEGERS = [np.int8, np.uint8, np.int16, np.uint16, np.int32, np.uint32, np.int64, np.uint64]
FLOATS = [np.float16, ml_dtypes.bfloat16, np.float32, np.float64]
OPS = ["sum", "avg", "min", "max", "prod"]


@pytest.fixture(scope="module")
def groups(bed):
    with Job(bed, [2, 1, 3, 1]).groups() as connected:
        yield connected


def fetch(bed, version):
    with closing(Controllers(StateDir(bed.folder), outside=True)) as controllers:
        return decode_schedule(controllers.call("GET", f"/v1/schedules/{version}", into=bytes))


def reduce_scatter(groups, inputs, op, **options):
    outs = [np.empty(len(data) // len(inputs), data.dtype) for data in inputs]
    receipts = succeed(
        lambda group: group.reduce_scatter(outs[group.rank], inputs[group.rank], op, **options),
        groups,
    )
    return np.concatenate(outs), receipts[0]


@pytest.mark.parametrize(
    ("ranks", "per_host"),
    [([1], False), ([3], False), ([1, 1, 1], False), ([7, 8], False), ([64] * 4 + [1], True)],
    ids=["1", "3 on a host", "3", "7 and 8", "257"],
)
def test_any_number_of_ranks(bed, ranks, per_host):
    with Job(bed, ranks, per_host).groups() as groups:
        for step, collective in enumerate(COLLECTIVES * 2):
            empty = np.empty if step < 3 else timeweave.Group.empty
            run_checked(groups, collective, step, block=11, empty=empty)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_sizes_beside_a_chunk_or_a_frame_and_prime_ones(groups, collective):
    edges = [edge + nudge for edge in (256, 2048, 16384, 65536) for nudge in (-1, 0, 1)]
    for step, block in enumerate([0, 1, 2, 7919, 104729, *edges]):
        run_checked(groups, collective, step, block)


def test_zero_rows_and_columns_and_new_counts_at_every_step(groups):
    rng = np.random.default_rng(0)
    for step in range(24):
        matrix = (rng.pareto(0.8, (7, 7)).clip(0, 300) * 200).astype(int)
        matrix[step % 7] = matrix[:, step % 5] = 0
        run_checked(groups, "all-to-all", step, matrix=matrix * (step % 6 != 3))


@pytest.mark.parametrize("dtype", INTEGERS)
def test_integer_reductions_are_exact(groups, dtype):
    inputs = [values(rank, 0, 7 * 33, dtype) for rank in range(7)]
    exact = {"sum": sum, "avg": lambda x: sum(x) // 7, "min": min, "max": max, "prod": math.prod}
    for op in OPS:
        columns = zip(*(data.tolist() for data in inputs), strict=True)
        wrapped = np.array([exact[op](column) % 2**64 for column in columns], np.uint64)
        assert same_bits(reduce_scatter(groups, inputs, op)[0], wrapped.astype(dtype)), op


@pytest.mark.parametrize("dtype", FLOATS)
def test_the_reference_function_reproduces_a_float_reduction(bed, groups, dtype):
    inputs = [values(rank, 1, 7 * 5003, dtype) for rank in range(7)]
    for op in OPS:
        found, receipt = reduce_scatter(groups, inputs, op)
        expected = timeweave.reference_reduce_scatter(fetch(bed, receipt.version), inputs, op)
        assert same_bits(found, np.concatenate(expected)), op


def test_bfloat16_is_summed_in_float32_and_rounded_once(groups):
    # Beside 256, bfloat16 cannot hold a 1, so rounding on the way would lose all six.
    for large in range(7):
        inputs = [
            np.full(700, 256 if rank == large else 1, ml_dtypes.bfloat16) for rank in range(7)
        ]
        assert set(reduce_scatter(groups, inputs, "sum")[0].astype(float)) == {262}


def test_reproducible_sums_are_in_rank_order_wherever_the_ranks_are(bed, groups):
    inputs = [values(rank, 2, 7 * 1009, np.float32) for rank in range(7)]
    in_rank_order = sum(inputs[1:], inputs[0])
    assert not same_bits(reduce_scatter(groups, inputs, "sum")[0], in_rank_order)
    assert same_bits(reduce_scatter(groups, inputs, "sum", reproducible=True)[0], in_rank_order)
    with Job(bed, [1, 6]).groups() as others:
        outs = [np.empty(1000, np.float32) for _ in others]
        succeed(
            lambda g: g.all_reduce(outs[g.rank], inputs[g.rank][:1000], reproducible=True), others
        )
    assert all(same_bits(out, in_rank_order[:1000]) for out in outs)


@pytest.mark.parametrize("length", [0, 1, 6, 7, 100_003])
@pytest.mark.parametrize("per_host", [False, True])
def test_all_reduce_and_broadcast_of_any_length(bed, length, per_host):
    inputs = [values(rank, length, length) for rank in range(7)]

    def work(group):
        arrays = [inputs[rank].copy() for rank in group.ranks]
        group.all_reduce(arrays, arrays)
        assert all(same_bits(array, np.sum(inputs, axis=0, dtype=np.int32)) for array in arrays)
        for root in (0, 4):
            arrays = [inputs[rank].copy() for rank in group.ranks]
            group.broadcast(arrays, root)
            assert all(same_bits(array, inputs[root]) for array in arrays)
        group.barrier()

    with Job(bed, [2, 1, 3, 1], per_host).groups() as groups:
        succeed(work, groups)


def test_a_small_broadcast_among_many_ranks_keeps_every_bit(bed):
    def work(group):
        for root, length in (0, 100), (70, 3001), (71, 3001):
            sent = np.random.default_rng(root).integers(256, size=4 * length, dtype=np.uint8)
            sent = sent.view(np.float32)  # with NaNs, which a sum of floats would not keep
            arrays = [sent.copy() if rank == root else np.ones_like(sent) for rank in group.ranks]
            group.broadcast(arrays, root)
            assert all(array.tobytes() == sent.tobytes() for array in arrays)

    with Job(bed, [32, 32, 8], per_host=True).groups() as groups:
        succeed(work, groups)


@pytest.mark.parametrize("empty", [np.empty, timeweave.Group.empty], ids=["plain", "shared"])
def test_strided_read_only_and_overlapping_buffers(groups, empty):
    inputs = [values(rank, 3, 7 * 6) for rank in range(7)]

    def work(group):
        own = slice(6 * group.rank, 6 * group.rank + 6)
        expected = np.concatenate([data[own] for data in inputs])
        out, data = empty((6, 14), np.int32)[:, ::2].T, empty(42, np.int32)[::-1]
        data[:] = inputs[group.rank]
        data.flags.writeable = False
        group.all_to_all(out, data)
        assert same_bits(out.ravel(), expected)
        for shift in (0, 5):
            whole = empty(47, np.int32)
            whole[:42] = inputs[group.rank]
            group.all_to_all(whole[shift : shift + 42], whole[:42])
            assert same_bits(whole[shift : shift + 42], expected)
        whole = empty(42, np.int32)
        whole[own] = inputs[0][own]
        group.all_gather(whole, whole[own])
        assert same_bits(whole, inputs[0])

    succeed(work, groups)


@pytest.mark.parametrize("dtype", [bool, np.complex64, "S3", [("a", "u1"), ("b", "f8")]])
def test_any_plain_dtype_can_be_moved(groups, dtype):
    whole = np.frombuffer(values(0, 4, 7 * 3 * np.dtype(dtype).itemsize, np.uint8) % 2, dtype)

    def work(group):
        out = np.empty_like(whole)
        group.all_gather(out, whole[3 * group.rank :][:3])
        assert same_bits(out, whole)

    succeed(work, groups)


def test_many_calls_in_flight(groups):
    def work(group):
        arrays = [np.full(50 + call, group.rank + call) for call in range(100)]
        calls = [group.start.all_reduce(array, array) for array in arrays]
        steps = [call.wait().step for call in calls]
        assert steps == sorted(steps)
        assert all(set(array) == {21 + 7 * call} for call, array in enumerate(arrays))

    succeed(work, groups)


def test_subgroups_run_side_by_side(groups):
    halves = [[group.subgroup(range(parity, 7, 2)) for group in groups] for parity in (0, 1)]
    assert [half is None for half in halves[0]] == [False, True] * 3 + [False]
    halves = [[half for half in side if half] for side in halves]
    succeed(lambda side: [run_checked(side, each, 5) for each in COLLECTIVES], halves)
    run_checked(groups, "all-to-all", 6)


def test_every_result_says_which_schedule_ran(bed, groups):
    receipt = run_checked(groups, "all-gather", 7, 300_000)
    schedule = fetch(bed, receipt.version)
    assert (schedule.workload.collective, schedule.fallback) == ("all-gather", receipt.fallback)
    assert 0.5 <= schedule.workload.size / (7 * 4 * 300_000) <= 2
    short = run_checked(groups, "all-gather", 7, 1)
    schedule = fetch(bed, short.version)
    direct = schedule.workload.collective == "all-to-all" and schedule.workload.varying
    assert direct or schedule.workload.collective == "all-gather"
    assert schedule.fallback == short.fallback


def test_buffers_and_offsets_past_four_gibibytes(bed):
    length = 2**32 + 12345
    marks = np.array([0, 2**31 - 1, 2**31, 2**32 - 1, 2**32, length - 1])

    def work(group):
        big, tail, none = group.empty(length + 3, np.uint8), np.empty(3, np.uint8), [0, 0]
        if group.rank == 0:
            big[3 + marks], big[:3] = 1 + np.arange(len(marks)), 9
            group.all_to_all(tail, big, out_counts=[3, 0], in_counts=[3, length])
            assert tail.tolist() == [9] * 3
        else:
            group.all_to_all(big[3:], tail[:0], out_counts=[length, 0], in_counts=none)
            assert big[3 + marks].tolist() == [1, 2, 3, 4, 5, 6]
            assert np.count_nonzero(big) == len(marks)

    with Job(bed, [1, 1]).groups() as groups:
        succeed(work, groups)
