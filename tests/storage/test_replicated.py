"""Acknowledged data outlives crashes, pauses, and disks that come back old, empty or full."""

import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.storage.replicas import Load, NoAnswer, eventually
from timeweave.control.storage.replicated.credentials import Credentials
from timeweave.model.schedule_file import version_of
from timeweave.remote.statedir import StateDir, split_address

pytestmark = pytest.mark.cluster


def etcd_of(replicas, index) -> int:
    pid = replicas.processes[index].pid
    return int("".join(it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/children")))


def recover(replicas, *lost):
    command = [sys.executable, "-m", "timeweave", "recover", "--dir", replicas.state.path]
    flags = [f"--without={index}" for index in lost]
    return subprocess.run([*command, *flags], capture_output=True, text=True)


def test_each_in_turn_loses_its_disk_under_load(running):
    with Load(running) as load:
        for index, disk in zip(running.all, ["old", "empty", "empty"], strict=True):
            running.back_up(index)
            load.wait_for_progress()
            running.kill(index)
            load.wait_for_progress()
            running.swap_disk(index, disk)
            running.start(index)
            running.wait_ready()


def test_power_loss_on_all_with_one_bad_disk_under_load(running):
    with Load(running) as load:
        for index, disk in zip(running.all, ["old", "empty", "damaged"], strict=True):
            running.back_up(index)
            load.wait_for_progress()
            running.kill(*running.all)
            if disk == "damaged":
                for file in running.data(index).glob("[sp]*"):  # the mirror and the promise
                    file.write_bytes(os.urandom(8192))
            else:
                running.swap_disk(index, disk)
            running.start(*running.all)
            running.wait_ready()


@pytest.mark.parametrize("running", [3, 5], indirect=True)
def test_random_faults_on_a_minority_under_load(running):
    """TIMEWEAVE_FAULT_ROUNDS and TIMEWEAVE_FAULT_SEED make a longer or a different run."""
    rng = random.Random(os.environ.get("TIMEWEAVE_FAULT_SEED", "0"))
    kinds = ["kept", "old", "empty", "pause", "pause controller alone", "kill etcd alone"]
    for index in running.all:
        running.back_up(index)
    with Load(running) as load:
        for _ in range(int(os.environ.get("TIMEWEAVE_FAULT_ROUNDS", "3"))):
            leader = running.wait_ready()
            victims = rng.sample([*running.all, leader, leader], len(running.all) // 2)
            faults = {index: rng.choice(kinds) for index in victims}
            for index, kind in faults.items():
                if kind == "pause":
                    running.signal(signal.SIGSTOP, index)
                elif kind == "pause controller alone":
                    running.processes[index].send_signal(signal.SIGSTOP)
                elif kind == "kill etcd alone":
                    os.kill(etcd_of(running, index), signal.SIGKILL)
                else:
                    running.kill(index)
            if rng.random() < 0.7:  # or else they return in the middle of the election
                load.wait_for_progress()
            for index, kind in faults.items():
                if index in running.processes:
                    running.signal(signal.SIGCONT, index)
                else:
                    running.swap_disk(index, kind)
                    running.start(index)
            if rng.random() < 0.3:
                time.sleep(rng.uniform(0, 2))
                running.kill(*running.all)
                running.start(*running.all)
            load.wait_for_progress()


def test_a_frozen_leader_is_replaced_even_if_its_etcd_runs_on(running):
    leader = running.wait_ready()
    running.processes[leader].send_signal(signal.SIGSTOP)
    successor = running.wait_ready(*set(running.all) - {leader})
    running.publish(successor, "job", b"new")
    running.processes[leader].send_signal(signal.SIGCONT)
    assert running.fetch(leader, "job") == b"new"


def test_the_controller_that_took_the_lead_keeps_it_only_while_it_is_ready(running):
    incumbent = (running.wait_ready() + 1) % 3
    eventually(lambda: running.call(incumbent, "commit", {"leader": b"%d" % incumbent}))
    eventually(lambda: running.wait_ready() == incumbent)
    running.processes[incumbent].send_signal(signal.SIGSTOP)
    assert running.wait_ready(*set(running.all) - {incumbent}) != incumbent


def test_a_minority_refuses_instead_of_answering_stale(running):
    alone = running.wait_ready()
    others = set(running.all) - {alone}
    running.publish(alone, "job", b"old")
    revision = running.call(alone, "get", "job")["revision"]
    running.signal(signal.SIGSTOP, alone)
    running.publish(running.wait_ready(*others), "job", b"new")
    running.signal(signal.SIGSTOP, *others)
    running.signal(signal.SIGCONT, alone)

    for call in [("commit", {}, {"job": revision}), ("get", "job"), ("publish", "job", b"mine")]:
        with pytest.raises(NoAnswer, match="majority"):
            running.call(alone, *call)
    status = running.call(alone, "status")
    assert (status["ready"], status["leader"]) == (False, None)

    running.signal(signal.SIGCONT, *others)
    assert running.fetch(alone, "job") == b"new"


def test_nothing_is_acknowledged_or_read_while_only_etcd_has_it(running):
    leader = running.wait_ready()
    for index in set(running.all) - {leader}:
        running.processes[index].send_signal(signal.SIGSTOP)
    with pytest.raises(NoAnswer, match="written it to disk"):
        running.call(leader, "commit", {"key": b"value"})
    with pytest.raises(NoAnswer, match="written it to disk"):
        running.call(leader, "get", "key")


def test_empty_disks_found_nothing_over_an_old_cluster(running):
    running.publish(2, "job", b"precious")
    eventually((running.data(2) / "blobs" / version_of(b"precious")).exists)
    running.kill(*running.all)
    for index in (0, 1):
        running.swap_disk(index, "empty")
    running.start(0, 1)
    eventually(lambda: "recover --without 2`" in running.call(0, "status")["detail"])
    assert "every remaining disk is empty" in recover(running, 2).stderr
    with pytest.raises(NoAnswer, match="waiting for every controller"):
        running.call(0, "get", "job")
    running.start(2)
    assert running.fetch(0, "job") == b"precious"


def test_an_operator_goes_on_without_a_lost_controller(running):
    running.publish(0, "before", b"1")
    assert "controller 0 is running" in recover(running, 0).stderr
    running.kill(*running.all)
    running.start(1, 2)
    eventually(lambda: all(running.call(index, "status") for index in (1, 2)))
    assert "majority" in recover(running, 0, 1).stderr
    assert recover(running, 0).returncode == 0
    running.publish(1, "after", b"2")
    assert "need no recovery" in recover(running, 0).stderr

    running.kill(1, 2)
    running.start(*running.all)  # it turns up after all, and must not win with its stale data
    assert [running.fetch(0, key) for key in ("before", "after")] == [b"1", b"2"]


def test_full_disks_refuse_the_publish(running):
    running.publish(0, "job", b"old")
    small_disk = 'mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"'
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("mounting a small disk needs user namespaces")
    ballast = []
    for index in (1, 2):
        running.kill(index)
        data = running.data(index)
        running.start(index, wrapper=["unshare", "-Urm", "sh", "-c", small_disk, data])
        running.wait_ready()
        ballast.append(Path(f"/proc/{running.processes[index].pid}/root{data}/ballast"))

    def fill(path):
        with path.open("wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
            while True:  # its controller is writing too, so the free space cannot be asked for
                file.write(bytes(1 << 20))

    fill(ballast[0])
    running.publish(0, "other", b"one full disk of three is no obstacle")
    fill(ballast[1])
    with pytest.raises(NoAnswer, match=r"No space left|is full|majority"):
        running.call(0, "publish", "job", b"new" * 100_000)

    for path in ballast:
        path.unlink()
    running.wait_ready()
    assert running.fetch(1, "job") == b"old"
    running.publish(2, "job", b"newer")


def test_files_never_take_the_room_that_a_controller_needs_to_rejoin(running):
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("mounting a small disk needs user namespaces")
    small_disk = 'mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"'
    for index in (1, 2):
        running.kill(index)
        wrapper = ["unshare", "-Urm", "sh", "-c", small_disk, running.data(index)]
        running.start(index, wrapper=wrapper)
        running.wait_ready()
    running.publish(0, "job", b"kept")
    with pytest.raises(NoAnswer):
        for number in range(50):
            running.call(0, "publish", f"large{number}", os.urandom(8 << 20), timeout_s=60)
    for index in (1, 2):
        os.kill(etcd_of(running, index), signal.SIGKILL)
    running.publish(0, "job", b"again")


def test_lost_and_damaged_copies_are_restored(running):
    data = os.urandom(5_000_000)
    running.publish(0, "job", data)
    copies = [running.data(index) / "blobs" / version_of(data) for index in running.all]
    eventually(lambda: all(copy.exists() for copy in copies))
    copies[1].write_bytes(data[:-1])
    copies[2].unlink()
    assert running.fetch(1, "job") == data == copies[1].read_bytes()
    eventually(copies[2].exists)

    assert running.call(1, "commit", {"job": None, f"blobs/{version_of(data)}": None})
    eventually(lambda: not any(copy.exists() for copy in copies))


def test_a_controller_catches_up_across_compaction(running):
    leader = running.wait_ready()
    behind = (leader + 1) % 3
    large = {f"large/{number}": os.urandom(1_000_000) for number in range(6)}
    for key, value in large.items():
        assert running.call(leader, "commit", {key: value})
    running.signal(signal.SIGSTOP, behind)
    for number in range(700):
        assert running.call(leader, "commit", {"count": b"%d" % number, "large/0": None})
    running.signal(signal.SIGCONT, behind)
    assert eventually(lambda: running.call(behind, "get", "count"))["value"] == b"699"

    del large["large/0"]
    before = running.call(leader, "revision")
    running.kill(*running.all)
    running.start(*running.all)
    running.wait_ready()
    assert {e["key"]: e["value"] for e in running.call(behind, "scan", "large/")} == large
    assert running.call(behind, "revision") > before


def test_one_controller_grows_to_three(running):
    settings = running.state.path / "cluster.json"
    three = settings.read_text()
    running.kill(*running.all)
    for index in running.all:
        running.swap_disk(index, "empty")
    lone = StateDir.create(running.folder / "lone", running.state.controllers[:1])
    settings.write_text((lone.path / "cluster.json").read_text())
    running.start(0)
    running.publish(0, "job", b"from the days of one")
    running.kill(0)
    settings.write_text(three)
    running.start(*running.all)
    assert running.fetch(2, "job") == b"from the days of one"


def test_etcd_dies_with_its_controller(running):
    command_line = Path(f"/proc/{etcd_of(running, 0)}/cmdline")
    assert b"etcd" in command_line.read_bytes()
    running.processes[0].kill()

    def has_ended():
        try:
            return not command_line.read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            return True

    eventually(has_ended, timeout_s=5)


def test_only_holders_of_the_secret_get_in(running, tmp_path):
    host, port = split_address(running.state.controllers[0])
    stranger = StateDir.create(tmp_path / "stranger", running.state.controllers)

    def answer(offset, state):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if state:
            credentials = Credentials(state)
            context.load_cert_chain(credentials.cert_file, credentials.key_file)
        try:
            with context.wrap_socket(socket.create_connection((host, port + offset), 5)) as tls:
                tls.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return tls.recv(4)
        except OSError:
            return b""

    for offset in (1, 2):
        assert answer(offset, running.state) == b"HTTP"
        assert answer(offset, stranger) == answer(offset, None) == b""
    assert (running.data(0) / "etcd").stat().st_mode & 0o077 == 0


def test_a_store_of_many_megabytes_and_keys_returns_whole(running):
    """Some etcd gateways refuse any reply of over 4 MiB."""
    leader = running.wait_ready()
    stored = {f"bulk/{number}/large": os.urandom(900_000) for number in range(12)}
    for key, value in stored.copy().items():
        small = {f"{key}/{number}": os.urandom(9) for number in range(400)}
        assert running.call(leader, "commit", {key: value, **small})
        stored |= small
    with Load(running) as load:
        running.kill(other := (leader + 1) % 3)
        running.swap_disk(other, "empty")
        running.start(other)
        running.wait_ready()
        running.kill(*running.all)
        running.start(*running.all)
        running.wait_ready()
        load.wait_for_progress()
    for index in running.all:
        assert {e["key"]: e["value"] for e in running.call(index, "scan", "bulk/")} == stored
