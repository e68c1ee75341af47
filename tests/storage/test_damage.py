"""A store's file opens as it was written, or not at all; and nothing unusable is deleted."""

import asyncio
import contextlib
import random
import shutil
import sqlite3
from pathlib import Path

import msgspec
import pytest

from timeweave.control.storage.lineage import LINEAGE_KEY, Position
from timeweave.control.storage.sealed_file import DamagedStore, SealedFile
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import Entry

OLD_STORES = sorted((Path(__file__).parents[1] / "fixtures").glob("*/lone/data-0/store.sqlite"))
VALUES = {f"jobs/{number}": b"schedule %d" % number for number in range(40)}


def values(store):
    return {entry.key: entry.value for entry in asyncio.run(store.scan(""))}


def contents(path):
    with contextlib.closing(SealedFile(path)) as file:
        return file.read()


@pytest.fixture
def path(tmp_path):
    with contextlib.closing(SqliteStore(tmp_path / "store.sqlite")) as store:
        asyncio.run(store.commit(VALUES))
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/0123abcd").write_bytes(b"a schedule")
    return tmp_path / "store.sqlite"


def test_no_flipped_bit_changes_what_is_read_or_keeps_a_replica_from_starting(path):
    rng, whole, noticed = random.Random(0), path.read_bytes(), 0
    used = [at for at, byte in enumerate(whole) if byte]
    before = contents(path)
    for at in [*range(110), *rng.sample(used, 500)]:
        damaged = bytearray(whole)
        damaged[at] ^= 1 << rng.randrange(8)
        path.write_bytes(damaged)
        try:
            assert contents(path) == before
        except DamagedStore:
            noticed += 1
    assert noticed > 400


@pytest.mark.parametrize(
    ("text", "offset"),
    [(b"schedule 17", 3), (b"jobs/17", 6), (b"tableclock", 5), (b"SQLite", 18), (b"SQLite", 47)],
)
def test_a_replica_sets_a_damaged_store_aside_with_its_files_and_is_refilled(path, text, offset):
    damaged = bytearray(path.read_bytes())
    damaged[damaged.index(text) + offset] ^= 1
    path.write_bytes(damaged)
    with contextlib.closing(SqliteStore(path, has_peers=True)) as store:
        assert values(store) in ({}, VALUES)
        asyncio.run(store.copy(7, [Entry("new", b"1", 7)], None))
    assert contents(path).entries == {"new": Entry("new", b"1", 7)}
    (kept,) = path.parent.glob("set-aside/damaged-*")
    assert (kept / path.name).read_bytes() == damaged
    assert (kept / "blobs/0123abcd").read_bytes() == b"a schedule"


@pytest.mark.parametrize("damage", ["a bit", "emptied"])
def test_a_lone_controller_refuses_a_damaged_store_and_keeps_its_files(path, damage):
    data = path.read_bytes().replace(b"schedule 17", b"schedule 16") if damage == "a bit" else b""
    path.write_bytes(data)
    with pytest.raises(DamagedStore, match="a backup"):
        SqliteStore(path)
    assert path.read_bytes() == data and (path.parent / "blobs/0123abcd").exists()


def test_a_lone_controller_notices_damage_in_the_log_that_a_crash_left(path, tmp_path):
    with contextlib.closing(SqliteStore(path)) as store:
        asyncio.run(store.commit({"job": b"acknowledged"}))
        crashed = shutil.copytree(tmp_path, tmp_path / "crashed")
    log = crashed / "store.sqlite-wal"
    log.write_bytes(log.read_bytes().replace(b"acknowledged", b"acknowledgee"))
    with pytest.raises(DamagedStore, match="lost its latest commits"):
        SqliteStore(crashed / path.name)


def test_damage_under_a_running_controller_changes_no_answer_and_no_backup(path):
    with contextlib.closing(SqliteStore(path)) as store:
        path.write_bytes(path.read_bytes().replace(b"schedule 17", b"schedule 16"))
        assert values(store) == VALUES
    assert {key: entry.value for key, entry in contents(path).entries.items()} == VALUES


