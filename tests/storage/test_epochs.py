"""A store begins a new epoch at every start of all controllers."""

import asyncio
import shutil
from pathlib import Path

import pytest

from tests.fixtures.test_earlier_releases import as_rekeyed_by_0_5
from tests.storage.replicas import eventually
from tests.storage.test_bad_disks import power_cycle
from timeweave.control.storage.opening import open_storage
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import EPOCH_KEY
from timeweave.errors import InputError, Unavailable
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


def test_every_start_of_a_lone_controller_begins_an_epoch(start):
    assert len({start(), start(), start()}) == 3


def test_a_start_writes_nothing_to_the_clusters_folder(start, tmp_path):
    """So it makes no difference if that is full or read-only."""
    before = {file: file.stat().st_mtime_ns for file in tmp_path.glob("state/**/*")}
    start()
    assert {file: file.stat().st_mtime_ns for file in tmp_path.glob("state/**/*")} == before


def test_a_full_disk_at_the_start_hides_no_epoch(start, monkeypatch):
    async def refuse(*_):
        raise Unavailable("no space")

    first = start()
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


@pytest.mark.cluster
def test_replicas_begin_an_epoch_unless_a_majority_has_kept_running(running):
    def epoch():
        running.wait_ready()
        return eventually(lambda: running.call(0, "get", EPOCH_KEY))["value"]

    first = epoch()
    running.kill(0)
    running.start(0)
    assert epoch() == first
    power_cycle(running)
    assert epoch() != first
