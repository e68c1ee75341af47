"""Real replicas, a minority of whose disks are damaged, old, foreign, hung or full."""

import os
import random
import shutil
import signal
import subprocess

import pytest

from tests.storage.replicas import Load, Replicas, eventually
from timeweave.model.schedule_file import version_of

pytestmark = pytest.mark.cluster

HANGING_FSYNC = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
    return syscall(SYS_fsync, fd);
}
int fdatasync(int fd) { return fsync(fd); }
"""


def keep(replicas, index, folder):
    replicas.back_up(index)
    shutil.rmtree(replicas.folder / f"old{index}/etcd", ignore_errors=True)
    return (replicas.folder / f"old{index}").rename(folder)


def power_cycle(replicas, disks=None):
    """`disks` gives some of them another folder's contents, or none."""
    replicas.kill(*replicas.all)
    for index, disk in (disks or {}).items():
        put(replicas, index, disk)
    replicas.start(*replicas.all)


def put(replicas, index, disk):
    shutil.rmtree(replicas.data(index))
    if disk:
        shutil.copytree(disk, replicas.data(index))


def flip_bits(folder, rng):
    for file in [*folder.glob("store.sqlite*"), *sorted(folder.glob("blobs/*"))[:2]]:
        data = bytearray(file.read_bytes())
        if used := [at for at in rng.choices(range(len(data) + 1), k=99) if any(data[at : at + 1])]:
            data[used[0]] ^= 1 << rng.randrange(8)
            file.write_bytes(data)