def test_a_copy_from_another_history_is_kept_and_its_revision_falls(path):
    async def refill():
        lineage = msgspec.msgpack.encode(Position().continued("ours"))
        await store.copy(99, [], [])
        waiter = asyncio.create_task(store.wait("", 99, 60))
        await store.copy(5, [Entry(LINEAGE_KEY, lineage, 5)], None)
        assert await asyncio.wait_for(waiter, 30) == store.latest == 5

    with contextlib.closing(SqliteStore(path, has_peers=True)) as store:
        asyncio.run(refill())
    (kept,) = path.parent.glob("set-aside/other-history-*")
    assert contents(kept / path.name).entries.keys() == VALUES.keys()
    assert (kept / "blobs/0123abcd").exists()


def test_an_earlier_release_may_write_to_a_sealed_file(path):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("UPDATE clock SET revision = 2")
        database.execute("REPLACE INTO entries VALUES ('old', x'01', 2)")
    with contextlib.closing(SqliteStore(path)) as store:
        assert values(store) == VALUES | {"old": b"\1"}


@pytest.mark.parametrize("has_peers", [False, True])
def test_and_may_crash_there_with_the_mark_of_an_orderly_stop(path, tmp_path_factory, has_peers):
    crashed = tmp_path_factory.mktemp("crashed ?#%")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute("UPDATE clock SET revision = 2")
        database.execute("REPLACE INTO entries VALUES ('old', x'01', 2)")
        shutil.copytree(path.parent, crashed, dirs_exist_ok=True)
    with contextlib.closing(SqliteStore(crashed / path.name, has_peers)) as store:
        assert values(store) == VALUES | {"old": b"\1"}


@pytest.mark.parametrize("old", OLD_STORES, ids=lambda path: path.parts[-4])
def test_a_power_loss_at_any_point_of_the_migration_leaves_a_whole_store(old, tmp_path):
    path, crashed = Path(shutil.copy(old, tmp_path)), tmp_path / "crashed.sqlite"
    before = contents(path).entries
    with contextlib.closing(SqliteStore(path)) as store:
        asyncio.run(store.commit({"new": b"1"}))
        main, log = path.read_bytes(), Path(f"{path}-wal").read_bytes()
    after = contents(path).entries
    assert after == before | {"new": after["new"]}
    outcomes = []
    for written_bytes in [*range(0, len(log), 1000), len(log)]:
        crashed.write_bytes(main)
        Path(f"{crashed}-wal").write_bytes(log[:written_bytes])
        outcomes.append([before, after].index(contents(crashed).entries))
    assert outcomes == sorted(outcomes) and outcomes[-1] == 1

    path.write_bytes(path.read_bytes().replace(b"all-gather", b"all-gathes"))
    with pytest.raises(DamagedStore):
        contents(path)


@pytest.mark.parametrize("has_peers", [False, True])
@pytest.mark.parametrize("later_commits", [1, 30])
def test_a_backup_that_is_copied_over_a_crashed_controllers_folder_never_takes_its_log(
    path, tmp_path_factory, has_peers, later_commits
):
    backup = shutil.copytree(path.parent, tmp_path_factory.mktemp("backup"), dirs_exist_ok=True)
    crashed = tmp_path_factory.mktemp("crashed")
    with contextlib.closing(SqliteStore(path)) as store:
        for number in range(later_commits):
            asyncio.run(store.commit({f"jobs/{number}": None, f"later/{number}": bytes(3000)}))
        shutil.copytree(path.parent, crashed, dirs_exist_ok=True)
    shutil.copytree(backup, crashed, dirs_exist_ok=True)
    if has_peers:
        with contextlib.closing(SqliteStore(crashed / path.name, has_peers)) as store:
            assert store.describe().damaged and not values(store)
    else:
        for _ in range(2):
            with pytest.raises(DamagedStore, match="empty the folder"):
                SqliteStore(crashed / path.name)
    with contextlib.closing(SqliteStore(backup / path.name, has_peers)) as store:
        assert values(store) == VALUES
