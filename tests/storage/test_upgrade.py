"""The manual's rolling upgrade, from the store of release 0.3.0 as the repository has it."""

import asyncio
import subprocess
from pathlib import Path

import msgspec
import pytest

from tests.storage.replicas import Load, Replicas, eventually
from timeweave.control.state.records import ClusterSettings
from timeweave.control.storage.sqlite_store import SqliteStore

pytestmark = pytest.mark.cluster

RELEASE_0_3 = "4ff020d"


def test_a_rolling_upgrade_under_load_outlives_a_power_loss_at_each_stage(tmp_path, etcd):
    git = ["git", "-C", Path(__file__).parents[2], "archive", RELEASE_0_3, "src"]
    if (source := subprocess.run(git, capture_output=True)).returncode:
        pytest.skip("release 0.3.0 is taken from the repository's history")
    subprocess.run(["tar", "-xC", tmp_path], input=source.stdout, check=True)
    replicas, old = Replicas(tmp_path, 3), {0, 1, 2}

    def start(*indices):
        for index in indices:
            earlier = ["env", f"PYTHONPATH={tmp_path / 'src'}", f"TIMEWEAVE_ETCD={etcd}"]
            replicas.start(index, wrapper=earlier if index in old else ())

    try:
        start(*old)
        with Load(replicas) as load:
            for index in (1, 0, 2):  # the coordinator of recoveries is old at first, and then new
                load.wait_for_progress()
                replicas.kill(index)
                old.remove(index)
                start(index)
                replicas.wait_ready()
                load.wait_for_progress()
                replicas.kill(*replicas.all)
                start(*replicas.all)
                eventually(lambda: replicas.wait_ready() in (old or replicas.all))
    finally:
        replicas.close()
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("log*"))
    assert not list(tmp_path.glob("data*/set-aside"))


def test_no_earlier_release_can_read_the_settings_once_this_one_has_led():
    async def stored_settings():
        await store.take_lead(0, {})
        return await store.scan("settings/")

    store = SqliteStore(":memory:")
    (entry,) = asyncio.run(stored_settings())
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(entry.value, type=ClusterSettings)
    assert store.value("format") == b"6"  # 0.7.0 reads up to 5, and would lose our new fields