@pytest.mark.parametrize("running", [int(os.environ.get("TIMEWEAVE_REPLICAS", "3"))], indirect=True)
def test_damaged_aged_swapped_and_restored_disks_lose_nothing(running, tmp_path):
    """TIMEWEAVE_FAULT_ROUNDS and TIMEWEAVE_FAULT_SEED make a longer or a different run."""
    rng = random.Random(os.environ.get("TIMEWEAVE_FAULT_SEED", "0"))
    (tmp_path / "other").mkdir()
    other = Replicas(tmp_path / "other", 3)
    try:
        other.data(0).mkdir()
        (other.data(0) / "promised").write_text("50")  # it has been restarted more often
        other.start(*other.all)
        other.publish(0, "job", b"theirs")
        assert other.fetch(0, "job")
        disks = {"foreign": keep(other, 0, tmp_path / "foreign"), "empty": None}
    finally:
        other.close()

    running.publish(0, "kept", b"from the backup")
    assert running.fetch(0, "kept")
    backup = keep(running, 0, tmp_path / "backup")
    for name in ("as new as the restore", "newer than the restore"):
        power_cycle(running)
        for number in range(20):
            running.publish(1, "undone", b"%d" % number)
        disks[name] = keep(running, 1, tmp_path / name)
    power_cycle(running, dict.fromkeys(running.all) | {rng.choice(running.all): backup})

    kinds = [*disks, "aged", "damaged"]
    with Load(running) as load:
        for number in range(int(os.environ.get("TIMEWEAVE_FAULT_ROUNDS", len(kinds)))):
            if number % len(kinds) == 0:
                rng.shuffle(kinds)
            kind = kinds[number % len(kinds)]
            running.wait_ready()
            disks["aged"] = keep(running, rng.choice(running.all), tmp_path / f"aged{number}")
            load.wait_for_progress()
            victims = rng.sample(running.all, len(running.all) // 2)
            stopped = victims if rng.random() < 0.3 else running.all
            running.kill(*stopped)
            for index in victims:
                if kind == "damaged":
                    flip_bits(running.data(index), rng)
                else:
                    put(running, index, disks[kind])
            running.start(*stopped)
            running.wait_ready()
            if kind == "foreign":
                kept = f"set-aside/*/blobs/{version_of(b'theirs')}"
                assert all(any(running.data(index).glob(kept)) for index in victims)
            if stopped is victims:
                power_cycle(running)
    for index in running.all:
        assert running.fetch(index, "kept") == b"from the backup"
        assert [running.call(index, "get", key) for key in ("undone", "job")] == [None, None]


def test_two_disks_from_before_a_restore_return_together_and_undo_nothing(running, tmp_path):
    backup = keep(running, 0, tmp_path / "backup")
    running.publish(0, "undone", b"1")
    assert running.fetch(1, "undone") and running.fetch(2, "undone")
    old = {index: keep(running, index, tmp_path / f"before{index}") for index in (1, 2)}
    power_cycle(running, {0: backup, 1: None, 2: None})
    running.publish(0, "since", b"2")
    assert running.fetch(0, "since")
    power_cycle(running, old)
    eventually(lambda: "began after" in running.call(1, "status")["detail"])
    power_cycle(running, dict.fromkeys(old))
    assert running.fetch(1, "since") == b"2"


def test_a_leader_whose_disk_hangs_is_replaced_and_holds_up_no_recovery(running, tmp_path):
    shim, flags = tmp_path / "hang.so", [tmp_path / f"hang{index}" for index in running.all]
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(compiler, input=HANGING_FSYNC, text=True, check=True)
    running.kill(*running.all)
    for index, flag in enumerate(flags):
        running.start(index, wrapper=["env", f"LD_PRELOAD={shim}", f"HANG_WHILE={flag}"])
    sick = running.wait_ready()
    others = sorted(set(running.all) - {sick})
    flags[sick].touch()
    running.publish(others[0], "job", b"1")
    running.wait_ready(*others)
    assert not running.call(sick, "status")["ready"]

    running.kill(*others)
    running.start(*others)
    running.publish(others[0], "next", b"2")
    flags[sick].unlink()
    running.wait_ready()
    assert [running.fetch(sick, key) for key in ("job", "next")] == [b"1", b"2"]


def test_a_full_disk_with_the_only_latest_copy_gives_it_to_the_others(running):
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("mounting a small disk needs user namespaces")
    running.publish(2, "job", b"precious")
    running.kill(*running.all)
    for index in (0, 1):
        running.swap_disk(index, "empty")
    shutil.rmtree(running.data(2) / "etcd")
    (running.data(2) / "store.sqlite-shm").unlink()
    full = running.data(2).rename(running.folder / "old2")
    running.data(2).mkdir()
    fill = (
        f'mount -t tmpfs -o size=8m tmpfs "$0" && cp -a {full}/. "$0" && '
        '{ cat /dev/zero > "$0/ballast" 2> /dev/null; exec "$@"; }'
    )
    running.start(2, wrapper=["unshare", "-Urm", "sh", "-c", fill, running.data(2)])
    running.start(0, 1)
    assert running.fetch(0, "job") == b"precious"
    assert "is full" in running.call(2, "status")["detail"]


def test_a_disk_has_every_file_that_it_lists_whenever_it_is_stopped(running):
    leader = running.wait_ready()
    late = (leader + 1) % 3
    running.kill(late)
    files = {f"job/{number}": b"%d" % number for number in range(60)}
    for key, data in files.items():
        running.publish(running.wait_ready(*set(running.all) - {late}), key, data)
    running.start(late)
    eventually(lambda: running.call(late, "get", "job/59"))
    running.signal(signal.SIGSTOP, late)
    held = {path.name for path in (running.data(late) / "blobs").iterdir()}
    assert held >= set(map(version_of, files.values()))


def test_a_damaged_backup_founds_nothing_and_keeps_its_files(running):
    running.publish(0, "job", b"precious")
    running.kill(*running.all)
    for index in (1, 2):
        running.swap_disk(index, "empty")
    for file in running.data(0).glob("store.sqlite*"):
        file.write_bytes(bytes(range(256)) * 32)
    running.start(*running.all)
    eventually(lambda: "restore a backup" in running.call(2, "status")["detail"])
    assert (running.data(0) / "blobs" / version_of(b"precious")).exists()
