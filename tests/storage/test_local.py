"""The store and the files of a lone controller, and the rules that hold for any number."""

import asyncio
import functools
import time

import pytest

from timeweave.control.storage.batching import Swapper
from timeweave.control.storage.blobs import Blobs, blob_key
from timeweave.control.storage.files import LocalDisk, NoSuchBlob
from timeweave.control.storage.opening import open_storage
from timeweave.control.storage.sqlite_store import DamagedStore, SqliteStore
from timeweave.control.storage.store import ABSENT, FORMAT_KEY, MAX_COMMIT_BYTES
from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.model.schedule_file import version_of
from timeweave.remote.statedir import StateDir


def in_event_loop(test):
    return functools.wraps(test)(lambda **fixtures: asyncio.run(test(**fixtures)))


@pytest.fixture
def lone(tmp_path):
    state = StateDir.create(tmp_path / "state", ["127.0.0.1:7400"])
    return lambda index=0: open_storage(state, index, tmp_path / "data")


class BrokenDisk:
    async def write(self, name, data):
        raise Unavailable("no space")

    async def read(self, name):
        return b"not what was asked for"


class FrozenDisk:
    async def write(self, *_):
        await asyncio.Event().wait()

    read = write


@in_event_loop
async def test_a_commit_is_all_or_nothing():
    store = SqliteStore(":memory:")
    assert await store.commit({"a/1": b"", "a/é": b"2", "a0": b"3"}, {"a/1": ABSENT})
    first = await store.get("a/1")
    assert not await store.commit({"a/1": None}, {"a/1": first.revision, "a0": ABSENT})
    assert [entry.value for entry in await store.scan("a/")] == [b"", b"2"]
    assert await store.commit({"a/1": None}, {"a/1": first.revision})
    assert await store.get("a/1") is None
    with pytest.raises(InputError, match="at most"):
        await store.commit({"a": bytes(MAX_COMMIT_BYTES)})


@in_event_loop
async def test_concurrent_updates_all_count():
    store = SqliteStore(":memory:")
    await asyncio.gather(*(store.update("n", lambda old: (old or b"") + b"x") for _ in range(20)))
    assert (await store.get("n")).value == b"x" * 20


@in_event_loop
async def test_a_waiter_wakes_for_its_own_prefix_only():
    store = SqliteStore(":memory:")
    start = await store.revision()
    waiter = asyncio.create_task(store.wait("jobs/", start, 60))
    await store.commit({"links/1": b"slow"})
    await asyncio.sleep(0.05)
    assert not waiter.done()
    await store.commit({"jobs/1": b"new"})
    assert await asyncio.wait_for(waiter, 5) == start + 2

    for batch in range(5):  # more changes than the store remembers
        await store.commit({f"links/{batch}/{number}": b"" for number in range(1000)})
    assert await asyncio.wait_for(store.wait("jobs/", start, 60), 5) == start + 7


@in_event_loop
async def test_a_lone_controller_keeps_its_data_and_its_folder(lone):
    async with lone() as storage:
        name = await storage.blobs.put(b"schedule")
        with pytest.raises(InputError, match="a running controller is using"):
            await lone().__aenter__()
    async with lone() as storage:
        assert await storage.blobs.get(name) == b"schedule"
        await storage.store.commit({FORMAT_KEY: b"99"})
    with pytest.raises(TimeweaveError, match="has format 99"):
        await lone().__aenter__()
    with pytest.raises(InputError, match="no controller 1"):
        await lone(1).__aenter__()


@in_event_loop
async def test_a_lone_controller_never_replaces_a_damaged_store(lone, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/store.sqlite").write_bytes(b"damaged" * 1000)
    with pytest.raises(DamagedStore):
        await lone().__aenter__()
    assert (tmp_path / "data/store.sqlite").read_bytes() == b"damaged" * 1000


@in_event_loop
async def test_a_put_needs_a_majority_and_no_more(tmp_path):
    store = SqliteStore(":memory:")
    own, good = LocalDisk(tmp_path / "own"), LocalDisk(tmp_path / "good")
    blobs = Blobs(store, own, [BrokenDisk(), BrokenDisk()])
    with pytest.raises(Unavailable, match="no space"):
        await blobs.put(b"schedule")
    with pytest.raises(NoSuchBlob):
        await blobs.guard(version_of(b"schedule"))

    name = await Blobs(store, own, [FrozenDisk(), good]).put(b"schedule")
    (tmp_path / "own" / name).write_bytes(b"rotten")
    with pytest.raises(Unavailable, match="undamaged"):
        await blobs.get(name)
    assert await Blobs(store, own, [FrozenDisk(), BrokenDisk(), good]).get(name) == b"schedule"
    with pytest.raises(NoSuchBlob):
        await blobs.get("../good/" + name)


@in_event_loop
async def test_no_pointer_to_a_deleted_file_is_committed(tmp_path):
    store = SqliteStore(":memory:")
    blobs = Blobs(store, LocalDisk(tmp_path))
    name = await blobs.put(b"schedule")
    guard = await blobs.guard(name)
    await store.commit({blob_key(name): None})
    assert not await store.commit({"job": name.encode()}, guard)
    await blobs.repair()
    assert not list(tmp_path.iterdir())


@in_event_loop
async def test_a_sweep_spares_a_file_written_after_its_list(tmp_path):
    disk, name = LocalDisk(tmp_path), version_of(b"schedule")
    listed_s = time.monotonic()
    await disk.write(name, b"schedule")
    disk.sweep(set(), listed_s)
    assert await disk.read(name) == b"schedule"


def test_swaps_share_a_commit_but_each_has_its_own_outcome():
    async def run():
        store = SqliteStore(":memory:")
        swap, first = Swapper(store).swap, await store.revision()
        assert all(await asyncio.gather(*(swap(f"k{n}", b"a", ABSENT) for n in range(50))))
        assert await store.revision() == first + 1
        tries = [("k0", b"b", ABSENT), ("k1", b"b", first + 1), ("k1", b"c", first + 1)]
        assert await asyncio.gather(*(swap(*it) for it in tries)) == [False, True, False]
        assert [(await store.get(key)).value for key in ("k0", "k1")] == [b"a", b"b"]

    asyncio.run(run())
