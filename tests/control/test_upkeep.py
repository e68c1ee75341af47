"""What a controller keeps and drops over a long life, and what a crash leaves of its records."""

import asyncio
import contextlib
import random
import time
from types import SimpleNamespace

import msgspec
import pytest

from timeweave.control.controller import Controller
from timeweave.control.groups.membership import archive
from timeweave.control.leader import Leader
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.records import Group, Receipt
from timeweave.control.storage.blobs import Blobs, LocalDisk, blob_key
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.workers import slices
from timeweave.control.workers.slices import Slices
from timeweave.errors import Unavailable
from timeweave.remote.rendezvous import Answer, Join


class CountingPool:
    """Cuts any schedule into one slice of ten bytes."""

    lanes, cuts = 2, 0

    async def run(self, task, into, limit_s):
        self.cuts += 1
        return {"host": bytes(10)}


class AnyBlobs:
    async def get(self, name):
        return b"schedule"


class CrashingStore(SqliteStore):
    commits_left = 1 << 30

    async def _commit(self, changes, expect):
        if not self.commits_left:
            raise Unavailable("crashed")
        self.commits_left -= 1
        return await super()._commit(changes, expect)


async def open_catalog(store, folder):
    catalog = Catalog(Storage(store, Blobs(store, LocalDisk(folder))))
    await catalog.open()
    return catalog


@pytest.mark.parametrize("commits", [1, 2, 3])
def test_a_crash_amid_many_deletions_leaves_no_pointer_dangling(tmp_path, commits):
    """Job n points to plan n, which points to file n."""
    numbers = range(1100)

    async def run():
        store = CrashingStore(":memory:")
        catalog = await open_catalog(store, tmp_path)
        chains = [(f"jobs/{n}", f"plans/{n}", blob_key(str(n))) for n in numbers]
        for chain in chains:
            await store.commit(dict.fromkeys(chain, b"record"))
            for key in chain:
                catalog.write(key, None)
        store.commits_left = commits
        with pytest.raises(Unavailable, match="crashed"):
            await catalog.keep_saving()
        left = {entry.key for entry in await store.scan("")}
        for job, plan, file in chains:
            assert (job in left) <= (plan in left) <= (file in left)

    asyncio.run(run())


async def save(catalog):
    saving = asyncio.create_task(catalog.keep_saving())
    settled = asyncio.create_task(catalog.settle())
    done, (other,) = await asyncio.wait([saving, settled], return_when=asyncio.FIRST_COMPLETED)
    other.cancel()
    return not done.pop().exception()


def test_a_change_of_any_size_is_stored_whole_or_not_at_all(tmp_path):
    def rows(seed, large_bytes):
        noise = random.Random(seed).randbytes
        small = {
            f"{n}": Receipt(seed, noise(10), 0.0) for n in range(500 * seed, 500 * seed + 1100)
        }
        return small | {"large": Receipt(seed, noise(large_bytes), 0.0)}

    async def crash_after(commits):
        store = CrashingStore(":memory:")
        catalog = await open_catalog(store, tmp_path)
        catalog.receipts.update(before)
        assert await save(catalog)
        catalog.receipts.clear()
        catalog.receipts.update(after)
        store.commits_left = commits
        saved = await save(catalog)
        for store.commits_left in (2, 1 << 30):  # the next leader crashes too
            with contextlib.suppress(Unavailable):
                found = dict((await open_catalog(store, tmp_path)).receipts)
        assert found == after or (found == before and not saved)
        assert not await store.scan("redo/")
        return saved

    before, after = rows(0, 3 << 20), rows(1, 2 << 20)
    saved = [asyncio.run(crash_after(commits)) for commits in range(12)]
    assert not saved[4] and saved[-1]


def test_old_groups_are_forgotten_in_short_terms_too_but_never_a_running_one(tmp_path, monkeypatch):
    monkeypatch.setattr(archive, "KEPT_RECORDS", 4)

    async def run():
        store = SqliteStore(":memory:")
        catalog = await open_catalog(store, tmp_path)

        async def launch_in_a_new_term(group):
            leader = Leader(0, catalog, CountingPool(), None, 1.0)
            join = Join("job", group, "ticket", "host", 1, (0,), 1)
            answer = await leader.rendezvous.join(msgspec.json.encode(join))
            await asyncio.gather(*leader.rendezvous._tasks)
            return msgspec.json.decode(answer, type=Answer).membership

        world = await launch_in_a_new_term("world")
        subgroup = msgspec.structs.replace(world, group="world/0.part")
        catalog.groups["running"] = Group(subgroup, (), ("version",))
        for group in "abcdefgh":
            await launch_in_a_new_term(group)
        del catalog.groups["running"]  # it has failed, and is about to reform
        await launch_in_a_new_term("i")
        kept = [entry.key for entry in await store.scan(archive.PREFIX)]
        assert kept == [archive.PREFIX + group for group in ("g", "h", "i", "world")]

    asyncio.run(run())


def test_the_cache_of_slices_drops_the_least_recently_used_and_stays_cheap_when_full(monkeypatch):
    held = 4000
    monkeypatch.setattr(slices, "CACHE_BYTES", 10 * held)

    async def run():
        pool = CountingPool()
        cache, began_s = Slices(AnyBlobs(), pool), time.thread_time()
        for version in range(2 * held):
            await cache.get(str(version), "host")
            await cache.get("0", "host")
            assert time.thread_time() - began_s < 15
        await cache.get(str(held + 1), "host")
        assert pool.cuts == 2 * held
        await cache.get(str(held), "host")
        assert pool.cuts == 2 * held + 1

    asyncio.run(run())


def test_a_follower_whose_planner_is_starting_holds_no_request_for_a_slice():
    async def scenario():
        pool = CountingPool()
        follower = Controller(1, SimpleNamespace(blobs=AnyBlobs()), pool, None, 1.0)
        pool.warm = False
        with pytest.raises(Unavailable):
            await follower.slice("version", "host")
        pool.warm = True
        return await follower.slice("version", "host")

    assert len(asyncio.run(scenario())) == 10
