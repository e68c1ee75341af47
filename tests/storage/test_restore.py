"""`timeweave restore`, on a lone controller's disk and among real replicas."""

import asyncio
import itertools
import json
import os
import shutil
import signal
import socket
import sys
import time
from contextlib import closing
from pathlib import Path
from subprocess import run

import pytest
from click.testing import CliRunner

from benchmarks.service import free_addresses
from tests.storage.replicas import Load, eventually
from tests.storage.test_bad_disks import keep, power_cycle
from tests.storage.test_replicated import recover
from timeweave.cli import main
from timeweave.control.storage.backups import restore_backup
from timeweave.control.storage.disk import exclusive
from timeweave.control.storage.lineage import PENDING_FOR_S
from timeweave.control.storage.opening import open_storage
from timeweave.control.storage.replicated import recovery
from timeweave.control.storage.sealed_file import HighWater
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import FORMAT_KEY
from timeweave.errors import InputError
from timeweave.model.schedule_file import version_of
from timeweave.remote.statedir import StateDir

EARLIER_DISKS = sorted(Path(__file__).parents[1].glob("fixtures/*/**/store.sqlite"))

# Kills the command before the nth time that it puts a file in place, or writes or closes a store.
INTERRUPTED = """
import os, sys
from timeweave.cli import main
from timeweave.control.storage.sealed_file import SealedFile

left = [int(sys.argv.pop(1))]

def counted(real):
    def call(*arguments):
        left[0] -= 1
        return real(*arguments) if left[0] >= 0 else os.kill(os.getpid(), 9)
    return call

os.replace, SealedFile.write = counted(os.replace), counted(SealedFile.write)
SealedFile.close = counted(SealedFile.close)
main()
"""


def restore(backup, state, data, *flags):
    """What it prints with --json, or else its refusal."""
    words = ["restore", backup, "--dir", state.path, "--data", data, "--json", *flags]
    result = CliRunner().invoke(main, list(map(str, words)))
    assert result.exit_code == 0 or result.stderr.startswith("Error: "), result.exception
    return result.stderr if result.exit_code else json.loads(result.stdout)


