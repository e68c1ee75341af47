"""Shared arrays behave as any others, and their memory is given back."""

import os
import resource
import time
import weakref

import numpy as np
import pytest

from tests.client.ranks import Job, star, succeed
from tests.waiting import eventually
from timeweave.client.buffers import memory, pool
from timeweave.client.group import Group
from timeweave.testbed import api

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


@pytest.fixture(scope="module")
def groups(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bed")
    with (
        api.up(star(1, 1), folder, shaped=False, workers=1) as bed,
        Job(bed, [1, 1]).groups() as up,
    ):
        yield up


def fork(child):
    """Returns what lets `child` run, and says whether it was content."""
    ready, go = os.pipe()
    if not (pid := os.fork()):
        try:
            os.read(ready, 1)
            os._exit(0 if child() else 1)
        finally:
            os._exit(2)

    def finish():
        os.write(go, b"x")
        os.close(go), os.close(ready)
        return os.waitpid(pid, 0)[1] == 0

    return finish


def round_trip(groups, value, tokens=4):
    def work(group):
        x, ids = np.full((tokens, 8), value, np.float32), np.arange(tokens)[:, None] % 4
        rows, got, _, handle = group.dispatch(x, ids, None, 4)
        assert set(got.ravel()) == {2 * group.rank, 2 * group.rank + 1}
        return rows, group.combine(rows, handle)

    return [array for pair in succeed(work, groups) for array in pair]


def test_parent_and_child_do_not_see_each_others_writes():
    ours, theirs = Group.empty(5000, np.int32), Group.empty(5000, np.int32)
    ours[:] = theirs[:] = 1

    def child():
        theirs[:] = 3
        return (ours == 1).all()

    finish = fork(child)
    ours[:] = 2
    assert finish() and (theirs == 1).all() and (ours == 2).all()


@pytest.mark.cluster
def test_a_child_keeps_the_results_of_its_fork(groups):
    results = round_trip(groups, 1)
    outs = [Group.empty(2, np.int32) for _ in groups]

    def gather(value):
        succeed(lambda g: g.all_gather(outs[g.rank], np.array([value], np.int32)), groups)

    gather(1)
    finish = fork(lambda: all((array == 1).all() for array in results + outs))
    for value in range(2, 6):
        results = round_trip(groups, value)
        gather(value)
    assert finish() and all((array == 5).all() for array in results + outs)
    assert all(map(memory.locate, outs)), "and they are used in place again"


@pytest.mark.cluster
def test_any_number_of_results_and_arrays_may_be_kept(groups):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    most = 2 * len(os.listdir("/proc/self/fd")) + 100
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, limits[1]))
    try:
        arrays = [Group.empty(8, np.uint8) for _ in range(most)]
        kept = [round_trip(groups, value) for value in range(most // 4)]
        assert memory.locate(Group.empty(memory.SMALL_BYTES, np.uint8))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert all((array == value).all() for value, some in enumerate(kept) for array in some)
    assert memory.locate(arrays[0]) and not memory.locate(arrays[-1])


@pytest.mark.cluster
def test_an_agent_gives_back_what_large_calls_took(groups):
    def private_bytes():
        with open(f"/proc/{groups[0].agent_pid}/status") as status:
            return int(status.read().split("RssAnon:")[1].split()[0]) << 10

    round_trip(groups, 0)
    before = private_bytes()
    random = np.random.default_rng(0)
    x, ids = np.ones((150_000, 16), np.int8), random.integers(0, 256, (150_000, 8))

    def work(group):
        rows, _, _, handle = group.dispatch(x, ids, None, 256)
        group.combine(rows, handle)

    succeed(work, groups)
    eventually(lambda: private_bytes() < before + (30 << 20))


def test_spare_memory_goes_unless_it_is_missed():
    waiting, segment = pool.Spares(4), memory.Segment(4096)
    waiting.give(segment, 4096)
    assert waiting.take(1, 4095) is None and waiting.take(4096, 4096) is segment
    waiting.give(segment, 4096)
    segment = weakref.ref(segment)
    waiting.sweep(time.monotonic() + pool.LEAST_WAIT_S + 1)
    assert segment() is None


def test_spare_memory_that_was_missed_waits_for_longer(monkeypatch):
    waiting, now_s = pool.Spares(4), time.monotonic()
    waiting.give("first", 1)
    waiting.sweep(now_s + 20)
    with monkeypatch.context() as patch:
        patch.setattr(pool, "monotonic", lambda: now_s + 20)
        assert waiting.take(1, 1) is None
    waiting.give("second", 1)
    waiting.sweep(now_s + 30)
    assert waiting.take(1, 1) == "second"
