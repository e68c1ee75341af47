"""One controller's name, port, disk or etcd never keeps a healthy majority down."""

import os
import signal
import subprocess
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.storage.replicas import Load, NoAnswer, Replicas, eventually
from tests.storage.test_replicated import etcd_of
from timeweave.control.storage.replicated import recovery
from timeweave.remote.statedir import StateDir, split_address


def with_mount(arguments, path):
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("a mount needs user namespaces")
    return ["unshare", "-Urm", "sh", "-c", f'mount {arguments} "$0" && exec "$@"', path]


def test_the_earliest_etcd_founds_first_and_then_each_other_in_turn():
    versions = (3, 5), (3, 6), (3, 4)
    peers = [SimpleNamespace(index=index, etcd=etcd) for index, etcd in enumerate(versions)]
    tried = set()
    founders = [recovery._next_founder(peers, peers, number, tried) for number in range(1, 5)]
    assert [founder.index for founder in founders] == [2, 0, 1, 2]


def with_etcd(folder, script):
    (program := folder / "other-etcd").write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o700)
    return ["env", f"TIMEWEAVE_ETCD={program}"]


@pytest.mark.cluster
@pytest.mark.parametrize("running", [5], indirect=True)
def test_one_rejoins_while_another_keeps_taking_the_learners_place(running, tmp_path, etcd):
    running.publish(0, "job", b"1")
    running.kill(3, 4)
    hung = f'[ "$1" = --version ] && exec {etcd} "$1"; : > {tmp_path}/admitted; exec /bin/sleep 600'
    running.start(3, wrapper=with_etcd(tmp_path, hung))
    eventually((tmp_path / "admitted").exists)
    running.start(4)
    assert running.fetch(4, "job") == b"1"


@pytest.mark.cluster
def test_a_founder_that_nobody_can_join_makes_way(tmp_path, etcd):
    with closing(Replicas(tmp_path, 3)) as replicas:
        host, _ = replicas.state.address_of(0)
        deaf = f'exec {etcd} "$@" --listen-peer-urls=https://{host}:17499'
        replicas.start(0, wrapper=with_etcd(tmp_path, deaf))
        replicas.start(1, 2)
        replicas.publish(1, "job", b"1")
        assert replicas.fetch(2, "job") == b"1"


@pytest.mark.cluster
def test_one_rejoins_while_another_is_lost_with_its_name(tmp_path, etcd):
    with closing(Replicas(tmp_path, 5)) as replicas:
        ends = list(map(split_address, replicas.state.controllers))
        names = [f"c{index}.test:{port}" for index, (_, port) in enumerate(ends)]
        StateDir.create(replicas.state.path, names)  # the test itself keeps the addresses
        lines = [f"{host} c{index}.test\n" for index, (host, _) in enumerate(ends)]
        (hosts := tmp_path / "hosts").write_text("".join(lines))
        (sources := tmp_path / "nsswitch.conf").write_text("hosts: files\n")
        wrapper = with_mount(f"--bind {hosts}", "/etc/hosts")
        wrapper += with_mount(f"--bind {sources}", "/etc/nsswitch.conf")
        replicas.start(*replicas.all, wrapper=wrapper)
        replicas.publish(replicas.wait_ready(), "job", b"1")
        hosts.write_text("".join(lines[:4]))
        replicas.kill(1, 4)
        replicas.start(1, wrapper=wrapper)
        assert replicas.fetch(1, "job") == b"1"
        hosts.write_text("".join(lines))
        replicas.start(4, wrapper=wrapper)
        replicas.wait_ready()


@pytest.mark.cluster
def test_a_mended_disk_rejoins_while_another_controller_is_down(running):
    running.kill(1)
    running.start(1, wrapper=with_mount("-t tmpfs -o size=175m tmpfs", running.data(1)))
    running.wait_ready()
    running.kill(0)
    running.publish(2, "before", b"1")
    ballast = Path(f"/proc/{running.processes[1].pid}/root{running.data(1)}/ballast")
    subprocess.run(["cp", "--sparse=never", "/dev/zero", ballast], capture_output=True)
    with pytest.raises(NoAnswer):
        running.call(2, "commit", {"refused": bytes(900_000)})
    ballast.unlink()
    assert running.fetch(1, "before") == b"1"

    for _ in range(200):  # more than its disk can log
        value = os.urandom(900_000)
        eventually(lambda value=value: running.call(2, "commit", {"large": value}))
    assert eventually(lambda: running.call(1, "get", "large"))["value"] == value


@pytest.mark.cluster
def test_only_a_majority_that_never_restarted_recovers_without_a_silent_one(running):
    with Load(running) as load:
        for silent in running.all:
            running.wait_ready()
            running.signal(signal.SIGSTOP, silent)
            os.kill(etcd_of(running, (silent + 1) % 3), signal.SIGKILL)
            load.wait_for_progress()
            running.signal(signal.SIGCONT, silent)
    running.kill(1, 2)
    running.start(1)
    eventually(lambda: "waiting for every controller" in running.call(1, "status")["detail"])
    with pytest.raises(AssertionError):
        eventually(lambda: running.call(1, "status")["ready"], timeout_s=5)