def files_in(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


class Lone:
    """A lone controller that has published "old", been backed up, and published "new"."""

    def __init__(self, folder):
        self.state = StateDir.create(folder / "state", free_addresses(1))
        self.data, self.backup = folder / "data", folder / "backup"
        self.start(publish=b"old")
        shutil.copytree(self.data, self.backup)
        self.start(publish=b"new")

    def start(self, publish=None, data=None):
        """Returns what it had published last."""

        async def use():
            async with open_storage(self.state, 0, data or self.data) as storage:
                store, blobs = storage.store, storage.blobs
                if publish:
                    await store.commit({"job": (await blobs.put(publish)).encode()})
                return await blobs.get((await store.get("job")).value.decode())

        return asyncio.run(use())

    def restore(self, *flags):
        return restore(self.backup, self.state, self.data, *flags)


@pytest.fixture
def lone(tmp_path):
    return Lone(tmp_path)


def test_the_backup_takes_the_disks_place_and_both_are_kept(lone):
    before = files_in(lone.backup)
    said = lone.restore()
    assert (said["files"], said["lost_files"]) == (1, [])
    assert lone.start() == b"old"
    assert lone.start(publish=b"since") == lone.start() == b"since"
    assert files_in(lone.backup) == before
    (lone.backup,) = map(Path, said["set_aside"])  # which undoes the restore
    assert lone.restore()["lost_files"] == []
    assert lone.start() == b"new"


@pytest.mark.parametrize("disk", ["missing", "damaged", "crashed", "the backup itself"])
def test_it_serves_whatever_the_disk_holds(lone, disk):
    if disk == "missing":
        shutil.rmtree(lone.data)
    elif disk == "damaged":
        (lone.data / "store.sqlite").write_bytes(bytes(range(256)) * 32)
    elif disk == "crashed":
        HighWater(lone.data / "store.sqlite").write(1000)
    else:
        lone.data = lone.backup
    assert lone.restore()["files"] == 1
    assert lone.start() == b"old"


def test_a_restored_copy_knows_its_age_and_the_era_that_it_replaced(lone, monkeypatch):
    def described():
        with closing(SqliteStore(lone.data / "store.sqlite")) as store:
            return store.describe()

    era = described().position.token
    for _ in range(2):
        lone.restore()
        assert (described().has_expired, described().replaced) == (False, era)
    monkeypatch.setattr(time, "time", itertools.repeat(time.time() + PENDING_FOR_S + 60).__next__)
    assert described().has_expired


def test_it_names_the_files_that_the_backup_has_lost(lone):
    (lone.backup / "blobs" / version_of(b"old")).write_bytes(b"rotten")
    shutil.rmtree(lone.data)
    assert lone.restore()["lost_files"] == [version_of(b"old")]


def damaged(lone, _):
    file = lone.backup / "store.sqlite"
    file.write_bytes(file.read_bytes().replace(b"job", b"jab"))


def of_a_later_release(lone, _):
    store = SqliteStore(lone.backup / "store.sqlite")
    asyncio.run(store.commit({FORMAT_KEY: b"999"}))
    store.close()


def of_another_cluster(lone, _):
    lone.state = StateDir.create(lone.data.with_name("theirs"), lone.state.controllers)


def made_twice(lone, _):
    """As `cp -a DATA BACKUP` does if BACKUP is there already."""
    shutil.copytree(lone.data, lone.backup / lone.data.name)


def in_use(folder):
    def hold(lone, request):
        (lock := exclusive(getattr(lone, folder))).__enter__()
        request.addfinalizer(lambda: lock.__exit__(None, None, None))

    return hold


def beside_a_running_controller(lone, request):
    request.addfinalizer(socket.create_server(lone.state.address_of(0)).close)


@pytest.mark.parametrize(
    ("prepare", "words"),
    [
        (lambda lone, _: shutil.rmtree(lone.backup), "has no store.sqlite"),
        (lambda lone, _: (lone.backup / "store.sqlite").write_bytes(b""), "is empty"),
        (damaged, "backup/store.sqlite is damaged"),
        (lambda lone, _: HighWater(lone.backup / "store.sqlite").write(99), "lost its latest"),
        (of_a_later_release, "upgrade Timeweave"),
        (of_another_cluster, "pass --adopt"),
        (made_twice, "holds another backup"),
        (in_use("backup"), "a running controller is using"),
        (in_use("data"), "a running controller is using"),
        (beside_a_running_controller, "controllers [0] are running"),
    ],
)
def test_a_refusal_names_its_cause_and_changes_nothing(lone, request, prepare, words):
    prepare(lone, request)
    before = files_in(lone.data)
    assert words in lone.restore()
    assert files_in(lone.data) == before


def test_a_kill_at_any_point_leaves_the_old_data_or_the_backups(lone, tmp_path):
    (lone.data / "blobs" / version_of(b"old")).unlink()
    seen = []
    for point in range(100):
        data = shutil.copytree(lone.data, tmp_path / f"data{point}")
        words = ["restore", lone.backup, "--dir", lone.state.path, "--data", data]
        done = run([sys.executable, "-c", INTERRUPTED, str(point), *words], capture_output=True)
        seen.append(lone.start(data=shutil.copytree(data, tmp_path / f"copy{point}")))
        assert restore(lone.backup, lone.state, data)["lost_files"] == []
        assert lone.start(data=data) == b"old"
        if done.returncode != -signal.SIGKILL:
            break
    assert done.returncode == 0
    assert seen == sorted(seen) and set(seen) == {b"new", b"old"}


@pytest.mark.parametrize("file", EARLIER_DISKS, ids=lambda it: os.sep.join(it.parts[-4:-1]))
def test_every_earlier_releases_disk_is_a_backup(lone, tmp_path, file):
    async def records(store):
        return {it.key: it.value for it in await store.scan("") if it.key not in own}

    async def started():
        async with open_storage(lone.state, 0, lone.data) as storage:
            return await records(storage.store)

    own = "lineage", "epoch", "pending", "restored"
    lone.backup = shutil.copytree(file.parent, tmp_path / "earlier")
    assert lone.restore("--adopt")["lost_files"] == []
    store = SqliteStore(lone.backup / file.name)
    assert asyncio.run(started()) == asyncio.run(records(store)) != {}
    store.close()


@pytest.mark.cluster
def test_it_outranks_the_replicas_later_disks_once_and_for_good(running, tmp_path):
    running.publish(0, "kept", b"from the backup")
    assert running.fetch(0, "kept")
    backup = keep(running, 0, tmp_path / "backup")
    running.publish(0, "undone", b"1")
    assert running.fetch(1, "undone") and running.fetch(2, "undone")
    old = {index: keep(running, index, tmp_path / f"before{index}") for index in (0, 1)}
    running.kill(2)
    assert "controllers [0, 1] are running" in restore(backup, running.state, running.data(2))

    elsewhere = StateDir(shutil.copytree(running.state.path, tmp_path / "out of reach"))
    elsewhere.controllers = free_addresses(3)
    asyncio.run(restore_backup(backup, elsewhere, running.data(2)))
    shutil.rmtree(running.data(2) / "etcd")
    pending = shutil.copytree(running.data(2), tmp_path / "pending")
    running.start(2)
    eventually(lambda: "have kept running" in running.call(2, "status")["detail"])
    assert running.fetch(0, "undone")

    power_cycle(running)
    with Load(running) as load:
        load.wait_for_progress()
        power_cycle(running, {2: pending})
        running.wait_ready()
        load.wait_for_progress()
    running.publish(2, "since", b"2")
    assert running.fetch(2, "since")
    power_cycle(running, old)
    for index in running.all:
        assert [running.fetch(index, key) for key in ("kept", "since")] == [
            b"from the backup",
            b"2",
        ]
        assert running.call(index, "get", "undone") is None
        assert any(running.data(index).glob(f"set-aside/*/blobs/{version_of(b'1')}"))


@pytest.mark.cluster
def test_a_restore_on_a_controller_that_was_left_out_undoes_nothing_later(running, tmp_path):
    running.publish(0, "kept", b"from the backup")
    assert running.fetch(0, "kept")
    backup = keep(running, 0, tmp_path / "backup")
    running.kill(*running.all)
    for index in 2, 0:
        restore(backup, running.state, running.data(index))
    running.start(0, 1)
    eventually(lambda: all(running.call(index, "status") for index in (0, 1)))
    assert recover(running, 2).returncode == 0
    running.publish(0, "since", b"1")

    running.kill(0, 1)
    running.start(*running.all)
    eventually(lambda: "have gone on without that disk" in running.call(0, "status")["detail"])
    running.kill(2)
    assert recover(running, 2).returncode == 0
    running.start(2)  # beside running controllers, it is one more old disk
    assert [running.fetch(2, key) for key in ("kept", "since")] == [b"from the backup", b"1"]
    power_cycle(running)
    assert running.fetch(2, "since") == b"1"


def test_it_dials_no_address_of_a_testbed(lone, monkeypatch):
    """Those exist only inside the testbed. Outside, they may be somebody else's."""
    dialled = []
    monkeypatch.setattr(socket, "create_connection", lambda *it: dialled.append(it) or 1 / 0)
    monkeypatch.setattr(recovery, "peer_session", lambda *it: dialled.append(it) or 1 / 0)
    state = StateDir.create(lone.data.with_name("bed"), [f"192.0.2.{n}:7400" for n in (1, 2, 3)])
    with socket.socket(socket.AF_UNIX) as running, state.controller_socket(1) as name:
        running.bind(name)
        running.listen()
        assert "controllers [1] are running" in restore(lone.backup, state, lone.data, "--adopt")
    assert restore(lone.backup, state, lone.data, "--adopt")["files"] == 1
    with pytest.raises(InputError, match="testbed"):
        asyncio.run(recovery.recover_without(state, [2]))
    assert not dialled
