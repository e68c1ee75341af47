"""A store begins a new epoch if it may have lost commits, and only then."""

import asyncio
import errno
import shutil
from pathlib import Path

import pytest

from tests.fixtures.test_earlier_releases import as_rekeyed_by_0_5
from tests.storage.replicas import eventually
from tests.storage.test_bad_disks import keep, power_cycle
from timeweave.control.storage.opening import open_storage
from timeweave.control.storage.origin import Origin
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import EPOCH_KEY
from timeweave.errors import InputError, Unavailable
from timeweave.remote.durable import write_durably
from timeweave.remote.statedir import StateDir


@pytest.fixture
def start(tmp_path):
    """Runs a lone controller's store, up to a first term, and returns its epoch."""
    state = StateDir.create(tmp_path / "state", ["127.0.0.1:7400"])

    async def run(on_open):
        async with open_storage(state, 0, tmp_path / "data") as storage:
            on_open()
            await storage.store.take_lead(0, {})
            return (await storage.store.get(EPOCH_KEY)).value

    return lambda on_open=lambda: None: asyncio.run(run(on_open))


def copied_back(data, backup):
    shutil.rmtree(data)
    shutil.copytree(backup, data)


def copied_back_on_a_new_machine(data, backup):
    copied_back(data, backup)
    (data.parent / "state/origin-0").unlink()


def only_the_store(data, backup):
    shutil.copy2(backup / "store.sqlite", data)


@pytest.mark.parametrize("restore", [copied_back, copied_back_on_a_new_machine, only_the_store])
def test_a_lone_controller_tells_a_restore_from_a_restart(start, tmp_path, restore):
    first = start()
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    assert start() == first
    restore(tmp_path / "data", tmp_path / "backup")
    second = start()
    assert first != second == start()


def test_it_does_so_when_the_very_files_come_back_as_from_a_snapshot(start, tmp_path):
    data, snapshot = tmp_path / "data", tmp_path / "snapshot"
    first = start()
    shutil.copytree(data.rename(snapshot), data)
    start()
    shutil.rmtree(data)
    snapshot.rename(data)
    assert start() != first


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2], ids=["new dates", "kept dates"])
@pytest.mark.parametrize("pattern", ["store.sqlite*", "*"], ids=["the store", "what has changed"])
def test_so_it_does_when_a_running_ones_backup_is_copied_over_it(start, tmp_path, pattern, copy):
    data, backup = tmp_path / "data", tmp_path / "backup"
    first = start(on_open=lambda: shutil.copytree(data, backup))
    for file in data.glob("store.sqlite*"):
        file.unlink()
    for file in filter(Path.is_file, backup.glob(pattern)):
        own = data / file.name
        is_same = own.exists() and own.read_bytes() == file.read_bytes()
        if not is_same or copy is shutil.copy:  # without dates, rsync skips nothing
            copy(file, own)
    assert start() != first


def test_a_full_disk_at_the_start_hides_no_restore(start, tmp_path, monkeypatch):
    async def refuse(*_):
        raise Unavailable("no space")

    first = start()
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    copied_back(tmp_path / "data", tmp_path / "backup")
    monkeypatch.setattr(SqliteStore, "_commit", refuse)
    assert start(on_open=monkeypatch.undo) != first


def test_a_lone_controller_takes_another_clusters_data_only_if_told_to(tmp_path):
    async def use(state, adopt=False):
        async with open_storage(state, 0, tmp_path / "data", adopt=adopt) as storage:
            return await storage.store.revision()

    own, other = (StateDir.create(tmp_path / name, ["127.0.0.1:7400"]) for name in "ab")
    first = asyncio.run(use(own))
    with pytest.raises(InputError, match="another cluster"):
        asyncio.run(use(other))
    assert asyncio.run(use(own.rekey().rekey())) == first + 1
    assert asyncio.run(use(other, adopt=True)) < asyncio.run(use(other))


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0-final"])
def test_nor_does_it_take_one_that_an_earlier_release_wrote_last(tmp_path, release):
    async def use(adopt=False):
        async with open_storage(state, 0, data, adopt=adopt):
            pass

    old = Path(__file__).parents[1] / "fixtures" / release / "lone/data-0"
    data = shutil.copytree(old, tmp_path / "data")
    state = StateDir.create(tmp_path / "state", ["127.0.0.1:7400"])
    with pytest.raises(InputError, match="another cluster"):
        asyncio.run(use())
    as_rekeyed_by_0_5(state, data)
    (state.path / "origin-0").write_text("1")  # of its own data
    with pytest.raises(InputError, match="another cluster"):
        asyncio.run(use())
    asyncio.run(use(adopt=True))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its note is of an earlier start")
def test_a_start_with_the_clusters_folder_full_makes_no_restore_of_the_next(start, monkeypatch):
    def unless_a_note(path, data):
        if path.name == "origin-0":
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, data)

    first = start()
    with monkeypatch.context() as patch:
        patch.setattr("timeweave.control.storage.origin.write_durably", unless_a_note)
        start()
    assert start() == first


def test_only_a_note_of_another_data_folder_shows_that_one_was_replaced(start, tmp_path):
    data, state = tmp_path / "data", tmp_path / "state"
    start()
    old = Origin(shutil.copytree(data, tmp_path / "old"), state, 0)
    start()
    (data / "origin").chmod(0o600)
    assert old.is_replaced() and not Origin(data, state, 0).is_replaced()
    (state / "origin-0").unlink()
    assert not old.is_replaced()


@pytest.mark.cluster
def test_replicas_begin_an_epoch_only_if_most_disks_are_not_the_originals(running, tmp_path):
    def epoch_after(disks):
        power_cycle(running, disks)
        running.wait_ready()
        return eventually(lambda: running.call(0, "get", EPOCH_KEY))["value"]

    first = running.call(0, "get", EPOCH_KEY)["value"]
    backups = {index: keep(running, index, tmp_path / f"backup{index}") for index in running.all}
    assert epoch_after({}) == epoch_after({0: backups[0]}) == epoch_after({1: None}) == first
    second = epoch_after({0: None, 1: None, 2: backups[2]})
    assert len({first, second, epoch_after(backups)}) == 3
